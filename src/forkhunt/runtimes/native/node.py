"""One native node: turns inbox records into a process's inputs, and its effects into outbox records."""

from collections.abc import Mapping
from random import Random
from typing import Final, NamedTuple

from forkhunt.model import abi
from forkhunt.model.daemon import Daemon, Launch
from forkhunt.model.limits import MAX_TESTED_SKEW_MS, Limits
from forkhunt.model.scenario import EPOCH_MS
from forkhunt.runtimes.cpu_limit import MARGIN_FACTOR
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.described import DescribedDaemon
from forkhunt.runtimes.native.errors import ClientError, LimitError, UnsupportedError
from forkhunt.runtimes.native.events import EventMatcher
from forkhunt.runtimes.native.frames import FramedTransport
from forkhunt.runtimes.native.gaps import attribute_limit, describe_gap, describe_startup_gap
from forkhunt.runtimes.native.host import Host
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.last_height import LastHeight
from forkhunt.runtimes.native.machine import Machine
from forkhunt.runtimes.native.mounting import create_system_files, mount_volume
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.process_group import ProcessGroup
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS
from forkhunt.runtimes.native.startup import Startup
from forkhunt.runtimes.native.volume import Volume
from forkhunt.runtimes.native.weak_volume import WeakVolume
from forkhunt.runtimes.work_clock import StartupMeter, advance_clocks, charge_work, read_clocks

# The one ABI timer, for the process's earliest deadline. Protocols leave the high ids to clients.
_DEADLINE_TIMER: Final = abi.TIMER_COUNT - 1
_MAX_DELAY_MS: Final = 1 << 40
STEP_WORK: Final = 30

Record = tuple[int, int, bytes]


class NodeStart(NamedTuple):
    """With the last height and the inputs of its steps, this decides all that a node does."""

    image: ExecutableImage
    daemon: Daemon
    seed: int
    node_index: int
    launch: Launch
    # The ABI files, by number.
    saved_files: Mapping[int, bytes | bytearray]


class _Running(NamedTuple):
    processes: ProcessGroup
    transport: Host | FramedTransport
    volume: Volume
    launch: Launch


def _compute_skew_ms(monotonic_ns: int, wall_ns: int) -> int:
    return (wall_ns - monotonic_ns) // MILLISECOND_NS - EPOCH_MS


class NativeNode:
    """The processes start in the first step."""

    def __init__(self, start: NodeStart, last_height: int) -> None:
        self._image, self._daemon, self._seed = start.image, start.daemon, start.seed
        self._pending_start: NodeStart | None = start
        self.last_height = LastHeight(last_height)
        self._work_factor = (start.launch.limits or Limits()).work_factor
        self._outbox = Outbox()
        self.console = Console(start.daemon, self._outbox, start.launch.revision)
        self._running: _Running | None = None
        self._has_had_input = False
        # When the kernel's timer expires, in milliseconds of the monotonic clock.
        self._timer_ms: int | None = None

    def step(self, inbox: list[Record], monotonic_ns: int, wall_ns: int) -> bytes:
        """Return the outbox for `inbox`, or raise ClientError or StepError."""
        is_starting = self._running is None or self._running.processes.daemon.is_starting
        meter = StartupMeter() if is_starting and not self._outbox.finalized_height else None
        start_ticks, _ = read_clocks()
        try:
            return self._run_step(inbox, monotonic_ns, wall_ns)
        except ClientError as error:
            raise self._attribute_error(error, _compute_skew_ms(monotonic_ns, wall_ns)) from None
        finally:
            if self._work_factor > 1:
                advance_clocks((self._work_factor - 1) * (read_clocks()[0] - start_ticks), 0)
            if meter is not None:
                meter.stop()

    def _is_new_node(self, volume: Volume) -> bool:
        return volume.is_new and not self._outbox.finalized_height

    def _select_endless_factor(self, running: _Running, skew_ms: int) -> int | None:
        """Return the multiple of the default CPU time from which a step is the daemon's busy loop, if any."""
        processes, _, volume, launch = running
        if launch.limits is None or launch.limits.step_seconds is not None or not launch.has_gap_errors:
            return None
        if skew_ms > MAX_TESTED_SKEW_MS or (processes.daemon.is_starting and self._is_new_node(volume)):
            return None
        return 1 if self._image.has_endless_step else MARGIN_FACTOR

    def _attribute_error(self, error: ClientError, skew_ms: int) -> ClientError | StepError:
        if self._running is None:
            return error
        processes, _, volume, launch = self._running
        if launch.limits is None or not launch.has_gap_errors:
            return error
        process = processes.last_process
        if isinstance(error, LimitError):
            cause = attribute_limit(
                error,
                launch.limits,
                is_starting=process.is_starting,
                is_new_node=self._is_new_node(volume),
                skew_ms=skew_ms,
            )
            self._image.has_endless_step |= process.is_overdue and isinstance(cause, ClientError)
        else:
            gap = describe_gap(process, self.console.get_fatal_text())
            if gap is None and self._is_new_node(volume) and not self._has_had_input:
                gap = describe_startup_gap(process, error)
            cause = error if gap is None else UnsupportedError(f"{error}, {gap}")
        if isinstance(cause, StepError):
            return type(cause)(self.console.describe_failure(f"{self._image.name}: {cause}"))
        return cause

    def _run_step(self, inbox: list[Record], monotonic_ns: int, wall_ns: int) -> bytes:
        self.console.step_log_size = 0
        charge_work(STEP_WORK)
        if self._pending_start is not None:
            self._start(self._pending_start)
        if self._running is None:
            return b""
        for kind, argument, payload in inbox:
            self._has_had_input |= kind in (abi.MESSAGE, abi.SUBMIT)
            if kind == abi.MESSAGE:
                self._running.transport.deliver(argument, payload)
            elif kind == abi.SUBMIT:
                self._running.transport.deliver(None, payload)
            elif kind == abi.TIMER:
                self._timer_ms = None
        self._running.volume.time_ms = monotonic_ns // MILLISECOND_NS
        skew_ms = _compute_skew_ms(monotonic_ns, wall_ns)
        self._running.processes.endless_factor = self._select_endless_factor(self._running, skew_ms)
        transport = self._running.transport
        offset_ns = transport.clock_offset_ns if isinstance(transport, Host) else 0
        deadline_ns = self._running.processes.run_step(monotonic_ns + offset_ns, wall_ns + offset_ns)
        self._update_timer(None if deadline_ns is None else deadline_ns - offset_ns, monotonic_ns)
        return self._take_trace() + self._outbox.take()

    def _take_trace(self) -> bytes:
        """It precedes the other records, so that a crash at one of those does not cut it off."""
        return b"" if self._image.breakpoints is None else self._image.breakpoints.take_trace()

    def describe_failure(self, message: str) -> str:
        """Return the error `message` of the last step, with an excerpt of its log."""
        return self.console.describe_failure(message)

    def take_log(self) -> bytes:
        """Return and clear the log."""
        return self.console.take_log()

    def get_failed_outbox(self) -> bytes:
        """Return the records of the step that raised ClientError, up to its last finalization."""
        return self._take_trace() + self._outbox.get_finalized_prefix()

    def _update_timer(self, deadline_ns: int | None, monotonic_ns: int) -> None:
        timer_ms = None if deadline_ns is None else deadline_ns // MILLISECOND_NS
        if timer_ms == self._timer_ms:
            return
        self._timer_ms = timer_ms
        if timer_ms is None:
            self._outbox.add_record(abi.CANCEL_TIMER, _DEADLINE_TIMER)
        else:
            delay_ms = min(timer_ms - monotonic_ns // MILLISECOND_NS, _MAX_DELAY_MS)
            self._outbox.add_record(abi.SET_TIMER, _DEADLINE_TIMER, delay_ms.to_bytes(8, "little"))

    def _start(self, start: NodeStart) -> None:
        index, launch, self._pending_start = start.node_index, start.launch, None
        if self._daemon.transport == "host":
            self._outbox.events = EventMatcher(
                self._daemon.log_patterns.get_event_patterns(), launch.triggers
            )
        if isinstance(self._daemon, DescribedDaemon):
            trigger_patterns = (trigger.log for trigger in launch.triggers if trigger.log is not None)
            self.console.select_patterns((*self._daemon.log_patterns.list_patterns(), *trigger_patterns))
        # Separate from the scheduler's generator, so that a draw from one does not shift the other.
        random = Random(2 * self._seed + 1)
        system_files = create_system_files(self._image, random.randbytes)
        volume = mount_volume(self._daemon, launch, system_files, start.saved_files, self._outbox)
        transport = (
            Host(
                launch,
                self.last_height,
                index,
                self._seed,
                self._outbox,
                self.console,
                isinstance(volume, WeakVolume),
            )
            if self._daemon.transport == "host"
            else FramedTransport(self._daemon, launch.addresses, index, self._outbox)
        )
        limits = launch.limits or Limits()
        machine = Machine(
            self._image, transport, volume, random, {}, launch.revision, limits, launch.failing_calls
        )
        processes = ProcessGroup(
            machine._replace(cpu_count=launch.cpu_count), 2 * self._seed, launch.environment
        )
        self._running = _Running(processes, transport, volume, launch)
        if isinstance(transport, Host):
            transport.attach_processes(processes, volume.is_new)
        Startup(launch, processes, volume, self.console).start_programs()

    def stop(self) -> None:
        """Kill the processes, if there are any."""
        if self._running is not None:
            self._running.processes.close()
        self._running = None
