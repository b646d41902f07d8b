"""Mappings of data files: copies in the process's memory, which the supervisor keeps equal to the files."""

from typing import Final

import numpy as np
from msgspec import Struct

from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.pages import CHARGED
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import PAGE_SIZE

_CHUNK_SIZE: Final = 1 << 18


class Mapping(Struct, eq=False):
    """The addresses from `start` to before `end` show `file` from `offset`."""

    sandbox: Sandbox
    start: int
    end: int
    file: DiskFile
    offset: int
    is_shared: bool
    # Whether the file was opened for writing, and whether the range has ever been writable.
    may_write: bool
    is_writable: bool = False

    def cut(self, start: int, end: int) -> "Mapping | None":
        """Return the part from `start` to before `end`, if that is not empty."""
        start, end = max(start, self.start), min(end, self.end)
        if start >= end:
            return None
        offset = self.offset + start - self.start
        return Mapping(
            self.sandbox, start, end, self.file, offset, self.is_shared, self.may_write, self.is_writable
        )

    def show_change(self, offset: int, data: bytes) -> None:
        """Copy the file's new `data` at `offset` to the memory."""
        address = self.start + offset - self.offset
        start, end = max(address, self.start), min(address + len(data), self.end)
        if start < end:
            self.sandbox.flush_host_calls()
            self.sandbox.change_pages(
                start & -PAGE_SIZE, end + PAGE_SIZE - 1 & -PAGE_SIZE, lambda flags: flags | CHARGED
            )
            self.sandbox.write_unchecked(start, data[start - address : end - address])

    def load(self) -> None:
        """Fill memory that holds zeros."""
        self.show_change(
            self.offset, bytes(self.file.content[self.offset : self.offset + self.end - self.start])
        )

    def list_stores(self) -> list[tuple[int, bytes]]:
        """Return the offset and content of the changed part of each page that differs from the file."""
        stores = []
        end_offset = min(self.offset + self.end - self.start, self.file.get_size())
        for offset in range(self.offset, end_offset, _CHUNK_SIZE):
            expected = self.file.read(offset, min(_CHUNK_SIZE, end_offset - offset))
            actual = self.sandbox.read_unchecked(self.start + offset - self.offset, len(expected))
            if actual != expected:
                changed = np.flatnonzero(np.frombuffer(actual, np.uint8) != np.frombuffer(expected, np.uint8))
                for indexes in np.split(changed, np.flatnonzero(np.diff(changed // PAGE_SIZE)) + 1):
                    stores.append((offset + int(indexes[0]), actual[indexes[0] : indexes[-1] + 1]))
        return stores


class Mappings:
    """`writable` lists the shared mappings through which the client can change a file."""

    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        self._mappings: list[Mapping] = []
        self.writable: list[Mapping] = []

    def find_overlapping(self, start: int, end: int) -> list[Mapping]:
        """Return the mappings that have an address in the range."""
        return [mapping for mapping in self._mappings if mapping.start < end and start < mapping.end]

    def add(self, mapping: Mapping) -> None:
        """Start to keep `mapping` and its file equal."""
        self._mappings.append(mapping)
        if mapping.is_shared:
            mapping.file.observers.append(mapping.show_change)
            if mapping.is_writable:
                self.writable.append(mapping)

    def allow_stores(self, mapping: Mapping) -> None:
        """Note that a part of `mapping` has become writable."""
        if mapping.is_shared and not mapping.is_writable:
            mapping.is_writable = True
            self.writable.append(mapping)

    def remove_range(self, start: int, end: int) -> None:
        """Forget the addresses from `start` to before `end`, before they are unmapped."""
        for mapping in self.find_overlapping(start, end):
            if mapping in self.writable:
                self.collect_stores()
                self.writable.remove(mapping)
            self._mappings.remove(mapping)
            if mapping.is_shared:
                mapping.file.observers.remove(mapping.show_change)
            for part in filter(None, (mapping.cut(0, start), mapping.cut(end, mapping.end))):
                self.add(part)

    def collect_stores(self) -> None:
        """Turn the client's stores into writes, which also shows them in the files' other mappings."""
        self._sandbox.flush_host_calls()
        for mapping, stores in [(mapping, mapping.list_stores()) for mapping in self.writable]:
            for offset, data in stores:
                mapping.file.write(offset, data)
