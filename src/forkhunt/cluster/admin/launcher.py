"""Creates a cluster directory, and runs all of its nodes on this machine as the ordinary programs."""

import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

import msgspec

from forkhunt.cluster.api import NodeStatus
from forkhunt.cluster.config import (
    CONFIG_NAME,
    STORAGE_COUNT,
    Cluster,
    ConfigFile,
    Endpoint,
    validate_addresses,
)
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.host import disk, logs
from forkhunt.cluster.worker.jobs import DEFAULT_ENGINE
from forkhunt.files.atomic_file import PRIVATE_MODE, create_full_disk_error, write_atomically
from forkhunt.model.errors import InputError, UnavailableError

T = TypeVar("T")

LOCAL_HOST: Final = "127.0.0.1"
COORDINATOR_COUNT: Final = 3
# Two agents let audits and confirmations run on a worker other than the one that found them.
WORKER_COUNT: Final = 2
# Below the ephemeral range, where an outgoing connection could take the port of a stopped node.
AUTOMATIC_PORTS: Final = range(10_000, 16_384)
# This file identifies the directory for which the automatic ports were chosen.
PORT_OWNER_NAME: Final = "port-owner"
START_TIMEOUT_S: Final = 300.0
STOP_TIMEOUT_S: Final = 5.0
MAX_RESTARTS_AFTER_ERRORS: Final = 3


class NodeProcess(NamedTuple):
    """One process. `name` is also the name of its directory."""

    name: str
    program: str
    node_index: int
    address: Endpoint | None


def create_listener(address: Endpoint) -> socket.socket:
    """Return a socket that listens on `address`."""
    try:
        family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
        return socket.create_server(address, family=family)
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror}") from None


def initialize_cluster(
    directory: Path, storage: Sequence[Endpoint] = (), coordinators: Sequence[Endpoint] = ()
) -> Cluster:
    """Create the configuration and certificates. Without addresses, all nodes get local ports."""
    from forkhunt.cluster.transport.certificates import create_certificates  # Slow to import.

    if (directory / CONFIG_NAME).exists():
        raise InputError(f"{directory / CONFIG_NAME} already exists")
    is_automatic = not storage and not coordinators
    if is_automatic:
        with ExitStack() as stack:
            addresses = list(_listen_on_free_ports(stack, STORAGE_COUNT + COORDINATOR_COUNT))
        storage, coordinators = addresses[:STORAGE_COUNT], addresses[STORAGE_COUNT:]
    validate_addresses(storage, coordinators)
    create_certificates(directory / "tls")
    return _write_config(directory, [*storage, *coordinators], is_automatic)


class LocalCluster:
    """A node is running if and only if a process holds the lock of its directory.

    Unless `is_detached`, the nodes die with this process, and report a full disk to it.
    `worker_options` go to each worker.
    """

    def __init__(
        self,
        directory: Path,
        job_count: int = 0,
        engine: str = DEFAULT_ENGINE,
        worker_options: Sequence[str] = (),
        is_detached: bool = True,
    ):
        self.cluster = Cluster(directory.resolve())
        self._job_count = job_count
        self._worker_options = ["--engine", engine, *worker_options]
        self._is_detached = is_detached
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._error_counts: Counter[str] = Counter()

    def get_nodes(self) -> list[NodeProcess]:
        """Return every node that can be running, storage nodes first."""
        groups: dict[str, Sequence[Endpoint | None]] = {
            "storage": self.cluster.storage,
            "coordinator": self.cluster.coordinators,
            "worker": [None] * WORKER_COUNT,
        }
        return [
            NodeProcess(f"{program}-{index}", program, index, address)
            for program, addresses in groups.items()
            for index, address in enumerate(addresses)
        ]

    def get_process_id(self, node: NodeProcess) -> int | None:
        """Return the id of the process that runs `node`, if any."""
        return disk.get_lock_owner(self.cluster.directory / node.name)

    def start_nodes(self, nodes: Sequence[NodeProcess] | None = None) -> None:
        """Start those of `nodes` (by default, all) that are not running."""
        with ExitStack() as stack:
            listeners: dict[Endpoint, socket.socket] = {}
            if (
                self.cluster.automatic_ports
                and nodes is None
                and not any(map(self._is_running, self.get_nodes()))
            ):
                listeners = self._listen_on_automatic_ports(stack)
            stopped = [node for node in nodes or self.get_nodes() if not self._is_running(node)]
            # Bound here, a port cannot be taken meanwhile, and connections queue until the node is up.
            addresses = [node.address for node in stopped if node.address]
            listeners = listeners or _listen_on_addresses(stack, addresses)
            for node in stopped:
                self._start_node(node, listeners[node.address] if node.address else None)

    def replace_storage_node(self, index: int, report_progress: Callable[[str], None]) -> None:
        """Restart storage node `index` on an empty directory. Its old directory is renamed."""
        node = self.get_nodes()[index]
        for status in get_node_statuses(self.cluster, "admin")[:STORAGE_COUNT]:
            if status.name != node.name and status.state not in ("ready", "degraded"):
                raise UnavailableError(f"{status.name} is {status.state}, so {node.name} could not catch up")
        self.stop_nodes([node])
        if (directory := self.cluster.directory / node.name).exists():
            report_progress(
                f"the old data is in {directory.rename(f'{directory}.replaced-{time.time_ns()}')}"
            )
        self.start_nodes([node])

    def restart_exited_nodes(self) -> None:
        """Restart the children that have exited.

        Raises `OSError` if one has found its disk full, and `RuntimeError` for one that keeps failing.
        """
        for node in self.get_nodes():
            if (child := self._children.get(node.name)) is None:
                continue
            status = child.poll()
            if child.stdout and (directory := logs.find_full_directory(child.stdout.read() or b"")):
                raise create_full_disk_error(directory)
            if status is not None:
                if status > 0:
                    # The node could not have logged this cause.
                    disk.require_free_space(self.cluster.directory)
                self._error_counts[node.name] += status > 0
                if self._error_counts[node.name] > MAX_RESTARTS_AFTER_ERRORS:
                    lines = self._get_log_path(node).read_text(errors="replace").splitlines() or [""]
                    raise RuntimeError(
                        f"{node.name} keeps failing; see {self._get_log_path(node)}: {lines[-1]}"
                    )
                self._forget_child(node)
                self.start_nodes([node])

    def call_when_available(self, call: Callable[[], T]) -> T:
        """Repeat `call` while the cluster is starting or recovering."""
        deadline = time.monotonic() + START_TIMEOUT_S
        while True:
            self.restart_exited_nodes()
            try:
                return call()
            except UnavailableError:
                disk.require_free_space(self.cluster.directory)
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def wait_until_ready(self, server_count: int | None = None) -> list[NodeStatus]:
        """Return the servers' states once the first `server_count` (by default, all) have caught up."""

        def get_ready_statuses() -> list[NodeStatus]:
            statuses = get_node_statuses(self.cluster, "admin")
            for status in statuses[:server_count]:
                if status.state not in ("ready", "degraded"):
                    reason = f": {status.error}" if status.error else ""
                    raise UnavailableError(f"{status.name} is {status.state}{reason}")
            return statuses

        return self.call_when_available(get_ready_statuses)

    def stop_nodes(self, nodes: Sequence[NodeProcess] | None = None) -> list[str]:
        """Stop `nodes` (by default, all), and return the names of those that were running."""
        running = [node for node in nodes or self.get_nodes() if self._is_running(node)]
        for node in running:
            # The kernel gives 0 for the owner of a lock that this process cannot name.
            if self._find_process(node) == 0:
                raise InputError(f"{node.name} runs in another PID namespace; stop it from there")
        # SIGCONT lets a paused node handle SIGTERM.
        for numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
            for node in reversed(running):
                for number in numbers:
                    self._send_signal(node, number)
            deadline = time.monotonic() + STOP_TIMEOUT_S
            while any(map(self._is_running, running)) and time.monotonic() < deadline:
                time.sleep(0.01)
        for node in nodes or self.get_nodes():
            self._forget_child(node)
        return [node.name for node in running]

    def _listen_on_automatic_ports(self, stack: ExitStack) -> dict[Endpoint, socket.socket]:
        """Keep the ports if possible, because a waiting gate and the dashboard have read them."""
        directory, addresses = self.cluster.directory, [*self.cluster.storage, *self.cluster.coordinators]
        with suppress(FileNotFoundError, InputError):
            # On the same ports, a copy of the directory would answer for the original.
            if (directory / PORT_OWNER_NAME).read_bytes() == _get_directory_id(directory):
                return _listen_on_addresses(stack, addresses)
        listeners = _listen_on_free_ports(stack, len(addresses), {address.port for address in addresses})
        self.cluster = _write_config(directory, list(listeners), True)
        return listeners

    def _forget_child(self, node: NodeProcess) -> None:
        if (child := self._children.pop(node.name, None)) and child.stdout:
            child.stdout.close()

    def _is_running(self, node: NodeProcess) -> bool:
        return self._find_process(node) is not None

    def _find_process(self, node: NodeProcess) -> int | None:
        child = self._children.get(node.name)
        return child.pid if child and child.poll() is None else self.get_process_id(node)

    def _send_signal(self, node: NodeProcess, number: int) -> None:
        if process_id := self._find_process(node):
            with suppress(ProcessLookupError):
                os.kill(process_id, number)

    def _get_log_path(self, node: NodeProcess) -> Path:
        return self.cluster.directory / "logs" / f"{node.name}.log"

    def _start_node(self, node: NodeProcess, listener: socket.socket | None) -> None:
        directory = self.cluster.directory
        arguments = [node.program, "--cluster", str(directory), "--data-dir", str(directory / node.name)]
        if listener:
            arguments += ["--index", str(node.node_index), "--listen-fd", str(listener.fileno())]
        elif job_count := len(range(node.node_index, self._job_count, WORKER_COUNT)):
            arguments += ["--jobs", str(job_count), *self._worker_options]
        else:
            return
        if not self._is_detached:
            arguments += ["--parent-id", str(os.getpid())]
        disk.create_directory(self._get_log_path(node).parent)
        with self._get_log_path(node).open("ab") as log:
            child = self._children[node.name] = subprocess.Popen(
                [sys.executable, "-P", "-m", "forkhunt", *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log if self._is_detached else subprocess.PIPE,
                stderr=log,
                pass_fds=[listener.fileno()] if listener else [],
                start_new_session=True,  # Ctrl-C reaches only the launcher, which then stops the nodes.
            )
        if child.stdout:
            os.set_blocking(child.stdout.fileno(), False)


def _listen_on_addresses(stack: ExitStack, addresses: Sequence[Endpoint]) -> dict[Endpoint, socket.socket]:
    """Listen on all of `addresses`, or on none."""
    with ExitStack() as opened:
        listeners = {address: opened.enter_context(create_listener(address)) for address in addresses}
        stack.enter_context(opened.pop_all())
    return listeners


def _listen_on_free_ports(
    stack: ExitStack, count: int, excluded_ports: Collection[int] = ()
) -> dict[Endpoint, socket.socket]:
    listeners: dict[Endpoint, socket.socket] = {}
    ports = [port for port in AUTOMATIC_PORTS if port not in excluded_ports]
    for port in random.SystemRandom().sample(ports, 1000):
        with suppress(InputError):
            listeners[Endpoint(LOCAL_HOST, port)] = stack.enter_context(
                create_listener(Endpoint(LOCAL_HOST, port))
            )
        if len(listeners) == count:
            return listeners
    raise InputError(f"no free port from {AUTOMATIC_PORTS.start} to {AUTOMATIC_PORTS.stop - 1}")


def _write_config(directory: Path, addresses: Sequence[Endpoint], automatic_ports: bool) -> Cluster:
    texts = tuple(map(str, addresses))
    config = ConfigFile(1, texts[:STORAGE_COUNT], texts[STORAGE_COUNT:], automatic_ports)
    write_atomically(
        directory / CONFIG_NAME, msgspec.json.format(msgspec.json.encode(config)) + b"\n", PRIVATE_MODE
    )
    if automatic_ports:
        write_atomically(directory / PORT_OWNER_NAME, _get_directory_id(directory), PRIVATE_MODE)
    return Cluster(directory)


def _get_directory_id(directory: Path) -> bytes:
    status = directory.stat()
    return f"{status.st_dev} {status.st_ino}\n".encode()
