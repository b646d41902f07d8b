"""The stage `threads`: suspends threads of a daemon, and adds requests and crashes while they are suspended.

A survey records which functions each node runs in a scenario. Later runs repeat that scenario with a few
suspensions in those functions (journal/decisions/thread-suspensions.md).
"""

import zlib
from collections import Counter, defaultdict
from functools import lru_cache
from typing import Final

import numpy as np
from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.daemon_generator import DaemonGenerator
from forkhunt.fuzzer.header import generate_seed
from forkhunt.fuzzer.outages import ROUND_MS
from forkhunt.fuzzer.races import CPU_COUNTS, SUSPENSION_DURATIONS_MS, create_resumption_crash, create_start
from forkhunt.fuzzer.unit import SearchUnit, Trial
from forkhunt.model.node_rules import FUNCTION_EVENT, SUSPEND_EVENT
from forkhunt.model.scenario import Crash, Match, Observe, Record, Scenario, Submit, Suspend, add_rules
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.observers.daemon_states import list_event_names
from forkhunt.runtimes.native.functions import FunctionTable
from forkhunt.runtimes.native.runtime import NativeRuntime
from forkhunt.runtimes.native.suspension_sites import Sites, find_sites

_SURVEY_PROBABILITY: Final = 1 / 8
# Beyond this many, a survey is kept only if it has a new function.
_MIN_SURVEY_COUNT: Final = 24
_OBSERVED_NODE_COUNT: Final = 3
_PASS_COUNTS: Final = (0, 0, 0, 0, 1, 1, 2, 3, 5, 8, 13)
# Repeated suspensions build up a backlog, whose items then follow each other without a gap.
_REPEAT_COUNTS: Final = (0, 0, 2, 4, 8)
_CRASH_COUNTS: Final = (0, 0, 1, 2, 3)
# The first is a wait for a lock, or its release. A daemon without symbols has only these locations.
_CALLS: Final = (
    *("futex", "fsync", "fdatasync", "write", "writev", "pwrite64", "pread64", "sendmsg", "openat", "close"),
    *("rename", "renameat", "unlink", "unlinkat", "ftruncate"),
)
_CALL_PROBABILITY: Final = 0.1
_OWN_CODE_PROBABILITY: Final = 0.8
# The other locations are for data races, and for what a function calls.
_SYNCHRONIZATION_PROBABILITY: Final = 0.6
# How many functions are drawn in search of one that synchronizes.
_MAX_DRAW_COUNT: Final = 12


class _Window(Record, array_like=True):
    """The functions that `node` ran after `restart_count` crashes, as a compressed bitmap by index."""

    node: int
    restart_count: int
    bitmap: bytes


class _Survey(Record):
    scenario: bytes
    event_count: int
    windows: tuple[_Window, ...]


@lru_cache(maxsize=4096)
def _decode_bitmap(bitmap: bytes) -> list[int]:
    return np.flatnonzero(np.unpackbits(np.frombuffer(zlib.decompress(bitmap), np.uint8))).tolist()


def _encode_bitmap(table: FunctionTable, names: set[str]) -> bytes:
    # A stripped build has no functions, and numpy takes an empty list for floats.
    bits = np.array([function.symbol in names for function in table.functions], bool)
    return zlib.compress(np.packbits(bits).tobytes())


@lru_cache(maxsize=1 << 14)
def _get_sites(table: FunctionTable, index: int) -> Sites:
    return find_sites(table.functions[index], table)


def has_thread_stage(unit: SearchUnit) -> bool:
    """Test whether the builds are described daemons."""
    runtimes = unit.simulator.origin.runtimes.values()
    is_native = all(isinstance(runtime, NativeRuntime) for runtime in runtimes)
    return is_native and unit.simulator.protocol.has_connections


class ThreadStage:
    """Its scenarios start as those of the stage `daemon` do."""

    def __init__(self, unit: SearchUnit) -> None:
        self._unit, self._protocol = unit, unit.simulator.protocol
        self._generator = unit.create_generator("threads", unit.request.options)
        self._random = self._generator.random
        self._scope = sorted((name, build.digest) for name, build in unit.simulator.builds.items())
        self._surveys: list[tuple[Scenario, _Survey]] = []
        # By function: how many windows have it.
        self._window_counts: Counter[str] = Counter()
        self._is_loaded = False

    def _get_table(self, scenario: Scenario, node: int) -> FunctionTable:
        runtime = self._unit.simulator.origin.runtimes[scenario.clients[node]]
        if not isinstance(runtime, NativeRuntime):
            raise TypeError(f"build {scenario.clients[node]} is not native")
        return runtime.image.function_table

    def _list_names(self, scenario: Scenario, window: _Window) -> list[str]:
        functions = self._get_table(scenario, window.node).functions
        return [functions[index].symbol for index in _decode_bitmap(window.bitmap)]

    def _add_survey(self, survey: _Survey) -> None:
        scenario = decode_scenario(survey.scenario, self._protocol)
        self._surveys.append((scenario, survey))
        for window in survey.windows:
            self._window_counts.update(self._list_names(scenario, window))

    def run_iteration(self) -> None:
        """Run one survey, or one scenario with suspensions."""
        if not self._is_loaded:
            self._is_loaded = True
            for survey in self._unit.corpus.list_records(_Survey, self._scope):
                self._add_survey(survey)
        # The first surveys must not be the only scenarios for long.
        if self._random.random() < max(_SURVEY_PROBABILITY, 1 / (1 + len(self._surveys))):
            self._run_survey()
        else:
            self._run_scenario(self._draw_scenario())

    def _run_scenario(self, scenario: Scenario) -> Trial:
        trial = self._unit.run_scenario(scenario)
        self._unit.counter.add_run(*trial, is_unique=False, is_small=True)
        return trial

    def _run_survey(self) -> None:
        random, simulator = self._random, self._unit.simulator
        scenario = DaemonGenerator(self._generator, list_event_names(simulator)).generate_scenario()
        genesis = structs.replace(scenario.genesis, cpu_count=random.choice(CPU_COUNTS))
        scenario = self._protocol.adapt_scenario(random, structs.replace(scenario, genesis=genesis))
        # The nodes that faults act on run the rarest code.
        faulty_nodes = [node for rule in scenario.rules for node in getattr(rule, "nodes", ())]
        order = [*faulty_nodes, *random.sample(range(len(scenario.clients)), len(scenario.clients))]
        nodes = [node for node in dict.fromkeys(order) if node < len(scenario.clients)][:_OBSERVED_NODE_COUNT]
        crashing_nodes = {node for rule in scenario.rules if isinstance(rule, Crash) for node in rule.nodes}
        names: dict[tuple[int, int], set[str]] = defaultdict(set)
        names |= {(node, count): set() for node in nodes for count in range(1 + (node in crashing_nodes))}
        observations = [
            Observe(at=create_start(*key), nodes=key[:1], subject="functions", duration_ms=20 * ROUND_MS)
            for key in names
        ]
        _, result = self._run_scenario(add_rules(scenario, observations))
        # Its variants would fail, fork or stall too.
        if result.ending != "finished" or result.failures or result.divergences:
            return
        for event in result.events:
            if event.name == FUNCTION_EVENT:
                names[event.node, event.restart_count].add(event.detail)
        if (
            len(self._surveys) < _MIN_SURVEY_COUNT
            or set().union(*names.values()) - self._window_counts.keys()
        ):
            windows = (
                _Window(*key, _encode_bitmap(self._get_table(scenario, key[0]), names[key])) for key in names
            )
            survey = _Survey(encode_scenario(scenario), result.event_count, tuple(windows))
            self._unit.corpus.add_record(self._scope, survey.scenario, survey)
            self._add_survey(survey)

    def _draw_location(self, table: FunctionTable, indexes: list[int]) -> tuple[str, int]:
        """Return a function and an instruction. Functions that few windows have are the likeliest."""
        random, functions = self._random, table.functions
        if random.random() < _OWN_CODE_PROBABILITY:
            indexes = [index for index in indexes if table.is_own_function(functions[index])] or indexes
        weights = [self._window_counts[functions[index].symbol] ** -0.5 for index in indexes]
        candidates = random.choices(indexes, weights, k=_MAX_DRAW_COUNT)
        if random.random() < _SYNCHRONIZATION_PROBABILITY:
            for index in candidates:
                if sites := _get_sites(table, index).synchronizations:
                    # Before a lock is taken, or after it is released.
                    return functions[index].symbol, random.choice(sites) + random.randrange(2)
        accesses = _get_sites(table, candidates[0]).accesses
        instruction = random.choice(accesses) if accesses and random.randrange(3) else 0
        return functions[candidates[0]].symbol, instruction

    def _draw_suspension(self, scenario: Scenario, window: _Window, at: Match) -> Suspend:
        random, indexes = self._random, _decode_bitmap(window.bitmap)
        duration_ms = random.choice(SUSPENSION_DURATIONS_MS)
        rule = Suspend(
            at=at,
            nodes=(window.node,),
            duration_ms=duration_ms,
            pass_count=random.choice(_PASS_COUNTS),
            repeat_count=min(random.choice(_REPEAT_COUNTS), ROUND_MS // duration_ms - 1),
        )
        if not indexes or random.random() < _CALL_PROBABILITY:
            return structs.replace(
                rule, call=random.choice(_CALLS), pass_count=int(64 ** random.random()) - 1
            )
        function, instruction = self._draw_location(self._get_table(scenario, window.node), indexes)
        return structs.replace(rule, function=function, instruction=instruction)

    def _add_requests(self, scenario: Scenario, at: Match, node: int) -> Scenario:
        """Send requests as soon as a thread is suspended, so that other threads run meanwhile."""
        added = self._generator.requests.add_requests(scenario, at).rules[len(scenario.rules) :]
        if self._random.random() < tuning.USUAL_PROBABILITY:
            added = tuple(
                structs.replace(rule, node=node) if isinstance(rule, Submit) else rule for rule in added
            )
        return add_rules(scenario, added)

    def _add_suspensions(
        self, scenario: Scenario, window: _Window, start: Match, *, has_crash: bool
    ) -> Scenario:
        random = self._random
        rules = [
            self._draw_suspension(scenario, window, start)
            for _ in range(random.choice((1, 2) if has_crash else (2, 4)))
        ]
        scenario, at = add_rules(scenario, rules), Match(senders=start.senders, restarts=start.restarts)
        if self._generator.requests.has_requests and random.random() < tuning.USUAL_PROBABILITY:
            scenario = self._add_requests(
                scenario,
                structs.replace(at, event=SUSPEND_EVENT, skip=random.randrange(len(rules))),
                window.node,
            )
        if not has_crash:
            return scenario
        skip = random.randint(0, max(rule.repeat_count for rule in rules))
        return add_rules(scenario, [create_resumption_crash(random, window.node, start.restarts, skip)])

    def _draw_scenario(self) -> Scenario:
        random = self._random
        # Each survey gets about the same share of the work.
        [(base, survey)] = random.choices(
            self._surveys, [1 / (1 + item.event_count) for _, item in self._surveys]
        )
        scenario = structs.replace(base, heights=base.heights + 1)
        if random.random() < tuning.OCCASIONAL_PROBABILITY:
            scenario = structs.replace(scenario, seed=generate_seed(random))
        # A race is within one node, so one run tries it on each, and again after each of its crashes.
        for window in survey.windows:
            start = create_start(window.node, window.restart_count)
            crash_count = random.choice(_CRASH_COUNTS)
            for index in range(crash_count or 1):
                scenario = self._add_suspensions(scenario, window, start, has_crash=bool(crash_count))
                start = structs.replace(start, restarts=window.restart_count + index + 1)
        return scenario
