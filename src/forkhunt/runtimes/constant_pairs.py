"""Pairs the constants of two releases by the instructions around them, which a renaming or a move keeps."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.runtimes.window_hashes import hash_windows

# How many instructions on each side of a constant must be equal, in successive passes.
_CONTEXT_SIZES: Final = (8, 2)
# More changed values between equal instructions are addresses or indexes that an edit has shifted.
_MAX_VALUE_COUNT: Final = 4
# A short context shows that an instruction is new, and a long one which of several equal ones it is.
_SHORT_CONTEXT_SIZE, _LONG_CONTEXT_SIZE = 3, 16


class Constant(NamedTuple):
    """The signed operand `value` of `Code.opcodes[instruction_index]`, in `size` bytes at `offset`."""

    instruction_index: int
    value: int
    offset: int
    size: int


class Code(NamedTuple):
    """The `opcodes` of a build, without those that depend on register allocation, and their `constants`."""

    opcodes: "array[int]"
    constants: list[Constant]

    def get_context(self, constant: Constant, size: int) -> bytes:
        """Return the opcodes that are at most `size` instructions from `constant`."""
        index = constant.instruction_index
        return self.opcodes[max(0, index - size) : index + size + 1].tobytes()


class ChangedConstant(NamedTuple):
    """A release has `constants`, all with one value, where its predecessor had `old_value`."""

    old_value: int
    constants: tuple[Constant, ...]

    @property
    def value(self) -> int:
        return self.constants[0].value


def _remove_matches(items: Iterable[tuple[Hashable, Constant]], counts: Counter[Hashable]) -> list[Constant]:
    unmatched = []
    for key, constant in items:
        counts[key] -= 1
        if counts[key] < 0:
            unmatched.append(constant)
    return unmatched


def _group_constants(code: Code, constants: Sequence[Constant], size: int) -> dict[bytes, list[Constant]]:
    groups = defaultdict(list)
    for constant in constants:
        groups[code.get_context(constant, size)].append(constant)
    return groups


def _hash_contexts(code: Code, size: int) -> NDArray[np.uint64]:
    return hash_windows(np.pad(code.opcodes, size), 2 * size + 1)


def list_unmatched_indexes(old: Code, new: Code) -> set[int]:
    """Return the indexes of the instructions of `new` that `old` does not have in the same context."""
    old_hashes, new_hashes = (_hash_contexts(code, _LONG_CONTEXT_SIZE) for code in (old, new))
    indexes = np.flatnonzero(~np.isin(new_hashes, old_hashes))
    old_hashes, new_hashes = (_hash_contexts(code, _SHORT_CONTEXT_SIZE) for code in (old, new))
    keys = new_hashes[indexes]
    old_counts, new_counts = (
        np.searchsorted(hashes, keys, "right") - np.searchsorted(hashes, keys)
        for hashes in map(np.sort, (old_hashes, new_hashes))
    )
    return set(indexes[new_counts > old_counts].tolist())


def pair_constants(old: Code, new: Code) -> list[ChangedConstant]:
    """Return the constants of `new` that have another value in `old`, with the largest values first."""
    old_constants, new_constants = old.constants, new.constants
    for size in _CONTEXT_SIZES:
        old_items, new_items = (
            [((code.get_context(item, size), item.value), item) for item in constants]
            for code, constants in ((old, old_constants), (new, new_constants))
        )
        old_constants = _remove_matches(old_items, Counter(key for key, _ in new_items))
        new_constants = _remove_matches(new_items, Counter(key for key, _ in old_items))
    pairs: dict[Constant, Constant] = {}
    for size in _CONTEXT_SIZES:
        paired = set(pairs.values())
        old_groups = _group_constants(old, [item for item in old_constants if item not in paired], size)
        new_groups = _group_constants(new, [item for item in new_constants if item not in pairs], size)
        for context, group in new_groups.items():
            old_group = old_groups.get(context, [])
            if len(old_group) == len(group) and len({item.value for item in group}) <= _MAX_VALUE_COUNT:
                pairs.update(zip(group, old_group, strict=True))
    by_values = defaultdict(list)
    for constant, old_constant in pairs.items():
        by_values[old_constant.value, constant.value].append(constant)
    ordered = sorted(by_values, key=lambda values: (-max(map(abs, values)), values))
    return [ChangedConstant(values[0], tuple(by_values[values])) for values in ordered]
