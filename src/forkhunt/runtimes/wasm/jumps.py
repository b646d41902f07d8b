"""Resolve the jumps of a dispatch loop at compile time.

Go compiles each function to `loop; block ...; block; local.get PC; br_table`, and each jump to
`i32.const TARGET; local.set PC; br LOOP`. A jump whose target block is still open can branch to it
directly, which saves an indirect jump and a fuel check. See journal/decisions/wasm-runtime.md.

A `dispatch` array holds the fields below. A level counts the blocks that are open, itself included.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.decoder import read_unsigned

_LEVEL: Final = 0
# 0 outside a dispatch loop.
_LOOP_LEVEL: Final = 1
# The deepest level of the dispatch loop that has not ended.
_OPEN_LEVEL: Final = 2
_LOCAL: Final = 3
_TARGET_COUNT: Final = 4
# The level that each br_table entry branches to.
_TARGETS: Final = 5
# Go's block numbers have 16 bits. A larger table is left as it is.
_TARGET_LIMIT: Final = 1 << 16
DISPATCH_SIZE: Final = _TARGETS + _TARGET_LIMIT


@compile_function
def _match_dispatch_loop(dispatch: NDArray[np.int64], section: bytes, offset: int) -> None:
    """Record the loop whose block type is at `offset`, if it is a dispatch loop."""
    table_level = dispatch[_LEVEL]
    while section[offset] == code.EMPTY_BLOCK and section[offset + 1] == code.BLOCK:
        table_level += 1
        offset += 2
    if section[offset] != code.EMPTY_BLOCK or section[offset + 1] != code.LOCAL_GET:
        return
    local_index, offset = read_unsigned(section, offset + 2)
    if section[offset] != code.BR_TABLE:
        return
    target_count, offset = read_unsigned(section, offset + 1)
    if target_count > _TARGET_LIMIT:
        return
    for index in range(target_count):
        label, offset = read_unsigned(section, offset)
        dispatch[_TARGETS + index] = table_level - label
    dispatch[_LOOP_LEVEL] = dispatch[_LEVEL]
    dispatch[_OPEN_LEVEL] = table_level
    dispatch[_LOCAL] = local_index
    dispatch[_TARGET_COUNT] = target_count


@compile_function
def track_blocks(dispatch: NDArray[np.int64], section: bytes, offset: int) -> None:
    """Update `dispatch` for the instruction at `offset`. Call it for every instruction of a body."""
    opcode = section[offset]
    if code.BLOCK <= opcode <= code.IF:
        dispatch[_LEVEL] += 1
        if opcode == code.LOOP and dispatch[_LOOP_LEVEL] == 0:
            _match_dispatch_loop(dispatch, section, offset + 1)
    elif opcode == code.END and dispatch[_LEVEL] > 0:
        if dispatch[_LEVEL] == dispatch[_LOOP_LEVEL]:
            dispatch[_LOOP_LEVEL] = 0
        dispatch[_LEVEL] -= 1
        dispatch[_OPEN_LEVEL] = min(dispatch[_OPEN_LEVEL], dispatch[_LEVEL])


@compile_function
def resolve_jump(dispatch: NDArray[np.int64], section: bytes, offset: int) -> tuple[int, int]:
    """If a forward jump starts at `offset`, return the offset of its `br` and a direct label; else zeros."""
    if dispatch[_LOOP_LEVEL] == 0 or section[offset] != code.I32_CONST:
        return 0, 0
    target, offset = read_unsigned(section, offset + 1)
    is_negative = section[offset - 1] & 0x40
    if is_negative or target >= dispatch[_TARGET_COUNT] or section[offset] != code.LOCAL_SET:
        return 0, 0
    local_index, branch_offset = read_unsigned(section, offset + 1)
    if local_index != dispatch[_LOCAL] or section[branch_offset] != code.BR:
        return 0, 0
    branch_level = dispatch[_LEVEL] - read_unsigned(section, branch_offset + 1)[0]
    target_level = dispatch[_TARGETS + target]
    if branch_level != dispatch[_LOOP_LEVEL] or not branch_level < target_level <= dispatch[_OPEN_LEVEL]:
        return 0, 0
    return branch_offset, dispatch[_LEVEL] - target_level
