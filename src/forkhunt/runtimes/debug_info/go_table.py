"""Read inlining chains from the pclntab of Go 1.20 or later, which even a stripped build keeps.

The layouts are those of runtime/symtab.go, runtime2.go and symtabinl.go.
"""

import struct
from typing import Final

from forkhunt.runtimes.debug_info.symbols import Frames, Location, shorten_go_name
from forkhunt.runtimes.leb128 import read_unsigned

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
_INLINING_LIMIT: Final = 1000


class GoTable:
    """`memory` has the program's data at its addresses."""

    def __init__(self, memory: bytes, header: int, module_data: int) -> None:
        self.memory = memory
        self.function_count, _, _, *offsets = struct.unpack_from("<8Q", memory, header + len(_HEADER))
        self.names, self.units, self.files, self.values, self.functions = (header + item for item in offsets)
        words = struct.unpack_from(f"<{_FUNCTION_DATA_WORD + 1}Q", memory, module_data)
        self.text, self.function_data = words[_TEXT_WORD], words[_FUNCTION_DATA_WORD]
        self._short_names: dict[int, str] = {}
        self._paths: dict[int, str | None] = {}

    def read_word(self, address: int) -> int:
        return int.from_bytes(self.memory[address : address + 4], "little")

    def read_string(self, address: int) -> str:
        return self.memory[address : self.memory.index(0, address)].decode(errors="replace")

    def read_entry(self, index: int) -> int:
        """Return the first program counter of a function. After the last one, return the end of the code."""
        return int(self.text + self.read_word(self.functions + 8 * index))

    def read_name(self, index: int) -> str:
        """Return the full name of a function."""
        address = self.functions + self.read_word(self.functions + 8 * index + 4)
        return self.read_string(self.names + self.read_word(address + 4))

    def read_short_name(self, offset: int) -> str:
        if offset not in self._short_names:
            self._short_names[offset] = shorten_go_name(self.read_string(self.names + offset))
        return self._short_names[offset]

    def read_path(self, index: int) -> str | None:
        """`index` counts the files of all compilation units."""
        if index not in self._paths:
            offset = self.read_word(self.units + 4 * index)
            self._paths[index] = None if offset == _ABSENT else self.read_string(self.files + offset)
        return self._paths[index]

    def read_values(self, offset: int, limit: int) -> tuple[list[int], list[int]]:
        """Return the value at each program counter below `limit`, and the counters at which it changes."""
        address, value = self.values + offset, -1
        values: list[int] = []
        starts = []
        while offset and len(values) < limit:
            delta, address = read_unsigned(self.memory, address)
            if values and not delta:
                break
            length, address = read_unsigned(self.memory, address)
            value += ~(delta >> 1) if delta & 1 else delta >> 1
            starts.append(len(values))
            values += [value] * min(length, limit)
        return values, starts


class GoFunction:
    """Program counters are relative to the entry. `starts` are those at which the inlining chain changes."""

    def __init__(self, table: GoTable, index: int, counter_limit: int) -> None:
        self._table = table
        address = table.functions + table.read_word(table.functions + 8 * index + 4)
        _, self._name, files, lines, table_count, self._unit, data_count = _FUNCTION.unpack_from(
            table.memory, address
        )
        self._files, file_starts = table.read_values(files, counter_limit)
        self._lines, line_starts = table.read_values(lines, counter_limit)
        self.counter_count = min(len(self._files), len(self._lines))
        tables = address + _FUNCTION.size
        tree = table.read_word(tables + 4 * (table_count + _INLINE_TREE))
        self._tree = table.function_data + tree
        has_tree = table_count > _INLINE_INDEX_TABLE and data_count > _INLINE_TREE and tree != _ABSENT
        inline_offset = table.read_word(tables + 4 * _INLINE_INDEX_TABLE) if has_tree else 0
        self._inline_indexes, inline_starts = table.read_values(inline_offset, counter_limit)
        starts = {*file_starts, *line_starts, *inline_starts}
        self.starts = sorted(start for start in starts if start < self.counter_count)

    def _create_location(self, name: int, counter: int) -> Location:
        table = self._table
        path = table.read_path(self._unit + self._files[counter])
        return Location(table.read_short_name(name), path, self._lines[counter])

    def list_frames(self, counter: int) -> Frames:
        frames: list[Location] = []
        indexes = self._inline_indexes
        while counter < len(indexes) and indexes[counter] >= 0 and len(frames) < _INLINING_LIMIT:
            address = self._tree + _INLINED_CALL.size * indexes[counter]
            name, parent_counter = _INLINED_CALL.unpack_from(self._table.memory, address)
            frames.append(self._create_location(name, counter))
            counter = parent_counter
        return (*frames, self._create_location(self._name, counter))


def find_go_table(memory: bytes | bytearray) -> GoTable | None:
    """Return the pclntab in `memory`, which has a program's data at its addresses."""
    header = -1
    while (header := memory.find(_HEADER, header + 1)) >= 0:
        # `moduledata` starts with pointers to the header and to the function names.
        names = header + int.from_bytes(memory[header + 32 : header + 40], "little")
        pointers = struct.pack("<2Q", header, names % (1 << 64))
        if (module_data := memory.find(pointers)) >= 0:
            return GoTable(bytes(memory) + bytes(_FUNCTION.size), header, module_data)
    return None
