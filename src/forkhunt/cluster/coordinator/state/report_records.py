"""Writes the records of reports, and applies them. No id or verdict depends on their order."""

from typing import Final

from msgspec import structs

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.coordinator.state.waivers import has_equal_code
from forkhunt.cluster.records import CHECK_VERSION, HitsKept, HitsOmitted, ReportAdded, ReportMinimized
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import AnalyzeTask, BatchKind, MinimizeTask, RerunTask, ScenarioTask, Task
from forkhunt.model.finding import KnownReport, Report, ReportForm
from forkhunt.model.grouping import compare_causes

MAX_MESSAGE_LENGTH: Final = 2000


def get_symptom(report: Report | KnownReport | ReportAdded) -> str:
    """Return what `report` shares with the other occurrences on its build set."""
    return f"{report.kind}: {report.key}"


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
    origin_reports = state.builds[task.origin].reports.values() if isinstance(task, RerunTask) else ()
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
    pending = builds.get_tasks(MinimizeTask)
    forms = [builds.report_forms.get(item.id) for item in similar if _get_task_id(item) not in pending]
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


def add_report(state: CoordinatorState, position: Position, record: ReportAdded) -> None:
    """List the report of `record`. A blocking one gets a minimize task."""
    builds = state.builds[record.build_set]
    if record.is_kept and (record.is_blocking or not record.fingerprint):
        reruns.keep_batch(builds, "report", position[0], record.report)
    elif record.is_kept or not record.fingerprint:
        # Earlier releases also cleared `is_kept` for scenarios that no other build set has.
        builds.unkept_reports.add((record.kind, record.is_blocking, record.report))
        keep_blocking_reports(state, builds)
    if record.fingerprint:
        builds.report_ids[record.report] = record.id
    listed = builds.reports.get(record.id)
    if listed is None:
        _list_report(builds, record)
    elif listed.report != record.report:
        # Earlier releases gave concurrent reports of one symptom one id, and an admin can have seen either.
        for item in () if record.fingerprint else (listed, record):
            variant = structs.replace(item, id=compute_id("report", item.id, item.report), is_variant=True)
            if variant.id not in builds.reports:
                _list_report(builds, variant)
        builds.reports[record.id] = min(listed, record, key=lambda item: (item.is_variant, item.report))
    state.report_cache.clear()


def add_hits(state: CoordinatorState, position: Position, record: HitsKept | HitsOmitted) -> None:
    """Keep the scenarios of `record`, which can be occurrences of reports, for other build sets."""
    builds = state.builds[record.build_set if isinstance(record, HitsKept) else record.hits.unit.build_set]
    inactive_count = len(builds.inactive_series)
    if isinstance(record, HitsKept):
        kind: BatchKind = "derived_hits" if record.is_derived else "hits"
        reruns.keep_batch(builds, kind, position[0], record.scenarios, record.hit_count, record.report_kind)
    else:
        reruns.keep_batch(builds, "unit", position[0], position, record.hits.hit_count, record.report_kind)
    if len(builds.inactive_series) > inactive_count:
        keep_blocking_reports(state, builds)


def keep_blocking_reports(state: CoordinatorState, builds: BuildState) -> None:
    """Have other builds rerun the reports of `builds` that block in any campaign of their protocol."""
    kinds = state.campaign_index.get_blocking_kinds(builds.build_set.protocol)
    state.mark_changed(builds)
    reruns.activate_series(builds, kinds)
    for kind, is_blocking, payload in sorted(builds.unkept_reports):
        if is_blocking or kind in kinds:
            builds.unkept_reports.remove((kind, is_blocking, payload))
            # Coordinators get here in different orders, so each report is a series of its own.
            reruns.keep_batch(builds, "report", f"payload {payload[1]}", payload)


def _get_task_id(record: ReportAdded) -> str:
    return f"minimize-{record.id}"


def _list_report(builds: BuildState, record: ReportAdded) -> None:
    builds.reports[record.id] = record
    builds.symptom_reports.setdefault(get_symptom(record), set()).add(record.id)
    if record.is_blocking:
        builds.add_task(
            MinimizeTask(
                id=_get_task_id(record), build_set=builds.id, report_id=record.id, report=record.report
            )
        )


def add_minimized_report(state: CoordinatorState, position: Position, record: ReportMinimized) -> None:
    """Store the minimized form of a report. Of concurrent ones, that at the lowest position counts."""
    builds = state.builds[record.build_set]
    added = builds.reports[record.id]
    if added.fingerprint:
        builds.report_ids[record.report] = record.id
    if record.report <= builds.minimized_reports.get(record.id, record.report):
        builds.minimized_reports[record.id], builds.report_forms[record.id] = record.report, record.form
        builds.minimized_messages[record.id] = record.minimized_message
        state.report_cache.clear()
        if record.cause and not added.is_variant:
            builds.report_causes[record.id] = record.cause
    if record.is_kept:
        builds.kept_form_ids.add(record.scenario_id)
        reruns.keep_batch(builds, "minimized_report", position[0], record.report)
