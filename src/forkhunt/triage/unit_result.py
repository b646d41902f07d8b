"""Accumulates the runs of one work unit into its result."""

from collections import Counter
from collections.abc import Iterable, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.model.finding import Cause, KnownReport, Reproduction
from forkhunt.model.scenario import Scenario, get_action
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import Duplicate, ExploreResult, Statistics
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.duplicates import explain_divergence
from forkhunt.triage.minimize.goals import Hit
from forkhunt.triage.reports import ReportCollector, add_deviations
from forkhunt.triage.reproduction import attach_inputs, create_reproduction

# What a run costs beyond its events. It also bounds a unit whose builds do nothing.
_RUN_COST_EVENTS: Final = 1000
# A node that fails can consume a whole step's fuel first.
_FAILURE_COST_EVENTS: Final = 20_000


class UnitResultBuilder:
    """Counts runs, keeps one report of each kind and key, and sorts hits into duplicates and candidates."""

    def __init__(
        self, simulator: Simulator, known: Sequence[Cause], known_reports: Iterable[KnownReport] = ()
    ) -> None:
        self._simulator, self._known = simulator, known
        self.counts: Counter[str] = Counter()
        self._node_counts: Counter[int] = Counter()
        self._fired_counts: Counter[str] = Counter()
        self._compared_counts: Counter[str] = Counter()
        self._collector = ReportCollector(simulator, known_reports)
        # By signature. No list is empty.
        self.duplicate_hits: dict[str, list[Hit]] = {}
        self.candidates: list[Reproduction] = []
        self._doubtful_hits: list[tuple[Cause, Hit]] = []

    def compute_cost(self) -> int:
        """Return a count of events that grows with all work so far, experiments included."""
        overhead = (
            _RUN_COST_EVENTS * self.counts["scenario_count"]
            + _FAILURE_COST_EVENTS * self.counts["client_failure_count"]
        )
        return self._simulator.executed_event_count + overhead

    def run_scenario(self, scenario: Scenario, *, has_shadows: bool) -> None:
        """Run and count a scenario that the search did not generate."""
        result = self._simulator.run(scenario)
        if has_shadows:
            result = add_deviations(self._simulator, scenario, result)
        self.add_run(scenario, result, is_unique=False)

    def add_run(self, scenario: Scenario, result: RunResult, *, is_unique: bool) -> list[Cause | None]:
        """Count one run. Return the known cause of each divergence, or None for a candidate."""
        counts = self.counts
        counts["scenario_count"] += 1
        counts["unique_scenario_count"] += is_unique
        counts["delivery_count"] += result.delivery_count
        counts["event_count"] += result.event_count
        counts["height_count"] += max(result.finalized_heights.values(), default=0)
        self._node_counts[len(scenario.clients)] += 1
        self._fired_counts.update([get_action(scenario.rules[index]) for index in sorted(result.fired_rules)])
        self._compared_counts.update(result.compared_counts)
        counts["client_failure_count"] += len(result.failures)
        counts["deviation_count"] += bool(result.deviations)
        counts["over_budget_fork_count"] += bool(result.over_budget_forks)
        # After a fork, nodes are expected to stop.
        if result.ending in ("lag", "stall") and not result.divergences and not result.over_budget_forks:
            counts[f"{result.ending}_count"] += 1
        self._collector.add_run(scenario, result)
        hit_causes = []
        for divergence in result.divergences:
            cause, _, is_doubtful = explain_divergence(
                self._simulator, scenario, divergence, self._known, self.duplicate_hits
            )
            hit_causes.append(cause)
            hit = Hit(scenario, result, divergence)
            if cause is None:
                self._add_candidate(hit)
                continue
            self.add_duplicate(cause, hit)
            if is_doubtful:
                self._doubtful_hits.append((cause, hit))
        return hit_causes

    def add_duplicate(self, cause: Cause, hit: Hit) -> None:
        """Count `hit` under `cause`."""
        self.duplicate_hits.setdefault(cause.signature, []).append(hit)

    def promote_doubtful_hit(self, random: Random, *, is_fork: bool) -> None:
        """Make one duplicate a candidate instead: its evidence could also fit another, rarer bug."""
        doubtful = [(cause, hit) for cause, hit in self._doubtful_hits if cause.is_fork == is_fork]
        if not doubtful:
            return
        # Each cause is equally likely, however many hits it has, and short runs are cheap to analyze.
        weights = [
            1 / (len(self.duplicate_hits[cause.signature]) * hit.result.event_count)
            for cause, hit in doubtful
        ]
        self._promote_hit(*random.choices(doubtful, weights)[0])

    def promote_doubtful_hits(self) -> None:
        """Make every doubtful duplicate a candidate instead."""
        for cause, hit in list(self._doubtful_hits):
            self._promote_hit(cause, hit)

    def _add_candidate(self, hit: Hit) -> None:
        self.candidates.append(attach_inputs(self._simulator, create_reproduction(*hit)))

    def _promote_hit(self, cause: Cause, hit: Hit) -> None:
        self._add_candidate(hit)
        self._doubtful_hits.remove((cause, hit))
        self.duplicate_hits[cause.signature].remove(hit)
        if not self.duplicate_hits[cause.signature]:
            del self.duplicate_hits[cause.signature]

    def create_result(self) -> ExploreResult:
        """Return everything counted so far."""
        statistics = Statistics(
            node_count_histogram=dict(sorted(self._node_counts.items())),
            fired_counts=dict(sorted(self._fired_counts.items())),
            compared_counts=dict(self._compared_counts),
        )
        counts = {name: count for name, count in self.counts.items() if name in Statistics.__struct_fields__}
        return ExploreResult(
            structs.replace(statistics, **counts),
            candidates=tuple(self.candidates),
            duplicates=tuple(self._create_duplicate(*item) for item in self.duplicate_hits.items()),
            reports=tuple(self._collector.reports),
        )

    def _create_duplicate(self, signature: str, hits: Sequence[Hit]) -> Duplicate:
        doubtful = {id(hit) for _, hit in self._doubtful_hits}
        return Duplicate(
            signature,
            len(hits),
            create_reproduction(*hits[0]),
            tied_scenarios=tuple(encode_scenario(hit.scenario) for hit in hits if id(hit) not in doubtful),
            ambiguous_scenarios=tuple(encode_scenario(hit.scenario) for hit in hits if id(hit) in doubtful),
        )
