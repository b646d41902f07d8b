"""Writes stored findings and reports as bundles."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.api import BuildSet, is_report_id
from forkhunt.files.bundle import Bundle, write_bundle
from forkhunt.files.recordings import write_part
from forkhunt.model.build import Build
from forkhunt.model.campaign import Labels


class Exporter:
    """Downloads each build at most once, into `directory`. With a `check`, the builds are that check's."""

    def __init__(self, client: ClusterClient, directory: Path, check: str | None = None):
        self._check = check
        self._client = client
        self._directory = directory
        self._paths: dict[str, Path] = {}

    def export_bundle(
        self, item_id: str, path: Path, campaign: str | None = None, occurrence: str | None = None
    ) -> None:
        """Write the finding or report `item_id` to `path`. The other arguments select a finding's forms."""
        if is_report_id(item_id):
            detail = self._client.get_report(item_id)
            bundle = self._create_bundle(detail.build_set, detail.labels, report=detail.report)
        else:
            finding = self._client.get_finding(item_id, campaign, occurrence)
            forms = {"original": finding.original, "minimized": finding.minimized}
            bundle = self._create_bundle(
                finding.build_set, finding.finding.labels, cause=finding.cause, finding_id=item_id, **forms
            )
        self._write_bundle(path, bundle)

    def export_check_bundle(self, item_id: str, path: Path) -> None:
        """Write a cause for which the check has failed to `path`. It has only a minimized form."""
        detail = self._client.get_check_item(self._check or "", item_id)
        forms = {"original": detail.minimized, "minimized": detail.minimized}
        self._write_bundle(
            path,
            self._create_bundle(
                detail.build_set, Labels(), cause=detail.cause, report=detail.report, **forms
            ),
        )

    def _write_bundle(self, path: Path, bundle: Bundle) -> None:
        for digest in bundle.list_recording_parts():
            write_part(self._client.download_recording_part(digest))
        write_bundle(path, bundle)

    def download_builds(self, build_set: BuildSet) -> dict[str, Build]:
        """Return the builds of `build_set` by client name."""
        for build in build_set.builds.values():
            if build.digest not in self._paths:
                self._client.download_build(build.digest, self._directory / build.digest, self._check)
                self._paths[build.digest] = self._directory / build.digest
        return build_set.locate_builds(self._paths)

    def _create_bundle(self, build_set: BuildSet, labels: Labels, **content: Any) -> Bundle:
        content["labels"] = labels if labels.format_text() else None
        builds = self.download_builds(build_set)
        return Bundle(
            protocol=build_set.protocol, protocol_version=build_set.protocol_version, builds=builds, **content
        )


@contextmanager
def open_exporter(client: ClusterClient) -> Iterator[Exporter]:
    """Yield an exporter whose downloads are deleted after the block."""
    with TemporaryDirectory(prefix="forkhunt-") as directory:
        yield Exporter(client, Path(directory))
