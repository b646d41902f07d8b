"""One confined child process, which runs only between `resume` and its next trap."""

import contextlib
import errno
import mmap
import os
import re
import signal
import socket
import struct
import subprocess
import time
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO, Final

from forkhunt.model.limits import DEFAULT_STEP_SECONDS
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.memory_files import create_memory_file
from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.native.confinement import (
    IMAGE_DESCRIPTOR,
    SHARED_DESCRIPTOR,
    HostCall,
    encode_setup,
)
from forkhunt.runtimes.native.errors import (
    ClientError,
    CpuTimeError,
    LimitError,
    MemoryLimitError,
    SandboxError,
    StepLimitError,
    SystemCallError,
)
from forkhunt.runtimes.native.listener import Listener
from forkhunt.runtimes.native.pages import CHARGED, READABLE, PageFlags
from forkhunt.runtimes.native.processor import MAX_INSTRUCTION_SIZE
from forkhunt.runtimes.native.stub import CLIENT_TURN
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, charge_work

STEP_CPU_SECONDS: Final = float(DEFAULT_STEP_SECONDS)
BUSY_LOOP_MESSAGE: Final = "busy loop: a step exceeded its limit of calls or CPU time"
_UNMETERED_SECONDS: Final = 0.05
_MAX_PATH_LENGTH: Final = 4096
VIEW_NAMES: Final = ("shared", "words", "frame", "registers")
# What belongs to the host's process. A snapshot copies the other attributes of a sandbox.
_PROCESS_NAMES: Final = frozenset(
    {*VIEW_NAMES, "tracer", "_child", "_listener", "_memory", "_resources", "_release"}
)
# An estimate of the shared memory, the page tables and the kernel's other structures.
_PROCESS_OVERHEAD_SIZE: Final = 1 << 20


class SharedMemory(mmap.mmap):
    """The memory that a sandbox shares with its process."""

    get_sandbox: "Callable[[], Sandbox | None]"


class _ForkedChild:
    """The methods of `Popen` that a sandbox uses, for a child that `Popen` did not start."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self._status: int | None = None

    def wait(self, options: int = 0) -> int | None:
        if self._status is None and (result := os.waitpid(self.pid, options))[0]:
            self._status = os.waitstatus_to_exitcode(result[1])
        return self._status

    def poll(self) -> int | None:
        return self.wait(os.WNOHANG)

    def send_signal(self, number: int) -> None:
        if self._status is None:
            os.kill(self.pid, number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)


class Sandbox:
    """`registers`, `frame` and `words` are views of memory that the client can write: never trusted."""

    def __init__(self, image_descriptor: int, memory_limit: int) -> None:
        self.memory_limit = memory_limit
        # Multiplies the limits of a step.
        self.limit_factor = 1.0
        # If set, a step that exceeds its CPU time `is_overdue`, and is endless at this multiple of the limit.
        self.endless_factor: int | None = None
        self.is_overdue = False
        self._host_calls: list[str] = []
        self.pages = PageFlags()
        # Called whenever the process has run for a poll interval without a trap.
        self.on_poll_timeout: Callable[[], None] | None = None
        # A debugger's replacement for `run_until_trap`. While it is set, the process outlives `close`.
        self.tracer: Callable[[], None] | None = None
        with contextlib.ExitStack() as resources:
            try:
                self._spawn(image_descriptor, resources)
                self.reset_cpu_time()
                # The first notification ends the setup, and the second has the first frame.
                self._wait_for_notification()
                self.resume()
            except (OSError, ClientError) as error:
                raise SandboxError(f"cannot start a native sandbox: {error}") from error
            self._take_resources(resources)

    def _take_resources(self, resources: contextlib.ExitStack) -> None:
        # Also runs if an exception makes the owner drop this object without `close`.
        self._resources = resources.pop_all()
        self._release = weakref.finalize(self, self._resources.close)
        # The kernel builds every signal frame at the same address.
        frame_offset = self.words[stub.FRAME_ADDRESS] - stub.SHARED_ADDRESS
        self.frame = memoryview(self.shared)[frame_offset : stub.SIGNAL_STACK_OFFSET + stub.SIGNAL_STACK_SIZE]
        self.registers = self.frame[stub.REGISTERS_OFFSET :][: 8 * stub.REGISTER_COUNT].cast("q")

    def _create_shared_memory(self) -> BinaryIO:
        file = os.fdopen(create_memory_file("forkhunt-shared"), "rb", 0)
        os.ftruncate(file.fileno(), stub.SHARED_SIZE)
        self.shared = SharedMemory(file.fileno(), stub.SHARED_SIZE)
        self.shared.get_sandbox = weakref.ref(self)
        self.words = memoryview(self.shared).cast("q")
        return file

    def _spawn(self, image_descriptor: int, resources: contextlib.ExitStack) -> None:
        own_socket, child_socket = socket.socketpair()
        with own_socket, child_socket, self._create_shared_memory() as shared_file:
            setup_calls, setup_data = encode_setup(self.memory_limit)
            self.shared[stub.SETUP_DATA_OFFSET : stub.SETUP_DATA_OFFSET + len(setup_data)] = setup_data
            for call in setup_calls:
                self.queue_host_call(call)
            self.words[stub.PAUSES_AFTER_CALLS] = 1
            self._child: subprocess.Popen[bytes] | _ForkedChild = subprocess.Popen(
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
            self._finish_host_calls()
            raise SandboxError("cannot start a native sandbox, which needs Linux 5.9 or later on x86-64")
        self._listener = Listener(descriptors[0], self._child.pid)
        resources.callback(self._listener.close)
        self._open_memory(resources)

    def _open_memory(self, resources: contextlib.ExitStack) -> None:
        try:
            self._memory = os.open(f"/proc/{self._child.pid}/mem", os.O_RDWR)
        except PermissionError as error:
            raise SandboxError(
                "cannot start a native sandbox: the host denies access to a child's /proc/PID/mem; "
                "the sysctl kernel.yama.ptrace_scope must be 0 or 1"
            ) from error
        resources.callback(os.close, self._memory)

    def fork(self) -> "Sandbox":
        """Return a sandbox with a copy-on-write copy of the process. It lacks the state of `__getstate__`."""
        other = object.__new__(Sandbox)
        other.tracer = None
        with contextlib.ExitStack() as resources, other._create_shared_memory() as shared_file:

            def adopt_child(listener: Listener) -> None:
                other._listener, other._child = listener, _ForkedChild(listener.process_id)
                for callback in listener.close, other._child.wait, other._child.kill:
                    resources.callback(callback)

            def check_alive() -> None:
                for sandbox in self, other:
                    if hasattr(sandbox, "_child") and sandbox._child.poll() is not None:
                        raise sandbox._create_kill_error()

            # Between steps, the log is empty, and the signal stack has only the frame.
            frame_offset = self.words[stub.FRAME_ADDRESS] - stub.SHARED_ADDRESS
            slots = stub.SLOTS_OFFSET, stub.SLOTS_OFFSET + stub.SLOT_SIZE * self.words[stub.USED_SLOT_COUNT]
            for start, end in (0, stub.SETUP_DATA_OFFSET), (frame_offset, stub.LOG_OFFSET), slots:
                os.pwrite(shared_file.fileno(), self.shared[start:end], start)
            self._listener.fork_process(
                self.words, other.words, shared_file.fileno(), check_alive, adopt_child
            )
            other._open_memory(resources)
            other._take_resources(resources)
        return other

    def __getstate__(self) -> dict[str, object]:
        return {name: value for name, value in vars(self).items() if name not in _PROCESS_NAMES}

    def is_open(self) -> bool:
        """Test whether the sandbox has a process."""
        return hasattr(self, "_release") and self._release.alive

    def measure_memory(self, is_exclusive: bool) -> int:
        """Return the bytes of the process's own pages, and unless `is_exclusive`, its share of others."""
        try:
            text = Path(f"/proc/{self._child.pid}/smaps_rollup").read_bytes()
        except (FileNotFoundError, ProcessLookupError):
            return 0
        match = re.search(rb"%b: *(\d+)" % (b"Private_Dirty" if is_exclusive else b"Pss_Anon"), text)
        return _PROCESS_OVERHEAD_SIZE + (int(match[1]) << 10 if match else 0)

    def open_shared_file(self) -> int:
        """Return a descriptor of the file behind `shared`, which stays open until `close`."""
        descriptor = os.open(f"/proc/{self._child.pid}/fd/{SHARED_DESCRIPTOR}", os.O_RDWR)
        self._resources.callback(os.close, descriptor)
        return descriptor

    def resume(self) -> None:
        """Run the process until a trap that is not a debugger's."""
        (self.tracer or self.run_until_trap)()

    def run_until_trap(self) -> None:
        """Run the process until it traps. Raise ClientError if it dies or stays in a busy loop."""
        self.words[CLIENT_TURN] = 1
        self._wait_for_notification()

    def _wait_for_notification(self) -> None:
        # SIGSTOP or a cgroup freeze cancels a notification. The kernel repeats it, in the client's turn.
        while not self._listener.exchange_messages() or self.words[CLIENT_TURN]:
            self._check_alive()
            self.check_cpu_time()
            if self.on_poll_timeout is not None:
                self.on_poll_timeout()
        if self._host_calls:
            self._finish_host_calls()

    def interrupt(self) -> None:
        """Make the running process trap with `INTERRUPT_SIGNAL`, unless it is in the stub."""
        self._child.send_signal(stub.INTERRUPT_SIGNAL)

    def _create_kill_error(self) -> SandboxError:
        return SandboxError(f"the host killed client process {self._child.pid}; is it out of memory?")

    def _create_memory_error(self) -> MemoryLimitError:
        return MemoryLimitError(f"out of memory: the limit is {self.memory_limit} bytes")

    def _check_alive(self) -> None:
        status = self._child.poll()
        if status == -signal.SIGKILL:
            raise self._create_kill_error()
        if status is not None:
            raise ClientError(f"terminated by the sandbox with {signal.Signals(-status).name}")

    def reset_cpu_time(self) -> None:
        """Start the interval that `check_cpu_time` limits."""
        self._interval_start = time.monotonic()
        self._cpu_deadline: float | None = None

    def check_cpu_time(self) -> None:
        """Detect a busy loop by CPU time, which neither load nor a paused machine advances."""
        if self._cpu_deadline is None:
            # Reading the CPU time takes two system calls, and nearly every step ends before it matters.
            if time.monotonic() - self._interval_start > _UNMETERED_SECONDS:
                self._cpu_deadline = self._read_cpu_time() + self.get_limit_seconds()
        elif self._read_cpu_time() > self._cpu_deadline:
            self._cpu_deadline += self._extend_limit()

    def get_limit_seconds(self) -> float:
        """Return the CPU time that the current interval may take."""
        factor = self.endless_factor if self.is_overdue and self.endless_factor else CPU_LIMIT.factor
        return STEP_CPU_SECONDS * self.limit_factor * factor

    def _extend_limit(self) -> float:
        """Return the further CPU seconds of a step that has exceeded its limit, or end the step."""
        if self.is_overdue:
            raise StepLimitError(BUSY_LOOP_MESSAGE)
        CPU_LIMIT.timeout_count += 1
        charge_work(STEP_CPU_SECONDS * self.limit_factor * WORK_PER_SECOND)
        if self.endless_factor is None:
            raise CpuTimeError(BUSY_LOOP_MESSAGE)
        if self.endless_factor <= CPU_LIMIT.factor:
            raise StepLimitError(BUSY_LOOP_MESSAGE)
        used_seconds, self.is_overdue = self.get_limit_seconds(), True
        return self.get_limit_seconds() - used_seconds

    @contextlib.contextmanager
    def exclude_cpu_time(self) -> Iterator[None]:
        """Keep the supervisor's work in the block, which Linux would not do, out of the limit."""
        start = time.thread_time()
        yield
        if self._cpu_deadline is not None:
            self._cpu_deadline += time.thread_time() - start

    def _read_cpu_time(self) -> float:
        # Expensive calls burn the supervisor's time instead of the client's.
        return self.read_client_cpu_time() + time.thread_time()

    def read_client_cpu_time(self) -> float:
        """Return the CPU seconds that the process has used on the host."""
        # The clock id is that of clock_getcpuclockid.
        return time.clock_gettime(~self._child.pid << 3 | 2)

    def queue_host_call(self, call: HostCall) -> None:
        """Have the process make a real system call before its next instruction."""
        if len(self._host_calls) == stub.HOST_CALL_CAPACITY:
            self.flush_host_calls()
        name, *arguments = call
        offset = stub.HOST_CALLS_OFFSET + len(self._host_calls) * stub.HOST_CALL.size
        stub.HOST_CALL.pack_into(
            self.shared, offset, CALL_NUMBERS[name], *arguments, *[0] * (6 - len(arguments))
        )
        self._host_calls.append(name)
        self.words[stub.HOST_CALL_COUNT] = len(self._host_calls)

    def flush_host_calls(self) -> None:
        """Make the queued calls now, without running the client."""
        if self._host_calls:
            self.words[stub.PAUSES_AFTER_CALLS] = 1
            self.resume()

    def _finish_host_calls(self) -> None:
        names, self._host_calls = self._host_calls, []
        self.words[stub.PAUSES_AFTER_CALLS] = 0
        index = len(names) - self.words[stub.HOST_CALL_COUNT]
        if not 0 <= index < len(names):
            return
        code = -self.words[(stub.HOST_CALLS_OFFSET + index * stub.HOST_CALL.size) // 8]
        if code == errno.ENOMEM:
            raise self._create_memory_error()
        if names[index] == "seccomp":
            cause = "forkhunt already runs under a seccomp listener, as in WSL2 with mirrored networking"
            if code != errno.EBUSY:
                cause = "the host needs Linux 5.9 or later with seccomp filters"
            raise SandboxError(
                f"cannot start a native sandbox: seccomp gave {errno.errorcode.get(code)}; {cause}"
            )
        raise LimitError(f"the host refused {names[index]} with {errno.errorcode.get(code)}")

    def change_pages(self, start: int, end: int, change: Callable[[int], int]) -> None:
        """Apply `change` to the flags of a range of pages, and enforce the memory limit."""
        self.pages.update(start, end, change)
        if self.pages.charged_size > self.memory_limit:
            raise self._create_memory_error()

    def read(self, address: int, size: int) -> bytes:
        """Return memory that the client can read. The caller bounds `size`."""
        if not self.pages.has_any(address, size, READABLE):
            raise SystemCallError(errno.EFAULT)
        return self.read_unchecked(address, size)

    def read_unchecked(self, address: int, size: int) -> bytes:
        """Return mapped memory, whatever its protection is."""
        try:
            data = os.pread(self._memory, size, address)
        except OSError:
            raise SystemCallError(errno.EFAULT) from None
        self._check_transfer(len(data), size)
        return data

    def read_code(self, size: int = MAX_INSTRUCTION_SIZE) -> bytes:
        """Return up to `size` bytes at the instruction pointer."""
        address = self.registers[stub.RIP]
        for length in size, min(size, -address % stub.PAGE_SIZE):
            with contextlib.suppress(SystemCallError):
                return self.read_unchecked(address, length)
        return b""

    def write(self, address: int, data: bytes | bytearray) -> None:
        """Overwrite memory that the client can write."""
        if not self.pages.has_any(address, len(data), mmap.PROT_WRITE):
            raise SystemCallError(errno.EFAULT)
        self.write_unchecked(address, data)

    def write_charged(self, address: int, data: bytes) -> None:
        """Overwrite mapped memory, and count it toward the memory limit even if it is not writable."""
        self.charge_range(address, len(data))
        self.write_unchecked(address, data)

    def charge_range(self, address: int, size: int) -> None:
        """Count the pages of `size` bytes toward the memory limit."""
        start, end = address & -stub.PAGE_SIZE, address + size + stub.PAGE_SIZE - 1 & -stub.PAGE_SIZE
        self.change_pages(start, end, lambda flags: flags | CHARGED)

    def write_unchecked(self, address: int, data: bytes | bytearray) -> None:
        """Overwrite mapped memory, whatever its protection is."""
        try:
            written_size = os.pwrite(self._memory, data, address)
        except OSError:
            raise SystemCallError(errno.EFAULT) from None
        self._check_transfer(written_size, len(data))

    def _check_transfer(self, size: int, expected_size: int) -> None:
        if size != expected_size:
            # A bad address gives EIO. Only the memory file of a dead process transfers nothing.
            raise SystemCallError(errno.EFAULT) if size else self._create_kill_error()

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
        return data.partition(b"\0")[0].decode(errors="surrogateescape")

    def close(self) -> None:
        """Kill the process and release its descriptors."""
        if self.tracer is not None:
            return
        self._release()
        self.on_poll_timeout = None
        for view in (self.registers, self.frame, self.words):
            view.release()
        self.shared.close()
