"""The work clock: a deterministic substitute for the CPU time of this process.

A unit of work is a microsecond of the reference core
(journal/decisions/work-clock.md). The runtimes and the simulator
advance the clock for whatever they execute. Equal calls take equal work on every host, so a task that is
bounded by work remains a pure function of its request. Only one thread at a time may measure work.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Final

import numpy as np

WORK_PER_SECOND: Final = 1_000_000
# A tick is one unit of WebAssembly fuel.
TICKS_PER_WORK: Final = 9_000

_STORAGE: Final = np.zeros(1, np.int64)
_TICKS: Final = _STORAGE.data
# Compiled code adds to the int64 at this address.
TICKS_ADDRESS: Final = _STORAGE.ctypes.data
# The part of the clock that native nodes took to start up.
_STARTUP_WORK: Final = np.zeros(1, np.int64).data
_is_excluded: Final = ContextVar("is_work_excluded", default=False)


def read_work() -> int:
    """Return the clock's value. Only differences have a meaning."""
    # The remaining ticks are dropped, or the next difference would depend on earlier tasks.
    work = _TICKS[0] // TICKS_PER_WORK
    _TICKS[0] = work * TICKS_PER_WORK
    return work


def charge_work(work: float) -> None:
    """Advance the clock, for computation that no runtime counts."""
    _TICKS[0] += round(work * TICKS_PER_WORK)


def read_clocks() -> tuple[int, int]:
    """Return the clock in ticks, and the start-up work."""
    return _TICKS[0], _STARTUP_WORK[0]


def advance_clocks(tick_count: int, startup_work: int) -> None:
    """Add a difference of two results of `read_clocks`."""
    _TICKS[0] += tick_count
    _STARTUP_WORK[0] += startup_work


def refund_ticks(tick_count: int) -> None:
    """Set the clock back, for instrumentation that must not change any result."""
    _TICKS[0] -= tick_count


@contextmanager
def exclude_work() -> Iterator[None]:
    """Stop the clock. Filling a cache that outlives a task needs this, since only one task pays for it."""
    values, token = (_TICKS[0], _STARTUP_WORK[0]), _is_excluded.set(True)
    try:
        yield
    finally:
        _TICKS[0], _STARTUP_WORK[0] = values
        _is_excluded.reset(token)


@contextmanager
def refund_work_on_error(error_type: type[BaseException] = BaseException) -> Iterator[None]:
    """Set the clock back if the block raises `error_type`, for an attempt that must leave no trace."""
    values = _TICKS[0], _STARTUP_WORK[0]
    try:
        yield
    except error_type:
        _TICKS[0], _STARTUP_WORK[0] = values
        raise


def is_work_excluded() -> bool:
    """Test whether the caller is within `exclude_work`."""
    return _is_excluded.get()


def read_startup_work() -> int:
    """Return the work that `StartupMeter` has counted. Only differences have a meaning."""
    return _STARTUP_WORK[0]


class StartupMeter:
    """Counts the work from its construction to `stop` as start-up, which no limit of a run includes."""

    def __init__(self) -> None:
        self._start_ticks = _TICKS[0]

    def stop(self) -> None:
        _STARTUP_WORK[0] += (_TICKS[0] - self._start_ticks) // TICKS_PER_WORK


class WorkBudget:
    """Compares all work since its construction with `limit`."""

    def __init__(self, limit: int) -> None:
        self.limit, self._start = limit, read_work()

    @property
    def spent(self) -> int:
        return read_work() - self._start

    @property
    def remaining(self) -> int:
        return max(0, self.limit - self.spent)

    @property
    def is_spent(self) -> bool:
        return self.spent >= self.limit
