"""What coordinators still serve while storage nodes are full, stopped, paused, slow or garbled."""

import asyncio
import errno
import hashlib
import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from types import SimpleNamespace

import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, TIMEOUT_S, wait_until
from create_fixtures import read_entries
from storage_harness import flip_bits
from test_catch_up import refuse_writes
from test_damaged_database import choose_offset
from test_restore import stop_after_repair
from test_storage_faults import restart_coordinators, send_entries
from test_storage_verification import get_states

from forkhunt.cluster import api, records
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import log
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.storage import maintenance, server
from forkhunt.cluster.storage.messages import PullReply, PullRequest
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport import blobs, peers
from forkhunt.cluster.transport.errors import WriteRefusedError
from forkhunt.model.errors import UnavailableError

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("number", [errno.ENOSPC, errno.EIO])
def test_reads_and_backups_continue_while_two_disks_refuse_writes(cluster, tmp_path, monkeypatch, number):
    directories = [cluster.directory / name for name in STORAGE_NODES]
    client = cluster.admin = cluster.connect_client("coordinator-0")  # A hedged write adds a second record.
    with monkeypatch.context() as patch:
        # Only nodes 1 and 2 get the campaign, and only node 2 the refused record.
        refuse_writes(patch, number, directories[0])
        campaign = cluster.start_campaign()
        refuse_writes(patch, number, directories[1])
        for _ in range(2):
            with pytest.raises(WriteRefusedError):
                cluster.send_request("coordinator-0", "admin", "POST", f"/v1/campaigns/{campaign}/stop")
        cluster.stop_nodes("coordinator-1")
        cluster.start_nodes("coordinator-1")
        for name in COORDINATORS:
            status = wait_until(lambda name=name: cluster.connect_client(name).get_campaign(campaign))
            assert status.close_reason is None
        assert sum(create_backup(cluster.config, "admin", tmp_path / "backup").lengths.values()) == 1
    wait_until(lambda: client.get_campaign(campaign).close_reason)
    assert sum(client.get_health().lengths.values()) == 2
    assert cluster.start_campaign(seed=5) != campaign


def test_coordinator_that_starts_without_a_majority_answers(cluster):
    cluster.stop_nodes("storage-0", "storage-1", "coordinator-0")
    cluster.start_nodes("coordinator-0")
    nodes = json.loads(cluster.send_request("coordinator-0", "reader", "GET", "/v1/nodes"))["nodes"]
    assert [item["state"] for item in nodes[:2]] == ["unavailable"] * 2
    with pytest.raises(UnavailableError, match="no majority"):
        cluster.send_request("coordinator-0", "reader", "GET", "/v1/campaigns")
    cluster.start_nodes("storage-0", "storage-1")
    cluster.wait_until_ready()


def test_campaign_start_downloads_its_builds_at_once(cluster, monkeypatch):
    """One by one, the waits for a paused node would add up to the client's timeout."""
    spec = cluster.admin.get_campaign(cluster.start_campaign()).spec
    wait_until(lambda: all(len(cluster.inspect_storage(name).builds) == 2 for name in STORAGE_NODES))
    restart_coordinators(cluster)
    requested, has_both, download_blob = set(), threading.Event(), peers.Peer.download_blob

    async def download_together(peer, digest, store):
        requested.add(digest)
        if len(requested) == 2:
            has_both.set()
        assert await asyncio.to_thread(has_both.wait, TIMEOUT_S / 2)
        await download_blob(peer, digest, store)

    monkeypatch.setattr(peers.Peer, "download_blob", download_together)
    body = msgspec.json.encode(msgspec.structs.replace(spec, seed=5))
    reply = cluster.send_request("coordinator-0", "admin", "POST", "/v1/campaigns", body)
    assert msgspec.json.decode(reply, type=api.CampaignStatus).spec.seed == 5


def test_write_back_of_many_large_entries_stays_within_the_request_limit(stopped_cluster, monkeypatch):
    cluster = stopped_cluster
    monkeypatch.setattr(maintenance, "REPAIR_INTERVAL_S", 1000)
    monkeypatch.setattr(server, "MAX_BODY_SIZE", server.MAX_BODY_SIZE >> 14)
    monkeypatch.setattr(log, "MAX_WRITE_BACK_SIZE", log.MAX_WRITE_BACK_SIZE >> 14)
    cluster.start_nodes(*STORAGE_NODES)
    cluster.wait_until_ready()
    cluster.stop_nodes("storage-2")
    data = encode_entry(records.Payload(bytes(1500)), {})
    for stream in range(1, 11):
        send_entries(cluster, "storage-0", [Entry(stream, 0, data)])
    cluster.start_nodes("coordinator-0")
    assert wait_until(cluster.admin.get_health).lengths == dict.fromkeys(range(1, 11), 1)


def post_pull(config, monkeypatch, reply, delay_s):
    """Return the decoded `reply`, each of whose bytes takes `delay_s` of a simulated clock."""
    clock = SimpleNamespace(now=0.0)

    async def generate_bytes():
        for byte in msgspec.msgpack.encode(reply):
            clock.now += delay_s
            for _ in range(3):  # An expired timeout needs this many iterations to cancel the request.
                await asyncio.sleep(0)
            yield bytes([byte])

    @asynccontextmanager
    async def open_request(peer, method, path, data):
        yield SimpleNamespace(content=SimpleNamespace(iter_any=generate_bytes))

    async def post():
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: clock.now)
        return await peers.connect_storage(None, config)[0].post("/v1/pull", PullRequest(), PullReply)

    monkeypatch.setattr(peers.Peer, "open_request", open_request)
    return asyncio.run(post())


def test_reply_can_take_any_time_while_it_arrives(stopped_cluster, monkeypatch):
    reply = PullReply(0, (1, 1, 1), {7: 1}, [], [], True)
    assert post_pull(stopped_cluster.config, monkeypatch, reply, peers.DEFAULT_TIMEOUT_S / 2) == reply
    with pytest.raises(UnavailableError, match="timed out"):
        post_pull(stopped_cluster.config, monkeypatch, reply, peers.DEFAULT_TIMEOUT_S * 2)


def test_invalid_reply_makes_only_its_sender_unavailable(stopped_cluster, monkeypatch):
    with pytest.raises(UnavailableError, match="invalid reply"):
        post_pull(stopped_cluster.config, monkeypatch, PullReply(0, (1, 1, 1), {-7: 1}, [], [], True), 0)


def test_upload_is_refused_while_two_disks_fail(cluster, monkeypatch):
    commit_file = blobs.commit_file

    def commit_unless_failing(source, target):
        if target.parts[-3] in STORAGE_NODES[:2]:
            raise OSError(errno.EIO, "Input/output error")
        commit_file(source, target)

    monkeypatch.setattr(blobs, "commit_file", commit_unless_failing)
    path = f"/v1/builds/{hashlib.sha256(b'build').hexdigest()}"
    with pytest.raises(WriteRefusedError):
        cluster.send_request("coordinator-0", "admin", "PUT", path, b"build")


def test_cluster_serves_while_a_node_repairs_any_damaged_byte(cluster, worker):
    campaign, generator = worker.save_finding("bug"), random.Random(1)
    stop_after_repair(cluster)
    directory = cluster.directory / "storage-0"
    entries = set(read_entries(directory))
    builds = {path: path.read_bytes() for path in sorted(directory.glob("builds/*"))}
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    for path in [*builds, *[directory / "log.sqlite"] * 20]:
        cluster.stop_nodes("storage-0")
        content = path.read_bytes()
        offset = generator.randrange(len(content)) if path in builds else choose_offset(content, generator)
        flip_bits(path, offset, generator.randrange(1, 256))
        cluster.start_nodes("storage-0")
        assert wait_until(lambda: cluster.admin.get_verdict(campaign)).verdict == "blocked"
        wait_until(lambda: get_states(cluster) == ["ready"] * 3)
        assert set(cluster.inspect_storage("storage-0").entries) >= entries
        assert {build: build.read_bytes() for build in builds} == builds


def test_node_that_no_coordinator_reaches_does_not_read_ready(cluster, monkeypatch):
    post = peers.Peer.post

    async def post_unless_cut_off(peer, path, *arguments):
        if (peer._server_name, path) == ("storage-2", "/v1/exchange"):
            raise UnavailableError("cut off")
        return await post(peer, path, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(peers.Peer, "post", post_unless_cut_off)
        cluster.wait_until_ready()
        assert get_states(cluster)[2] == "degraded"
        assert b"forkhunt_unreachable_storage 1" in cluster.send_request(
            "coordinator-0", "admin", "GET", "/metrics"
        )
    assert get_states(cluster) == ["ready"] * 3


@pytest.mark.parametrize(("stall_s", "refusal_count"), [(0.99, 0), (1.0, 16)])
def test_outage_leaves_a_bounded_backlog_of_queries(cluster, monkeypatch, stall_s, refusal_count):
    """A slow fsync that still allows a verdict within 1 s is no outage."""
    campaign, max_count, checks = cluster.start_campaign(), 4, []
    get_stall_s = log.ReplicatedLog.get_stall_s

    def get_fixed_stall_s(self):
        checks.append(None)
        return stall_s if get_stall_s(self) else 0.0

    monkeypatch.setattr(log.ReplicatedLog, "get_stall_s", get_fixed_stall_s)
    monkeypatch.setattr(tuning, "MAX_STALLED_QUERIES", max_count, raising=False)
    monkeypatch.setattr(tuning, "MAX_QUERY_STALL_S", 0.01, raising=False)
    monkeypatch.setattr(log.ReplicatedLog.synchronize, "__defaults__", (TIMEOUT_S,))
    for name in STORAGE_NODES[:2]:
        cluster.nodes[name].pause()
    arguments = "coordinator-0", "reader", "GET", f"/v1/gate/{campaign}"
    with ThreadPoolExecutor(5 * max_count) as pool:
        replies = [pool.submit(cluster.send_request, *arguments) for _ in range(5 * max_count)]
        try:
            wait_until(lambda: len(checks) > 500 and sum(reply.done() for reply in replies) >= refusal_count)
        finally:
            for name in STORAGE_NODES[:2]:
                cluster.nodes[name].resume()
    errors = [str(error) for reply in replies if (error := reply.exception())]
    assert len(errors) == refusal_count
    assert all("no majority" in error for error in errors)
