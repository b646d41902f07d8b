"""Hashes every run of consecutive instructions or words, by which two builds are compared."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

_MULTIPLIER: Final = np.uint64(0x2545F4914F6CDD1D)


def hash_windows(tokens: NDArray[np.integer[Any]], length: int) -> NDArray[np.uint64]:
    """Return the hash of the `length` tokens from each index on. `tokens` must have at least `length` - 1."""
    wide_tokens, hashes = tokens.astype(np.uint64), np.zeros(len(tokens) - length + 1, np.uint64)
    for offset in range(length):
        hashes = (hashes ^ wide_tokens[offset : offset + len(hashes)]) * _MULTIPLIER
    return hashes
