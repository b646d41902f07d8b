"""The file behind a process's private file mappings, so that the host's kernel copies a page at any store.

It is the process's shared memory file, which no other process maps. An offset in it equals an address.
"""

import mmap
import os
from collections.abc import Iterator

from forkhunt.runtimes.native.confinement import MAP_FLAGS, SHARED_DESCRIPTOR
from forkhunt.runtimes.native.errors import SandboxError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import CLIENT_END, PAGE_SIZE


class BackingFile:
    """Has the content of the mapped files."""

    def __init__(self, sandbox: Sandbox) -> None:
        self._sandbox = sandbox
        try:
            self._descriptor = sandbox.open_shared_file()
            os.ftruncate(self._descriptor, CLIENT_END)
        except OSError as error:
            raise SandboxError(f"cannot create the backing file of a private mapping: {error}") from error

    def map_range(self, start: int, end: int, protection: int) -> None:
        """Replace the memory from `start` to before `end` with the file's content."""
        self._sandbox.queue_host_call(
            ("mmap", start, end - start, protection, MAP_FLAGS, SHARED_DESCRIPTOR, start)
        )

    def write(self, address: int, data: bytes) -> None:
        """Show `data` at `address`, except in the pages that the process has copied."""
        if os.pwrite(self._descriptor, data, address) != len(data):
            raise SandboxError("the host is out of memory for a private mapping")

    def clear_range(self, start: int, end: int) -> None:
        """Free the content from `start` to before `end`, which then reads as zeros."""
        with mmap.mmap(self._descriptor, end - start, offset=start) as view:
            view.madvise(mmap.MADV_REMOVE)

    def take_copied_pages(self, start: int, end: int) -> Iterator[tuple[int, bytes]]:
        """Yield the address and content of each page that the process has copied. Clear the others."""
        self._sandbox.flush_host_calls()
        for address in range(start, end, PAGE_SIZE):
            page = self._sandbox.read_unchecked(address, PAGE_SIZE)
            self.write(address, bytes([page[0] ^ 1]))
            if self._sandbox.read_unchecked(address, 1)[0] == page[0]:
                yield address, page
            self.clear_range(address, address + PAGE_SIZE)
