"""Reads what the loader and the packer need from an ELF file."""

import io
import re
from collections.abc import Container, Iterator
from typing import Final, NamedTuple

import numpy as np
from elftools.common.exceptions import ELFError
from elftools.elf.constants import SH_FLAGS
from elftools.elf.dynamic import DynamicSection
from elftools.elf.elffile import ELFFile
from elftools.elf.sections import NullSection, Section

from forkhunt.model.errors import InputError

ELF_MAGIC: Final = b"\x7fELF"
# ELFCLASS64 at offset 4, ET_EXEC or ET_DYN at offset 16, and EM_X86_64 at offset 18.
_LOADABLE_HEADER: Final = re.compile(ELF_MAGIC + rb"\x02.{11}[\x02\x03]\x00\x3e\x00", re.DOTALL)
# Go's tables are searched in a copy of the address space up to here.
_MAX_DATA_ADDRESS: Final = 1 << 30
_RELOCATION: Final = np.dtype([("address", "<u8"), ("info", "<u8"), ("addend", "<u8")])
_R_X86_64_RELATIVE: Final = 8


class ElfReader(ELFFile):
    """Ignores the reserved section 0, whose header patchelf overwrites in some of Go's executables."""

    def __init__(self, content: bytes) -> None:
        super().__init__(io.BytesIO(content))

    def get_section(self, n: int, type: Container[str] | None = None) -> Section:
        """Return section `n`, which must have one of the types in `type`."""
        if n == 0 and type is None:
            header = self.structs.Elf_Shdr
            return NullSection(header.parse(bytes(header.sizeof())), "", self)
        return super().get_section(n, type)


class Segment(NamedTuple):
    """A PT_LOAD entry. `protection` has the bits of mmap."""

    address: int
    offset: int
    file_size: int
    memory_size: int
    protection: int


class Elf(NamedTuple):
    """`code_ranges` are the (start, end) file offsets of the executable sections."""

    is_relocatable: bool
    entry: int
    header_offset: int
    header_count: int
    segments: list[Segment]
    code_ranges: list[tuple[int, int]]
    interpreter: str | None
    libraries: list[str]
    sonames: list[str]
    rpaths: list[str]
    runpaths: list[str]

    def find_code_offset(self, start: int, end: int) -> int | None:
        """Return the file offset of the addresses from `start` to `end`, if they are in one code section."""
        for address, offset, size, _, _ in self.segments:
            if address <= start < address + size:
                first, last = offset + start - address, offset + end - address
                return first if any(low <= first and last <= high for low, high in self.code_ranges) else None
        return None


def is_loadable(content: bytes) -> bool:
    """Test whether `content` starts as an executable or a shared library for x86-64."""
    return _LOADABLE_HEADER.match(content) is not None


def parse_elf(content: bytes, name: str) -> Elf:
    """Parse an executable or a shared library. `name` is for error messages."""
    try:
        file = ElfReader(content)
        if file["e_machine"] != "EM_X86_64" or file.elfclass != 64:
            raise InputError(f"{name} is for {file['e_machine']}, expected 64-bit EM_X86_64")
        elf = _read_tables(file)
    except (ELFError, ValueError, OverflowError) as error:
        raise InputError(f"{name} is not a valid ELF file: {error}") from error
    if not elf.segments:
        raise InputError(f"{name} has no loadable segments")
    if not elf.code_ranges and any(segment.protection & 4 for segment in elf.segments):
        raise InputError(f"{name} has no section headers, so its instructions cannot be located")
    if any(segment.offset + segment.file_size > len(content) for segment in elf.segments):
        raise InputError(f"{name} is truncated at {len(content)} bytes")
    return elf


def load_address_space(content: bytes, elf: Elf) -> bytearray:
    """Return the address space of the executable at base 0, with its relative relocations applied."""
    segments = [
        segment for segment in elf.segments if segment.address + segment.file_size <= _MAX_DATA_ADDRESS
    ]
    memory = bytearray(max(segment.address + segment.file_size for segment in segments))
    for address, offset, size, _, _ in segments:
        memory[address : address + size] = content[offset : offset + size]
    for address, addend in list_relative_relocations(content):
        memory[address : address + 8] = addend.to_bytes(8, "little")
    return memory


def list_relative_relocations(content: bytes) -> Iterator[tuple[int, int]]:
    """Yield the address and the value, at base 0, of each pointer within the executable."""
    for section in ElfReader(content).iter_sections("SHT_RELA"):
        relocations = np.frombuffer(section.data(), _RELOCATION)
        yield from relocations[relocations["info"] == _R_X86_64_RELATIVE][["address", "addend"]].tolist()


def _read_tables(file: ELFFile) -> Elf:
    sections = list(file.iter_sections())
    tags = [tag for section in sections if isinstance(section, DynamicSection) for tag in section.iter_tags()]
    interpreter = next(file.iter_segments("PT_INTERP"), None)

    def get_strings(attribute: str) -> list[str]:
        return [getattr(tag, attribute) for tag in tags if hasattr(tag, attribute)]

    return Elf(
        is_relocatable=file["e_type"] == "ET_DYN",
        entry=file["e_entry"],
        header_offset=file["e_phoff"],
        header_count=file["e_phnum"],
        segments=[
            Segment(
                entry["p_vaddr"],
                entry["p_offset"],
                entry["p_filesz"],
                entry["p_memsz"],
                # PF_X and PF_R are swapped relative to PROT_EXEC and PROT_READ.
                entry["p_flags"] >> 2 & 1 | entry["p_flags"] & 2 | (entry["p_flags"] & 1) << 2,
            )
            for entry in file.iter_segments("PT_LOAD")
        ],
        code_ranges=[
            (section["sh_offset"], section["sh_offset"] + section["sh_size"])
            for section in sections
            if section["sh_flags"] & SH_FLAGS.SHF_EXECINSTR
        ],
        interpreter=None if interpreter is None else interpreter.data().rstrip(b"\0").decode(),
        libraries=get_strings("needed"),
        sonames=get_strings("soname"),
        rpaths=[path for text in get_strings("rpath") for path in text.split(":")],
        runpaths=[path for text in get_strings("runpath") for path in text.split(":")],
    )
