"""Applies the records of reports. No verdict depends on their order."""

from msgspec import structs

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.state import rechecks, regression_set
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.records import ReportAdded, ReportMinimized
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import (
    MinimizeTask,
)
from forkhunt.model.finding import KnownReport, Report


def get_symptom(report: Report | KnownReport | ReportAdded) -> str:
    """Return what `report` shares with the other occurrences on its build set."""
    return f"{report.kind}: {report.key}"


def add_report(state: CoordinatorState, position: Position, record: ReportAdded) -> None:
    """List the report of `record`. A blocking one gets a minimize task."""
    builds = state.builds[record.build_set]
    # Earlier releases also cleared `is_kept` for scenarios that no other build set has.
    if record.is_kept or not record.fingerprint:
        is_required = record.is_blocking or (record.is_kept and not record.fingerprint)
        report_kind = None if is_required else record.kind
        regression_set.keep_batch(state, builds, "report", position[0], record.report, 1, report_kind)
        if not is_required:
            builds.untested_reports.add((record.kind, record.report, record.id))
    rechecks.record_affected_builds(state, record.fingerprint or record.id, builds)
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
    if (record.kind, record.report, record.id) in builds.untested_reports:
        keep_blocking_reports(state, builds)
    state.report_cache.clear()


def keep_blocking_reports(state: CoordinatorState, builds: BuildState) -> None:
    """Have other builds recheck the reports of `builds` that block in any campaign of their protocol."""
    kinds = state.campaign_index.get_blocking_kinds(builds.build_set.protocol)
    for kind, payload, report_id in sorted(item for item in builds.untested_reports if item[0] in kinds):
        builds.untested_reports.remove((kind, payload, report_id))
        # It gets no minimized form.
        rechecks.keep_reproductions(state, report_id, builds.id, [payload])


def get_minimize_task_id(record: ReportAdded) -> str:
    """Return the id of the task that minimizes the report of `record`."""
    return f"minimize-{record.id}"


def _list_report(builds: BuildState, record: ReportAdded) -> None:
    builds.reports[record.id] = record
    builds.symptom_reports.setdefault(get_symptom(record), set()).add(record.id)
    if record.is_blocking:
        builds.add_task(
            MinimizeTask(
                id=get_minimize_task_id(record),
                build_set=builds.id,
                report_id=record.id,
                report=record.report,
            )
        )


def add_minimized_report(state: CoordinatorState, record: ReportMinimized) -> None:
    """Store the minimized form of a report. Of concurrent ones, that at the lowest position counts."""
    builds = state.builds[record.build_set]
    added = builds.reports[record.id]
    if record.report <= builds.minimized_reports.get(record.id, record.report):
        builds.minimized_reports[record.id], builds.report_forms[record.id] = record.report, record.form
        builds.minimized_messages[record.id] = record.minimized_message
        state.report_cache.clear()
        if record.cause and not added.is_variant:
            builds.report_causes[record.id] = record.cause
    if record.is_kept:
        builds.kept_form_ids.add(record.scenario_id)
        rechecks.keep_reproductions(state, record.id, builds.id, [record.report])
