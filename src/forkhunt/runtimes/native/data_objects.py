"""Reads the initial values of an executable's named variables and tables."""

import re
from collections.abc import Iterator
from typing import Final

import numpy as np

from forkhunt.files.native.elf import Elf, ElfReader, list_relative_relocations, load_address_space
from forkhunt.runtimes.native.functions import read_symbols

_STT_OBJECT: Final = 1
# A larger object is mostly a table of the linker, which any edit changes.
_MAX_OBJECT_SIZE: Final = 1 << 16
# A compiler numbers its own objects, as in CSWTCH.12 and ..stmp_3, so an edit renames them.
_NUMBER: Final = re.compile(r"(?<=\.)\d+$|(?<=\.\.stmp_)\d+$")
# Go's toolchain stores hashes of the whole build, and offsets, in objects with these names.
_GENERATED_NAME: Final = re.compile(r"^go:|\.\.(?!stmp_)")


def read_data_objects(content: bytes, elf: Elf, addresses: range) -> Iterator[tuple[str, list[int]]]:
    """Yield the name and the bytes of each object. Pointers, and words among `addresses`, read as 0."""
    memory = load_address_space(content, elf)
    for address, _ in list_relative_relocations(content):
        memory[address : address + 8] = bytes(8)
    words = np.frombuffer(memory, "<u8", len(memory) // 8)
    words[(words >= addresses.start) & (words < addresses.stop)] = 0
    for start, end, symbol in sorted(set(read_symbols(ElfReader(content), _STT_OBJECT))):
        if end <= len(memory) and end - start <= _MAX_OBJECT_SIZE and not _GENERATED_NAME.search(symbol):
            yield _NUMBER.sub("", symbol), list(memory[start:end])
