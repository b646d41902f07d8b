"""Finds threads that spin without a system call or `pause` (journal/decisions/spin-loops.md).

Only one thread runs at a time, so a loop that waits for another thread's store would never end. A thread
that makes no call is therefore interrupted and single-stepped. If its registers and memory repeat, it is
stepped to the least state of that cycle and parked. The host decides when the interrupt arrives, but not the
result: a cycle lasts until it is found, and stepping through any other code changes nothing.
"""

import signal
import struct
from functools import cache
from typing import TYPE_CHECKING, Final, NamedTuple

from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import Thread

if TYPE_CHECKING:
    from iced_x86 import Instruction

# In instructions. A longer cycle is not found on any host.
MAX_CYCLE_LENGTH: Final = 2048
# The CPU time without a call after which the first probe starts, and after which a probe has its full length.
# Earlier probes are shorter in proportion, which bounds their share of a long computation.
_FIRST_PROBE_S: Final = 0.005
_FULL_PROBE_S: Final = 1.0
TRAP_FLAG: Final = 0x100
# Processors differ in whether a trap within a string instruction sets it.
_RESUME_FLAG: Final = 0x10000
_WORD_SIZE: Final = 8
# The x87 and XMM registers in an FXSAVE area.
_FPU_REGISTERS_SIZE: Final = 416
_ADDRESS_MASK: Final = (1 << 64) - 1


class SpinLoop(NamedTuple):
    """A parked thread. `words` has the memory that its loop accesses, by address."""

    thread: Thread
    words: dict[int, bytes]


class _State(NamedTuple):
    """Ordered by the fields that are equal on every host first: processors differ in undefined flags."""

    address: int
    registers: list[int]
    operands: list[bytes]
    fpu_registers: bytes
    flags: int


class _NotTraceableError(Exception):
    """The next instruction traps, would reveal the trap flag, or has operands that cannot be read."""


@cache
def _get_register_indexes() -> dict[int, int]:
    """Return the index in `Sandbox.registers` for each 64-bit general register of iced-x86."""
    from iced_x86 import Register

    return {getattr(Register, name.upper()): index for index, name in enumerate(stub.REGISTER_NAMES[:16])}


def is_traceable(instruction: "Instruction") -> bool:
    """Test whether a single step of `instruction` ends after it, and does not reveal the trap flag."""
    from iced_x86 import FlowControl, Mnemonic, OpKind

    if instruction.flow_control in (FlowControl.INTERRUPT, FlowControl.EXCEPTION):
        return False
    if instruction.mnemonic in (Mnemonic.BT, Mnemonic.BTC, Mnemonic.BTR, Mnemonic.BTS):
        # A bit index in a register can address memory beyond the operand.
        return instruction.op0_kind != OpKind.MEMORY or instruction.op1_kind != OpKind.REGISTER
    return instruction.mnemonic not in (
        *(Mnemonic.SYSCALL, Mnemonic.SYSENTER, Mnemonic.WRFSBASE, Mnemonic.WRGSBASE),
        *(Mnemonic.PUSHF, Mnemonic.PUSHFQ, Mnemonic.POPF, Mnemonic.POPFQ, Mnemonic.IRETQ),
    )


def step_instruction(sandbox: Sandbox) -> None:
    """Run a process whose trap flag is set until its instruction has ended or faulted."""
    sandbox.resume()
    # An interrupt that was sent earlier can arrive before the instruction.
    while sandbox.frame[stub.SIGNAL_INFO_OFFSET] == stub.INTERRUPT_SIGNAL:
        sandbox.resume()


class SpinDetector:
    """`known_addresses` has the code of earlier cycles of this build. It only makes a probe start earlier."""

    def __init__(self, sandbox: Sandbox, known_addresses: set[int]) -> None:
        self._sandbox, self._known_addresses = sandbox, known_addresses
        # Every call advances the simulated clock, so its value identifies a period without calls.
        self._clock_ns = -1
        self._start_s = self._next_probe_s = 0.0

    def request_probe(self) -> None:
        """Interrupt the running process, if it has used enough CPU time since its last call."""
        sandbox = self._sandbox
        clock_ns, cpu_s = sandbox.words[stub.CLOCK_NS], sandbox.read_client_cpu_time()
        if clock_ns != self._clock_ns:
            self._clock_ns, self._start_s, self._next_probe_s = clock_ns, cpu_s, cpu_s + _FIRST_PROBE_S
        elif cpu_s >= self._next_probe_s:
            sandbox.interrupt()

    def probe(self) -> dict[int, bytes] | None:
        """Step the interrupted thread. If it spins, return the `words` of its loop.

        Otherwise the frame has either a fault of the thread, or `INTERRUPT_SIGNAL`.
        """
        sandbox, registers = self._sandbox, self._sandbox.registers
        # An interrupt can arrive late, after the next call.
        if sandbox.words[stub.CLOCK_NS] != self._clock_ns or registers[stub.FLAGS] & TRAP_FLAG:
            return None
        elapsed_s = min(sandbox.read_client_cpu_time() - self._start_s, _FULL_PROBE_S)
        share = 1 if registers[stub.RIP] in self._known_addresses else elapsed_s / _FULL_PROBE_S
        registers[stub.FLAGS] |= TRAP_FLAG
        try:
            return self._stop_in_cycle(int(share * MAX_CYCLE_LENGTH))
        except _NotTraceableError:
            return None
        finally:
            registers[stub.FLAGS] &= ~TRAP_FLAG
            self._next_probe_s = sandbox.read_client_cpu_time() + elapsed_s

    def read_period_seconds(self) -> float:
        """Return the CPU time that the interrupted thread has used since its last call."""
        is_current = self._sandbox.words[stub.CLOCK_NS] == self._clock_ns
        return self._sandbox.read_client_cpu_time() - self._start_s if is_current else 0.0

    def is_released(self, loop: SpinLoop) -> bool:
        """Test whether the parked thread could now leave its loop."""
        thread = loop.thread
        return bool(thread.pending_signals & ~thread.signal_mask) or not self._is_unchanged(loop.words)

    def _stop_in_cycle(self, max_length: int) -> dict[int, bytes] | None:
        words: dict[int, bytes] = {}
        states = [self._read_state(words)]
        while len(states) <= max_length:
            self._step()
            state = self._read_state(words)
            if state == states[0] and self._is_unchanged(words):
                least = min(states)
                starts = (index for index, other in enumerate(states) if other == least)
                for _ in range(min(starts, key=lambda index: states[index:] + states[:index])):
                    self._step()
                self._sandbox.registers[stub.FLAGS] &= ~_RESUME_FLAG
                self._known_addresses.update(other.address for other in states)
                return {address: self._sandbox.read_unchecked(address, _WORD_SIZE) for address in words}
            states.append(state)
        return None

    def _step(self) -> None:
        frame = self._sandbox.frame
        step_instruction(self._sandbox)
        if frame[stub.SIGNAL_INFO_OFFSET] != signal.SIGTRAP:
            raise _NotTraceableError
        frame[stub.SIGNAL_INFO_OFFSET] = stub.INTERRUPT_SIGNAL

    def _is_unchanged(self, words: dict[int, bytes]) -> bool:
        try:
            return all(self._sandbox.read(address, _WORD_SIZE) == word for address, word in words.items())
        except SystemCallError:
            return False

    def _read_state(self, words: dict[int, bytes]) -> _State:
        """Return the state before the next instruction, and add its operands to `words` if they are new."""
        sandbox = self._sandbox
        *registers, address, flags = sandbox.registers.tolist()
        try:
            operands = {
                word_address: sandbox.read(word_address, _WORD_SIZE)
                for start, size in self._list_operands(address, registers)
                for word_address in range(start & -_WORD_SIZE, start + size, _WORD_SIZE)
            }
        except SystemCallError:
            raise _NotTraceableError from None
        for word_address, word in operands.items():
            words.setdefault(word_address, word)
        fpu_offset = struct.unpack_from("<q", sandbox.frame, stub.FPU_POINTER_OFFSET)[0] - stub.SHARED_ADDRESS
        fpu_registers = sandbox.shared[fpu_offset : fpu_offset + _FPU_REGISTERS_SIZE]
        return _State(address, registers, list(operands.values()), fpu_registers, flags & ~_RESUME_FLAG)

    def _list_operands(self, address: int, registers: list[int]) -> list[tuple[int, int]]:
        """Return the address and size of each memory operand of the instruction at `address`."""
        from iced_x86 import Decoder, InstructionInfoFactory, MemorySizeExt, OpAccess, Register

        instruction = Decoder(64, self._sandbox.read_code(), ip=address & _ADDRESS_MASK).decode()
        if address < stub.CLIENT_START or not is_traceable(instruction):
            raise _NotTraceableError
        values = {register: registers[index] for register, index in _get_register_indexes().items()}
        values[Register.NONE] = 0
        operands: list[tuple[int, int]] = []
        for used in InstructionInfoFactory().info(instruction).used_memory():
            if used.access == OpAccess.NO_MEM_ACCESS:
                continue
            # A string instruction with `rep` has no size of its own, and traps after each element.
            size = MemorySizeExt.size(used.memory_size) or MemorySizeExt.size(instruction.memory_size)
            if not size or used.base not in values or used.index not in values or used.segment == Register.GS:
                raise _NotTraceableError
            start = values[used.base] + values[used.index] * used.scale + used.displacement
            if used.segment == Register.FS:
                start += self._sandbox.words[stub.FS_BASE]
            operands.append((start & _ADDRESS_MASK, size))
        return operands
