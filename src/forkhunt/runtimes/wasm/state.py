"""Capture a slot's state as a patch against the build's image, and apply such a patch to any slot.

A patch is a sequence of entries: an int64 position, then one line of LINE_SIZE bytes. A position is an
offset in the linear memory, or the complement of an offset in the control memory.
"""

from typing import Final

from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.pointers import copy_memory, load_int64, store_int64
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.execution import call_export
from forkhunt.runtimes.wasm.layout import LINE_SIZE
from forkhunt.runtimes.wasm.memory import (
    get_reference_page,
    is_line_equal,
    is_page_private,
    read_pagemap,
    reset_memory,
    resize_memory,
)

_ENTRY_SIZE: Final = 8 + LINE_SIZE
KEEP_RANDOMNESS: Final = -1


@compile_function
def _expose_image(context: int, memory_size: int) -> int:
    """Resize to `memory_size`, or to the image if that is larger, as it is before a boot."""
    extent = max(memory_size, load_int64(context + layout.IMAGE_SIZE))
    resize_memory(context, extent)
    return extent


@compile_function
def _append_entry(patch: int, capacity: int, length: int, position: int, line: int) -> int:
    if length + _ENTRY_SIZE <= capacity:
        store_int64(patch + length, position)
        copy_memory(patch + length + 8, line, LINE_SIZE)
    return length + _ENTRY_SIZE


@compile_function
def _get_log_length(context: int) -> int:
    """Return the used length of the ring buffer, rounded up to whole lines."""
    return min(-(-load_int64(context + layout.LOG_WRITE_COUNT) // LINE_SIZE) * LINE_SIZE, layout.LOG_CAPACITY)


@compile_entry()
def capture_patch(context: int, pagemap_descriptor: int, patch: int, capacity: int) -> int:
    """Return the length of the patch. The buffer at `patch` is complete only if that is within `capacity`."""
    if load_int64(context + layout.FAILURE) == 0:
        call_export(context, layout.SAVE_GLOBALS_FUNCTION)
    length = 0
    for offset in range(layout.STATE_START, load_int64(context + layout.STATE_END), LINE_SIZE):
        length = _append_entry(patch, capacity, length, ~offset, context + offset)
    for offset in range(layout.LOG, layout.LOG + _get_log_length(context), LINE_SIZE):
        length = _append_entry(patch, capacity, length, ~offset, context + offset)

    size = load_int64(context + layout.MEMORY_SIZE)
    base = load_int64(context + layout.MEMORY_BASE)
    page_size = load_int64(context + layout.HOST_PAGE_SIZE)
    _expose_image(context, size)
    page_count = load_int64(context + layout.MEMORY_SIZE) // page_size
    read_pagemap(context, pagemap_descriptor, page_count)
    for page_index in range(page_count):
        if is_page_private(context, page_index):
            page = page_index * page_size
            reference = get_reference_page(context, page)
            for start in range(0, page_size, LINE_SIZE):
                if not is_line_equal(base + page + start, reference + start):
                    length = _append_entry(patch, capacity, length, page + start, base + page + start)
    resize_memory(context, size)
    return length


@compile_entry()
def apply_patch(context: int, pagemap_descriptor: int, patch: int, length: int, random_key: int) -> bool:
    """Replace the slot's state, and return False if the operating system refused the memory for it.

    Unless `random_key` is KEEP_RANDOMNESS, the client's random bytes then derive from it.
    """
    store_int64(context + layout.FAILURE, 0)
    _expose_image(context, load_int64(context + layout.MEMORY_SIZE))
    reset_memory(context, pagemap_descriptor)
    # A patch starts with the line at STATE_START.
    size = load_int64(patch + 8 + layout.MEMORY_SIZE - layout.STATE_START)
    extent = _expose_image(context, size)
    if load_int64(context + layout.FAILURE) != 0:
        return False
    base = load_int64(context + layout.MEMORY_BASE)
    for entry in range(patch, patch + length, _ENTRY_SIZE):
        position = load_int64(entry)
        copy_memory(base + position if position >= 0 else context + ~position, entry + 8, LINE_SIZE)
    store_int64(context + layout.MEMORY_SIZE, extent)
    resize_memory(context, size)
    if random_key != KEEP_RANDOMNESS:
        store_int64(context + layout.RANDOM_KEY, random_key)
    return call_export(context, layout.LOAD_GLOBALS_FUNCTION) and (
        load_int64(context + layout.FAILURE) != layout.HOST_OUT_OF_MEMORY
    )
