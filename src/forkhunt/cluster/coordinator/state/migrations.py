"""Applies the old records whose conversion needs the coordinator's state (docs/formats.md)."""

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.state import findings, report_records, reruns
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import RecheckTask, ScenarioTask


def apply_legacy_record(state: CoordinatorState, position: Position, record: records.LogRecord) -> bool:
    """Apply what `record` meant only in an earlier release. Return whether the reducer must skip it."""
    stream = position[0]
    if isinstance(record, records.ReportAdded) and not record.is_blocking:
        _rerun_outdated_report(state, stream, record)
    match record:
        case records.ReportAdded(extends_feed=False):
            report_records.add_report(state, position, record)
        case records.ReportMinimized(extends_feed=False):
            report_records.add_minimized_report(state, position, record)
        case records.DuplicateKept(build_set=""):
            # Its build set is that of the next completion in `stream`.
            state.unassigned_duplicates.setdefault(stream, []).append(record)
        case records.UnitIssued(counts_only_own_work=False):
            _add_counted_work(state, stream, record.task.campaign, record.elapsed_s)
            campaign = state.campaigns[record.task.campaign]
            campaign.legacy_peak_fleet = max(campaign.legacy_peak_fleet, record.peak_fleet)
            return False
        case records.CampaignClosed(counts_only_own_work=False, reason="duration"):
            _add_counted_work(state, stream, record.campaign, record.elapsed_s)
            return False
        case records.CampaignClosed(reason="duration"):
            # Its writer saw the missing search done. Repeated units can give others a slightly lower sum.
            state.campaigns[record.campaign].counted_work.clear()
            return False
        case records.TaskCompleted():
            if not reruns.is_rerun_id(record.task) and not record.task.startswith("audit-"):
                state.work_seconds[stream] = state.work_seconds.get(stream, 0.0) + record.work_seconds
            builds = state.builds[record.build_set]
            for duplicate in state.unassigned_duplicates.pop(stream, ()):
                reruns.keep_batch(builds, "reproduction", stream, duplicate.reproduction)
                findings.keep_reproductions(state, duplicate.finding, builds.id, [duplicate.reproduction])
            return False
        case records.TaskFailed():
            # Its waiver covered every scenario of the task.
            return is_outdated_check(state, record)
        case _:
            return False
    return True


def _rerun_outdated_report(state: CoordinatorState, stream: int, record: records.ReportAdded) -> None:
    """The checks of this release can find that the scenario blocks, on its own builds or on others."""
    if record.check_version >= records.CHECK_VERSION:
        return
    builds = state.builds[record.build_set]
    reruns.keep_batch(builds, "outdated_report", stream, record.report)
    task_id = f"rerun-{compute_id('outdated', record.report)}-{builds.id}"
    builds.add_task(
        reruns.create_single_task(task_id, builds.id, builds.id, "outdated_report", record.report)
    )


def _add_counted_work(state: CoordinatorState, stream: int, campaign_id: str, elapsed_s: float) -> None:
    """The clock that gave `elapsed_s` counted all work in `stream` since it last read 0."""
    campaign, end = state.campaigns[campaign_id], state.work_seconds.get(stream, 0.0)
    if campaign.spec.duration_s is not None:
        campaign.legacy_elapsed_s = max(campaign.legacy_elapsed_s, elapsed_s)
        start, _ = campaign.counted_work.get(stream, (0.0, 0.0))
        campaign.counted_work[stream] = start if elapsed_s else end, end


def is_outdated_check(state: CoordinatorState, record: records.TaskCompleted | records.TaskFailed) -> bool:
    """Test whether the task of `record` has to run again, because it can now find more."""
    if record.check_version >= records.CHECK_VERSION:
        return False
    task = state.builds[record.build_set].find_task(record.task)
    return reruns.is_rerun_id(record.task) or isinstance(task, RecheckTask | ScenarioTask)
