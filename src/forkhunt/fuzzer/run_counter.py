"""Counts the runs of one work unit, and what they cost."""

from collections import Counter
from collections.abc import Hashable, Iterable, Iterator

from msgspec import structs

from forkhunt.fuzzer.cpu_meter import CpuMeter
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Rule, Scenario, Submit, get_action
from forkhunt.model.upgrades import format_upgrade, list_fired_upgrades
from forkhunt.model.work import Statistics
from forkhunt.observers.daemon_states import count_states, list_event_names
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.runtimes.work_clock import read_startup_work, read_work
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator


class RunCounter:
    """`new_hits` are the divergences without a known cause: all, unless a subclass overrides `_add_hit`."""

    def __init__(self, simulator: Simulator) -> None:
        self.simulator, self._start_work = simulator, read_work()
        self._startup_work = read_startup_work()
        # By field of `Statistics`.
        self.counts: Counter[str] = Counter()
        self.new_hits: list[Hit] = []
        # Whether the runs are generated, and a hit decides the verdict while later builds rerun the stalls.
        self.can_postpone_stalls = False
        self.build_work: dict[str, int] = {}
        self.cpu_meter = CpuMeter()
        self._node_counts: Counter[int] = Counter()
        self._fired_counts: Counter[str] = Counter()
        self._unfired_counts: Counter[str] = Counter()
        self._compared_counts: Counter[str] = Counter()
        self._state_counts: Counter[str] = Counter()
        self.upgrade_counts: Counter[str] = Counter()

    def compute_cost(self) -> int:
        """Return all work since construction, experiments included."""
        return read_work() - self._start_work

    def compute_startup_cost(self) -> int:
        """Return the part of `compute_cost` that the start-up of nodes took."""
        return read_startup_work() - self._startup_work

    def add_unfired_rules(self, rules: Iterable[Rule]) -> None:
        """Count the faults among `rules`, which were generated and have had no effect."""
        self._unfired_counts.update(get_action(rule) for rule in rules if not isinstance(rule, Submit))

    def add_run(
        self, scenario: Scenario, result: RunResult, *, is_unique: bool, is_small: bool = False
    ) -> list[Cause | None]:
        """Count one run. Return the known cause of each divergence, or None for a candidate.

        A run that `is_small` only assists: a gate counts nothing of it but its upgrades.
        """
        self.counts["client_failure_count"] += len(result.failures)
        self.counts["deviation_count"] += bool(result.deviations)
        if not result.has_pending_restart and result.ending != "stopped":
            self.upgrade_counts.update(map(format_upgrade, list_fired_upgrades(scenario, result.fired_rules)))
        if is_small:
            self.counts["small_scenario_count"] += 1
            self.counts["small_event_count"] += result.event_count
        else:
            self._count_run(scenario, result, is_unique=is_unique)
        return list(self._add_hits(scenario, result))

    def has_blocking_report(self) -> bool:
        """A subclass knows whether the runs so far gave one."""
        return False

    def add_script(self, scenario: Scenario, result: RunResult) -> None:
        """A subclass stores the `scenario` of a new script whose `result` has a problem."""

    def _add_hits(self, scenario: Scenario, result: RunResult) -> Iterator[Cause | None]:
        """A long run can diverge at every height, so only the 1st, 2nd, 4th... of a symptom are hits."""
        counts: Counter[Hashable] = Counter()
        causes: dict[Hashable, Cause | None] = {}
        for divergence in result.divergences:
            side, difference = list_symptoms(self.simulator.protocol, divergence)[0]
            counts[key := (side.clients, difference)] += 1
            if counts[key].bit_count() == 1:
                causes[key] = self._add_hit(Hit(scenario, result, divergence))
            yield causes[key]

    def _count_run(self, scenario: Scenario, result: RunResult, *, is_unique: bool) -> None:
        counts = self.counts
        counts["scenario_count"] += 1
        counts["unique_scenario_count"] += is_unique
        counts["delivery_count"] += result.delivery_count
        counts["event_count"] += result.event_count
        counts["height_count"] += max(result.finalized_heights.values(), default=0)
        self._node_counts[len(scenario.clients)] += 1
        self._fired_counts.update([get_action(scenario.rules[index]) for index in sorted(result.fired_rules)])
        self.add_unfired_rules(
            rule for index, rule in enumerate(scenario.rules) if index not in result.fired_rules
        )
        faults = {index for index, rule in enumerate(scenario.rules) if not isinstance(rule, Submit)}
        counts["unfired_scenario_count"] += bool(faults) and faults.isdisjoint(result.fired_rules)
        if self.simulator.protocol.has_connections:
            self._state_counts.update(count_states(result.events, list_event_names(self.simulator)))
        self._compared_counts.update(result.compared_counts)
        counts["over_budget_fork_count"] += bool(result.over_budget_forks)
        # After a fork, nodes are expected to stop.
        if result.ending in ("lag", "stall") and not result.divergences and not result.over_budget_forks:
            counts[f"{result.ending}_count"] += 1

    def create_statistics(self) -> Statistics:
        """Return everything counted so far."""
        statistics = Statistics(
            node_count_histogram=dict(sorted(self._node_counts.items())),
            fired_counts=dict(sorted(self._fired_counts.items())),
            unfired_counts=dict(sorted(self._unfired_counts.items())),
            compared_counts=dict(self._compared_counts),
            state_counts=dict(self._state_counts),
            build_work=self.build_work,
            upgrade_counts=dict(sorted(self.upgrade_counts.items())),
        )
        return structs.replace(statistics, **self.counts)

    def _add_hit(self, hit: Hit) -> Cause | None:
        self.new_hits.append(hit)
        return None
