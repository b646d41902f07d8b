"""A worker's requests to the coordinators, with failover, and its caches of their replies."""

import asyncio
import logging
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from http import HTTPStatus
from typing import Any, Final, TypeVar

import msgspec

from forkhunt.cluster.batches import decompress_items
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.streams import Lengths, covers_lengths
from forkhunt.cluster.tasks import (
    MAX_SOURCE_WAIT_S,
    Departure,
    FeedPage,
    FeedRequest,
    FeedSnapshot,
    PayloadRequest,
    PollReply,
    PollRequest,
    SourceLease,
    SourceRequest,
    Submission,
    Task,
    get_inputs,
)
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import REQUEST_ERRORS, RequestError
from forkhunt.cluster.transport.peers import (
    TRANSFER_TIMEOUT_S,
    Peer,
    call_hedged,
    call_with_retries,
    cancel_futures,
    connect_coordinators,
    create_session,
    discard_outcome,
)
from forkhunt.cluster.worker.pool import FeedVersion
from forkhunt.cluster.worker.recordings import download_parts, upload_parts
from forkhunt.model.build import Build
from forkhunt.model.errors import UnavailableError

T = TypeVar("T")

MAX_TIMEOUT_FACTOR: Final = 4
# A download fails by itself when its data stops. A second one would only take bandwidth from the first.
DOWNLOAD_HEDGE_DELAY_S: Final = 600.0
MAX_RETRY_DELAY_S: Final = 2.0
POLL_MARGIN_S: Final = 3.0
# For the feeds other than the one being read: one full corpus, and known causes.
MAX_CACHED_FEED_SIZE: Final = 160 << 20
# A larger read is slow when the coordinators are busy with such reads, and hedging would multiply them.
MAX_HEDGED_FEED_ITEMS: Final = 100
# A pre-empted machine has seconds left. Without a reply, its leases expire instead.
DEPARTURE_TIMEOUT_S: Final = 2.0
# Each check of a pull request has a small feed of its own.
MAX_CACHED_FEED_COUNT: Final = 256
# The share of poll intervals in which a standby coordinator is probed.
STANDBY_PROBE_SHARE: Final = 0.15
# A long poll for a task, one for a prefetch, and the end of a lease (builds.py).
SOURCE_CONNECTION_LIMIT: Final = 3

_logger = logging.getLogger(__name__)


class ObsoleteTaskError(Exception):
    """Another worker has completed the assigned task."""


class _CachedFeed:
    def __init__(self) -> None:
        self.size = 0
        self.lock = asyncio.Lock()
        self.items: dict[int, list[bytes]] = {}

    def get_lengths(self) -> dict[int, int]:
        return {stream: len(items) for stream, items in self.items.items()}


class CoordinatorLink:
    """Polls the first coordinator that works, so that workers normally agree on one scheduler.

    Heartbeats, requests for sources, and transfers each have their own connections to the coordinators.
    The first two are long polls, which would otherwise hold the connections that a transfer needs.
    """

    def __init__(
        self,
        coordinators: Sequence[Peer],
        worker: str,
        poll_peers: Sequence[Peer],
        source_peers: Sequence[Peer],
    ):
        self._poll_peers = poll_peers
        self._source_peers = source_peers
        self.poll_interval_s = 1.0
        self._coordinators = coordinators
        self._index = 0
        # The first poll gets the longest timeout: a whole fleet of unknown size may be starting.
        self._failure_count = MAX_TIMEOUT_FACTOR
        # Immutable data is read from any coordinator, which spreads the bulk of the traffic.
        self._read_index = hash(worker) % len(coordinators)
        self._requests: set[asyncio.Task[Any]] = set()
        # By name, least recently used first.
        self._feeds: dict[str, _CachedFeed] = {}

    async def send_poll(self, poll: PollRequest) -> PollReply:
        """Poll once. Any failure raises `UnavailableError`, and selects the next coordinator."""
        index = self._index
        poll.is_fallback = index > 0
        # With fixed timeouts, a fleet that connects at once abandons handshakes faster than they finish.
        timeout_s = (2 * poll.interval_s + POLL_MARGIN_S) * min(1 + self._failure_count, MAX_TIMEOUT_FACTOR)
        try:
            async with asyncio.timeout(timeout_s):
                peer = self._poll_peers[index]
                reply = await self._shield_request(
                    peer, "/v1/work/poll", poll, PollReply, timeout_s + TRANSFER_TIMEOUT_S
                )
        except (*REQUEST_ERRORS, TimeoutError) as error:
            message = str(error) or f"coordinator {index} gave no reply in {timeout_s:g} s"
            _logger.warning("poll failed: %s", message)
            self._index = (index + 1) % len(self._coordinators)
            self._failure_count += 1
            raise UnavailableError(message) from None
        self._failure_count = 0
        self.poll_interval_s = reply.interval_s
        return reply

    async def announce_departure(self, worker: str) -> None:
        """Hand the leases of `worker` back, if its coordinator answers."""
        with suppress(*REQUEST_ERRORS):
            peer = self._poll_peers[self._index]
            await peer.post("/v1/work/departures", Departure(worker), type(None), DEPARTURE_TIMEOUT_S)

    async def watch_coordinators(self) -> None:
        """Return to an earlier coordinator once it works, and stay connected to all. Runs until cancelled."""
        try:
            await asyncio.gather(*map(self._watch_coordinator, range(len(self._coordinators))))
        finally:
            cancel_futures(self._requests)

    async def _watch_coordinator(self, index: int) -> None:
        while True:
            await asyncio.sleep(self.poll_interval_s * random.uniform(0.5, 1.5))
            # With a standby connection, a failover does not make the whole fleet handshake at once.
            is_standby_due = not self._failure_count and random.random() < STANDBY_PROBE_SHARE
            if index < self._index or (index > self._index and is_standby_due):
                with suppress(*REQUEST_ERRORS):
                    # A probe that gives up early wastes a handshake of a coordinator that is overloaded.
                    peer = self._poll_peers[index]
                    async with peer.open_request("GET", "/v1/health", None, TRANSFER_TIMEOUT_S) as response:
                        await response.read()
                        self._index = min(self._index, index)

    async def submit_result(self, submission: Submission) -> Lengths:
        """Return a prefix of the log that holds `submission`, however long saving it takes."""
        await upload_parts(msgspec.msgpack.encode(submission.outcome), self._transfer)
        return await self._post(self._index, "/v1/work/results", submission, Lengths)

    async def fetch_payloads(self, task: Task) -> list[bytes]:
        """Return the encoded inputs of `task`, or raise `ObsoleteTaskError`."""
        requests = (PayloadRequest(task.build_set, task.id, position) for position in get_inputs(task))
        payloads = [await self._read_input("/v1/work/payloads", item, bytes) for item in requests]
        await download_parts(payloads, self._transfer)
        return payloads

    async def _transfer(self, call: Callable[[Peer], Awaitable[None]]) -> None:
        await self._call(self._read_index, call, DOWNLOAD_HEDGE_DELAY_S)

    async def _read_input(
        self, path: str, body: object, reply_type: type[T], hedge_delay_s: float | None = None
    ) -> T:
        try:
            return await self._post(self._read_index, path, body, reply_type, hedge_delay_s)
        except RequestError as error:
            if error.status == HTTPStatus.GONE:
                raise ObsoleteTaskError from error
            raise

    async def fetch_feed(self, snapshot: FeedSnapshot, task: Task) -> FeedVersion:
        """Return the items of `snapshot`, or raise `ObsoleteTaskError`. Cached ones are not transferred."""
        feed = self._get_feed(snapshot.feed)
        async with feed.lock:
            while not covers_lengths(feed.get_lengths(), snapshot.lengths):
                request = FeedRequest(snapshot, feed.get_lengths(), task.build_set, task.id)
                missing_count = sum(snapshot.lengths.values()) - sum(request.start.values())
                hedge_delay_s = TRANSFER_TIMEOUT_S if missing_count > MAX_HEDGED_FEED_ITEMS else None
                page = await self._read_input("/v1/work/feeds", request, FeedPage, hedge_delay_s)
                for stream, blocks in page.items():
                    items = [item for block in blocks for item in decompress_items(block)]
                    feed.items.setdefault(stream, []).extend(items)
                    feed.size += sum(map(len, items))
        return FeedVersion(snapshot, feed.items)

    def _get_feed(self, name: str) -> _CachedFeed:
        feed = self._feeds.pop(name, None) or _CachedFeed()
        while (
            len(self._feeds) >= MAX_CACHED_FEED_COUNT
            or sum(other.size for other in self._feeds.values()) > MAX_CACHED_FEED_SIZE
        ):
            del self._feeds[next(iter(self._feeds))]
        self._feeds[name] = feed
        return feed

    async def lease_source(self, request: SourceRequest) -> SourceLease | None:
        """Return where to download a build. All workers ask the scheduler, so that they form one swarm."""
        reply_type: type[SourceLease | None] = SourceLease | None  # type: ignore[assignment]
        hedge_delay_s = 2 * self.poll_interval_s + (MAX_SOURCE_WAIT_S if request.needed else 0)

        def send_request(peer: Peer) -> Awaitable[SourceLease | None]:
            return self._shield_request(peer, "/v1/work/sources", request, reply_type, TRANSFER_TIMEOUT_S)

        peers = [*self._source_peers[self._index :], *self._source_peers[: self._index]]
        hedged_call = partial(call_hedged, peers, send_request, hedge_delay_s)
        return await call_with_retries(hedged_call, MAX_RETRY_DELAY_S)

    async def download_build(self, digest: str, store: BlobStore) -> None:
        """Copy a build from a coordinator into `store`."""
        await self._call(
            self._read_index, lambda peer: peer.download_blob(digest, store), DOWNLOAD_HEDGE_DELAY_S
        )

    async def upload_build(self, build: Build) -> None:
        """Send a lost build to a coordinator that has asked for it."""

        async def send_file(peer: Peer) -> None:
            with await asyncio.to_thread(build.path.open, "rb") as file:
                async with peer.open_request("PUT", f"/v1/work/builds/{build.digest}", file):
                    pass

        await self._call(self._index, send_file, DOWNLOAD_HEDGE_DELAY_S)

    async def _post(
        self, index: int, path: str, body: object, reply_type: type[T], hedge_delay_s: float | None = None
    ) -> T:
        return await self._call(
            index,
            lambda peer: self._shield_request(peer, path, body, reply_type, TRANSFER_TIMEOUT_S),
            hedge_delay_s or 2 * self.poll_interval_s,
        )

    def _shield_request(
        self, peer: Peer, path: str, body: object, reply_type: type[T], timeout_s: float
    ) -> Awaitable[T]:
        """Send a request that outlives its caller. Cancelling it would waste its connection's handshake."""
        task = asyncio.create_task(peer.post(path, body, reply_type, timeout_s))
        self._requests.add(task)
        task.add_done_callback(self._requests.discard)
        task.add_done_callback(discard_outcome)
        return asyncio.shield(task)

    async def _call(self, index: int, call: Callable[[Peer], Awaitable[T]], hedge_delay_s: float) -> T:
        async def call_peer(peer: Peer) -> tuple[Peer, T]:
            return peer, await call(peer)

        peers = [*self._coordinators[index:], *self._coordinators[:index]]
        hedged_call = partial(call_hedged, peers, call_peer, hedge_delay_s)
        peer, reply = await call_with_retries(hedged_call, MAX_RETRY_DELAY_S)
        if index == self._read_index:
            self._read_index = self._coordinators.index(peer)
        return reply


@asynccontextmanager
async def open_link(cluster: Cluster, worker: str) -> AsyncIterator[CoordinatorLink]:
    """Yield the link of `worker` to the coordinators of `cluster`, and close its connections afterward."""
    async with (
        create_session(cluster, "worker") as session,
        create_session(cluster, "worker") as poll_session,
        create_session(cluster, "worker", SOURCE_CONNECTION_LIMIT) as source_session,
    ):
        transfers, polls, sources = (
            connect_coordinators(item, cluster) for item in (session, poll_session, source_session)
        )
        yield CoordinatorLink(transfers, worker, polls, sources)
