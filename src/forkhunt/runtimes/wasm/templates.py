"""The instruction sequences that the rewriter injects into function bodies.

A template is a sequence of bytes and holes. A hole is replaced by the current value of an operand.
"""

from typing import Final

import numpy as np

from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.binary import I32, I64, encode_integer

UNREACHABLE: Final = 0x00
NOP: Final = 0x01
BLOCK: Final = 0x02
LOOP: Final = 0x03
IF: Final = 0x04
ELSE: Final = 0x05
END: Final = 0x0B
BR: Final = 0x0C
BR_IF: Final = 0x0D
BR_TABLE: Final = 0x0E
CALL: Final = 0x10
CALL_INDIRECT: Final = 0x11
RETURN_CALL: Final = 0x12
RETURN_CALL_INDIRECT: Final = 0x13
DROP: Final = 0x1A
SELECT: Final = 0x1B
TYPED_SELECT: Final = 0x1C
LOCAL_GET: Final = 0x20
LOCAL_SET: Final = 0x21
LOCAL_TEE: Final = 0x22
GLOBAL_GET: Final = 0x23
GLOBAL_SET: Final = 0x24
TABLE_SET: Final = 0x26
I32_LOAD: Final = 0x28
I32_STORE: Final = 0x36
I32_STORE8: Final = 0x3A
MEMORY_SIZE: Final = 0x3F
MEMORY_GROW: Final = 0x40
I32_CONST: Final = 0x41
I64_CONST: Final = 0x42
F32_CONST: Final = 0x43
F64_CONST: Final = 0x44
I32_EQZ: Final = 0x45
I32_EQ: Final = 0x46
I32_LT_S: Final = 0x48
I32_GT_U: Final = 0x4B
I64_EQZ: Final = 0x50
I64_EQ: Final = 0x51
I64_GE_U: Final = 0x5A
I32_ADD: Final = 0x6A
I32_SUB: Final = 0x6B
I32_MUL: Final = 0x6C
I32_SHR_U: Final = 0x76
I64_ADD: Final = 0x7C
I32_WRAP: Final = 0xA7
I64_EXTEND_S: Final = 0xAC
I64_EXTEND_U: Final = 0xAD
REF_NULL: Final = 0xD0
REF_FUNC: Final = 0xD2
MISC_PREFIX: Final = 0xFC
SIMD_PREFIX: Final = 0xFD
EMPTY_BLOCK: Final = 0x40
# The start of a memory argument: alignment 1, with an explicit index of the control memory.
IN_CONTROL_MEMORY: Final = (0x40, 1)

# Indexes of operands.
STACK_GLOBAL: Final = 0
GROW_TYPE: Final = 1
GROW_TABLE: Final = 2
FRAME_SIZE: Final = 3
# The locals that are added to a function: the stack that remains, and a bulk instruction's operands.
STACK_LOCAL: Final = 4
ADDED_LOCAL_COUNT: Final = 4
OPERAND_COUNT: Final = STACK_LOCAL + ADDED_LOCAL_COUNT

HOLE: Final = 0x100
_STACK, _TARGET, _SOURCE, _LENGTH = (HOLE + STACK_LOCAL + index for index in range(ADDED_LOCAL_COUNT))

_parts: list[tuple[int, ...]] = []


def _define_template(*parts: int) -> int:
    _parts.append(parts)
    return len(_parts) - 1


_LOAD_MEMORY_SIZE: Final = (I32_CONST, 0, I32_LOAD, *IN_CONTROL_MEMORY, *encode_integer(layout.MEMORY_SIZE))


def _check_range(start_local: int) -> tuple[int, ...]:
    # wasmtime's bulk operations run as host code, where a protected page would be fatal. A sum that wraps
    # is past the whole reservation, which wasmtime checks. The load at address -1 raises the proper trap.
    return (
        *(LOCAL_GET, start_local, LOCAL_GET, _LENGTH, I32_ADD, *_LOAD_MEMORY_SIZE, I32_GT_U),
        *(IF, EMPTY_BLOCK, I32_CONST, 0x7F, I32_LOAD, 0, 0, UNREACHABLE, END),
    )


DECLARE_LOCALS: Final = _define_template(ADDED_LOCAL_COUNT, I32)
# The global holds the stack that remains for a callee. Setting it before each call, instead of restoring
# it at each exit, leaves the function's control flow as it is.
ENTER_FRAME: Final = _define_template(
    *(GLOBAL_GET, HOLE + STACK_GLOBAL, I32_CONST, HOLE + FRAME_SIZE, I32_SUB, LOCAL_TEE, _STACK),
    *(I32_CONST, 0, I32_LT_S, IF, EMPTY_BLOCK, I32_CONST, 0, I32_CONST, layout.STACK_EXHAUSTED),
    *(I32_STORE8, *IN_CONTROL_MEMORY, *encode_integer(layout.FAILURE), UNREACHABLE, END),
)
BEFORE_CALL: Final = _define_template(LOCAL_GET, _STACK, GLOBAL_SET, HOLE + STACK_GLOBAL)
BEFORE_TAIL_CALL: Final = _define_template(
    LOCAL_GET, _STACK, I32_CONST, HOLE + FRAME_SIZE, I32_ADD, GLOBAL_SET, HOLE + STACK_GLOBAL
)
GET_PAGE_COUNT: Final = _define_template(*_LOAD_MEMORY_SIZE, I32_CONST, 16, I32_SHR_U)
GROW_MEMORY: Final = _define_template(I32_CONST, 0, CALL_INDIRECT, HOLE + GROW_TYPE, HOLE + GROW_TABLE)
CHECK_TARGET: Final = _define_template(
    *(LOCAL_SET, _LENGTH, LOCAL_SET, _SOURCE, LOCAL_TEE, _TARGET, LOCAL_GET, _SOURCE, LOCAL_GET, _LENGTH),
    *_check_range(_TARGET),
)
CHECK_SOURCE: Final = _define_template(*_check_range(_SOURCE))
# Compiles to nothing, but costs fuel in each block of client code. Stored scenarios depend on that cost.
CHARGE_BLOCK: Final = _define_template(*(I32_CONST, 0, DROP) * 3)
# Three i32 and three i64 locals for inserted code, after the ADDED_LOCAL_COUNT others.
DECLARE_SCRATCH_LOCALS: Final = _define_template(3, I32, 3, I64)

PARTS: Final = np.array([part for parts in _parts for part in parts], np.int64)
PART_STARTS: Final = np.cumsum([0, *map(len, _parts)])
