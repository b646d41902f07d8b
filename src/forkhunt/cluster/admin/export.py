"""Writes stored findings and reports as bundles."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.api import BuildSet
from forkhunt.files.bundle import Bundle, write_bundle
from forkhunt.model.build import Build


class Exporter:
    """Downloads each build at most once, into `directory`."""

    def __init__(self, client: ClusterClient, directory: Path):
        self._client = client
        self._directory = directory
        self._paths: dict[str, Path] = {}

    def export_bundle(self, item_id: str, path: Path) -> None:
        """Write the finding or report `item_id` to `path`."""
        if item_id.startswith("report-"):
            detail = self._client.get_report(item_id)
            bundle = Bundle(
                protocol=detail.build_set.protocol,
                protocol_version=detail.build_set.protocol_version,
                builds=self._fetch_builds(detail.build_set),
                report=detail.report,
            )
        else:
            finding = self._client.get_finding(item_id)
            bundle = Bundle(
                protocol=finding.build_set.protocol,
                protocol_version=finding.build_set.protocol_version,
                builds=self._fetch_builds(finding.build_set),
                original=finding.original,
                minimized=finding.minimized,
                cause=finding.cause,
                finding_id=item_id,
            )
        write_bundle(path, bundle)

    def _fetch_builds(self, build_set: BuildSet) -> dict[str, Build]:
        builds = {}
        for name, build in build_set.builds.items():
            if build.digest not in self._paths:
                self._client.download_build(build.digest, self._directory / build.digest)
                self._paths[build.digest] = self._directory / build.digest
            builds[name] = Build(build.digest, build.runtime, self._paths[build.digest])
        return builds


@contextmanager
def open_exporter(client: ClusterClient) -> Iterator[Exporter]:
    """Yield an exporter whose downloads are deleted after the block."""
    with TemporaryDirectory(prefix="forkhunt-") as directory:
        yield Exporter(client, Path(directory))
