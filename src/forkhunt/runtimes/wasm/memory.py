"""Resize, reset and compare a slot's linear memory.

The memory is a private mapping of the build's image, followed by anonymous pages. Pages past the logical
size are protected, so an access there traps as it would in a memory of that size. A page that was ever
written has a private copy, which /proc/self/pagemap reveals. A reset rewrites those copies in place, so
the next run takes no page faults.
"""

import mmap
from typing import Final

from forkhunt.runtimes.pointers import (
    call_function,
    compile_function,
    copy_memory,
    load_int64,
    load_uint8,
    load_uint32,
    store_int64,
    store_uint32,
)
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.layout import LINE_SIZE

# A reset returns the pages that are this far past the image to the operating system.
RETAINED_GROWTH: Final = 8 << 20
# A private copy is dropped after this many resets find it unchanged: by then, comparing it has cost about
# as much as the page fault that would bring it back.
_IDLE_LIMIT: Final = 32
_PROT_NONE: Final = 0
_PROT_READ_WRITE: Final = mmap.PROT_READ | mmap.PROT_WRITE
_MADV_DONTNEED: Final = mmap.MADV_DONTNEED
# Bits of the last byte of a pagemap entry (Documentation/admin-guide/mm/pagemap.rst).
_PRESENT_OR_SWAPPED: Final = 0xC0
_FILE_PAGE: Final = 0x20
_PAGEMAP_ENTRY_SIZE: Final = 8


@compile_function
def zero_range(address: int, length: int) -> None:
    """Clear `length` bytes, a multiple of 8."""
    for index in range(length // 8):
        store_int64(address + 8 * index, 0)


@compile_function
def is_line_equal(left: int, right: int) -> bool:
    """Compare LINE_SIZE bytes."""
    difference = 0
    for index in range(LINE_SIZE // 8):
        difference |= load_int64(left + 8 * index) ^ load_int64(right + 8 * index)
    return difference == 0


@compile_function
def _call_on_range(context: int, function_field: int, start: int, end: int, argument: int) -> bool:
    """Call mprotect or madvise on a range of offsets, and return whether it succeeded."""
    address = load_int64(context + layout.MEMORY_BASE) + start
    status = call_function(load_int64(context + function_field), address, end - start, argument, 0, 0)
    return status & 0xFFFFFFFF == 0


@compile_function
def resize_memory(context: int, new_size: int) -> None:
    """Set the logical size, or set FAILURE if the operating system refuses."""
    size = load_int64(context + layout.MEMORY_SIZE)
    protection = _PROT_READ_WRITE if new_size > size else _PROT_NONE
    start, end = min(size, new_size), max(size, new_size)
    if start == end or _call_on_range(context, layout.MPROTECT_ADDRESS, start, end, protection):
        store_int64(context + layout.MEMORY_SIZE, new_size)
    else:
        store_int64(context + layout.FAILURE, layout.HOST_OUT_OF_MEMORY)


@compile_function
def read_pagemap(context: int, pagemap_descriptor: int, page_count: int) -> None:
    """Prepare `is_page_private` for the first `page_count` pages. Without a pagemap, all count as private."""
    entries = context + layout.PAGEMAP_ENTRIES
    length = page_count * _PAGEMAP_ENTRY_SIZE
    first_page = load_int64(context + layout.MEMORY_BASE) // load_int64(context + layout.HOST_PAGE_SIZE)
    pread = load_int64(context + layout.PREAD_ADDRESS)
    if (
        call_function(pread, pagemap_descriptor, entries, length, first_page * _PAGEMAP_ENTRY_SIZE, 0)
        != length
    ):
        for entry in range(entries, entries + length, _PAGEMAP_ENTRY_SIZE):
            store_uint32(entry + 4, _PRESENT_OR_SWAPPED << 24)


@compile_function
def is_page_private(context: int, page_index: int) -> bool:
    """Return whether the page can differ from the image."""
    flags = load_uint8(context + layout.PAGEMAP_ENTRIES + page_index * _PAGEMAP_ENTRY_SIZE + 7)
    return flags & _PRESENT_OR_SWAPPED != 0 and flags & _FILE_PAGE == 0


@compile_function
def get_reference_page(context: int, offset: int) -> int:
    """Return the address of the content that a reset gives the page at `offset`."""
    if offset < load_int64(context + layout.IMAGE_SIZE):
        return load_int64(context + layout.IMAGE_BASE) + offset
    return context + layout.ZERO_PAGE


@compile_function
def _reset_page(page: int, reference: int, page_size: int) -> bool:
    """Return whether the page had changed."""
    for start in range(0, page_size, LINE_SIZE):
        if not is_line_equal(page + start, reference + start):
            copy_memory(page + start, reference + start, page_size - start)
            return True
    return False


@compile_function
def reset_memory(context: int, pagemap_descriptor: int) -> None:
    """Make the whole memory equal to the image, followed by zeros. The logical size covers the image."""
    size = load_int64(context + layout.MEMORY_SIZE)
    retained_size = load_int64(context + layout.IMAGE_SIZE) + RETAINED_GROWTH
    if size > retained_size and _call_on_range(
        context, layout.MADVISE_ADDRESS, retained_size, size, _MADV_DONTNEED
    ):
        size = retained_size
    base = load_int64(context + layout.MEMORY_BASE)
    page_size = load_int64(context + layout.HOST_PAGE_SIZE)
    read_pagemap(context, pagemap_descriptor, size // page_size)
    for page_index in range(size // page_size):
        if not is_page_private(context, page_index):
            continue
        offset = page_index * page_size
        counter = context + layout.IDLE_COUNTS + 4 * page_index
        idle_count = load_uint32(counter) + 1
        if _reset_page(base + offset, get_reference_page(context, offset), page_size):
            idle_count = 0
        elif idle_count == _IDLE_LIMIT:
            _call_on_range(context, layout.MADVISE_ADDRESS, offset, offset + page_size, _MADV_DONTNEED)
            idle_count = 0
        store_uint32(counter, idle_count)
