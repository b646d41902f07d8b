"""A storage node's life cycle: catch up from both peers, then serve, repair and scrub."""

import asyncio
import logging
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final

from forkhunt.cluster import disk
from forkhunt.cluster.blobs import BlobStore
from forkhunt.cluster.errors import RequestError
from forkhunt.cluster.peers import Peer
from forkhunt.cluster.storage.log_store import DATABASE_NAME, CorruptDatabaseError, LogStore
from forkhunt.cluster.storage.messages import (
    PAGE_SIZE,
    Acknowledgement,
    CrashVector,
    Entry,
    ExchangeReply,
    ExchangeRequest,
    Lengths,
    Position,
    PullReply,
    PullRequest,
    covers_lengths,
    intersect_lengths,
)
from forkhunt.model.errors import UnavailableError
from forkhunt.runtimes.atomic_file import sync_path

REPAIR_INTERVAL_S: Final = 1.0
CATCH_UP_RETRY_S: Final = 0.1
SCRUB_INTERVAL_S: Final = 3600.0
# One scrub step blocks requests, so steps are small and spaced: at most 5 MiB a second.
SCRUB_STEP_SIZE: Final = PAGE_SIZE // 16
SCRUB_STEP_INTERVAL_S: Final = 0.05

_logger = logging.getLogger(__name__)


class StorageNode:
    """Database calls run on the event loop, so a reply's crash vector and lengths are one snapshot."""

    def __init__(self, index: int, directory: Path, nodes: Sequence[Peer]):
        self.index = index
        self.directory = directory
        self.blobs = BlobStore(directory / "builds")
        self._peers = [peer for other, peer in enumerate(nodes) if other != index]
        # The incarnation that has caught up. A higher one in the crash vector supersedes it.
        self._incarnation: int | None = None
        try:
            self._log = LogStore(directory)
        except CorruptDatabaseError as error:
            self._log = self._replace_database(error)

    @property
    def is_ready(self) -> bool:
        """Whether this node can answer reads and acknowledge writes."""
        return self._incarnation == self._log.crash_vector[self.index]

    def close(self) -> None:
        """Close the database."""
        self._log.close()

    def acknowledge_request(self) -> Acknowledgement:
        """Return this node's vote, which is valid only after it has caught up."""
        if not self.is_ready:
            raise UnavailableError(f"storage node {self.index} is catching up")
        return Acknowledgement(self.index, self._log.crash_vector)

    def exchange_entries(self, request: ExchangeRequest) -> ExchangeReply:
        """Serve a coordinator's write and read."""
        vote = self.acknowledge_request()
        with self._use_log() as log:
            log.append_entries(request.entries)
            cursors = dict(request.cursors)
            for entry in request.entries:
                if entry.index == cursors.get(entry.stream, 0):
                    cursors[entry.stream] = entry.index + 1
            return ExchangeReply(vote.node, vote.crash_vector, dict(log.lengths), log.read_page(cursors))

    def serve_pull(self, request: PullRequest) -> PullReply:
        """Serve a peer, even during catch-up: otherwise two restarted nodes would wait for each other."""
        with self._use_log() as log:
            log.merge_crash_vector(request.crash_vector)
            entries = [] if request.cursors is None else log.read_page(request.cursors)
            builds = sorted(self.blobs.digests)
            return PullReply(self.index, log.crash_vector, dict(log.lengths), entries, builds, self.is_ready)

    def read_entries(self, positions: Sequence[Position]) -> list[Entry]:
        """Return the entries at `positions`. Entries are immutable, so one copy is as good as any."""
        with self._use_log() as log:
            entries = [entry for stream, index in positions for entry in log.read_stream(stream, index, 0)]
        if len(entries) < len(positions):
            raise RequestError(404, f"storage node {self.index} lacks a requested entry")
        return entries

    async def maintain_data(self) -> None:
        """Catch up, repair and scrub until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._scrub_periodically())
            for peer in self._peers:
                group.create_task(self._repair_periodically(peer))
            while True:
                if not (self.directory / DATABASE_NAME).exists():
                    # SQLite would go on acknowledging writes to the deleted file.
                    raise RuntimeError(f"{self.directory / DATABASE_NAME} was deleted; restart this node")
                with _postpone_on_failure():
                    await self._repair_damage()
                with _postpone_on_failure():
                    if not self.is_ready:
                        await self.catch_up()
                await asyncio.sleep(CATCH_UP_RETRY_S)

    async def catch_up(self) -> None:
        """Become ready. The disk may be old or empty, so only both peers together hold all saved data."""
        log = self._log
        incarnation = await self.choose_incarnation()
        await self.pull_from_peers()
        if self._log is log:
            self._incarnation = incarnation
            _logger.info("storage node %d is ready as incarnation %d", self.index, incarnation)

    async def choose_incarnation(self) -> int:
        """Persist and return an incarnation above any that this node or either peer has seen."""
        for peer in self._peers:
            await self._pull_page(peer, None)
        vector = list(self._log.crash_vector)
        vector[self.index] += 1
        self._merge_crash_vector((vector[0], vector[1], vector[2]))
        return vector[self.index]

    async def pull_from_peers(self) -> None:
        """Copy everything that either peer holds after it has persisted the new incarnation."""
        for peer in self._peers:
            await self._pull_all(peer)

    async def _pull_all(self, peer: Peer) -> None:
        reply = await self._pull_page(peer, self._log.lengths)
        target, builds = reply.lengths, reply.builds
        while not covers_lengths(self._log.lengths, target):
            reply = await self._pull_page(peer, self._log.lengths)
            target = intersect_lengths(target, reply.lengths)
            if not reply.entries and not covers_lengths(self._log.lengths, target):
                await self._pull_around_damage(peer)
        for digest in set(builds) - self.blobs.digests:
            await self.blobs.fetch_blob(digest, partial(peer.download_blob, digest, self.blobs))

    async def _pull_around_damage(self, damaged_peer: Peer) -> None:
        [other] = (peer for peer in self._peers if peer is not damaged_peer)
        if not (await self._pull_page(other, self._log.lengths)).entries:
            raise UnavailableError("a peer cannot read entries that it holds")

    async def _pull_page(self, peer: Peer, cursors: Lengths | None) -> PullReply:
        reply = await peer.post("/v1/pull", PullRequest(self._log.crash_vector, cursors), PullReply)
        self._merge_crash_vector(reply.crash_vector)
        with self._use_log() as log:
            log.append_entries(reply.entries)
        return reply

    def _merge_crash_vector(self, vector: CrashVector) -> None:
        with self._use_log() as log:
            log.merge_crash_vector(vector)

    async def _repair_periodically(self, peer: Peer) -> None:
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            if self.is_ready:
                with _postpone_on_failure():
                    await self._pull_all(peer)

    async def _repair_damage(self) -> None:
        """Replace damaged entries one by one. Dropping the database would endanger the intact ones."""
        for stream, index in sorted(self._log.damaged):
            for peer in self._peers:
                with suppress(UnavailableError, RequestError):
                    entries = await peer.post("/v1/entries", [(stream, index)], list[Entry])
                    with self._use_log() as log:
                        log.append_entries(entries)
                    _logger.warning("repaired entry %d of stream %d", index, stream)
                    break
            else:
                await self._drop_unsaved_entries(stream, index)

    async def _drop_unsaved_entries(self, stream: int, index: int) -> None:
        replies = [await self._pull_page(peer, None) for peer in self._peers]
        length = max(reply.lengths.get(stream, 0) for reply in replies)
        if length <= index and (stream, index) in self._log.damaged:
            # No peer has the entry, so it was not saved. A new incarnation revokes this node's vote for it.
            _logger.warning("dropped the unsaved entries of stream %d from %d on", stream, length)
            self._incarnation = None
            with self._use_log() as log:
                log.truncate_stream(stream, length)

    async def _scrub_periodically(self) -> None:
        while True:
            with _postpone_on_failure():
                await self.scrub_data()
            await asyncio.sleep(SCRUB_INTERVAL_S)

    async def scrub_data(self) -> None:
        """Read everything once, which marks the damaged parts for repair."""
        for stream, length in list(self._log.lengths.items()):
            index = 0
            while index < min(length, self._log.lengths.get(stream, 0)):
                with self._use_log() as log:
                    index += len(log.read_stream(stream, index, SCRUB_STEP_SIZE)) or 1
                await asyncio.sleep(SCRUB_STEP_INTERVAL_S)
        for digest in list(self.blobs.digests):
            await self.blobs.verify_blob(digest)

    @contextmanager
    def _use_log(self) -> Iterator[LogStore]:
        try:
            yield self._log
        except CorruptDatabaseError as error:
            self._incarnation = None
            self._log.close()
            self._log = self._replace_database(error)
            raise UnavailableError(f"storage node {self.index} has a corrupt database") from None

    def _replace_database(self, error: CorruptDatabaseError) -> LogStore:
        quarantine = self.directory / f"corrupt-{time.time_ns()}"
        _logger.error("moving the corrupt database to %s: %s", quarantine, error)
        disk.create_directory(quarantine)
        # The write-ahead log moves first, so that a crash cannot pair it with a new database.
        for path in sorted(self.directory.glob(f"{DATABASE_NAME}*"), reverse=True):
            path.rename(quarantine / path.name)
        sync_path(self.directory)
        return LogStore(self.directory)


@contextmanager
def _postpone_on_failure() -> Iterator[None]:
    try:
        yield
    except (UnavailableError, RequestError) as error:
        _logger.debug("maintenance postponed: %s", error)
    except OSError as error:
        _logger.error("maintenance postponed: %s", error)
