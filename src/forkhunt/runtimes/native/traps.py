"""Tells a trap at a replaced instruction from a fault of the program."""

import mmap
import signal
from typing import Final

from forkhunt.runtimes.native.errors import MissingInstructionError
from forkhunt.runtimes.native.processor import CPUID_CODE, Trap, get_missing_instruction
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import RIP, SIGNAL_INFO_OFFSET

_TRAPS: Final = {bytes([trap]): trap for trap in Trap}


def _is_at_trapped_cpuid(sandbox: Sandbox) -> bool:
    address, size = sandbox.registers[RIP], len(CPUID_CODE)
    return sandbox.pages.has_any(address, size, mmap.PROT_EXEC) and sandbox.read_code(size) == CPUID_CODE


def take_trap(sandbox: Sandbox, build_name: str) -> Trap | None:
    """Move past the replaced instruction at which `sandbox` stopped, and return it. None means a fault."""
    registers, signal_number = sandbox.registers, sandbox.frame[SIGNAL_INFO_OFFSET]
    if signal_number == signal.SIGTRAP and (trap := _TRAPS.get(sandbox.read_code(1))) is not None:
        registers[RIP] += 1
        return trap
    if signal_number == signal.SIGSEGV and _is_at_trapped_cpuid(sandbox):
        registers[RIP] += len(CPUID_CODE)
        return Trap.CPUID
    if signal_number == signal.SIGILL and (name := get_missing_instruction(sandbox.read_code())):
        raise MissingInstructionError(
            f"{build_name} ran the instruction {name}, which this processor lacks; build it for x86-64-v2"
        )
    return None
