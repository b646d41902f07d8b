"""A recording that no log record can hold is saved, replayed, exported and restored with its finding."""

import shutil

import fake_engine
import pytest
import recording_engine
from cluster_harness import COORDINATORS, STORAGE_NODES, wait_until
from fake_engine import Behavior

from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.worker import link
from forkhunt.files import recordings
from forkhunt.files.bundle import read_bundle
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


def delete_parts(encoded):
    for digest in recordings.find_part_digests(encoded):
        recordings.get_part_path(digest).unlink(missing_ok=True)


def test_finding_keeps_its_recording_through_other_workers_and_a_restore(cluster, tmp_path, monkeypatch):
    async def upload_and_delete(encoded, call):
        # The confirmations then download the parts, as on another machine.
        await upload_parts(encoded, call)
        delete_parts(encoded)

    upload_parts = link.upload_parts
    monkeypatch.setattr(link, "upload_parts", upload_and_delete)
    monkeypatch.setattr(fake_engine, "FACTORY", recording_engine.FACTORY)
    cluster.start_worker("worker-0")
    cluster.start_campaign(Behavior(bugs={"bug": 1}), scenario_limit=1)
    [finding] = wait_until(cluster.list_finding_ids)
    reference = cluster.admin.get_finding(finding).minimized.inputs
    cluster.stop_nodes("worker-0")

    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.stop_nodes(*COORDINATORS, *STORAGE_NODES)
    for name in *COORDINATORS, *STORAGE_NODES:
        shutil.rmtree(cluster.directory / name)
    for name in STORAGE_NODES:
        restore_backup(tmp_path / "backup", cluster.directory / name)
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()

    delete_parts(reference)
    with open_exporter(cluster.admin) as exporter:
        exporter.export_bundle(finding, tmp_path / "a.bundle")
    delete_parts(reference)
    assert (
        recordings.load_recording(read_bundle(tmp_path / "a.bundle").minimized.inputs)
        == recording_engine.CONTENT
    )
    delete_parts(reference)


def test_route_of_recordings_serves_no_build(cluster):
    digest = cluster.admin.get_verdict(cluster.start_campaign()).builds["alpha"]
    with pytest.raises(InputError, match="is not stored"):
        cluster.admin.download_recording_part(digest)
