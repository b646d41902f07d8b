"""A client's threads and clock. All its threads take turns on the sandbox's one kernel thread."""

import errno
from collections.abc import Callable, Mapping, Sequence
from random import Random
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import CLOCK_NS, FS_BASE, WALL_OFFSET_NS

PROCESS_ID: Final = 1000
SECOND_NS: Final = 1_000_000_000
MILLISECOND_NS: Final = 1_000_000

# Each instance draws one mean time slice, in calls. Short slices find races between adjacent calls,
# and long ones let a thread run far ahead of the others.
_MEAN_TIME_SLICES: Final = (3, 12, 50, 200)

# Also the time slice of a thread that runs alone.
MAX_TIME_SLICE: Final = 256
_QUANTILE_COUNT: Final = 1024


def _list_quantiles(mean: int) -> list[int]:
    """Tabulate a geometric distribution without `log`, whose last bit depends on the host's library."""
    quantiles: list[int] = []
    tail = 1.0
    for length in range(MAX_TIME_SLICE):
        tail *= mean / (mean + 1)
        quantiles += [length] * (round((1 - tail) * _QUANTILE_COUNT) - len(quantiles))
    return quantiles + [MAX_TIME_SLICE] * (_QUANTILE_COUNT - len(quantiles))


_TIME_SLICE_TABLES: Final = [_list_quantiles(mean) for mean in _MEAN_TIME_SLICES]

WaitQueue = list["Thread"]
# Attempts a system call, and returns its result, or None if it must block. It is a bound method or a
# `partial`, which a snapshot copies with its arguments and its progress. A closure cannot be copied.
PendingCall = Callable[[], int | None]


class Wait(Struct, frozen=True):
    """A blocked call."""

    attempt: PendingCall | None
    queues: Sequence[WaitQueue]
    deadline_ns: int | None
    timeout_result: int
    is_restartable: bool
    # The deadline is a time of the wall clock, and moves when that jumps.
    follows_wall_clock: bool
    # A transfer that has moved bytes returns their count instead of an error, and never restarts.
    get_transferred_size: Callable[[], int] | None


class Thread:
    """`frame` and `fs_base` are stale while the thread is the scheduler's `current` one."""

    def __init__(self, scheduler: "ThreadScheduler", thread_id: int, frame: bytes, fs_base: int) -> None:
        self.scheduler = scheduler
        self.id = thread_id
        self.frame = frame
        self.fs_base = fs_base
        self.wait: Wait | None = None
        self.is_blocked = False
        # Set by a waker that decides the outcome of `wait`.
        self.result: int | None = None
        self.clear_id_address = 0
        self.robust_list_address = 0
        self.name = b"client"
        # What prctl has set, by option. New threads share the mapping, so it is replaced, never changed.
        self.settings: Mapping[int, int] = {}
        self.cpu_time_ns = 0
        self.signal_mask = 0
        self.pending_signals = 0
        self.alternate_stack = (0, 0)
        # The frames that running signal handlers interrupted, by the address of their ucontext.
        self.interrupted_frames: dict[int, bytes] = {}

    def wake(self, result: int | None = None) -> None:
        """Make a blocked thread runnable. Without a `result`, it attempts its call again."""
        wait = self.wait
        if wait is None or not self.is_blocked:
            return
        self.is_blocked = False
        self.result = result
        for queue in wait.queues:
            queue.remove(self)
        if wait.deadline_ns is not None:
            del self.scheduler.deadlines[self.wake]
        self.scheduler.runnable.append(self)


class _Alarm:
    def __init__(self, deadlines: dict[Callable[[], None], int], callback: Callable[[], None]) -> None:
        self._deadlines, self._callback = deadlines, callback

    def __call__(self) -> None:
        del self._deadlines[self]
        self._callback()


class ThreadScheduler:
    """`deadlines` maps a callback to the time at which it runs. The callback removes its entry."""

    def __init__(self, sandbox: Sandbox, random: Random) -> None:
        self._sandbox = sandbox
        self._words = sandbox.words
        self._random = random.random
        self._time_slices = random.choice(_TIME_SLICE_TABLES)
        self.current = Thread(self, PROCESS_ID, b"", 0)
        self.threads = {PROCESS_ID: self.current}
        self.runnable = [self.current]
        self.deadlines: dict[Callable[[], None], int] = {}
        # The callbacks, other than those of threads, whose deadline is a time of the wall clock.
        self.wall_clock_callbacks: set[Callable[[], None]] = set()
        self._wall_offset_ns = 0
        # Since when the current thread runs without being charged, and the charges of all threads.
        self.run_start_ns = 0
        self.cpu_time_ns = 0

    def charge_cpu_time(self) -> None:
        """Add the time for which the current thread has run to the CPU-time clocks."""
        duration_ns = self._words[CLOCK_NS] - self.run_start_ns
        self.run_start_ns += duration_ns
        self.current.cpu_time_ns += duration_ns
        self.cpu_time_ns += duration_ns

    def follow_wall_clock(self) -> None:
        """Move the deadlines that are on the wall clock, if that has jumped since the last call."""
        if not (jump_ns := self._words[WALL_OFFSET_NS] - self._wall_offset_ns):
            return
        self._wall_offset_ns += jump_ns
        for callback in self.wall_clock_callbacks:
            self.deadlines[callback] -= jump_ns
        for thread in self.threads.values():
            wait = thread.wait
            if wait is not None and wait.follows_wall_clock and wait.deadline_ns is not None:
                thread.wait = replace(wait, deadline_ns=wait.deadline_ns - jump_ns)
                if thread.is_blocked:
                    self.deadlines[thread.wake] -= jump_ns

    def get_time(self) -> int:
        """Return the monotonic clock in nanoseconds."""
        return self._words[CLOCK_NS]

    def get_wall_offset(self) -> int:
        """Return the wall clock minus the monotonic clock."""
        return self._words[WALL_OFFSET_NS]

    def set_clocks(self, monotonic_ns: int, wall_offset_ns: int) -> None:
        """Set the monotonic clock, and the wall clock relative to it."""
        self._words[CLOCK_NS], self._words[WALL_OFFSET_NS] = monotonic_ns, wall_offset_ns

    def call_later(self, delay_ns: int, callback: Callable[[], None]) -> None:
        """Run `callback` once, after `delay_ns`."""
        self.deadlines[_Alarm(self.deadlines, callback)] = self.get_time() + delay_ns

    def has_work(self, horizon_ns: int) -> bool:
        """Test whether a thread is runnable, or a deadline expires up to `horizon_ns`."""
        return bool(self.runnable) or min(self.deadlines.values(), default=horizon_ns + 1) <= horizon_ns

    def advance_time(self, duration_ns: int) -> None:
        """Move both clocks forward."""
        self._words[CLOCK_NS] += duration_ns

    def draw_time_slice(self) -> int:
        """Return how many more calls the current thread makes before it is preempted."""
        return self._time_slices[int(self._random() * _QUANTILE_COUNT)]

    def block(
        self,
        attempt: PendingCall | None,
        queues: Sequence[WaitQueue] = (),
        deadline_ns: int | None = None,
        timeout_result: int = 0,
        is_restartable: bool = False,
        follows_wall_clock: bool = False,
        get_transferred_size: Callable[[], int] | None = None,
    ) -> None:
        """Suspend the current thread until one of `queues` is woken, or until `deadline_ns`."""
        self._suspend(
            self.current,
            Wait(
                attempt,
                queues,
                deadline_ns,
                timeout_result,
                is_restartable,
                follows_wall_clock,
                get_transferred_size,
            ),
        )

    def extend_wait(self, thread: Thread, deadline_ns: int) -> None:
        """Move the deadline of the blocked `thread`."""
        assert thread.wait is not None
        thread.wait = replace(thread.wait, deadline_ns=deadline_ns)
        self.deadlines[thread.wake] = deadline_ns

    def yield_thread(self, result: int) -> None:
        """Let another runnable thread go first. The current call then returns `result`."""
        self.block(None)
        self.current.wake(result)

    def remove_threads(self) -> None:
        """Leave no thread that could run."""
        for thread in self.threads.values():
            thread.wake()
        self.threads.clear()
        self.runnable.clear()

    def _suspend(self, thread: Thread, wait: Wait) -> None:
        thread.wait = wait
        thread.is_blocked = True
        for queue in wait.queues:
            queue.append(thread)
        if wait.deadline_ns is not None:
            self.deadlines[thread.wake] = wait.deadline_ns

    def finish_wait(self, thread: Thread, wait: Wait) -> int | None:
        """Return the result of a woken thread's call, or block it again and return None."""
        result = thread.result
        if result is None and wait.attempt is not None:
            try:
                result = wait.attempt()
            except SystemCallError as error:
                result = -error.code
        if result is None:
            if wait.deadline_ns is not None and wait.deadline_ns <= self._words[CLOCK_NS]:
                result = wait.timeout_result
            elif thread.pending_signals & ~thread.signal_mask:
                result = -errno.EINTR
            else:
                self._suspend(thread, wait)
                return None
        thread.wait = None
        if result < 0 and wait.get_transferred_size is not None:
            return wait.get_transferred_size() or result
        return result

    def expire_deadlines(self) -> None:
        """Run the callbacks that are due."""
        now_ns = self._words[CLOCK_NS]
        for callback in [callback for callback, time_ns in self.deadlines.items() if time_ns <= now_ns]:
            callback()

    def pick_thread(self, horizon_ns: int) -> Thread | None:
        """Take a random runnable thread. If there is none, skip to a deadline up to `horizon_ns`."""
        runnable = self.runnable
        while self.deadlines:
            deadline_ns = min(self.deadlines.values())
            if deadline_ns > self._words[CLOCK_NS]:
                if runnable or deadline_ns > horizon_ns:
                    break
                self._words[CLOCK_NS] = deadline_ns
            self.expire_deadlines()
        return runnable.pop(int(self._random() * len(runnable))) if runnable else None

    def switch_thread(self, thread: Thread) -> None:
        """Swap the registers of the current thread for those of `thread`."""
        frame = self._sandbox.frame
        self.current.frame = bytes(frame)
        self.current.fs_base = self._words[FS_BASE]
        frame[:] = thread.frame
        self._words[FS_BASE] = thread.fs_base
        self.current = thread
