"""Applies the old records whose conversion needs the coordinator's state (docs/formats.md)."""

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.state import rechecks, regression_set, report_records, reruns
from forkhunt.cluster.coordinator.state.fix_state import LegacyRecheck
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import ScenarioTask


def apply_legacy_record(state: CoordinatorState, position: Position, record: records.LogRecord) -> bool:
    """Apply what `record` meant only in an earlier release. Return whether the reducer must skip it."""
    stream = position[0]
    if isinstance(record, records.ReportAdded) and not record.is_blocking:
        _rerun_outdated_report(state, stream, record)
    if isinstance(record, records.ReportAdded | records.ReportMinimized):
        _index_legacy_report(state, stream, record)
    match record:
        case records.ReportAdded(extends_feed=False):
            report_records.add_report(state, position, record)
        case records.ReportMinimized(extends_feed=False):
            report_records.add_minimized_report(state, record)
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
                regression_set.keep_batch(state, builds, "reproduction", stream, duplicate.reproduction)
                rechecks.keep_reproductions(state, duplicate.finding, builds.id, [duplicate.reproduction])
            if record.inconclusive_reasons is not None:
                _add_legacy_recheck(state, record)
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
    regression_set.keep_batch(state, builds, "outdated_report", stream, record.report)
    task_id = f"rerun-{compute_id('outdated', record.report)}-{builds.id}"
    builds.add_task(
        reruns.create_single_task(task_id, builds.id, builds.id, "outdated_report", record.report)
    )


def _index_legacy_report(
    state: CoordinatorState, stream: int, record: records.ReportAdded | records.ReportMinimized
) -> None:
    """Record the series and the chunk in which an earlier release kept `record`. Its reruns have that id."""
    is_original = isinstance(record, records.ReportAdded)
    added = (
        record
        if isinstance(record, records.ReportAdded)
        else state.builds[record.build_set].reports[record.id]
    )
    if not added.is_legacy or not (is_original or record.is_kept):
        return
    is_shared = not is_original or (added.is_kept and (added.is_blocking or not added.fingerprint))
    kind, key = (
        "report" if is_original else "minimized_report",
        stream if is_shared else f"payload {record.report[1]}",
    )
    series_id = compute_id("series", record.build_set, kind, key, record.report[0])
    state.fixes.legacy_report_ids.setdefault(series_id, []).append(record.id)


def _add_legacy_recheck(state: CoordinatorState, record: records.TaskCompleted) -> None:
    """Keep the text of the reasons of `record`, because the subjects of stored waivers hash it."""
    key = record.task.partition("-")[2].removesuffix(f"-{record.build_set}")
    if reruns.is_rerun_id(record.task):
        index, _, series_id = key.partition("-")
        report_ids = state.fixes.legacy_report_ids.get(series_id, [])
        if not (record.inconclusive_reasons and index.isdecimal() and int(index) < len(report_ids)):
            return
        key = report_ids[int(index)]
    by_version = state.builds[record.build_set].legacy_rechecks.setdefault(key, {})
    legacy = by_version.setdefault(record.check_version, LegacyRecheck())
    legacy.reasons.update((text, record.task) for text in record.inconclusive_reasons or ())
    legacy.covered.update(record.rechecked)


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
    return record.task.startswith(("rerun-", "recheck-")) or isinstance(task, ScenarioTask)
