"""A worker's cache of builds, which it fills from other workers or the coordinators, and serves in turn."""

import asyncio
import logging
import time
from collections.abc import AsyncIterable, AsyncIterator, Collection
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import Final

import aiohttp
import msgspec
from aiohttp import web

from forkhunt.cluster.api import BuildSet
from forkhunt.cluster.config import WORKERS, Endpoint
from forkhunt.cluster.tasks import MAX_LISTED_BUILDS, PeerEndpoint, SourceLease, SourceRequest
from forkhunt.cluster.transport.blobs import DIGEST_ROUTE, BlobStore
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer
from forkhunt.cluster.transport.serving import Call, Route
from forkhunt.cluster.worker.link import CoordinatorLink
from forkhunt.model.build import Build
from forkhunt.model.errors import UnavailableError

# A peer is abandoned once it is this far behind MIN_PEER_BYTES_PER_SECOND, or silent for this long.
PEER_TIMEOUT_S: Final = 4.0
MIN_PEER_BYTES_PER_SECOND: Final = 2_000_000
# After this many failures in a row, as behind a firewall, the rest of a build set comes from coordinators.
MAX_PEER_FAILURES: Final = 3
# Every check of a pull request brings a build. Above this size, the least recently used ones are deleted.
MAX_STORE_SIZE: Final = 10 << 30
# Longer than any task, which can read its builds at any time.
MIN_UNUSED_S: Final = 2 * 3600.0
_MAX_CONCURRENT_BUILD_SETS: Final = 64

_logger = logging.getLogger(__name__)


class WorkerBuilds:
    """`port` is where this worker serves `get_route`, if it does."""

    def __init__(
        self,
        worker: str,
        link: CoordinatorLink,
        session: aiohttp.ClientSession,
        store: BlobStore,
        port: int | None,
    ):
        self._worker = worker
        self._link = link
        self._session = session
        self._store = store
        self._port = port
        # The verified builds, by digest.
        self._paths: dict[str, Path] = {}
        # By digest. The others count as used when this worker started.
        self._used_at: dict[str, float] = {}
        self._started_at = time.monotonic()
        self._waiting_task_count = 0
        # These allow two long polls for sources at once, however many build sets the worker needs.
        self._prefetch_lock = asyncio.Lock()
        self._task_poll_lock = asyncio.Lock()
        self._get_lock = lru_cache(_MAX_CONCURRENT_BUILD_SETS)(lambda _digests: asyncio.Lock())

    def get_route(self) -> Route:
        """Return all that a worker serves to other workers."""
        return Route("GET", f"/v1/builds/{DIGEST_ROUTE}", WORKERS, self._serve_build)

    async def fetch_builds(self, build_set: BuildSet) -> dict[str, Build]:
        """Return the local builds by client name. A cached file is verified at its first use."""
        self._waiting_task_count += 1
        try:
            return build_set.locate_builds(await self._fetch_paths(build_set, self._task_poll_lock))
        finally:
            self._waiting_task_count -= 1

    async def prefetch_builds(self, build_set: BuildSet) -> dict[str, Build] | None:
        """Return builds that no task needs yet. An error recurs in the first task, which reports it."""
        with suppress(RequestError, OSError):
            async with self._prefetch_lock:
                return build_set.locate_builds(await self._fetch_paths(build_set, asyncio.Lock()))
        return None

    async def _fetch_paths(self, build_set: BuildSet, poll_lock: asyncio.Lock) -> dict[str, Path]:
        digests = frozenset(build.digest for build in build_set.builds.values())
        self._used_at.update(dict.fromkeys(digests, time.monotonic()))
        async with self._get_lock(digests):
            paths = self._paths
            if unverified := digests - paths.keys():
                self._delete_unused_builds()
                for digest in unverified:
                    if path := await self._store.verify_blob(digest):
                        paths[digest] = _prepare_build(path)
                await self._download_builds(digests, paths, poll_lock)
        return paths

    def _delete_unused_builds(self) -> None:
        sizes = {}
        for digest in self._store.digests:
            with suppress(OSError):
                sizes[digest] = path.stat().st_size if (path := self._store.get_path(digest)) else 0
        excess_size = sum(sizes.values()) - MAX_STORE_SIZE
        for used_at, digest in sorted((self._used_at.get(key, self._started_at), key) for key in sizes):
            if excess_size <= 0 or time.monotonic() - used_at < MIN_UNUSED_S:
                return
            excess_size -= sizes[digest]
            self._store.delete_blob(digest)
            self._paths.pop(digest, None)
            self._used_at.pop(digest, None)

    def clear_verified_builds(self) -> None:
        """Verify each cached build again at its next use."""
        self._paths = {}

    async def _serve_build(self, call: Call) -> web.FileResponse:
        digest = call.request.match_info["digest"]
        if (path := self._store.get_path(digest)) is None:
            raise RequestError(404, f"build {digest} is not stored")
        return web.FileResponse(path)

    async def _download_builds(
        self, digests: Collection[str], paths: dict[str, Path], poll_lock: asyncio.Lock
    ) -> None:
        """Add the missing `digests` to `paths`. Each request also offers those in `paths` to others."""
        lease: SourceLease | None = None
        failure_count = 0

        async def lease_source(needed: list[str]) -> SourceLease | None:
            """End `lease`, and return the next for one of `needed`."""
            if not (needed or lease or self._port):
                return None
            request = SourceRequest(
                worker=self._worker,
                port=self._port,
                held=list(paths)[-MAX_LISTED_BUILDS:],
                needed=needed[:MAX_LISTED_BUILDS],
                accepts_peers=failure_count < MAX_PEER_FAILURES,
                finished_lease=lease.id if lease else "",
                has_failed=lease is not None and lease.digest not in paths,
                is_prefetch=not self._waiting_task_count,
            )
            return await self._link.lease_source(request)

        while any(digest not in paths for digest in digests):
            if lease and poll_lock.locked():
                # The lease must not stay in use while this request waits for `poll_lock`.
                lease = await lease_source([])
            async with poll_lock:
                lease = await lease_source([digest for digest in digests if digest not in paths])
            if lease is None:
                continue
            download = (
                partial(self._download_from_peer, lease.peer, lease.digest)
                if lease.peer
                else partial(self._link.download_build, lease.digest, self._store)
            )
            try:
                paths[lease.digest] = _prepare_build(await self._store.fetch_blob(lease.digest, download))
            except UnavailableError as error:
                _logger.warning("a worker did not supply a build: %s", error)
                failure_count += 1
            else:
                failure_count = 0 if lease.peer else failure_count
        await lease_source([])

    async def _download_from_peer(self, endpoint: PeerEndpoint, digest: str) -> None:
        """Raise `UnavailableError` for any fault of the peer."""
        address = Endpoint(endpoint.host, endpoint.port)
        peer = Peer(self._session, address, endpoint.server_name, msgspec.json)
        try:
            async with (
                asyncio.timeout(PEER_TIMEOUT_S) as timer,
                peer.open_request("GET", f"/v1/builds/{digest}") as response,
            ):
                await self._store.write_blob(digest, _extend_timeout(response.content.iter_any(), timer))
        except (RequestError, TimeoutError) as error:
            raise UnavailableError(f"{address}: {str(error) or 'timed out'}") from None


async def _extend_timeout(chunks: AsyncIterable[bytes], timer: asyncio.Timeout) -> AsyncIterator[bytes]:
    """Yield `chunks`, each of which postpones `timer`. The time of the consumer's fsync does not count."""
    loop = asyncio.get_running_loop()
    async for chunk in chunks:
        if not timer.expired():
            deadline = (timer.when() or 0.0) + len(chunk) / MIN_PEER_BYTES_PER_SECOND
            timer.reschedule(min(deadline, loop.time() + PEER_TIMEOUT_S))
        yield chunk
    timer.reschedule(None)


def _prepare_build(path: Path) -> Path:
    path.chmod(0o700)  # A native build is executed.
    return path.resolve()
