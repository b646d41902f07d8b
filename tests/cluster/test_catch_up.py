"""Catch-up beside failing and slow disks, the revocation of votes, and the record of two lost disks."""

import errno
import hashlib
import os
import shutil
import struct
from contextlib import closing
from types import SimpleNamespace

import pytest
from storage_harness import DirectCluster, flip_bits, generate_chunks

from forkhunt.cluster import records
from forkhunt.cluster.coordinator.replication import quorum
from forkhunt.cluster.entries import decode_entry, encode_entry
from forkhunt.cluster.storage import node
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.streams import Entry
from forkhunt.model.errors import UnavailableError

ENTRIES = [Entry(7, index, encode_entry(records.Payload(b"data"), {})) for index in range(2)]


@pytest.fixture
def nodes(tmp_path):
    with closing(DirectCluster(tmp_path)) as cluster:
        cluster.start_nodes(0, 1, 2)
        assert cluster.run_maintenance(0, 1, 2)
        yield cluster


def refuse_writes(monkeypatch, number, *directories):
    write_entries = LogStore._write_entries

    def write_unless_refused(store, entries):
        [(_, _, path)] = store._connection.execute("SELECT * FROM pragma_database_list WHERE name = 'main'")
        if any(path.startswith(str(directory)) for directory in directories):
            raise OSError(number, os.strerror(number))
        write_entries(store, entries)

    monkeypatch.setattr(LogStore, "_write_entries", write_unless_refused)


def restart_node(nodes, index):
    nodes.stop_nodes(index)
    nodes.start_nodes(index)


def list_loss_subjects(nodes, index):
    stored = [decode_entry(entry).record for entry in nodes.read_entries(index)]
    return {record.id for record in stored if isinstance(record, records.BackupRestored)}


def test_node_that_drops_a_build_revokes_its_vote(nodes):
    digest, blobs = hashlib.sha256(b"build").hexdigest(), nodes.nodes[0].blobs
    nodes.run_step(blobs.write_blob(digest, generate_chunks(b"build")))
    vote = nodes.nodes[0].acknowledge_request()
    flip_bits(blobs.get_path(digest), 0, 1)
    nodes.run_step(blobs.verify_all_blobs())
    nodes.run_step(nodes.nodes[0].pull_from_peers())
    assert nodes.run_maintenance(0)
    assert quorum.find_majority([vote, nodes.nodes[1].acknowledge_request()]) is None


@pytest.mark.parametrize("number", [errno.ENOSPC, errno.EIO])
def test_node_restarts_beside_one_disk_that_refuses_writes(nodes, monkeypatch, number):
    refuse_writes(monkeypatch, number, nodes.directories[0])
    vote = nodes.nodes[1].acknowledge_request()
    restart_node(nodes, 1)
    assert nodes.run_maintenance(1)
    assert quorum.find_majority([vote, nodes.nodes[0].acknowledge_request()]) is None

    # Node 0 forgets that incarnation, so it cannot vote before it has caught up.
    restart_node(nodes, 0)
    with pytest.raises(OSError, match=os.strerror(number)):
        nodes.run_maintenance(0)
    assert not nodes.nodes[0].is_ready


def test_incarnation_must_be_durable_on_one_peer(nodes, monkeypatch):
    with monkeypatch.context() as patch:
        refuse_writes(patch, errno.ENOSPC, *nodes.directories[:2])
        restart_node(nodes, 2)
        assert not nodes.run_maintenance(2)
    assert nodes.run_maintenance(2)


@pytest.mark.parametrize("number", [errno.EIO, errno.EROFS])
def test_node_whose_writes_fail_reports_that(nodes, monkeypatch, number):
    refuse_writes(monkeypatch, number, nodes.directories[0])
    monkeypatch.setattr("forkhunt.cluster.storage.log_replica.WRITE_ERROR_EXPIRY_S", 1000)
    with pytest.raises(OSError, match=os.strerror(number)):
        nodes.write_entries(ENTRIES, 0)
    [problem] = nodes.get_status(0).problems
    assert problem.endswith(f"refuses writes: {os.strerror(number)}")


def test_catch_up_outwaits_a_slow_peer_with_one_incarnation(nodes, monkeypatch):
    """Node 0 takes 7 s of a simulated clock for each pull of entries."""
    clock, post = SimpleNamespace(now=0.0), nodes.peers[0].post

    async def post_slowly(path, body, reply_type, timeout_s=3.0):
        reply = await post(path, body, reply_type)
        delay_s = 7.0 if body.cursors is not None else 0.0
        clock.now += min(delay_s, timeout_s)
        if delay_s > timeout_s:
            raise UnavailableError("timed out")
        return reply

    monkeypatch.setattr(node, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(nodes.peers[0], "post", post_slowly)
    previous = nodes.get_status(1).crash_vector[1]
    restart_node(nodes, 1)
    assert nodes.run_maintenance(1)
    assert nodes.get_status(0).crash_vector[1] == previous + 1


def test_replaced_process_does_not_supersede_its_replacement(nodes, tmp_path):
    with closing(nodes.nodes.pop(0)) as replaced:
        nodes.directories[0] = tmp_path / "replacement"
        nodes.start_nodes(0)
        assert nodes.run_maintenance(0)
        nodes.run_step(replaced.pull_from_peers())
        for _ in range(2):
            nodes.run_step(replaced.catch_up())
        assert not replaced.is_ready
    assert quorum.find_majority([nodes.nodes[index].acknowledge_request() for index in (0, 1)])


def lose_disks(nodes, tmp_path, fault, indexes):
    """Write `ENTRIES`, the last of them only to nodes 0 and 1, and restart `indexes` with that `fault`."""
    nodes.write_entries(ENTRIES[:1], 0, 1, 2)
    nodes.stop_nodes(*indexes)
    for index in indexes:
        shutil.copytree(nodes.directories[index], tmp_path / f"old-{index}")
    nodes.start_nodes(*indexes)
    assert nodes.run_maintenance(*indexes)
    nodes.write_entries(ENTRIES[1:], 0, 1)
    nodes.stop_nodes(*indexes)
    for index in indexes:
        path = nodes.directories[index] / "log.sqlite"
        if fault == "corrupt":
            path.write_bytes(bytes(path.stat().st_size))
        elif fault == "old":
            shutil.copy(tmp_path / f"old-{index}/log.sqlite", path)
        else:
            shutil.rmtree(path.parent)
    nodes.start_nodes(*indexes)


@pytest.mark.parametrize("fault", ["empty", "old", "corrupt"])
def test_two_lost_disks_are_recorded_before_either_node_is_ready(nodes, tmp_path, fault):
    lose_disks(nodes, tmp_path, fault, [0, 1])
    for index in (0, 1):
        restart_node(nodes, index)
        assert nodes.run_maintenance(index)
        assert len(list_loss_subjects(nodes, index)) == 1


def test_restore_that_an_earlier_release_has_served_does_not_excuse_two_lost_disks(nodes, tmp_path):
    lose_disks(nodes, tmp_path, "empty", [0, 1])
    nodes.stop_nodes(2)
    with closing(LogStore(nodes.directories[2])) as store:
        store.set_disk_state("restored")
        # As after a rollback: an earlier release stores its incarnation, and leaves the state alone.
        vector = (*store.crash_vector[:2], store.crash_vector[2] + 1)
        store._write_entries([Entry(-1, 0, struct.pack("<3Q", *vector))])
    nodes.start_nodes(2)
    assert nodes.run_maintenance(0, 1, 2)
    assert len(list_loss_subjects(nodes, 0)) == 1


@pytest.mark.parametrize("fault", ["empty", "old", "corrupt"])
def test_disks_that_are_lost_in_turn_are_not_recorded(nodes, tmp_path, fault):
    lose_disks(nodes, tmp_path, fault, [0])
    for index in (1, 2):
        assert nodes.run_maintenance(index - 1)
        nodes.stop_nodes(index)
        shutil.rmtree(nodes.directories[index])
        nodes.start_nodes(index)
    assert nodes.run_maintenance(2)
    assert nodes.read_entries(2) == set(ENTRIES)


def test_new_cluster_that_is_written_during_the_last_catch_up_records_no_loss(tmp_path, monkeypatch):
    with closing(DirectCluster(tmp_path)) as nodes:
        nodes.start_nodes(0, 1, 2)
        post = nodes.peers[1].post

        async def post_after_first_write(path, body, *arguments):
            """Node 2 has just pulled from node 0, which had not caught up."""
            if body.cursors is not None:
                monkeypatch.undo()
                for index in (0, 1):
                    await nodes.nodes[index].catch_up()
                nodes.write_entries(ENTRIES, 0, 1)
            return await post(path, body, *arguments)

        monkeypatch.setattr(nodes.peers[1], "post", post_after_first_write)
        assert nodes.run_maintenance(2)
        assert nodes.read_entries(2) == set(ENTRIES)


def test_node_that_reaches_neither_peer_reports_that(nodes, monkeypatch):
    monkeypatch.setattr(node, "UNREACHABLE_AFTER_S", 0)

    def pull_and_list_problems():
        for peer in nodes.peers[1:]:
            nodes.run_step(nodes.nodes[0]._pull_entries(peer))
        return nodes.get_status(0).problems

    nodes.stop_nodes(1)
    assert pull_and_list_problems() == []
    nodes.stop_nodes(2)
    assert pull_and_list_problems() == ["it reaches neither of the other storage nodes"]
    nodes.start_nodes(1)
    assert pull_and_list_problems() == []


@pytest.mark.parametrize(("page_index", "expected_count"), [(2, 0), (1, 1)])
def test_simultaneous_rebuilds_record_a_loss_only_if_rows_are_missing(nodes, page_index, expected_count):
    """Page 1 holds the table, and page 2 its index."""
    nodes.write_entries(ENTRIES, 0, 1, 2)
    for index in (0, 1):
        nodes.run_step(nodes.nodes[index].scrub_data())
        with (nodes.directories[index] / "log.sqlite").open("r+b") as file:
            file.seek(4096 * page_index)
            file.write(bytes(4096))
        nodes.run_step(nodes.nodes[index].scrub_data())
        assert not nodes.nodes[index].is_ready
    assert nodes.run_maintenance(0, 1)
    assert len(list_loss_subjects(nodes, 0)) == expected_count
