"""The storage protocol. A node holds a prefix of every stream, so lengths describe its whole content."""

from typing import Final

from msgspec import Struct

from forkhunt.cluster.streams import Entry, Lengths

PAGE_SIZE: Final = 4 << 20

# The highest known incarnation of each storage node.
CrashVector = tuple[int, int, int]


class Acknowledgement(Struct):
    """Identifies the node, and the incarnation of it, that replied."""

    node: int
    crash_vector: CrashVector


class ExchangeRequest(Struct):
    """Appends `entries`, then reads one page of other entries from `cursors` on."""

    entries: list[Entry]
    cursors: Lengths


class ExchangeReply(Acknowledgement):
    """`lengths` counts only entries that are durable on the node."""

    lengths: Lengths
    entries: list[Entry]


class PullRequest(Struct):
    """Announces `crash_vector`, then reads one page from `cursors` on; without cursors, none."""

    crash_vector: CrashVector = (0, 0, 0)
    cursors: Lengths | None = None


class PullReply(ExchangeReply):
    """`is_ready` is false while the node verifies its disk, catches up, or repairs known damage."""

    builds: list[str]
    is_ready: bool
    # What the node cannot repair by itself: a full disk, or data that no node holds intact.
    problems: list[str] = []
