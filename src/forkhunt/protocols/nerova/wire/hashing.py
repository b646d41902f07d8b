"""The protocol's hash (spec section 2), and the proposer draw that is built on it (section 4)."""

import struct
from collections.abc import Callable
from typing import Any, Final, cast

import numba
import numpy as np
from numpy.typing import NDArray

from forkhunt.runtimes.compilation import compile_entry, compile_function

# Compiled code wraps because its operands are uint64; plain Python wraps because of the masks.
_to_word = cast("Callable[[Any], int]", int if numba.config.DISABLE_JIT else np.uint64)
_MASK: Final = _to_word((1 << 64) - 1)
# numba would infer int64 for a Python int, and reject 2**63 and up.
_UINT64 = numba.types.uint64
_BYTES = numba.typeof(b"")
_pack_id = struct.Struct("<QQ").pack


@compile_function
def _mix_word(word: int) -> int:
    word = (word ^ word >> 30) * _to_word(0xBF58476D1CE4E5B9) & _MASK
    word = (word ^ word >> 27) * _to_word(0x94D049BB133111EB) & _MASK
    return word ^ word >> 31


@compile_function
def _start_state(key: int, length: int) -> tuple[int, int]:
    return key ^ _to_word(0x9E3779B97F4A7C15), length ^ _to_word(0xC2B2AE3D27D4EB4F)


@compile_function
def _absorb_word(a: int, b: int, word: int) -> tuple[int, int]:
    a = (a ^ word) * _to_word(0xFF51AFD7ED558CCD) & _MASK
    a ^= a >> 32
    return a, ((b << 27 | b >> 37) + a) * _to_word(0xC4CEB9FE1A85EC53) & _MASK


@compile_entry(_UINT64, _BYTES)
def _hash_words(key: int, data: bytes) -> tuple[int, int]:
    length = len(data)
    a, b = _start_state(key, _to_word(length))
    for start in range(0, length, 8):
        word = _to_word(0)
        for offset in range(min(8, length - start)):
            word |= _to_word(data[start + offset]) << 8 * offset
        a, b = _absorb_word(a, b, word)
    a = _mix_word(a + b & _MASK)
    return a, _mix_word(b ^ a)


def compute_hash(key: int, data: bytes) -> bytes:
    """Return the 16-byte `hash(key, data)`."""
    return _pack_id(*_hash_words(key, data))


def compute_hash64(key: int, data: bytes) -> int:
    """Return `hash64(key, data)`."""
    return _hash_words(key, data)[0]


@compile_entry(_UINT64, _UINT64, _UINT64)
def draw_proposer_ticket(proposer_seed: int, height: int, round_number: int) -> int:
    """Return `hash64(proposer_seed, u64(height) || u32(round_number))`."""
    a, b = _start_state(proposer_seed, _to_word(12))
    a, b = _absorb_word(a, b, height)
    a, b = _absorb_word(a, b, round_number)
    return _mix_word(a + b & _MASK)


@compile_entry(_UINT64[::1], _UINT64[:, ::1], _UINT64, numba.types.int64)
def search_proposer_seed(
    power_sums: NDArray[np.uint64], choices: NDArray[np.uint64], first_seed: int, seed_count: int
) -> int:
    """Return the first of `seed_count` consecutive seeds that satisfies the most rows of `choices`.

    `power_sums[i]` is the power of nodes 0 to i. A row is (height, round, bit mask of acceptable
    proposers), and outranks all later rows together. There are at most 62 rows.
    """
    total_power = _to_word(power_sums[-1])
    best_seed, best_score = first_seed, -1
    for offset in range(seed_count):
        seed = first_seed + _to_word(offset) & _MASK
        # One bit per row, cleared on a miss, so that a seed is abandoned once it cannot win.
        score = perfect_score = (1 << len(choices)) - 1
        for row in range(len(choices)):
            ticket = draw_proposer_ticket(seed, _to_word(choices[row, 0]), _to_word(choices[row, 1]))
            proposer = np.searchsorted(power_sums, np.uint64(ticket % total_power), side="right")
            if not _to_word(choices[row, 2]) >> _to_word(proposer) & _to_word(1):
                score -= 1 << len(choices) - 1 - row
                if score <= best_score:
                    break
        if score == perfect_score:
            return seed
        if score > best_score:
            best_seed, best_score = seed, score
    return best_seed
