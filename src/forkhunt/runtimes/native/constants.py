"""Reads and replaces the immediate operands in a native build's executable."""

import io
import zipfile
from array import array
from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import TYPE_CHECKING

from forkhunt.files.build_settings import split_build
from forkhunt.files.native.archive import EXECUTABLE_PATH, unpack_build
from forkhunt.files.native.elf import Elf, parse_elf
from forkhunt.model.build import Build
from forkhunt.runtimes.constant_pairs import Code, Constant

if TYPE_CHECKING:
    from iced_x86 import ConstantOffsets, Instruction

# An instruction, and the position of its immediate operand if it has one.
Decoded = tuple["Instruction", "ConstantOffsets | None"]


def decode_executable(build: Build) -> tuple[bytes, Elf, Iterator[Decoded]]:
    """Return the executable of `build`, and the instructions of `read_code`, whose `ip` is a file offset."""
    from iced_x86 import Decoder, Mnemonic, OpKind

    immediate_kinds = {value for key, value in vars(OpKind).items() if key.startswith("IMMEDIATE")}
    # Without an immediate, these depend on register allocation and alignment.
    ignored_mnemonics = {Mnemonic.MOV, Mnemonic.NOP, Mnemonic.INT3}
    name = f"build {build.path}"
    content = bytes(unpack_build(split_build(build)[0], name)[EXECUTABLE_PATH])
    elf = parse_elf(content, name)

    def decode_instructions() -> Iterator[Decoded]:
        for start, end in elf.code_ranges:
            for instruction in (decoder := Decoder(64, content[start:end], ip=start)):
                if not immediate_kinds.isdisjoint((instruction.op1_kind, instruction.op2_kind)):
                    yield instruction, decoder.get_constant_offsets(instruction)
                elif instruction.mnemonic not in ignored_mnemonics:
                    yield instruction, None

    return content, elf, decode_instructions()


@lru_cache(maxsize=2)
def read_code(build: Build) -> Code:
    """Return the code of `build`, without addresses and frame sizes. Offsets are in its executable."""
    from iced_x86 import Register

    content, elf, instructions = decode_executable(build)
    first, last = elf.segments[0], elf.segments[-1]
    addresses = range(0) if elf.is_relocatable else range(first.address, last.address + last.memory_size)
    opcodes = array("H")
    constants: list[Constant] = []
    for instruction, offsets in instructions:
        if offsets and instruction.op0_register != Register.RSP:
            offset, size = instruction.ip + offsets.immediate_offset, offsets.immediate_size
            value = int.from_bytes(content[offset : offset + size], "little", signed=True)
            if size and value not in addresses:
                constants.append(Constant(len(opcodes), value, offset, size))
        opcodes.append(instruction.mnemonic)
    return Code(opcodes, constants)


def replace_constants(content: bytes, values: Mapping[Constant, int]) -> bytes:
    """Return the build `content` with other `values` for some constants. One that does not fit stays."""
    patches = {
        offset: value.to_bytes(size, "little", signed=True)
        for (_, _, offset, size), value in values.items()
        if -(1 << 8 * size - 1) <= value < 1 << 8 * size - 1
    }
    return patch_executable(content, patches)


def patch_executable(content: bytes, patches: Mapping[int, bytes]) -> bytes:
    """Return the build `content`, with other bytes at some offsets of its executable."""
    files = unpack_build(content, "the build")
    executable = bytearray(files[EXECUTABLE_PATH])
    for offset, patch in patches.items():
        executable[offset : offset + len(patch)] = patch
    with zipfile.ZipFile(output := io.BytesIO(), "w") as archive:
        for path, data in (files | {EXECUTABLE_PATH: bytes(executable)}).items():
            archive.writestr(zipfile.ZipInfo(path.lstrip("/")), data, zipfile.ZIP_DEFLATED, 1)
    return output.getvalue()
