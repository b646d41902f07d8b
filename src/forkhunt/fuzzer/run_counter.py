"""Counts the runs of one work unit, and what they cost."""

from collections import Counter
from typing import Final

from msgspec import structs

from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario, get_action
from forkhunt.model.work import Statistics
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator

# What a run costs beyond its events. It also bounds a unit whose builds do nothing.
_RUN_COST_EVENTS: Final = 1000
# Python generates and encodes each rule, and serves each crash and forgery.
_RULE_COST_EVENTS: Final = 150
# A large state costs time without events. It shows in the size of the snapshots and blocks written.
_BYTES_PER_EVENT: Final = 200
_MIN_EXECUTED_SHARE: Final = 0.15
# A node that fails can consume a whole step's fuel first.
_FAILURE_COST_EVENTS: Final = 20_000


class RunCounter:
    """`new_hits` are the divergences without a known cause: all, unless a subclass overrides `_add_hit`."""

    def __init__(self, simulator: Simulator) -> None:
        self.simulator, self._first_event = simulator, simulator.executed_event_count
        # By field of `Statistics`.
        self.counts: Counter[str] = Counter()
        self.new_hits: list[Hit] = []
        self._overhead, self._last_event = 0, self._first_event
        self._node_counts: Counter[int] = Counter()
        self._fired_counts: Counter[str] = Counter()
        self._compared_counts: Counter[str] = Counter()

    def compute_cost(self) -> int:
        """Return the cost, in events, of all work since construction, experiments included."""
        overhead = self._overhead + _RUN_COST_EVENTS * (
            self.counts["scenario_count"] + self.counts["small_scenario_count"]
        )
        overhead += _FAILURE_COST_EVENTS * self.counts["client_failure_count"]
        return self.simulator.executed_event_count - self._first_event + overhead

    def add_cost(self, event_count: int) -> None:
        """Charge work outside the simulator that takes as long as `event_count` events."""
        self._overhead += event_count

    def add_run(
        self, scenario: Scenario, result: RunResult, *, is_unique: bool, is_small: bool = False
    ) -> list[Cause | None]:
        """Count one run. Return the known cause of each divergence, or None for a candidate.

        A run that `is_small` only assists: it adds nothing to the counters by which a gate judges a campaign.
        """
        # A run from a checkpoint executes only a share of its events, but still encodes every rule.
        event_count = self.simulator.executed_event_count
        share = min(1.0, _MIN_EXECUTED_SHARE + (event_count - self._last_event) / max(1, result.event_count))
        self._last_event = event_count
        self._overhead += int(
            share * (_RULE_COST_EVENTS * len(scenario.rules) + result.output_size / _BYTES_PER_EVENT)
        )
        self.counts["client_failure_count"] += len(result.failures)
        self.counts["deviation_count"] += bool(result.deviations)
        if is_small:
            self.counts["small_scenario_count"] += 1
            self.counts["small_event_count"] += result.event_count
        else:
            self._count_run(scenario, result, is_unique=is_unique)
        return [self._add_hit(Hit(scenario, result, divergence)) for divergence in result.divergences]

    def _count_run(self, scenario: Scenario, result: RunResult, *, is_unique: bool) -> None:
        counts = self.counts
        counts["scenario_count"] += 1
        counts["unique_scenario_count"] += is_unique
        counts["delivery_count"] += result.delivery_count
        counts["event_count"] += result.event_count
        counts["height_count"] += max(result.finalized_heights.values(), default=0)
        self._node_counts[len(scenario.clients)] += 1
        self._fired_counts.update([get_action(scenario.rules[index]) for index in sorted(result.fired_rules)])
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
            compared_counts=dict(self._compared_counts),
        )
        return structs.replace(statistics, **self.counts)

    def _add_hit(self, hit: Hit) -> Cause | None:
        self.new_hits.append(hit)
        return None
