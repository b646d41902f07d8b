"""Read inlining chains from the pclntab of Go 1.20 or later, whose WebAssembly output has no DWARF.

The layouts are those of runtime/symtab.go, runtime2.go and symtabinl.go. A program counter does not count
bytes: it rises at each resume point, call and inlining boundary, and has the line of its last instruction
(cmd/internal/obj/wasm/wasmobj.go). So the line of a branch or call is exact, and any other instruction gets
the line of the next branch or call.
"""

import struct
from collections.abc import Iterator
from typing import Final

from forkhunt.runtimes.wasm import binary
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import Body, Reader, Section
from forkhunt.runtimes.wasm.decoder import list_instructions
from forkhunt.runtimes.wasm.rewriter import Module, read_data_segment
from forkhunt.runtimes.wasm.symbols import Frames, Location, shorten_go_name

# The magic number, padding, the size of an instruction, and the size of a pointer.
_HEADER: Final = b"\xf1\xff\xff\xff\0\0\1\x08"
# Indexes of the words of `moduledata`.
_TEXT_WORD: Final = 22
_FUNCTION_DATA_WORD: Final = 40
_FUNCTION: Final = struct.Struct("<Ii12xIIII7xB")
_INLINED_CALL: Final = struct.Struct("<4xii4x")
_INLINE_INDEX_TABLE: Final = 2
_INLINE_TREE: Final = 3
_ABSENT: Final = 0xFFFFFFFF
_FIRST_FUNCTION: Final = 0x1000
_COUNTER_LIMIT: Final = 1 << 16
_INLINING_LIMIT: Final = 1000


class _LineTable:
    def __init__(self, memory: bytes, header: int, module_data: int) -> None:
        self.memory = memory
        self.function_count, _, _, *offsets = struct.unpack_from("<8Q", memory, header + len(_HEADER))
        self.names, self.units, self.files, self.values, self.functions = (header + item for item in offsets)
        words = struct.unpack_from(f"<{_FUNCTION_DATA_WORD + 1}Q", memory, module_data)
        self.text, self.function_data = words[_TEXT_WORD], words[_FUNCTION_DATA_WORD]

    def read_word(self, address: int) -> int:
        return int.from_bytes(self.memory[address : address + 4], "little")

    def read_string(self, address: int) -> str:
        return self.memory[address : self.memory.index(0, address)].decode(errors="replace")

    def read_values(self, offset: int) -> list[int]:
        """Return the value at each program counter."""
        reader, value = Reader(self.memory, self.values + offset), -1
        values: list[int] = []
        while offset and ((delta := reader.read_unsigned()) or not values) and len(values) < _COUNTER_LIMIT:
            value += ~(delta >> 1) if delta & 1 else delta >> 1
            values += [value] * min(reader.read_unsigned(), _COUNTER_LIMIT)
        return values


class _Function:
    def __init__(self, table: _LineTable, index: int) -> None:
        self._table = table
        address = table.functions + table.read_word(table.functions + 8 * index + 4)
        entry, self._name, files, lines, table_count, self._unit, data_count = _FUNCTION.unpack_from(
            table.memory, address
        )
        # Before Go 1.25, an entry is a whole program counter.
        entry += table.text
        self.entry: int = entry >> 16 if entry >= _FIRST_FUNCTION << 16 else entry
        self._files, self._lines = table.read_values(files), table.read_values(lines)
        self.counter_count = min(len(self._files), len(self._lines))
        tables = address + _FUNCTION.size
        tree = table.read_word(tables + 4 * (table_count + _INLINE_TREE))
        self._tree = table.function_data + tree
        self._inline_indexes: list[int] = []
        if table_count > _INLINE_INDEX_TABLE and data_count > _INLINE_TREE and tree != _ABSENT:
            self._inline_indexes = table.read_values(table.read_word(tables + 4 * _INLINE_INDEX_TABLE))

    def _create_location(self, name: int, counter: int) -> Location:
        table = self._table
        file_offset = table.read_word(table.units + 4 * (self._unit + self._files[counter]))
        file = None if file_offset == _ABSENT else table.read_string(table.files + file_offset)
        function = shorten_go_name(table.read_string(table.names + name))
        return Location(function, file, self._lines[counter])

    def list_frames(self, counter: int) -> Frames:
        frames: list[Location] = []
        indexes = self._inline_indexes
        while counter < len(indexes) and indexes[counter] >= 0 and len(frames) < _INLINING_LIMIT:
            address = self._tree + _INLINED_CALL.size * indexes[counter]
            name, parent_counter = _INLINED_CALL.unpack_from(self._table.memory, address)
            frames.append(self._create_location(name, counter))
            counter = parent_counter
        return (*frames, self._create_location(self._name, counter))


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


def _assign_counters(section: bytes, body: Body, function: _Function) -> Iterator[tuple[int, int]]:
    """Yield the offset and program counter of each instruction. A call stores its return address."""
    for offsets, first_counter, counter in _split_body(section, body, function.counter_count):
        for offset in reversed(offsets):
            yield offset, min(counter, function.counter_count - 1)
            if section[offset] == code.NOP:
                counter = max(first_counter, counter - 1)
            elif section[offset] == code.I64_CONST:
                entry, return_counter = divmod(Reader(section, offset + 1).read_signed(), _COUNTER_LIMIT)
                if entry == function.entry and first_counter < return_counter <= counter + 2:
                    counter = return_counter - 1


def _find_table(module: Module) -> _LineTable | None:
    memory = bytearray()
    for address, data in binary.read_vector(module.sections[Section.DATA], read_data_segment):
        memory += bytes(max(0, address - len(memory)))
        memory[address : address + len(data)] = data
    header = -1
    while (header := memory.find(_HEADER, header + 1)) >= 0:
        # `moduledata` starts with pointers to the header and to the function names.
        names = header + int.from_bytes(memory[header + 32 : header + 40], "little")
        if (module_data := memory.find(header.to_bytes(8, "little") + names.to_bytes(8, "little"))) >= 0:
            return _LineTable(bytes(memory) + bytes(_FUNCTION.size), header, module_data)
    return None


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
        function = _Function(table, index)
        if not function.counter_count:
            continue
        body = bodies[function.entry - _FIRST_FUNCTION]
        yield body.start, function.list_frames(0)
        previous_counter = 0
        for offset, counter in sorted(_assign_counters(section, body, function)):
            if counter != previous_counter:
                yield offset, function.list_frames(counter)
            previous_counter = counter
        yield body.end, ()
