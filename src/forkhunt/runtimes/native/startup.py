"""Starts a node's programs in order: the setup commands, then the daemon and the processes beside it."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Final

from forkhunt.model.daemon import Launch
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.gaps import describe_gap
from forkhunt.runtimes.native.process_group import ProcessGroup
from forkhunt.runtimes.native.scheduler import SECOND_NS
from forkhunt.runtimes.native.volume import Volume

# The delay doubles after each failure, so a command that can never succeed costs little.
_FIRST_RESTART_DELAY_NS: Final = SECOND_NS // 2
_MAX_RESTART_DELAY_NS: Final = 8 * SECOND_NS
# The fourth failure in a row. Earlier ones can mean that the daemon is not listening yet.
_LASTING_FAILURE_DELAY_NS: Final = 4 * SECOND_NS


class Startup:
    """The output of every command is part of the node's log, to which the log patterns apply."""

    def __init__(self, launch: Launch, processes: ProcessGroup, volume: Volume, console: Console) -> None:
        self._launch, self._processes, self._volume, self._console = launch, processes, volume, console

    def start_programs(self) -> None:
        """Start the first program. The setup runs only on a new disk. `Operator` starts a joining daemon."""
        if self._launch.is_joining:
            self._processes.daemon.end_threads()
        else:
            self._processes.start_daemon(self._launch.arguments, *self._console.create_sinks())
        if self._launch.setup and self._volume.is_new:
            self._processes.is_daemon_paused = True
            self._volume.begin_setup()
            self._start_setup_command(0)
        else:
            self._start_companions()

    def _start_command(self, command: Sequence[str], on_exit: Callable[[int], None]) -> None:
        self._processes.start_command(command, *self._console.create_sinks(), on_exit)

    def _start_setup_command(self, index: int) -> None:
        self._start_command(self._launch.setup[index], partial(self._handle_setup_exit, index))

    def _handle_setup_exit(self, index: int, status: int) -> None:
        if status:
            raise ClientError(f"daemon.setup[{index}] exited with status {status}")
        if index + 1 < len(self._launch.setup):
            self._start_setup_command(index + 1)
            return
        self._volume.finish_setup()
        self._processes.is_daemon_paused = False
        self._start_companions()

    def _start_companions(self) -> None:
        for command in self._launch.processes:
            self._start_companion(command, _FIRST_RESTART_DELAY_NS)

    def _has_met_gap(self) -> bool:
        """Test whether the node would take the exit of the last process for an error of the simulator."""
        launch, process = self._launch, self._processes.last_process
        return launch.has_gap_errors and describe_gap(process, self._console.get_fatal_text()) is not None

    def _start_companion(self, command: Sequence[str], delay_ns: int) -> None:
        """Start `command`, and again `delay_ns` after it has failed."""
        self._start_command(command, partial(self._handle_companion_exit, command, delay_ns))

    def _handle_companion_exit(self, command: Sequence[str], delay_ns: int, status: int) -> None:
        if status and delay_ns >= _LASTING_FAILURE_DELAY_NS and self._has_met_gap():
            raise ClientError(f"{command[0]} of daemon.processes keeps exiting with status {status}")
        if status:
            restart = partial(self._start_companion, command, min(2 * delay_ns, _MAX_RESTART_DELAY_NS))
            self._processes.daemon.scheduler.call_later(delay_ns, restart)
