"""Resize, reset and compare a slot's linear memory.

The memory is a private mapping of the build's image, followed by anonymous pages. Pages past the logical
size are protected, so an access there traps as it would in a memory of that size. A page that was ever
written has a private copy, which /proc/self/pagemap reveals. A reset rewrites those copies in place, so
the next run takes no page faults.
"""

import mmap
from typing import Final

from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import (
    call_function,
    clear_memory,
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
# Overwriting a page is faster than comparing it, so only every _SAMPLE_INTERVAL-th reset looks for private
# copies that runs no longer change. One is dropped after _IDLE_LIMIT such samples in a row.
_SAMPLE_INTERVAL: Final = 8
_IDLE_LIMIT: Final = 8
# Every _TRIM_INTERVAL-th reset drops the pages past the last run's size, which no sample sees. Otherwise
# each slot would keep those of its largest run ever.
_TRIM_INTERVAL: Final = 16
_PROT_NONE: Final = 0
_PROT_READ_WRITE: Final = mmap.PROT_READ | mmap.PROT_WRITE
_MADV_DONTNEED: Final = mmap.MADV_DONTNEED
# Bits of the last byte of a pagemap entry (Documentation/admin-guide/mm/pagemap.rst).
_PRESENT_OR_SWAPPED: Final = 0xC0
_FILE_PAGE: Final = 0x20
_PAGEMAP_ENTRY_SIZE: Final = 8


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
def _is_page_idle(context: int, page_index: int, page_size: int) -> bool:
    """Compare a private page with its reference, and return whether its copy should be dropped."""
    page = load_int64(context + layout.MEMORY_BASE) + page_index * page_size
    reference = get_reference_page(context, page_index * page_size)
    counter = context + layout.IDLE_COUNTS + 4 * page_index
    idle_count = load_uint32(counter) + 1
    for start in range(0, page_size, LINE_SIZE):
        if not is_line_equal(page + start, reference + start):
            idle_count = 0
            break
    store_uint32(counter, idle_count % _IDLE_LIMIT)
    return idle_count == _IDLE_LIMIT


@compile_function
def _drop_range(context: int, start: int, end: int) -> bool:
    return _call_on_range(context, layout.MADVISE_ADDRESS, start, end, _MADV_DONTNEED)


@compile_function
def _rewrite_range(context: int, start: int, end: int) -> None:
    base = load_int64(context + layout.MEMORY_BASE)
    split = min(max(start, load_int64(context + layout.IMAGE_SIZE)), end)
    copy_memory(base + start, load_int64(context + layout.IMAGE_BASE) + start, split - start)
    clear_memory(base + split, end - split)


@compile_function
def reset_memory(context: int, pagemap_descriptor: int) -> None:
    """Make the whole memory equal to the image, followed by zeros. The logical size covers the image."""
    size = load_int64(context + layout.MEMORY_SIZE)
    retained_size = load_int64(context + layout.IMAGE_SIZE) + RETAINED_GROWTH
    if size > retained_size and _drop_range(context, retained_size, size):
        size = retained_size
    page_size = load_int64(context + layout.HOST_PAGE_SIZE)
    read_pagemap(context, pagemap_descriptor, size // page_size)
    reset_count = load_int64(context + layout.RESET_COUNT) + 1
    store_int64(context + layout.RESET_COUNT, reset_count)
    trim_end = min(retained_size, load_int64(context + layout.MAXIMUM_MEMORY_SIZE))
    if reset_count % _TRIM_INTERVAL == 0 and size < trim_end:
        _drop_range(context, size, trim_end)
    is_sampled = reset_count % _SAMPLE_INTERVAL == 0
    # Adjacent pages are rewritten together.
    run_start = 0
    for page_index in range(size // page_size):
        start, end = page_index * page_size, (page_index + 1) * page_size
        if not is_page_private(context, page_index) or (
            is_sampled and _is_page_idle(context, page_index, page_size) and _drop_range(context, start, end)
        ):
            if run_start < start:
                _rewrite_range(context, run_start, start)
            run_start = end
    _rewrite_range(context, run_start, size)
