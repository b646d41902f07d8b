"""Thread creation and exit, and futexes."""

import contextlib
import errno
from collections import defaultdict
from typing import Final

from forkhunt.runtimes.native.errors import (
    DeniedCallError,
    ExitError,
    LimitError,
    SystemCallError,
)
from forkhunt.runtimes.native.linux.arguments import read_timespec, to_int32
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import PROCESS_ID, Thread, ThreadScheduler, WaitQueue
from forkhunt.runtimes.native.stub import CLIENT_END, FS_BASE, RAX, RSP

_THREAD_LIMIT: Final = 1024
# CLONE_VM | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD
_CLONE_AS_THREAD: Final = 0x10D00
_CLONE_SETTLS: Final = 0x80000
_CLONE_PARENT_SETTID: Final = 0x100000
_CLONE_CHILD_CLEARTID: Final = 0x200000
_CLONE_CHILD_SETTID: Final = 0x1000000
_ARCH_SET_FS, _ARCH_GET_FS = 0x1002, 0x1003

_WAIT, _WAKE, _REQUEUE, _COMPARE_REQUEUE, _WAIT_BITSET, _WAKE_BITSET = 0, 1, 3, 4, 9, 10
_FUTEX_CLOCK_REALTIME: Final = 0x100
_ANY_BITS: Final = 0xFFFFFFFF
_HAS_WAITERS, _OWNER_DIED, _OWNER_MASK = 1 << 31, 1 << 30, (1 << 30) - 1
_ROBUST_LIST_LIMIT: Final = 2048

# A thread that spins on sched_yield until a sleeping one wakes must let time pass.
YIELD_NS: Final = 20_000


class Threads:
    """Thread ids count up from the process id."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._last_id = PROCESS_ID
        self._futexes: defaultdict[int, WaitQueue] = defaultdict(list)

    def sys_clone(
        self, flags: int, stack: int, parent_address: int, child_address: int, tls: int, _: int
    ) -> int:
        if flags & _CLONE_AS_THREAD != _CLONE_AS_THREAD:
            raise DeniedCallError("a new process")
        scheduler, sandbox = self._scheduler, self._sandbox
        if len(scheduler.threads) >= _THREAD_LIMIT:
            raise LimitError(f"exceeded the limit of {_THREAD_LIMIT} threads")
        if flags & _CLONE_SETTLS and not 0 <= tls < CLIENT_END:
            return -errno.EPERM
        self._last_id += 1
        for flag, address in (_CLONE_PARENT_SETTID, parent_address), (_CLONE_CHILD_SETTID, child_address):
            if flags & flag:
                sandbox.write_uint32(address, self._last_id)
        parent_stack = sandbox.registers[RSP]
        sandbox.registers[RAX], sandbox.registers[RSP] = 0, stack
        fs_base = tls if flags & _CLONE_SETTLS else sandbox.words[FS_BASE]
        thread = Thread(scheduler, self._last_id, bytes(sandbox.frame), fs_base)
        thread.name = scheduler.current.name
        thread.settings = scheduler.current.settings
        sandbox.registers[RSP] = parent_stack
        thread.signal_mask = scheduler.current.signal_mask
        thread.clear_id_address = child_address if flags & _CLONE_CHILD_CLEARTID else 0
        scheduler.threads[thread.id] = thread
        scheduler.runnable.append(thread)
        return thread.id

    def sys_exit(self, status: int, *_: int) -> None:
        thread = self._scheduler.threads.pop(self._scheduler.current.id)
        if not self._scheduler.threads:
            self.sys_exit_group(status)
        with contextlib.suppress(SystemCallError):
            self._release_robust_futexes(thread)
        if thread.clear_id_address:
            # musl unmaps a detached thread's stack, with this word in it, before the exit.
            with contextlib.suppress(SystemCallError):
                self._sandbox.write_uint32(thread.clear_id_address, 0)
            self._wake(thread.clear_id_address, 1)

    def _release_robust_futexes(self, thread: Thread) -> None:
        """Tell the waiters for each mutex that `thread` holds that its owner has died."""
        head = thread.robust_list_address
        entry, offset, _ = self._sandbox.read_words(head, 3)
        # The pending entry is set only within a lock or unlock call, in which no thread exits.
        for _ in range(_ROBUST_LIST_LIMIT):
            if (entry := entry & ~1) == head:
                return
            address = entry + offset
            value = self._sandbox.read_uint32(address)
            if value & _OWNER_MASK == thread.id:
                self._sandbox.write_uint32(address, value & _HAS_WAITERS | _OWNER_DIED)
                self._wake(address, 1)
            (entry,) = self._sandbox.read_words(entry, 1)

    def sys_set_robust_list(self, address: int, *_: int) -> int:
        self._scheduler.current.robust_list_address = address
        return 0

    def sys_get_robust_list(self, thread_id: int, address: int, size_address: int, *_: int) -> int:
        thread = self._scheduler.threads.get(to_int32(thread_id) or self._scheduler.current.id)
        if thread is None:
            return -errno.ESRCH
        self._sandbox.write_words(address, thread.robust_list_address)
        self._sandbox.write_words(size_address, 24)
        return 0

    def sys_exit_group(self, status: int, *_: int) -> None:
        raise ExitError(status & 0xFF)

    def sys_set_tid_address(self, address: int, *_: int) -> int:
        self._scheduler.current.clear_id_address = address
        return self._scheduler.current.id

    def sys_gettid(self, *_: int) -> int:
        return self._scheduler.current.id

    def sys_arch_prctl(self, operation: int, address: int, *_: int) -> int:
        if operation == _ARCH_GET_FS:
            self._sandbox.write_words(address, self._sandbox.words[FS_BASE])
        elif operation == _ARCH_SET_FS and 0 <= address < CLIENT_END:
            self._sandbox.words[FS_BASE] = address
        else:
            return -errno.EINVAL
        return 0

    def sys_sched_yield(self, *_: int) -> None:
        self._scheduler.advance_time(YIELD_NS)
        self._scheduler.yield_thread(0)

    def sys_futex(
        self, address: int, operation: int, value: int, timeout: int, _: int, last: int
    ) -> int | None:
        command = operation & 0x7F
        if command in (_WAIT_BITSET, _WAKE_BITSET) and last & _ANY_BITS != _ANY_BITS:
            raise DeniedCallError("a partial bit set")
        if command in (_WAKE, _WAKE_BITSET):
            return self._wake(address, max(1, to_int32(value)))
        if command in (_REQUEUE, _COMPARE_REQUEUE):
            if command == _COMPARE_REQUEUE and self._sandbox.read_uint32(address) != last & 0xFFFFFFFF:
                return -errno.EAGAIN
            # Waiters must tolerate spurious wake-ups, so waking them is a valid way to move them.
            return self._wake(address, to_int32(value) + to_int32(timeout))
        if command not in (_WAIT, _WAIT_BITSET):
            raise DeniedCallError(f"operation {command}")
        if self._sandbox.read_uint32(address) != value & 0xFFFFFFFF:
            return -errno.EAGAIN
        deadline_ns, follows_wall_clock = None, False
        if timeout:
            deadline_ns = read_timespec(self._sandbox, timeout)
            if command == _WAIT:
                deadline_ns += self._scheduler.get_time()
            elif operation & _FUTEX_CLOCK_REALTIME:
                deadline_ns -= self._scheduler.get_wall_offset()
                follows_wall_clock = True
        self._scheduler.block(
            None, (self._futexes[address],), deadline_ns, -errno.ETIMEDOUT, not timeout, follows_wall_clock
        )
        return None

    def _wake(self, address: int, count: int) -> int:
        waiters = self._futexes.get(address, [])[:count]
        for thread in waiters:
            thread.wake(0)
        return len(waiters)
