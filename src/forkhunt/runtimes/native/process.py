"""One supervised process: runs its threads, one at a time, and dispatches their system calls."""

import contextlib
import errno
import os
import signal
import stat
from collections.abc import Callable, Sequence
from functools import cache
from random import Random
from typing import Final

from forkhunt.runtimes.native.call_names import CALL_NAMES, CALL_NUMBERS
from forkhunt.runtimes.native.errors import ClientError, DeniedCallError, SystemCallError
from forkhunt.runtimes.native.image import Image
from forkhunt.runtimes.native.linux.clocks import Clocks
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable
from forkhunt.runtimes.native.linux.file_system import FileSystem
from forkhunt.runtimes.native.linux.files import Device, File, OpenFile
from forkhunt.runtimes.native.linux.memory import Memory
from forkhunt.runtimes.native.linux.polling import Polling
from forkhunt.runtimes.native.linux.program import load_program
from forkhunt.runtimes.native.linux.signals import Signals
from forkhunt.runtimes.native.linux.sockets import Network, Sockets
from forkhunt.runtimes.native.linux.streams import PipeEnd, Sink
from forkhunt.runtimes.native.linux.system import CONSTANT_RESULTS, System
from forkhunt.runtimes.native.linux.threads import YIELD_NS, Threads
from forkhunt.runtimes.native.linux.transfers import Transfers
from forkhunt.runtimes.native.processor import Trap, emulate_instruction
from forkhunt.runtimes.native.sandbox import BUSY_LOOP_MESSAGE, Sandbox
from forkhunt.runtimes.native.scheduler import Scheduler, Thread
from forkhunt.runtimes.native.stub import (
    CLOCK_NS,
    LOG_LENGTH,
    R8,
    R9,
    R10,
    RAX,
    RDI,
    RDX,
    RIP,
    RSI,
    SIGNAL_INFO_OFFSET,
    TIME_SLICE,
)

# Calls in one step, those that the stub answers included.
STEP_CALL_LIMIT: Final = 200_000
# The time slice of a thread that runs alone. The supervisor checks deadlines and limits after it.
_MAX_TIME_SLICE: Final = 256
_CPU_CHECK_INTERVAL: Final = 32
_CALL_NS: Final = 200
_SYSCALL_SIZE: Final = 2
# Each instance draws one. With 0, other threads run during a sync only if the time slice ends.
_SYNC_LATENCIES_NS: Final = (0, 0, 10_000, 100_000)
_SIGSYS: Final = int(signal.SIGSYS)
_TRAPS: Final = {bytes([trap]): trap for trap in Trap}

Handler = Callable[[int, int, int, int, int, int], int | None]


@cache
def _list_handlers(component_type: type) -> list[tuple[int, str]]:
    return [(CALL_NUMBERS[name[4:]], name) for name in dir(component_type) if name.startswith("sys_")]


def _create_constant_handler(result: int) -> Handler:
    return lambda *_: result


_CONSTANT_HANDLERS: Final = {
    CALL_NUMBERS[name]: _create_constant_handler(result) for name, result in CONSTANT_RESULTS.items()
}


class Process:
    """Everything that it does is a function of `image`, `seed`, and what the caller feeds it."""

    def __init__(
        self,
        sandbox: Sandbox,
        image: Image,
        seed: int,
        network: Network,
        create_file: Callable[[str], File | None],
    ) -> None:
        self._sandbox = sandbox
        self._image = image
        # Separate generators, so that one more draw from either leaves the other's sequence alone.
        schedule_random, self._random = Random(2 * seed), Random(2 * seed + 1)
        self.scheduler = scheduler = Scheduler(sandbox, schedule_random)
        self._descriptors = descriptors = DescriptorTable(sandbox)
        self._transfers = Transfers(sandbox, scheduler, descriptors)
        self._signals = Signals(sandbox, scheduler)
        self._memory = Memory(sandbox, descriptors)
        sync_latency_ns = schedule_random.choice(_SYNC_LATENCIES_NS)
        self.file_system = FileSystem(sandbox, scheduler, descriptors, create_file, sync_latency_ns)
        components: tuple[object, ...] = (
            self._transfers,
            self._signals,
            self._memory,
            self.file_system,
            Clocks(sandbox, scheduler, descriptors),
            Polling(sandbox, scheduler, descriptors),
            Sockets(sandbox, descriptors, self._transfers, network),
            System(sandbox, self._random),
            Threads(sandbox, scheduler),
        )
        self._handlers = _CONSTANT_HANDLERS | {
            number: getattr(component, name)
            for component in components
            for number, name in _list_handlers(type(component))
        }

        self._remaining_call_count = 0

    def add_directory(self, path: str) -> None:
        """Create the empty directory `path`."""
        self.file_system.add_file(path, File(file_type=stat.S_IFDIR))

    def start(self, arguments: Sequence[str], write_output: Sink, write_error: Sink) -> None:
        """Load the executable. Its first instruction runs in `run`."""
        null_device = Device(lambda _size: b"")
        files: dict[str, File] = {"/dev/null": null_device, "/dev/zero": Device(bytes)}
        files |= dict.fromkeys(("/dev/random", "/dev/urandom"), Device(self._random.randbytes))
        files |= {
            path: File(file.content, image_offset=file.offset) for path, file in self._image.files.items()
        }
        for path, file in files.items():
            self.file_system.add_file(path, file)
        self._descriptors.add(OpenFile("/dev/null", null_device, os.O_RDONLY))
        for sink in write_output, write_error:
            self._descriptors.add(PipeEnd(os.O_WRONLY, sink))
        try:
            load_program(self._sandbox, self._memory, self._image, arguments, self._random.randbytes(16))
        except SystemCallError:
            raise ClientError("the executable's segments cannot be loaded") from None

    def run(self, horizon_ns: int) -> None:
        """Run until every thread is blocked beyond `horizon_ns`."""
        scheduler, registers = self.scheduler, self._sandbox.registers
        self._remaining_call_count = STEP_CALL_LIMIT
        self._sandbox.reset_cpu_time()
        while (thread := scheduler.pick_thread(horizon_ns)) is not None:
            wait, result = thread.wait, None
            if wait is not None and (result := scheduler.finish_wait(thread, wait)) is None:
                continue
            if thread is not scheduler.current:
                scheduler.switch_thread(thread)
            if wait is not None and result is not None:
                if result == -errno.EINTR and wait.is_restartable and self._signals.restarts_calls(thread):
                    registers[RIP] -= _SYSCALL_SIZE
                else:
                    registers[RAX] = result
            self._run_thread(thread)

    def _run_thread(self, thread: Thread) -> None:
        """Run the current thread until it blocks, exits or is preempted."""
        sandbox, scheduler, handlers = self._sandbox, self.scheduler, self._handlers
        words, frame, registers, runnable = (
            sandbox.words,
            sandbox.frame,
            sandbox.registers,
            scheduler.runnable,
        )
        time_slice = min(scheduler.draw_time_slice(), _MAX_TIME_SLICE) if runnable else _MAX_TIME_SLICE
        while True:
            if thread.pending_signals:
                self._signals.deliver_pending(thread)
            words[TIME_SLICE] = time_slice
            sandbox.resume()
            if words[LOG_LENGTH]:
                self._transfers.replay_log()
            unused_count = words[TIME_SLICE]
            self._count_calls(1 + max(0, time_slice - unused_count))
            words[CLOCK_NS] += _CALL_NS

            if frame[SIGNAL_INFO_OFFSET] == _SIGSYS:
                number = registers[RAX]
                try:
                    result = handlers.get(number, _deny_call)(
                        registers[RDI],
                        registers[RSI],
                        registers[RDX],
                        registers[R10],
                        registers[R8],
                        registers[R9],
                    )
                except SystemCallError as error:
                    result = -error.code
                except DeniedCallError as error:
                    detail = f" ({error})" if error.args else ""
                    raise ClientError(
                        f"denied system call: {CALL_NAMES.get(number, number)}{detail}"
                    ) from None
                if result is None:
                    return
                registers[RAX] = result
            elif self._handle_trap(thread):
                unused_count = 0

            # Time slices are memoryless, so a new one is drawn after each call that reaches here.
            time_slice = min(scheduler.draw_time_slice(), _MAX_TIME_SLICE) if runnable else _MAX_TIME_SLICE
            if unused_count <= 0 or not time_slice:
                runnable.append(thread)
                return

    def _count_calls(self, count: int) -> None:
        self._remaining_call_count -= count
        if self._remaining_call_count < 0:
            raise ClientError(BUSY_LOOP_MESSAGE)
        if self._remaining_call_count % _CPU_CHECK_INTERVAL < count:
            self._sandbox.check_cpu_time()

    def _handle_trap(self, thread: Thread) -> bool:
        """Emulate a replaced instruction or pass on a fault. Return whether the thread is spinning."""
        registers = self._sandbox.registers
        trap = None
        if self._sandbox.frame[SIGNAL_INFO_OFFSET] == signal.SIGTRAP:
            with contextlib.suppress(SystemCallError):
                trap = _TRAPS.get(self._sandbox.read(registers[RIP], 1))
        if trap is None:
            self._signals.deliver_fault(thread)
            return False
        registers[RIP] += 1
        emulate_instruction(trap, registers, self.scheduler.get_time())
        if trap is Trap.PAUSE:
            self.scheduler.advance_time(YIELD_NS)
        return trap is Trap.PAUSE


def _deny_call(*_: int) -> int:
    raise DeniedCallError
