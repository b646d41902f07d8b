"""A storage node restarts while another is down, and a machine is replaced while the others run."""

import hashlib
import json
import shutil
import socket
import sqlite3
from contextlib import closing
from unittest.mock import Mock

import pytest
from cluster_harness import wait_until
from storage_harness import DirectCluster, generate_chunks
from test_storage_faults import restart_coordinators

from forkhunt.cluster import config, records
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.coordinator.replication import quorum
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.storage import exclusion, node
from forkhunt.cluster.storage.log_store import DATABASE_NAME
from forkhunt.cluster.storage.messages import PullRequest
from forkhunt.cluster.streams import Entry
from forkhunt.model.errors import UnavailableError

pytestmark = pytest.mark.slow


ENTRIES = [Entry(7, index, b"entry %d" % index) for index in range(3)]
DIGEST = hashlib.sha256(b"build").hexdigest()


@pytest.fixture
def nodes(tmp_path):
    """Only nodes 0 and 2 hold the first entry and a build."""
    with closing(DirectCluster(tmp_path)) as cluster:
        cluster.start_nodes(0, 1, 2)
        assert cluster.run_maintenance(0, 1, 2)
        shutil.copytree(cluster.directories[0], tmp_path / "old")
        cluster.write_entries(ENTRIES[:1], 0, 2)
        for index in (0, 2):
            cluster.run_step(cluster.nodes[index].blobs.write_blob(DIGEST, generate_chunks(b"build")))
        yield cluster


def run_repairs(nodes, *indexes):
    for _ in range(exclusion.MIN_REFUSAL_COUNT + 2):
        for index in indexes:
            for peer in nodes.peers[:index] + nodes.peers[index + 1 :]:
                nodes.run_step(nodes.nodes[index].repair_from_peer(peer))


def restart_node(nodes, index, disk="own"):
    nodes.stop_nodes(index)
    if disk != "own":
        shutil.rmtree(directory := nodes.directories[index])
    if disk == "old":
        shutil.copytree(directory.with_name("old"), directory)
    nodes.start_nodes(index)


def find_majority(nodes, *votes):
    return quorum.find_majority(
        [nodes.nodes[item].acknowledge_request() if isinstance(item, int) else item for item in votes]
    )


@pytest.mark.parametrize("disk", ["own", "old", "empty"])
def test_both_other_nodes_restart_in_turn_while_one_is_down(nodes, disk):
    nodes.stop_nodes(2)
    for count, index in enumerate((0, 1, 0), 1):
        run_repairs(nodes, 0, 1)
        vote = nodes.nodes[index].acknowledge_request()
        restart_node(nodes, index, disk)
        assert nodes.run_maintenance(index)
        assert nodes.read_entries(index) == set(ENTRIES[:count])
        assert DIGEST in nodes.nodes[index].blobs.digests
        assert find_majority(nodes, 0, 1)
        assert not find_majority(nodes, vote, 1 - index)
        nodes.write_entries(ENTRIES[: count + 1], 0, 1)
    # The exclusion does not make its disk look old, which beside the other would count as a loss.
    nodes.start_nodes(2)
    restart_node(nodes, 0, disk)
    assert nodes.run_maintenance(0, 2)
    assert [nodes.read_entries(index) for index in range(3)] == [set(ENTRIES)] * 3


def test_repair_waits_once_for_a_peer_that_is_down(nodes, monkeypatch):
    """Each request to a paused peer takes a timeout, during which the cluster has no majority."""
    entries = [Entry(8, index, b"damaged %d" % index) for index in range(20)]
    nodes.write_entries(entries, 1, 2)
    nodes.stop_nodes(0)
    run_repairs(nodes, 1, 2)
    nodes.stop_nodes(1)
    with closing(sqlite3.connect(nodes.directories[1] / DATABASE_NAME)) as connection, connection:
        connection.execute("DELETE FROM entries WHERE stream = 8 AND entry_index % 4 < 2")
    nodes.start_nodes(1)
    post = Mock(wraps=nodes.peers[0].post)
    monkeypatch.setattr(nodes.peers[0], "post", post)
    nodes.run_step(nodes.nodes[1].repair_log())
    assert post.call_count == 1
    assert nodes.run_maintenance(1)
    assert nodes.read_entries(1) == {*entries, ENTRIES[0]}


def test_damaged_build_that_was_never_saved_does_not_need_the_node_that_is_down(nodes):
    nodes.stop_nodes(2)
    run_repairs(nodes, 0, 1)
    # A build that a prune has freed on the peer gives the same state.
    (nodes.directories[0] / "builds" / hashlib.sha256(b"unsaved").hexdigest()).write_bytes(b"damaged")
    restart_node(nodes, 0)
    assert nodes.run_maintenance(0)
    assert set(nodes.nodes[0].blobs.digests) == {DIGEST}


def test_saved_build_that_is_damaged_on_the_only_source_needs_the_node_that_is_down(nodes):
    nodes.stop_nodes(2)
    run_repairs(nodes, 0, 1)
    (nodes.directories[1] / "builds" / DIGEST).write_bytes(b"damaged")
    restart_node(nodes, 0, "empty")
    assert not nodes.run_maintenance(0)
    nodes.start_nodes(2)
    assert nodes.run_maintenance(0, 2)
    assert DIGEST in nodes.nodes[0].blobs.digests


def test_exclusion_does_not_wait_for_a_prune_of_the_partner(nodes):
    """A pass can take hours, and a stopping node has cancelled its own."""
    prune = Entry(9, 0, encode_entry(records.LogPruned({7: 1}, (), "admin"), {}))
    nodes.write_entries([prune], 0, 2)
    nodes.stop_nodes(2)
    run_repairs(nodes, 0, 1)
    restart_node(nodes, 0, "empty")
    assert nodes.run_maintenance(0)
    assert DIGEST in nodes.nodes[0].blobs.digests


def test_peer_that_has_not_excluded_the_third_node_is_not_enough(nodes):
    nodes.stop_nodes(2)
    restart_node(nodes, 0, "old")
    run_repairs(nodes, 1)
    assert not nodes.run_maintenance(0)


def test_excluded_node_that_was_only_cut_off_catches_up_before_its_vote_counts(nodes):
    isolated = nodes.nodes.pop(2)
    run_repairs(nodes, 0, 1)
    nodes.write_entries(ENTRIES, 0, 1)
    nodes.nodes[2] = isolated
    assert not find_majority(nodes, 0, 2)
    assert not find_majority(nodes, 1, 2)
    nodes.run_step(isolated.repair_from_peer(nodes.peers[0]))
    assert not isolated.is_ready
    assert nodes.run_maintenance(2)
    assert find_majority(nodes, 0, 2)


def test_excluded_node_needs_both_peers(nodes):
    nodes.stop_nodes(2)
    run_repairs(nodes, 0, 1)
    nodes.stop_nodes(0)
    nodes.start_nodes(2)
    assert not nodes.run_maintenance(2)
    nodes.start_nodes(0)
    assert nodes.run_maintenance(0, 2)


def test_exclusion_ends_when_the_node_returns(nodes):
    nodes.stop_nodes(2)
    run_repairs(nodes, 0, 1)
    nodes.start_nodes(2)
    assert nodes.run_maintenance(2)
    # Both others still list node 2 as down, but that is its earlier incarnation.
    nodes.run_step(nodes.nodes[1].repair_from_peer(nodes.peers[0]))
    assert find_majority(nodes, 1, 2)
    nodes.write_entries(ENTRIES, 0, 2)
    nodes.stop_nodes(2)
    restart_node(nodes, 0, "old")
    assert not nodes.run_maintenance(0)


def test_node_that_one_peer_still_reaches_is_not_excluded(nodes):
    isolated = nodes.nodes.pop(2)
    run_repairs(nodes, 1)
    nodes.nodes[2] = isolated
    assert find_majority(nodes, 1, 2)


def test_node_of_an_earlier_release_is_not_excluded(nodes, monkeypatch):
    """It would stay ready, with votes that never count."""
    reply = nodes.nodes[2].serve_pull(PullRequest())
    reply.revoked = None
    monkeypatch.setattr(nodes.nodes[2], "serve_pull", lambda request: reply)
    nodes.write_entries(ENTRIES[:1], 1)
    run_repairs(nodes, 0, 1)
    vote = nodes.nodes[2].acknowledge_request()
    nodes.stop_nodes(2)
    run_repairs(nodes, 0, 1)
    assert find_majority(nodes, 0, vote)


@pytest.mark.parametrize("stop", ["graceful", "kill"])
def test_cluster_answers_after_a_restart_while_a_node_is_down(cluster, worker, monkeypatch, stop):
    if stop == "graceful":
        monkeypatch.setattr(exclusion, "MIN_REFUSAL_COUNT", 1000)
    else:
        monkeypatch.setattr(node.StorageNode, "hand_over_data", lambda self: node.asyncio.sleep(0))
    worker.save_finding("a")
    cluster.stop_nodes("storage-2")
    for name, partner in (("storage-0", "storage-1"), ("storage-1", "storage-0")):
        if stop == "kill":
            wait_until(lambda partner=partner: cluster.inspect_storage(partner).excluded_node == 2)
        cluster.stop_nodes(name)
        cluster.erase_disk(name)
        cluster.start_nodes(name)
        cluster.wait_until_ready()
    restart_coordinators(cluster)
    worker.save_finding("b")
    assert len(cluster.list_finding_ids()) == 2


def test_machine_with_another_address_replaces_a_node_while_the_others_run(cluster, worker):
    worker.save_finding("a")
    cluster.stop_nodes("storage-0")
    cluster.erase_disk("storage-0")
    path, old_address = cluster.directory / config.CONFIG_NAME, cluster.addresses["storage-0"]
    with socket.socket() as reservation:
        reservation.bind((old_address.host, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        cluster.addresses["storage-0"] = address = config.Endpoint(*reservation.getsockname())
        path.write_text(path.read_text().replace(f'"{old_address}"', f'"{address}"'))
        cluster.start_nodes("storage-0")
        cluster.wait_until_ready()
    wait_until(lambda: cluster.config.storage[0] == address)
    cluster.stop_nodes("storage-1")
    cluster.erase_disk("storage-1")
    worker.save_finding("b")
    cluster.start_nodes("storage-1")
    cluster.wait_until_ready()
    assert len(cluster.list_finding_ids()) == 2


def test_running_command_follows_a_replaced_coordinator(cluster, tmp_path_factory, monkeypatch):
    monkeypatch.setattr(config, "RELOAD_INTERVAL_S", 0)
    directory = tmp_path_factory.mktemp("client")
    shutil.copytree(cluster.directory / "tls", directory / "tls")
    file = json.loads((cluster.directory / config.CONFIG_NAME).read_text())
    old_address, new_address, _ = file["coordinators"]
    (directory / config.CONFIG_NAME).write_text(json.dumps(file | {"coordinators": [old_address]}))
    client = ClusterClient(config.Cluster(directory), "admin")
    cluster.stop_nodes("coordinator-0")
    with pytest.raises(UnavailableError):
        client.list_campaigns()
    (directory / config.CONFIG_NAME).write_text(json.dumps(file | {"coordinators": [new_address]}))
    assert client.list_campaigns() == []


def test_invalid_file_keeps_the_previous_addresses(cluster, monkeypatch, caplog):
    monkeypatch.setattr(config, "RELOAD_INTERVAL_S", 0)
    loaded = config.Cluster(cluster.directory)
    (cluster.directory / config.CONFIG_NAME).write_text("{")
    assert loaded.get_address("storage", 1) == cluster.addresses["storage-1"]
    assert "keeping the previous addresses" in caplog.text
