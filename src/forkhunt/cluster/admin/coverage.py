"""Reads a campaign's coverage from a cluster, and compares it with the code of the builds."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.coverage_report import (
    BuildReport,
    create_build_report,
)
from forkhunt.cluster.admin.launcher import LocalCluster
from forkhunt.cluster.api import CampaignCoverage, CampaignStatus
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host import disk
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError


@contextmanager
def serve_stopped_cluster(directory: Path, *, is_remote: bool) -> Iterator[None]:
    """Run the servers, and no worker, if `directory` holds a local cluster that is stopped."""
    if is_remote or not Cluster(directory).automatic_ports or not (directory / "storage-0").is_dir():
        yield
        return
    local = LocalCluster(directory, is_detached=False)
    if disk.get_lock_owner(directory) or any(map(local.get_process_id, local.get_nodes())):
        yield
        return
    with disk.lock_directory(directory):
        try:
            local.start_nodes()
            local.wait_until_ready()
            yield
        finally:
            local.stop_nodes()


def find_last_campaign(client: ClusterClient, directory: Path) -> CampaignStatus:
    """Return the campaign that was started last in the cluster at `directory`."""
    if not (campaigns := client.list_campaigns()):
        raise InputError(f"the cluster in {directory} has no campaign")
    return campaigns[-1]


def create_reports(
    client: ClusterClient, status: CampaignStatus, coverage: CampaignCoverage
) -> dict[str, BuildReport | None]:
    """A build has no report if no run of it was measured."""
    from forkhunt.runtimes.native.blocks import load_native_blocks
    from forkhunt.runtimes.wasm.block_lines import load_block_lines

    reports: dict[str, BuildReport | None] = dict.fromkeys(coverage.builds)
    with tempfile.TemporaryDirectory() as directory_name:
        for name, detail in coverage.builds.items():
            if detail:
                reference = status.spec.build_set.builds[name]
                build = Build(reference.digest, reference.runtime, Path(directory_name, reference.digest))
                client.download_build(build.digest, build.path)
                table = (
                    load_native_blocks(build).lines if build.runtime == "native" else load_block_lines(build)
                )
                reports[name] = create_build_report(build.digest, detail, table)
    return reports
