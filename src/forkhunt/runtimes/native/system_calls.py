"""Assembles the components of `linux/` for one process, and lists their handlers by call number."""

from functools import cache, partial
from random import Random
from typing import Final

from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.call_names import CALL_NUMBERS
from forkhunt.runtimes.native.linux.clocks import Clocks
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable
from forkhunt.runtimes.native.linux.file_system import FileSystem
from forkhunt.runtimes.native.linux.inotify import Inotify
from forkhunt.runtimes.native.linux.interval_timer import IntervalTimer
from forkhunt.runtimes.native.linux.locks import Locks
from forkhunt.runtimes.native.linux.memory import Memory
from forkhunt.runtimes.native.linux.netlink import NetlinkSockets
from forkhunt.runtimes.native.linux.paths import Paths
from forkhunt.runtimes.native.linux.polling import Polling
from forkhunt.runtimes.native.linux.process_control import ProcessControl
from forkhunt.runtimes.native.linux.signals import Signals
from forkhunt.runtimes.native.linux.socket_calls import Sockets
from forkhunt.runtimes.native.linux.system import CONSTANT_RESULTS, System
from forkhunt.runtimes.native.linux.threads import Threads
from forkhunt.runtimes.native.linux.transfers import Transfers
from forkhunt.runtimes.native.linux.unix_sockets import UnixSockets
from forkhunt.runtimes.native.machine import Machine
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import ThreadScheduler
from forkhunt.runtimes.native.stub import SERVES_TIME_OF_DAY

# Each instance draws one. With 0, other threads run during a sync only if the time slice ends.
_SYNC_LATENCIES_NS: Final = (0, 0, 10_000, 100_000)


@cache
def _list_handlers(component_type: type) -> list[tuple[int, str]]:
    return [(CALL_NUMBERS[name[4:]], name) for name in dir(component_type) if name.startswith("sys_")]


def _return_constant(result: int, *_: int) -> int:
    return result


_CONSTANT_HANDLERS: Final = {
    CALL_NUMBERS[name]: partial(_return_constant, result) for name, result in CONSTANT_RESULTS.items()
}


class SystemCalls:
    """`handlers` is by call number. The other attributes are the components that the process itself uses."""

    def __init__(
        self, machine: Machine, sandbox: Sandbox, scheduler: ThreadScheduler, schedule_random: Random
    ) -> None:
        _, network, volume, _, unix_bindings, revision, *_ = machine
        self.descriptors = descriptors = DescriptorTable(sandbox, revision)
        self.transfers = Transfers(sandbox, scheduler, descriptors)
        self.signals = Signals(sandbox, scheduler)
        self.memory = Memory(sandbox, descriptors, revision)
        sync_latency_ns = schedule_random.choice(_SYNC_LATENCIES_NS)
        file_system = FileSystem(sandbox, scheduler, descriptors, self.transfers, volume, sync_latency_ns)
        self.paths = paths = Paths(sandbox, descriptors, volume, file_system)
        sandbox.words[SERVES_TIME_OF_DAY] = revision >= Revision.VDSO_TIME_OF_DAY
        is_extended = revision >= Revision.NETLINK_AND_INOTIFY
        sockets_type = NetlinkSockets if is_extended else UnixSockets
        components: tuple[object, ...] = (
            self.transfers,
            self.signals,
            self.memory,
            file_system,
            paths,
            Locks(sandbox, scheduler, descriptors, self.transfers),
            Clocks(sandbox, scheduler, descriptors),
            IntervalTimer(sandbox, scheduler, self.signals),
            Polling(sandbox, scheduler, descriptors),
            Sockets(sandbox, descriptors, self.transfers, network)
            if network.has_weak_model
            else sockets_type(sandbox, descriptors, self.transfers, network, paths, unix_bindings),
            System(sandbox, machine.random, machine.cpu_count),
            Threads(sandbox, scheduler),
            ProcessControl(sandbox, scheduler),
            *([Inotify(sandbox, descriptors, paths, volume.outbox)] if is_extended else []),
        )
        self.handlers = _CONSTANT_HANDLERS | {
            number: getattr(component, name)
            for component in components
            for number, name in _list_handlers(type(component))  # type: ignore[arg-type]
        }
