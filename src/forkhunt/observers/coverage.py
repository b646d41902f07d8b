"""Which lines of each build a work unit executes (docs/coverage.md).

Probes slow a client, so only a share of the nodes of each run has them.
journal/decisions/coverage.md has the options.
"""

from collections.abc import Callable
from contextlib import suppress
from copy import copy
from functools import cached_property
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.model.coverage import BuildCoverage, Coverage
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.observers.input_traces.recording import RecordingSimulator
from forkhunt.observers.native_coverage import NativeCoverage
from forkhunt.runtimes.debug_info.block_lines import BlockLines
from forkhunt.runtimes.function_hashes import load_function_hashes
from forkhunt.runtimes.interface import Runtime, RuntimeWrapper, select_coverage
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.runtimes.work_clock import refund_ticks
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

_SEED_BUCKET_COUNT: Final = 1024
# Probed nodes double the machine code that a run alternates between, which slows a large cluster by 12%.
# Small clusters execute nearly the same lines, so only one large run in _LARGE_RUN_INTERVAL is sampled.
_LARGE_NODE_COUNT: Final = 16
_LARGE_RUN_INTERVAL: Final = 8
# The instructions that count one execution of a block.
_BLOCK_PROBE_FUEL: Final = 6


def _mix_runtimes(ordinary: Runtime, probed: Runtime, share: float) -> Runtime:
    """An instance's seed, which is a hash, decides whether it is probed."""
    limit = share * _SEED_BUCKET_COUNT
    return RuntimeWrapper(
        ordinary, lambda seed: (probed if seed % _SEED_BUCKET_COUNT < limit else ordinary).start(seed)
    )


class _BuildTable(NamedTuple):
    lines: BlockLines
    line_count: int
    function_count: int


class CoverageCollector:
    """Accumulates executed blocks until `take_coverage`. It loads nothing before it is first needed."""

    def __init__(self, simulator: Simulator) -> None:
        self._simulator = simulator
        self._builds = select_coverage(simulator.runtimes)
        self._executed: dict[str, NDArray[np.bool_]] = {}
        self._tables: dict[str, _BuildTable] = {}
        self.native = NativeCoverage(simulator)

    def start_task(self, campaign: str | None) -> None:
        """Discard what a failed task has left."""
        self._executed = {}
        self.native.select_campaign(campaign)
        self.native.is_tracing = False

    @cached_property
    def _runtimes(self) -> dict[str, ProbedRuntime]:
        runtimes = {}
        for client, build in self._builds.items():
            # Probes can take a function past a limit of wasmtime. That costs only the build's coverage.
            with suppress(InputError):
                # Probes only add to the fuel used, so a step that passes this limit passes it without them.
                fuel = self._simulator.runtimes[client].execution.fuel
                runtimes[client] = build.create_probed_runtime(Probes.BLOCKS, fuel)
        return runtimes

    def add_runtime(self, client: str, runtime: ProbedRuntime) -> None:
        """The hook for other search stages: count the blocks in the tables of `runtime`.

        It needs `Probes.BLOCKS`. Call it before the counters are cleared, and not after a run with a switch.
        """
        if (is_executed := runtime.tables.block_counts != 0).any():
            self._executed[client] = is_executed | runtime.boot_blocks | self._executed.get(client, False)

    def run_with_probes(
        self, simulator: Simulator, node_share: float, scenario: Scenario, **options: Any
    ) -> RunResult | None:
        """Count the blocks of one run. Return None if a probed node ran out of fuel: probes use it too."""
        probed, runtimes = copy(simulator), self._runtimes
        probed.runtimes = simulator.runtimes | {
            client: _mix_runtimes(simulator.runtimes[client], runtime, node_share)
            for client, runtime in runtimes.items()
        }
        for runtime in runtimes.values():
            runtime.clear_counters()
            runtime.out_of_fuel_count = 0
        result = Simulator.run(probed, scenario, **options)
        for client, runtime in runtimes.items():
            self.add_runtime(client, runtime)
            refund_ticks(_BLOCK_PROBE_FUEL * int(runtime.tables.block_counts.sum()))
        return None if any(runtime.out_of_fuel_count for runtime in runtimes.values()) else result

    def take_coverage(self) -> Coverage:
        """Return what was executed since the previous call, and for native builds in the whole campaign."""
        executed, self._executed = self._executed, {}
        coverage = self.native.get_coverage()
        for client, is_executed in executed.items():
            lines, line_count, function_count = self._load_table(client)
            coverage[client] = BuildCoverage(
                lines.collect_code(np.flatnonzero(is_executed).tolist()), line_count, function_count
            )
        return coverage

    def hash_functions(self) -> dict[str, bytes]:
        """Return the encoded `FunctionHashes` of each build that can have coverage, by client name."""
        names = self._builds.keys() | self.native.list_measurable_builds()
        return {name: load_function_hashes(self._simulator.builds[name]) for name in sorted(names)}

    def _load_table(self, client: str) -> _BuildTable:
        if client not in self._tables:
            lines = self._builds[client].load_block_lines()
            code = lines.collect_all_code()
            self._tables[client] = _BuildTable(lines, code.count_lines(), code.count_functions())
        return self._tables[client]


class SamplingSimulator(RecordingSimulator):
    """Gives the results of `simulator`. `get_node_share` returns the share of nodes to probe next."""

    def __init__(
        self, simulator: Simulator, collector: CoverageCollector, get_node_share: Callable[[], float]
    ) -> None:
        super().__init__(simulator)
        self._collector, self._get_node_share = collector, get_node_share

    def run(self, scenario: Scenario, **options: Any) -> RunResult:
        # A probed run may have to be repeated, and a trace cannot be streamed twice.
        if self._collector.native.has_builds and not options.get("on_step") and self._get_node_share():
            return self._collector.native.run(self._run_with_sampling, scenario, **options)
        return self._run_with_sampling(scenario, **options)

    def _run_with_sampling(self, scenario: Scenario, **options: Any) -> RunResult:
        # Probes are in the ordinary module, so a probed node would not run the sanitized variant.
        node_share = 0.0 if options.get("on_step") or scenario.sanitized else self._get_node_share()
        if (
            node_share < 1
            and len(scenario.clients) >= _LARGE_NODE_COUNT
            and scenario.seed % _LARGE_RUN_INTERVAL
        ):
            node_share = 0.0
        if node_share and (result := self._collector.run_with_probes(self, node_share, scenario, **options)):
            return result
        return super().run(scenario, **options)
