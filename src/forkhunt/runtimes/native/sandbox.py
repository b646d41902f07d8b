"""One confined child process, which runs only between `resume` and its next trap."""

import contextlib
import errno
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Sequence
from fcntl import ioctl
from typing import Final

from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.native.confinement import (
    IMAGE_DESCRIPTOR,
    SETUP_CALLS,
    SETUP_DATA,
    HostCall,
)
from forkhunt.runtimes.native.errors import ClientError, SandboxError, SystemCallError

STEP_CPU_SECONDS: Final = 3.0
BUSY_LOOP_MESSAGE: Final = "busy loop: a step exceeded its limit of calls or CPU time"
_POLL_TIMEOUT_MS: Final = 100
_MAX_PATH_LENGTH: Final = 4096

_NOTIFY_RECEIVE: Final = 0xC0502100
_NOTIFY_SEND: Final = 0xC0182101
_NOTIFY_SET_FLAGS: Final = 0x40082104
_SYNC_WAKE_UP: Final = 1
_EMPTY_NOTIFICATION: Final = bytes(80)
_SUCCESS_RESPONSE: Final = bytes(16)


class Sandbox:
    """`registers`, `frame` and `words` are views of memory that the client can write: never trusted."""

    def __init__(self, image_descriptor: int) -> None:
        with contextlib.ExitStack() as resources:
            try:
                self._spawn(image_descriptor, resources)
                self.reset_cpu_time()
                self._wait_for_notification()
                self.resume()
            except (OSError, ClientError) as error:
                raise SandboxError(
                    f"cannot start a native sandbox, which needs Linux 5.9 or later on x86-64: {error}"
                ) from error
            self._resources = resources.pop_all()
        # The kernel builds every signal frame at the same address.
        frame_offset = self.words[stub.FRAME_ADDRESS] - stub.SHARED_ADDRESS
        self.frame = memoryview(self.shared)[frame_offset : stub.SIGNAL_STACK_OFFSET + stub.SIGNAL_STACK_SIZE]
        self.registers = self.frame[stub.REGISTERS_OFFSET :][: 8 * stub.REGISTER_COUNT].cast("q")

    def _spawn(self, image_descriptor: int, resources: contextlib.ExitStack) -> None:
        own_socket, child_socket = socket.socketpair()
        with own_socket, child_socket, os.fdopen(os.memfd_create("forkhunt-shared"), "rb", 0) as shared_file:
            os.ftruncate(shared_file.fileno(), stub.SHARED_SIZE)
            self.shared = mmap.mmap(shared_file.fileno(), stub.SHARED_SIZE)
            self.words = memoryview(self.shared).cast("q")
            self.shared[stub.SETUP_DATA_OFFSET : stub.SETUP_DATA_OFFSET + len(SETUP_DATA)] = SETUP_DATA
            self._queue_host_calls(SETUP_CALLS)
            self._child = subprocess.Popen(
                ["forkhunt-client"],
                executable=f"/proc/self/fd/{IMAGE_DESCRIPTOR}",
                stdin=shared_file,
                stdout=child_socket.fileno(),
                stderr=image_descriptor,
                env={},
            )
            resources.callback(self._child.wait)
            resources.callback(self._child.kill)
            child_socket.close()
            _, descriptors, _, _ = socket.recv_fds(own_socket, 1, 1, socket.MSG_CMSG_CLOEXEC)
        if not descriptors:
            self._check_host_calls(SETUP_CALLS)
        self._listener = descriptors[0]
        resources.callback(os.close, self._listener)
        self._memory = os.open(f"/proc/{self._child.pid}/mem", os.O_RDWR)
        resources.callback(os.close, self._memory)
        # Wakes each side on the other's core. Before Linux 6.6 the handover is slower but the same.
        with contextlib.suppress(OSError):
            ioctl(self._listener, _NOTIFY_SET_FLAGS, _SYNC_WAKE_UP)
        self._poller = select.poll()
        self._poller.register(self._listener, select.POLLIN)

    def resume(self) -> None:
        """Run the process until it traps. Raise ClientError if it dies or stays in a busy loop."""
        words = self.words
        words[stub.CLIENT_TURN] = 1
        # SIGSTOP or a cgroup freeze can cancel a notification, which the kernel then repeats.
        while words[stub.CLIENT_TURN]:
            try:  # noqa: SIM105  # contextlib.suppress would add a tenth to the cost of a call
                ioctl(self._listener, _NOTIFY_SEND, self._response)
            except FileNotFoundError:
                pass
            self._wait_for_notification()

    def _wait_for_notification(self) -> None:
        while True:
            events = self._poller.poll(_POLL_TIMEOUT_MS)
            if events and events[0][1] & select.POLLIN:
                try:
                    notification = ioctl(self._listener, _NOTIFY_RECEIVE, _EMPTY_NOTIFICATION)
                except (FileNotFoundError, InterruptedError):
                    continue
                self._response = notification[:8] + _SUCCESS_RESPONSE
                return
            self._check_alive()
            self.check_cpu_time()

    def _check_alive(self) -> None:
        status = self._child.poll()
        if status == -signal.SIGKILL:
            raise SandboxError(f"the host killed client process {self._child.pid}; is it out of memory?")
        if status is not None:
            raise ClientError(f"terminated by the sandbox with {signal.Signals(-status).name}")

    def reset_cpu_time(self) -> None:
        """Start the interval that `check_cpu_time` limits."""
        self._cpu_deadline = self._read_cpu_time() + STEP_CPU_SECONDS

    def check_cpu_time(self) -> None:
        """Detect a busy loop by CPU time, which neither load nor a paused machine advances."""
        if self._read_cpu_time() > self._cpu_deadline:
            raise ClientError(BUSY_LOOP_MESSAGE)

    def _read_cpu_time(self) -> float:
        # The encoding of clock_getcpuclockid.
        return time.clock_gettime(~self._child.pid << 3 | 2)

    def run_host_calls(self, *calls: HostCall) -> None:
        """Make real system calls in the process, and raise OSError at the first that fails."""
        self._queue_host_calls(calls)
        self.resume()
        if self.words[stub.HOST_CALL_COUNT]:
            self._check_host_calls(calls)

    def _queue_host_calls(self, calls: Sequence[HostCall]) -> None:
        for index, (name, *arguments) in enumerate(calls):
            offset = stub.HOST_CALLS_OFFSET + index * stub.HOST_CALL.size
            padding = [0] * (6 - len(arguments))
            stub.HOST_CALL.pack_into(self.shared, offset, CALL_NUMBERS[name], *arguments, *padding)
        self.words[stub.HOST_CALL_COUNT] = len(calls)

    def _check_host_calls(self, calls: Sequence[HostCall]) -> None:
        self.words[stub.HOST_CALL_COUNT] = 0
        for index, (name, *_) in enumerate(calls):
            result = self.words[(stub.HOST_CALLS_OFFSET + index * stub.HOST_CALL.size) // 8]
            if result < 0:
                raise OSError(-result, f"{name}: {errno.errorcode.get(-result)}")
        raise ClientError("the sandbox's stub did not finish its calls")

    def read(self, address: int, size: int) -> bytes:
        """Return client memory. The caller bounds `size`."""
        try:
            data = os.pread(self._memory, size, address)
        except OSError:
            raise SystemCallError(errno.EFAULT) from None
        if len(data) != size:
            raise SystemCallError(errno.EFAULT)
        return data

    def write(self, address: int, data: bytes | bytearray) -> None:
        """Overwrite client memory."""
        try:
            written_size = os.pwrite(self._memory, data, address)
        except OSError:
            raise SystemCallError(errno.EFAULT) from None
        if written_size != len(data):
            raise SystemCallError(errno.EFAULT)

    def read_words(self, address: int, count: int) -> tuple[int, ...]:
        """Return `count` signed 64-bit integers."""
        return struct.unpack(f"<{count}q", self.read(address, 8 * count))

    def write_words(self, address: int, *words: int) -> None:
        """Store signed 64-bit integers, unless `address` is the null pointer of an optional result."""
        if address:
            self.write(address, struct.pack(f"<{len(words)}q", *words))

    def read_uint32(self, address: int) -> int:
        """Return an unsigned 32-bit integer."""
        return int.from_bytes(self.read(address, 4), "little")

    def write_uint32(self, address: int, value: int) -> None:
        """Store an unsigned 32-bit integer."""
        self.write(address, value.to_bytes(4, "little"))

    def read_string(self, address: int) -> str:
        """Return a null-terminated path."""
        data = b""
        while b"\0" not in data:
            if len(data) > _MAX_PATH_LENGTH:
                raise SystemCallError(errno.ENAMETOOLONG)
            start = address + len(data)
            data += self.read(start, stub.PAGE_SIZE - start % stub.PAGE_SIZE)
        return data.partition(b"\0")[0].decode(errors="replace")

    def close(self) -> None:
        """Kill the process and release its descriptors."""
        self._resources.close()
        for view in (self.registers, self.frame, self.words):
            view.release()
        self.shared.close()
