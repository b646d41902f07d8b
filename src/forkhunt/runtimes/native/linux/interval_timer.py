"""The timer of `setitimer` and `alarm`, which sends SIGALRM."""

import errno
import signal
from typing import Final

from forkhunt.runtimes.native.errors import DeniedCallError, SystemCallError
from forkhunt.runtimes.native.linux.arguments import to_int32
from forkhunt.runtimes.native.linux.signals import Signals
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import PROCESS_ID, SECOND_NS, ThreadScheduler

_MICROSECOND_NS: Final = 1000
_SECOND_US: Final = SECOND_NS // _MICROSECOND_NS
# With a shorter interval, a step would consist of signals.
_MIN_INTERVAL_NS: Final = 50_000
# Linux also saturates, so that a deadline fits 64 bits.
_MAX_DURATION_NS: Final = 1 << 62


def _to_timeval(duration_ns: int) -> tuple[int, int]:
    return divmod(-(-duration_ns // _MICROSECOND_NS), _SECOND_US)


def _from_timeval(seconds: int, microseconds: int) -> int:
    if seconds < 0 or not 0 <= microseconds < _SECOND_US:
        raise SystemCallError(errno.EINVAL)
    return min(seconds * SECOND_NS + microseconds * _MICROSECOND_NS, _MAX_DURATION_NS)


def _is_real_timer(kind: int) -> bool:
    if to_int32(kind) not in (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF):
        raise SystemCallError(errno.EINVAL)
    return to_int32(kind) == signal.ITIMER_REAL


class IntervalTimer:
    """Only ITIMER_REAL can be started. The other two count CPU time, and computation takes none here."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler, signals: Signals) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._signals = signals
        self._interval_ns = 0

    def _get_remaining_time(self) -> int:
        deadline_ns = self._scheduler.deadlines.get(self._expire)
        return 0 if deadline_ns is None else max(1, deadline_ns - self._scheduler.get_time())

    def _set_timer(self, delay_ns: int, interval_ns: int) -> None:
        self._scheduler.deadlines.pop(self._expire, None)
        self._interval_ns = interval_ns if delay_ns else 0
        if delay_ns:
            self._scheduler.deadlines[self._expire] = self._scheduler.get_time() + delay_ns

    def _expire(self) -> None:
        self._set_timer(self._interval_ns and max(self._interval_ns, _MIN_INTERVAL_NS), self._interval_ns)
        if self._scheduler.threads:
            self._signals.sys_kill(PROCESS_ID, signal.SIGALRM)

    def sys_getitimer(self, kind: int, address: int, *_: int) -> int:
        is_real = _is_real_timer(kind)
        interval_ns, remaining_ns = (self._interval_ns, self._get_remaining_time()) if is_real else (0, 0)
        self._sandbox.write_words(address, *_to_timeval(interval_ns), *_to_timeval(remaining_ns))
        return 0

    def sys_setitimer(self, kind: int, address: int, old_address: int, *_: int) -> int:
        words = self._sandbox.read_words(address, 4) if address else (0, 0, 0, 0)
        interval_ns, delay_ns = _from_timeval(*words[:2]), _from_timeval(*words[2:])
        if delay_ns and not _is_real_timer(kind):
            raise DeniedCallError("a timer of CPU time")
        self.sys_getitimer(kind, old_address)
        if _is_real_timer(kind):
            self._set_timer(delay_ns, interval_ns)
        return 0

    def sys_alarm(self, seconds: int, *_: int) -> int:
        remaining_ns = self._get_remaining_time()
        self._set_timer((seconds & 0xFFFFFFFF) * SECOND_NS, 0)
        # Linux rounds to the nearest second, but never gives 0 for a running timer.
        return remaining_ns and max(1, (remaining_ns + SECOND_NS // 2) // SECOND_NS)
