"""A cluster of processes on 127.0.0.1, with a proxy on every link between two nodes."""

import os
import socket
from collections.abc import Collection
from pathlib import Path

from forkhunt.cluster.admin.launcher import initialize_cluster
from forkhunt.cluster.config import Endpoint
from history.disks import compile_fsync_library
from history.events import COORDINATORS, STORAGE_NODES
from history.network import Network
from history.node_main import SEGMENT_SIZE_VARIABLE, VARIANT_VARIABLE
from history.nodes import Node
from history.subprocesses import create_in_subprocess


class LocalCluster:
    """Clients connect directly, so they reach coordinators that are cut off from all other nodes."""

    def __init__(
        self, directory: Path, worker_count: int, variant: str = "", segment_size: int | None = None
    ):
        # A bound socket that does not listen keeps other programs from taking the port of a stopped node.
        self._reservations = {name: socket.socket() for name in (*STORAGE_NODES, *COORDINATORS)}
        for reservation in self._reservations.values():
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
        addresses = {name: Endpoint(*item.getsockname()) for name, item in self._reservations.items()}
        self.config = initialize_cluster(
            directory / "cluster",
            [addresses[name] for name in STORAGE_NODES],
            [addresses[name] for name in COORDINATORS],
        )
        self._network_process, self.network = create_in_subprocess(Network)
        self.workers = tuple(f"worker-{index}" for index in range(worker_count))
        self.nodes: dict[str, Node] = {}
        library = compile_fsync_library(directory)
        for name in (*addresses, *self.workers):
            arguments = ["--parent-id", str(os.getpid())]
            arguments += ["--jobs", "1"] if name in self.workers else ["--listen", str(addresses[name])]
            option, servers = (
                ("--coordinator", COORDINATORS) if name in self.workers else ("--storage", STORAGE_NODES)
            )
            for server in servers:
                arguments += [option, str(self.network.create_proxy(name, server, addresses[server]))]
            environment = {VARIANT_VARIABLE: variant, SEGMENT_SIZE_VARIABLE: str(segment_size or "")}
            if name in STORAGE_NODES:
                environment["LD_PRELOAD"] = str(library)
            self.nodes[name] = Node(
                name, self.config.directory, directory / "data", directory / "history", arguments, environment
            )

    def start_nodes(self, names: Collection[str]) -> None:
        for name in names:
            self.nodes[name].start_process()
        for name in names:
            self.nodes[name].wait_until_started()

    def kill_nodes(self, names: Collection[str]) -> None:
        for name in names:
            self.nodes[name].send_kill()
        for name in names:
            self.nodes[name].kill_process()

    def delete_caches(self) -> None:
        """Restart all coordinators and workers on empty directories, so that only storage has the builds."""
        names = (*COORDINATORS, *self.workers)
        self.kill_nodes(names)
        for name in names:
            self.nodes[name].disk.erase_files()
        self.start_nodes(names)

    def close(self) -> None:
        self.kill_nodes(self.nodes)
        self.network.close()
        self._network_process.shutdown()
        for reservation in self._reservations.values():
            reservation.close()
