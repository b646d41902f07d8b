"""One native node: turns inbox records into a process's inputs, and its effects into outbox records."""

from collections import defaultdict
from typing import Final, NamedTuple

from forkhunt.model import abi
from forkhunt.model.daemon import Daemon
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.events import EventMatcher
from forkhunt.runtimes.native.ext4.operations import VOLUME_FILE
from forkhunt.runtimes.native.ext4.volume import Ext4Volume
from forkhunt.runtimes.native.frames import FramedTransport
from forkhunt.runtimes.native.host import Host
from forkhunt.runtimes.native.image import Image
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.process import Process
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS
from forkhunt.runtimes.native.stub import CLOCK_NS, WALL_OFFSET_NS
from forkhunt.runtimes.native.weak_volume import WeakVolume
from forkhunt.runtimes.work_clock import charge_work

# The one ABI timer, for the process's earliest deadline. Protocols leave the high ids to clients.
_DEADLINE_TIMER: Final = abi.TIMER_COUNT - 1
_MAX_DELAY_MS: Final = 1 << 40
_STEP_WORK: Final = 30
_START_WORK: Final = 5_000


class _Running(NamedTuple):
    sandbox: Sandbox
    process: Process
    transport: Host | FramedTransport
    volume: WeakVolume | Ext4Volume


class Node:
    """The process starts at the START record."""

    def __init__(self, image: Image, daemon: Daemon, seed: int) -> None:
        self._image = image
        self._daemon = daemon
        self._seed = seed
        self._outbox = Outbox()
        self.console = Console(daemon, self._outbox)
        self._saved_files: defaultdict[int, bytearray] = defaultdict(bytearray)
        self._sandbox: Sandbox | None = None
        self._running: _Running | None = None
        # When the kernel's timer expires, in milliseconds of the monotonic clock.
        self._timer_ms: int | None = None

    def step(self, inbox: bytes, monotonic_ns: int, wall_ns: int) -> bytes:
        """Return the outbox for `inbox`, or raise ClientError."""
        self.console.step_log_size = 0
        charge_work(_STEP_WORK)
        for kind, argument, payload in abi.decode_records(inbox):
            if self._running is None:
                if kind == abi.FILE:
                    self._saved_files[argument] += payload
                elif kind == abi.START:
                    self._start(argument, payload)
            elif kind == abi.MESSAGE:
                self._running.transport.deliver(argument, payload)
            elif kind == abi.SUBMIT:
                self._running.transport.deliver(None, payload)
            elif kind == abi.TIMER:
                self._timer_ms = None
        if self._running is None:
            return b""
        sandbox, process, _, volume = self._running
        volume.time_ms = monotonic_ns // MILLISECOND_NS
        # Calls and short sleeps take time, so the process's clock can be slightly ahead.
        sandbox.words[CLOCK_NS] = max(sandbox.words[CLOCK_NS], monotonic_ns)
        sandbox.words[WALL_OFFSET_NS] = wall_ns - monotonic_ns
        # The kernel's timers cannot be shorter than this, so earlier deadlines expire in this step.
        process.run(monotonic_ns + MILLISECOND_NS - 1)
        self._update_timer(min(process.scheduler.deadlines.values(), default=None), monotonic_ns)
        return self._outbox.take()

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

    def _start(self, index: int, genesis: bytes) -> None:
        charge_work(_START_WORK)
        launch = self._daemon.create_launch(index, genesis)
        if self._daemon.transport == "host":
            self._outbox.events = EventMatcher(
                self._daemon.log_patterns.get_event_patterns(), launch.triggers
            )
        is_weak = VOLUME_FILE not in self._saved_files
        transport = (
            Host(launch, index, self._seed, self._outbox, self.console, is_weak)
            if self._daemon.transport == "host"
            else FramedTransport(self._daemon, launch.addresses, index, self._outbox)
        )
        sandbox = self._sandbox = Sandbox(self._image.descriptor)
        volume = WeakVolume(self._daemon, self._outbox) if is_weak else Ext4Volume(self._outbox)
        for path in sorted(launch.disks):
            volume.add_disk(path)
        process = Process(sandbox, self._image, self._seed, transport, volume)
        for path in launch.directories:
            volume.add_initial_directory(path)
        for path, content in launch.files.items():
            volume.add_initial_file(path, volume.create_disk_file(content))
        volume.recover(self._saved_files)
        process.start(launch.arguments, launch.environment, self.console.write_output, self.console.write_log)
        self._running = _Running(sandbox, process, transport, volume)

    def stop(self) -> None:
        """Kill the process, if there is one."""
        if self._sandbox is not None:
            self._sandbox.close()
        self._sandbox = self._running = None
