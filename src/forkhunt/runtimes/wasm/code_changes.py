"""Finds the functions whose code differs between two releases of one client."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Final

import numba

from forkhunt.model.build import Build
from forkhunt.runtimes.compilation import compile_entry
from forkhunt.runtimes.function_differences import FunctionCode
from forkhunt.runtimes.pointers import multiply_wrapping
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import Body, Reader, Section, read_bodies, read_sections
from forkhunt.runtimes.wasm.compiler import read_build
from forkhunt.runtimes.wasm.constants import find_return_addresses
from forkhunt.runtimes.wasm.decoder import list_instructions, skip_instruction, skip_integer
from forkhunt.runtimes.wasm.locations import load_source_map
from forkhunt.runtimes.wasm.rewriter import Module

# Longer constants and offsets are mostly addresses, which any change can shift.
_MAX_IMMEDIATE_SIZE: Final = 2
_HASH_MULTIPLIER: Final = 0x2545F4914F6CDD1D


@compile_entry(numba.typeof(b""))
def _describe_instruction(section: bytes, offset: int) -> int:
    """Return the opcode at `offset`, with its constant or memory offset if that is small."""
    opcode, start = int(section[offset]), offset + 1
    if code.I32_LOAD <= opcode < code.MEMORY_SIZE:
        start = skip_integer(section, start)
    elif opcode not in (code.I32_CONST, code.I64_CONST):
        return opcode
    end = skip_integer(section, start)
    return (
        opcode if end - start > _MAX_IMMEDIATE_SIZE else opcode | section[start] << 8 | section[end - 1] << 16
    )


@compile_entry(numba.typeof(b""))
def _hash_body(section: bytes, offset: int, end: int) -> int:
    digest = 1
    while offset < end:
        digest = multiply_wrapping(digest, _HASH_MULTIPLIER) ^ _describe_instruction(section, offset)
        offset = skip_instruction(section, offset)
    return digest


class _Code:
    def __init__(self, build: Build) -> None:
        self._build, self._section = build, read_sections(read_build(build))[Section.CODE]
        self.bodies = {
            _hash_body(self._section, body.start, body.end): body for body in read_bodies(self._section)
        }

    def count_instructions(self, bodies: Iterable[Body]) -> Counter[tuple[str, int]]:
        """Count by source function. Accesses to local variables depend on register allocation."""
        section, find_location = self._section, load_source_map(self._build).find_location
        return Counter(
            (find_location(offset).function, _describe_instruction(section, offset))
            for body in bodies
            for offset in list_instructions(section, body.start, body.end)
            if not code.LOCAL_GET <= section[offset] <= code.LOCAL_TEE
        )


@lru_cache(maxsize=16)
def list_changed_functions(build: Build, other_build: Build) -> frozenset[str] | None:
    """Return the source functions with other instructions, or None if the builds share little code."""
    first, second = _Code(build), _Code(other_build)
    shared = first.bodies.keys() & second.bodies.keys()
    if 2 * len(shared) < len(first.bodies):
        return None
    counts, other_counts = (
        item.count_instructions(body for digest, body in item.bodies.items() if digest not in shared)
        for item in (first, second)
    )
    return frozenset(function for function, _ in (counts - other_counts) + (other_counts - counts))


def describe_functions(build: Build) -> Iterator[FunctionCode]:
    """Yield each copy of each of the client's own source functions."""
    module, source_map = Module(read_build(build)), load_source_map(build)
    section, return_addresses = module.sections[Section.CODE], find_return_addresses(module)
    for body in read_bodies(section):
        if source_map.collect_locations(body.start, body.end):
            tokens, literals = defaultdict[str, list[int]](list), defaultdict[str, list[int]](list)
            for offset in list_instructions(section, body.start, body.end):
                if not code.LOCAL_GET <= section[offset] <= code.LOCAL_TEE:
                    name = source_map.find_location(offset).function
                    tokens[name].append(token := _describe_instruction(section, offset))
                    if token in (code.I32_CONST, code.I64_CONST):
                        value = Reader(section, offset + 1).read_signed()
                        literals[name] += [value] * (value != 0 and value not in return_addresses)
            yield from (FunctionCode(name, tokens[name], literals[name]) for name in tokens)
