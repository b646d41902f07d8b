"""Read inlining chains from DWARF. A module's addresses are offsets in the content of its code section."""

import inspect
import io
import itertools
import posixpath
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Mapping
from typing import Any, Final

from elftools.dwarf.descriptions import describe_form_class
from elftools.dwarf.dwarfinfo import DebugSectionDescriptor, DwarfConfig, DWARFInfo
from elftools.dwarf.ranges import BaseAddressEntry

from forkhunt.runtimes.debug_info.symbols import Frames, Location, shorten_symbol

_FUNCTION_TAGS: Final = ("DW_TAG_subprogram", "DW_TAG_inlined_subroutine")
# The linker moves the code that it discards to one of the last two addresses.
_DISCARDED_ADDRESS: Final = 0xFFFFFFFE
# A build with line tables only has no entry for a function into which nothing is inlined.
_UNNAMED_SCOPE: Final[tuple[str, Frames]] = ("", ())


def _open_dwarf(sections: Mapping[str, bytes], address_size: int) -> Any:
    arguments: dict[str, Any] = {"config": DwarfConfig(True, "x86", address_size)}
    for parameter in inspect.signature(DWARFInfo).parameters.keys() - arguments.keys():
        name = f".{parameter.removesuffix('_sec')}"
        content = sections.get(name)
        arguments[parameter] = content and DebugSectionDescriptor(
            io.BytesIO(content), name, 0, len(content), 0
        )
    return DWARFInfo(**arguments)


def _get_value(entry: Any, name: str, default: Any = None) -> Any:
    return entry.attributes[name].value if name in entry.attributes else default


def _decode_path(*parts: bytes) -> str:
    return posixpath.normpath(posixpath.join(*parts).decode(errors="replace"))


class _Unit:
    """One compilation unit."""

    def __init__(self, dwarf: Any, unit: Any, names: dict[int, str]) -> None:
        self._dwarf, self._unit, self._names = dwarf, unit, names
        self._program = dwarf.line_program_for_CU(unit)
        header = self._program.header
        # Before version 5, index 0 is implicit in both tables.
        is_old = header.version < 5
        base = _get_value(unit.get_top_DIE(), "DW_AT_comp_dir", b"")
        directories = [b""] * is_old + list(header.include_directory)
        base, directories[0] = directories[0] or base, b""
        self._files: list[str | None] = [None] * is_old + [
            _decode_path(base, directories[file.dir_index], file.name) for file in header.file_entry
        ]

    def _get_name(self, entry: Any) -> str:
        for link in ("DW_AT_abstract_origin", "DW_AT_specification"):
            if link in entry.attributes and "DW_AT_name" not in entry.attributes:
                return self._get_name(entry.get_DIE_from_attribute(link))
        if entry.offset not in self._names:
            symbol = _get_value(entry, "DW_AT_linkage_name") or _get_value(entry, "DW_AT_name", b"?")
            self._names[entry.offset] = shorten_symbol(symbol.decode(errors="replace"))
        return self._names[entry.offset]

    def _list_ranges(self, entry: Any) -> Iterator[tuple[int, int]]:
        if high := entry.attributes.get("DW_AT_high_pc"):
            low = _get_value(entry, "DW_AT_low_pc")
            yield low, high.value + low * (describe_form_class(high.form) == "constant")
        elif (offset := _get_value(entry, "DW_AT_ranges")) is not None:
            base = _get_value(self._unit.get_top_DIE(), "DW_AT_low_pc", 0)
            for item in self._dwarf.range_lists().get_range_list_at_offset(offset, self._unit):
                if isinstance(item, BaseAddressEntry):
                    base = item.base_address
                else:
                    start = 0 if item.is_absolute else base
                    yield start + item.begin_offset, start + item.end_offset

    def _create_location(self, function: str, file_index: int, line: int) -> Location:
        file = self._files[file_index]
        return Location(function, file, line or None)

    def _list_scopes(self) -> Iterator[tuple[int, int, tuple[str, Frames]]]:
        """Yield the ranges of functions, each before those inlined into it, with its name and callers."""
        stack: list[tuple[str, Frames]] = [_UNNAMED_SCOPE]
        for entry in self._unit.iter_DIEs():
            if entry.is_null():
                stack.pop()
                continue
            scope = stack[-1]
            if entry.tag in _FUNCTION_TAGS and (ranges := list(self._list_ranges(entry))):
                callers: Frames = ()
                if entry.tag == "DW_TAG_inlined_subroutine":
                    position = _get_value(entry, "DW_AT_call_file", 0), _get_value(entry, "DW_AT_call_line")
                    callers = (self._create_location(scope[0], *position), *scope[1])
                scope = self._get_name(entry), callers
                yield from ((low, high, scope) for low, high in ranges if 0 < low < _DISCARDED_ADDRESS)
            if entry.has_children:
                stack.append(scope)

    def read_lines(self) -> Iterator[tuple[int, int, Frames]]:
        """Yield disjoint ranges with their chains."""
        states = [entry.state for entry in self._program.get_entries() if entry.state]
        rows = sorted(
            (state.address, following.address, state.file, state.line)
            for state, following in itertools.pairwise(states)
            if not state.end_sequence and state.address < following.address < _DISCARDED_ADDRESS
        )
        scopes = list(self._list_scopes())
        bounds = sorted({address for item in (*rows, *scopes) for address in item[:2]})
        innermost = [_UNNAMED_SCOPE] * len(bounds)
        for low, high, scope in scopes:
            first, last = bisect_left(bounds, low), bisect_left(bounds, high)
            innermost[first:last] = [scope] * (last - first)
        row_starts = [row[0] for row in rows]
        ranges = [
            (start, end, function, *rows[index][2:])
            for (start, end), function in zip(itertools.pairwise(bounds), innermost, strict=False)
            if (index := bisect_right(row_starts, start) - 1) >= 0 and start < rows[index][1]
        ]
        # A row without a line keeps the file of the previous row, which can belong to another function.
        files = {function: file for _, _, function, file, line in ranges if line}
        for start, end, function, file, line in ranges:
            name, callers = function
            if line or (name and function in files):
                yield (
                    start,
                    end,
                    (self._create_location(name, file if line else files[function], line), *callers),
                )
            else:
                yield start, end, callers


def read_dwarf_lines(sections: Mapping[str, bytes], *, address_size: int) -> Iterator[tuple[int, Frames]]:
    """Yield each offset at which the chain changes; a later pair overrides an earlier one.

    The name of a function is empty if only the name section has it.
    """
    dwarf = _open_dwarf(sections, address_size)
    names: dict[int, str] = {}
    units = [unit for unit in dwarf.iter_CUs() if "DW_AT_stmt_list" in unit.get_top_DIE().attributes]
    ranges = [item for unit in units for item in _Unit(dwarf, unit, names).read_lines()]
    yield from ((end, ()) for _, end, _ in ranges)
    yield from ((start, frames) for start, _, frames in ranges)
