"""The storage protocol. Each coordinator process appends to a stream of its own.

A node holds a prefix of every stream, so its whole content is described by the streams' lengths.
"""

from collections.abc import Iterable, Mapping
from typing import Annotated, Final

from msgspec import Meta, Struct

PAGE_SIZE: Final = 4 << 20

Index = Annotated[int, Meta(ge=0, lt=1 << 53)]
# Entry counts by stream id. A missing stream has length 0.
Lengths = dict[Index, Index]
# (stream id, entry index)
Position = tuple[Index, Index]
# The highest known incarnation of each storage node.
CrashVector = tuple[int, int, int]


class Entry(Struct, frozen=True, array_like=True):
    """One immutable element of a stream."""

    stream: Index
    index: Index
    data: bytes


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

    crash_vector: CrashVector
    cursors: Lengths | None


class PullReply(ExchangeReply):
    """`is_ready` is false while the node verifies its disk, catches up, or repairs known damage."""

    builds: list[str]
    is_ready: bool
    # What the node cannot repair by itself: a full disk, or data that no node holds intact.
    problems: list[str] = []


def covers_lengths(lengths: Mapping[int, int], required: Mapping[int, int]) -> bool:
    """Return whether every stream is at least as long in `lengths` as in `required`."""
    return all(lengths.get(stream, 0) >= length for stream, length in required.items())


def intersect_lengths(first: Mapping[int, int], *others: Mapping[int, int]) -> Lengths:
    """Return the prefixes that all arguments hold."""
    return {
        stream: min([length, *(other.get(stream, 0) for other in others)]) for stream, length in first.items()
    }


def unite_lengths(all_lengths: Iterable[Mapping[int, int]]) -> Lengths:
    """Return the prefixes that any element of `all_lengths` holds."""
    union: Lengths = {}
    for lengths in all_lengths:
        for stream, length in lengths.items():
            union[stream] = max(length, union.get(stream, 0))
    return union
