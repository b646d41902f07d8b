"""File content whose holes take no memory."""

from collections.abc import Iterator
from typing import Final

_BLOCK_SIZE: Final = 1 << 16


class SparseBytes:
    """A block holds its bytes up to the last written one. All others, up to the length, are zeros."""

    def __init__(self, data: bytes | bytearray = b"") -> None:
        self._blocks: dict[int, bytearray] = {}
        self._size = 0
        self.write(0, data)

    def __len__(self) -> int:
        return self._size

    def __bytes__(self) -> bytes:
        return self[:]

    def __getitem__(self, selection: slice) -> bytes:
        start, end, _ = selection.indices(self._size)
        result = bytearray(max(0, end - start))
        for offset, data in self.list_extents(start, end):
            result[offset - start : offset - start + len(data)] = data
        return bytes(result)

    def list_extents(self, start: int, end: int) -> Iterator[tuple[int, bytearray]]:
        """Yield the offset and a copy of each stored part from `start` to before `end`."""
        for offset in range(start & -_BLOCK_SIZE, min(end, self._size), _BLOCK_SIZE):
            if block := self._blocks.get(offset):
                yield max(offset, start), block[max(0, start - offset) : end - offset]

    def write(self, start: int, data: bytes | bytearray) -> None:
        """Store `data` at the offset `start`, and extend the length to its end."""
        end = start + len(data)
        for offset in range(start & -_BLOCK_SIZE, end, _BLOCK_SIZE):
            block, index = self._blocks.setdefault(offset, bytearray()), max(0, start - offset)
            part = data[offset + index - start : offset + _BLOCK_SIZE - start]
            block += bytes(max(0, index - len(block)))
            block[index : index + len(part)] = part
        self._size = max(self._size, end)

    def resize(self, size: int) -> None:
        """Set the length, and discard the bytes beyond it."""
        for offset in range(size & -_BLOCK_SIZE, self._size, _BLOCK_SIZE):
            if block := self._blocks.get(offset):
                del block[max(0, size - offset) :]
        self._size = size
