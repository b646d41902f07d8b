"""Writes the records of reports. No id depends on their order."""

from typing import Final

from msgspec import structs

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.report_records import get_minimize_task_id, get_symptom
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.coordinator.state.waivers import has_equal_code
from forkhunt.cluster.records import CHECK_VERSION, ReportAdded, ReportMinimized
from forkhunt.cluster.tasks import (
    AnalyzeTask,
    MinimizeTask,
    RecheckTask,
    RerunTask,
    ScenarioTask,
    Task,
)
from forkhunt.model.finding import Report, ReportForm
from forkhunt.model.grouping import compare_causes

MAX_MESSAGE_LENGTH: Final = 2000


def append_report(
    log: ReplicatedLog, state: CoordinatorState, task: Task, report: Report, *, can_omit: bool
) -> bool:
    """Store a report of `task`. Return False if its symptom has too many, so that it must be counted."""
    builds = state.builds[task.build_set]
    fingerprint = compute_id("occurrence", report.kind, report.key, report.is_attributed, report.scenario)
    report_id = compute_id("report", builds.id, fingerprint, report.message, report.other_scenarios)
    if report_id in builds.reports:
        return True
    frames = report.form.failure_frames
    stored = [builds.reports[key] for key in builds.symptom_reports.get(get_symptom(report), ())]
    similar = [
        item for item in stored if (item.failure_frames, item.is_blocking) == (frames, report.is_blocking)
    ]
    # Outdated checks run again, and this release words and blames the same occurrence differently.
    if not report.other_scenarios and any(
        item.is_legacy and item.fingerprint == fingerprint for item in similar
    ):
        return True
    is_submitted = isinstance(task, ScenarioTask) or (
        isinstance(task, RerunTask) and task.batch_kind == "submitted"
    )
    if (
        can_omit
        and not is_submitted
        and _has_enough_reports(builds, [item for item in similar if item.fingerprint])
    ):
        return False
    # Otherwise two build sets would go on rerunning one scenario for each other.
    origin = state.builds.get(task.origin) if isinstance(task, RerunTask | RecheckTask) else None
    origin_reports = origin.reports.values() if origin else ()
    is_kept = not any(item.fingerprint == fingerprint and item.is_kept for item in origin_reports)
    log.append_record(
        ReportAdded(
            report_id,
            builds.id,
            report.kind,
            report.key,
            report.client,
            report.message[:MAX_MESSAGE_LENGTH],
            log.append_payload(structs.replace(report, is_variant=bool(similar))),
            report.is_blocking,
            is_kept,
            report.suspects,
            is_variant=any(item.is_blocking == report.is_blocking for item in stored),
            fingerprint=fingerprint,
            failure_frames=frames,
            other_count=len(report.other_scenarios),
            check_version=CHECK_VERSION,
        )
    )
    return True


def _has_enough_reports(builds: BuildState, similar: list[ReportAdded]) -> bool:
    """Bound the minimizations of a symptom whose occurrences its stored causes fail to explain."""
    if similar and not similar[0].is_blocking:
        return len(similar) >= tuning.MAX_UNMINIMIZED_REPORTS
    if builds.hits or builds.get_tasks(AnalyzeTask):
        return bool(similar)  # No waiver helps these builds.
    # Of native builds, only a failure can get a testable cause, so no minimization changes the count.
    is_native = all(build.runtime == "native" for build in builds.build_set.builds.values())
    is_untestable = is_native and all(item.kind != "client_failure" for item in similar)
    pending = () if is_untestable else builds.get_tasks(MinimizeTask)
    forms = [
        builds.report_forms.get(item.id) for item in similar if get_minimize_task_id(item) not in pending
    ]
    count = sum(form is None or form.is_unexplained or not form.is_testable for form in forms)
    is_testable = any(form and form.is_testable for form in forms)
    return count >= (tuning.MAX_UNEXPLAINED_REPORTS if is_testable else tuning.MAX_SEPARATE_WAIVERS)


def _has_equivalent_form(builds: BuildState, form: ReportForm, scenario_id: str) -> bool:
    """Test whether the test of a fix of a stored form or finding stands for that of `form`.

    Two bugs can share a switch or the first line of a failure, which is enough to list them together.
    """
    if form.is_unexplained or (cause := form.cause) is None:
        return False
    # Without a code path, only the scenarios tell the bugs of one assertion apart.
    if cause.failure and not form.is_exact and form.code_path is None:
        return scenario_id in builds.kept_form_ids
    findings = (ReportForm(item.trigger, item, is_exact=item.is_exact) for item in builds.causes.values())
    return any(
        other.cause is not None
        and compare_causes(cause, other.cause) == "same"
        and form.list_switches() == other.list_switches()
        and (form.is_exact or not cause.failure or _locate_failure(form) == _locate_failure(other))
        and (form.code_path is None or has_equal_code(form, other))
        for other in (*findings, *builds.report_forms.values())
    )


def _locate_failure(form: ReportForm) -> object:
    return form.failure_frames, form.backtrace


def append_minimized_report(
    log: ReplicatedLog, builds: BuildState, added: ReportAdded, report: Report
) -> None:
    """Store `report`, which is the result of the minimization of `added`."""
    form, scenario_id = report.form, compute_id("form", get_symptom(report), report.minimized_scenario)
    log.append_record(
        ReportMinimized(
            added.id,
            builds.id,
            log.append_payload(report),
            added.is_kept and not _has_equivalent_form(builds, form, scenario_id),
            form.trigger,
            form.cause,
            form.failure_frames,
            minimized_message=report.minimized_message[:MAX_MESSAGE_LENGTH],
            backtrace=form.backtrace,
            is_exact=form.is_exact,
            is_unexplained=form.is_unexplained,
            code_path=form.code_path,
            scenario_id=scenario_id,
        )
    )
