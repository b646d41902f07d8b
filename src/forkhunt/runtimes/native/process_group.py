"""The processes of one node: its daemon, and the commands that run before it or beside it."""

from collections.abc import Callable, Mapping, Sequence
from typing import Final

from forkhunt.files.native.archive import EXECUTABLE_PATH
from forkhunt.runtimes.native.errors import ClientError, ExitError
from forkhunt.runtimes.native.linux.streams import Sink
from forkhunt.runtimes.native.machine import Machine
from forkhunt.runtimes.native.process import Process
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS
from forkhunt.runtimes.work_clock import charge_work

_MAX_COMMAND_COUNT: Final = 32
# A command spends most of its time on initialization, which makes few calls.
_COMMAND_WORK: Final = 25_000


class ProcessGroup:
    """Runs one process at a time, until all are blocked. The daemon does not run while `is_daemon_paused`.

    `last_process` is the one that ran last. `endless_factor` applies to each `Process.run`.
    The host's timers stay on `daemon`, also after its exit. `server` is the process that runs the build's
    executable now: `daemon`, a later one, or none. Its failure is the node's, unless `accept_exit` is true.
    """

    def __init__(self, machine: Machine, seed: int, environment: Mapping[str, str]) -> None:
        self._machine, self._environment = machine, environment
        self.daemon = self.last_process = Process(machine, seed)
        self.server: Process | None = None
        self.accept_exit: Callable[[ClientError], bool] | None = None
        self.is_daemon_paused = False
        self.endless_factor: int | None = None
        # Each command's executable, and the callback for its exit status.
        self._commands: dict[Process, tuple[str, Callable[[int], None] | None]] = {}

    def start_daemon(self, arguments: Sequence[str], write_output: Sink, write_error: Sink) -> None:
        """Load the build's executable."""
        self.daemon.start([EXECUTABLE_PATH, *arguments], self._environment, write_output, write_error)
        self.server = self.daemon

    def start_server(
        self, arguments: Sequence[str], environment: Mapping[str, str], write_output: Sink, write_error: Sink
    ) -> None:
        """Load the build's executable into a new process, on a node that runs none."""
        self.server = process = Process(self._machine, self._machine.random.getrandbits(62))
        self._commands[process] = EXECUTABLE_PATH, None
        process.start([EXECUTABLE_PATH, *arguments], environment, write_output, write_error)

    def is_full(self) -> bool:
        """Test whether so many commands are running that a further request must wait."""
        return len(self._commands) >= _MAX_COMMAND_COUNT

    def start_command(
        self, command: Sequence[str], write_output: Sink, write_error: Sink, on_exit: Callable[[int], None]
    ) -> Process:
        """Start the executable at the path `command[0]` of the build. `on_exit` gets its exit status."""
        charge_work(_COMMAND_WORK)
        process = Process(self._machine, self._machine.random.getrandbits(62))
        self._commands[process] = command[0], on_exit
        process.start(command, self._environment, write_output, write_error)
        return process

    def kill_command(self, process: Process) -> None:
        """End a command, unless it has ended, without its callback."""
        if self._commands.pop(process, None):
            process.close_descriptors()
            process.close()

    def run_step(self, monotonic_ns: int, wall_ns: int) -> int | None:
        """Run the step at these times. Return the earliest deadline of any process."""
        # The kernel's timers cannot be shorter than this, so earlier deadlines expire in this step.
        horizon_ns, time_ns = monotonic_ns + MILLISECOND_NS - 1, monotonic_ns
        for process in self.daemon, *self._commands:
            process.start_step()
            # Calls and short sleeps take time, so the clock can be slightly ahead.
            time_ns = max(time_ns, process.scheduler.get_time())
        ready = self._list_processes()
        while ready:
            for process in ready:
                if process is self.daemon or process in self._commands:
                    # The host's timers use the daemon's clock.
                    self.daemon.scheduler.set_clocks(time_ns, wall_ns - monotonic_ns)
                    process.scheduler.set_clocks(time_ns, wall_ns - monotonic_ns)
                    self._run_process(process, horizon_ns)
                    time_ns = self.daemon.scheduler.get_time()
            ready = [process for process in self._list_processes() if process.scheduler.has_work(horizon_ns)]
        deadlines = (process.scheduler.deadlines.values() for process in self._list_processes())
        return min((min(times) for times in deadlines if times), default=None)

    def _list_processes(self) -> list[Process]:
        return [*self._commands] if self.is_daemon_paused else [self.daemon, *self._commands]

    def _run_process(self, process: Process, horizon_ns: int) -> None:
        self.last_process = process
        if process is self.daemon or process is self.server:
            self._run_server(process, horizon_ns)
            return
        (executable, on_exit), status = self._commands[process], None
        assert on_exit is not None
        try:
            process.run(horizon_ns, self.endless_factor)
        except ExitError as error:
            status = error.status
        except ClientError as error:
            raise type(error)(f"{executable}: {error}") from None
        self.daemon.scheduler.set_clocks(process.scheduler.get_time(), process.scheduler.get_wall_offset())
        if status is not None:
            self.kill_command(process)
            on_exit(status)

    def _run_server(self, process: Process, horizon_ns: int) -> None:
        try:
            process.run(horizon_ns, self.endless_factor)
        except ClientError as error:
            if process is not self.server or self.accept_exit is None or not self.accept_exit(error):
                raise
            self.server = None
            process.end_threads()
        if process is not self.daemon:
            self.daemon.scheduler.set_clocks(
                process.scheduler.get_time(), process.scheduler.get_wall_offset()
            )
            if self.server is None:
                self.kill_command(process)

    def close(self) -> None:
        """Kill every process."""
        for process in self.daemon, *self._commands:
            process.close()
