"""Compares the code of two builds, function by function, whatever its addresses and registers.

A data object counts as a function, whose instructions are its words. So does a file without machine code.
"""

import hashlib
import io
import re
import zipfile
import zlib
from collections.abc import Iterable, Iterator, Mapping
from inspect import getfile
from itertools import groupby
from pathlib import Path
from typing import Final

from forkhunt.files.build_settings import split_build
from forkhunt.files.cache import get_cache_directory
from forkhunt.files.native.archive import unpack_build
from forkhunt.files.native.elf import ELF_MAGIC, Elf, parse_elf
from forkhunt.model.build import Build
from forkhunt.model.identity import hash_keys
from forkhunt.runtimes.analysis_cache import load_value
from forkhunt.runtimes.debug_info.source_map import read_or_ignore
from forkhunt.runtimes.debug_info.symbols import is_library_function
from forkhunt.runtimes.function_differences import (
    UNNAMED_PREFIX,
    FunctionCode,
    FunctionDifference,
    compare_functions,
)
from forkhunt.runtimes.native.data_objects import read_data_objects
from forkhunt.runtimes.native.functions import FunctionTable
from forkhunt.runtimes.source_digest import compute_source_digest
from forkhunt.runtimes.wasm.code_changes import describe_functions

_WORD: Final = re.compile(rb"\w+|[^\w\s]")
_VERSION: Final = re.compile(r"\d+(\.\d+)+")
# A path such as go.etcd.io/etcd starts like a package of the standard library.
_GO_MODULE: Final = re.compile(r"[\w-]+(\.[\w-]+)+/")
_MAX_NESTED_SIZE: Final = 1 << 30


def compare_code(old: Build, new: Build) -> dict[str, FunctionDifference]:
    """Return the functions that differ, by name, through the cache. A language's library is left out."""
    contents = [split_build(build)[0] for build in (old, new)]
    if contents[0] == contents[1]:
        return {}

    def compare_contents() -> dict[str, FunctionDifference]:
        files = [
            {} if build.runtime == "wasm" else unpack_build(content, f"build {build.path}")
            for build, content in zip((old, new), contents, strict=True)
        ]
        shared = set(files[0].values()).intersection(files[1].values())
        old_code, new_code = (
            _describe_build(build, {path: data for path, data in item.items() if data not in shared})
            for build, item in zip((old, new), files, strict=True)
        )
        differences = compare_functions(old_code, new_code)
        if not any(item.is_change for item in differences.values()):
            # If only unnamed data differs, no other file can be shown to share the difference.
            old_hash, new_hash = map(zlib.crc32, contents)
            differences[""] = FunctionDifference((old_hash,), (new_hash,), True)
        return differences

    sources = (Path(__file__), Path(getfile(describe_functions)), Path(getfile(FunctionTable)))
    digests = (hashlib.sha256(content).hexdigest() for content in contents)
    key = hash_keys(*digests, *(compute_source_digest(path.parent) for path in sources))
    path = get_cache_directory("blocks") / f"{key}.analysis"
    return load_value(path, dict[str, FunctionDifference], compare_contents)


def _describe_build(build: Build, files: Mapping[str, bytes]) -> Iterable[FunctionCode]:
    if build.runtime == "wasm":
        return describe_functions(build)
    return (code for path, content in files.items() for code in _describe_file(path, content))


def _describe_file(path: str, content: bytes) -> list[FunctionCode]:
    code = None
    if content.startswith(ELF_MAGIC):
        code = read_or_ignore(lambda: list(_describe_executable(path, content, parse_elf(content, path))))
    elif content.startswith(b"PK\3\4"):
        code = read_or_ignore(lambda: list(_describe_archive(content)))
    return code or [_describe_words(path, content)]


def _name_file(path: str) -> str:
    return UNNAMED_PREFIX + _VERSION.sub("", path)


def _describe_words(path: str, content: bytes) -> FunctionCode:
    return FunctionCode(_name_file(path), list(map(zlib.crc32, _WORD.findall(content))))


def _describe_archive(content: bytes) -> Iterator[FunctionCode]:
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        entries = [entry for entry in archive.infolist() if entry.compress_type <= zipfile.ZIP_DEFLATED]
        if sum(entry.file_size for entry in entries) <= _MAX_NESTED_SIZE:
            for entry in entries:
                yield _describe_words(entry.filename, archive.open(entry).read(entry.file_size))


def _describe_executable(path: str, content: bytes, elf: Elf) -> Iterator[FunctionCode]:
    from iced_x86 import Mnemonic

    table = FunctionTable(memoryview(content), elf)
    names = {item.start: zlib.crc32(item.symbol.encode()) for item in table.functions}
    addresses = get_constant_addresses(elf)
    for start, end, symbol in table.functions:
        if _is_compared(symbol):
            yield FunctionCode(
                symbol, describe_instructions(table.read_code(start, end), start, names, addresses)
            )
    for start, end in table.list_unnamed_ranges():
        tokens = describe_instructions(table.read_code(start, end), start, names, addresses)
        # No feature may span two functions, whose order can change.
        for _, group in groupby(tokens, lambda token: token == Mnemonic.RET):
            yield FunctionCode(_name_file(path), list(group))
    for symbol, words in read_data_objects(content, elf, addresses):
        if _is_compared(symbol):
            yield FunctionCode(symbol, words)


def _is_compared(symbol: str) -> bool:
    return bool(_GO_MODULE.match(symbol)) or not is_library_function(symbol)


def get_constant_addresses(elf: Elf) -> range:
    """Return the constants that can be addresses. Only a fixed-position executable has any."""
    end = max(segment.address + segment.memory_size for segment in elf.segments)
    return range(0) if elf.is_relocatable else range(elf.segments[0].address, end + 1)


def describe_instructions(code: bytes, start: int, names: Mapping[int, int], addresses: range) -> list[int]:
    """Return the mnemonics, each with its callee, constant and field offset. Copies and padding are noise."""
    from iced_x86 import Decoder, Mnemonic, OpKind, Register

    ignored = Mnemonic.NOP, Mnemonic.INT3, Mnemonic.XCHG, Mnemonic.JMP, Mnemonic.PUSH, Mnemonic.POP
    unstable_bases = Register.NONE, Register.RIP, Register.RSP, Register.RBP
    tokens = []
    for item in Decoder(64, code, ip=start):
        if (mnemonic := item.mnemonic) in ignored:
            continue
        value = names.get(item.near_branch_target, 0) if mnemonic == Mnemonic.CALL else 0
        if item.memory_base not in unstable_bases and item.memory_displacement not in addresses:
            value += item.memory_displacement + 1
        last = item.op_count - 1
        has_constant = last > 0 and OpKind.IMMEDIATE8 <= item.op_kind(last) <= OpKind.IMMEDIATE32TO64
        if has_constant and item.op0_register != Register.RSP and item.immediate(last) not in addresses:
            value = 0x9E3779B1 * value + item.immediate(last) + 1
        if value or mnemonic != Mnemonic.MOV:
            tokens.append((value * 2048 + mnemonic) % 0xFFFFFFFB)
    return tokens
