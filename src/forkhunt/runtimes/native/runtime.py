"""The native runtime behind the event kernel's interface."""

import platform
import resource
from collections import defaultdict
from copy import deepcopy
from functools import partial
from pathlib import Path
from typing import Any, Final, NamedTuple

import cffi
import numpy as np

from forkhunt.files.build_settings import split_build
from forkhunt.model import abi
from forkhunt.model.build import Build
from forkhunt.model.daemon import Daemon
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import MAX_HEIGHTS
from forkhunt.runtimes.interface import STEP_FAILED, Snapshots, StepError
from forkhunt.runtimes.native.cached_node import CachedNode
from forkhunt.runtimes.native.described import DescribedDaemon
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.events import FileTriggers
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.node import STEP_WORK, NativeNode, NodeStart, Record
from forkhunt.runtimes.native.processor import REQUIRED_HOST_FLAGS
from forkhunt.runtimes.native.snapshots import NodeSnapshot
from forkhunt.runtimes.step_cache import get_step_cache
from forkhunt.runtimes.work_clock import charge_work

# Unlike ctypes, cffi returns a defined value when a callback is interrupted before its first line.
_FFI: Final = cffi.FFI()
_OUTBOX_TYPE: Final = _FFI.typeof("char[]")
_STEP_TYPE: Final = _FFI.typeof("int64_t(*)(int64_t, int64_t, int64_t, int64_t, char **)")


def _check_host(build: Build) -> None:
    if (host := (platform.system(), platform.machine())) != ("Linux", "x86_64"):
        raise InputError(f"native build {build.path} needs Linux on x86_64, not {' on '.join(host)}")
    # Without this check, a missing instruction would look like a crash of the client.
    if missing := sorted(REQUIRED_HOST_FLAGS - set(Path("/proc/cpuinfo").read_text().split())):
        raise InputError(f"native build {build.path} needs the processor features {', '.join(missing)}")


class _InstanceSnapshot(NamedTuple):
    seed: int
    saved_files: defaultdict[int, bytearray]
    node: NodeSnapshot | None
    file_triggers: FileTriggers
    failure: str


class NativeInstance:
    """Implements `Instance`. An error of the host or the harness is raised, not blamed on the client."""

    context = 0

    def __init__(self, runtime: "NativeRuntime", seed: int) -> None:
        self._runtime, self._seed, self._cache = runtime, seed, get_step_cache()
        self._saved_files: defaultdict[int, bytearray] = defaultdict(bytearray)
        # It is created at the START record.
        self._node: NativeNode | CachedNode | None = None
        self._file_triggers = FileTriggers(())
        inbox = np.empty(2 * runtime.execution.message_size, np.uint8)
        # A slice of this buffer is `bytes`.
        self._inbox = _FFI.buffer(_FFI.from_buffer(inbox))
        self.inbox_address = inbox.ctypes.data
        self._outbox: Any = None
        self._failure = ""
        self._error: BaseException | None = None
        self._callback = _FFI.callback(_STEP_TYPE, self._step, STEP_FAILED, self._store_error)
        self.step_address = int(_FFI.cast("intptr_t", self._callback))

    def _step(self, _context: int, length: int, monotonic_ns: int, wall_ns: int, outbox_pointer: Any) -> int:
        if self._failure:
            return STEP_FAILED
        inbox = abi.decode_records(self._inbox[:length])
        node = self._node or self._create_node(inbox)
        try:
            records = b"" if node is None else node.step(inbox, monotonic_ns, wall_ns)
        except (ClientError, StepError) as error:
            assert node is not None
            if isinstance(error, StepError):
                self._error = error
            self._failure = node.describe_failure(str(error))
            records = node.get_failed_outbox()
            node.stop()
        records = self._file_triggers.add_events(records)
        outbox_pointer[0] = self._outbox = _FFI.from_buffer(_OUTBOX_TYPE, records)
        return STEP_FAILED - len(records) if self._failure else len(records)

    def _create_node(self, inbox: list[Record]) -> NativeNode | CachedNode | None:
        """Remove the records up to START from `inbox`. Return the node, if there was a START."""
        while inbox:
            kind, argument, payload = inbox.pop(0)
            if kind == abi.FILE:
                self._saved_files[argument] += payload
            elif kind == abi.START:
                image, daemon = self._runtime.image, self._runtime.daemon
                launch = daemon.create_launch(argument, payload)
                self._file_triggers = FileTriggers(launch.triggers)
                # Without these parts, nodes have equal launches in scenarios that begin alike.
                log_triggers = tuple(trigger for trigger in launch.triggers if trigger.log is not None)
                common_launch = launch._replace(heights=MAX_HEIGHTS, triggers=log_triggers)
                start = NodeStart(image, daemon, self._seed, argument, common_launch, self._saved_files)
                create_node = NativeNode if self._cache is None else partial(CachedNode, self._cache)
                self._node, self._saved_files = create_node(start, launch.heights), defaultdict(bytearray)
                return self._node
        charge_work(STEP_WORK)
        return None

    def _store_error(self, _type: type, error: BaseException, traceback: Any) -> None:
        self._error = error.with_traceback(traceback)

    def _raise_error(self) -> None:
        error, self._error = self._error, None
        if error is not None:
            raise error

    def get_failure(self) -> str:
        self._raise_error()
        return self._failure

    def read_log(self) -> bytes:
        return b"" if self._node is None else self._node.take_log()

    def save(self) -> _InstanceSnapshot:
        """Return the state between two steps, or raise SnapshotError."""
        real_node = self._node.get_node() if isinstance(self._node, CachedNode) else self._node
        node = None if real_node is None else NodeSnapshot(real_node)
        return _InstanceSnapshot(
            self._seed, deepcopy(self._saved_files), node, self._file_triggers, self._failure
        )

    def load(self, snapshot: _InstanceSnapshot) -> None:
        """Continue from `snapshot`, instead of any step."""
        self._saved_files, self._file_triggers = deepcopy(snapshot.saved_files), snapshot.file_triggers
        self._node = None if snapshot.node is None else snapshot.node.restore()
        self._failure = snapshot.failure

    def stop(self) -> None:
        if self._node is not None:
            self._node.stop()
        self._callback = None
        self._raise_error()


class NativeRuntime:
    """Implements `Runtime` and `Snapshots`. A process and its forks die with the thread that started it."""

    coverage = interventions = None
    caches_steps = True
    has_protocol_timers = False

    def __init__(self, build: Build, daemon: Daemon | None) -> None:
        _check_host(build)
        self.build = build
        content, settings = split_build(build)
        self.execution = settings.execution
        if settings.daemon is not None:
            daemon = DescribedDaemon(settings.daemon, self.execution.time_scale)
        if daemon is None:
            raise InputError(
                f"build {build.path} is native, but the protocol has no daemon interface; "
                "describe the daemon in a [daemon] table of the campaign file"
            )
        self.image = ExecutableImage(content, f"build {build.path}")
        if daemon.log_patterns.filter is not None:
            self.image.apply_log_filter(daemon.log_patterns.filter)
        self.daemon = daemon
        # Each instance holds three descriptors, and a run can have several hundred instances.
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    @property
    def snapshots(self) -> Snapshots:
        return self

    def start(self, seed: int) -> NativeInstance:
        return NativeInstance(self, seed)

    def save(self, instance: NativeInstance) -> object:
        return instance.save()

    def restore(self, snapshot: object) -> NativeInstance:
        if not isinstance(snapshot, _InstanceSnapshot):
            raise ValueError("snapshot was not saved by a native instance")
        instance = NativeInstance(self, snapshot.seed)
        instance.load(snapshot)
        return instance
