"""Runs one campaign from start to verdict on a cluster of its own."""

import re
import resource
import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

from forkhunt.cluster import api
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.export import Exporter, open_exporter
from forkhunt.cluster.admin.launcher import LocalCluster, initialize_cluster
from forkhunt.cluster.config import CONFIG_NAME
from forkhunt.cluster.host import disk
from forkhunt.cluster.transport.read_tokens import get_token_path
from forkhunt.cluster.worker.jobs import DEFAULT_ENGINE
from forkhunt.files.bundle import BUNDLE_SUFFIX
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError

STATUS_INTERVAL_S: Final = 0.3

# Receives the status, and the findings that have begun to reproduce since the previous call.
ProgressCallback = Callable[[api.CampaignStatus, list[api.Finding]], None]


class CampaignResult(NamedTuple):
    """`findings` includes those of earlier campaigns. `bundles` is keyed by finding or report id."""

    status: api.CampaignStatus
    findings: list[api.Finding]
    reports: list[api.ReportSummary]
    bundles: dict[str, Path]
    cpu_seconds: float
    wall_seconds: float


def run_campaign(
    spec: api.CampaignSpec,
    builds: Mapping[str, Build],
    directory: Path,
    job_count: int,
    report_progress: ProgressCallback,
    engine: str = DEFAULT_ENGINE,
) -> CampaignResult:
    """Run or resume the campaign `spec` in `directory`. No process outlives this call."""
    started_at, initial_cpu_seconds = time.monotonic(), _get_cpu_seconds()
    with disk.lock_directory(directory):
        if not (directory / CONFIG_NAME).exists():
            initialize_cluster(directory)
        local = LocalCluster(directory, job_count, engine, ["--campaign", spec.get_id()], is_detached=False)
        if running := [node.name for node in local.get_nodes() if local.get_process_id(node)]:
            raise InputError(f"{running[0]} is running in {directory}; stop it with `forkhunt cluster down`")
        try:
            local.start_nodes()
            client = ClusterClient(local.cluster, "admin", get_token_path(local.cluster))
            with open_exporter(client) as exporter:
                watcher = _Watcher(local, client, exporter, spec.get_id(), builds)
                local.call_when_available(partial(client.start_campaign, spec, builds))
                status = watcher.wait_until_settled(report_progress)
                findings = watcher.export_findings(is_final=True)
                reports = watcher.export_reports()
        finally:
            local.stop_nodes()
    cpu_seconds = _get_cpu_seconds() - initial_cpu_seconds
    return CampaignResult(
        status, findings, reports, watcher.bundles, cpu_seconds, time.monotonic() - started_at
    )


class _Watcher:
    def __init__(
        self,
        local: LocalCluster,
        client: ClusterClient,
        exporter: Exporter,
        campaign: str,
        builds: Mapping[str, Build],
    ):
        self.bundles: dict[str, Path] = {}
        self._announced: set[str] = set()
        self._local = local
        self._client = client
        self._exporter = exporter
        self._campaign = campaign
        self._builds = builds

    def wait_until_settled(self, report_progress: ProgressCallback) -> api.CampaignStatus:
        while True:
            status = self._local.call_when_available(partial(self._client.get_campaign, self._campaign))
            if status.build_error is not None and not status.statistics.scenario_count:
                raise InputError(self._restore_paths(status.build_error))
            new_findings = []
            # Bundles are written as findings arrive, so an interrupted run leaves them behind.
            if status.verdict.finding_count > len(self._announced):
                findings = self.export_findings()
                new_findings = [
                    item
                    for item in findings
                    if item.status == "reproduces" and item.id not in self._announced
                ]
                self._announced.update(item.id for item in new_findings)
            report_progress(status, new_findings)
            if status.is_settled:
                return status
            time.sleep(STATUS_INTERVAL_S)

    def _restore_paths(self, message: str) -> str:
        """Replace the paths of a worker's copies of the builds with the user's."""
        paths = {build.digest: str(build.path) for build in self._builds.values()}
        directory = re.escape(str(self._local.cluster.directory.absolute()))
        return re.sub(rf"{directory}\S*/([0-9a-f]{{64}})", lambda match: paths[match[1]], message)

    def export_findings(self, *, is_final: bool = False) -> list[api.Finding]:
        """`is_final` writes every bundle again, since a finding can have got a better form."""
        findings = self._local.call_when_available(lambda: list(self._client.list_findings(self._campaign)))
        self._export_bundles(findings, overwrites=is_final)
        return findings

    def export_reports(self) -> list[api.ReportSummary]:
        reports = self._local.call_when_available(partial(self._client.list_reports, self._campaign))
        self._export_bundles(reports)
        return reports

    def _export_bundles(
        self, items: list[api.Finding] | list[api.ReportSummary], *, overwrites: bool = False
    ) -> None:
        directory = self._local.cluster.directory / "bundles"
        disk.create_directory(directory)
        for item in items:
            path = self.bundles[item.id] = directory / f"{item.id}{BUNDLE_SUFFIX}"
            # An earlier campaign's bundle of a finding need not reproduce on these builds.
            is_new = getattr(item, "status", None) == "reproduces" and item.id not in self._announced
            if overwrites or is_new or not path.exists():
                self._local.call_when_available(
                    partial(self._exporter.export_bundle, item.id, path, self._campaign)
                )


def _get_cpu_seconds() -> float:
    usages = [resource.getrusage(who) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)]
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)
