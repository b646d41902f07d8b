"""Finds the conditional instructions that a release has added, and the code that forces their result."""

from collections.abc import Mapping
from functools import lru_cache
from typing import TYPE_CHECKING, Final, NamedTuple

from forkhunt.model.build import Build
from forkhunt.runtimes.changed_constants import edit_build
from forkhunt.runtimes.constant_pairs import list_unmatched_indexes
from forkhunt.runtimes.native.constants import decode_executable, patch_executable, read_code

if TYPE_CHECKING:
    from iced_x86 import Instruction

_NOP, _SHORT_JUMP, _NEAR_JUMP, _LOAD, _STORE_BYTE = b"\x90", b"\xeb", b"\xe9", b"\x8b", b"\xc6"
_ESCAPE: Final = 0x0F
# Legacy and REX prefixes.
_PREFIXES: Final = bytes([0x26, 0x2E, 0x36, 0x3E, 0x64, 0x65, 0x66, 0x67, 0xF2, 0xF3, *range(0x40, 0x50)])
# The low four bits of these opcodes select the condition, and the lowest one negates it.
_SHORT_JCC, _NEAR_JCC, _SETCC, _CMOVCC = 0x70, 0x80, 0x90, 0x40


class Condition(NamedTuple):
    """A jcc, setcc or cmovcc at the file offset `offset`. The other fields replace it, in the same size."""

    offset: int
    inverted: bytes
    always: bytes
    never: bytes


def create_condition(offset: int, code: bytes) -> Condition | None:
    """Return the condition of the one instruction `code`, or None if it has none."""
    body = code.lstrip(_PREFIXES)
    prefixes, is_escaped = code[: len(code) - len(body)], body[0] == _ESCAPE
    opcode, operands = body[is_escaped], body[is_escaped + 1 :]
    inverted = prefixes + body[:is_escaped] + bytes([opcode ^ 1]) + operands
    kind, skipped = (is_escaped, opcode & 0xF0), _NOP * len(code)
    if kind == (False, _SHORT_JCC):
        return Condition(offset, inverted, prefixes + _SHORT_JUMP + operands, skipped)
    if kind == (True, _NEAR_JCC):
        return Condition(offset, inverted, _NOP + prefixes + _NEAR_JUMP + operands, skipped)
    if kind == (True, _CMOVCC):
        return Condition(offset, inverted, _NOP + prefixes + _LOAD + operands, skipped)
    if kind == (True, _SETCC):
        store = prefixes + _STORE_BYTE + operands
        return Condition(offset, inverted, store + b"\1", store + b"\0")
    return None


def _is_stack_check(instruction: "Instruction") -> bool:
    """Go compares the stack pointer with a field of the goroutine, which is in R14."""
    from iced_x86 import Mnemonic, Register

    return instruction.mnemonic == Mnemonic.CMP and instruction.memory_base == Register.R14


@lru_cache(maxsize=16)
def list_new_conditions(old_build: Build, build: Build) -> list[Condition]:
    """Return the conditions of `build` that `old_build` does not have between the same instructions."""
    indexes = list_unmatched_indexes(read_code(old_build), read_code(build))
    content, _, instructions = decode_executable(build)
    conditions, follows_stack_check = [], False
    for index, (instruction, _) in enumerate(instructions):
        if index in indexes and not (follows_stack_check or instruction.is_invalid):
            conditions.append(create_condition(instruction.ip, content[instruction.ip : instruction.next_ip]))
        follows_stack_check = _is_stack_check(instruction)
    return list(filter(None, conditions))


def patch_build(build: Build, patches: Mapping[int, bytes]) -> Build:
    """Return a cached copy of `build`, with other bytes at some offsets of its executable."""
    return edit_build(build, lambda content: patch_executable(content, patches))
