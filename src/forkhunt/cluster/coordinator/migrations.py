"""Converts the records of 0.1.0 whose meaning depends on other records (docs/formats.md)."""

from forkhunt.cluster.coordinator import findings, reruns
from forkhunt.cluster.coordinator.state import CoordinatorState
from forkhunt.cluster.records import DuplicateKept, LogRecord, TaskCompleted


def apply_legacy_record(state: CoordinatorState, stream: int, record: LogRecord) -> bool:
    """Apply what `record` meant only in 0.1.0. Return whether that leaves nothing for the reducer."""
    if isinstance(record, DuplicateKept) and not record.build_set:
        # Its build set is that of the next completion in `stream`.
        state.unassigned_duplicates.setdefault(stream, []).append(record)
        return True
    if not isinstance(record, TaskCompleted):
        return False
    builds = state.builds[record.build_set]
    for duplicate in state.unassigned_duplicates.pop(stream, ()):
        reruns.keep_batch(builds, "reproduction", stream, duplicate.reproduction)
        findings.keep_reproductions(state, duplicate.finding, builds.id, [duplicate.reproduction])
    if record.rechecked and record.inconclusive_reasons is None:
        # This recheck could not tell a fix from a crash or a halt, so its task runs again.
        findings.count_hits(state, builds, record.hits, is_repeated=builds.find_task(record.task) is None)
        return True
    return False
