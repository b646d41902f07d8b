"""Accumulates the runs of one work unit into its result."""

from collections import Counter
from collections.abc import Iterator, Sequence
from random import Random

from msgspec import structs

from forkhunt.model.finding import Cause, Report, ReportKind, Reproduction
from forkhunt.model.scenario import Scenario, get_action
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import Duplicate, ExploreResult, Statistics
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.triage.duplicates import explain_divergence
from forkhunt.triage.goals import Hit
from forkhunt.triage.reproduction import create_reproduction


def list_reports(scenario: Scenario, result: RunResult) -> Iterator[tuple[ReportKind, str, str | None, str]]:
    """Yield the (kind, key, client, message) of everything notable in `result` but its divergences."""
    for failure in result.failures:
        first_line = failure.message.partition("\n")[0]
        message = f"node {failure.node} at {failure.time_ms} ms: {failure.message}"
        yield "client_failure", f"{failure.client}: {first_line}", failure.client, message
    for report in result.contradictions[:1]:
        message = f"node {report.node} finalized two values at height {report.height}"
        yield "self_contradiction", report.client, report.client, message
    # After a fork, nodes are expected to stop.
    if result.ending in ("lag", "stall") and not result.divergences:
        lowest = min(result.finalized_heights.values(), default=0)
        clients = sorted(
            {scenario.clients[node] for node, height in result.finalized_heights.items() if height == lowest}
        )
        client = clients[0] if len(clients) == 1 else None
        message = (
            f"nodes of {', '.join(clients) or 'no client'} stopped at height {lowest} of {scenario.heights}"
        )
        yield "lag" if result.ending == "lag" else "stall", client or "several clients", client, message


class Tally:
    """Counts runs, keeps one report of each kind and key, and sorts hits into duplicates and candidates."""

    def __init__(self, simulator: Simulator, known: Sequence[Cause]) -> None:
        self._simulator, self._known = simulator, known
        self.counts: Counter[str] = Counter()
        self._node_counts: Counter[int] = Counter()
        self._fired_counts: Counter[str] = Counter()
        self._compared_counts: Counter[str] = Counter()
        self._reports: dict[tuple[str, str], Report] = {}
        # By signature. No list is empty.
        self.duplicate_hits: dict[str, list[Hit]] = {}
        self.candidates: list[Reproduction] = []
        self._doubtful_hits: list[tuple[Cause, Hit]] = []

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
        for kind, key, client, message in list_reports(scenario, result):
            counts[f"{kind}_count"] += 1
            if (kind, key) not in self._reports:
                self._reports[kind, key] = Report(
                    kind, key, client, message, encode_scenario(scenario), SIMULATOR_VERSION
                )
        hit_causes = []
        for divergence in result.divergences:
            cause, _, is_doubtful = explain_divergence(
                self._simulator, scenario, divergence, self._known, self.duplicate_hits
            )
            hit_causes.append(cause)
            hit = Hit(scenario, result, divergence)
            if cause is None:
                self.candidates.append(create_reproduction(*hit))
                continue
            self.duplicate_hits.setdefault(cause.signature, []).append(hit)
            if is_doubtful:
                self._doubtful_hits.append((cause, hit))
        return hit_causes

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
        cause, hit = random.choices(doubtful, weights)[0]
        self.candidates.append(create_reproduction(*hit))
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
            duplicates=tuple(
                Duplicate(signature, len(hits), create_reproduction(*hits[0]))
                for signature, hits in self.duplicate_hits.items()
            ),
            reports=tuple(self._reports.values()),
        )
