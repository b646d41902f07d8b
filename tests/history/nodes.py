"""One node's process, and the waits for a cluster's recovery."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence, Set
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from forkhunt.cluster.config import Cluster
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.host.disk import get_lock_owner
from forkhunt.cluster.storage.messages import PullReply, PullRequest
from forkhunt.cluster.streams import covers_lengths
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.model.errors import UnavailableError
from history import recording_engine
from history.disks import Disk
from history.events import STORAGE_NODES
from history.node_main import CLOCK_SIGNAL

T = TypeVar("T")

# Only ends a run that hangs.
TIMEOUT_S = 180


def wait_until(get_value: Callable[[], T], description: str, timeout_s: float = TIMEOUT_S) -> T:
    """Return the first true value of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with suppress(UnavailableError):
            if value := get_value():
                return value
        time.sleep(0.05)
    raise TimeoutError(f"waited {timeout_s} s until {description}")


def inspect_storage(cluster: Cluster, name: str, cursors: dict[int, int] | None = None) -> PullReply:
    """Return the state of a storage node, and with `cursors` a page of its records."""
    address = cluster.storage[STORAGE_NODES.index(name)]
    body = msgspec.msgpack.encode(PullRequest((0, 0, 0), cursors))
    reply = ConnectionPool(cluster.create_tls_context("admin"), address, name).send_request(
        "POST", "/v1/pull", body, 5
    )
    return msgspec.msgpack.decode(reply, type=PullReply)


def is_healthy(cluster: Cluster) -> bool:
    return all(status.state == "ready" for status in get_node_statuses(cluster, "admin"))


def wait_until_healthy(cluster: Cluster) -> None:
    wait_until(lambda: is_healthy(cluster), "all servers are ready")


def wait_until_repaired(cluster: Cluster, name: str, freeable_digests: Set[str] = frozenset()) -> None:
    """Return once storage node `name` is ready, with all that its peers held when they were ready.

    A peer that is still starting can list a stream that is only a flipped bit in a key, and then drop it.
    The node may lack one of `freeable_digests` only if the peer has pruned that build too.
    """
    peers = {
        peer: wait_until(
            lambda peer=peer: (reply := inspect_storage(cluster, peer)).is_ready and reply, f"{peer} is ready"
        )
        for peer in STORAGE_NODES
        if peer != name
    }

    def has_builds(reply: PullReply, peer: str) -> bool:
        missing = set(peers[peer].builds).difference(reply.builds)
        return not missing or (
            missing <= freeable_digests and missing.isdisjoint(inspect_storage(cluster, peer).builds)
        )

    def is_repaired() -> bool:
        reply = inspect_storage(cluster, name)
        return reply.is_ready and all(
            covers_lengths(reply.lengths, peers[peer].lengths) and has_builds(reply, peer) for peer in peers
        )

    wait_until(is_repaired, f"{name} is repaired")


class Node:
    """`name` is PROGRAM-INDEX. The node's process is the one that holds the lock of its directory."""

    def __init__(
        self,
        name: str,
        cluster_directory: Path,
        data_directory: Path,
        output_directory: Path,
        arguments: Sequence[str] = (),
        environment: Mapping[str, str] = {},
    ):
        self.name = name
        self.disk = Disk(data_directory / name)
        program, index = name.split("-")
        self._command = [sys.executable, "-m", "history.node_main", program, *arguments]
        self._command += ["--cluster", str(cluster_directory), "--data-dir", str(self.disk.directory)]
        if program == "worker":
            self._command += ["--host-name", name, "--engine", recording_engine.FACTORY]
        else:
            self._command += ["--index", index]
        search_path = [str(Path(__file__).parents[1]), *filter(None, [os.environ.get("PYTHONPATH")])]
        self._environment = {
            **os.environ,
            **environment,
            "PYTHONPATH": os.pathsep.join(search_path),
            "HISTORY_SYNCED_DIRECTORY": str(self.disk.synced_directory),
            recording_engine.PATH_VARIABLE: str(output_directory / f"units-{name}.jsonl"),
        }
        self._log_path = output_directory / f"{name}.log"
        self._process: subprocess.Popen | None = None

    def get_process_id(self) -> int | None:
        return get_lock_owner(self.disk.directory)

    def start_process(self) -> None:
        self._log_path.parent.mkdir(parents=True, exist_ok=True)
        with self._log_path.open("ab") as log:
            self._process = subprocess.Popen(
                self._command,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def wait_until_started(self) -> None:
        wait_until(
            lambda: self.get_process_id() or self.get_exit_code() is not None, f"{self.name} has started"
        )

    def get_exit_code(self) -> int | None:
        """Return the exit code of this object's process, if it has exited without `kill_process`."""
        return self._process.poll() if self._process else None

    def send_kill(self) -> None:
        self._send_signal(signal.SIGKILL)

    def kill_process(self) -> None:
        self.send_kill()
        if self._process:
            self._process.wait()
            self._process = None
        wait_until(lambda: self.get_process_id() is None, f"{self.name} has exited")

    def pause_process(self) -> None:
        self._send_signal(signal.SIGSTOP)
        path = Path(f"/proc/{self.get_process_id()}/stat")
        wait_until(lambda: path.read_text().rpartition(")")[2].split()[0] == "T", f"{self.name} is paused")

    def resume_process(self) -> None:
        self._send_signal(signal.SIGCONT)

    def move_clocks(self) -> None:
        self._send_signal(CLOCK_SIGNAL)

    def _send_signal(self, number: int) -> None:
        """Signal the node's process group, which includes a worker's executors."""
        if process_id := (self._process.pid if self._process else self.get_process_id()):
            with suppress(ProcessLookupError):
                os.killpg(process_id, number)
