"""Mappings of data files: copies in the process's memory, which the supervisor keeps equal to the files."""

from typing import Final

import numpy as np
from msgspec import Struct, structs

from forkhunt.runtimes.native.backing import BackingFile
from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.errors import UnsupportedError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import PAGE_SIZE

_CHUNK_SIZE: Final = 1 << 18
# Comparisons are not the client's CPU time, so this bounds the duration of a step instead.
MAX_COMPARED_SIZE: Final = 128 << 30


class Mapping(Struct, eq=False):
    """The addresses from `start` to before `end` show `file` from `offset`."""

    sandbox: Sandbox
    start: int
    end: int
    file: DiskFile
    offset: int
    # None for a shared mapping.
    backing: BackingFile | None
    # Whether the file was opened for writing, and whether the range has ever been writable.
    may_write: bool
    is_writable: bool = False

    @property
    def is_shared(self) -> bool:
        """Whether stores change the file."""
        return self.backing is None

    def cut(self, start: int, end: int) -> "Mapping | None":
        """Return the part from `start` to before `end`, if that is not empty."""
        start, end = max(start, self.start), min(end, self.end)
        if start >= end:
            return None
        return structs.replace(self, start=start, end=end, offset=self.offset + start - self.start)

    def show_change(self, offset: int, data: bytes) -> None:
        """Copy the file's new `data` at `offset` to the memory, except to private pages with a store."""
        address = self.start + offset - self.offset
        start, end = max(address, self.start), min(address + len(data), self.end)
        if start < end:
            self.sandbox.flush_host_calls()
            self.sandbox.charge_range(start, end - start)
            write = self.sandbox.write_unchecked if self.backing is None else self.backing.write
            write(start, data[start - address : end - address])

    def load(self) -> None:
        """Fill memory that holds zeros."""
        for offset, data in self.file.content.list_extents(self.offset, self.offset + self.end - self.start):
            self.show_change(offset, bytes(data))

    def copy_pages(self) -> None:
        """Detach each page within the file from its later changes, as MAP_POPULATE does."""
        self.sandbox.flush_host_calls()
        end = self.start + self.get_file_size()
        for start in range(self.start, end, _CHUNK_SIZE):
            self.sandbox.write_unchecked(
                start, self.sandbox.read_unchecked(start, min(_CHUNK_SIZE, end - start))
            )

    def get_file_size(self) -> int:
        """Return how many bytes of the range are within the file."""
        return max(0, min(self.end - self.start, self.file.get_size() - self.offset))

    def list_stores(self) -> list[tuple[int, bytes]]:
        """Return the offset and content of the changed part of each page that differs from the file."""
        stores = []
        end_offset = self.offset + self.get_file_size()
        for offset in range(self.offset, end_offset, _CHUNK_SIZE):
            expected = self.file.read(offset, min(_CHUNK_SIZE, end_offset - offset))
            actual = self.sandbox.read_unchecked(self.start + offset - self.offset, len(expected))
            if actual != expected:
                changed = np.flatnonzero(np.frombuffer(actual, np.uint8) != np.frombuffer(expected, np.uint8))
                for indexes in np.split(changed, np.flatnonzero(np.diff(changed // PAGE_SIZE)) + 1):
                    stores.append((offset + int(indexes[0]), actual[indexes[0] : indexes[-1] + 1]))
        return stores


class Mappings:
    """`writable` lists the shared mappings through which the client can change a file.

    The caller resets `compared_size` at each step.
    """

    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        self._mappings: list[Mapping] = []
        self.writable: list[Mapping] = []
        self.compared_size = 0

    def find_overlapping(self, start: int, end: int) -> list[Mapping]:
        """Return the mappings that have an address in the range."""
        return [mapping for mapping in self._mappings if mapping.start < end and start < mapping.end]

    def add(self, mapping: Mapping) -> None:
        """Start to keep `mapping` and its file equal."""
        self._mappings.append(mapping)
        mapping.file.observers.append(mapping.show_change)
        if mapping.is_shared and mapping.is_writable:
            self.writable.append(mapping)

    def allow_stores(self, mapping: Mapping) -> None:
        """Note that a part of `mapping` has become writable."""
        if mapping.is_shared and not mapping.is_writable:
            self.writable.append(mapping)
        mapping.is_writable = True

    def remove_range(self, start: int, end: int) -> None:
        """Forget the addresses from `start` to before `end`, before they are unmapped."""
        for mapping in self.find_overlapping(start, end):
            if mapping in self.writable:
                self.collect_stores()
                self.writable.remove(mapping)
            if mapping.backing is not None:
                mapping.backing.clear_range(max(start, mapping.start), min(end, mapping.end))
            self._mappings.remove(mapping)
            mapping.file.observers.remove(mapping.show_change)
            for part in filter(None, (mapping.cut(0, start), mapping.cut(end, mapping.end))):
                self.add(part)

    def collect_stores(self) -> None:
        """Turn the client's stores into writes, which also shows them in the files' other mappings."""
        self._sandbox.flush_host_calls()
        self.compared_size += sum(mapping.get_file_size() for mapping in self.writable)
        if self.compared_size > MAX_COMPARED_SIZE:
            raise UnsupportedError(
                f"one step needs over {MAX_COMPARED_SIZE} bytes of comparisons to find the stores to "
                "writable shared mappings (mmap); make the daemon map smaller files"
            )
        with self._sandbox.exclude_cpu_time():
            changes = [(mapping, mapping.list_stores()) for mapping in self.writable]
        for mapping, stores in changes:
            for offset, data in stores:
                mapping.file.write(offset, data)
