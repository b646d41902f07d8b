"""No node ends because another rejects, fails or garbles a request that it sent in the background."""

import itertools
import random

import pytest
from aiohttp import web
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, wait_until

from forkhunt.cluster.coordinator.http import server as coordinator_server
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.storage import server as storage_server
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.worker import link

pytestmark = pytest.mark.slow


FAULTS = {"rejection": 413, "full disk": 507, "invalid reply": 200}


class FaultyRoutes:
    """While `status` is set, it is the reply of each server of `module` to the requests that match."""

    def __init__(self, monkeypatch, module, method, path):
        self.status, self.fault_count, serve_routes = None, 0, module.serve_routes

        def wrap_route(route):
            async def handle_call(call):
                if self.status is None:
                    return await route.handler(call)
                await call.request.read()
                self.fault_count += 1
                return web.Response(status=self.status, body=b"\xc1")

            is_faulty = (route.method, route.path) == (method, path)
            return route._replace(handler=handle_call) if is_faulty else route

        monkeypatch.setattr(
            module, "serve_routes", lambda routes, *rest: serve_routes([*map(wrap_route, routes)], *rest)
        )

    def inject_faults(self, status, count):
        self.status = status
        wait_until(lambda: self.fault_count >= count)
        self.status = None


@pytest.fixture(autouse=True)
def checkpoint_each_record(monkeypatch):
    monkeypatch.setattr(checkpoint, "RECORDS_PER_CHECKPOINT", 0)
    monkeypatch.setattr(checkpoint, "CHECK_INTERVAL_S", 0.05)


def has_checkpoints(cluster):
    paths = [cluster.directory / name / "checkpoint" for name in STORAGE_NODES]
    return all(path.exists() and checkpoint.decode_checkpoint(path.read_bytes()).campaigns for path in paths)


def test_checkpoint_can_be_larger_than_a_build(stopped_cluster, monkeypatch):
    cluster, content = stopped_cluster, random.Random(0).randbytes(2000)
    monkeypatch.setattr(storage_server, "MAX_BUILD_SIZE", 1000)
    cluster.start_nodes(*STORAGE_NODES)
    cluster.wait_until_ready()
    cluster.send_request("storage-0", "coordinator", "PUT", "/v1/checkpoint", content)
    assert (cluster.directory / "storage-0/checkpoint").read_bytes() == content
    with pytest.raises(RequestError, match="limit of 1000 bytes"):
        cluster.send_request("storage-0", "coordinator", "PUT", f"/v1/builds/{'0' * 64}", content)


@pytest.mark.parametrize("fault", FAULTS)
def test_coordinator_survives_a_failed_upload_of_a_checkpoint(stopped_cluster, monkeypatch, fault):
    cluster, routes = stopped_cluster, FaultyRoutes(monkeypatch, storage_server, "PUT", "/v1/checkpoint")
    cluster.start_nodes(*STORAGE_NODES, "coordinator-0")
    cluster.wait_until_ready()
    routes.inject_faults(FAULTS[fault], 2 * len(STORAGE_NODES))
    cluster.start_campaign()
    wait_until(lambda: has_checkpoints(cluster))


@pytest.mark.parametrize("fault", FAULTS)
def test_starting_coordinator_survives_failed_reads(stopped_cluster, monkeypatch, fault):
    cluster, routes = stopped_cluster, FaultyRoutes(monkeypatch, storage_server, "POST", "/v1/exchange")
    cluster.start_nodes(*STORAGE_NODES, "coordinator-0")
    cluster.wait_until_ready()
    campaign = ScriptedWorker(cluster).run_clean_campaign()
    wait_until(lambda: has_checkpoints(cluster))
    cluster.stop_nodes("coordinator-0")
    routes.status = FAULTS[fault]
    cluster.start_nodes("coordinator-0")
    routes.inject_faults(FAULTS[fault], 2 * len(STORAGE_NODES))
    assert cluster.wait_until_settled(campaign).verdict.verdict == "clean"


@pytest.mark.parametrize(
    ("request_line", "fault"), list(itertools.product(["POST /v1/work/poll", "GET /v1/health"], FAULTS))
)
def test_worker_survives_failed_polls_and_probes(stopped_cluster, monkeypatch, request_line, fault):
    monkeypatch.setattr(link, "STANDBY_PROBE_SHARE", 1)
    cluster, routes = stopped_cluster, FaultyRoutes(monkeypatch, coordinator_server, *request_line.split())
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    routes.status = FAULTS[fault]
    cluster.start_worker("worker")
    routes.inject_faults(FAULTS[fault], len(COORDINATORS))
    assert cluster.wait_until_settled(cluster.start_campaign(scenario_limit=4)).verdict.verdict == "clean"
