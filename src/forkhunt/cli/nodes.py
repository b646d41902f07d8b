"""`forkhunt storage`, `coordinator` and `worker`: one node each, in the foreground until SIGTERM."""

import math
import socket
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cluster.admin.launcher import create_listener
from forkhunt.cluster.config import Cluster, Endpoint, parse_address
from forkhunt.cluster.host import lifecycle, logs, processes
from forkhunt.cluster.worker.jobs import DEFAULT_ENGINE
from forkhunt.model.campaign import parse_duration
from forkhunt.model.errors import InputError

ClusterOption = Annotated[
    Path,
    typer.Option(
        "--cluster",
        envvar="FORKHUNT_CLUSTER",
        metavar="DIR",
        help="The directory with cluster.json and tls/.",
    ),
]
DataOption = Annotated[Path, typer.Option("--data-dir", metavar="DIR", help="This node's own directory.")]
IndexOption = Annotated[int, typer.Option("--index", min=0, help="This node's index in cluster.json.")]
ListenOption = Annotated[
    str | None, typer.Option("--listen", metavar="HOST:PORT", help="[default: its address in cluster.json]")
]
StorageOption = Annotated[
    list[str] | None,
    typer.Option("--storage", metavar="HOST:PORT", help="Overrides cluster.json. Give all three, in order."),
]
LogFormatOption = Annotated[
    logs.LogFormat | None,
    typer.Option("--log-format", case_sensitive=False, help="[default: text on a terminal, else json]"),
]
# The launcher passes a listening socket, and its process id if the node is to die with it.
DescriptorOption = Annotated[int | None, typer.Option("--listen-fd", hidden=True)]
ParentOption = Annotated[int | None, typer.Option("--parent-id", hidden=True)]


@dataclass(kw_only=True)
class NodeOptions:
    """The options of every node."""

    directory: DataOption
    cluster_directory: ClusterOption = options.DEFAULT_DIRECTORY
    log_format: LogFormatOption = None
    parent_id: ParentOption = None
    as_json: output.JsonOption = False

    @contextmanager
    def run_node(self, name: str) -> Iterator[None]:
        """Run the block as the node `name`, and print that it has stopped."""
        with lifecycle.run_node(name, self.directory, self.log_format, self.parent_id):
            yield
        output.print_result({"stopped": True}, "stopped", self.as_json)


@dataclass(kw_only=True)
class ServerOptions(NodeOptions):
    """The options of storage nodes and coordinators."""

    index: IndexOption
    listen: ListenOption = None
    storage: StorageOption = None
    descriptor: DescriptorOption = None

    def open_listener(self, addresses: Sequence[Endpoint]) -> socket.socket:
        """Return the socket of the server at `index` in `addresses`."""
        if self.index >= len(addresses):
            raise InputError(f"--index {self.index} is out of range: expected 0 to {len(addresses) - 1}")
        if self.descriptor is not None:
            return socket.socket(fileno=self.descriptor)
        return create_listener(addresses[self.index] if self.listen is None else parse_address(self.listen))


@options.expand_parameter("node", ServerOptions)
def run_storage(node: ServerOptions) -> None:
    """Run a storage node. It answers only after it has verified its disk and caught up from the others."""
    from forkhunt.cluster.storage.server import serve_storage
    from forkhunt.cluster.transport.serving import run_until_stopped

    cluster = Cluster(node.cluster_directory, storage=node.storage or ())
    with node.run_node(f"storage-{node.index}"):
        listener = node.open_listener(cluster.storage)
        run_until_stopped(serve_storage(cluster, node.index, node.directory, listener))


@options.expand_parameter("node", ServerOptions)
def run_coordinator(
    node: ServerOptions,
    prepares: Annotated[
        bool,
        typer.Option(
            "--prepare", help="Read the log for this release's first start and exit, while the old one runs."
        ),
    ] = False,
) -> None:
    """Run a coordinator. Its directory holds how far it has read the log, and a cache of builds."""
    from forkhunt.cluster.coordinator.http.server import serve_coordinator
    from forkhunt.cluster.transport.serving import run_until_stopped
    from forkhunt.web.assets import create_asset_routes

    cluster = Cluster(node.cluster_directory, storage=node.storage or ())
    if prepares:
        _prepare_coordinator(cluster, node)
        return
    with node.run_node(f"coordinator-{node.index}"):
        listener = node.open_listener(cluster.coordinators)
        run_until_stopped(
            serve_coordinator(cluster, node.directory, listener, create_asset_routes(), node.index)
        )


def _prepare_coordinator(cluster: Cluster, node: ServerOptions) -> None:
    import uvloop

    from forkhunt.cluster.coordinator.replication.preparation import prepare_checkpoint
    from forkhunt.cluster.transport.peers import connect_storage, create_session

    async def read_log() -> int:
        async with create_session(cluster, "coordinator") as session:
            return await prepare_checkpoint(
                connect_storage(session, cluster),
                node.directory,
                lambda count: output.print_progress(f"{count:,} records read"),
            )

    if not node.directory.is_dir():
        raise InputError(
            f"--data-dir {node.directory} does not exist; expected that of the running coordinator"
        )
    count = uvloop.run(read_log())
    output.print_result({"record_count": count}, f"prepared a checkpoint of {count:,} records", node.as_json)


@options.expand_parameter("node", NodeOptions)
def run_worker(
    node: NodeOptions,
    job_count: options.JobsOption = None,
    coordinators: options.CoordinatorsOption = None,
    host_name: Annotated[
        str | None, typer.Option("--host-name", help="Names this machine. [default: the system's host name]")
    ] = None,
    campaign: Annotated[
        str | None, typer.Option("--campaign", metavar="ID", help="Search only for this campaign.")
    ] = None,
    metrics_listen: Annotated[
        str | None, typer.Option("--metrics-listen", metavar="HOST:PORT", help="Serve /metrics to readers.")
    ] = None,
    peer_listen: Annotated[
        str | None,
        typer.Option(
            "--peer-listen",
            metavar="HOST:PORT",
            help="Serve builds to other workers, or `none`. [default: a free port, if not local]",
        ),
    ] = None,
    idle_timeout: Annotated[
        str | None, typer.Option(metavar="DURATION", help="Exit with 0 after this long without a task.")
    ] = None,
    engine: options.EngineOption = DEFAULT_ENGINE,
) -> None:
    """Run a worker. Its directory holds only a cache of builds. On SIGTERM, it hands its tasks back."""
    from forkhunt.cluster.transport.serving import run_until_stopped
    from forkhunt.cluster.worker.agent import serve_worker
    from forkhunt.cluster.worker.pool import ExecutorPool

    cluster = Cluster(node.cluster_directory, coordinators=coordinators or ())
    host_name = host_name or socket.gethostname()
    if "/" in host_name or len(host_name) > 255:
        raise InputError(f"invalid host name {host_name!r}: expected at most 255 characters, without /")
    idle_timeout_s = math.inf if idle_timeout is None else parse_duration(idle_timeout)
    pool = ExecutorPool(job_count or processes.get_core_count(), engine)
    with node.run_node(f"worker-{host_name}"):
        listener = None if metrics_listen is None else create_listener(parse_address(metrics_listen))
        peer_listener = _open_peer_listener(peer_listen, cluster)
        run_until_stopped(
            serve_worker(
                cluster, node.directory, pool, host_name, campaign, listener, peer_listener, idle_timeout_s
            )
        )


def _open_peer_listener(text: str | None, cluster: Cluster) -> socket.socket | None:
    if text is not None:
        return None if text.strip().lower() == "none" else create_listener(parse_address(text))
    if all(address.host in ("127.0.0.1", "::1", "localhost") for address in cluster.coordinators):
        return None
    # Others connect to the address that the coordinators see.
    return create_listener(Endpoint("::" if ":" in cluster.coordinators[0].host else "0.0.0.0", 0))
