"""When each instance of a daemon first runs each block that not every run has.

See journal/decisions/daemon-feedback.md.
"""

import hashlib
import re
from bisect import bisect_right
from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cached_property
from pathlib import Path
from random import Random
from typing import Any, Final
from weakref import WeakKeyDictionary, proxy

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from forkhunt.files.cache import get_cache_directory
from forkhunt.model.errors import InputError
from forkhunt.model.events import CodeStep
from forkhunt.model.identity import hash_keys
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.runtimes.analysis_cache import load_value
from forkhunt.runtimes.descriptions import has_slow_startup
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.blocks import load_native_blocks
from forkhunt.runtimes.native.runtime import NativeRuntime
from forkhunt.runtimes.source_digest import compute_source_digest
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, exclude_work
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator

# Sorted, distinct indexes of one executable's blocks.
Blocks = NDArray[np.uint32]

# The runs without faults whose shared blocks are not traced.
_COMMON_RUN_COUNT: Final = 4
_COMMON_NODE_COUNT: Final = 3
_COMMON_HEIGHTS: Final = 3
_MAX_COMMON_RUN_WORK: Final = 4 * WORK_PER_SECOND
# Generated codecs, and the usual libraries for transport, logs and metrics. Their paths vary with every
# buffer size and timing, and say nothing about the state of a node.
_UNTRACED_FILE: Final = re.compile(
    r"\.pb(\.\w+)?\.(go|cc)$"
    r"|(^|/)(google\.golang\.org|golang\.org/x|go\.uber\.org|go\.opentelemetry\.io)/"
    r"|(^|/)github\.com/(prometheus|grpc-ecosystem|(gogo|golang)/protobuf|klauspost/compress)"
    r"|/(tokio|hyper|h2|tonic|prost|serde|tracing|futures|mio|bytes)([-_][a-z]+)*-\d[^/]*/src/"
)


def is_traced_file(path: str | None) -> bool:
    """Test whether the source file `path` can say something about the state of a node."""
    return not _UNTRACED_FILE.search(path or "")


class UnpublishedRunError(Exception):
    """Keeps a run with breakpoints from being published, where it could become a report."""

    def __init__(self, result: RunResult) -> None:
        self.result = result


def reject_run(_run: Run, result: RunResult) -> RunResult:
    """An observer that raises `UnpublishedRunError`."""
    raise UnpublishedRunError(result)


class BuildCode:
    """The blocks of the native build `name`. Builds with an equal `key` have equal blocks."""

    def __init__(self, simulator: Simulator, name: str, runtime: NativeRuntime) -> None:
        blocks = load_native_blocks(runtime.build)
        # A strong reference would keep the entry of `_CODES` alive.
        self._simulator, self._name, self._image = proxy(simulator), name, runtime.image
        self.breakpoints = runtime.image.create_breakpoints(blocks.addresses, blocks.offsets)
        self.lines, self._addresses = blocks.lines, blocks.addresses
        self.key = hashlib.sha256(np.array(blocks.addresses, np.int64).tobytes()).hexdigest()[:16]

    def locate_block(self, block: int) -> tuple[str, int] | None:
        """Return the function and instruction at which `block` starts, as in a `Suspend` rule."""
        table, address = self._image.function_table, self._addresses[block]
        for function in table.find_functions(table.find_name(address)):
            if function.start <= address < function.end:
                return function.symbol, sum(item.ip < address for item in table.decode_body(function))
        return None

    def find_block(self, name: str, instruction: int) -> int | None:
        """Return the block with the `instruction` of the function `name`, as in a `Suspend` rule."""
        table = self._image.function_table
        for function in table.find_functions(name):
            if body := table.decode_body(function):
                block = bisect_right(self._addresses, body[instruction % len(body)].ip) - 1
                if block >= 0 and self._addresses[block] >= function.start:
                    return block
        return None

    @contextmanager
    def insert_breakpoints(self, *, is_traced: bool, is_counted: bool) -> Iterator[None]:
        """Only the runs that are counted change `breakpoints.is_hit`."""
        breakpoints, is_hit = self.breakpoints, self.breakpoints.is_hit
        breakpoints.is_traced = self._is_uncommon if is_traced else np.zeros_like(is_hit)
        breakpoints.is_hit = is_hit if is_counted else np.ones_like(is_hit)
        try:
            with self._image.insert_breakpoints(breakpoints):
                yield
        finally:
            breakpoints.is_hit = is_hit

    def prepare_tracing(self) -> None:
        """Find the blocks to trace. That takes runs, so no build may have breakpoints meanwhile."""
        _ = self._is_uncommon

    @cached_property
    def _is_uncommon(self) -> NDArray[np.bool_]:
        """A hit costs a round trip, and nine in ten would be of blocks that tell no two runs apart."""
        protocol, digest = self._simulator.protocol, self._simulator.digests[self._name]
        key = hash_keys(digest, protocol.name, protocol.version, compute_source_digest(Path(__file__).parent))
        data = load_value(get_cache_directory("blocks") / f"{key}.analysis", bytes, self._find_common_blocks)
        is_own = [is_traced_file(location.file) for location in self.lines.locations]
        is_uncommon = np.array([any(is_own[item] for item in block) for block in self.lines.blocks], np.bool_)
        is_uncommon[np.frombuffer(data, np.uint32)] = False
        return is_uncommon

    def _find_common_blocks(self) -> bytes:
        simulator, protocol = self._simulator, self._simulator.protocol
        is_common = np.ones(len(self.lines.blocks), np.bool_)
        for seed in range(_COMMON_RUN_COUNT):
            clients, random = (self._name,) * _COMMON_NODE_COUNT, Random(seed)
            scenario = create_scenario(protocol, clients, seed=seed, heights=_COMMON_HEIGHTS)
            scenario = structs.replace(scenario, genesis=protocol.generate_genesis(random, scenario))
            scenario = protocol.generate_transactions(random, scenario)
            # A description need not support this cluster, and then more blocks are traced.
            with exclude_work(), self.insert_breakpoints(is_traced=False, is_counted=False):
                self.breakpoints.clear_hits()
                self.breakpoints.insert()
                with suppress(UnpublishedRunError, InputError):
                    simulator.run(scenario, observers=[reject_run], work_limit=_MAX_COMMON_RUN_WORK)
                is_common &= self.breakpoints.is_hit
        return np.flatnonzero(is_common).astype(np.uint32).tobytes()


_CODES: WeakKeyDictionary[Simulator, dict[str, BuildCode]] = WeakKeyDictionary()


def load_build_code(simulator: Simulator, name: str) -> BuildCode:
    """Return the blocks of the native build `name`."""
    codes, runtime = _CODES.setdefault(simulator.origin, {}), simulator.origin.runtimes[name]
    if name not in codes:
        assert isinstance(runtime, NativeRuntime)
        codes[name] = BuildCode(simulator.origin, name, runtime)
    return codes[name]


def _list_traceable_builds(simulator: Simulator, names: Collection[str | None]) -> list[str]:
    """Return those of `names`, which have run, that are native, have blocks, and are no interpreter."""
    return [
        name
        for name, runtime in simulator.origin.runtimes.items()
        if name in names
        and isinstance(runtime, NativeRuntime)
        and not runtime.image.is_interpreter
        and load_build_code(simulator, name).lines.blocks
    ]


def get_step_blocks(step: CodeStep) -> NDArray[np.uint32]:
    """Return the blocks of `step`, in order of execution."""
    return np.frombuffer(step.blocks, np.uint32)


def collect_blocks(steps: Iterable[CodeStep]) -> Blocks:
    """Return the blocks of all `steps`, which are of one executable."""
    return np.unique(np.frombuffer(b"".join(step.blocks for step in steps), np.uint32))


class TracingSimulator(Simulator):
    """Gives the results of `simulator` with the `code_steps` of the builds `names`. No coverage counts them.

    The caller must compare a result with one without breakpoints before it relies on the others.
    """

    def __init__(self, simulator: Simulator, names: Iterable[str]) -> None:
        vars(self).update(vars(simulator))
        self._codes = [load_build_code(simulator, name) for name in names]
        for code in self._codes:
            code.prepare_tracing()
        self.runs: list[tuple[Scenario, RunResult]] = []

    def run(self, scenario: Scenario, **options: Any) -> RunResult:
        with ExitStack() as stack:
            for code in self._codes:
                stack.enter_context(code.insert_breakpoints(is_traced=True, is_counted=False))
            result = super().run(scenario, **options)
        self.runs.append((scenario, result))
        return result


def trace_run(simulator: Simulator, scenario: Scenario, result: RunResult) -> TracingSimulator | None:
    """Return a simulator whose first run is `scenario`, if its builds give `result` with breakpoints too."""
    # Its runs for the common blocks end during the start-up, so nearly all of its code would be suspect.
    if has_slow_startup(simulator.origin.runtimes.values()):
        return None
    crashes = (rule for rule in scenario.rules if isinstance(rule, Crash))
    names = {*scenario.clients, *(rule.client for rule in crashes)}
    if not (traced_names := _list_traceable_builds(simulator, names)):
        return None
    tracer = TracingSimulator(simulator, traced_names)
    if not result.code_steps:
        expected_digest = result.trace_digest
        try:
            tracer.run(scenario, observers=[reject_run])
        except UnpublishedRunError as error:
            result = error.result
        except StepError:
            return None
        if result.trace_digest != expected_digest or not result.code_steps:
            return None
    tracer.runs.append((scenario, result))
    return tracer
