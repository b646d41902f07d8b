"""Compares the functions of two builds, each of which is a sequence of tokens.

A *feature* is the hash of a few consecutive tokens. A *hunk* is one contiguous piece of an old function that
the new one lacks. It has longer features, so that it shows even beside larger changes.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.runtimes.window_hashes import hash_windows

_FEATURE_LENGTH: Final = 4
_HUNK_FEATURE_LENGTH: Final = 12
# Among the hunks of more changed functions, a later release has mostly restored one by chance.
_MAX_SPLIT_FUNCTION_COUNT: Final = 64
# The name of code without symbols starts with this. It is always split into hunks.
UNNAMED_PREFIX: Final = "/"


class FunctionCode(NamedTuple):
    """One copy of the function `name`. Its `tokens` leave out the `literals`, which can be addresses."""

    name: str
    tokens: Sequence[int]
    literals: Sequence[int] = ()


class FunctionDifference(NamedTuple):
    """The sorted features that only the old function has, and those that only the new one has.

    `lost` has the features of all hunks, stored or not, and those of the addresses that have moved.
    """

    removed: tuple[int, ...]
    added: tuple[int, ...]
    is_in_both: bool
    hunks: tuple[tuple[int, ...], ...] = ()
    lost: tuple[int, ...] = ()

    @property
    def is_change(self) -> bool:
        """Whether more than addresses differ."""
        return bool(self.removed or self.added or self.hunks)


class _Function(NamedTuple):
    """The packed tokens of each copy. Inlined, static and generic functions can share a name."""

    bodies: list[bytes]
    literals: list[int]


def _group_functions(codes: Iterable[FunctionCode]) -> dict[str, _Function]:
    copies = defaultdict(list)
    for name, tokens, literals in codes:
        copies[name].append((np.array(tokens, np.uint32).tobytes(), list(literals)))
    return {
        name: _Function(sorted(body for body, _ in items), [x for _, values in sorted(items) for x in values])
        for name, items in copies.items()
    }


def _hash_body(body: bytes, length: int) -> NDArray[np.uint64]:
    return hash_windows(np.pad(np.frombuffer(body, np.uint32), length - 1), length) >> np.uint64(32)


def _compute_features(bodies: Iterable[bytes], length: int) -> set[int]:
    return set[int]().union(*(_hash_body(body, length).tolist() for body in bodies))


def _list_hunks(old_bodies: Collection[bytes], new_bodies: Collection[bytes]) -> Iterator[tuple[int, ...]]:
    kept = _compute_features(new_bodies, _HUNK_FEATURE_LENGTH)
    for body in sorted(set(old_bodies).difference(new_bodies)):
        features = _hash_body(body, _HUNK_FEATURE_LENGTH).tolist()
        edges = np.flatnonzero(np.diff([False, *(feature not in kept for feature in features), False]))
        yield from (tuple(features[start:end]) for start, end in edges.reshape(-1, 2))


def _find_address_shifts(old: Mapping[str, _Function], new: Mapping[str, _Function]) -> set[int]:
    """Addresses move together. So return the amounts by which several literals of equal code have changed."""
    pairs = {
        pair
        for name in old.keys() & new.keys()
        if old[name].bodies == new[name].bodies and len(old[name].literals) == len(new[name].literals)
        for pair in zip(old[name].literals, new[name].literals, strict=True)
    }
    return {shift for shift, count in Counter(right - left for left, right in pairs).items() if count > 1}


def _compare_function(
    old: _Function, new: _Function, shifts: Collection[int], *, is_split: bool
) -> FunctionDifference:
    old_features, new_features = (_compute_features(item.bodies, _FEATURE_LENGTH) for item in (old, new))
    if old_features == new_features and old.bodies != new.bodies:
        # Only the order or the number of repetitions differs.
        old_features, new_features = ({zlib.crc32(b"".join(item.bodies))} for item in (old, new))
    removed, added = (
        tuple(sorted(item)) for item in (old_features - new_features, new_features - old_features)
    )
    if not (old.bodies and new.bodies):
        return FunctionDifference(removed, added, False)
    hunks, kept = list(dict.fromkeys(_list_hunks(old.bodies, new.bodies))), set(new.literals)
    literals = {value: zlib.crc32(b"%d" % value) for value in sorted(set(old.literals) - kept)}
    lost = tuple(sorted(set(literals.values()).union(*hunks)))
    hunks = hunks if is_split else []
    hunks += ((key,) for value, key in literals.items() if kept.isdisjoint(value + item for item in shifts))
    return FunctionDifference(removed, added, True, tuple(hunks), lost)


def compare_functions(
    old_codes: Iterable[FunctionCode], new_codes: Iterable[FunctionCode]
) -> dict[str, FunctionDifference]:
    """Return the functions that differ, by name."""
    old, new = map(_group_functions, (old_codes, new_codes))
    shifts, absent = _find_address_shifts(old, new), _Function([], [])
    changed_count = sum(old[name].bodies != new[name].bodies for name in old.keys() & new.keys())
    return {
        name: _compare_function(
            old.get(name, absent),
            new.get(name, absent),
            shifts,
            is_split=changed_count <= _MAX_SPLIT_FUNCTION_COUNT or name.startswith(UNNAMED_PREFIX),
        )
        for name in sorted(old.keys() | new.keys())
        if old.get(name) != new.get(name)
    }
