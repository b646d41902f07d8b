"""A worker's requests to the coordinators, with failover, and its caches of their replies."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import Final, TypeVar

from forkhunt.cluster.api import BuildSet
from forkhunt.cluster.blobs import BlobStore
from forkhunt.cluster.peers import TRANSFER_TIMEOUT_S, Peer, call_hedged, call_with_retries
from forkhunt.cluster.storage.messages import Position, covers_lengths
from forkhunt.cluster.tasks import FeedRequest, PollReply, PollRequest, Snapshot, Submission
from forkhunt.cluster.worker.pool import FeedVersion
from forkhunt.model.errors import UnavailableError

T = TypeVar("T")

MAX_TIMEOUT_FACTOR: Final = 4
DOWNLOAD_HEDGE_DELAY_S: Final = 30.0
MAX_RETRY_DELAY_S: Final = 2.0
POLL_MARGIN_S: Final = 3.0
CACHED_FEED_COUNT: Final = 16

_logger = logging.getLogger(__name__)


class _CachedFeed:
    def __init__(self, name: str):
        self.name = name
        self.lock = asyncio.Lock()
        self.items: dict[int, list[bytes]] = {}

    def get_lengths(self) -> dict[int, int]:
        return {stream: len(items) for stream, items in self.items.items()}


class CoordinatorLink:
    """Polls the first coordinator that works, so that workers normally agree on one scheduler."""

    def __init__(self, coordinators: Sequence[Peer], directory: Path, worker: str):
        self.poll_interval_s = 1.0
        self._coordinators = coordinators
        self._index = 0
        self._failure_count = 0
        # Immutable data is read from any coordinator, which spreads the bulk of the traffic.
        self._read_index = hash(worker) % len(coordinators)
        self._store = BlobStore(directory / "builds")
        self._build_paths: dict[str, Path] = {}
        self._get_feed = lru_cache(CACHED_FEED_COUNT)(_CachedFeed)

    async def send_poll(self, poll: PollRequest) -> PollReply:
        """Poll once. After an `UnavailableError`, the next poll goes to the next coordinator."""
        index = self._index
        # With fixed timeouts, a fleet that connects at once abandons handshakes faster than they finish.
        timeout_s = (2 * poll.interval_s + POLL_MARGIN_S) * min(1 + self._failure_count, MAX_TIMEOUT_FACTOR)
        try:
            reply = await self._coordinators[index].post("/v1/work/poll", poll, PollReply, timeout_s)
        except UnavailableError as error:
            _logger.warning("poll failed: %s", error)
            self._index = (index + 1) % len(self._coordinators)
            self._failure_count += 1
            raise
        self._failure_count = 0
        self.poll_interval_s = reply.interval_s
        return reply

    async def watch_preferred_coordinators(self) -> None:
        """Return to an earlier coordinator once it works again. Runs until cancelled."""
        while True:
            await asyncio.sleep(self.poll_interval_s * random.uniform(0.5, 1.5))
            for index in range(self._index):
                with suppress(UnavailableError):
                    # A probe that gives up early wastes a handshake of a coordinator that is overloaded.
                    peer = self._coordinators[index]
                    async with peer.open_request("GET", "/v1/health", None, TRANSFER_TIMEOUT_S):
                        self._index = index
                        break

    async def submit_result(self, submission: Submission) -> None:
        """Return once a coordinator has saved `submission`, however long that takes."""
        await self._post(self._index, "/v1/work/results", submission, type(None))

    async def fetch_payloads(self, positions: Sequence[Position]) -> list[bytes]:
        """Return the encoded payloads at `positions`."""
        return [
            (await self._post(self._index, "/v1/work/payloads", [position], list[bytes]))[0]
            for position in positions
        ]

    async def fetch_feed(self, snapshot: Snapshot) -> FeedVersion:
        """Return the items of `snapshot`. Only those that are not cached are transferred."""
        feed = self._get_feed(snapshot.feed)
        async with feed.lock:
            while not covers_lengths(feed.get_lengths(), snapshot.lengths):
                request = FeedRequest(snapshot, feed.get_lengths())
                page = await self._post(self._read_index, "/v1/work/feeds", request, dict[int, list[bytes]])
                for stream, items in page.items():
                    feed.items.setdefault(stream, []).extend(items)
        return FeedVersion(snapshot, feed.items)

    async def fetch_builds(self, build_set: BuildSet) -> dict[str, Path]:
        """Return the path of each build by client name. A cached file is verified at its first use."""
        paths = self._build_paths
        for build in build_set.builds.values():
            if build.digest not in paths:
                path = await self._store.fetch_blob(build.digest, partial(self._download_build, build.digest))
                path.chmod(0o700)  # A native build is executed.
                paths[build.digest] = path
        return {name: paths[build.digest] for name, build in build_set.builds.items()}

    def distrust_builds(self) -> None:
        """Verify each cached build again at its next use."""
        self._build_paths = {}

    async def _download_build(self, digest: str) -> None:
        await self._call(
            self._read_index, lambda peer: peer.download_blob(digest, self._store), DOWNLOAD_HEDGE_DELAY_S
        )

    async def _post(self, index: int, path: str, body: object, reply_type: type[T]) -> T:
        return await self._call(
            index,
            lambda peer: peer.post(path, body, reply_type, TRANSFER_TIMEOUT_S),
            2 * self.poll_interval_s,
        )

    async def _call(self, index: int, call: Callable[[Peer], Awaitable[T]], hedge_delay_s: float) -> T:
        async def call_peer(peer: Peer) -> tuple[Peer, T]:
            return peer, await call(peer)

        peers = [*self._coordinators[index:], *self._coordinators[:index]]
        hedged_call = partial(call_hedged, peers, call_peer, hedge_delay_s)
        peer, reply = await call_with_retries(hedged_call, MAX_RETRY_DELAY_S)
        if index == self._read_index:
            self._read_index = self._coordinators.index(peer)
        return reply
