"""Clocks, sleeps, and the counters that descriptors expose: timerfd and eventfd."""

import errno
import os
from functools import partial
from select import POLLIN, POLLOUT
from typing import Final

from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.arguments import read_timespec, to_int32
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable, FileDescription, get_creation_flags
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import SECOND_NS, ThreadScheduler
from forkhunt.runtimes.native.stub import CLOCK_COUNT, WALL_CLOCK_MASK

_ABSOLUTE_TIME: Final = 1
_PROCESS_CPU_CLOCK, _THREAD_CPU_CLOCK = 2, 3
# CLOCK_TAI equals the wall clock, as on a host that has not been told the offset.
_TAI_CLOCK: Final = 11
# In the negative ids of clock_getcpuclockid and pthread_getcpuclockid, above which is the inverted owner.
_PER_THREAD_BIT: Final = 4
_CLOCK_TICKS_PER_SECOND: Final = 100
# Linux's default. It also bounds how often a thread that sleeps in a loop runs.
_TIMER_SLACK_NS: Final = 50_000


def _is_wall_clock(clock: int) -> bool:
    clock = to_int32(clock)
    return clock == _TAI_CLOCK or (0 <= clock < CLOCK_COUNT and bool(WALL_CLOCK_MASK >> clock & 1))


class _Counter(FileDescription):
    """Readable while `count` is above zero."""

    def __init__(self, flags: int, count: int, is_semaphore: bool = False) -> None:
        super().__init__(get_creation_flags(flags))
        self.count = count
        self._is_semaphore = is_semaphore

    def get_events(self) -> int:
        return POLLIN if self.count else 0

    def read(self, size: int) -> bytes | None:
        if size < 8:
            raise SystemCallError(errno.EINVAL)
        if not self.count:
            return None
        value = 1 if self._is_semaphore else self.count
        self.count -= value
        return value.to_bytes(8, "little")


class _EventCounter(_Counter):
    def get_events(self) -> int:
        return super().get_events() | POLLOUT

    def write(self, data: bytes) -> int:
        count = self.count + int.from_bytes(data, "little")
        if len(data) != 8 or count >= (1 << 64) - 1:
            raise SystemCallError(errno.EINVAL)
        self.count = count
        self.notify()
        return 8


class _Timer(_Counter):
    def __init__(self, scheduler: ThreadScheduler, clock: int, flags: int) -> None:
        super().__init__(flags, 0)
        self._scheduler = scheduler
        self.clock = clock
        self.interval_ns = 0

    def get_remaining_time(self) -> int:
        deadline_ns = self._scheduler.deadlines.get(self._expire)
        return 0 if deadline_ns is None else max(1, deadline_ns - self._scheduler.get_time())

    def start(self, deadline_ns: int, follows_wall_clock: bool) -> None:
        self._scheduler.deadlines[self._expire] = deadline_ns
        if follows_wall_clock:
            self._scheduler.wall_clock_callbacks.add(self._expire)

    def close(self) -> None:
        self.count = 0
        self._scheduler.deadlines.pop(self._expire, None)
        self._scheduler.wall_clock_callbacks.discard(self._expire)

    def _expire(self) -> None:
        deadline_ns = self._scheduler.deadlines.pop(self._expire)
        expiry_count = 1
        if self.interval_ns:
            expiry_count += (self._scheduler.get_time() - deadline_ns) // self.interval_ns
            self._scheduler.deadlines[self._expire] = deadline_ns + max(
                expiry_count * self.interval_ns, _TIMER_SLACK_NS
            )
        else:
            self._scheduler.wall_clock_callbacks.discard(self._expire)
        self.count += expiry_count
        self.notify()


class Clocks:
    """CPU time is the simulated time that passes while a thread runs."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler, descriptors: DescriptorTable) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._descriptors = descriptors

    def _read_clock(self, clock: int) -> int:
        clock = to_int32(clock)
        scheduler = self._scheduler
        if _is_wall_clock(clock):
            return scheduler.get_time() + scheduler.get_wall_offset()
        if clock >= 0 and clock not in (_PROCESS_CPU_CLOCK, _THREAD_CPU_CLOCK):
            if clock >= CLOCK_COUNT:
                raise SystemCallError(errno.EINVAL)
            return scheduler.get_time()
        scheduler.charge_cpu_time()
        if clock == _PROCESS_CPU_CLOCK or (clock < 0 and not clock & _PER_THREAD_BIT):
            return scheduler.cpu_time_ns
        thread = scheduler.threads.get(max(0, ~(clock >> 3)) or scheduler.current.id)
        if thread is None:
            raise SystemCallError(errno.EINVAL)
        return thread.cpu_time_ns

    def _get_deadline(self, clock: int, flags: int, time_ns: int) -> int:
        return (
            self._scheduler.get_time() + time_ns - (self._read_clock(clock) if flags & _ABSOLUTE_TIME else 0)
        )

    def sys_clock_gettime(self, clock: int, address: int, *_: int) -> int:
        self._sandbox.write_words(address, *divmod(self._read_clock(clock), SECOND_NS))
        return 0

    def sys_clock_getres(self, _clock: int, address: int, *_: int) -> int:
        self._sandbox.write_words(address, 0, 1)
        return 0

    def sys_gettimeofday(self, address: int, zone_address: int, *_: int) -> int:
        self._sandbox.write_words(address, *divmod(self._read_clock(0) // 1000, 1_000_000))
        self._sandbox.write_words(zone_address, 0)
        return 0

    def sys_times(self, address: int, *_: int) -> int:
        tick_ns = SECOND_NS // _CLOCK_TICKS_PER_SECOND
        self._sandbox.write_words(address, self._read_clock(_PROCESS_CPU_CLOCK) // tick_ns, 0, 0, 0)
        return self._scheduler.get_time() // tick_ns

    def sys_time(self, address: int, *_: int) -> int:
        seconds = self._read_clock(0) // SECOND_NS
        self._sandbox.write_words(address, seconds)
        return seconds

    def sys_clock_nanosleep(
        self, clock: int, flags: int, address: int, remaining_address: int, *_: int
    ) -> None:
        deadline_ns = self._get_deadline(clock, flags, read_timespec(self._sandbox, address))
        attempt = None
        if remaining_address and not flags & _ABSOLUTE_TIME:
            attempt = partial(self._store_remaining_time, remaining_address, deadline_ns)
        follows_wall_clock = bool(flags & _ABSOLUTE_TIME) and _is_wall_clock(clock)
        self._scheduler.block(
            attempt, (), deadline_ns + _TIMER_SLACK_NS, follows_wall_clock=follows_wall_clock
        )

    def _store_remaining_time(self, address: int, deadline_ns: int) -> None:
        if (remaining_ns := deadline_ns - self._scheduler.get_time()) >= 0:
            self._sandbox.write_words(address, *divmod(remaining_ns, SECOND_NS))

    def sys_nanosleep(self, address: int, remaining_address: int, *_: int) -> None:
        self.sys_clock_nanosleep(1, 0, address, remaining_address)

    def sys_eventfd2(self, count: int, flags: int, *_: int) -> int:
        return self._descriptors.add(_EventCounter(flags, count & 0xFFFFFFFF, bool(flags & os.EFD_SEMAPHORE)))

    def sys_eventfd(self, count: int, *_: int) -> int:
        return self.sys_eventfd2(count, 0)

    def sys_timerfd_create(self, clock: int, flags: int, *_: int) -> int:
        return self._descriptors.add(_Timer(self._scheduler, clock, flags))

    def sys_timerfd_gettime(self, number: int, address: int, *_: int) -> int:
        timer = self._descriptors.get_typed(number, _Timer, errno.EINVAL)
        words = *divmod(timer.interval_ns, SECOND_NS), *divmod(timer.get_remaining_time(), SECOND_NS)
        self._sandbox.write_words(address, *words)
        return 0

    def sys_timerfd_settime(self, number: int, flags: int, address: int, old_address: int, *_: int) -> int:
        timer = self._descriptors.get_typed(number, _Timer, errno.EINVAL)
        interval_ns, time_ns = (read_timespec(self._sandbox, address + offset) for offset in (0, 16))
        self.sys_timerfd_gettime(number, old_address)
        timer.close()
        timer.interval_ns = interval_ns
        if time_ns:
            follows_wall_clock = bool(flags & _ABSOLUTE_TIME) and _is_wall_clock(timer.clock)
            timer.start(self._get_deadline(timer.clock, flags, time_ns), follows_wall_clock)
        return 0
