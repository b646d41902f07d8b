"""Where a suspension can matter: the functions of a daemon's own modules, and their shared accesses."""

import re
from typing import TYPE_CHECKING, Final, NamedTuple

from forkhunt.runtimes.debug_info.source_map import Function
from forkhunt.runtimes.native.functions import FunctionTable

if TYPE_CHECKING:
    from iced_x86 import Instruction

# Callees that lock, signal, wait or do I/O, in Go, Rust and C.
_SYNCHRONIZING_NAME: Final = re.compile(
    r"(internal/)?sync[./]|runtime\.(chansend|chanrecv|closechan|select)|(os|syscall)\."
    r"|.*(::sync::|::fs::|parking_lot|crossbeam)|_*(pthread|sem|mtx|cnd)_"
)
# Only contention reaches these.
_SLOW_PATH_NAME: Final = re.compile(r"[sS]low|Sem[ar]|contended")


class Sites(NamedTuple):
    """Indexes of instructions, as in a `Suspend` rule. `accesses` use memory outside of the stack."""

    synchronizations: list[int]
    accesses: list[int]


def _is_shared_access(instruction: "Instruction") -> bool:
    from iced_x86 import Mnemonic, OpKind, Register

    has_operand = any(instruction.op_kind(index) == OpKind.MEMORY for index in range(instruction.op_count))
    is_access = has_operand and instruction.mnemonic not in (Mnemonic.LEA, Mnemonic.NOP)
    return is_access and instruction.memory_base not in (Register.RSP, Register.RBP)


def _is_synchronization(instruction: "Instruction", table: FunctionTable) -> bool:
    from iced_x86 import Mnemonic

    if instruction.is_call_near:
        name = table.find_name(instruction.near_branch_target)
        return bool(_SYNCHRONIZING_NAME.match(name)) and not _SLOW_PATH_NAME.search(name)
    return instruction.has_lock_prefix or (
        instruction.mnemonic == Mnemonic.XCHG and _is_shared_access(instruction)
    )


def find_sites(function: Function, table: FunctionTable) -> Sites:
    """Return the sites of `function`. Without data races, only the order of its synchronizations matters."""
    body = list(enumerate(table.decode_body(function)))
    return Sites(
        [index for index, instruction in body if _is_synchronization(instruction, table)],
        [index for index, instruction in body if _is_shared_access(instruction)],
    )
