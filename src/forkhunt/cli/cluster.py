"""`forkhunt cluster`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.launcher import LocalCluster, initialize_cluster
from forkhunt.cluster.api import NodeStatus
from forkhunt.cluster.config import CONFIG_NAME, STORAGE_COUNT, Cluster, parse_address
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.host import disk
from forkhunt.cluster.host.processes import get_core_count
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.webhook_file import WEBHOOK_FILE_NAME, read_webhooks
from forkhunt.cluster.worker.jobs import DEFAULT_ENGINE
from forkhunt.model.campaign import CLIENT_NAME, parse_duration
from forkhunt.model.errors import InputError

app = typer.Typer()

AddressesOption = Annotated[
    list[str] | None, typer.Option(metavar="HOST:PORT", help="Repeat for each node. [default: local ports]")
]
IdentityArgument = Annotated[str, typer.Argument(metavar="NAME", help="The identity in tls/NAME.pem.")]


@app.command("init")
def initialize_directory(
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    storage: AddressesOption = None,
    coordinator: AddressesOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Create cluster.json, a certificate authority, and a certificate for each role."""
    if (key_path := directory / "tls/ca.key").exists() and not (directory / CONFIG_NAME).exists():
        raise InputError(f"{key_path} already exists; move {key_path.parent} away to create a new authority")
    cluster = initialize_cluster(
        directory, [*map(parse_address, storage or ())], [*map(parse_address, coordinator or ())]
    )
    result = {
        "directory": directory,
        "storage": [*map(str, cluster.storage)],
        "coordinators": [*map(str, cluster.coordinators)],
    }
    output.print_result(result, f"created {directory / CONFIG_NAME} and {directory / 'tls'}", as_json)


@app.command("certificate")
def create_identity(
    name: Annotated[str, typer.Argument(help="The name of the person or program.")],
    role: Annotated[Literal["reader", "checker", "admin"], typer.Option(case_sensitive=False)] = "reader",
    client: Annotated[str | None, typer.Option(help="Limit a reader or a checker to this client.")] = None,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    as_json: output.JsonOption = False,
) -> None:
    """Create tls/NAME.pem, for use with --identity NAME."""
    from forkhunt.cluster.transport.certificates import issue_certificate

    if client is not None and not CLIENT_NAME.fullmatch(client := client.lower()):
        raise InputError(f"{client!r} is not a valid client name")
    path = issue_certificate(directory / "tls", name.lower(), role, client)
    output.print_result({"path": path}, str(path), as_json)


@app.command("renew")
def renew_identity(
    name: IdentityArgument,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    as_json: output.JsonOption = False,
) -> None:
    """Replace tls/NAME.pem. The previous certificate stays valid until `revoke NAME --previous`."""
    from forkhunt.cluster.transport.certificates import renew_certificate

    tls_directory = Cluster(directory).get_identity_path("ca").parent
    with disk.lock_directory(directory):
        path = renew_certificate(tls_directory, name.lower())
    output.print_result({"path": path}, str(path), as_json)


@app.command("revoke")
def revoke_identity(
    name: IdentityArgument,
    keeps_current: Annotated[
        bool, typer.Option("--previous", help="Revoke only the certificates that `renew` replaced.")
    ] = False,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    as_json: output.JsonOption = False,
) -> None:
    """Revoke the certificates of NAME in tls/ca.pem. A node enforces that file from its next start."""
    from forkhunt.cluster.transport.certificates import revoke_certificates

    path = Cluster(directory).get_identity_path("ca")
    with disk.lock_directory(directory):
        numbers = revoke_certificates(path.parent, name.lower(), keeps_current=keeps_current)
    text = (
        f"certificates revoked in {path}: {len(numbers)}\n"
        "a node accepts them until you copy that file to it and restart it"
    )
    result = {"path": path, "serial_numbers": [f"{number:x}" for number in numbers]}
    output.print_result(result, text, as_json)


@app.command("up")
def start_cluster(
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    job_count: Annotated[
        int | None,
        typer.Option("--jobs", min=0, max=4096, help="Executor processes. [default: one per core]"),
    ] = None,
    engine: options.EngineOption = DEFAULT_ENGINE,
    as_json: output.JsonOption = False,
) -> None:
    """Start, on this machine and in the background, every node that is not running."""
    with disk.lock_directory(directory):
        if not (directory / CONFIG_NAME).exists():
            initialize_cluster(directory)
        read_webhooks(directory / WEBHOOK_FILE_NAME)  # A coordinator only logs the error.
        local = LocalCluster(directory, get_core_count() if job_count is None else job_count, engine)
        local.start_nodes()
        _print_statuses(local, local.wait_until_ready(), as_json)


@app.command("status")
def show_status(
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Print the state of each server. Exits with 4 if no coordinator can give a verdict."""
    local = LocalCluster(directory)
    identity = options.choose_identity(local.cluster, identity)
    try:
        statuses = get_node_statuses(local.cluster, identity)
    except RequestError:
        # Storage nodes refuse a reader, so a coordinator asks them.
        statuses = ClusterClient(local.cluster, identity).list_nodes()
    _print_statuses(local, statuses, as_json)
    if all(status.state != "ready" for status in statuses[STORAGE_COUNT:]):
        raise typer.Exit(output.EXIT_UNAVAILABLE)


@app.command("down")
def stop_cluster(
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY, as_json: output.JsonOption = False
) -> None:
    """Stop the nodes that `up` started. All data stays."""
    local = LocalCluster(directory)
    with disk.lock_directory(directory):
        names = local.stop_nodes()
    output.print_result({"stopped": names}, f"stopped: {', '.join(names) or 'nothing'}", as_json)


@app.command("replace")
def replace_storage_node(
    index: Annotated[int, typer.Argument(min=0, max=STORAGE_COUNT - 1, help="The storage node.")],
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    as_json: output.JsonOption = False,
) -> None:
    """Restart a local storage node on an empty directory, and wait until it has caught up."""
    local = LocalCluster(directory)
    with disk.lock_directory(directory):
        local.replace_storage_node(index, output.print_progress)
        _print_statuses(local, local.wait_until_ready(STORAGE_COUNT), as_json)


@app.command("backup")
def back_up_cluster(
    backup: Annotated[Path, typer.Argument(metavar="BACKUP", help="A new directory.")],
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Copy all saved records and builds from a running cluster."""
    from forkhunt.cluster.admin.backup import create_backup

    manifest = create_backup(Cluster(directory), identity or "admin", backup)
    record_count, build_count = sum(manifest.lengths.values()), len(manifest.builds)
    result = {"backup": backup, "record_count": record_count, "build_count": build_count}
    lines = [f"copied {record_count} records and {build_count} builds to {backup}"]
    lines += [f"build {digest} is lost, so the backup lacks it too" for digest in manifest.lost_builds]
    output.print_result(result | {"lost_builds": manifest.lost_builds}, "\n".join(lines), as_json)


@app.command("prune")
def prune_cluster(
    older_than: Annotated[
        str, typer.Option(metavar="DURATION", help="The time since a retirement, or the end of a check.")
    ],
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Free the bulk records and builds of retired builds and finished checks. All evidence stays."""
    older_than_s = parse_duration(older_than)
    result = ClusterClient(Cluster(directory), identity or "admin").prune_data(older_than_s)
    text = (
        f"pruned sets of builds: {result.build_set_count}; pruned checks: {result.check_count}\n"
        "the storage nodes free the space in the background; see `forkhunt cluster status`"
    )
    output.print_result(result, text, as_json)


@app.command("restore")
def restore_cluster(
    backup: Annotated[Path, typer.Argument(metavar="BACKUP", help="A directory that `backup` wrote.")],
    storage_directory: Annotated[
        Path | None,
        typer.Option("--storage-dir", metavar="DIR", help="[default: storage-0 in the cluster's directory]"),
    ] = None,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    as_json: output.JsonOption = False,
) -> None:
    """Create one storage node's directory from a backup. The other two copy from it when they start."""
    from forkhunt.cluster.admin.backup import restore_backup

    storage_directory = storage_directory or directory / "storage-0"
    subject = restore_backup(backup, storage_directory)
    text = f"restored into {storage_directory}; no verdict is clean until an admin waives {subject}"
    output.print_result({"directory": storage_directory, "subject": subject}, text, as_json)


def _print_statuses(local: LocalCluster, statuses: list[NodeStatus], as_json: bool) -> None:
    process_ids = {node.name: pid for node in local.get_nodes() if (pid := local.get_process_id(node))}
    lines = []
    for status in statuses:
        detail = status.error or f"{status.record_count} records"
        if status.is_verifying:
            detail += ", still verifying"
        if status.is_pruning:
            detail += ", still pruning"
        if status.worker_count:
            detail += f", {status.worker_count} workers with {status.executor_count} executors"
        lines.append(f"{status.name:<15}{status.address:<22} {status.state:<13}{detail}")
    output.print_result({"nodes": statuses, "process_ids": process_ids}, "\n".join(lines), as_json)
