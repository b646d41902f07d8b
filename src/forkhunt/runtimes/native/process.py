"""One supervised process: runs its threads, one at a time, and dispatches their system calls."""

import errno
import os
import signal
import struct
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from random import Random
from typing import Final, NoReturn

from forkhunt.files.native.archive import EXECUTABLE_PATH
from forkhunt.model.limits import DEFAULT_STEP_SECONDS, STARTUP_MS
from forkhunt.model.revision import Revision
from forkhunt.model.scenario import Suspend
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.interface import SuspensionWaitError
from forkhunt.runtimes.native.call_names import CALL_NAMES, CALL_NUMBERS
from forkhunt.runtimes.native.errors import (
    ClientError,
    CpuTimeError,
    DeniedCallError,
    StepLimitError,
    SystemCallError,
    UnsupportedError,
)
from forkhunt.runtimes.native.go_monitor import GoMonitor
from forkhunt.runtimes.native.hooks import Hooks
from forkhunt.runtimes.native.linux.files import Device, OpenFile
from forkhunt.runtimes.native.linux.memory import READ_WRITE
from forkhunt.runtimes.native.linux.program import load_program
from forkhunt.runtimes.native.linux.sockets import Socket
from forkhunt.runtimes.native.linux.streams import PipeEnd, Sink
from forkhunt.runtimes.native.linux.threads import YIELD_NS
from forkhunt.runtimes.native.machine import Machine
from forkhunt.runtimes.native.processor import Trap, emulate_instruction
from forkhunt.runtimes.native.refusals import REFUSAL_RESULTS, Refusals
from forkhunt.runtimes.native.sandbox import BUSY_LOOP_MESSAGE, Sandbox
from forkhunt.runtimes.native.scheduler import (
    MAX_TIME_SLICE,
    MILLISECOND_NS,
    SECOND_NS,
    Thread,
    ThreadScheduler,
)
from forkhunt.runtimes.native.spin_loops import SpinDetector, SpinLoop
from forkhunt.runtimes.native.stub import (
    CLOCK_NS,
    EMPTY_EPOLL,
    INTERRUPT_SIGNAL,
    LOG_LENGTH,
    RAX,
    REGISTERS_OFFSET,
    RIP,
    SIGNAL_INFO_OFFSET,
    TIME_SLICE,
)
from forkhunt.runtimes.native.system_calls import SystemCalls
from forkhunt.runtimes.native.traps import take_trap
from forkhunt.runtimes.work_clock import charge_work

# Calls in one step, those that the stub answers included.
STEP_CALL_LIMIT: Final = 300_000
# A longer step may be polling the clock. Each check then advances it by this much for each further call,
# which adds up to 100 ms in 11,000 calls, and to 8 seconds at the limit.
_POLLING_CALL_COUNT: Final = 200_000
_POLLING_NS: Final = 100
# The limit of CPU time applies to this many calls, so that a slow host can reach the limit of calls.
_METERED_CALL_COUNT: Final = 20_000
_CHECK_INTERVAL: Final = 64
_CALL_NS: Final = 200
# Instructions cannot be counted, so a call's work includes the average computation between two calls.
_CALL_WORK: Final = 5
# The additional work of a call that the stub passes to the supervisor.
_SUPERVISED_CALL_WORK: Final = 20
_START_WORK: Final = 5_000
# A spin loop counts as this many calls, which is about what it costs to find.
_SPIN_CALL_COUNT: Final = 2_000
# For so long after the end of its step, the timers of other threads can still release a spinning thread.
_MAX_SPIN_NS: Final = 8 * SECOND_NS
# After so many calls in one step, other threads may be waiting for a suspended one, which then resumes.
_SUSPENSION_CALL_COUNT: Final = 50_000
_COUNTED_SPIN_MESSAGE: Final = (
    "made no call for too long while a thread was suspended, as a loop that counts its iterations does if "
    "it waits for that thread; remove that `suspend` rule"
)
# After this share of a step's CPU time without a call, the suspended threads get `_RELEASE_NS` to end the
# loop. Probes double their interval, so one is certain to come between this share and the limit.
_COUNTED_SPIN_SHARE: Final = 0.4
_RELEASE_NS: Final = 100 * MILLISECOND_NS
# Two endless loops would otherwise take turns forever.
_MAX_RELEASE_COUNT: Final = 8
# In one of this many Go processes, the monitor thread runs as on a real host, so no schedule is lost.
_AWAKE_MONITOR_PERIOD: Final = 9
_SYSCALL_SIZE: Final = 2
# Never preemption points: allocators make them under spin locks whose loops have no call and no `pause`.
_ALLOCATOR_CALLS: Final = frozenset(
    CALL_NUMBERS[name]
    for name in ("mmap", "munmap", "mremap", "mprotect", "madvise", "brk", "sched_getaffinity")
)
# These neither read a file nor cause a record, so stores to mapped files need not be collected first.
_SILENT_CALLS: Final = _ALLOCATOR_CALLS | {
    CALL_NUMBERS[name]
    for name in (
        *("futex", "sched_yield", "clock_gettime", "gettimeofday", "nanosleep", "clock_nanosleep", "getpid"),
        *("epoll_wait", "epoll_pwait", "epoll_ctl", "poll", "rt_sigprocmask", "gettid", "fcntl"),
    )
}
_SIGSYS: Final = int(signal.SIGSYS)


# The registers of a call, in the order of struct sigcontext.
_unpack_call: Final = struct.Struct("<3q40x2q16x2q").unpack_from


class Process:
    """Everything that it does is a function of `machine`, `seed`, and what the caller feeds it.

    `call_count` has the calls since `start_step`. `call_hooks` has the handlers that precede a system call,
    by its number, as those of `Hooks` run before an instruction. Each of `resumptions` ends a suspension.
    """

    def __init__(self, machine: Machine, seed: int) -> None:
        charge_work(_START_WORK)
        self._image, self._random, self._limits = machine.image, machine.random, machine.limits
        revision = machine.revision
        self._sandbox = sandbox = Sandbox(self._image.descriptor, self._limits.get_memory_size())
        self.refusals = Refusals(machine.failing_calls)
        self.is_starting = True
        self._startup_end_ns: int | None = None
        schedule_random = Random(seed)
        self.scheduler = ThreadScheduler(sandbox, schedule_random)
        calls = SystemCalls(machine, sandbox, self.scheduler, schedule_random)
        self._handlers, self._descriptors, self._transfers = (
            calls.handlers,
            calls.descriptors,
            calls.transfers,
        )
        self._signals, self._memory, self.paths = calls.signals, calls.memory, calls.paths

        self.call_count, self._next_check_count = 0, _CHECK_INTERVAL
        self._spin_detector = SpinDetector(sandbox, self._image.spin_addresses)
        self._spin_loops: list[SpinLoop] = []
        # Where the build's executable is loaded, unless this process runs another of its programs.
        self._executable_base: int | None = None
        self._hooks: Hooks | None = None
        self._may_defer_monitor = (
            revision >= Revision.SLEEPING_GO_MONITOR and seed % _AWAKE_MONITOR_PERIOD != 0
        )
        self._go_monitor: GoMonitor | None = None
        self.call_hooks: dict[int, list[Callable[[], bool]]] = {}
        self.resumptions: list[Callable[[], None]] = []
        # The rule of each resumption, and the start and duration of its suspension in nanoseconds.
        self.suspensions: dict[Callable[[], None], tuple[Suspend, int, int]] = {}
        self._awaited_ms: dict[Suspend, int] = {}
        self._release_count = 0
        if revision >= Revision.SPIN_LOOPS:
            sandbox.on_poll_timeout = self._spin_detector.request_probe

    def start(
        self, command: Sequence[str], environment: Mapping[str, str], write_output: Sink, write_error: Sink
    ) -> None:
        """Load the executable `command[0]`. Its first instruction runs in `run`."""
        self._descriptors.add(OpenFile(Device(lambda _size: b""), os.O_RDONLY, self._descriptors))
        for sink in write_output, write_error:
            self._descriptors.add(PipeEnd(os.O_WRONLY, sink))
        try:
            entropy = self._random.randbytes(16)
            base = load_program(self._sandbox, self._memory, self._image, command, environment, entropy)
        except SystemCallError:
            raise ClientError("the executable's segments cannot be loaded") from None
        if self._may_defer_monitor and command[0] in self._image.go_programs:
            self._go_monitor = GoMonitor(self._sandbox, self.scheduler)
        self._executable_base = base if command[0] == EXECUTABLE_PATH else None
        if self._executable_base is not None and self._image.on_start is not None:
            self._image.on_start(self._sandbox, self.scheduler)

    def get_hooks(self) -> Hooks:
        """Return the hooks in the build's executable, which the process must have started."""
        if self._hooks is None:
            self._hooks = Hooks(self._sandbox, self._image, self._executable_base or 0)
        return self._hooks

    def allocate_memory(self, size: int) -> int:
        """Map `size` writable bytes that the program does not know of, and return their address."""
        address = self._memory.find_free_range(size)
        self._memory.map_range(address, address + size, READ_WRITE)
        self._sandbox.flush_host_calls()
        return address

    def find_peer_host(self, descriptor: int) -> str:
        """Return the address to which the socket `descriptor` is connected, or "" for any other number."""
        socket = self._descriptors.entries.get(descriptor)
        return socket.remote_address.host if isinstance(socket, Socket) and socket.remote_address else ""

    def start_step(self) -> None:
        """Start to count the calls of a new step."""
        self.call_count = 0
        self.refusals.start_step()

    def _select_limits(self) -> None:
        now_ns = self.scheduler.get_time()
        self._startup_end_ns = self._startup_end_ns or now_ns + STARTUP_MS * MILLISECOND_NS
        self.is_starting = now_ns < self._startup_end_ns
        step_seconds = self._limits.get_step_seconds(is_starting=self.is_starting)
        self._sandbox.limit_factor = CPU_LIMIT.step_factor * step_seconds / DEFAULT_STEP_SECONDS

    @property
    def is_overdue(self) -> bool:
        """Whether the process has continued beyond the CPU time of its step."""
        return self._sandbox.is_overdue

    def run(self, horizon_ns: int, endless_factor: int | None) -> None:
        """Run until every thread is blocked beyond `horizon_ns`. `endless_factor` is that of `Sandbox`."""
        self._sandbox.endless_factor = endless_factor
        scheduler, registers, words = self.scheduler, self._sandbox.registers, self._sandbox.words
        # The limits must not drop within a step, in which the calls add up.
        if self.is_starting and not self.call_count:
            self._select_limits()
        self._next_check_count = min(self._next_check_count, self.call_count + _CHECK_INTERVAL)
        self._reset_cpu_time()
        self._memory.mappings.compared_size = 0
        scheduler.follow_wall_clock()
        if (go_monitor := self._go_monitor) is not None:
            go_monitor.horizon_ns = horizon_ns
        while thread := (
            self._pick_beside_spin_loops(horizon_ns)
            if self._spin_loops
            else scheduler.pick_thread(horizon_ns)
        ):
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
            scheduler.run_start_ns = words[CLOCK_NS]
            self._run_thread(thread)
            scheduler.charge_cpu_time()
            if go_monitor is not None:
                go_monitor.observe_stop(thread)
        if self._memory.mappings.writable:
            self._memory.mappings.collect_stores()
        if self._sandbox.is_overdue:
            raise CpuTimeError(BUSY_LOOP_MESSAGE)

    def _pick_beside_spin_loops(self, horizon_ns: int) -> Thread:
        """Take a runnable thread. A step cannot end while a thread is parked in a spin loop."""
        for loop in [loop for loop in self._spin_loops if self._spin_detector.is_released(loop)]:
            self._spin_loops.remove(loop)
            self.scheduler.runnable.append(loop.thread)
        if self._spin_loops and not self.scheduler.runnable:
            self._resume_threads()
        if (thread := self.scheduler.pick_thread(horizon_ns + _MAX_SPIN_NS)) is None:
            raise ClientError(BUSY_LOOP_MESSAGE)
        return thread

    def _resume_threads(self) -> None:
        """End each suspension early, since a thread that waits for it without blocking is no busy loop."""
        for resume_thread in list(self.resumptions):
            resume_thread()

    def _is_waiting_for_suspension(self) -> bool:
        """Test whether the interrupted thread can be in a counted loop that only a suspended one ends."""
        if not self.resumptions or self._release_count >= _MAX_RELEASE_COUNT:
            return False
        limit_seconds = _COUNTED_SPIN_SHARE * self._sandbox.get_limit_seconds()
        return self._spin_detector.read_period_seconds() > limit_seconds

    def _release_counted_spin(self, thread: Thread) -> NoReturn:
        """Suspend `thread` instead of the others. If its loop still does not end, `run` raises that error.

        The count of its iterations depends on the host, so the process must not outlive this step.
        """
        scheduler = self.scheduler
        for rule, start_ns, duration_ns in self.suspensions.values():
            self._awaited_ms[rule] = (
                rule.duration_ms * (scheduler.get_time() - start_ns) // max(1, duration_ns)
            )
        self._resume_threads()
        self._release_count += 1
        CPU_LIMIT.timeout_count += 1

        def resume_thread() -> None:
            del scheduler.deadlines[resume_thread]
            self.resumptions.remove(resume_thread)
            scheduler.runnable.append(thread)

        scheduler.deadlines[resume_thread] = end_ns = scheduler.get_time() + _RELEASE_NS
        self.resumptions.append(resume_thread)
        self.run(end_ns, self._sandbox.endless_factor)
        error = SuspensionWaitError(f"{self._image.name} {_COUNTED_SPIN_MESSAGE}")
        error.elapsed_ms = self._awaited_ms
        raise error

    def close_descriptors(self) -> None:
        """Close the files and connections, as the end of a process does."""
        for number in list(self._descriptors.entries):
            self._descriptors.remove(number)

    def send_signal(self, number: int) -> None:
        """Send a signal as another process would."""
        self._signals.sys_kill(0, number)

    def end_threads(self) -> None:
        """End the process as its exit does. Its clock and the deadlines of others stay, until `close`."""
        self._resume_threads()
        self.scheduler.remove_threads()
        self._spin_loops.clear()
        self.close_descriptors()

    def close(self) -> None:
        """Kill the process."""
        if self._executable_base is not None:
            self._image.has_generated_code |= self._memory.has_generated_code
        self._memory.mappings.close()
        self._sandbox.close()

    def _run_thread(self, thread: Thread) -> None:
        """Run the current thread until it blocks, exits or is preempted."""
        sandbox, scheduler = self._sandbox, self.scheduler
        words, frame, runnable = sandbox.words, sandbox.frame, scheduler.runnable
        mappings, refusals, call_hooks = self._memory.mappings, self.refusals, self.call_hooks
        descriptors = self._descriptors
        time_slice = scheduler.draw_time_slice() if runnable else MAX_TIME_SLICE
        while True:
            if thread.pending_signals:
                self._signals.deliver_pending(thread)
            words[TIME_SLICE] = time_slice
            epoll_number, ready_watches = descriptors.polled_set
            words[EMPTY_EPOLL] = -1 if ready_watches else epoll_number
            try:
                sandbox.resume()
                is_spinning = frame[SIGNAL_INFO_OFFSET] != _SIGSYS and self._pass_hidden_traps(thread)
            except ClientError as error:
                self._transfers.replay_log()  # A value can precede a busy loop.
                if self.resumptions and isinstance(error, StepLimitError):
                    raise UnsupportedError(f"{self._image.name} {_COUNTED_SPIN_MESSAGE}") from None
                raise
            if mappings.writable and (words[LOG_LENGTH] or sandbox.registers[RAX] not in _SILENT_CALLS):
                mappings.collect_stores()
            if words[LOG_LENGTH]:
                self._transfers.replay_log()
            words[CLOCK_NS] += _CALL_NS
            unused_count = words[TIME_SLICE]
            call_count = 1 + (time_slice - unused_count if unused_count < time_slice else 0)
            charge_work(_SUPERVISED_CALL_WORK + _CALL_WORK * call_count)
            self.call_count += call_count
            if self.call_count >= self._next_check_count:
                self._check_progress()

            if frame[SIGNAL_INFO_OFFSET] == _SIGSYS:
                r8, r9, r10, rdi, rsi, rdx, number = _unpack_call(frame, REGISTERS_OFFSET)
                if call_hooks and any(handler() for handler in list(call_hooks.get(number, ()))):
                    sandbox.registers[RIP] -= _SYSCALL_SIZE
                    return
                try:
                    result = self._handlers.get(number, _deny_call)(rdi, rsi, rdx, r10, r8, r9)
                except SystemCallError as error:
                    result = -error.code
                except DeniedCallError as error:
                    result = self._fail_call(number, error)
                if result is None:
                    return
                if result in REFUSAL_RESULTS or number == refusals.pending_number:
                    refusals.record_result(number, result, self.call_count)
                sandbox.registers[RAX] = result
                if number in _ALLOCATOR_CALLS:
                    time_slice = min(max(0, unused_count), MAX_TIME_SLICE)
                    continue
            elif is_spinning:
                return
            elif self._hooks is not None and self._hooks.is_at_hook():
                if self._hooks.run_handlers(partial(self._signals.deliver_fault, thread)):
                    return
            elif self._handle_trap(thread):
                unused_count = 0

            # Time slices are memoryless, so a new one is drawn after each call that reaches here.
            time_slice = scheduler.draw_time_slice() if runnable else MAX_TIME_SLICE
            if unused_count <= 0 or not time_slice:
                runnable.append(thread)
                return

    def _pass_hidden_traps(self, thread: Thread) -> bool:
        """Run past breakpoints and interrupts without a trace. Return whether the thread was parked."""
        sandbox, breakpoints, base = self._sandbox, self._image.breakpoints, self._executable_base
        while True:
            if sandbox.frame[SIGNAL_INFO_OFFSET] != INTERRUPT_SIGNAL:
                if self._hooks is not None and self._hooks.is_at_hook():
                    return False
                if breakpoints is None or base is None or not breakpoints.handle_trap(sandbox, base):
                    return False
                sandbox.resume()
            elif (words := self._spin_detector.probe()) is not None:
                self._spin_loops.append(SpinLoop(thread, words))
                self.call_count += _SPIN_CALL_COUNT
                charge_work(_SPIN_CALL_COUNT * _SUPERVISED_CALL_WORK)
                self._reset_cpu_time()
                return True
            elif sandbox.frame[SIGNAL_INFO_OFFSET] == INTERRUPT_SIGNAL:
                if self._is_waiting_for_suspension():
                    self._release_counted_spin(thread)
                sandbox.resume()

    def _fail_call(self, number: int, error: DeniedCallError) -> int:
        """Return the result of an unsupported call, if the description lets it fail."""
        if (result := self.refusals.fail_call(number, self.call_count)) is not None:
            return result
        name, detail = CALL_NAMES.get(number, number), f" ({error})" if error.args else ""
        raise UnsupportedError(
            f"{self._image.name} made an unsupported system call: {name}{detail}"
        ) from None

    def _check_progress(self) -> None:
        """Keep a thread that never blocks from stopping the other threads or the run."""
        if (call_count := int(self.call_count / self._sandbox.limit_factor)) > STEP_CALL_LIMIT:
            raise StepLimitError(BUSY_LOOP_MESSAGE)
        if self.call_count > _SUSPENSION_CALL_COUNT:
            self._resume_threads()
        self.scheduler.advance_time(max(0, call_count - _POLLING_CALL_COUNT) * _POLLING_NS)
        self._next_check_count = self.call_count + _CHECK_INTERVAL
        self._sandbox.check_cpu_time()
        if self.call_count >= self._metered_end_count:
            self._reset_cpu_time()
        self.scheduler.expire_deadlines()
        if self._go_monitor is not None:
            self._go_monitor.check_progress()

    def _reset_cpu_time(self) -> None:
        self._metered_end_count = self.call_count + _METERED_CALL_COUNT
        self._sandbox.reset_cpu_time()

    def _handle_trap(self, thread: Thread) -> bool:
        """Emulate a replaced instruction or pass on a fault. Return whether the thread is spinning."""
        if (trap := take_trap(self._sandbox, self._image.name)) is None:
            self._signals.deliver_fault(thread)
            return False
        emulate_instruction(trap, self._sandbox.registers, self.scheduler.get_time())
        if trap is Trap.PAUSE:
            self.scheduler.advance_time(YIELD_NS)
        return trap is Trap.PAUSE


def _deny_call(*_: int) -> int:
    raise DeniedCallError
