"""`forkhunt storage`, `coordinator` and `worker`: one node each, in the foreground until SIGTERM."""

import logging
import os
import socket
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import output
from forkhunt.cli.cluster_options import DEFAULT_DIRECTORY, CoordinatorsOption, EngineOption, JobsOption
from forkhunt.cluster.admin.launcher import create_listener
from forkhunt.cluster.config import Address, Cluster, parse_address
from forkhunt.cluster.host import disk, logs, processes
from forkhunt.cluster.worker.jobs import DEFAULT_ENGINE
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

_logger = logging.getLogger(__name__)


def run_storage(
    index: IndexOption,
    directory: DataOption,
    cluster_directory: ClusterOption = DEFAULT_DIRECTORY,
    listen: ListenOption = None,
    storage: StorageOption = None,
    descriptor: DescriptorOption = None,
    log_format: LogFormatOption = None,
    parent_id: ParentOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Run a storage node. It answers only after it has verified its disk and caught up from both others."""
    from forkhunt.cluster.storage.server import serve_storage
    from forkhunt.cluster.transport.serving import run_until_stopped

    cluster = Cluster(cluster_directory, storage=storage or ())
    with _run_node(f"storage-{index}", directory, log_format, parent_id, as_json):
        listener = _get_listener(cluster.storage, index, listen, descriptor)
        run_until_stopped(serve_storage(cluster, index, directory, listener))


def run_coordinator(
    index: IndexOption,
    directory: DataOption,
    cluster_directory: ClusterOption = DEFAULT_DIRECTORY,
    listen: ListenOption = None,
    storage: StorageOption = None,
    descriptor: DescriptorOption = None,
    log_format: LogFormatOption = None,
    parent_id: ParentOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Run a coordinator. Its directory holds only a cache of builds."""
    from forkhunt.cluster.coordinator.server import serve_coordinator
    from forkhunt.cluster.transport.serving import run_until_stopped
    from forkhunt.web.assets import create_asset_routes

    cluster = Cluster(cluster_directory, storage=storage or ())
    with _run_node(f"coordinator-{index}", directory, log_format, parent_id, as_json):
        listener = _get_listener(cluster.coordinators, index, listen, descriptor)
        run_until_stopped(serve_coordinator(cluster, directory, listener, create_asset_routes()))


def run_worker(
    directory: DataOption,
    cluster_directory: ClusterOption = DEFAULT_DIRECTORY,
    job_count: JobsOption = None,
    coordinators: CoordinatorsOption = None,
    host_name: Annotated[
        str | None, typer.Option("--host-name", help="Names this machine. [default: the system's host name]")
    ] = None,
    campaign: Annotated[
        str | None, typer.Option("--campaign", metavar="ID", help="Search only for this campaign.")
    ] = None,
    metrics_listen: Annotated[
        str | None, typer.Option("--metrics-listen", metavar="HOST:PORT", help="Serve /metrics to readers.")
    ] = None,
    engine: EngineOption = DEFAULT_ENGINE,
    log_format: LogFormatOption = None,
    parent_id: ParentOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Run a worker. Its directory holds only a cache of builds."""
    from forkhunt.cluster.transport.serving import run_until_stopped
    from forkhunt.cluster.worker.agent import serve_worker
    from forkhunt.cluster.worker.pool import ExecutorPool

    cluster = Cluster(cluster_directory, coordinators=coordinators or ())
    host_name = host_name or socket.gethostname()
    if "/" in host_name or len(host_name) > 255:
        raise InputError(f"invalid host name {host_name!r}: expected at most 255 characters, without /")
    pool = ExecutorPool(job_count or processes.get_core_count(), engine)
    with _run_node(f"worker-{host_name}", directory, log_format, parent_id, as_json):
        listener = None if metrics_listen is None else create_listener(parse_address(metrics_listen))
        run_until_stopped(serve_worker(cluster, directory, pool, host_name, campaign, listener))


@contextmanager
def _run_node(
    name: str, directory: Path, log_format: logs.LogFormat | None, parent_id: int | None, as_json: bool
) -> Iterator[None]:
    if parent_id is not None:
        processes.exit_with_parent(parent_id)
    processes.raise_open_file_limit()
    logs.configure_logging(log_format or ("text" if sys.stderr.isatty() else "json"), name)
    if parent_id is not None:
        logs.forward_full_disk_reports()
    with disk.report_full_disk(), disk.lock_directory(directory):
        _logger.info("node started", extra={"pid": os.getpid(), "directory": directory})
        try:
            yield
        except Exception as error:
            _logger.error("node failed", extra={"error": repr(error)})
            raise
    _logger.info("node stopped")
    output.print_result({"stopped": True}, "stopped", as_json)


def _get_listener(
    addresses: Sequence[Address], index: int, listen: str | None, descriptor: int | None
) -> socket.socket:
    if index >= len(addresses):
        raise InputError(f"--index {index} is out of range: expected 0 to {len(addresses) - 1}")
    if descriptor is not None:
        return socket.socket(fileno=descriptor)
    return create_listener(addresses[index] if listen is None else parse_address(listen))
