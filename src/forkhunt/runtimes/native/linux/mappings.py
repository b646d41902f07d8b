"""Mappings of data files: copies in the process's memory, which the supervisor keeps equal to the files."""

import mmap
from functools import cached_property
from typing import Final

import numpy as np
from msgspec import Struct, structs

from forkhunt.runtimes.native.backing import REGION_SIZE, REGION_STARTS, BackingFile
from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.errors import DeniedCallError, UnsupportedError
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
    is_shared: bool
    # Whether the file was opened for writing, and whether the range has ever been writable.
    may_write: bool
    is_writable: bool = False
    # Unless the memory is a copy: what it maps, and the offset there of the file's first byte.
    backing: BackingFile | None = None
    backing_offset: int = 0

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
            part = data[start - address : end - address]
            if self.backing is None:
                self.sandbox.write_unchecked(start, part)
            else:
                self.backing.write(self.backing_offset + offset + start - address, part)

    def discard_copies(self, length: int) -> None:
        """Drop the private pages beyond the file's new `length`."""
        part = self.cut(self.start + (length + PAGE_SIZE - 1 & -PAGE_SIZE) - self.offset, self.end)
        if part is not None and not self.is_shared and self.is_writable:
            self.sandbox.queue_host_call(("madvise", part.start, part.end - part.start, mmap.MADV_DONTNEED))

    def is_alias(self, other: "Mapping") -> bool:
        """Test whether a store through one of the two mappings can show in the other."""
        return (
            other.file is self.file
            and self.is_shared
            and other.is_shared
            and (self.may_write or other.may_write)
            and -(self.end - self.start) < self.offset - other.offset < other.end - other.start
        )

    def use_backing(self, backing: BackingFile, backing_offset: int) -> None:
        """Replace the memory with a mapping of `backing`. All stores must have been collected."""
        self.backing, self.backing_offset = backing, backing_offset
        backing.clear_range(backing_offset + self.offset, self.end - self.start)
        backing.map_range(self.start, self.end, backing_offset + self.offset, self.is_shared)
        self.load()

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

    @cached_property
    def _backing(self) -> BackingFile:
        return BackingFile(self._sandbox)

    def __getstate__(self) -> dict[str, object]:
        # A fork of the process has another file. A mapping that uses this one still refers to it.
        return {name: value for name, value in vars(self).items() if name != "_backing"}

    def _find_region(self, file: DiskFile) -> int:
        """Return the region of the backing file that the shared mappings of `file` use, or a free one."""
        regions = {
            item.file: item.backing_offset for item in self._mappings if item.is_shared and item.backing
        }
        used = set(regions.values())
        region = regions.get(file) or next((start for start in REGION_STARTS if start not in used), None)
        if region is None:
            raise DeniedCallError(f"more than {len(REGION_STARTS)} files with overlapping shared mappings")
        return region

    def add(self, mapping: Mapping, loaded_size: int = 0) -> None:
        """Fill `mapping`, and keep it equal to its file. Its first `loaded_size` bytes are current."""
        aliases = [item for item in self._mappings if item.is_alias(mapping)]
        if not mapping.is_shared:
            mapping.use_backing(self._backing, mapping.start - mapping.offset)
        elif aliases:
            self.collect_stores()
            region = self._find_region(mapping.file)
            for item in mapping, *(alias for alias in aliases if alias.backing is None):
                if item.offset + item.end - item.start > REGION_SIZE:
                    raise DeniedCallError(f"overlapping shared mappings beyond offset {REGION_SIZE}")
                item.use_backing(self._backing, region)
        elif mapping.backing is not None:
            # A moved part of a former alias, whose memory is partly a copy now.
            mapping.use_backing(self._backing, self._find_region(mapping.file))
        elif added := mapping.cut(mapping.start + loaded_size, mapping.end):
            added.load()
        self._track(mapping)

    def _track(self, mapping: Mapping) -> None:
        self._mappings.append(mapping)
        mapping.file.observers.append(mapping)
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
            self._mappings.remove(mapping)
            mapping.file.observers.remove(mapping)
            for part in filter(None, (mapping.cut(0, start), mapping.cut(end, mapping.end))):
                self._track(part)
            self._free_backing(mapping, start, end)

    def _free_backing(self, mapping: Mapping, start: int, end: int) -> None:
        if mapping.backing is None:
            return
        if not mapping.is_shared:
            first = max(start, mapping.start)
            mapping.backing.clear_range(first, min(end, mapping.end) - first)
        elif not any(
            item.file is mapping.file and item.is_shared and item.backing for item in self._mappings
        ):
            mapping.backing.clear_range(mapping.backing_offset, REGION_SIZE)

    def close(self) -> None:
        """Stop following the files, which outlive the process."""
        while self._mappings:
            mapping = self._mappings.pop()
            mapping.file.observers.remove(mapping)

    def collect_stores(self) -> None:
        """Turn the client's stores into writes, which also shows them in the files' other mappings."""
        self._sandbox.flush_host_calls()
        self.compared_size += sum(mapping.get_file_size() for mapping in self.writable)
        if self.compared_size > MAX_COMPARED_SIZE:
            raise UnsupportedError(
                f"one step needs over {MAX_COMPARED_SIZE} bytes of comparisons to find the stores to "
                "writable shared mappings (mmap); make the daemon map smaller files"
            )
        for mapping in self.writable:
            with self._sandbox.exclude_cpu_time():
                stores = mapping.list_stores()
            for offset, data in stores:
                mapping.file.write(offset, data)
