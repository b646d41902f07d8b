"""What the latest `LogPruned` record lets a storage node free."""

from forkhunt.cluster.records import LogPruned, decode_entry, hash_kept_id
from forkhunt.cluster.streams import Entry, Position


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


def find_retention(entry: Entry) -> Retention | None:
    """Return the content of `entry` if that is a `LogPruned`."""
    record = decode_entry(entry).record if LogPruned.__name__.encode() in entry.data else None
    return Retention(record, (entry.stream, entry.index)) if isinstance(record, LogPruned) else None
