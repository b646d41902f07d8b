"""Gives the runs of the new builds to the ordinary oracle, and selects what contradicts the fix of one item.

Every problem becomes an item of its own. One with another symptom does not delay the fix of this one.
"""

from collections.abc import Collection, Iterable, Iterator
from typing import Final

from forkhunt.model.behavior import Behavior
from forkhunt.model.finding import Cause, KnownReport, ReportKind
from forkhunt.model.fixes import FixReason, FixTarget
from forkhunt.model.scenario import Scenario
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.detection.reports import STALL_KINDS, create_report
from forkhunt.triage.unit_result import UnitResultBuilder

# One bug can show as any kind of its group. All other kinds, and divergences, form a third group.
_KIND_GROUPS: Final[dict[ReportKind | None, str]] = {
    **dict.fromkeys(STALL_KINDS, "liveness"),
    "client_failure": "failure",
    "slow_step": "failure",
}


class ProblemFilter:
    """Watches `builder` for the bug of `target`.

    `causes` are those of a finding in the new names, and `differences` say how its values differed.
    `successors` are the new builds that can have the bug.
    """

    def __init__(
        self,
        builder: UnitResultBuilder,
        target: FixTarget,
        causes: Collection[Cause],
        differences: Collection[Behavior],
        successors: Collection[str],
    ) -> None:
        self.builder, self._report = builder, target.report
        self._causes, self._differences, self._successors = causes, differences, successors
        self._group = _KIND_GROUPS.get(target.report.kind if target.report else None)
        self._hit_count = self._unrelated_count = 0

    @property
    def is_saturated(self) -> bool:
        """Whether other bugs block these builds so often that all others would have too much to rerun."""
        report_filter = self.builder.sink.report_filter
        deferred_count = sum(len(report.other_scenarios) for report, _ in report_filter.reports)
        deferred_count += len(report_filter.omitted_scenarios)
        return self._unrelated_count + deferred_count >= tuning.MAX_UNRELATED_HIT_COUNT

    def check_run(
        self, simulator: Simulator, scenario: Scenario, result: RunResult, *, is_strict: bool = False
    ) -> list[FixReason]:
        """Count `result`, and return its problems. With `is_strict`, one of any symptom can mask the bug."""
        builder = self.builder
        divergences = self._select_divergences(result.divergences, is_strict)
        if result.divergences and not divergences:
            # The sink makes a candidate of the first of each symptom.
            self._unrelated_count += 1
        else:
            with builder.use_simulator(simulator):
                builder.add_rerun(scenario, result)
        return self.list_problems(scenario, divergences, is_strict=is_strict)

    def list_problems(
        self, scenario: Scenario, divergences: Iterable[Divergence] = (), *, is_strict: bool = False
    ) -> list[FixReason]:
        """Return the problems in `divergences`, and in all that the sink has followed up until `scenario`."""
        builder, seed = self.builder, ("seed", scenario.seed)
        builder.add_incidental_hits()
        hits, self._hit_count = builder.new_hits[self._hit_count :], len(builder.new_hits)
        identities = list(self._find_blocking_identities(scenario))
        if any(match.cause in self._causes for match in builder.hits.duplicates) or any(
            map(self._is_recurrence, identities)
        ):
            return [FixReason("same_cause", fields=(seed,))]
        divergences = [*divergences, *self._select_divergences([hit.divergence for hit in hits], is_strict)]
        reasons = [FixReason("divergence", (), (seed, ("height", item.height))) for item in divergences[:1]]
        for identity in identities:
            clients = (identity.client,) if identity.client else identity.suspects
            is_related = self._names_successor(identity) and _KIND_GROUPS.get(identity.kind) == self._group
            if is_strict or is_related:
                reasons.append(FixReason("blocking_report", clients, (seed, ("kind", identity.kind))))
        return reasons

    def _select_divergences(self, divergences: Iterable[Divergence], is_strict: bool) -> list[Divergence]:
        def is_related(divergence: Divergence) -> bool:
            symptoms = list_symptoms(self.builder.simulator.protocol, divergence)
            if self._differences:
                return any(item.difference in self._differences for item in symptoms)
            return self._group is None

        return [item for item in divergences if is_strict or is_related(item)]

    def _find_blocking_identities(self, scenario: Scenario) -> Iterator[KnownReport]:
        report_filter = self.builder.sink.report_filter
        identities = report_filter.confirmed_identities.union(report_filter.untested_counts)
        return (item for item in sorted(identities, key=repr) if create_report(item, scenario).is_blocking)

    def _names_successor(self, identity: KnownReport) -> bool:
        names = {identity.client} if identity.client else set(identity.suspects)
        return not names or not names.isdisjoint(self._successors)

    def _is_recurrence(self, identity: KnownReport) -> bool:
        report = self._report
        return (
            report is not None
            and identity.kind == report.kind
            and identity.symptom[1:] == report.symptom[1:]
            and self._names_successor(identity)
        )
