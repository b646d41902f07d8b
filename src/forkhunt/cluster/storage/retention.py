"""What the latest `LogPruned` record lets a storage node free."""

from typing import Final

from forkhunt.cluster import records
from forkhunt.cluster.entries import decode_entry
from forkhunt.cluster.records import LogPruned, hash_kept_id
from forkhunt.cluster.streams import Entry, Position
from forkhunt.cluster.tasks import AuditTask

# `find_evidence_owner` returns None for a record whose uncompressed entry has none of these.
EVIDENCE_TAGS: Final = tuple(
    item.__name__.encode()
    for item in (records.OccurrenceAdded, records.ReportAdded, records.HitsKept, records.TaskAdded)
)


class Retention:
    """The default frees nothing. Of two records, that with the higher `generation` is the later one."""

    def __init__(self, record: LogPruned | None = None, position: Position = (0, 0)):
        self.position = position
        self.lengths = record.lengths if record else {}
        self.generation = sum(self.lengths.values())
        self._kept_hashes = frozenset(record.kept_hashes if record else ())

    def covers_position(self, position: Position) -> bool:
        """Return whether the entry at `position` is in the pruned prefix."""
        return position[1] < self.lengths.get(position[0], 0)

    def keeps_id(self, item_id: str) -> bool:
        """Return whether the build set, campaign, check or build `item_id` is kept."""
        return hash_kept_id(item_id) in self._kept_hashes

    def requires_build(self, digest: str, position: Position) -> bool:
        """Return whether the entry at `position`, which names the build `digest`, still requires it."""
        return not self.covers_position(position) or self.keeps_id(digest)


def find_evidence_owner(record: records.LogRecord) -> str | None:
    """Return the id of the build set whose builds `record` needs, if it adds evidence.

    A prune that does not cover `record` cannot free them. After a restore, an old disk can return such a
    prune, which no coordinator had read when it saved `record`.
    """
    match record:
        case records.OccurrenceAdded():
            return record.occurrence.build_set
        case records.ReportAdded() | records.HitsKept():
            return record.build_set
        case records.TaskAdded() if not isinstance(record.task, AuditTask):
            return record.task.build_set
    return None


def find_retention(entry: Entry) -> Retention | None:
    """Return the content of `entry` if that is a `LogPruned`."""
    record = decode_entry(entry).record if LogPruned.__name__.encode() in entry.data else None
    return Retention(record, (entry.stream, entry.index)) if isinstance(record, LogPruned) else None
