"""The storage protocol. A node holds a prefix of every stream, so lengths describe its whole content."""

from typing import Final, Literal

from msgspec import Struct

from forkhunt.cluster.streams import Entry, Lengths, Position

PAGE_SIZE: Final = 4 << 20

# The highest known incarnation of each storage node.
CrashVector = tuple[int, int, int]
# An `incomplete` disk is new, old or corrupt, so until it has caught up it can lack what its node has
# acknowledged. A `restored` one can too, but holds the record of that.
DiskState = Literal["complete", "incomplete", "restored"]


def merge_crash_vectors(first: CrashVector, second: CrashVector) -> CrashVector:
    """Return the higher incarnation of each node."""
    return max(first[0], second[0]), max(first[1], second[1]), max(first[2], second[2])


class Acknowledgement(Struct):
    """Identifies the node, and the incarnation of it, that replied."""

    node: int
    crash_vector: CrashVector


class ExchangeRequest(Struct):
    """Appends `entries`, then reads one page of other entries from `cursors` on."""

    entries: list[Entry]
    cursors: Lengths


class _TombstoneList(Acknowledgement, kw_only=True):
    # The positions at which the node holds a tombstone. Only there can two nodes' entries differ.
    tombstones: set[Position] = set()


class ExchangeReply(_TombstoneList):
    """`lengths` counts only entries that are durable on the node."""

    lengths: Lengths
    entries: list[Entry]

    def has_original(self, position: Position) -> bool:
        """Return whether the node counts an entry at `position` that is no tombstone."""
        return position[1] < self.lengths.get(position[0], 0) and position not in self.tombstones


class PullRequest(Struct):
    """Announces `crash_vector`, then reads one page from `cursors` on; without cursors, none.

    The reply lists the builds in the buckets whose `build_hashes` differ (inventory.py), or all without them.
    """

    crash_vector: CrashVector = (0, 0, 0)
    cursors: Lengths | None = None
    build_hashes: list[int] | None = None
    # As in exclusion.py.
    revoked: CrashVector = (0, 0, 0)


class PullReply(ExchangeReply):
    """`is_ready` is false while the node verifies its disk, catches up, or repairs known damage."""

    builds: list[str]
    is_ready: bool
    # What the node cannot repair by itself: failing writes, or data that no node holds intact.
    problems: list[str] = []
    disk_state: DiskState = "complete"
    # False while the node holds `crash_vector` only in memory, because its writes fail.
    is_vector_durable: bool = True
    # Earlier releases list all `builds` instead.
    build_count: int | None = None
    # Whether the scrub has yet to read data that was too much to verify at the start.
    is_verifying: bool = False
    # As in exclusion.py. Earlier releases ignore revocations, and leave `revoked` out.
    revoked: CrashVector | None = None
    # The `Retention.generation` of the last complete prune, and whether a later one is due.
    pruned_generation: int = 0
    is_pruning: bool = False
    down_nodes: list[int] = []
    # While this is set, the node holds all saved data, for any other node than that one.
    excluded_node: int | None = None
