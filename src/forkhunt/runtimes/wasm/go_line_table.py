"""Read inlining chains from the pclntab of a Go module, which has no DWARF.

A program counter does not count bytes:
it rises at each resume point, call and inlining boundary, and has the line of its last instruction
(cmd/internal/obj/wasm/wasmobj.go). So the line of a branch or call is exact, and any other instruction gets
the line of the next branch or call.
"""

from collections.abc import Iterator
from typing import Final

from forkhunt.runtimes.debug_info.go_table import GoFunction, GoTable, find_go_table
from forkhunt.runtimes.debug_info.symbols import Frames
from forkhunt.runtimes.wasm import binary
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import Body, Reader, Section
from forkhunt.runtimes.wasm.decoder import list_instructions
from forkhunt.runtimes.wasm.rewriter import Module, read_data_segment

_FIRST_FUNCTION: Final = 0x1000
_COUNTER_LIMIT: Final = 1 << 16


def _split_body(section: bytes, body: Body, counter_count: int) -> Iterator[tuple[list[int], int, int]]:
    """Yield the instructions between each two resume points, with their first and last program counter."""
    offsets = list_instructions(section, body.start, body.end)
    start = next((index for index, offset in enumerate(offsets) if section[offset] == code.BR_TABLE), None)
    if start is None:
        yield offsets, 0, counter_count - 1
        return
    reader = Reader(section, offsets[start] + 1)
    ranges: dict[int, list[int]] = {}
    for counter in range(reader.read_unsigned() + 1):
        ranges.setdefault(reader.read_unsigned(), []).append(counter)
    index = start + 2
    for part_index, counters in sorted(ranges.items()):
        first, depth = index, 0
        while index < len(offsets) and depth >= 0:
            opcode = section[offsets[index]]
            depth += (code.BLOCK <= opcode <= code.IF) - (opcode == code.END)
            index += 1
        last_counter = counter_count - 1 if part_index == len(ranges) - 1 else counters[-1]
        yield offsets[first:index], counters[0], last_counter


def _assign_counters(
    section: bytes, body: Body, function: GoFunction, function_entry: int
) -> Iterator[tuple[int, int]]:
    """Yield the offset and program counter of each instruction. A call stores its return address."""
    for offsets, first_counter, counter in _split_body(section, body, function.counter_count):
        for offset in reversed(offsets):
            yield offset, min(counter, function.counter_count - 1)
            if section[offset] == code.NOP:
                counter = max(first_counter, counter - 1)
            elif section[offset] == code.I64_CONST:
                entry, return_counter = divmod(Reader(section, offset + 1).read_signed(), _COUNTER_LIMIT)
                if entry == function_entry and first_counter < return_counter <= counter + 2:
                    counter = return_counter - 1


def _find_table(module: Module) -> GoTable | None:
    memory = bytearray()
    for address, data in binary.read_vector(module.sections[Section.DATA], read_data_segment):
        memory += bytes(max(0, address - len(memory)))
        memory[address : address + len(data)] = data
    return find_go_table(memory)


def is_go_module(module: Module) -> bool:
    """Return whether `module` has a pclntab, which even a stripped Go build keeps."""
    return _find_table(module) is not None


def _has_linker_layout(module: Module, bodies: list[Body]) -> bool:
    """Go's linker lists each function in the table, in order. An optimizer merges and moves them."""
    # The first END closes the segment's offset expression.
    vector = module.sections[Section.ELEMENT].partition(bytes([code.END]))[2]
    expected = range(module.import_count, module.import_count + len(bodies))
    return binary.read_vector(vector, Reader.read_unsigned) == list(expected)


def read_go_lines(module: Module, bodies: list[Body]) -> Iterator[tuple[int, Frames]]:
    """Yield each offset at which the chain changes. Yield nothing without a pclntab that fits the code."""
    if (table := _find_table(module)) is None or not _has_linker_layout(module, bodies):
        return
    section = module.sections[Section.CODE]
    for index in range(min(table.function_count, len(bodies))):
        function = GoFunction(table, index, _COUNTER_LIMIT)
        if not function.counter_count:
            continue
        entry = table.read_entry(index)
        # Before Go 1.25, an entry is a whole program counter.
        entry = entry >> 16 if entry >= _FIRST_FUNCTION << 16 else entry
        body = bodies[entry - _FIRST_FUNCTION]
        yield body.start, function.list_frames(0)
        previous_counter = 0
        for offset, counter in sorted(_assign_counters(section, body, function, entry)):
            if counter != previous_counter:
                yield offset, function.list_frames(counter)
            previous_counter = counter
        yield body.end, ()
