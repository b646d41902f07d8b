"""A cache of the steps of native nodes (journal/decisions/native-snapshots.md).

A node's outputs are a function of its start and its inputs so far. Within `cache_steps`, a node therefore has
no process while an earlier node had the same inputs. A cached step charges the work that it first took, so
neither a result nor a budget depends on the cache, whose decisions can use the host's clock and memory.
"""

import math
import os
import typing
import weakref
from collections import OrderedDict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Final, NamedTuple

from msgspec import Struct

from forkhunt.files.host import HostError
from forkhunt.model.limits import DEFAULT_CACHE_MIB
from forkhunt.runtimes.descriptions import get_description
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.work_clock import is_work_excluded

SIZE_VARIABLE: Final = "FORKHUNT_STEP_CACHE_MIB"
# The share of the size that steps may take. Snapshots have the rest.
_STEP_SHARE: Final = 0.25
# The Python objects of one step, without its outbox.
_STEP_OVERHEAD_SIZE: Final = 400
# Measuring all snapshots takes time, so an eviction frees more than it must.
_SHARE_AFTER_EVICTION: Final = 0.7


class CacheMismatchError(Exception):
    """A repeated step differs from the cached one: the daemon is nondeterministic, or the host is slow."""


class CachedStep(NamedTuple):
    """`tested_height` is the least last height of a scenario in which the step is the same."""

    outbox: bytes
    tick_count: int
    startup_work: int
    tested_height: int
    seconds: float


class Snapshot(typing.Protocol):
    """A node after one step. `size` is the memory that it added, in bytes."""

    size: int

    def measure_size(self) -> int:
        """Return its share of the host's memory in bytes."""

    def close(self) -> None:
        """Release its memory."""


class CacheStatistics(Struct):
    """The ticks are those of the work clock. A repeated step was cached too."""

    executed_seconds: float = 0.0
    executed_ticks: int = 0
    cached_ticks: int = 0
    repeated_ticks: int = 0
    # The nodes that needed a process after cached steps.
    branch_count: int = 0
    save_count: int = 0
    restore_count: int = 0
    # The saves and restores that raised SnapshotError.
    error_count: int = 0


class StepCache:
    """Holds at most `max_size` bytes, and evicts what was least recently used. Keys are hashes of inputs."""

    def __init__(self, max_size: int) -> None:
        self.max_size = max_size
        self.statistics = CacheStatistics()
        self._steps: OrderedDict[bytes, CachedStep] = OrderedDict()
        self._snapshots: OrderedDict[bytes, Snapshot] = OrderedDict()
        self._step_size = self._snapshot_size = 0
        # By key, the objects whose ids are part of the keys of steps. They must not be reused.
        self.pinned: dict[int, object] = {}
        _caches.add(self)

    def get_step(self, key: bytes) -> CachedStep | None:
        if (step := self._steps.get(key)) is not None:
            self._steps.move_to_end(key)
        return step

    def add_step(self, key: bytes, step: CachedStep) -> None:
        if key not in self._steps:
            self._steps[key] = step
            self._step_size += _STEP_OVERHEAD_SIZE + len(step.outbox)
        while self._step_size > _STEP_SHARE * self.max_size:
            self._step_size -= _STEP_OVERHEAD_SIZE + len(self._steps.popitem(last=False)[1].outbox)

    def get_snapshot(self, key: bytes) -> Snapshot | None:
        if (snapshot := self._snapshots.get(key)) is not None:
            self._snapshots.move_to_end(key)
        return snapshot

    def add_snapshot(self, key: bytes, snapshot: Snapshot) -> None:
        self.remove_snapshot(key)
        self._snapshots[key] = snapshot
        self._snapshot_size += snapshot.size
        limit = (1 - _STEP_SHARE) * self.max_size
        # An evicted snapshot leaves its shared pages to the others, whose sizes then grow.
        while self._snapshot_size > limit:
            self._snapshot_size = remaining_size = self._measure_snapshots()
            while self._snapshot_size > limit * _SHARE_AFTER_EVICTION and self._snapshots:
                self.remove_snapshot(next(iter(self._snapshots)))
            if self._snapshot_size < remaining_size:
                self._snapshot_size = self._measure_snapshots()

    def _measure_snapshots(self) -> int:
        for snapshot in self._snapshots.values():
            snapshot.size = snapshot.measure_size()
        return sum(snapshot.size for snapshot in self._snapshots.values())

    def remove_snapshot(self, key: bytes) -> None:
        if (snapshot := self._snapshots.pop(key, None)) is not None:
            self._snapshot_size -= snapshot.size
            snapshot.close()

    @property
    def estimated_size(self) -> int:
        """The bytes that the cache holds, by the last measurement of each snapshot."""
        return self._step_size + self._snapshot_size

    def measure_size(self) -> int:
        """Return the bytes that the cache holds now."""
        self._snapshot_size = self._measure_snapshots()
        return self._step_size + self._snapshot_size

    def get_save_interval(self, save_seconds: float) -> float:
        """Return after how many seconds of steps a save that costs `save_seconds` is worth that.

        This is Young's optimal checkpoint interval, with a branch in the role of a failure.
        """
        seconds_per_branch = self.statistics.executed_seconds / (self.statistics.branch_count + 1)
        return math.sqrt(2 * save_seconds * max(seconds_per_branch, save_seconds))

    def clear(self) -> None:
        """Drop all steps and snapshots."""
        for key in list(self._snapshots):
            self.remove_snapshot(key)
        self._steps.clear()
        self._step_size = 0
        self.pinned.clear()

    def disable(self) -> None:
        """Cache nothing from now on."""
        self.clear()
        self.max_size = 0


_caches: Final = weakref.WeakSet[StepCache]()
_active_cache: Final = ContextVar[StepCache | None]("step_cache", default=None)


def get_step_cache() -> StepCache | None:
    """Return the cache for an instance that starts now."""
    cache = _active_cache.get()
    # Excluded work fills another cache, with observations that can need every step to be executed.
    return cache if cache is not None and cache.max_size and not is_work_excluded() else None


def create_step_cache(runtimes: Iterable[Runtime]) -> StepCache:
    """Return a cache whose size is that of `SIZE_VARIABLE`, or else the largest of a description."""
    sizes_mib = (item.limits.cache_mib for item in map(get_description, runtimes) if item is not None)
    size_mib = os.environ.get(SIZE_VARIABLE, "").strip() or str(max(sizes_mib, default=DEFAULT_CACHE_MIB))
    if not size_mib.isdecimal():
        raise HostError(f"{SIZE_VARIABLE} is {size_mib!r}; expected a whole number")
    return StepCache(int(size_mib) << 20)


@contextmanager
def select_step_cache(cache: StepCache | None) -> Iterator[None]:
    """Give `cache` to the instances that start within the block."""
    token = _active_cache.set(cache)
    try:
        yield
    finally:
        _active_cache.reset(token)


@contextmanager
def cache_steps(cache: StepCache) -> Iterator[None]:
    """Let the runs within the block share their equal steps. All other caches of the process are cleared."""
    for other in _caches:
        if other is not cache:
            other.clear()
    with select_step_cache(cache):
        yield


@contextmanager
def bypass_step_cache() -> Iterator[None]:
    """Execute every step within the block. A cached step would hide nondeterminism, and has no log."""
    with select_step_cache(None):
        yield
