"""Hashes the code of each source function of a build, so that releases can be compared without their files.

The functions are those of the build's coverage. A function includes the code that is inlined into it.
"""

import hashlib
import zlib
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from inspect import getfile
from pathlib import Path
from typing import Final

import numpy as np

from forkhunt.files.build_settings import split_build
from forkhunt.files.cache import get_cache_directory
from forkhunt.files.native.archive import EXECUTABLE_PATH, unpack_build
from forkhunt.files.native.elf import parse_elf
from forkhunt.model.build import Build
from forkhunt.model.coverage import UNKNOWN_FILE, FunctionHashes, encode_function_hashes
from forkhunt.model.identity import hash_keys
from forkhunt.runtimes.analysis_cache import load_value
from forkhunt.runtimes.code_features import describe_instructions, get_constant_addresses
from forkhunt.runtimes.debug_info.block_lines import BlockLines
from forkhunt.runtimes.debug_info.symbols import shorten_symbol
from forkhunt.runtimes.native.blocks import NativeBlocks, load_native_blocks
from forkhunt.runtimes.native.functions import FunctionTable
from forkhunt.runtimes.source_digest import compute_source_digest
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import Section
from forkhunt.runtimes.wasm.block_lines import load_block_lines
from forkhunt.runtimes.wasm.compiler import read_build
from forkhunt.runtimes.wasm.decoder import list_instructions, read_unsigned, skip_integer
from forkhunt.runtimes.wasm.probe_sites import load_probe_sites
from forkhunt.runtimes.wasm.rewriter import Module

# The encoded sizes of the constants and memory offsets that can be addresses, which any change can shift.
_ADDRESS_SIZES: Final = range(3, 6)


def load_function_hashes(build: Build) -> bytes:
    """Return the encoded `FunctionHashes` of `build`, through the cache."""

    def compute_hashes() -> bytes:
        if build.runtime == "wasm":
            return encode_function_hashes(_combine_blocks(load_block_lines(build), _hash_wasm_blocks(build)))
        blocks = load_native_blocks(build)
        return encode_function_hashes(_combine_blocks(blocks.lines, _hash_native_blocks(build, blocks)))

    sources = (
        compute_source_digest(Path(getfile(item)).parent) for item in (load_value, Module, NativeBlocks)
    )
    key = hash_keys("functions", hashlib.sha256(split_build(build)[0]).hexdigest(), *sources)
    return load_value(get_cache_directory("blocks") / f"{key}.analysis", bytes, compute_hashes)


def _combine_blocks(lines: BlockLines, block_hashes: Iterable[int]) -> FunctionHashes:
    """The order of adjacent blocks counts. That of a function's inlined copies depends on the linker."""
    hashes: FunctionHashes = {}
    previous: set[tuple[str, str]] = set()
    previous_hash = 0
    for indexes, block_hash in zip(lines.blocks, block_hashes, strict=True):
        locations = map(lines.locations.__getitem__, indexes)
        functions = {(location.file or UNKNOWN_FILE, location.function) for location in locations}
        for file, name in functions:
            pair = b"%d %d" % (previous_hash if (file, name) in previous else 0, block_hash)
            table = hashes.setdefault(file, {})
            table[name] = (table.get(name, 0) + zlib.crc32(pair)) % (1 << 32)
        previous, previous_hash = functions, block_hash
    return hashes


def _hash_wasm_blocks(build: Build) -> Iterator[int]:
    module = Module(read_build(build))
    section = module.sections[Section.CODE]

    def normalize_instruction(start: int, end: int) -> bytes:
        opcode, operand = section[start], start + 1
        if opcode in (code.CALL, code.RETURN_CALL):
            return shorten_symbol(module.function_names.get(read_unsigned(section, operand)[0], "")).encode()
        if code.I32_LOAD <= opcode < code.MEMORY_SIZE:
            operand = skip_integer(section, operand)
        elif opcode not in (code.I32_CONST, code.I64_CONST, code.CALL_INDIRECT):
            return section[start:end]
        is_unstable = opcode == code.CALL_INDIRECT or end - operand in _ADDRESS_SIZES
        return section[start : operand if is_unstable else end]

    for block in load_probe_sites(build).blocks:
        starts = list_instructions(section, block.offset, block.end)
        yield zlib.crc32(b"".join(map(normalize_instruction, starts, [*starts[1:], block.end])))


def _hash_native_blocks(build: Build, blocks: NativeBlocks) -> Iterator[int]:
    name = f"build {build.path}"
    content = bytes(unpack_build(split_build(build)[0], name)[EXECUTABLE_PATH])
    elf = parse_elf(content, name)
    functions = FunctionTable(memoryview(content), elf).functions if blocks.addresses else []
    names = {item.start: zlib.crc32(shorten_symbol(item.symbol).encode()) for item in functions}
    ends, addresses = sorted(item.end for item in functions), get_constant_addresses(elf)
    for index, (start, offset) in enumerate(zip(blocks.addresses, blocks.offsets, strict=True)):
        end_index = bisect_right(ends, start)
        end = min([*ends[end_index : end_index + 1], *blocks.addresses[index + 1 : index + 2]], default=start)
        tokens = describe_instructions(content[offset : offset + end - start], start, names, addresses)
        yield zlib.crc32(np.array(tokens, np.uint32).tobytes())
