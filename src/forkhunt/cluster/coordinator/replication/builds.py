"""Builds: saved on two storage nodes, and cached here so that workers do not read them from storage."""

import asyncio
import logging
import time
from collections.abc import AsyncIterable, Callable, Container, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Final

from aiohttp import web
from aiohttp.abc import AbstractStreamWriter

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import quorum
from forkhunt.cluster.storage.messages import Acknowledgement
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.peers import (
    TRANSFER_TIMEOUT_S,
    Peer,
    call_hedged,
    cancel_futures,
    discard_outcome,
)
from forkhunt.model.errors import UnavailableError

MIN_EVICTION_AGE_S: Final = 3600.0

_logger = logging.getLogger(__name__)


class _TransferResponse(web.FileResponse):
    def __init__(self, path: Path, release_slot: Callable[[], None]):
        super().__init__(path)
        self._release_slot = release_slot

    async def prepare(self, request: web.BaseRequest) -> AbstractStreamWriter | None:
        """aiohttp sends the whole file in this call."""
        try:
            return await super().prepare(request)
        finally:
            self._release_slot()


class BuildCache:
    """The cache can be deleted at any time while the coordinator is stopped.

    Each use of a cached build also checks that a storage node holds it, and saves it again if none does.
    """

    def __init__(self, directory: Path, nodes: Sequence[Peer]):
        self._store = BlobStore(directory)
        self._nodes = nodes
        self._transfer_slots = asyncio.Semaphore(tuning.MAX_WORKER_TRANSFERS)
        self._verified_paths: dict[str, tuple[Path, float]] = {}
        self._storage_checks: dict[str, asyncio.Task[None]] = {}

    async def start_transfer(self, digest: str) -> web.FileResponse:
        """Return the response that sends a build to a worker, once a slot is free."""
        try:
            async with asyncio.timeout(tuning.TRANSFER_SLOT_TIMEOUT_S):
                await self._transfer_slots.acquire()
        except TimeoutError:
            raise UnavailableError(
                f"all {tuning.MAX_WORKER_TRANSFERS} slots for build transfers are in use"
            ) from None
        release_slot = cache(self._transfer_slots.release)  # Only the first call has an effect.
        asyncio.get_running_loop().call_later(tuning.TRANSFER_SLOT_TIMEOUT_S, release_slot)
        try:
            path, expires_at = self._verified_paths.get(digest, (None, 0.0))
            if path is None or time.monotonic() > expires_at:
                path = await self.fetch_build(digest)
                self._verified_paths[digest] = path, time.monotonic() + tuning.VERIFICATION_INTERVAL_S
            return _TransferResponse(path, release_slot)
        except BaseException:
            release_slot()
            raise

    async def fetch_build(self, digest: str) -> Path:
        """Return a verified local copy of a build."""
        path = await self._fetch_copy(digest)
        if digest not in self._storage_checks:
            # In the background, because a cached build needs no storage node.
            task = self._storage_checks[digest] = asyncio.create_task(self._restore_lost_build(digest))
            task.add_done_callback(discard_outcome)
            task.add_done_callback(lambda _: self._storage_checks.pop(digest))
        return path

    async def _restore_lost_build(self, digest: str) -> None:
        votes = await asyncio.gather(
            *(_request_vote(node, digest) for node in self._nodes), return_exceptions=True
        )
        # A saved build is on one node of any two. From there, repair copies it to the others.
        if votes.count(None) >= 2 and not any(isinstance(vote, Acknowledgement) for vote in votes):
            _logger.warning("the storage nodes lack build %s; saving the cached copy", digest)
            await self.save_build(digest)

    async def _fetch_copy(self, digest: str) -> Path:
        download = partial(
            call_hedged,
            self._nodes,
            lambda node: node.download_blob(digest, self._store),
            tuning.BUILD_HEDGE_DELAY_S,
        )
        return await self._store.fetch_blob(digest, download)

    async def evict_builds(self, kept: Container[str]) -> None:
        """Delete the cached files that are not in `kept`, unless a request may still be saving them."""
        for digest in self._store.digests:
            with suppress(OSError):
                path = None if digest in kept else self._store.get_path(digest)
                if path and path.stat().st_mtime < time.time() - MIN_EVICTION_AGE_S:
                    self._verified_paths.pop(digest, None)
                    self._store.delete_blob(digest)
            await asyncio.sleep(0)

    async def is_saved(self, digest: str) -> bool:
        """Return True once two storage nodes have verified their copies, or False if one lacks it before."""
        votes = [asyncio.create_task(_request_vote(node, digest)) for node in self._nodes]
        vote_count = 0
        try:
            for vote in asyncio.as_completed(votes):
                with suppress(UnavailableError):
                    if await vote is None:
                        return False
                    if (vote_count := vote_count + 1) == 2:
                        return True
        finally:
            cancel_futures(votes)
        return False

    async def receive_build(self, digest: str, chunks: AsyncIterable[bytes]) -> None:
        """Cache an uploaded build and save it."""
        await self._store.write_blob(digest, chunks)
        await self.save_build(digest)

    async def save_build(self, digest: str) -> None:
        """Return once two storage nodes hold an intact copy of a build that was uploaded before."""
        path = await self._fetch_copy(digest)
        calls = [partial(_store_build, node, digest, path) for node in self._nodes]
        try:
            async with asyncio.timeout(tuning.BUILD_SAVE_TIMEOUT_S):
                await quorum.collect_majority(calls)
        except TimeoutError:
            raise UnavailableError(f"no majority of storage nodes stored build {digest}") from None


async def _request_vote(node: Peer, digest: str) -> Acknowledgement | None:
    reply_type: type[Acknowledgement | None] = Acknowledgement | None  # type: ignore[assignment]
    return await node.post(f"/v1/builds/{digest}/acknowledge", None, reply_type, TRANSFER_TIMEOUT_S)


async def _store_build(node: Peer, digest: str, path: Path) -> Acknowledgement:
    while (vote := await _request_vote(node, digest)) is None:
        with await asyncio.to_thread(path.open, "rb") as file:
            async with node.open_request("PUT", f"/v1/builds/{digest}", file):
                pass
    return vote
