"""The log's streams. Each coordinator process appends to one of its own."""

import secrets
from collections.abc import Iterable, Mapping
from typing import Annotated

from msgspec import Meta, Struct

Index = Annotated[int, Meta(ge=0, lt=1 << 53)]
# Entry counts by stream id. A missing stream has length 0.
Lengths = dict[Index, Index]
# (stream id, entry index)
Position = tuple[Index, Index]


class Entry(Struct, frozen=True, array_like=True):
    """One immutable element of a stream."""

    stream: Index
    index: Index
    data: bytes


def create_stream_id() -> int:
    """Return the id of a new stream. A stream is never continued by another process."""
    return secrets.randbits(53)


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
