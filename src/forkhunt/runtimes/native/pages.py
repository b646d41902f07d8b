"""The protection of each page of a client, which /proc/PID/mem ignores, and the memory that it can hold."""

import mmap
from bisect import bisect_left, bisect_right
from collections.abc import Callable
from itertools import pairwise
from typing import Final

# Beside the PROT_ bits: the page is or was writable, so it can be resident. RLIMIT_DATA forgets the latter.
CHARGED: Final = 8
READABLE: Final = mmap.PROT_READ | mmap.PROT_WRITE


class PageFlags:
    """Flags by address. An unmapped page has none. `charged_size` is in bytes."""

    def __init__(self) -> None:
        # `_flags[index]` holds from `_starts[index]` to the next start. The last range is unmapped.
        self._starts = [-1 << 64]
        self._flags = [0]
        self.charged_size = 0

    def get_flags(self, address: int) -> int:
        """Return the flags of the page at `address`."""
        return self._flags[bisect_right(self._starts, address) - 1]

    def has_any(self, address: int, size: int, mask: int) -> bool:
        """Return whether each of the `size` bytes has one of the flags in `mask`."""
        index = bisect_right(self._starts, address)
        while self._flags[index - 1] & mask:
            if self._starts[index] >= address + size:
                return True
            index += 1
        return not size

    def list_ranges(self, start: int, end: int) -> list[tuple[int, int, int]]:
        """Return the address, size and flags, without CHARGED, of each uniform part of a range."""
        bounds = [
            start,
            *self._starts[bisect_right(self._starts, start) : bisect_left(self._starts, end)],
            end,
        ]
        return [(first, last - first, self.get_flags(first) & ~CHARGED) for first, last in pairwise(bounds)]

    def _split(self, address: int) -> int:
        index = bisect_left(self._starts, address)
        if self._starts[index : index + 1] != [address]:
            self._starts.insert(index, address)
            self._flags.insert(index, self._flags[index - 1])
        return index

    def update(self, start: int, end: int, change: Callable[[int], int]) -> None:
        """Apply `change` to the flags from `start` to before `end`. Writable pages stay charged."""
        starts, flags = self._starts, self._flags
        first, last = self._split(start), self._split(end)
        for index in range(first, last):
            new_flags = change(flags[index])
            if new_flags & mmap.PROT_WRITE:
                new_flags |= CHARGED
            sign = bool(new_flags & CHARGED) - bool(flags[index] & CHARGED)
            self.charged_size += sign * (starts[index + 1] - starts[index])
            flags[index] = new_flags
        for index in range(last, first - 1, -1):
            if flags[index] == flags[index - 1]:
                del starts[index], flags[index]
