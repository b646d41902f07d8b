"""A file in the host's memory, for the mappings that a copy of a data file cannot emulate.

Only the host's kernel sees each store to a private page, and keeps two shared mappings equal between calls.
"""

import mmap
import os
from collections.abc import Iterator
from typing import Final

from forkhunt.runtimes.native.confinement import MAP_FLAGS, SHARED_DESCRIPTOR, SHARED_MAP_FLAGS
from forkhunt.runtimes.native.errors import SandboxError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import CLIENT_END, PAGE_SIZE

# A private mapping uses the offsets that equal its addresses. Shared ones use one region for each data file.
REGION_SIZE: Final = 1 << 40
REGION_STARTS: Final = range(CLIENT_END, CLIENT_END + 4096 * REGION_SIZE, REGION_SIZE)


class BackingFile:
    """Extends the file that one process shares with the supervisor."""

    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        try:
            self._descriptor = sandbox.open_shared_file()
            os.ftruncate(self._descriptor, REGION_STARTS.stop)
        except OSError as error:
            raise SandboxError(f"cannot create the backing file of a mapping: {error}") from error

    def map_range(self, start: int, end: int, offset: int, is_shared: bool) -> None:
        """Show the content from `offset` at the addresses `start` to before `end`, with their protection."""
        flags = SHARED_MAP_FLAGS if is_shared else MAP_FLAGS
        for address, size, protection in self._sandbox.pages.list_ranges(start, end):
            source = SHARED_DESCRIPTOR, offset + address - start
            self._sandbox.queue_host_call(("mmap", address, size, protection, flags, *source))

    def write(self, offset: int, data: bytes) -> None:
        """Show `data`, except in the private pages that the process has copied."""
        if os.pwrite(self._descriptor, data, offset) != len(data):
            raise SandboxError("the host is out of memory for a file mapping")

    def clear_range(self, offset: int, size: int) -> None:
        """Free `size` bytes, which then read as zeros."""
        with mmap.mmap(self._descriptor, size, offset=offset) as view:
            view.madvise(mmap.MADV_REMOVE)

    def take_copied_pages(self, start: int, end: int) -> Iterator[tuple[int, bytes]]:
        """Yield the address and content of each copied page of a private mapping. Clear the others."""
        self._sandbox.flush_host_calls()
        for address in range(start, end, PAGE_SIZE):
            page = self._sandbox.read_unchecked(address, PAGE_SIZE)
            self.write(address, bytes([page[0] ^ 1]))
            if self._sandbox.read_unchecked(address, 1)[0] == page[0]:
                yield address, page
            self.clear_range(address, PAGE_SIZE)
