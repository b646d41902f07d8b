"""Finds the basic blocks of a native build's executable, and their source lines."""

import hashlib
from collections.abc import Iterator
from inspect import getfile
from pathlib import Path
from typing import Any, Final

import msgspec

from forkhunt.files.build_settings import split_build
from forkhunt.files.cache import get_cache_directory
from forkhunt.files.native.archive import EXECUTABLE_PATH, unpack_build
from forkhunt.files.native.elf import Elf, ElfReader, load_address_space, parse_elf
from forkhunt.model.build import Build
from forkhunt.model.identity import hash_keys
from forkhunt.runtimes.analysis_cache import load_value
from forkhunt.runtimes.debug_info.block_lines import BlockLines, create_block_lines
from forkhunt.runtimes.debug_info.go_table import GoFunction, GoTable, find_go_table
from forkhunt.runtimes.debug_info.source_map import Function, create_source_map, read_or_ignore
from forkhunt.runtimes.debug_info.symbols import Frames, find_library_files
from forkhunt.runtimes.native.breakpoints import INT3
from forkhunt.runtimes.source_digest import compute_source_digest

# pyelftools takes seconds for each MiB. A build with more has only the names of its functions.
MAX_DWARF_SIZE: Final = 16 << 20
# The compiler's checks for stack growth and bounds call these. Such blocks are not the program's code.
_CHECK_PREFIXES: Final = ("morestack", "panicBounds", "panicIndex", "panicSlice")

Rows = list[tuple[int, Frames]]


class NativeBlocks(msgspec.Struct):
    """`addresses` has the start of each of `lines.blocks`, and `offsets` its offset in the executable."""

    addresses: list[int]
    offsets: list[int]
    lines: BlockLines


def load_native_blocks(build: Build) -> NativeBlocks:
    """Return the blocks of the client's own code, through the cache. A build without symbols has none."""

    # Builds that differ only in their settings share the entry.
    archive = split_build(build)[0]

    def find_blocks() -> NativeBlocks:
        name = f"build {build.path}"
        content = bytes(unpack_build(archive, name)[EXECUTABLE_PATH])
        return _find_blocks(content, parse_elf(content, name))

    source_digests = (compute_source_digest(Path(file).parent) for file in (__file__, getfile(Elf)))
    key = hash_keys(hashlib.sha256(archive).hexdigest(), *source_digests)
    return load_value(get_cache_directory("blocks") / f"{key}.analysis", NativeBlocks, find_blocks)


def _find_blocks(content: bytes, elf: Elf) -> NativeBlocks:
    file = ElfReader(content)
    functions, rows, check_addresses = read_or_ignore(lambda: _read_debug_info(file, content, elf)) or (
        [],
        [],
        set(),
    )
    if not functions:
        return NativeBlocks([], [], BlockLines([], []))
    source_map = create_source_map(functions, rows)
    own_functions = [item for index, item in enumerate(functions) if source_map.has_client_code(index)]
    # Beside code with debug information, code without it is a prebuilt library, such as a static glibc.
    located_functions = [item for item in own_functions if source_map.find_location(item.start).file]
    ranges, offsets = [], []
    for start, end, _ in located_functions or own_functions:
        if (offset := elf.find_code_offset(start, end)) is not None:
            for block in _split_function(content[offset : offset + end - start], start, check_addresses):
                ranges.append(block)
                offsets.append(offset + block[0] - start)
    return NativeBlocks([start for start, _ in ranges], offsets, create_block_lines(source_map, ranges))


def _read_debug_info(file: Any, content: bytes, elf: Elf) -> tuple[list[Function], Rows, set[int]]:
    """Return the functions by address, the inlining chains, and the functions that failed checks call."""
    if file.get_section_by_name(".go.buildinfo") and (
        table := find_go_table(load_address_space(content, elf))
    ):
        return _read_go_functions(table)
    symbols = (
        symbol
        for section in file.iter_sections("SHT_SYMTAB")
        for symbol in section.iter_symbols()
        if symbol["st_info"]["type"] == "STT_FUNC" and symbol["st_size"] and symbol["st_value"]
    )
    functions: list[Function] = []
    for function in sorted(
        Function(item["st_value"], item["st_value"] + item["st_size"], item.name) for item in symbols
    ):
        # Aliases overlap.
        if not functions or function.start >= functions[-1].end:
            functions.append(function)
    return functions, read_or_ignore(lambda: _read_dwarf(file)) or [], set()


def _read_dwarf(file: Any) -> Rows:
    from forkhunt.runtimes.debug_info.dwarf import read_dwarf_lines

    sections = {
        section.name: section for section in file.iter_sections() if section.name.startswith(".debug_")
    }
    if ".debug_info" not in sections or sections[".debug_info"].data_size > MAX_DWARF_SIZE:
        return []
    return list(
        read_dwarf_lines({name: section.data() for name, section in sections.items()}, address_size=8)
    )


def _read_go_functions(table: GoTable) -> tuple[list[Function], Rows, set[int]]:
    """The standard library is left out here already, since decoding its tables would double the time."""
    entries = [table.read_entry(index) for index in range(table.function_count + 1)]
    # A limit of one counter decodes only the first line.
    roots = {
        index: function.list_frames(0)[-1]
        for index in range(table.function_count)
        if (function := GoFunction(table, index, 1)).counter_count
    }
    paths = {root.file for root in roots.values() if root.file}
    library_paths = find_library_files(paths)
    functions: list[Function] = []
    rows: Rows = []
    check_addresses = set()
    for index, root in roots.items():
        start, end = entries[index : index + 2]
        if root.file in library_paths or not root.file:
            # The rows of one library function let `create_source_map` find the toolchain's directory.
            rows.append((start, (root,)))
            if root.function.startswith(_CHECK_PREFIXES):
                check_addresses.add(start)
        # Assembly can have data between its instructions.
        elif not root.file.endswith(".s"):
            function = GoFunction(table, index, end - start)
            functions.append(Function(start, start + min(function.counter_count, end - start), root.function))
            rows += [(start + counter, function.list_frames(counter)) for counter in function.starts]
    return functions, rows, check_addresses


def _split_function(code: bytes, start: int, check_addresses: set[int]) -> Iterator[tuple[int, int]]:
    """Yield the start and end of each block. A function that does not decode consistently has none."""
    from iced_x86 import Decoder, FlowControl

    end, calls = start + len(code), (FlowControl.CALL, FlowControl.INDIRECT_CALL)
    branches = (FlowControl.CONDITIONAL_BRANCH, FlowControl.UNCONDITIONAL_BRANCH)
    addresses, leaders, check_calls = set(), {start}, []
    for instruction in Decoder(64, code, ip=start):
        addresses.add(instruction.ip)
        if (flow := instruction.flow_control) == FlowControl.NEXT:
            continue
        if instruction.is_invalid:
            return
        if flow in branches:
            leaders.add(instruction.near_branch_target)
        if flow == FlowControl.CALL and instruction.near_branch_target in check_addresses:
            check_calls.append(instruction.ip)
        if flow not in calls:
            leaders.add(instruction.next_ip)
    starts = sorted(leader for leader in leaders if start <= leader < end)
    if not addresses.issuperset(starts):
        return
    for first, last in zip(starts, [*starts[1:], end], strict=True):
        if code[first - start] != INT3 and not any(first <= call < last for call in check_calls):
            yield first, last
