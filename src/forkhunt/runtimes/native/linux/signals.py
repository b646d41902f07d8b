"""Signals. The supervisor builds the client's signal frames, so their layout is equal on every host."""

import errno
import signal
import struct
from functools import partial
from typing import Final, NamedTuple

from forkhunt.runtimes.native.errors import ClientError, DeniedCallError, SignalError, SystemCallError
from forkhunt.runtimes.native.linux.arguments import to_int32
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import PROCESS_ID, Thread, ThreadScheduler
from forkhunt.runtimes.native.stub import (
    FLAGS,
    FPU_POINTER_OFFSET,
    RAX,
    RDI,
    RDX,
    REGISTER_COUNT,
    REGISTERS_OFFSET,
    RIP,
    RSI,
    RSP,
    SIGNAL_INFO_OFFSET,
)

_SIGNAL_COUNT: Final = 64
_DEFAULT, _IGNORE = 0, 1
_SA_ONSTACK, _SA_RESTART, _SA_NODEFER, _SA_RESETHAND = 0x08000000, 0x10000000, 0x40000000, 0x80000000
_SS_ONSTACK, _SS_DISABLE = 1, 2
_SI_TKILL: Final = -6
_IGNORED_BY_DEFAULT: Final = (signal.SIGCHLD, signal.SIGCONT, signal.SIGURG, signal.SIGWINCH)
_RED_ZONE_SIZE: Final = 128
_DIRECTION_FLAG: Final = 0x400
_MASK_OFFSET: Final = 296
# The ucontext, the siginfo, then a zeroed FXSAVE area. The real FPU state stays with the supervisor.
_FPU_OFFSET: Final = SIGNAL_INFO_OFFSET + 128
_FRAME_SIZE: Final = _FPU_OFFSET + 512
_REGISTERS: Final = slice(REGISTERS_OFFSET, REGISTERS_OFFSET + 8 * REGISTER_COUNT)
# Bounds the frames of handlers that left through longjmp.
_MAX_INTERRUPTED_FRAMES: Final = 64


class _Action(NamedTuple):
    handler: int = _DEFAULT
    flags: int = 0
    restorer: int = 0
    mask: int = 0


def _get_bit(number: int) -> int:
    # Masks are signed, like every word that `Sandbox` reads and writes.
    return 1 << number - 1 if number < _SIGNAL_COUNT else -(1 << 63)


def _get_lowest_signal(mask: int) -> int:
    return (mask & -mask).bit_length()


def _create_termination(number: int) -> ClientError:
    name = signal.Signals(number).name if number < 32 else f"signal {number}"
    return SignalError(f"terminated by {name}", number)


class Signals:
    """A signal is delivered when its thread next returns from a call."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._actions = [_Action()] * (_SIGNAL_COUNT + 1)

    def sys_rt_sigaction(self, number: int, address: int, old_address: int, *_: int) -> int:
        if not 1 <= number <= _SIGNAL_COUNT or (address and number in (signal.SIGKILL, signal.SIGSTOP)):
            return -errno.EINVAL
        old_action = self._actions[number]
        if address:
            self._actions[number] = _Action(*self._sandbox.read_words(address, 4))
        self._sandbox.write_words(old_address, *old_action)
        return 0

    def sys_rt_sigprocmask(self, operation: int, address: int, old_address: int, *_: int) -> int:
        thread = self._scheduler.current
        old_mask = thread.signal_mask
        if address:
            (mask,) = self._sandbox.read_words(address, 1)
            masks: dict[int, int] = {signal.SIG_BLOCK: old_mask | mask, signal.SIG_UNBLOCK: old_mask & ~mask}
            thread.signal_mask = masks.get(operation, mask) & ~_get_bit(signal.SIGKILL)
        self._sandbox.write_words(old_address, old_mask)
        return 0

    def sys_sigaltstack(self, address: int, old_address: int, *_: int) -> int:
        thread = self._scheduler.current
        old_base, old_size = thread.alternate_stack
        old_flags = _SS_ONSTACK * self._is_on_alternate_stack(thread) if old_size else _SS_DISABLE
        if address:
            base, flags, size = self._sandbox.read_words(address, 3)
            thread.alternate_stack = (0, 0) if flags & _SS_DISABLE else (base, size)
        self._sandbox.write_words(old_address, old_base, old_flags, old_size)
        return 0

    def _is_on_alternate_stack(self, thread: Thread) -> bool:
        base, size = thread.alternate_stack
        return base < self._sandbox.registers[RSP] <= base + size

    def sys_kill(self, process_id: int, number: int, *_: int) -> int:
        if to_int32(process_id) not in (0, PROCESS_ID):
            return -errno.ESRCH
        threads = list(self._scheduler.threads.values())
        is_valid = 1 <= number <= _SIGNAL_COUNT
        willing = [thread for thread in threads if is_valid and not thread.signal_mask & _get_bit(number)]
        return self.sys_tkill((willing or threads)[0].id, number)

    def sys_tgkill(self, process_id: int, thread_id: int, number: int, *_: int) -> int:
        return self.sys_tkill(thread_id, number) if to_int32(process_id) == PROCESS_ID else -errno.ESRCH

    def sys_tkill(self, thread_id: int, number: int, *_: int) -> int:
        thread = self._scheduler.threads.get(to_int32(thread_id))
        if thread is None:
            return -errno.ESRCH
        if not 0 <= number <= _SIGNAL_COUNT:
            return -errno.EINVAL
        if number and not self._is_ignored(number):
            thread.pending_signals |= _get_bit(number)
            thread.wake()
        return 0

    def _is_ignored(self, number: int) -> bool:
        handler = self._actions[number].handler
        return handler == _IGNORE or (handler == _DEFAULT and number in _IGNORED_BY_DEFAULT)

    def sys_pause(self, *_: int) -> None:
        self._scheduler.block(None)

    def sys_rt_sigtimedwait(self, address: int, info_address: int, timeout: int, *_: int) -> int | None:
        if timeout:
            raise DeniedCallError("a timeout")
        (mask,) = self._sandbox.read_words(address, 1)
        attempt = partial(self._accept_signal, self._scheduler.current, mask, info_address)
        if (number := attempt()) is None:
            self._scheduler.block(attempt)
        return number

    def _accept_signal(self, thread: Thread, mask: int, info_address: int) -> int | None:
        if not (number := _get_lowest_signal(thread.pending_signals & mask)):
            return None
        thread.pending_signals &= ~_get_bit(number)
        self._sandbox.write_words(info_address, number, _SI_TKILL, PROCESS_ID)
        return number

    def restarts_calls(self, thread: Thread) -> bool:
        """Return whether the signal that `thread` gets next has SA_RESTART."""
        number = _get_lowest_signal(thread.pending_signals & ~thread.signal_mask)
        return bool(self._actions[number].flags & _SA_RESTART)

    def deliver_pending(self, thread: Thread) -> None:
        """Enter the handler of each pending signal that the current `thread` does not block."""
        while number := _get_lowest_signal(thread.pending_signals & ~thread.signal_mask):
            thread.pending_signals &= ~_get_bit(number)
            if not self._is_ignored(number):
                self._enter_handler(thread, number, _SI_TKILL, PROCESS_ID)

    def deliver_fault(self, thread: Thread) -> None:
        """Pass on the processor fault that stopped the current `thread`."""
        number, code, address = struct.unpack_from("<i4xi4xq", self._sandbox.frame, SIGNAL_INFO_OFFSET)
        number = min(max(number, 1), _SIGNAL_COUNT)
        if thread.signal_mask & _get_bit(number) or self._is_ignored(number):
            raise _create_termination(number)
        self._enter_handler(thread, number, code, address)

    def _enter_handler(self, thread: Thread, number: int, code: int, detail: int) -> None:
        action = self._actions[number]
        if action.handler == _DEFAULT:
            raise _create_termination(number)
        sandbox, registers = self._sandbox, self._sandbox.registers
        base, size = thread.alternate_stack
        switches_stack = size and action.flags & _SA_ONSTACK and not self._is_on_alternate_stack(thread)
        top = base + size if switches_stack else registers[RSP] - _RED_ZONE_SIZE
        address = top - _FRAME_SIZE & -64
        frame = bytearray(_FRAME_SIZE)
        frame[_REGISTERS] = sandbox.frame[_REGISTERS]
        struct.pack_into("<3q", frame, 16, base, 0, size)
        struct.pack_into("<q", frame, FPU_POINTER_OFFSET, address + _FPU_OFFSET)
        struct.pack_into("<qi4xi4xq", frame, _MASK_OFFSET, thread.signal_mask, number, code, detail)
        sandbox.flush_host_calls()
        try:
            sandbox.write(address - 8, struct.pack("<q", action.restorer) + frame)
        except SystemCallError:
            raise _create_termination(signal.SIGSEGV) from None

        if len(thread.interrupted_frames) == _MAX_INTERRUPTED_FRAMES:
            del thread.interrupted_frames[next(iter(thread.interrupted_frames))]
        thread.interrupted_frames[address] = bytes(sandbox.frame)
        thread.signal_mask |= action.mask | (0 if action.flags & _SA_NODEFER else _get_bit(number))
        if action.flags & _SA_RESETHAND:
            self._actions[number] = _Action()
        registers[RDI], registers[RSI], registers[RDX] = number, address + SIGNAL_INFO_OFFSET, address
        registers[RIP], registers[RSP], registers[RAX] = action.handler, address - 8, 0
        registers[FLAGS] &= ~_DIRECTION_FLAG

    def sys_rt_sigreturn(self, *_: int) -> int:
        sandbox, thread = self._sandbox, self._scheduler.current
        address = sandbox.registers[RSP]
        if address not in thread.interrupted_frames:
            raise _create_termination(signal.SIGSEGV)
        sandbox.frame[:] = thread.interrupted_frames.pop(address)
        # The handler may have edited these: that is how Go preempts and panics.
        sandbox.frame[_REGISTERS] = sandbox.read(address + REGISTERS_OFFSET, 8 * REGISTER_COUNT)
        (thread.signal_mask,) = sandbox.read_words(address + _MASK_OFFSET, 1)
        return sandbox.registers[RAX]
