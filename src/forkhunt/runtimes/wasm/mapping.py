"""The operating system's part of pooled memory: a shared image, private mappings of it, and the pagemap."""

import ctypes
import mmap
import os
import weakref
from functools import cache
from typing import Final

import numpy as np

from forkhunt.runtimes.memory_files import create_memory_file
from forkhunt.runtimes.wasm.layout import WASM_PAGE_SIZE

LIBC: Final = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_int64
LIBC.mprotect.argtypes = LIBC.madvise.argtypes = [ctypes.c_int64] * 3
LIBC.mmap.argtypes = [ctypes.c_int64] * 6
NO_PAGEMAP: Final = -1
_MAP_FIXED: Final = 0x10
_PROT_NONE: Final = 0


def _check_result(result: int) -> None:
    if result == -1:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"cannot map a client's memory: {os.strerror(error_number)}")


@cache
def get_pagemap_descriptor() -> int:
    """Return a descriptor of this process's pagemap, or NO_PAGEMAP, which makes resets slower."""
    try:
        descriptor = os.open("/proc/self/pagemap", os.O_RDONLY)
    except OSError:
        return NO_PAGEMAP
    # An emulated kernel can report every page as absent, which would leave written pages in place.
    resident_value = ctypes.c_int64(1)
    if any(os.pread(descriptor, 8, 8 * (ctypes.addressof(resident_value) // mmap.PAGESIZE))):
        return descriptor
    os.close(descriptor)
    return NO_PAGEMAP


# An inherited descriptor describes the parent.
os.register_at_fork(after_in_child=get_pagemap_descriptor.cache_clear)


def protect_range(address: int, length: int) -> None:
    """Make every access to the range fault."""
    _check_result(LIBC.mprotect(address, length, _PROT_NONE))


class SharedMemory:
    """Zeroed bytes that can be mapped at several addresses. `size` is a positive multiple of a page."""

    def __init__(self, size: int) -> None:
        self._descriptor = create_memory_file("forkhunt-shared")
        weakref.finalize(self, os.close, self._descriptor)
        os.ftruncate(self._descriptor, size)
        self.content = np.frombuffer(mmap.mmap(self._descriptor, size), np.uint8)

    def map_over(self, address: int) -> None:
        """Make the range at `address` an alias of `content`."""
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
        _check_result(LIBC.mmap(address, len(self.content), protection, flags, self._descriptor, 0))


class Image:
    """A copy of a linear memory, whose pages the slots of a build share until they write to them."""

    def __init__(self, address: int, size: int) -> None:
        self.size = size
        self._descriptor = create_memory_file("forkhunt-image")
        weakref.finalize(self, os.close, self._descriptor)
        file_size = max(size, WASM_PAGE_SIZE)  # An empty file cannot be mapped.
        os.ftruncate(self._descriptor, file_size)
        self._content = np.frombuffer(mmap.mmap(self._descriptor, file_size), np.uint8)
        self.address: int = self._content.ctypes.data
        source = np.asarray((ctypes.c_uint8 * size).from_address(address))
        for start in range(0, size, WASM_PAGE_SIZE):
            chunk = source[start : start + WASM_PAGE_SIZE]
            if chunk.any():  # Holes take no memory.
                self._content[start : start + WASM_PAGE_SIZE] = chunk

    def map_over(self, address: int, length: int) -> None:
        """Replace the range with the image, followed by protected zeros."""
        flags = mmap.MAP_PRIVATE | _MAP_FIXED
        if length:
            _check_result(LIBC.mmap(address, length, _PROT_NONE, flags | mmap.MAP_ANONYMOUS, -1, 0))
            # A huge page would count as 512 written pages. Kernels without huge pages refuse this call.
            LIBC.madvise(address, length, mmap.MADV_NOHUGEPAGE)
        if self.size:
            protection = mmap.PROT_READ | mmap.PROT_WRITE
            _check_result(LIBC.mmap(address, self.size, protection, flags, self._descriptor, 0))
