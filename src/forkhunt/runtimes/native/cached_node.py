"""A node that takes its steps from the step cache, and gets processes only at its first new input."""

import io
import marshal
import pickle
import time
from hashlib import sha256
from types import MappingProxyType
from typing import Any, Final, NamedTuple
from weakref import WeakKeyDictionary

from forkhunt.model import abi
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.interface import SnapshotError, StepError
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.node import NativeNode, NodeStart, Record
from forkhunt.runtimes.native.snapshots import NodeSnapshot
from forkhunt.runtimes.step_cache import CachedStep, CacheMismatchError, StepCache
from forkhunt.runtimes.work_clock import advance_clocks, exclude_work, read_clocks

# The last version without references, in which equal values have equal bytes.
_MARSHAL_VERSION: Final = 2
# The page faults after a fork and the exit of the copy make a save cost this many times its own duration.
_SAVE_COST_FACTOR: Final = 2.5
_FIRST_SAVE_SECONDS: Final = 0.004
# The saves of new steps, of repeated ones and at a branch, in multiples of the cache's interval. Most runs
# have no branch, but a step that is repeated is likely to be needed again.
_NEW_INTERVAL_FACTOR: Final = 2.5
_REPEATED_INTERVAL_FACTOR: Final = 0.5
_BRANCH_INTERVAL_FACTOR: Final = 0.15
# A start-up of this duration is saved before the node's first message, where scenarios of one cluster differ.
_MIN_STARTUP_SECONDS: Final = 0.25

# By build, the moving average of the duration of a save.
_save_seconds: Final = WeakKeyDictionary[ExecutableImage, float]()


def _reduce_proxy(proxy: MappingProxyType[Any, Any]) -> tuple[Any, ...]:
    return dict, (dict(proxy),)


def _hash_start(cache: StepCache, start: NodeStart) -> bytes:
    # A process can have its own copy of a page with breakpoints, so it runs only with those.
    owners = start.image, start.daemon, start.image.breakpoints
    cache.pinned |= {id(owner): owner for owner in owners}
    file = io.BytesIO()
    pickler = pickle.Pickler(file)
    # Without its memo, a pickle does not depend on which equal values are identical.
    pickler.fast, pickler.dispatch_table = True, {MappingProxyType: _reduce_proxy}
    pickler.dump(([*map(id, owners)], CPU_LIMIT.factor, start.seed, start.node_index, start.launch))
    digest = sha256(file.getvalue())
    if (breakpoints := start.image.breakpoints) is not None:
        digest.update(breakpoints.is_traced.tobytes() + breakpoints.is_hit.all().tobytes())
    for number, content in start.saved_files.items():
        digest.update(b"%d %d " % (number, len(content)))
        digest.update(content)
    return digest.digest()


class _SkippedStep(NamedTuple):
    key: bytes
    inputs: tuple[list[Record], int, int]
    step: CachedStep


class CachedNode:
    """Has the methods and the results of `NativeNode`. A step that fails is never cached."""

    def __init__(self, cache: StepCache, start: NodeStart, last_height: int) -> None:
        self._cache, self._start, self._last_height = cache, start, last_height
        self._height_suffix = last_height.to_bytes(8, "little")
        # Identifies the start and all inputs so far.
        self._key = _hash_start(cache, start)
        self._skipped_steps: list[_SkippedStep] = []
        self._node: NativeNode | None = None
        self._unsaved_seconds = 0.0
        # The key before the first message, once that has come.
        self._startup_key: bytes | None = None

    def step(self, inbox: list[Record], monotonic_ns: int, wall_ns: int) -> bytes:
        """Return the outbox for `inbox`. Also raise CacheMismatchError."""
        cache, inputs = self._cache, (inbox, monotonic_ns, wall_ns)
        key = sha256(self._key + marshal.dumps(inputs, _MARSHAL_VERSION)).digest()
        ends_startup = self._startup_key is None and any(kind == abi.MESSAGE for kind, _, _ in inbox)
        if ends_startup:
            self._startup_key = self._key
        if self._node is None:
            step, step_key = cache.get_step(key), key
            if step is None or step.tested_height > self._last_height:
                step = cache.get_step(step_key := key + self._height_suffix)
            if step is not None:
                self._key = step_key
                self._skipped_steps.append(_SkippedStep(step_key, inputs, step))
                advance_clocks(step.tick_count, step.startup_work)
                cache.statistics.cached_ticks += step.tick_count
                return step.outbox
        node = self.get_node()
        # A save before the next step, instead of after this one, is never wasted on the end of a node.
        is_costly_startup = ends_startup and self._unsaved_seconds >= _MIN_STARTUP_SECONDS
        self._save_if_due(node, 0 if is_costly_startup else _NEW_INTERVAL_FACTOR)
        (tick_count, startup_work), start_s = read_clocks(), time.perf_counter()
        outbox = node.step(*inputs)
        (end_tick_count, end_startup_work), seconds = read_clocks(), time.perf_counter() - start_s
        tested_height = node.last_height.highest_tested
        if tested_height > self._last_height:
            key, tested_height = key + self._height_suffix, self._last_height
        work = end_tick_count - tick_count, end_startup_work - startup_work
        cache.add_step(key, CachedStep(outbox, *work, tested_height, seconds))
        cache.statistics.executed_seconds += seconds
        cache.statistics.executed_ticks += work[0]
        self._key, self._unsaved_seconds = key, self._unsaved_seconds + seconds
        return outbox

    def get_node(self) -> NativeNode:
        """Return the real node, in the state after the steps so far."""
        if self._node is None:
            skipped_steps, self._skipped_steps = self._skipped_steps, []
            self._cache.statistics.branch_count += bool(skipped_steps)
            self._node, restored_count = self._restore_node(skipped_steps)
            with exclude_work():
                for skipped in skipped_steps[restored_count:]:
                    self._repeat_step(self._node, skipped)
            self._save_if_due(self._node, _BRANCH_INTERVAL_FACTOR)
        return self._node

    def _restore_node(self, skipped_steps: list[_SkippedStep]) -> tuple[NativeNode, int]:
        """Return the node from the latest snapshot, and how many of `skipped_steps` that includes."""
        cache = self._cache
        for count in range(len(skipped_steps), 0, -1):
            key = skipped_steps[count - 1].key
            if isinstance(snapshot := cache.get_snapshot(key), NodeSnapshot):
                try:
                    node = snapshot.restore()
                except SnapshotError:
                    cache.statistics.error_count += 1
                    cache.remove_snapshot(key)
                    continue
                cache.statistics.restore_count += 1
                node.last_height.value = self._last_height
                return node, count
        return NativeNode(self._start, self._last_height), 0

    def _repeat_step(self, node: NativeNode, skipped: _SkippedStep) -> None:
        try:
            is_equal = node.step(*skipped.inputs) == skipped.step.outbox
        except (ClientError, StepError):
            is_equal = False
        if not is_equal:
            raise CacheMismatchError(f"the step at {skipped.inputs[1]} ns differs when it is repeated")
        self._cache.statistics.repeated_ticks += skipped.step.tick_count
        self._key, self._unsaved_seconds = skipped.key, self._unsaved_seconds + skipped.step.seconds
        self._save_if_due(node, _REPEATED_INTERVAL_FACTOR)

    def _save_if_due(self, node: NativeNode, interval_factor: float) -> None:
        cache, image = self._cache, self._start.image
        save_seconds = _save_seconds.get(image, _FIRST_SAVE_SECONDS)
        interval_s = cache.get_save_interval(_SAVE_COST_FACTOR * save_seconds)
        if self._unsaved_seconds <= interval_factor * interval_s:
            return
        start_s = time.perf_counter()
        try:
            snapshot = NodeSnapshot(node)
        except SnapshotError:
            cache.statistics.error_count += 1
            self._unsaved_seconds /= 2
            return
        _save_seconds[image] = 0.8 * save_seconds + 0.2 * (time.perf_counter() - start_s)
        if self._startup_key is not None:
            cache.get_snapshot(self._startup_key)  # The later snapshots of a run must not evict it.
        cache.add_snapshot(self._key, snapshot)
        cache.statistics.save_count += 1
        self._unsaved_seconds = 0.0

    def describe_failure(self, message: str) -> str:
        return self.get_node().describe_failure(message)

    def take_log(self) -> bytes:
        raise NotImplementedError("a cached step has no log; use bypass_step_cache")

    def get_failed_outbox(self) -> bytes:
        return self.get_node().get_failed_outbox()

    def stop(self) -> None:
        if self._node is not None:
            self._node.stop()
