"""Workers download builds from each other. A faulty peer costs only time."""

import asyncio
import hashlib
import socket
from contextlib import AsyncExitStack

import msgspec
import pytest
from aiohttp import web
from cluster_harness import STORAGE_NODES, TIMEOUT_S, ThreadCluster, create_spec, wait_until

from forkhunt.cluster.admin.campaigns import create_build_set
from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.coordinator.scheduling import tracker
from forkhunt.cluster.tasks import SourceRequest
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer, create_session
from forkhunt.cluster.transport.serving import Route, serve_routes
from forkhunt.cluster.worker import builds as worker_builds
from forkhunt.cluster.worker.link import open_link
from forkhunt.model.build import Build

pytestmark = pytest.mark.slow


CONTENT = b"\0asm." * 100_000
DIGEST = hashlib.sha256(CONTENT).hexdigest()
PATH = f"/v1/builds/{DIGEST}"


class Workers(AsyncExitStack):
    """The build caches of several workers, all of which use the first coordinator."""

    def __init__(self, cluster: ThreadCluster):
        super().__init__()
        cluster.send_request("coordinator-0", "admin", "PUT", PATH, CONTENT)
        self.config = Cluster(cluster.directory, coordinators=[str(cluster.addresses["coordinator-0"])])
        self.build_set = create_build_set("fake", 1, {"go": Build(DIGEST, "wasm", cluster.directory)})
        self.ports = {}

    async def fetch_build(self, name, handler=None, identity="worker"):
        """Start a worker, and return its copy. With a `handler`, that replaces the worker's own."""
        session = await self.enter_async_context(create_session(self.config, "worker"))
        listener = socket.create_server(("127.0.0.1", 0))
        self.ports[name] = listener.getsockname()[1]
        link = await self.enter_async_context(open_link(self.config, name))
        store = BlobStore(self.config.directory / name)
        builds = worker_builds.WorkerBuilds(name, link, session, store, self.ports[name])
        route = builds.get_route() if handler is None else Route("GET", PATH, ("worker",), handler)
        tls = self.config.create_tls_context(identity, is_server=True)
        await self.enter_async_context(serve_routes([route], listener, tls, msgspec.json, 1))
        async with asyncio.timeout(TIMEOUT_S):
            return (await builds.fetch_builds(self.build_set))["go"].path.read_bytes()


def record_calls(monkeypatch, method_name):
    digests, method = [], getattr(BuildCache, method_name)

    async def record_call(self, digest, *arguments):
        digests.append(digest)
        return await method(self, digest, *arguments)

    monkeypatch.setattr(BuildCache, method_name, record_call)
    return digests


def test_workers_serve_builds_to_workers_only(cluster, monkeypatch):
    transfers = record_calls(monkeypatch, "start_transfer")

    async def run_workers():
        async with Workers(cluster) as workers:
            assert [await workers.fetch_build(name) for name in "abc"] == [CONTENT] * 3
            assert transfers == [DIGEST]
            assert await asyncio.gather(*map(workers.fetch_build, "defghijklmno")) == [CONTENT] * 12
            for identity, path, status in (
                ("admin", PATH, 403),
                ("reader", PATH, 403),
                ("worker", f"/v1/builds/{'0' * 64}", 404),
                ("worker", "/metrics", 404),
            ):
                session = await workers.enter_async_context(create_session(workers.config, identity))
                peer = Peer(session, Endpoint("127.0.0.1", workers.ports["a"]), "worker", msgspec.json)
                with pytest.raises(RequestError) as error:
                    await workers.enter_async_context(peer.open_request("GET", path))
                assert error.value.status == status

    asyncio.run(run_workers())


async def send_other_content(call):
    return web.Response(body=CONTENT[::-1])


async def send_nothing(call):
    await asyncio.sleep(2 * TIMEOUT_S)


async def send_slowly(call, status=200):
    response = web.StreamResponse(status=status)
    await response.prepare(call.request)
    for offset in range(len(CONTENT)):
        await response.write(CONTENT[offset : offset + 1])
        await asyncio.sleep(0.01)


async def send_error_slowly(call):
    await send_slowly(call, 404)


async def close_connection(call):
    call.request.transport.abort()


async def send_redirect(call):
    headers = {} if call.request.query else {"Location": f"{PATH}?again"}
    return web.Response(status=307 if headers else 200, headers=headers, body=CONTENT)


@pytest.mark.parametrize(
    ("handler", "identity"),
    [
        (send_other_content, "worker"),
        (send_nothing, "worker"),
        (send_slowly, "worker"),
        (send_error_slowly, "worker"),
        (close_connection, "worker"),
        (send_redirect, "worker"),
        (None, "reader"),  # A certificate that is not valid for a server.
    ],
)
def test_faulty_peer_is_replaced_by_the_coordinator(cluster, monkeypatch, handler, identity):
    monkeypatch.setattr(worker_builds, "PEER_TIMEOUT_S", 0.3)
    transfers = record_calls(monkeypatch, "start_transfer")

    async def run_workers():
        async with Workers(cluster) as workers:
            await workers.fetch_build("faulty", handler, identity)
            assert await workers.fetch_build("correct") == CONTENT

    asyncio.run(run_workers())
    assert transfers == [DIGEST] * 2


def test_worker_stops_trying_peers_after_repeated_failures(cluster):
    requests = []

    async def refuse_request(call):
        requests.append(call)
        raise RequestError(404, "not stored")

    async def run_workers():
        async with Workers(cluster) as workers:
            await workers.fetch_build("faulty", refuse_request)
            for index in range(10):
                offer = SourceRequest(f"alias-{index}", workers.ports["faulty"], [DIGEST], [])
                body = msgspec.json.encode(offer)
                cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/sources", body)
            assert await workers.fetch_build("correct") == CONTENT

    asyncio.run(run_workers())
    assert len(requests) == worker_builds.MAX_PEER_FAILURES


def test_tracker_limits_transfers_and_expires_leases(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_WORKER_TRANSFERS", 1)
    monkeypatch.setattr(tuning, "TRANSFER_SLOT_TIMEOUT_S", 0.05)

    async def request_leases():
        build_tracker = tracker.BuildTracker(1)
        for host in "127.0.0.1", "192.0.2.1":
            await build_tracker.lease_source(SourceRequest(host, 1, [DIGEST], []), host, "worker")
        request = SourceRequest("remote", None, [], [DIGEST])
        tasks = [
            asyncio.create_task(build_tracker.lease_source(request, "192.0.2.2", "worker")) for _ in "123"
        ]
        await asyncio.sleep(0)
        waiter_count = len(build_tracker._waiters)
        return waiter_count, [lease.peer and lease.peer.host for lease in await asyncio.gather(*tasks)]

    assert asyncio.run(request_leases()) == (1, ["192.0.2.1", None, "192.0.2.1"])


def test_worker_with_a_task_precedes_an_earlier_prefetch(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_WORKER_TRANSFERS", 1)
    monkeypatch.setattr(tuning, "TRANSFER_SLOT_TIMEOUT_S", 0.05)
    names = []

    async def request_leases():
        build_tracker = tracker.BuildTracker(1)

        async def request_lease(name):
            request = SourceRequest(name, None, [], [DIGEST], is_prefetch=name == "idle")
            await build_tracker.lease_source(request, "127.0.0.1", "worker")
            names.append(name)

        await asyncio.gather(*map(request_lease, ["first", "idle", "busy"]))

    asyncio.run(request_leases())
    assert names == ["first", "busy", "idle"]


def test_worker_that_lacks_the_fewest_builds_comes_first(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_WORKER_TRANSFERS", 1)
    monkeypatch.setattr(tuning, "TRANSFER_SLOT_TIMEOUT_S", 0.05)
    counts = []

    async def request_leases():
        build_tracker = tracker.BuildTracker(1)

        async def request_lease(count):
            request = SourceRequest(f"worker-{count}", None, [], [str(index) * 64 for index in range(count)])
            await build_tracker.lease_source(request, "127.0.0.1", "worker")
            counts.append(count)

        await asyncio.gather(*map(request_lease, [4, 5, 3, 1]))

    asyncio.run(request_leases())
    assert counts == [4, 1, 3, 5]


def test_saved_build_is_not_uploaded_again(cluster, monkeypatch, tmp_path):
    uploads = record_calls(monkeypatch, "receive_build")
    (tmp_path / "build").write_bytes(CONTENT)
    (tmp_path / "small").write_bytes(CONTENT[:4])
    other = Build(hashlib.sha256(CONTENT[:4]).hexdigest(), "wasm", tmp_path / "small")
    builds = {"go": Build(DIGEST, "wasm", tmp_path / "build"), "rust": other}
    cluster.stop_nodes("storage-2")  # Its copy could lag.
    for seed in range(2):
        cluster.admin.start_campaign(create_spec(builds, seed=seed), builds)
    assert uploads == [DIGEST, other.digest]
    for index in range(2):
        (cluster.directory / f"storage-{index}/builds/{DIGEST}").write_bytes(b"damaged")
    cluster.admin.start_campaign(create_spec(builds, seed=0), builds)
    assert uploads == [DIGEST, other.digest, DIGEST]


def test_idle_worker_downloads_the_builds_of_an_open_campaign(cluster, monkeypatch):
    monkeypatch.setattr(tuning, "INITIAL_UNIT_WINDOW", 0)
    monkeypatch.setattr(tuning, "MIN_UNIT_WINDOW", 0)
    campaign = cluster.start_campaign(duration_s=3600)
    cluster.start_worker("idle")
    builds = cluster.admin.get_campaign(campaign).spec.build_set.builds.values()
    wait_until(lambda: all((cluster.directory / "idle/builds" / item.digest).exists() for item in builds))
    status = cluster.admin.get_campaign(campaign)
    assert (status.statistics.scenario_count, status.task_counts) == (0, {})


@pytest.mark.parametrize("prefetch_count", [0, 3, 6])
def test_requests_for_sources_do_not_delay_the_download_that_they_wait_for(
    stopped_cluster, monkeypatch, prefetch_count
):
    monkeypatch.setattr(tuning, "MAX_WORKER_TRANSFERS", 1)
    cluster, expired_leases, expire_lease = stopped_cluster, [], tracker.BuildTracker._expire_lease

    def record_expiry(self, lease_id):
        expired_leases.extend(self._leases.keys() & {lease_id})
        expire_lease(self, lease_id)

    monkeypatch.setattr(tracker.BuildTracker, "_expire_lease", record_expiry)
    cluster.start_nodes(*STORAGE_NODES, "coordinator-0")
    cluster.wait_until_ready()
    contents = {hashlib.sha256(item).hexdigest(): item for item in (b"\0asm%d" % n for n in range(12))}
    for digest, content in contents.items():
        cluster.send_request("coordinator-0", "admin", "PUT", f"/v1/builds/{digest}", content)
    builds = [Build(digest, "wasm", cluster.directory) for digest in contents]
    build_sets = [create_build_set("fake", 1, {"a": builds[n], "b": builds[n + 6]}) for n in range(6)]
    config = Cluster(cluster.directory, coordinators=[str(cluster.addresses["coordinator-0"])])
    store = BlobStore(cluster.directory / "cache")

    async def fetch_all_builds():
        async with create_session(config, "worker") as session, open_link(config, "worker") as link:
            cache = worker_builds.WorkerBuilds("worker", link, session, store, None)
            await asyncio.gather(
                *map(cache.prefetch_builds, build_sets[:prefetch_count]),
                *map(cache.fetch_builds, build_sets[prefetch_count:]),
            )

    asyncio.run(fetch_all_builds())
    assert (store.digests, expired_leases) == (contents.keys(), [])
