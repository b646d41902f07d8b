"""`coordinator --prepare` spares a release with another checkpoint version the replay of the log."""

import json
import shutil

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, wait_until

from forkhunt.cli.main import run_command
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http import server
from forkhunt.cluster.coordinator.replication import checkpoint, preparation

pytestmark = pytest.mark.slow


def prepare_coordinator(cluster, directory_name="coordinator-0"):
    options = "--cluster", cluster.directory, "--data-dir", cluster.directory / directory_name
    return run_command(["coordinator", "--prepare", "--index", "0", "--json", *map(str, options)])


def record_positions(monkeypatch, module):
    """Return the list that gets the position of each record which `module` applies from now on."""
    positions, apply_record = [], module.apply_record

    def record_position(state, position, record):
        positions.append(position)
        apply_record(state, position, record)

    monkeypatch.setattr(module, "apply_record", record_position)
    return positions


def test_no_coordinator_replays_what_one_has_prepared(cluster, worker, monkeypatch, capsys):
    blocked = worker.save_finding("bug")
    assert prepare_coordinator(cluster) == 0
    prepared_count = json.loads(capsys.readouterr().out)["record_count"]
    later = cluster.start_campaign(scenario_limit=4)
    expected = [cluster.admin.get_verdict(item) for item in (blocked, later)]
    record_count = sum(cluster.admin.get_health().lengths.values())
    cluster.stop_nodes(*COORDINATORS)
    positions = record_positions(monkeypatch, server)
    cluster.start_nodes("coordinator-0")
    assert wait_until(lambda: [cluster.admin.get_verdict(item) for item in (blocked, later)]) == expected
    assert 0 < len(positions) == record_count - prepared_count < prepared_count
    wait_until(lambda: not (cluster.directory / "coordinator-0" / checkpoint.PREPARED_NAME).exists())
    positions.clear()
    cluster.start_nodes("coordinator-1")
    assert wait_until(lambda: cluster.connect_client("coordinator-1").get_verdict(blocked)) == expected[0]
    assert len(positions) <= record_count - prepared_count


def test_repeat_reads_only_the_new_records_and_none_is_added(cluster, worker, monkeypatch):
    worker.save_finding("bug")
    assert prepare_coordinator(cluster) == 0
    cluster.start_campaign(scenario_limit=4)
    lengths, positions = cluster.admin.get_health().lengths, record_positions(monkeypatch, preparation)
    assert prepare_coordinator(cluster) == 0
    assert 0 < len(positions) < sum(lengths.values()) / 2
    assert cluster.admin.get_health().lengths.keys() == lengths.keys()


def test_prepared_checkpoint_with_records_that_the_log_lacks_is_ignored(cluster, worker):
    worker.save_finding("bug")
    assert prepare_coordinator(cluster) == 0
    cluster.stop_nodes(*COORDINATORS, *STORAGE_NODES)
    for name in STORAGE_NODES:
        cluster.erase_disk(name)
    (directory := cluster.directory / "new").mkdir()
    shutil.copy(cluster.directory / "coordinator-0" / checkpoint.PREPARED_NAME, directory)
    cluster.start_nodes(*STORAGE_NODES)
    wait_until(lambda: prepare_coordinator(cluster, "new") == 0)
    assert checkpoint.decode_checkpoint((directory / checkpoint.PREPARED_NAME).read_bytes()).findings == {}


@pytest.mark.parametrize(("directory_name", "exit_code"), [("missing", 2), (".", 4)])
def test_missing_directory_or_majority_is_an_error(stopped_cluster, monkeypatch, directory_name, exit_code):
    monkeypatch.setattr(tuning, "WRITE_TIMEOUT_S", 0.1)
    assert prepare_coordinator(stopped_cluster, directory_name) == exit_code
