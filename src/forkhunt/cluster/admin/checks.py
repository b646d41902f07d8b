"""Starts a check, waits for its verdict, and writes the bundles of its causes."""

import secrets
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

from msgspec import structs

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.export import Exporter
from forkhunt.cluster.admin.launcher import LocalCluster
from forkhunt.cluster.api import BuildReference, Reason
from forkhunt.cluster.check_api import CHECK_PREFIX, CheckSpec, CheckStatus
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.host import disk
from forkhunt.cluster.next_steps import CHECK_CLUSTER
from forkhunt.files.build_settings import apply_settings
from forkhunt.files.bundle import BUNDLE_SUFFIX
from forkhunt.model.build import Build
from forkhunt.model.errors import UnavailableError

POLL_INTERVAL_S: Final = 0.5
# Without a timeout, a job must still end if the cluster does not return.
MAX_OUTAGE_S: Final = 600.0


def create_check_id() -> str:
    """Return a new id. The client chooses it, so that a repeated request starts one check."""
    return f"{CHECK_PREFIX}{secrets.token_hex(8)}"


def start_check(
    client: ClusterClient, check_id: str, spec: CheckSpec, builds: Mapping[str, Build]
) -> CheckStatus:
    """Upload `builds` with the settings that they have in the base, and start `spec` on them."""
    builds = {
        name: apply_settings(build, client.get_build_settings(spec.base, name))
        for name, build in builds.items()
    }
    client.upload_builds(builds)
    references = {name: BuildReference(build.digest, build.runtime) for name, build in builds.items()}
    return client.start_check(check_id, structs.replace(spec, builds=references))


def wait_for_verdict(
    get_status: Callable[[], CheckStatus],
    status: CheckStatus,
    timeout_s: float,
    report_progress: Callable[[CheckStatus], None],
) -> CheckStatus:
    """Return the first finished status after `status`, or the latest one after `timeout_s`."""
    answered_at = time.monotonic()
    deadline = answered_at + timeout_s
    while status.finished_at is None and time.monotonic() < min(deadline, answered_at + MAX_OUTAGE_S):
        report_progress(status)
        time.sleep(POLL_INTERVAL_S)
        try:
            status, answered_at = get_status(), time.monotonic()
        except UnavailableError as error:
            reason = CHECK_CLUSTER.add_to(Reason("unavailable", str(error)))
            status = structs.replace(status, verdict="unavailable", reasons=[reason])
    return status


def cancel_check(client: ClusterClient, status: CheckStatus) -> CheckStatus:
    """Free the workers of the check `status`, if it is unfinished and the cluster answers."""
    with suppress(UnavailableError):
        return status if status.finished_at else client.cancel_check(status.id)
    return status


def export_bundles(client: ClusterClient, status: CheckStatus, directory: Path) -> dict[str, Path]:
    """Write the bundle of each cause for which a check has failed. Return their paths by item id."""
    items = (item for item in status.items if item.status == "new" and status.verdict == "failed")
    paths = {item.id: directory / f"{item.id}{BUNDLE_SUFFIX}" for item in items}
    with TemporaryDirectory(prefix="forkhunt-") as download_directory:
        exporter = Exporter(client, Path(download_directory), status.id)
        for item_id, path in paths.items():
            disk.create_directory(directory)
            exporter.export_check_bundle(item_id, path)
    return paths


def has_stopped_local_cluster(directory: Path) -> bool:
    """Test whether `directory` holds the data of all servers, as after `forkhunt run`, and none runs."""
    local = LocalCluster(directory)
    storage = (node for node in local.get_nodes() if node.program == "storage")
    has_data = all((directory / node.name).is_dir() for node in storage)
    if not has_data or any(map(local.get_process_id, local.get_nodes())):
        return False
    # A directory can be shared with servers on other machines.
    return all(node.state == "unavailable" for node in get_node_statuses(local.cluster, "admin"))


@contextmanager
def run_local_cluster(directory: Path, job_count: int, engine: str, check_id: str) -> Iterator[LocalCluster]:
    """Run the cluster in `directory` during the block, with workers that search only for `check_id`."""
    with disk.lock_directory(directory):
        local = LocalCluster(directory, job_count, engine, ["--campaign", check_id], is_detached=False)
        try:
            local.start_nodes()
            yield local
        finally:
            local.stop_nodes()
