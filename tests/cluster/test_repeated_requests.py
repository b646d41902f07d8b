"""Requests that are repeated, stalled, or sent to a coordinator that has just started."""

import asyncio
import io

import fake_engine
import msgspec
import pytest
from cluster_harness import TIMEOUT_S, create_spec, get_codes

from forkhunt.cluster import records, tasks
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.storage.messages import ExchangeReply
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport import peers
from forkhunt.model.errors import UnavailableError

pytestmark = pytest.mark.slow


def test_late_copy_of_a_start_request_does_not_resume_the_campaign(cluster, worker, tmp_path):
    cluster.admin.stop_campaign(cluster.start_campaign())  # Uploads the builds.
    spec = create_spec(
        fake_engine.write_builds(tmp_path / "builds", fake_engine.Behavior()), scenario_limit=4
    )

    def is_quarantined_after(request_id):
        path = f"/v1/campaigns?request_id={request_id}"
        cluster.send_request("coordinator-1", "admin", "POST", path, msgspec.json.encode(spec))
        return "quarantined" in get_codes(cluster.admin.get_verdict(spec.get_id()))

    assert not is_quarantined_after("start") and not is_quarantined_after("no-effect")
    for _ in range(3):
        worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Failed("out of memory"))
    assert list(map(is_quarantined_after, ["start", "no-effect", "new"])) == [True, True, False]


def test_upload_to_a_server_that_stopped_reading_times_out(cluster, monkeypatch):
    monkeypatch.setattr(peers, "MAX_SILENCE_S", 2.0)

    async def upload_checkpoint():
        async with peers.create_session(cluster.config, "coordinator") as session, asyncio.timeout(TIMEOUT_S):
            node = peers.connect_storage(session, cluster.config)[0]
            await peers.call_with_retries(lambda: node.post("/v1/entries", [], list), 0.1)
            cluster.nodes["storage-0"].pause()
            with pytest.raises(UnavailableError):
                async with node.open_request("PUT", "/v1/checkpoint", io.BytesIO(bytes(60 << 20))):
                    pass

    asyncio.run(upload_checkpoint())


def test_coordinator_that_replays_a_long_log_does_not_blame_storage():
    data = encode_entry(records.Payload(b""), {})

    class LongLogNode(int):
        async def post(self, path, request, reply_type):
            await asyncio.sleep(0)
            return ExchangeReply(self, (0, 0, 0), {1: 10**9}, [Entry(1, request.cursors.get(1, 0), data)])

    async def read_log():
        log = ReplicatedLog(list(map(LongLogNode, range(3))), {}, lambda *_: None, None)
        task = asyncio.create_task(log.serve_waiters())
        with pytest.raises(UnavailableError, match="still reading the log; records left: 999,"):
            await log.synchronize()
        task.cancel()

    asyncio.run(read_log())
