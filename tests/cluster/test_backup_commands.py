"""Backups, and the procedures of docs/deployment.md that restore one, through the commands."""

import json
import random
import re
import shutil
import stat
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, TIMEOUT_S, get_codes, wait_until
from create_fixtures import read_entries
from fake_engine import Behavior
from msgspec import msgpack
from storage_harness import DirectCluster, flip_bits
from test_commands import call_command  # noqa: F401
from test_full_disk import small_disk  # noqa: F401
from test_restore import stop_after_repair, store_entry
from test_storage_faults import create_restore_entry, damage_entries

from forkhunt.cluster import records, tasks
from forkhunt.cluster.admin import backup
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.entries import decode_entry, encode_entry
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA
from forkhunt.cluster.storage.node import StorageNode
from forkhunt.cluster.streams import Entry
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


# ruff: noqa: F811

STORED_BACKUP = Path(__file__).parent / "fixtures/version-1"


@pytest.fixture
def call(call_command, stopped_cluster, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CLUSTER", str(stopped_cluster.directory))
    return call_command


def create_payload(stream, index, data=b"data"):
    return Entry(stream, index, encode_entry(records.Payload(data), {}))


def start_servers(cluster):
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    wait_until(lambda: not any(cluster.inspect_storage(name).problems for name in STORAGE_NODES))


def assert_restored(directory, source=STORED_BACKUP):
    [added] = set(read_entries(directory)) ^ set(read_entries(source))
    assert isinstance(decode_entry(added).record, records.BackupRestored)
    with closing(LogStore(directory)) as store:
        store.verify_structure()
    assert len(list(directory.glob("builds/*"))) == len(list(source.glob("builds/*")))


def assert_clean_after_one_waiver(call, campaign, subject):
    assert [reason["subject"] for reason in call("gate", campaign, expected_code=3)["reasons"]] == [subject]
    call("findings", "waive", subject, "--campaign", campaign, "--reason", "accepted")
    assert call("gate", campaign)["verdict"] == "clean"


def test_backup_whose_checkpoint_fails_is_an_error(cluster, tmp_path):
    """SQLite moves every 4 MB from the write-ahead log, so only the database file reaches the limit."""
    for index in range(10):
        store_entry(cluster, create_payload(7, index, random.Random(index).randbytes(1 << 20)))
    wait_until(lambda: cluster.admin.get_health().lengths.get(7) == 10)
    command = [sys.executable, "-m", "forkhunt", "cluster", "backup", tmp_path / "backup"]
    command = ["prlimit", f"--fsize={9 << 20}", *command, "--cluster", cluster.directory]

    def run_backup():
        result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S)
        return result if result.returncode != 4 else None

    assert wait_until(run_backup).returncode == 2
    assert not (tmp_path / "backup/backup.json").exists()


@pytest.mark.parametrize("target", ["page", "record", "build"])
def test_backup_that_the_disk_has_damaged_is_an_error(cluster, call, tmp_path, monkeypatch, target):
    cluster.start_campaign()
    directory, download_blob = tmp_path / "backup", backup.Peer.download_blob

    async def download_and_damage(peer, digest, store):
        await download_blob(peer, digest, store)
        if store.get_path(digest).is_relative_to(directory) and len(store.digests) == 1:
            path = store.get_path(digest) if target == "build" else directory / "log.sqlite"
            offsets = {"page": 4103, "record": path.read_bytes().find(b"CampaignStarted"), "build": 0}
            flip_bits(path, offsets[target], 1)

    monkeypatch.setattr(backup.Peer, "download_blob", download_and_damage)
    assert "is corrupt" in call("cluster", "backup", directory, expected_code=2)["error"]
    assert not (directory / "backup.json").exists()


def test_backup_and_restore_into_existing_directories_are_private(cluster, call, tmp_path):
    cluster.start_campaign()
    directories = [tmp_path / "backup", tmp_path / "restored"]
    for directory in directories:
        directory.mkdir(0o755)
    call("cluster", "backup", directories[0])
    call("cluster", "restore", directories[0], "--storage-dir", directories[1])
    paths = [path for directory in directories for path in directory.rglob("*") if path.stat().st_size]
    assert [path for path in paths if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)] == []


@pytest.mark.parametrize("offset", [0, 18, 39, 53, 63, 4103, 8192])
def test_backup_with_a_damaged_structure_restores_every_record(call, tmp_path, offset):
    shutil.copytree(STORED_BACKUP, tmp_path / "backup")
    flip_bits(tmp_path / "backup/log.sqlite", offset, 1)
    call("cluster", "restore", tmp_path / "backup", "--storage-dir", tmp_path / "restored")
    assert_restored(tmp_path / "restored")


def test_backup_whose_manifest_omits_a_build_is_refused(call, tmp_path):
    path = shutil.copytree(STORED_BACKUP, tmp_path / "backup") / "backup.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"builds": []}))
    assert "is corrupt: build" in call("cluster", "restore", path.parent, expected_code=2)["error"]


def test_backup_that_an_earlier_release_left_in_its_write_ahead_log_is_restored(call, tmp_path):
    (tmp_path / "open").mkdir()
    with closing(LogStore(tmp_path / "open")) as store:
        store.append_entries(read_entries(STORED_BACKUP))
        for source in (STORED_BACKUP, tmp_path / "open"):
            shutil.copytree(source, tmp_path / "backup", dirs_exist_ok=True)
    call("cluster", "restore", tmp_path / "backup", "--storage-dir", tmp_path / "restored")
    assert_restored(tmp_path / "restored")


@pytest.mark.parametrize("argument", [".", "../link", "../disk"])
def test_restore_into_a_new_file_system(call, tmp_path, monkeypatch, argument):
    (tmp_path / "disk/lost+found").mkdir(parents=True)
    (tmp_path / "link").symlink_to("disk")
    inode = (tmp_path / "disk").stat().st_ino
    monkeypatch.chdir(tmp_path / "disk")
    call("cluster", "restore", STORED_BACKUP, "--storage-dir", argument)
    assert_restored(tmp_path / "disk")
    assert (tmp_path / "disk").stat().st_ino == inode
    result = call("cluster", "restore", STORED_BACKUP, "--storage-dir", argument, expected_code=2)
    assert "is not empty" in result["error"]
    assert_restored(tmp_path / "disk")


def test_restore_onto_a_mount_point(tmp_path, small_disk):
    prefix, root = small_disk
    command = [*prefix, sys.executable, "-m", "forkhunt", "cluster", "restore", STORED_BACKUP]
    subprocess.run([*command, "--storage-dir", tmp_path / "disk"], check=True, timeout=TIMEOUT_S)
    assert_restored(shutil.copytree(root, tmp_path / "copy"))


def test_no_node_starts_on_an_interrupted_restore_and_it_can_be_repeated(call, tmp_path, monkeypatch):
    commit_file, killed = backup.commit_file, tmp_path / "killed"

    def copy_before_last_step(source, target):
        if target.name == "log.sqlite":
            shutil.copytree(target.parent, killed)
        commit_file(source, target)

    with monkeypatch.context() as patch:
        patch.setattr(backup, "commit_file", copy_before_last_step)
        call("cluster", "restore", STORED_BACKUP)
    with pytest.raises(InputError, match="interrupted"):
        StorageNode(0, killed, [None] * 3)
    call("cluster", "restore", STORED_BACKUP, "--storage-dir", killed)
    assert_restored(killed)


def test_repetition_of_a_complete_restore_says_so(call, tmp_path):
    call("cluster", "restore", STORED_BACKUP, "--storage-dir", directory := tmp_path / "restored")
    with pytest.raises(InputError, match="that restore is complete"):
        backup.restore_backup(STORED_BACKUP, directory)
    assert_restored(directory)


def test_documented_rollback_removes_the_records_of_a_later_release(cluster, worker, call, tmp_path):
    campaign = worker.run_clean_campaign()
    call("cluster", "backup", tmp_path / "backup")
    store_entry(cluster, Entry(7, 0, b"\x93\x02\x80\x80"))
    assert "needs a later release" in str(call("gate", campaign, expected_code=4))
    stop_after_repair(cluster)

    text = (Path(__file__).parents[2] / "docs/deployment.md").read_text()
    emptying, restoring = re.search(r"### Rollback.*?```sh\n(.*?)\n```", text, re.DOTALL)[1].split("\n\n")
    for script, name in [*((emptying, name) for name in STORAGE_NODES), (restoring, "storage-0")]:
        prelude = f'DIR={cluster.directory / name}; forkhunt() {{ {sys.executable} -m forkhunt "$@"; }}\n'
        result = subprocess.run(
            ["sh", "-ec", prelude + script], cwd=tmp_path, check=True, stdout=subprocess.PIPE, text=True
        )
    start_servers(cluster)
    assert_clean_after_one_waiver(call, campaign, result.stdout.split()[-1])


@pytest.mark.parametrize("lost_index", [0, 1, 2])
def test_restore_after_records_lost_keeps_later_findings(cluster, worker, call, tmp_path, lost_index):
    clean_campaign = worker.run_clean_campaign()
    call("cluster", "backup", tmp_path / "backup")
    for index in range(3):
        store_entry(cluster, create_payload(7, index))
    blocked_campaign = worker.save_finding("bug")
    expected = cluster.list_finding_ids()
    stop_after_repair(cluster)
    for name in STORAGE_NODES:
        damage_entries(cluster, name, f"stream = 7 AND entry_index = {lost_index}")
    cluster.start_nodes(*STORAGE_NODES)
    wait_until(lambda: cluster.inspect_storage("storage-0").problems == ["records lost: 1"])

    cluster.stop_nodes(*STORAGE_NODES)
    cluster.erase_disk("storage-0")
    subject = call("cluster", "restore", tmp_path / "backup")["subject"]
    start_servers(cluster)
    assert call("gate", blocked_campaign, expected_code=1)["findings"] == expected
    reasons = call("gate", clean_campaign, expected_code=3)["reasons"]
    assert [reason["subject"] for reason in reasons if reason["code"] == "restored"] == [subject]


def test_finding_whose_scenario_is_the_lost_record_is_not_listed(cluster, worker, call, tmp_path):
    call("cluster", "backup", tmp_path / "backup")
    campaign = worker.save_finding("bug")
    stop_after_repair(cluster)
    stored = [decode_entry(entry).record for entry in read_entries(cluster.directory / "storage-0")]
    [saved] = [record for record in stored if isinstance(record, records.OccurrenceSaved)]
    for name in STORAGE_NODES:
        damage_entries(cluster, name, "stream = {} AND entry_index = {}".format(*saved.occurrence.minimized))
    cluster.erase_disk("storage-0")
    call("cluster", "restore", tmp_path / "backup")
    start_servers(cluster)
    assert cluster.list_finding_ids() == []
    assert "restored" in get_codes(cluster.admin.get_verdict(campaign))


def test_two_lost_disks_forbid_clean_without_a_restore(cluster, worker, call):
    campaign = worker.run_clean_campaign()
    stop_after_repair(cluster)
    for name in STORAGE_NODES[:2]:
        cluster.erase_disk(name)
    start_servers(cluster)
    [reason] = cluster.admin.get_verdict(campaign).reasons
    assert reason.code == "restored"
    assert_clean_after_one_waiver(call, campaign, reason.subject)


@pytest.mark.parametrize("is_restarted", [True, False])
def test_old_copies_of_all_storage_directories_forbid_clean(cluster, worker, call, tmp_path, is_restarted):
    campaign = worker.run_clean_campaign()
    stop_after_repair(cluster)
    for name in STORAGE_NODES:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    start_servers(cluster)
    assert call("gate", campaign)["verdict"] == "clean"
    cluster.stop_nodes(*COORDINATORS[1:])  # Only coordinator-0 reads the record that is then lost.
    store_entry(cluster, create_payload(7, 0))
    cluster.wait_until_ready()
    names = [*COORDINATORS[:is_restarted], *STORAGE_NODES]
    cluster.stop_nodes(*names)
    for name in STORAGE_NODES:
        shutil.copytree(tmp_path / name, cluster.directory / name, dirs_exist_ok=True)
    cluster.start_nodes(*names)
    stream_count = len({entry.stream for entry in read_entries(tmp_path / "storage-0")})
    wait_until(
        lambda: all(len(cluster.inspect_storage(name).lengths) > stream_count for name in STORAGE_NODES)
    )
    cluster.stop_nodes("coordinator-0")
    cluster.start_nodes(*COORDINATORS)
    cluster.wait_until_ready()
    [reason] = cluster.admin.get_verdict(campaign).reasons
    assert_clean_after_one_waiver(call, campaign, reason.subject)


def test_old_copies_of_all_storage_and_coordinator_directories_forbid_clean(cluster, worker, tmp_path):
    campaign = worker.run_clean_campaign()
    stop_after_repair(cluster)
    shutil.copytree(cluster.directory, tmp_path / "copy")
    start_servers(cluster)
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    stop_after_repair(cluster)
    shutil.rmtree(cluster.directory)
    shutil.copytree(tmp_path / "copy", cluster.directory)
    start_servers(cluster)
    assert cluster.admin.get_verdict(campaign).verdict != "clean"


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_analysis_in_flight_during_a_restore_gives_a_finding_that_later_backups_hold(
    cluster, worker, call, tmp_path, monkeypatch, is_earlier_release
):
    cluster.start_campaign(scenario_limit=4)
    unit = worker.take_task(tasks.ExploreTask)
    call("cluster", "backup", tmp_path / "first")
    store_entry(cluster, create_payload(7, 0))
    worker.complete_unit(unit, "bug")
    analysis = worker.take_task(tasks.AnalyzeTask)
    stop_after_repair(cluster)
    for name in STORAGE_NODES:
        damage_entries(cluster, name, "stream = 7")
    cluster.erase_disk("storage-0")
    call("cluster", "restore", tmp_path / "first")
    start_servers(cluster)
    with monkeypatch.context() as patch:
        if is_earlier_release:  # It stored the position of the orphan.
            patch.setattr(ReplicatedLog, "is_applied", lambda log, position: True)
        worker.complete_analysis(analysis, "bug")

    call("cluster", "backup", tmp_path / "second")
    stored = {(item.stream, item.index): item for item in read_entries(tmp_path / "second")}
    decoded = [decode_entry(entry).record for entry in stored.values()]
    [added] = [record for record in decoded if isinstance(record, records.OccurrenceAdded)]
    assert {added.occurrence.original, added.occurrence.minimized} <= stored.keys()

    while not cluster.list_finding_ids():
        if isinstance(task := worker.take_task(tasks.BaseTask), tasks.ConfirmTask):
            worker.complete_confirmation(task)
    finding = cluster.admin.get_finding(added.occurrence.finding)
    call("cluster", "backup", tmp_path / "third")
    stop_after_repair(cluster)
    for name in (*STORAGE_NODES, *COORDINATORS):
        cluster.erase_disk(name)
    subject = call("cluster", "restore", tmp_path / "third")["subject"]
    start_servers(cluster)
    assert cluster.admin.get_finding(added.occurrence.finding) == finding
    assert subject in {
        reason.subject
        for reason in cluster.admin.get_verdict(cluster.start_campaign(Behavior(salt=1))).reasons
    }


def test_backup_names_a_lost_build_and_holds_the_rest(cluster, call, tmp_path):
    cluster.start_campaign()
    stop_after_repair(cluster)
    lost, kept = (path.name for path in cluster.directory.glob("storage-0/builds/*"))
    for path in cluster.directory.glob(f"*/builds/{lost}"):
        path.unlink()
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    assert call("cluster", "backup", tmp_path / "backup")["lost_builds"] == [lost]
    call("cluster", "restore", tmp_path / "backup", "--storage-dir", tmp_path / "restored")
    assert_restored(tmp_path / "restored", tmp_path / "backup")
    assert (tmp_path / "restored/builds" / kept).exists()


def test_backup_does_not_begin_each_request_with_a_paused_node(cluster, call, tmp_path, monkeypatch):
    cluster.start_campaign()
    first_nodes, call_hedged = [], backup.call_hedged

    def record_first_node(nodes, *arguments):
        first_nodes.append(nodes[0])
        return call_hedged(nodes, *arguments)

    monkeypatch.setattr(backup, "call_hedged", record_first_node)
    cluster.nodes["storage-0"].pause()
    call("cluster", "backup", tmp_path / "backup")
    assert len(first_nodes) >= 3 and first_nodes[0] not in first_nodes[1:]


@pytest.mark.parametrize("source", ["backup", "old_disk"])
def test_lost_record_that_turns_up_replaces_its_tombstone(cluster, call, tmp_path, source):
    call("cluster", "backup", tmp_path / "older")
    entries = [create_payload(7, index) for index in range(3)]
    for entry in entries:
        store_entry(cluster, entry)
    call("cluster", "backup", tmp_path / "newer")
    stop_after_repair(cluster)
    (cluster.directory / "storage-0").rename(tmp_path / "old_disk")
    for name in STORAGE_NODES[1:]:
        damage_entries(cluster, name, "entry_index = 1")
    call("cluster", "restore", tmp_path / "older")
    start_servers(cluster)
    assert cluster.admin.get_health().lengths[7] == 1

    names = [*COORDINATORS, *STORAGE_NODES] if source == "backup" else ["storage-0"]
    cluster.stop_nodes(*names)
    cluster.erase_disk("storage-0")
    if source == "backup":
        call("cluster", "restore", tmp_path / "newer")
    else:
        (tmp_path / "old_disk").rename(cluster.directory / "storage-0")
    cluster.start_nodes(*names)
    cluster.wait_until_ready()
    for name in STORAGE_NODES:
        assert set(cluster.inspect_storage(name).entries) >= set(entries)
    for name in COORDINATORS:
        assert cluster.connect_client(name).get_health().lengths[7] == 3


def test_backup_copies_no_tombstone_from_a_node_that_has_yet_to_replace_it(tmp_path):
    with closing(DirectCluster(tmp_path)) as nodes, closing(LogStore(tmp_path)) as store:
        nodes.start_nodes(0, 1, 2)
        assert nodes.run_maintenance(0, 1, 2)
        nodes.write_entries([Entry(7, 0, TOMBSTONE_DATA)], 0)
        nodes.write_entries([create_payload(7, 0)], 1, 2)
        nodes.run_step(backup._copy_entries(list(nodes.peers), store, {7: 1}, {7: 1}, backup._References()))
        assert store.read_page({}) == [create_payload(7, 0)]


def test_waived_restore_in_old_directories_does_not_excuse_their_age(cluster, worker, call, tmp_path):
    campaign = worker.run_clean_campaign()
    call("cluster", "backup", tmp_path / "backup")
    for label in ("original", "first-restore"):
        stop_after_repair(cluster)
        for name in STORAGE_NODES:
            (cluster.directory / name).rename(tmp_path / f"{label}-{name}")
        subject = call("cluster", "restore", tmp_path / "backup")["subject"]
        start_servers(cluster)
        assert_clean_after_one_waiver(call, campaign, subject)
    stop_after_repair(cluster)
    for name in STORAGE_NODES:
        cluster.erase_disk(name)
        (tmp_path / f"first-restore-{name}").rename(cluster.directory / name)
    start_servers(cluster)
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"restored"}


@pytest.mark.parametrize(("has_checkpoint", "loss_count"), [(False, 1), (True, 1), (False, 2)])
def test_running_coordinator_records_a_loss_beside_an_old_restore(
    cluster, tmp_path, has_checkpoint, loss_count
):
    stop_after_repair(cluster)
    for name in STORAGE_NODES:
        with closing(LogStore(shutil.copytree(cluster.directory / name, tmp_path / name))) as store:
            store.append_entries([create_restore_entry(7, 0, {})])
    cluster.start_nodes(*STORAGE_NODES, "coordinator-0")
    cluster.wait_until_ready()
    store_entry(cluster, entry := create_restore_entry(8, 0, {}))
    if has_checkpoint:
        cluster.stop_nodes("coordinator-0")
        state = CoordinatorState({8: 1})
        apply_record(state, (8, 0), decode_entry(entry).record)
        data = checkpoint.compress_checkpoint(msgpack.encode(state))
        for name in STORAGE_NODES:
            cluster.send_request(name, "coordinator", "PUT", "/v1/checkpoint", data)
        cluster.start_nodes("coordinator-0")
    cluster.wait_until_ready()
    for _ in range(loss_count):
        cluster.stop_nodes(*STORAGE_NODES)
        for name in STORAGE_NODES:
            shutil.copytree(tmp_path / name, cluster.directory / name, dirs_exist_ok=True)
        cluster.start_nodes(*STORAGE_NODES)
        for _ in range(2):
            wait_until(lambda: "lack records" in (get_node_statuses(cluster.config, "admin")[3].error or ""))
        streams = {stream for name in STORAGE_NODES for stream in cluster.inspect_storage(name).lengths}
        assert len(streams - {7}) == 1
