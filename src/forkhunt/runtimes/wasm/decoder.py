"""Find instruction boundaries in validated code, for the features that the compiler enables."""

from typing import Final

import numba

from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.wasm import templates as code

# The number of integer immediates of each instruction with the 0xFC prefix.
_MISC_IMMEDIATE_COUNTS: Final = (0, 0, 0, 0, 0, 0, 0, 0, 2, 1, 2, 1, 2, 1, 2, 1, 1, 1)


@compile_function
def read_unsigned(section: bytes, offset: int) -> tuple[int, int]:
    """Return the 32-bit LEB128 value at `offset`, and the offset after it."""
    value = 0
    end = skip_integer(section, offset)
    for index in range(end - offset):
        value |= (section[offset + index] & 0x7F) << 7 * index
    return value, end


@compile_function
def skip_integer(section: bytes, offset: int) -> int:
    """Return the offset after the LEB128 value at `offset`."""
    while section[offset] >= 0x80:
        offset += 1
    return offset + 1


@compile_function
def _skip_integers(section: bytes, offset: int, count: int) -> int:
    for _ in range(count):
        offset = skip_integer(section, offset)
    return offset


@compile_function
def _skip_simd_instruction(section: bytes, offset: int) -> int:
    subcode, offset = read_unsigned(section, offset)
    if subcode <= 11 or 84 <= subcode <= 93:  # loads and stores
        offset = _skip_integers(section, offset, 2)
    if subcode in (12, 13):  # v128.const and i8x16.shuffle
        return offset + 16
    has_lane = 21 <= subcode <= 34 or 84 <= subcode <= 91
    return offset + has_lane


@compile_entry(numba.typeof(b""))
def skip_instruction(section: bytes, offset: int) -> int:
    """Return the offset after the instruction at `offset`."""
    opcode = section[offset]
    offset += 1
    if (
        code.LOCAL_GET <= opcode <= code.TABLE_SET
        or code.MEMORY_SIZE <= opcode <= code.I64_CONST
        or code.BLOCK <= opcode <= code.IF
        or opcode in (code.BR, code.BR_IF, code.CALL, code.RETURN_CALL, code.REF_NULL, code.REF_FUNC)
    ):
        return skip_integer(section, offset)
    if code.I32_LOAD <= opcode < code.MEMORY_SIZE or opcode in (
        code.CALL_INDIRECT,
        code.RETURN_CALL_INDIRECT,
    ):
        return _skip_integers(section, offset, 2)
    if opcode in (code.F32_CONST, code.F64_CONST):
        return offset + (4 if opcode == code.F32_CONST else 8)
    if opcode in (code.BR_TABLE, code.TYPED_SELECT):
        count, offset = read_unsigned(section, offset)
        return _skip_integers(section, offset, count + (opcode == code.BR_TABLE))
    if opcode == code.MISC_PREFIX:
        subcode, offset = read_unsigned(section, offset)
        return _skip_integers(section, offset, _MISC_IMMEDIATE_COUNTS[subcode])
    if opcode == code.SIMD_PREFIX:
        return _skip_simd_instruction(section, offset)
    return offset


def list_instructions(section: bytes, start: int, end: int) -> list[int]:
    """Return the offsets of the instructions from `start` to `end`."""
    offsets = []
    while start < end:
        offsets.append(start)
        start = skip_instruction(section, start)
    return offsets
