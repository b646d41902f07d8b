"""Minimizes the scenario of a blocking report, and checks that the result has the cause of the original."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec import structs

from forkhunt.model.code_path import CodePath
from forkhunt.model.failures import get_backtrace, list_failure_frames
from forkhunt.model.finding import Cause, Report
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.triggers import create_trigger, describe_scenario
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.code_paths import create_path_recorder
from forkhunt.triage.attribution.occurrences import Occurrence
from forkhunt.triage.attribution.reports import diagnose_report
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.detection.blame import is_blame_kept
from forkhunt.triage.detection.failure_checks import is_failure_blocking
from forkhunt.triage.detection.reports import (
    find_report_evidence,
    find_reported_deviation,
    list_stall_references,
    run_report_scenario,
)
from forkhunt.triage.detection.stall_attribution import attribute_stall
from forkhunt.triage.detection.stalls import exceeds_fault_budget, is_stalled
from forkhunt.triage.minimize.goals import Goal
from forkhunt.triage.minimize.minimizer import Minimizer


class _ReportGoal(Goal):
    """The same report and blame. A stall must still need its suspects, and a deviation keeps its majority."""

    def __init__(
        self,
        simulator: Simulator,
        scenario: Scenario,
        report: Report,
        locate_failure: Callable[[str], object],
        is_acceptable: Callable[[Scenario], bool],
    ) -> None:
        super().__init__(simulator, scenario, simulator.run(scenario), scenario.heights)
        self._report, self._needs_majority = report, False
        self._locate_failure, self._is_acceptable = locate_failure, is_acceptable
        self.adopted: list[tuple[Scenario, RunResult]] = []

    def adopt_scenario(self, scenario: Scenario) -> bool:
        simulator, report, locate_failure = self.simulator, self._report, self._locate_failure
        result = run_report_scenario(simulator, scenario, report)
        if (evidence := find_report_evidence(scenario, result, report)) is None:
            return False
        if isinstance(evidence, ClientFailure) and locate_failure(evidence.message) != locate_failure(
            report.message
        ):
            return False
        if deviation := find_reported_deviation(scenario, result, report):
            if self._needs_majority and not deviation.is_minority:
                return False
            self._needs_majority = deviation.is_minority
        if report.is_attributed:
            references = list_stall_references(simulator, scenario, report)
            endings = (simulator.run(reference).ending for reference in references)
            is_excused = not is_stalled(result) or exceeds_fault_budget(simulator.protocol, scenario)
            if is_excused or (references and "finished" not in endings):
                return False
        if not (is_blame_kept(simulator, scenario, report, evidence) and self._is_acceptable(scenario)):
            return False
        self.scenario, self.result = scenario, result
        self.adopted.append((scenario, result))
        return True


def _is_blocking(simulator: Simulator, scenario: Scenario, result: RunResult, report: Report) -> bool:
    """Repeat the experiments that made `report` blocking, which cost too much for every candidate."""
    if report.is_attributed:
        stall, reason = attribute_stall(simulator, scenario, result), report.symptom.stall_reason
        # A default cluster with the same faults can show the bug, while `scenario` stalls on any build.
        is_same_cluster = (stall.scenario.stakes, stall.scenario.genesis) == (
            scenario.stakes,
            scenario.genesis,
        )
        if reason == "specific" and not (stall.reason == reason and is_same_cluster):
            return False
        return not set(stall.suspects).isdisjoint(report.named_clients)
    failure = find_report_evidence(scenario, result, report) if report.kind == "client_failure" else None
    return not isinstance(failure, ClientFailure) or is_failure_blocking(simulator, scenario, result, failure)


class MinimizedReport(NamedTuple):
    """`variants` show `report` for other causes. With `has_remainder`, so does its original scenario."""

    report: Report
    variants: list[Scenario]
    has_remainder: bool = False


class ReportMinimizer:
    """Minimizes and diagnoses `report`."""

    def __init__(self, simulator: Simulator, report: Report, known_causes: Sequence[Cause]) -> None:
        self._simulator, self._report, self._known_causes = simulator, report, known_causes
        self.original = self._create_occurrence(decode_scenario(report.scenario, simulator.protocol))

    def minimize(self) -> MinimizedReport:
        """Return the report with a `minimized_scenario`, which is its own if no smaller one has its cause."""
        scenarios, variants = self._remove_new_code(self._list_reductions())
        report = self._diagnose_form(scenarios[-1])
        # Simplifying a value can reach another bug with the same symptom.
        while report.form.is_testable and scenarios[1:] and not self._has_cause(self.original, report):
            variants.append(scenarios.pop())
            while scenarios[1:] and (
                len(variants) >= tuning.MAX_DIAGNOSED_FORM_COUNT
                or self._has_cause(self._create_occurrence(scenarios[-1]), report)
            ):
                scenarios.pop()
            report = self._diagnose_form(scenarios[-1])
        if not (form := report.form).is_exact:
            if form.backtrace and self._get_backtrace(scenarios[-1]) != form.backtrace:
                report = self._diagnose_form(self._list_reductions(get_backtrace)[-1])
            return MinimizedReport(structs.replace(report, is_cause_incidental=True), variants)
        if self.original.is_removed_by([form]):
            return MinimizedReport(report, variants)
        *_, other = self._list_reductions(
            is_acceptable=lambda scenario: not self._create_occurrence(scenario).is_removed_by([form])
        )
        if self._has_cause(self._create_occurrence(other), report):
            return MinimizedReport(report, variants, has_remainder=True)
        return MinimizedReport(report, [*variants, other])

    def _remove_new_code(self, scenarios: list[Scenario]) -> tuple[list[Scenario], list[Scenario]]:
        """Drop the reductions from one that needs a new function on, and return the last as a variant.

        A simpler operation can fail the same assertion through another bug, and the original can have both.
        """
        last = structs.replace(self._report, code_path=self._record_code_path(scenarios[-1])).form
        indexes = range(len(scenarios) - 2, -1, -1) if last.code_path else ()
        for index in take_within_work(indexes, tuning.MAX_SEARCH_WORK):
            if not self._create_occurrence(scenarios[index]).reaches_code(last):
                return scenarios[: index + 1], scenarios[-1:]
        return scenarios, []

    def _record_code_path(self, scenario: Scenario) -> CodePath | None:
        recorder = create_path_recorder(self._simulator, self._report)
        return (
            recorder.record_form_path(scenario, self._create_occurrence(scenario).result)
            if recorder
            else None
        )

    def _create_occurrence(self, scenario: Scenario) -> Occurrence:
        return Occurrence(self._simulator, self._report, scenario)

    def _has_cause(self, occurrence: Occurrence, report: Report) -> bool:
        form = report.form
        return (
            occurrence.has_cause(form, self._known_causes)
            if form.is_exact
            else occurrence.reaches_code(form) and not occurrence.has_other_repair([form])
        )

    def _get_backtrace(self, scenario: Scenario) -> tuple[str, ...]:
        failure = find_report_evidence(scenario, self._simulator.run(scenario), self._report)
        return get_backtrace(failure.message) if isinstance(failure, ClientFailure) else ()

    def _list_reductions(
        self,
        locate_failure: Callable[[str], object] = list_failure_frames,
        is_acceptable: Callable[[Scenario], bool] = lambda _: True,
    ) -> list[Scenario]:
        """Return the original scenario, and then smaller and smaller ones that show the report."""
        simulator, scenario = self._simulator, self.original.scenario
        goal = _ReportGoal(simulator, scenario, self._report, locate_failure, is_acceptable)
        # No single run shows nondeterminism, so its goal is never met.
        if not goal.adopt_scenario(scenario):
            return [scenario]
        # A report has no height, so the shortest run that shows it stands for one.
        lengths = (1 << exponent for exponent in range((scenario.heights - 1).bit_length()))
        for heights in take_within_work(lengths, goal.max_work):
            if goal.adopt_scenario(structs.replace(scenario, heights=heights)):
                goal.height = heights
                break
        Minimizer(goal).minimize()
        step = max(1, len(goal.adopted) // tuning.STALL_FALLBACK_COUNT)
        indexes = range(len(goal.adopted))[::-step][: tuning.STALL_FALLBACK_COUNT]
        for index in take_within_work(indexes, goal.max_work):
            if _is_blocking(simulator, *goal.adopted[index], self._report):
                return [item for item, _ in goal.adopted[: index + 1]]
        return [scenario]

    def _diagnose_form(self, scenario: Scenario) -> Report:
        trigger = create_trigger(describe_scenario(self._simulator.protocol, scenario))
        report = structs.replace(
            self._report,
            minimized_scenario=encode_scenario(scenario),
            trigger=trigger,
            is_cause_incidental=False,
            code_path=self._record_code_path(scenario),
        )
        report = structs.replace(report, cause=diagnose_report(self._simulator, report, self._known_causes))
        # The first difference between the builds can be that of a harmless bug.
        is_removed = self._create_occurrence(scenario).is_removed_by([report.form])
        return structs.replace(report, is_cause_incidental=not is_removed)
