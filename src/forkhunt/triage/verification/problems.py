"""Gives the runs of the new builds to the ordinary oracle, and selects what contradicts the fix of one item.

Every problem becomes an item of its own. One with another symptom does not delay the fix of this one.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Final

from forkhunt.model.finding import Cause, KnownReport, Report, ReportKind
from forkhunt.model.fixes import FixReason, FixTarget
from forkhunt.model.scenario import Scenario
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.detection.reports import STALL_KINDS, create_report, identify_violation
from forkhunt.triage.unit_result import UnitResultBuilder
from forkhunt.triage.verification.exercise import OldHit

# A stall of all nodes and a lag of some can be one bug.
_MERGED_KINDS: Final[dict[ReportKind, ReportKind]] = {"lag": "stall"}
_KINDS_WITHOUT_VALUES: Final = (*STALL_KINDS, "client_failure", "slow_step")


def _get_symptom(identity: KnownReport | Report) -> object:
    """Return what `identity` shares with the same report on other builds."""
    return (
        _MERGED_KINDS.get(identity.kind, identity.kind),
        identity.symptom.label,
        identity.symptom.stall_reason,
    )


def _list_names(identity: KnownReport) -> tuple[str, ...]:
    return (identity.client,) if identity.client else identity.suspects


class ProblemFilter:
    """Watches `builder` for the bug of `target`.

    `causes` are those of a finding in the new names, and `hits` are its forms on the old builds.
    `successors` are the new builds that can have the bug.
    """

    def __init__(
        self,
        builder: UnitResultBuilder,
        target: FixTarget,
        causes: Collection[Cause],
        hits: Sequence[OldHit],
        successors: Collection[str],
    ) -> None:
        self.builder, self._report = builder, target.report
        self._causes, self._successors = causes, successors
        protocol = builder.simulator.protocol
        divergences = (hit.evidence for hit in hits if isinstance(hit.evidence, Divergence))
        self._differences = {
            item.difference for each in divergences for item in list_symptoms(protocol, each)
        }
        # A finding's bug can also show as a report: of a rule that its fork broke, or of its two values.
        self._rule_symptoms = {
            _get_symptom(identify_violation(violation)) for hit in hits for violation in hit.result.violations
        }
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
        recurrences = list(filter(self._is_recurrence, identities))
        if recurrences or any(match.cause in self._causes for match in builder.hits.duplicates):
            names = {name for item in recurrences for name in _list_names(item)}
            return [FixReason("same_cause", tuple(sorted(names)), (seed,))]
        divergences = [*divergences, *self._select_divergences([hit.divergence for hit in hits], is_strict)]
        reasons = [FixReason("divergence", (), (seed, ("height", item.height))) for item in divergences[:1]]
        for identity in identities:
            clients = _list_names(identity)
            if is_strict or self._is_report_of_finding(identity):
                reasons.append(FixReason("blocking_report", clients, (seed, ("kind", identity.kind))))
        return reasons

    def _select_divergences(self, divergences: Iterable[Divergence], is_strict: bool) -> list[Divergence]:
        def is_related(divergence: Divergence) -> bool:
            symptoms = list_symptoms(self.builder.simulator.protocol, divergence)
            if self._differences:
                return any(item.difference in self._differences for item in symptoms)
            # A wrong output that only a report showed can now lead to a divergence.
            return self._report is None or self._report.kind not in _KINDS_WITHOUT_VALUES

        return [item for item in divergences if is_strict or is_related(item)]

    def _find_blocking_identities(self, scenario: Scenario) -> Iterator[KnownReport]:
        report_filter = self.builder.sink.report_filter
        identities = report_filter.confirmed_identities.union(report_filter.untested_counts)
        return (item for item in sorted(identities, key=repr) if create_report(item, scenario).is_blocking)

    def _names_successor(self, identity: KnownReport) -> bool:
        names = set(_list_names(identity))
        return not names or not names.isdisjoint(self._successors)

    def _is_report_of_finding(self, identity: KnownReport) -> bool:
        if self._report or not self._names_successor(identity):
            return False
        if identity.kind == "value_difference":
            return any(item.label in (identity.symptom.label or "") for item in self._differences)
        return identity.kind == "self_disagreement" or _get_symptom(identity) in self._rule_symptoms

    def _is_recurrence(self, identity: KnownReport) -> bool:
        is_equal = self._report is not None and _get_symptom(identity) == _get_symptom(self._report)
        return is_equal and self._names_successor(identity)
