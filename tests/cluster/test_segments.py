"""Sealed segments: verification, repair, the migration of earlier stores, and the cost of a start."""

import errno
import hashlib
import os
import random
import shutil
from contextlib import closing, suppress
from pathlib import Path

import pytest
from storage_harness import DirectCluster, flip_bits, read_stored_entries

from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.storage import inventory, log_store, node, sealing, segments
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA
from forkhunt.cluster.storage.messages import PullRequest
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport import blobs
from forkhunt.cluster.transport.errors import RequestError

pytestmark = pytest.mark.slow


SEGMENT_SIZE = 8 << 10
RELEASED_STORES = sorted(
    path.parent
    for path in Path(__file__).parent.glob("fixtures/*/log.sqlite")
    if not path.with_name("segments").exists()
)


def create_entries(count: int) -> list[Entry]:
    generator = random.Random(1)
    return [
        Entry(stream, index, generator.randbytes(9000 if index == 40 else generator.randrange(200)))
        for index in range(count)
        for stream in (7, (1 << 53) - 1)
    ]


ENTRIES = create_entries(300)


@pytest.fixture
def small_segments(monkeypatch):
    monkeypatch.setattr(sealing, "SEGMENT_SIZE", SEGMENT_SIZE)
    monkeypatch.setattr(node, "SCRUB_STEP_INTERVAL_S", 0)


@pytest.fixture
def nodes(tmp_path, monkeypatch, small_segments):
    """No test with this fixture loses power, and hundreds of starts would wait for fsync."""
    monkeypatch.setattr(log_store, "get_synchronous_mode", lambda: "OFF")
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    with closing(DirectCluster(tmp_path)) as cluster:
        cluster.start_nodes(0, 1, 2)
        assert cluster.run_maintenance(0, 1, 2)
        yield cluster


def write_and_seal(nodes, entries, *indexes):
    nodes.write_entries(entries, *indexes)
    for index in indexes:
        nodes.run_step(nodes.nodes[index].log.seal_entries())


def list_segments(directory: Path) -> list[Path]:
    return sorted(directory.glob("segments/*"))


def read_directory(directory: Path) -> set[Entry]:
    with closing(LogStore(directory)) as store:
        return {entry for stream in store.lengths for entry in store.read_intact_entries(stream, 0)}


def test_sealed_entries_leave_the_database_and_are_still_served(nodes):
    for start in range(0, len(ENTRIES), 200):
        write_and_seal(nodes, ENTRIES[start : start + 200], 0)
    assert [nodes.nodes[0].read_entries([(item.stream, item.index)]) for item in ENTRIES] == [
        [item] for item in ENTRIES
    ]
    nodes.stop_nodes(0)
    assert read_stored_entries([nodes.directories[0] / "log.sqlite"]) == set(ENTRIES[-2:])
    nodes.start_nodes(0)
    assert nodes.read_entries(0) == set(ENTRIES)


def test_tombstone_is_not_sealed_so_that_its_original_can_return(nodes):
    lost = ENTRIES[100]
    write_and_seal(nodes, [Entry(7, 50, TOMBSTONE_DATA) if item == lost else item for item in ENTRIES], 0)
    nodes.write_entries(ENTRIES, 1)
    nodes.run_step(nodes.nodes[0].pull_from_peers())
    assert nodes.read_entries(0) == set(ENTRIES)


def damage_segment(path: Path, generator: random.Random) -> None:
    size = path.stat().st_size
    match generator.choice(["bit", "bit", "slot", "truncation", "deletion", "name"]):
        case "bit":
            flip_bits(path, generator.randrange(size), 1 << generator.randrange(8))
        case "slot":
            flip_bits(path, generator.randrange(min(size, 64)), 1 << generator.randrange(8))
        case "truncation":
            os.truncate(path, generator.randrange(size))
        case "deletion":
            path.unlink()
        case "name":
            offset = generator.randrange(15, len(path.name))
            path.rename(
                path.with_name(path.name[:offset] + generator.choice("01f") + path.name[offset + 1 :])
            )


@pytest.mark.parametrize("is_verified_at_start", [True, False])
def test_damaged_segment_is_never_served_and_is_repaired(nodes, tmp_path, monkeypatch, is_verified_at_start):
    if not is_verified_at_start:
        monkeypatch.setattr(node, "MAX_START_VERIFICATION_SIZE", 0)
    write_and_seal(nodes, ENTRIES, 0, 1, 2)
    directory, generator = nodes.directories[0], random.Random(1)
    nodes.stop_nodes(0)
    shutil.copytree(directory, tmp_path / "intact")
    for _ in range(100):
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "intact", directory)
        damage_segment(generator.choice(list_segments(directory)), generator)
        nodes.start_nodes(0)
        for entry in ENTRIES if generator.random() < 0.3 else ():
            with suppress(RequestError):
                assert nodes.nodes[0].read_entries([(entry.stream, entry.index)]) == [entry]
        assert nodes.run_maintenance(0)
        assert nodes.get_status(0).is_verifying != is_verified_at_start
        if not is_verified_at_start:
            nodes.run_step(nodes.nodes[0].scrub_data())
            assert not nodes.get_status(0).is_verifying
            assert nodes.run_maintenance(0)
        assert nodes.get_status(0).problems == []
        nodes.stop_nodes(0)
        assert read_directory(directory) == set(ENTRIES)


def test_segment_that_is_damaged_on_every_disk_is_repaired_entry_by_entry(nodes):
    write_and_seal(nodes, ENTRIES, 0, 1, 2)
    nodes.stop_nodes(0, 1, 2)
    for index, directory in enumerate(nodes.directories):
        path = list_segments(directory)[0]
        flip_bits(path, path.read_bytes().index(ENTRIES[20 * index].data), 1)
    nodes.start_nodes(0, 1, 2)
    assert nodes.run_maintenance(0, 1, 2)
    assert [nodes.read_entries(index) for index in range(3)] == [set(ENTRIES)] * 3


@pytest.mark.parametrize("name", ["segments", "log.sqlite"])
def test_node_that_lost_half_of_its_files_copies_them_in_pages(nodes, monkeypatch, name):
    write_and_seal(nodes, ENTRIES, 0, 1, 2)
    nodes.stop_nodes(0)
    (nodes.directories[0] / name).rename(nodes.directories[0] / "removed")
    nodes.start_nodes(0)
    paths, post = [], nodes.peers[1].post
    monkeypatch.setattr(nodes.peers[1], "post", lambda path, *rest: paths.append(path) or post(path, *rest))
    assert nodes.run_maintenance(0)
    assert nodes.read_entries(0) == set(ENTRIES)
    assert len(paths) < 10


def test_unsaved_entries_after_a_damaged_sealed_one_are_dropped(nodes):
    nodes.write_entries(ENTRIES[:20], 1, 2)
    write_and_seal(nodes, ENTRIES, 0)
    nodes.stop_nodes(0)
    path = list_segments(nodes.directories[0])[0]
    flip_bits(path, path.read_bytes().index(ENTRIES[40].data), 1)
    nodes.start_nodes(0)
    assert nodes.run_maintenance(0)
    nodes.stop_nodes(0)
    assert read_directory(nodes.directories[0]) == {
        item for item in ENTRIES if item.stream != 7 or item.index < 20
    }


@pytest.mark.parametrize("source", RELEASED_STORES, ids=lambda path: path.name)
def test_released_store_migrates_whole(nodes, source):
    nodes.stop_nodes(0)
    path = Path(shutil.copyfile(source / "log.sqlite", nodes.directories[0] / "log.sqlite"))
    expected = read_stored_entries([path])
    nodes.start_nodes(0)
    nodes.run_step(nodes.nodes[0].log.seal_entries())
    nodes.stop_nodes(0)
    assert len(read_stored_entries([path])) == len({entry.stream for entry in expected})
    assert path.stat().st_size <= (source / "log.sqlite").stat().st_size + 4096
    assert read_directory(nodes.directories[0]) == expected


@pytest.mark.parametrize(
    "error", [RuntimeError("killed"), OSError(errno.ENOSPC, "No space left on device")], ids=repr
)
def test_migration_that_fails_at_any_write_loses_nothing_and_continues(nodes, monkeypatch, tmp_path, error):
    nodes.write_entries(ENTRIES, 0)
    directory = nodes.directories[0]
    nodes.stop_nodes(0)
    shutil.copytree(directory, tmp_path / "unsealed")
    steps = [(sealing, "write_segment"), (sealing, "sync_path"), (segments.SegmentStore, "add_segment")]
    steps += [(LogStore, name) for name in ("declare_segments", "delete_sealed_rows", "shrink_file")]

    def fail_in_turn(function):
        def call_or_fail(*arguments):
            if not next(countdown):
                raise error
            return function(*arguments)

        return call_or_fail

    for step_count in range(1000):
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "unsealed", directory)
        countdown, has_failed = iter(range(step_count, -1, -1)), False
        nodes.start_nodes(0)
        with monkeypatch.context() as patch:
            for owner, name in steps:
                patch.setattr(owner, name, fail_in_turn(getattr(owner, name)))
            try:
                nodes.run_step(nodes.nodes[0].log.seal_entries())
            except (RuntimeError, OSError):
                has_failed = True
        assert nodes.read_entries(0) == set(ENTRIES)
        nodes.stop_nodes(0)
        nodes.start_nodes(0)
        nodes.run_step(nodes.nodes[0].log.seal_entries())
        assert nodes.read_entries(0) == set(ENTRIES)
        nodes.stop_nodes(0)
        assert len(read_stored_entries([directory / "log.sqlite"])) == 2
        if not has_failed:
            break
    assert 30 < step_count < 999


@pytest.mark.parametrize(("stored_count", "is_sealed"), [(0, True), (1500, False)])
def test_catch_up_seals_what_it_copies_but_waits_for_no_migration(
    nodes, monkeypatch, stored_count, is_sealed
):
    monkeypatch.setattr(log_store, "PAGE_SIZE", SEGMENT_SIZE)
    entries = create_entries(1000)
    nodes.write_entries(entries[:stored_count], 0)
    nodes.write_entries(entries, 1, 2)
    nodes.stop_nodes(0)
    nodes.start_nodes(0)
    assert nodes.run_maintenance(0)
    assert bool(list_segments(nodes.directories[0])) == is_sealed


def test_segment_that_does_not_read_back_keeps_its_rows(nodes, monkeypatch):
    def write_badly(path, *arguments):
        segments.write_segment(path, *arguments)
        flip_bits(path, path.stat().st_size // 2, 1)

    monkeypatch.setattr(sealing, "write_segment", write_badly)
    with pytest.raises(OSError, match="differs"):
        write_and_seal(nodes, ENTRIES, 0)
    assert nodes.read_entries(0) == set(ENTRIES)


def test_sealing_leaves_the_last_free_space_to_appends(nodes, monkeypatch):
    usage = shutil.disk_usage(nodes.directories[0])._replace(free=SEGMENT_SIZE)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    write_and_seal(nodes, ENTRIES, 0)
    assert list_segments(nodes.directories[0]) == []


def write_builds(directory: Path, count: int) -> None:
    for content in (b"build %d" % index for index in range(count)):
        (directory / "builds" / hashlib.sha256(content).hexdigest()).write_bytes(content)


def test_start_reads_a_bounded_number_of_files(nodes, monkeypatch):
    monkeypatch.setattr(node, "MAX_START_VERIFICATION_SIZE", 3 * node.MIN_FILE_SIZE)
    write_and_seal(nodes, create_entries(3000), 0)
    write_builds(nodes.directories[0], 100)
    assert len(list_segments(nodes.directories[0])) > 50
    nodes.stop_nodes(0)
    opened, open_path = set(), Path.open
    monkeypatch.setattr(Path, "open", lambda path, mode: opened.add(path) or open_path(path, mode))
    nodes.start_nodes(0)
    assert nodes.run_maintenance(0)
    assert len(opened) <= 12


def test_idle_node_lists_no_build_and_visits_a_bounded_number(nodes, monkeypatch):
    for directory in nodes.directories:
        write_builds(directory, 1000)
    nodes.stop_nodes(0)
    nodes.start_nodes(0)
    assert nodes.run_maintenance(0)
    visited, stat = [], Path.stat
    monkeypatch.setattr(Path, "stat", lambda path: visited.append(path) or stat(path))
    monkeypatch.setattr(blobs, "_hash_file", None)
    monkeypatch.setattr(inventory.BuildInventory, "_compute_summary", None)
    assert nodes.runner.run(nodes.nodes[0]._pull_entries(nodes.peers[1])).builds == []
    nodes.run_step(nodes.nodes[0]._builds.inventory.verify_changed_builds())
    assert len(visited) <= inventory.FILES_PER_STEP + 10


def test_peer_lists_only_the_bucket_of_a_new_build(nodes):
    for directory, count in zip(nodes.directories, (1000, 1001, 1000), strict=True):
        write_builds(directory, count)
    digest = hashlib.sha256(b"build 1000").hexdigest()
    listed = nodes.runner.run(nodes.nodes[0]._pull_entries(nodes.peers[1])).builds
    assert digest in listed
    assert {item[:2] for item in listed} == {digest[:2]}
    # An earlier release sends no hashes.
    assert len(nodes.runner.run(nodes.nodes[1].serve_pull_with_builds(PullRequest())).builds) == 1001


def test_backup_with_segments_is_restored_whole(small_segments, cluster, worker, tmp_path):
    worker.save_finding("bug")
    manifest = create_backup(cluster.config, "admin", tmp_path / "backup")
    assert manifest.version == 2
    restore_backup(tmp_path / "backup", tmp_path / "restored")
    assert list_segments(tmp_path / "restored")
    entries = cluster.inspect_storage("storage-0").entries
    expected = {entry for entry in entries if entry.index < manifest.lengths.get(entry.stream, 0)}
    assert expected and expected < read_directory(tmp_path / "restored")
