"""The native runtime behind the event kernel's interface."""

import platform
import resource
from pathlib import Path
from typing import Any, Final

import cffi
import numpy as np

from forkhunt.files.build_settings import split_build
from forkhunt.model.build import Build
from forkhunt.model.daemon import Daemon
from forkhunt.model.errors import InputError
from forkhunt.runtimes.interface import STEP_FAILED, StepError
from forkhunt.runtimes.native.described import DescribedDaemon
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.node import NativeNode
from forkhunt.runtimes.native.processor import REQUIRED_HOST_FLAGS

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


class NativeInstance:
    """Implements `Instance`. An error of the host or the harness is raised, not blamed on the client."""

    context = 0

    def __init__(self, node: NativeNode, inbox_size: int) -> None:
        self._node = node
        inbox = np.empty(inbox_size, np.uint8)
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
        try:
            records = self._node.step(self._inbox[:length], monotonic_ns, wall_ns)
        except (ClientError, StepError) as error:
            if isinstance(error, StepError):
                self._error = error
            self._failure = self._node.console.describe_failure(str(error))
            records = self._node.get_failed_outbox()
            self._node.stop()
        outbox_pointer[0] = self._outbox = _FFI.from_buffer(_OUTBOX_TYPE, records)
        return STEP_FAILED - len(records) if self._failure else len(records)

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
        return self._node.console.take_log()

    def stop(self) -> None:
        self._node.stop()
        self._callback = None
        self._raise_error()


class NativeRuntime:
    """Implements `Runtime`. An instance's process dies with the thread that ran its first step."""

    snapshots = coverage = interventions = None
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
        self.daemon = daemon
        # Each instance holds three descriptors, and a run can have several hundred instances.
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    def start(self, seed: int) -> NativeInstance:
        return NativeInstance(NativeNode(self.image, self.daemon, seed), 2 * self.execution.message_size)
