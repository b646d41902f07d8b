"""The address space. The supervisor chooses every address, so layouts are equal on every host."""

import errno
import mmap
import os
from bisect import bisect_left, bisect_right
from typing import Final

from msgspec.structs import replace

from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.confinement import ARCH_SET_CPUID, IMAGE_DESCRIPTOR, MAP_FLAGS
from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.errors import ClientError, DeniedCallError, LimitError
from forkhunt.runtimes.native.linux.arguments import limit_size, to_int32
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable
from forkhunt.runtimes.native.linux.files import OpenFile
from forkhunt.runtimes.native.linux.mappings import Mapping, Mappings
from forkhunt.runtimes.native.pages import CHARGED, READABLE, PageFlags
from forkhunt.runtimes.native.processor import has_cpuid_faulting
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import CLIENT_END, CLIENT_START, PAGE_SIZE

READ_WRITE: Final = mmap.PROT_READ | mmap.PROT_WRITE
_PROTECTION_MASK: Final = 7
_MAP_FIXED, _MAP_32BIT, _MAP_FIXED_NOREPLACE = 0x10, 0x40, 0x100000
_MAP_NONBLOCK: Final = 0x10000
# Neither is PROT_WRITE, which `PageFlags` treats specially.
_IMAGE_PAGE, _SHARED_ANONYMOUS_PAGE = 1, 4
_MS_ASYNC, _MS_INVALIDATE, _MS_SYNC = 1, 2, 4
_MREMAP_MAYMOVE: Final = 1
_COPY_SIZE: Final = 1 << 18
_HEAP_START: Final = 0x6000_0000_0000


def round_up(size: int) -> int:
    """Round to a multiple of the page size."""
    return size + PAGE_SIZE - 1 & -PAGE_SIZE


def _is_client_range(start: int, end: int) -> bool:
    return start % PAGE_SIZE == 0 and CLIENT_START <= start < end <= CLIENT_END


class Memory:
    """Tracks which ranges are mapped, and forwards changes to the host's kernel."""

    def __init__(self, sandbox: Sandbox, descriptors: DescriptorTable, revision: Revision) -> None:
        self._sandbox = sandbox
        self._revision = revision
        self._descriptors = descriptors
        # The sorted starts and ends of the mapped ranges: an odd insertion point is inside one.
        self._bounds: list[int] = []
        self._break = _HEAP_START
        self._traps_cpuid = self.has_generated_code = False
        self.mappings = Mappings(sandbox)
        # A mapped page has _IMAGE_PAGE if it shows a file of the build, or _SHARED_ANONYMOUS_PAGE.
        self._page_kinds = PageFlags()

    def _mark(self, start: int, end: int, is_mapped: bool) -> None:
        first, last = bisect_left(self._bounds, start), bisect_right(self._bounds, end)
        edges = (start, first), (end, last)
        self._bounds[first:last] = [address for address, index in edges if index % 2 != is_mapped]

    def _is_uniform(self, start: int, end: int, is_mapped: bool) -> bool:
        index = bisect_right(self._bounds, start)
        return (
            _is_client_range(start, end)
            and index % 2 == is_mapped
            and index == bisect_left(self._bounds, end)
        )

    def find_free_range(self, size: int) -> int:
        """Return the highest address at which `size` bytes fit."""
        edges = [CLIENT_START, *self._bounds, CLIENT_END]
        for index in range(len(edges) - 1, 0, -2):
            if edges[index] - edges[index - 1] >= size:
                return edges[index] - size
        raise ClientError("exhausted its address space")

    def map_range(self, start: int, end: int, protection: int, image_offset: int | None = None) -> None:
        """Map zeros, or a private copy of the image from `image_offset`."""
        if not _is_client_range(start, end):
            raise LimitError("mapped memory outside of its address range")
        self.mappings.remove_range(start, end)
        source = (MAP_FLAGS | mmap.MAP_ANONYMOUS, -1, 0)
        if image_offset is not None:
            source = (MAP_FLAGS, IMAGE_DESCRIPTOR, image_offset)
        self._sandbox.queue_host_call(("mmap", start, end - start, protection & _PROTECTION_MASK, *source))
        self._mark(start, end, is_mapped=True)
        self._page_kinds.update(start, end, lambda _: _IMAGE_PAGE * (image_offset is not None))
        self._sandbox.change_pages(start, end, lambda _: protection & _PROTECTION_MASK)
        if image_offset is None and protection & mmap.PROT_EXEC:
            self._trap_cpuid()

    def _trap_cpuid(self) -> None:
        """Cover code that was not scanned. That slows each context switch, so it starts only when needed."""
        self.has_generated_code = True
        if not self._traps_cpuid and has_cpuid_faulting():
            self._traps_cpuid = True
            self._sandbox.queue_host_call(("arch_prctl", ARCH_SET_CPUID, 0))

    def sys_mmap(self, address: int, size: int, protection: int, flags: int, number: int, offset: int) -> int:
        if not 0 < size < CLIENT_END or offset % PAGE_SIZE or offset < 0:
            return -errno.EINVAL
        size = round_up(size)
        if flags & _MAP_32BIT:
            raise DeniedCallError("MAP_32BIT")
        if not flags & _MAP_FIXED and not self._is_uniform(address, address + size, is_mapped=False):
            if flags & _MAP_FIXED_NOREPLACE:
                return -errno.EEXIST
            address = self.find_free_range(size)
        if flags & mmap.MAP_ANONYMOUS:
            self.map_range(address, address + size, protection)
            if flags & mmap.MAP_SHARED:
                self._page_kinds.update(address, address + size, lambda _: _SHARED_ANONYMOUS_PAGE)
            return address
        description = self._descriptors.get_typed(number, OpenFile, errno.ENODEV)
        file, access_mode = description.file, description.flags & os.O_ACCMODE
        is_shared, is_writable = bool(flags & mmap.MAP_SHARED), bool(protection & mmap.PROT_WRITE)
        if access_mode == os.O_WRONLY or (is_shared and is_writable and access_mode != os.O_RDWR):
            return -errno.EACCES
        if isinstance(file, DiskFile):
            self.map_range(address, address + size, protection)
            may_write = not is_shared or access_mode == os.O_RDWR
            mapping = Mapping(
                self._sandbox, address, address + size, file, offset, is_shared, may_write, is_writable
            )
            self.mappings.collect_stores()
            self.mappings.add(mapping)
            if (
                is_writable
                and not is_shared
                and flags & (mmap.MAP_POPULATE | _MAP_NONBLOCK) == mmap.MAP_POPULATE
            ):
                mapping.copy_pages()
        elif file.image_offset is not None:
            self.map_range(
                address, address + size, protection, file.image_offset + min(offset, CLIENT_END + PAGE_SIZE)
            )
        else:
            return -errno.ENODEV
        return address

    def sys_msync(self, address: int, size: int, flags: int, *_: int) -> int:
        end, flags = address + round_up(size), to_int32(flags)
        is_mapped = not size or self._is_uniform(address, end, is_mapped=True)
        if self._revision < Revision.RANGE_SYNCS:
            if not is_mapped:
                return -errno.EINVAL if address % PAGE_SIZE else -errno.ENOMEM
            end = address + size
        elif address % PAGE_SIZE or flags & ~_MS_INVALIDATE not in (0, _MS_ASYNC, _MS_SYNC):
            return -errno.EINVAL
        # Linux syncs the mapped parts of a range that has gaps, and then fails.
        for mapping in self.mappings.find_overlapping(address, end):
            if flags & _MS_SYNC and mapping.is_shared and mapping.may_write:
                shift = mapping.offset - mapping.start
                mapping.file.sync(
                    True, range(max(address, mapping.start) + shift, min(end, mapping.end) + shift)
                )
        return 0 if is_mapped else -errno.ENOMEM

    def sys_munmap(self, address: int, size: int, *_: int) -> int:
        end = address + round_up(size)
        if not _is_client_range(address, end):
            return -errno.EINVAL
        self.mappings.remove_range(address, end)
        self._sandbox.queue_host_call(("munmap", address, size))
        self._mark(address, end, is_mapped=False)
        self._sandbox.change_pages(address, end, lambda _: 0)
        return 0

    def sys_mremap(self, address: int, old_size: int, size: int, flags: int, *_: int) -> int:
        is_anonymous = not any(self.mappings.find_overlapping(address, address + 1))
        if is_anonymous and self._revision < Revision.ANONYMOUS_REMAPS:
            return -errno.ENOMEM if self._sandbox.pages.has_any(address, 1, READABLE) else -errno.EFAULT
        if to_int32(flags) & ~_MREMAP_MAYMOVE or not old_size:
            raise DeniedCallError(f"flags {to_int32(flags):#x} and old size {old_size}")
        if address % PAGE_SIZE or not 0 < size < CLIENT_END:
            return -errno.EINVAL
        old_size, size = round_up(old_size), round_up(size)
        old_end = address + old_size
        protection = self._sandbox.pages.get_flags(address) & _PROTECTION_MASK
        # musl finds the end of the main stack by the change from ENOMEM to EFAULT, here at its guard page.
        is_stack_probe = not protection and not flags & _MREMAP_MAYMOVE and size > old_size
        if is_stack_probe or not self._is_uniform(address, old_end, is_mapped=True):
            return -errno.EFAULT
        if size <= old_size:
            self.sys_munmap(address + size, old_size - size)
            return address
        if self._page_kinds.get_flags(old_end - 1):
            raise DeniedCallError("a larger mapping of a file of the build, or of shared anonymous memory")
        start = address
        if self._is_uniform(old_end, address + size, is_mapped=False):
            self.map_range(old_end, address + size, protection)
        elif flags & _MREMAP_MAYMOVE:
            start = self.find_free_range(size)
            self.map_range(start, start + size, protection)
            self._copy_range(address, start, old_size)
        else:
            return -errno.ENOMEM
        parts = [
            mapping.cut(address, old_end) for mapping in self.mappings.find_overlapping(address, old_end)
        ]
        copied_pages = [
            page
            for part in filter(None, parts)
            if part.backing is not None and part.is_writable and not part.is_shared
            for page in part.backing.take_copied_pages(part.start, part.end)
        ]
        self.mappings.remove_range(address, old_end)
        if start != address:
            self.sys_munmap(address, old_size)
        for part in filter(None, parts):
            end = start + (size if part.end == old_end else part.end - address)
            moved = replace(part, start=start + part.start - address, end=end)
            self.mappings.add(moved, part.end - part.start)
        for page_address, page in copied_pages:
            self._sandbox.flush_host_calls()
            self._sandbox.write_charged(start + page_address - address, page)
        return start

    def _copy_range(self, source: int, target: int, size: int) -> None:
        """Copy `size` bytes to memory that holds zeros."""
        self._sandbox.flush_host_calls()
        for offset in range(0, size, _COPY_SIZE):
            data = self._sandbox.read_unchecked(source + offset, min(_COPY_SIZE, size - offset))
            if data != bytes(len(data)):
                self._sandbox.write_charged(target + offset, data)

    def sys_mincore(self, address: int, size: int, vector_address: int, *_: int) -> int:
        if not self._is_uniform(address, address + round_up(size), is_mapped=True):
            return -errno.ENOMEM
        self._sandbox.write(vector_address, b"\1" * limit_size(round_up(size) // PAGE_SIZE))
        return 0

    def sys_mprotect(self, address: int, size: int, protection: int, *_: int) -> int:
        if size and not self._is_uniform(address, address + round_up(size), is_mapped=True):
            return -errno.ENOMEM
        if protection & mmap.PROT_WRITE:
            for mapping in self.mappings.find_overlapping(address, address + size):
                if not mapping.may_write:
                    return -errno.EACCES
                self.mappings.allow_stores(mapping)
        if size:
            self._sandbox.queue_host_call(("mprotect", address, size, protection & _PROTECTION_MASK))
            self._sandbox.change_pages(
                address,
                address + round_up(size),
                lambda flags: flags & CHARGED | protection & _PROTECTION_MASK,
            )
            if protection & mmap.PROT_EXEC:
                self._trap_cpuid()
        return 0

    def sys_madvise(self, address: int, size: int, advice: int, *_: int) -> int:
        if advice == mmap.MADV_REMOVE:
            ranges = self._page_kinds.list_ranges(address, address + round_up(size))
            if any(kind for _, _, kind in ranges) or self.mappings.find_overlapping(address, address + size):
                raise DeniedCallError("MADV_REMOVE")
            return -errno.EINVAL if size else 0  # Private memory has no file from which to remove pages.
        # Ignoring MADV_FREE keeps the content independent of the host's memory pressure.
        if advice == mmap.MADV_DONTNEED and size:
            if not self._is_uniform(address, address + round_up(size), is_mapped=True):
                return -errno.ENOMEM
            mappings = self.mappings.find_overlapping(address, address + size)
            if mappings:
                self.mappings.collect_stores()
            for start, length, kind in self._page_kinds.list_ranges(address, address + round_up(size)):
                if kind != _SHARED_ANONYMOUS_PAGE:  # That keeps its content.
                    self._sandbox.queue_host_call(("madvise", start, length, advice))
                    self._sandbox.change_pages(start, start + length, lambda flags: flags & ~CHARGED)
            for part in filter(
                None, [mapping.cut(address, address + round_up(size)) for mapping in mappings]
            ):
                part.load()
        return 0

    def sys_brk(self, address: int, *_: int) -> int:
        old_end, new_end = round_up(self._break), round_up(address)
        if address < _HEAP_START or (
            new_end > old_end and not self._is_uniform(old_end, new_end, is_mapped=False)
        ):
            return self._break
        if new_end > old_end:
            self.map_range(old_end, new_end, READ_WRITE)
        elif new_end < old_end:
            self.sys_munmap(new_end, old_end - new_end)
        self._break = address
        return address
