"""Compares the code of two builds, function by function, whatever its addresses and registers.

A *feature* is the hash of a few consecutive instructions. A file without machine code counts as one
function, whose instructions are its words.
"""

import hashlib
import io
import re
import zipfile
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from inspect import getfile
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np

from forkhunt.files.build_settings import split_build
from forkhunt.files.cache import get_cache_directory
from forkhunt.files.native.archive import unpack_build
from forkhunt.files.native.elf import ELF_MAGIC, Elf, parse_elf
from forkhunt.model.build import Build
from forkhunt.model.identity import hash_keys
from forkhunt.runtimes.analysis_cache import load_value
from forkhunt.runtimes.debug_info.source_map import read_or_ignore
from forkhunt.runtimes.debug_info.symbols import is_library_function
from forkhunt.runtimes.native.functions import FunctionTable
from forkhunt.runtimes.source_digest import compute_source_digest
from forkhunt.runtimes.wasm.code_changes import describe_functions

_FEATURE_LENGTH: Final = 4
_HASH_MULTIPLIER: Final = np.uint64(0x2545F4914F6CDD1D)
_WORD: Final = re.compile(rb"\w+|[^\w\s]")
_VERSION: Final = re.compile(r"\d+(\.\d+)+")
# A path such as go.etcd.io/etcd starts like a package of the standard library.
_GO_MODULE: Final = re.compile(r"[\w-]+(\.[\w-]+)+/")
_MAX_NESTED_SIZE: Final = 1 << 30

# The name of a function, and a number for each of its instructions.
Code = tuple[str, list[int]]


class FunctionDifference(NamedTuple):
    """The sorted features that only the old function has, and those that only the new one has."""

    removed: tuple[int, ...]
    added: tuple[int, ...]
    is_in_both: bool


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
            _group_functions(build, {path: data for path, data in item.items() if data not in shared})
            for build, item in zip((old, new), files, strict=True)
        )
        differences = {
            name: _compare_function(old_code.get(name, []), new_code.get(name, []))
            for name in sorted(old_code.keys() | new_code.keys())
            if old_code.get(name) != new_code.get(name)
        }
        # If only data differs, no other file can be shown to share the difference.
        old_hash, new_hash = map(zlib.crc32, contents)
        return differences or {"": FunctionDifference((old_hash,), (new_hash,), True)}

    sources = (Path(__file__), Path(getfile(describe_functions)), Path(getfile(FunctionTable)))
    digests = (hashlib.sha256(content).hexdigest() for content in contents)
    key = hash_keys(*digests, *(compute_source_digest(path.parent) for path in sources))
    path = get_cache_directory("blocks") / f"{key}.analysis"
    return load_value(path, dict[str, FunctionDifference], compare_contents)


def _compare_function(old_bodies: list[bytes], new_bodies: list[bytes]) -> FunctionDifference:
    old, new = map(_compute_features, (old_bodies, new_bodies))
    if old == new:
        # Only the order or the number of repetitions differs.
        old, new = ({zlib.crc32(b"".join(bodies))} for bodies in (old_bodies, new_bodies))
    return FunctionDifference(tuple(sorted(old - new)), tuple(sorted(new - old)), bool(old and new))


def _compute_features(bodies: Iterable[bytes]) -> set[int]:
    features: set[int] = set()
    for body in bodies:
        tokens = np.pad(np.frombuffer(body, np.uint32).astype(np.uint64), _FEATURE_LENGTH - 1)
        hashes = np.zeros(len(tokens) - _FEATURE_LENGTH + 1, np.uint64)
        for offset in range(_FEATURE_LENGTH):
            hashes = (hashes ^ tokens[offset : offset + len(hashes)]) * _HASH_MULTIPLIER
        features.update((hashes >> np.uint64(32)).tolist())
    return features


def _group_functions(build: Build, files: Mapping[str, bytes]) -> dict[str, list[bytes]]:
    """Return the packed instructions by name. Inlined, static and generic functions can share a name."""
    bodies = defaultdict(list)
    native_code = (code for path, content in files.items() for code in _describe_file(path, content))
    for name, tokens in describe_functions(build) if build.runtime == "wasm" else native_code:
        bodies[name].append(np.array(tokens, np.uint32).tobytes())
    return {name: sorted(items) for name, items in bodies.items()}


def _describe_file(path: str, content: bytes) -> list[Code]:
    code = None
    if content.startswith(ELF_MAGIC):
        code = read_or_ignore(lambda: list(_describe_executable(path, content, parse_elf(content, path))))
    elif content.startswith(b"PK\3\4"):
        code = read_or_ignore(lambda: list(_describe_archive(content)))
    return code or [_describe_words(path, content)]


def _describe_words(path: str, content: bytes) -> Code:
    return "/" + _VERSION.sub("", path), list(map(zlib.crc32, _WORD.findall(content)))


def _describe_archive(content: bytes) -> Iterator[Code]:
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        entries = [entry for entry in archive.infolist() if entry.compress_type <= zipfile.ZIP_DEFLATED]
        if sum(entry.file_size for entry in entries) <= _MAX_NESTED_SIZE:
            for entry in entries:
                yield _describe_words(entry.filename, archive.open(entry).read(entry.file_size))


def _describe_executable(path: str, content: bytes, elf: Elf) -> Iterator[Code]:
    table = FunctionTable(memoryview(content), elf)
    names = {item.start: zlib.crc32(item.symbol.encode()) for item in table.functions}
    addresses = get_constant_addresses(elf)
    for start, end, symbol in table.functions:
        if _GO_MODULE.match(symbol) or not is_library_function(symbol):
            yield symbol, describe_instructions(table.read_code(start, end), start, names, addresses)
    for start, end in () if table.functions else elf.code_ranges:
        yield "/" + _VERSION.sub("", path), describe_instructions(content[start:end], start, {}, addresses)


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
