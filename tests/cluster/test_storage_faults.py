"""Storage nodes with old, empty, corrupt and full disks."""

import errno
import shutil
import sqlite3
from contextlib import closing

import fake_engine
import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ThreadCluster, get_codes, wait_until

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import quorum
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.storage import log_store, maintenance
from forkhunt.cluster.storage.messages import Acknowledgement, ExchangeRequest
from forkhunt.cluster.streams import Entry
from forkhunt.model.errors import InputError, UnavailableError

pytestmark = pytest.mark.slow


@pytest.fixture
def disable_repair(monkeypatch):
    """Leave only catch-up and write-back to copy data. Request it before `cluster`."""
    monkeypatch.setattr(maintenance, "REPAIR_INTERVAL_S", 1000)


def restart_coordinators(cluster: ThreadCluster) -> None:
    """Discard every copy of the data that is not on a storage node."""
    cluster.stop_nodes(*COORDINATORS)
    for name in COORDINATORS:
        cluster.erase_disk(name)
    cluster.start_nodes(*COORDINATORS)
    cluster.wait_until_ready()


def send_entries(cluster: ThreadCluster, name: str, entries: list[Entry]) -> None:
    body = msgspec.msgpack.encode(ExchangeRequest(entries, {}))
    cluster.send_request(name, "coordinator", "POST", "/v1/exchange", body)


def create_restore_entry(stream: int, index: int, dependencies: dict[int, int]) -> Entry:
    record = records.BackupRestored(f"restore-{stream}-{index}", 0.0)
    return Entry(stream, index, encode_entry(record, dependencies))


def damage_entries(cluster: ThreadCluster, name: str, condition: str) -> None:
    with closing(sqlite3.connect(cluster.directory / name / "log.sqlite")) as connection, connection:
        statement = f"UPDATE entries SET data = zeroblob(length(data)) WHERE stream >= 0 AND {condition}"
        assert connection.execute(statement).rowcount


@pytest.mark.parametrize("fault", ["empty", "old", "garbage"])
def test_finding_on_two_nodes_survives_the_disk_of_one(disable_repair, cluster, worker, tmp_path, fault):
    directory = cluster.directory / "storage-0"
    cluster.stop_nodes("storage-0")
    shutil.copytree(directory, tmp_path / "old")
    cluster.start_nodes("storage-0")
    cluster.wait_until_ready()
    cluster.stop_nodes("storage-2")
    campaign = worker.save_finding("bug")
    [finding] = cluster.list_finding_ids()
    expected = cluster.admin.get_finding(finding)

    cluster.stop_nodes("storage-0", "storage-1", *COORDINATORS)
    if fault == "garbage":
        (directory / "log.sqlite").write_bytes(b"garbage" * 1000)
    else:
        cluster.erase_disk("storage-0")
    if fault == "old":
        shutil.copytree(tmp_path / "old", directory)
    # These two are a majority, and neither has the finding.
    cluster.start_nodes("storage-0", "storage-2", *COORDINATORS)
    with pytest.raises(UnavailableError, match="no majority"):
        cluster.connect_client("coordinator-0").get_verdict(campaign)

    cluster.start_nodes("storage-1")
    cluster.wait_until_ready()
    cluster.stop_nodes("storage-1")
    restart_coordinators(cluster)
    assert cluster.admin.get_finding(finding) == expected
    assert len(cluster.inspect_storage("storage-0").builds) == 2


def test_incarnation_rises_even_from_an_empty_disk(cluster):
    previous = cluster.inspect_storage("storage-0").crash_vector[0]
    cluster.stop_nodes("storage-0")
    cluster.erase_disk("storage-0")
    cluster.start_nodes("storage-0")
    cluster.wait_until_ready()
    assert all(cluster.inspect_storage(name).crash_vector[0] > previous for name in STORAGE_NODES)


def test_vote_from_a_superseded_incarnation_does_not_count():
    stale, current = Acknowledgement(0, (1, 1, 1)), Acknowledgement(1, (2, 1, 1))
    assert quorum.find_majority([stale, current]) is None
    assert quorum.find_majority([current, current]) is None
    assert quorum.find_majority([stale, current, Acknowledgement(2, (2, 1, 1))])[0] == current


def test_one_node_acknowledges_nothing(cluster, worker):
    cluster.start_campaign()
    unit = worker.take_task(tasks.ExploreTask)
    cluster.stop_nodes("storage-0", "storage-1")
    with pytest.raises(UnavailableError, match="no majority"):
        worker.complete_unit(unit, "bug")


def test_record_on_one_node_is_written_back_before_it_is_shown(disable_repair, cluster, worker):
    campaign = worker.run_clean_campaign()
    cluster.stop_nodes("storage-2")
    send_entries(cluster, "storage-0", [create_restore_entry(7, 0, {})])
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"restored"}
    assert cluster.inspect_storage("storage-1").lengths[7] == 1


def test_write_fills_the_gap_of_a_lagging_node(disable_repair, cluster, worker):
    # A hedged request would start a second stream, whose gap no later write has to fill.
    cluster.admin = cluster.connect_client("coordinator-0")
    cluster.nodes["storage-2"].pause()
    worker.save_finding("a")
    cluster.nodes["storage-2"].resume()
    cluster.stop_nodes("storage-0")
    worker.save_finding("b")
    assert len(cluster.list_finding_ids()) == 2
    assert cluster.inspect_storage("storage-2").lengths == cluster.inspect_storage("storage-1").lengths


def test_missing_dependency_is_refused_until_it_arrives(cluster, worker):
    campaign = worker.run_clean_campaign()
    for name in STORAGE_NODES:
        send_entries(cluster, name, [create_restore_entry(7, 0, {8: 1})])
    with pytest.raises(UnavailableError, match="depend on"):
        cluster.admin.get_verdict(campaign)
    for name in STORAGE_NODES:
        send_entries(cluster, name, [create_restore_entry(8, 0, {})])
    assert len(cluster.admin.get_verdict(campaign).reasons) == 2


def test_unknown_record_is_refused_and_not_skipped(cluster, worker):
    campaign = worker.run_clean_campaign()
    for name in STORAGE_NODES:
        send_entries(cluster, name, [Entry(7, 0, msgspec.msgpack.encode([2, {}, {}]))])
    with pytest.raises(UnavailableError, match="later release"):
        cluster.admin.get_verdict(campaign)


def test_bit_rot_on_every_disk_is_repaired(cluster, worker):
    worker.save_finding("bug")
    lengths = cluster.admin.get_health().lengths
    wait_until(lambda: all(cluster.inspect_storage(name).lengths == lengths for name in STORAGE_NODES))
    wait_until(lambda: all(len(cluster.inspect_storage(name).builds) == 2 for name in STORAGE_NODES))
    expected = cluster.inspect_storage("storage-0")
    cluster.stop_nodes(*STORAGE_NODES)
    for index, name in enumerate(STORAGE_NODES):
        damage_entries(cluster, name, f"entry_index % 3 = {index}")
    build = cluster.directory / "storage-0" / "builds" / expected.builds[0]
    content = build.read_bytes()
    build.write_bytes(content[::-1])

    cluster.start_nodes(*STORAGE_NODES)
    wait_until(lambda: build.read_bytes() == content)
    for name in STORAGE_NODES:
        wait_until(lambda name=name: cluster.inspect_storage(name).entries == expected.entries)


def test_damaged_entry_that_no_peer_has_is_dropped(disable_repair, cluster):
    cluster.stop_nodes(*COORDINATORS)
    send_entries(cluster, "storage-0", [create_restore_entry(7, index, {}) for index in range(2)])
    cluster.stop_nodes(*STORAGE_NODES)
    damage_entries(cluster, "storage-0", "entry_index = 1")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    reply = cluster.inspect_storage("storage-0")
    assert reply.lengths[7] == 1
    assert [entry for entry in reply.entries if entry.stream == 7] == [create_restore_entry(7, 0, {})]


def test_full_disks_acknowledge_nothing(cluster, worker, monkeypatch):
    full_stores, write_entries = set(), log_store.LogStore._write_entries

    def write_unless_full(store, entries):
        if len(full_stores) < full_count or store in full_stores:
            full_stores.add(store)
            raise OSError(errno.ENOSPC, "database or disk is full")
        write_entries(store, entries)

    full_count = 1
    monkeypatch.setattr(log_store.LogStore, "_write_entries", write_unless_full)
    campaign = cluster.start_campaign()
    unit = worker.take_task(tasks.ExploreTask)
    full_count = 2
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="no majority"):
        patch.setattr(tuning, "WRITE_TIMEOUT_S", 0.5)
        worker.complete_unit(unit)

    assert sum("is full" in "".join(cluster.inspect_storage(name).problems) for name in STORAGE_NODES) >= 2

    full_count = 0
    full_stores.clear()
    worker.complete_unit(unit)
    assert cluster.admin.get_campaign(campaign).statistics.scenario_count == 10


def test_restore_keeps_findings_and_forbids_clean_until_waived(cluster, worker, tmp_path):
    worker.save_finding("bug")
    findings = list(cluster.admin.list_findings())
    campaign = cluster.start_campaign(scenario_limit=4)
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(fake_engine.create_fix()))
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.admin.submit_scenarios(campaign, [b"lost"])
    # A coordinator that first read the submission from the last node to stop would write it back.
    for name in COORDINATORS:
        cluster.connect_client(name).get_health()

    cluster.stop_nodes(*STORAGE_NODES)
    for name in STORAGE_NODES:
        cluster.erase_disk(name)
    subject = restore_backup(tmp_path / "backup", cluster.directory / "storage-1")
    cluster.start_nodes(*STORAGE_NODES)
    wait_until(lambda: all(cluster.inspect_storage(name).is_ready for name in STORAGE_NODES))
    with pytest.raises(UnavailableError, match="restart the coordinators"):
        cluster.connect_client("coordinator-0").get_verdict(campaign)

    restart_coordinators(cluster)
    assert list(cluster.admin.list_findings()) == findings
    assert [reason.subject for reason in cluster.admin.get_verdict(campaign).reasons] == [subject]
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", subject, "accepted", campaign))
    assert cluster.admin.get_verdict(campaign).verdict == "clean"


def test_corrupt_backup_is_rejected(cluster, worker, tmp_path):
    worker.save_finding("bug")
    create_backup(cluster.config, "admin", cluster.directory / "backup")
    damage_entries(cluster, "backup", "entry_index = 2")
    with pytest.raises(InputError, match="corrupt"):
        restore_backup(cluster.directory / "backup", tmp_path / "restored")
    assert list(tmp_path.glob("restored*")) == []
