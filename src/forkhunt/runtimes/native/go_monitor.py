"""Lets Go's monitor thread, sysmon, sleep while it has nothing to do (journal/decisions/go-monitor.md).

It wakes every few microseconds of simulated time, to take processors from blocked system calls and to
preempt long computations. Its sleep is extended until a thread blocks outside Go's scheduler or a step is
long. To the program, that is a host on which the thread gets no CPU for a while.
"""

from contextlib import suppress
from typing import Final

from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import PROCESS_ID, SECOND_NS, Thread, ThreadScheduler
from forkhunt.runtimes.native.stub import R14, RAX, RDI, RIP

# The runtime starts it before any other thread, and it first sleeps for 20 microseconds.
_MONITOR_ID: Final = PROCESS_ID + 1
_FIRST_SLEEP: Final = (0, 20_000)
_NANOSLEEP, _FUTEX, _EPOLL_PWAIT = (CALL_NUMBERS[name] for name in ("nanosleep", "futex", "epoll_pwait"))
# It also forces a garbage collection every two minutes, and wakes the scavenger.
_MAX_SLEEP_NS: Final = SECOND_NS
# The monitor must see a call twice before it acts, and its shortest sleep is longer than this.
_SHORT_WAIT_NS: Final = 50_000
# The offset of `m` in Go's `g`. The first field of `m` is `g0`, on whose stack the scheduler runs.
_MACHINE_OFFSET: Final = 0x30


class GoMonitor:
    """Observes the threads of one Go process. `horizon_ns` is the end of the current step."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler) -> None:
        self._sandbox, self._scheduler = sandbox, scheduler
        self.horizon_ns = 0
        # None until the first sleep of the thread `_MONITOR_ID`.
        self._is_monitor: bool | None = None
        # The call and the descriptor with which Go's scheduler waits, from their first uses on its stack.
        self._idle_futex_address = self._poller_number = -1
        # The threads that may hold a processor while they cannot run.
        self._busy_threads: set[Thread] = set()
        self._deferred_thread: Thread | None = None

    def observe_stop(self, thread: Thread) -> None:
        """Take the current `thread`, which has blocked, has exited or was preempted."""
        registers, scheduler = self._sandbox.registers, self._scheduler
        if thread.id == _MONITOR_ID:
            if thread.is_blocked:
                self._observe_monitor(thread)
        elif (
            (thread.is_blocked and self._is_idle_wait(thread, registers))
            or thread in scheduler.runnable
            or thread.id not in scheduler.threads
        ):
            self._busy_threads.discard(thread)
        else:
            self._busy_threads.add(thread)
            self.wake_monitor()

    def _is_idle_wait(self, thread: Thread, registers: memoryview) -> bool:
        number = registers[RAX]
        if number == _FUTEX:
            if self._idle_futex_address < 0 and self._is_on_scheduler_stack():
                self._idle_futex_address = registers[RIP]
            return registers[RIP] == self._idle_futex_address
        if number == _EPOLL_PWAIT:
            if self._poller_number < 0 and self._is_on_scheduler_stack():
                self._poller_number = registers[RDI]
            return registers[RDI] == self._poller_number
        deadline_ns = None if thread.wait is None else thread.wait.deadline_ns
        return deadline_ns is not None and deadline_ns < self._scheduler.get_time() + _SHORT_WAIT_NS

    def _is_on_scheduler_stack(self) -> bool:
        goroutine = self._sandbox.registers[R14]
        with suppress(SystemCallError):
            (machine,) = self._sandbox.read_words(goroutine + _MACHINE_OFFSET, 1)
            return self._sandbox.read_words(machine, 1) == (goroutine,)
        return False

    def _observe_monitor(self, thread: Thread) -> None:
        registers, scheduler = self._sandbox.registers, self._scheduler
        self._deferred_thread = None
        if self._is_monitor is None:
            is_sleep = registers[RAX] == _NANOSLEEP
            self._is_monitor = is_sleep and self._sandbox.read_words(registers[RDI], 2) == _FIRST_SLEEP
        if (
            self._is_monitor
            and registers[RAX] == _NANOSLEEP
            and not self._busy_threads
            and scheduler.get_time() <= self.horizon_ns
        ):
            self._deferred_thread = thread
            scheduler.extend_wait(thread, scheduler.get_time() + _MAX_SLEEP_NS)

    def check_progress(self) -> None:
        """Wake the monitor in a step that has outlasted its millisecond, which can need a preemption."""
        if self._scheduler.get_time() > self.horizon_ns:
            self.wake_monitor()

    def wake_monitor(self) -> None:
        """End a sleep that was extended."""
        if (thread := self._deferred_thread) is not None:
            self._deferred_thread = None
            thread.wake(0)
