"""A storage node's life cycle: verify its disk, catch up from its peers, then serve, repair and scrub."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.builds import BuildReplica
from forkhunt.cluster.storage.database import RESTORE_STAGING_NAME
from forkhunt.cluster.storage.exclusion import Exclusion
from forkhunt.cluster.storage.log_repair import LogRepair
from forkhunt.cluster.storage.log_replica import LogReplica
from forkhunt.cluster.storage.log_store import DATABASE_NAME
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA, create_loss_entry
from forkhunt.cluster.storage.messages import (
    PAGE_SIZE,
    Acknowledgement,
    CrashVector,
    DiskState,
    ExchangeReply,
    ExchangeRequest,
    PullReply,
    PullRequest,
    merge_crash_vectors,
)
from forkhunt.cluster.storage.pruning import Pruner
from forkhunt.cluster.streams import Entry, Lengths, Position, covers_lengths, intersect_lengths
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import (
    DEFAULT_TIMEOUT_S,
    TRANSFER_TIMEOUT_S,
    Peer,
    call_hedged,
    cancel_futures,
)
from forkhunt.model.errors import InputError, UnavailableError

# One scrub step blocks requests, so steps are small and spaced: at most 5 MiB a second.
SCRUB_STEP_SIZE: Final = PAGE_SIZE // 16
SCRUB_STEP_INTERVAL_S: Final = 0.05
# Threads hash the builds and segments: at most 40 MiB or 20 files a second.
SCRUB_FILE_STEP_SIZE: Final = 2 << 20
# A starting node verifies its database, and this much of its builds and of its segments. The scrub then
# verifies the rest. A smaller file takes as long as one of `MIN_FILE_SIZE` bytes.
MAX_START_VERIFICATION_SIZE: Final = 512 << 20
MIN_FILE_SIZE: Final = 64 << 10
# A peer counts as unreachable once it has failed every pull for this long.
UNREACHABLE_AFTER_S: Final = 5.0
# How long a stopping node waits for a peer to take its data.
HANDOVER_TIMEOUT_S: Final = 3.0

_logger = logging.getLogger(__name__)


class StorageNode:
    """Database calls run on the event loop, so a reply's crash vector and lengths are one snapshot."""

    def __init__(self, index: int, directory: Path, nodes: Sequence[Peer]):
        if (directory / RESTORE_STAGING_NAME).exists() and not (directory / DATABASE_NAME).exists():
            raise InputError(f"a restore into {directory} was interrupted; run it again")
        self.index = index
        self.directory = directory
        self._builds = BuildReplica(directory / "builds", self._revoke_votes)
        self.blobs = self._builds.blobs
        disk.delete_temporary_files(directory)
        self.log = LogReplica(directory, self._revoke_votes, self._builds.add_references)
        self._nodes = nodes
        self._exclusion = Exclusion()
        # Peers that run an earlier release, and so would not notice their revocation.
        self._legacy_peers: set[Peer] = set()
        self.peers = [peer for other, peer in enumerate(nodes) if other != index]
        self._pull_timeouts_s = dict.fromkeys(self.peers, DEFAULT_TIMEOUT_S)
        # For each peer whose last pull failed: the times of the first and the last failure in a row.
        self._outages: dict[Peer, tuple[float, float]] = {}
        # The incarnation that has caught up. A higher one in the crash vector supersedes it.
        self._incarnation: int | None = None
        # Kept over the retries of a catch-up, because each new one costs a slow peer another fsync.
        self._chosen_incarnation: int | None = None
        # What peers have announced. It exceeds the stored vector while writes fail.
        self._announced_vector: CrashVector = (0, 0, 0)
        self._repair = LogRepair(self.log, self.peers, self._pull_page, self._read_entry, self._revoke_votes)
        self.is_verifying = False
        self.pruner = Pruner(self.log, self._builds)

    @property
    def crash_vector(self) -> CrashVector:
        """The highest incarnations that this process knows."""
        return merge_crash_vectors(self.log.store.crash_vector, self._announced_vector)

    @property
    def is_ready(self) -> bool:
        """Whether this node can answer reads and acknowledge writes."""
        return self._is_current(self._incarnation)

    def close(self) -> None:
        """Close the database."""
        self.log.store.close()

    def acknowledge_request(self) -> Acknowledgement:
        """Return this node's vote, which is valid only after it has caught up."""
        if not self.is_ready:
            raise UnavailableError(f"storage node {self.index} is catching up")
        return Acknowledgement(self.index, self._exclusion.get_vote_vector(self.crash_vector))

    def exchange_entries(self, request: ExchangeRequest) -> ExchangeReply:
        """Serve a coordinator's write and read."""
        vote = self.acknowledge_request()
        self._append_entries(request.entries)
        with self.log.use_store() as store:
            cursors = dict(request.cursors)
            for entry in request.entries:
                if entry.index == cursors.get(entry.stream, 0):
                    cursors[entry.stream] = entry.index + 1
            return ExchangeReply(
                vote.node,
                vote.crash_vector,
                dict(store.lengths),
                store.read_page(cursors),
                tombstones=set(store.tombstones),
            )

    def serve_pull(self, request: PullRequest) -> PullReply:
        """Serve a peer, even during catch-up: otherwise two restarted nodes would wait for each other."""
        self._exclusion.merge_revocations(request.revoked)
        with suppress(OSError):  # `is_vector_durable` reports it.
            self._merge_crash_vector(request.crash_vector)
        with self.log.use_store() as store:
            entries = [] if request.cursors is None else store.read_page(request.cursors)
        is_ready = (
            self.is_ready and self._repair.is_log_verified() and not self._builds.has_repairable_damage()
        )
        return PullReply(
            node=self.index,
            crash_vector=self.crash_vector,
            lengths=dict(store.lengths),
            entries=entries,
            tombstones=set(store.tombstones),
            builds=[],
            is_ready=is_ready,
            problems=self._list_problems(),
            disk_state=self._get_disk_state(),
            is_vector_durable=self.crash_vector == store.crash_vector,
            is_verifying=self.is_verifying,
            pruned_generation=self.pruner.completed_generation,
            is_pruning=self.pruner.is_due(),
            revoked=self._exclusion.revoked,
            down_nodes=list(self._exclusion.down_incarnations),
            excluded_node=self._exclusion.get_excluded_node(self._incarnation, self.crash_vector)
            if is_ready
            else None,
        )

    async def serve_pull_with_builds(self, request: PullRequest) -> PullReply:
        """Like `serve_pull`. The builds are listed after the announcement, as catch-up requires."""
        reply, inventory = self.serve_pull(request), self._builds.inventory
        reply.builds = await inventory.list_differing_builds(request.build_hashes)
        reply.build_count = (await inventory.get_summary()).build_count
        return reply

    def read_entries(self, positions: Sequence[Position]) -> list[Entry]:
        """Return the entries at `positions`. Entries are immutable, so one copy is as good as any."""
        with self.log.use_store() as store:
            entries = [entry for stream, index in positions for entry in store.read_stream(stream, index, 0)]
        if len(entries) < len(positions):
            raise RequestError(404, f"storage node {self.index} lacks a requested entry")
        return entries

    async def catch_up(self) -> None:
        """Become ready. The disk may be old, empty or corrupt, so only the peers hold all saved data."""
        if self._chosen_incarnation is not None and not self._is_current(self._chosen_incarnation):
            await self._require_own_address()
        # This can drop entries, so it precedes the incarnation that revokes the votes for them.
        await self.repair_log()
        if not self._is_current(self._chosen_incarnation):
            self._chosen_incarnation = await self.choose_incarnation()
        had_data = self._has_data()
        peer_states = await self.pull_from_peers()
        if not self._is_current(self._chosen_incarnation) or not self._repair.is_log_verified():
            return
        if "incomplete" in peer_states:
            if self._get_disk_state() == "restored":
                return  # The peers must see this state, or they would record the loss a second time.
            if self._get_disk_state() == "incomplete" and "restored" not in peer_states and self._has_data():
                if not had_data:
                    return  # In a new cluster, that data can be more recent than `peer_states`.
                _logger.error("two disks were empty, old or corrupt at once, so saved data may be lost")
                self._append_entries([create_loss_entry(self.log.store.lengths, self.blobs.digests)])
        with self.log.use_store() as store:
            store.set_disk_state("complete")
        self._incarnation = self._chosen_incarnation
        _logger.info("storage node %d is ready as incarnation %s", self.index, self._incarnation)

    async def choose_incarnation(self) -> int:
        """Persist and return an incarnation above any with which this node has voted."""
        await self._find_sources()
        vector = list(self.crash_vector)
        vector[self.index] += 1
        with self.log.use_store() as store:
            store.merge_crash_vector((vector[0], vector[1], vector[2]))
        return vector[self.index]

    async def pull_from_peers(self) -> list[DiskState]:
        """Copy everything that the sources hold once they know the new incarnation. Return their states."""
        sources = await self._find_sources()
        replies = [await self._pull_entries(peer) for peer in sources]
        if len(sources) == 1 and not (
            self._is_sufficient(replies[0]) and covers_lengths(self.log.store.lengths, replies[0].lengths)
        ):
            raise UnavailableError(f"storage node {replies[0].node} no longer holds all saved data")
        # Two disks outlast the loss of one. A peer that forgets the incarnation learns it when it catches up.
        if not any(reply.is_vector_durable for reply in replies):
            raise UnavailableError("neither peer can persist the new incarnation")
        with self.log.use_store() as store:
            for stream, index in {position for reply in replies for position in reply.tombstones}:
                if (stream, index) not in store.tombstones and store.read_stream(stream, index, 0):
                    raise UnavailableError("a peer has yet to replace a tombstone by this node's entry")
        await self._copy_builds(replies, sources)
        return [reply.disk_state for reply in replies]

    async def repair_from_peer(self, peer: Peer) -> None:
        """Copy what `peer` holds. If the third node is down for both, exclude it."""
        incarnation, other_peer = self._incarnation, self._get_other_peer(peer)
        other = self._nodes.index(other_peer)
        revoked_incarnation = self._exclusion.revoked[other]
        reply = await self._pull_entries(peer)
        is_excluding = (
            revoked_incarnation >= max(1, self.crash_vector[other])
            and self._exclusion.get_excluded_node(incarnation, self.crash_vector) is None
        )
        # An exclusion needs every saved build, and the list does not tell those from freed ones.
        if is_excluding or not self._lags_in_pruning(reply):
            await self._copy_builds([reply], [peer, other_peer])
        if not reply.is_ready or reply.revoked is None:
            return
        has_builds = all(digest in self.blobs.digests for digest in reply.builds)
        if revoked_incarnation and has_builds and covers_lengths(self.log.store.lengths, reply.lengths):
            self._exclusion.confirm_exclusion(incarnation, other, revoked_incarnation)
        if other in reply.down_nodes:
            await self._exclude_peer(other_peer, self._exclusion.down_incarnations.get(other, 0))

    async def repair_builds(self, peer: Peer) -> None:
        """Verify the builds whose files have changed, and fetch the missing ones, from `peer` if possible."""
        await self._builds.inventory.verify_changed_builds()
        await self._builds.fetch_missing_builds([], [peer, self._get_other_peer(peer)])

    async def prune_data(self) -> None:
        """Free what the latest prune allows."""

        async def pull_from_ready_peer(peer: Peer) -> None:
            reply = await self._pull_entries(peer)
            if not (
                self.is_ready and reply.is_ready and covers_lengths(self.log.store.lengths, reply.lengths)
            ):
                raise UnavailableError(f"storage nodes {self.index} and {reply.node} are no majority")

        await self.pruner.prune_data(lambda: call_hedged(self.peers, pull_from_ready_peer, DEFAULT_TIMEOUT_S))

    async def hand_over_data(self) -> None:
        """Before a stop: if one peer is down, let the other take all data, so that this node can return."""
        if self.is_ready:
            with suppress(UnavailableError, RequestError):
                await call_hedged(
                    self.peers,
                    lambda peer: peer.post("/v1/handover", self.index, bool, HANDOVER_TIMEOUT_S),
                    0,
                )

    async def take_over_data(self, index: int) -> None:
        """Serve `hand_over_data` of the node `index`, without waiting for the next periodic pulls."""
        self.acknowledge_request()
        other_peer = self._get_other_peer(peer := self._nodes[index])
        incarnation = self.crash_vector[self._nodes.index(other_peer)]
        try:
            await other_peer.post("/v1/pull", PullRequest(build_hashes=[]), PullReply, HANDOVER_TIMEOUT_S / 2)
        except UnavailableError:
            if not await self._exclude_peer(other_peer, incarnation):
                await self.repair_from_peer(peer)

    async def repair_log(self) -> None:
        """Repair the damaged entries, and verify the database after the last change."""
        await self._repair.repair_entries()
        while not self._repair.is_log_verified():
            store = self.log.store
            await self._repair.verify_structure()
            for sizes in (self.blobs.verify_blobs(), self.log.verify_segments()):
                self.is_verifying |= not await _consume_sizes(sizes, MAX_START_VERIFICATION_SIZE)
            await self.log.verify_rows(SCRUB_STEP_SIZE if self.is_ready else PAGE_SIZE, 0.0)
            self._repair.verified_store = store
            await self._repair.repair_entries()

    async def scrub_data(self) -> None:
        """Read all data from the disk, which marks or rebuilds what is damaged."""
        await self.log.verify_structure()
        for sizes in (self.blobs.verify_blobs(), self.log.verify_segments()):
            async for size in sizes:
                await asyncio.sleep(SCRUB_STEP_INTERVAL_S * max(1, size / SCRUB_FILE_STEP_SIZE))
        await self.log.verify_rows(SCRUB_STEP_SIZE, SCRUB_STEP_INTERVAL_S)
        self.is_verifying = False

    def _is_current(self, incarnation: int | None) -> bool:
        return incarnation == self.crash_vector[self.index] > self._exclusion.revoked[self.index]

    def _is_sufficient(self, reply: PullReply) -> bool:
        return reply.excluded_node not in (None, self.index)

    def _lags_in_pruning(self, reply: PullReply) -> bool:
        """Such a peer still lists builds that this node has freed, or is about to."""
        return reply.pruned_generation < self._builds.retention.generation

    async def _copy_builds(self, replies: Sequence[PullReply], peers: Sequence[Peer]) -> None:
        builds = [digest for reply in replies for digest in reply.builds]
        await self._builds.fetch_missing_builds(builds, peers)
        if any(reply.builds and self._lags_in_pruning(reply) for reply in replies):
            self.pruner.completed_generation = 0  # The copied builds can be freed ones.

    async def _exclude_peer(self, peer: Peer, incarnation: int) -> bool:
        if peer in self._legacy_peers or not self._exclusion.revoke_incarnation(
            self._nodes.index(peer), incarnation
        ):
            return False
        await self.repair_from_peer(self._get_other_peer(peer))
        return True

    async def _find_sources(self) -> list[Peer]:
        """Merge the crash vectors of, and return, both peers, or one that holds all saved data."""
        pulls = [asyncio.create_task(self._pull_page(peer, None)) for peer in self.peers]
        try:
            for pull in asyncio.as_completed(pulls):
                with suppress(UnavailableError):
                    if self._is_sufficient(reply := await pull):
                        return [self._nodes[reply.node]]
            await asyncio.gather(*pulls)
        finally:
            cancel_futures(pulls)
        return self.peers

    def _revoke_votes(self) -> None:
        self._incarnation = self._chosen_incarnation = None

    def _has_data(self) -> bool:
        return any(self.log.store.lengths.values()) or bool(self.blobs.digests)

    def _get_disk_state(self) -> DiskState:
        store = self.log.store
        # A node stores its incarnation before it announces it, so only an old disk has a lower one.
        is_old = self._announced_vector[self.index] > store.crash_vector[self.index]
        return "incomplete" if is_old and store.disk_state == "complete" else store.disk_state

    def _list_problems(self) -> list[str]:
        problems = [f"build {digest} is lost" for digest in sorted(self._builds.get_lost_digests())]
        if lost_entries := self._repair.lost_entries & self.log.store.damaged:
            problems.append(f"records lost: {len(lost_entries)}")
        if write_error := self.log.get_write_error():
            problems.append(write_error)
        if sum(last - first >= UNREACHABLE_AFTER_S for first, last in self._outages.values()) == 2:
            problems.append("it reaches neither of the other storage nodes")
        return problems

    async def _require_own_address(self) -> None:
        """Raise if a replacement serves this node's address. The two would supersede each other for ever."""
        try:
            reply = await self._nodes[self.index].post("/v1/pull", PullRequest(build_hashes=[]), PullReply)
        except UnavailableError:
            return
        if reply.is_ready:
            raise UnavailableError(f"another process is storage node {self.index}")

    async def _pull_entries(self, peer: Peer) -> PullReply:
        """Copy the entries of `peer`, and return its first reply."""
        summary = await self._builds.inventory.get_summary()
        first_reply = await self._pull_page(peer, self.log.store.lengths, summary.hashes)
        target = first_reply.lengths
        while not covers_lengths(self.log.store.lengths, target):
            await self.log.seal_copied_entries()
            reply = await self._pull_page(peer, self.log.store.lengths)
            target = intersect_lengths(target, reply.lengths)
            if not reply.entries and not covers_lengths(self.log.store.lengths, target):
                await self._pull_around_damage(peer, target)
        for position in list(filter(first_reply.has_original, self.log.store.tombstones)):
            with suppress(RequestError):  # The peer's entry is damaged.
                await self._repair.replace_tombstone(await self._read_entry(position, peer))
        return first_reply

    async def _read_entry(self, position: Position, peer: Peer) -> Entry:
        [entry] = await peer.post("/v1/entries", [position], list[Entry], self._pull_timeouts_s[peer])
        return entry

    async def _pull_around_damage(self, damaged_peer: Peer, target: Lengths) -> None:
        lengths = dict(self.log.store.lengths)
        if (await self._pull_page(self._get_other_peer(damaged_peer), lengths)).entries:
            return
        if self._get_disk_state() != "restored":
            raise UnavailableError("a peer cannot read entries that it holds")
        for stream, index in intersect_lengths(target, lengths).items():
            if index < target[stream]:
                _logger.error("entry %d of stream %d is lost, and is not in the backup", index, stream)
                self._append_entries([Entry(stream, index, TOMBSTONE_DATA)])

    def _get_other_peer(self, peer: Peer) -> Peer:
        return self.peers[1 - self.peers.index(peer)]

    async def _pull_page(
        self, peer: Peer, cursors: Lengths | None, build_hashes: Sequence[int] = ()
    ) -> PullReply:
        request = PullRequest(self.crash_vector, cursors, list(build_hashes), self._exclusion.revoked)
        index, started_at = self._nodes.index(peer), time.monotonic()
        try:
            reply = await peer.post("/v1/pull", request, PullReply, self._pull_timeouts_s[peer])
            self._outages.pop(peer, None)
            self._exclusion.record_reply(index)
        except UnavailableError:
            now = time.monotonic()
            first, _ = self._outages[peer] = self._outages.get(peer, (now,))[0], now
            self._exclusion.record_failure(index, request.crash_vector[index], now - started_at, now - first)
            raise
        finally:
            # Catch-up needs this peer, however slow its disk is. A pull without entries does not show that.
            minimum_s = self._pull_timeouts_s[peer] if cursors is None else DEFAULT_TIMEOUT_S
            duration_s = time.monotonic() - started_at
            self._pull_timeouts_s[peer] = min(max(minimum_s, 2 * duration_s), TRANSFER_TIMEOUT_S)
        (self._legacy_peers.add if reply.revoked is None else self._legacy_peers.discard)(peer)
        self._exclusion.merge_revocations(reply.revoked or (0, 0, 0))
        self._merge_crash_vector(reply.crash_vector)
        self._append_entries(reply.entries)
        return reply

    def _append_entries(self, entries: Sequence[Entry]) -> None:
        with self.log.use_store() as store:
            store.append_entries(entries)
        self._builds.add_references(entries)

    def _merge_crash_vector(self, vector: CrashVector) -> None:
        self._announced_vector = merge_crash_vectors(self._announced_vector, vector)
        with self.log.use_store() as store:
            store.set_disk_state(self._get_disk_state())
            store.merge_crash_vector(self._announced_vector)


async def _consume_sizes(sizes: AsyncIterator[int], max_size: int) -> bool:
    """Return whether `sizes` has ended before their sum exceeded `max_size`."""
    async for size in sizes:
        if (max_size := max_size - max(size, MIN_FILE_SIZE)) < 0:
            return False
    return True
