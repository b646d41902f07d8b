"""A storage node is `ready` only with verified records and builds, and a loss is never hidden."""

import asyncio
import errno
import hashlib
import shutil
import sqlite3
import threading
from contextlib import closing

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, wait_until
from test_storage_faults import damage_entries, restart_coordinators

from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.storage import maintenance
from forkhunt.cluster.transport import blobs
from forkhunt.cluster.transport.errors import RequestError

pytestmark = pytest.mark.slow


DATABASE_PAGE_SIZE = 4096
TABLE_LEAF_PAGE = 13


@pytest.fixture
def builds(cluster, worker, monkeypatch):
    """Save a finding on all three nodes, and return its builds by digest. Only catch-up copies after that."""
    worker.save_finding("bug")
    cluster.stop_nodes(*COORDINATORS)

    def is_replicated():
        replies = list(map(cluster.inspect_storage, STORAGE_NODES))
        return all(len(reply.builds) == 2 and reply.lengths == replies[0].lengths for reply in replies)

    wait_until(is_replicated)
    monkeypatch.setattr(maintenance, "REPAIR_INTERVAL_S", 1000)
    return {path.name: path.read_bytes() for path in (cluster.directory / "storage-0/builds").iterdir()}


def get_states(cluster):
    return [status.state for status in get_node_statuses(cluster.config, "admin")[:3]]


def corrupt_build(cluster, name, digest):
    with (cluster.directory / name / "builds" / digest).open("r+b") as file:
        file.write(b"X")


def zero_table_page(path):
    content = path.read_bytes()
    offsets = range(DATABASE_PAGE_SIZE, len(content), DATABASE_PAGE_SIZE)
    offset = next(offset for offset in offsets if content[offset] == TABLE_LEAF_PAGE)
    path.write_bytes(content[:offset] + bytes(DATABASE_PAGE_SIZE) + content[offset + DATABASE_PAGE_SIZE :])


def read_builds(cluster, name):
    return {path.name: path.read_bytes() for path in (cluster.directory / name / "builds").iterdir()}


@pytest.mark.parametrize("fault", ["build", "build_and_page", "build_and_entries", "deleted_builds"])
def test_one_bad_disk_at_a_time_loses_nothing(cluster, builds, fault):
    expected_entries = cluster.inspect_storage("storage-0").entries
    for name in STORAGE_NODES:
        cluster.stop_nodes(name)
        if name == "storage-2":
            cluster.erase_disk(name)
        elif fault == "deleted_builds":
            shutil.rmtree(cluster.directory / name / "builds")
        else:
            corrupt_build(cluster, name, min(builds))
            if fault == "build_and_page":
                zero_table_page(cluster.directory / name / "log.sqlite")
            elif fault == "build_and_entries":
                damage_entries(cluster, name, "entry_index < 3")
        cluster.start_nodes(name)
        # Unlike `inspect_storage`, the status reads no entry, so it cannot trigger a repair.
        wait_until(lambda: get_states(cluster) == ["ready"] * 3)
        assert read_builds(cluster, name) == builds
        assert cluster.inspect_storage(name).entries == expected_entries

    cluster.start_nodes(*COORDINATORS)
    restart_coordinators(cluster)
    for digest, content in builds.items():
        assert cluster.send_request("coordinator-0", "admin", "GET", f"/v1/builds/{digest}") == content


def test_page_that_only_a_write_reads_is_verified_before_ready(cluster):
    cluster.stop_nodes("storage-0")
    path = cluster.directory / "storage-0/log.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("CREATE TABLE freed AS SELECT zeroblob(50000); DROP TABLE freed")
    content = bytearray(path.read_bytes())
    # The header gives the first page of the free list, whose second word counts its leaves.
    offset = (int.from_bytes(content[32:36]) - 1) * DATABASE_PAGE_SIZE + 4
    content[offset : offset + 4] = b"\xff" * 4
    path.write_bytes(content)
    cluster.start_nodes("storage-0")
    wait_until(lambda: get_states(cluster) == ["ready"] * 3)
    assert len(list(path.parent.glob("corrupt-*"))) == 1


def test_catch_up_waits_while_the_only_intact_copy_is_unreadable(cluster, builds, monkeypatch):
    digest = min(builds)
    cluster.stop_nodes("storage-0")
    corrupt_build(cluster, "storage-0", digest)
    corrupt_build(cluster, "storage-1", digest)
    attempts, is_readable, file_digest = [], threading.Event(), hashlib.file_digest

    def digest_unless_exhausted(file, algorithm):
        if file.name.endswith(f"storage-2/builds/{digest}") and not is_readable.is_set():
            attempts.append(file.name)
            raise OSError(errno.ENOMEM, "Cannot allocate memory")
        return file_digest(file, algorithm)

    monkeypatch.setattr(hashlib, "file_digest", digest_unless_exhausted)
    cluster.start_nodes("storage-0")
    wait_until(lambda: len(attempts) >= 5)
    assert get_states(cluster)[0] == "catching_up"
    is_readable.set()
    wait_until(lambda: get_states(cluster)[0] == "ready")
    assert read_builds(cluster, "storage-0") == builds


@pytest.mark.parametrize("source", ["cache", "upload"])
def test_build_that_is_lost_everywhere_is_named_until_it_returns(cluster, builds, monkeypatch, source):
    monkeypatch.setattr(maintenance, "REPAIR_INTERVAL_S", 0.1)
    digest, path = min(builds), f"/v1/builds/{min(builds)}"
    cluster.stop_nodes(*STORAGE_NODES)
    corrupt_build(cluster, "storage-0", digest)
    for name in STORAGE_NODES[1:]:
        (cluster.directory / name / "builds" / digest).unlink()
    if source == "upload":
        for name in COORDINATORS:
            cluster.erase_disk(name)
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    for status in get_node_statuses(cluster.config, "admin")[:3]:
        assert (status.state, status.error) == ("degraded", f"build {digest} is lost")
    assert b"forkhunt_storage_ready 0" in cluster.send_request("storage-0", "admin", "GET", "/metrics")
    assert len(cluster.list_finding_ids()) == 1

    if source == "upload":
        with pytest.raises(RequestError, match="not stored"):
            cluster.send_request("coordinator-0", "admin", "GET", path)
        cluster.send_request("coordinator-0", "admin", "PUT", path, builds[digest])
    else:
        assert cluster.send_request("coordinator-0", "admin", "GET", path) == builds[digest]
    wait_until(lambda: get_states(cluster) == ["ready"] * 3)
    assert [read_builds(cluster, name) for name in STORAGE_NODES] == [builds] * 3


def test_corrupt_build_that_was_never_acknowledged_is_no_loss(cluster):
    cluster.stop_nodes("storage-0")
    (cluster.directory / "storage-0/builds" / ("0" * 64)).write_bytes(b"corrupt")
    cluster.start_nodes("storage-0")
    wait_until(lambda: get_states(cluster) == ["ready"] * 3)
    assert cluster.inspect_storage("storage-0").builds == []


def test_record_that_is_damaged_everywhere_is_reported(cluster, builds):
    cluster.stop_nodes(*STORAGE_NODES)
    for name in STORAGE_NODES:
        damage_entries(cluster, name, "entry_index = 2")
    cluster.start_nodes(*STORAGE_NODES)
    wait_until(lambda: get_states(cluster) == ["degraded"] * 3)
    assert cluster.inspect_storage("storage-0").problems == ["records lost: 1"]


def test_missing_rows_and_a_key_far_beyond_the_end_are_repaired(cluster, builds):
    expected = cluster.inspect_storage("storage-0")
    cluster.stop_nodes("storage-0")
    with closing(sqlite3.connect(cluster.directory / "storage-0/log.sqlite")) as connection, connection:
        connection.execute("DELETE FROM entries WHERE stream >= 0 AND entry_index IN (1, 2)")
        connection.execute("UPDATE entries SET entry_index = 1 << 50 WHERE entry_index = 3")
    cluster.start_nodes("storage-0")
    wait_until(lambda: get_states(cluster) == ["ready"] * 3)
    reply = cluster.inspect_storage("storage-0")
    assert (reply.lengths, reply.entries) == (expected.lengths, expected.entries)


def test_builds_that_are_overwritten_under_a_running_node_are_repaired(cluster, worker):
    cluster.start_campaign()
    wait_until(lambda: all(len(cluster.inspect_storage(name).builds) == 2 for name in STORAGE_NODES))
    expected = read_builds(cluster, "storage-0")
    paths = [cluster.directory / "storage-0/builds" / digest for digest in expected]
    corrupt_build(cluster, "storage-0", paths[0].name)
    paths[1].unlink()
    wait_until(lambda: all(path.exists() and path.read_bytes() == expected[path.name] for path in paths))


def test_cache_fetches_a_damaged_build_again(tmp_path):
    content = b"build"
    digest = hashlib.sha256(content).hexdigest()
    (tmp_path / digest).write_bytes(b"")
    store = blobs.BlobStore(tmp_path)

    async def read_chunks():
        yield content

    path = asyncio.run(store.fetch_blob(digest, lambda: store.write_blob(digest, read_chunks())))
    assert (path.read_bytes(), store.damaged) == (content, set())
