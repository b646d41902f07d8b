"""Replaces a storage node's damaged entries by the copies of its peers."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from forkhunt.cluster.storage.database import quarantine_entries
from forkhunt.cluster.storage.log_replica import LogReplica
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA
from forkhunt.cluster.storage.messages import PullReply
from forkhunt.cluster.streams import Entry, Lengths, Position
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import DEFAULT_TIMEOUT_S, Peer, call_hedged
from forkhunt.model.errors import UnavailableError

_logger = logging.getLogger(__name__)


class LogRepair:
    """Only rows of the database are repaired, so a damaged segment is unsealed first."""

    def __init__(
        self,
        log: LogReplica,
        peers: Sequence[Peer],
        pull_page: Callable[[Peer, Lengths | None], Awaitable[PullReply]],
        read_entry: Callable[[Position, Peer], Awaitable[Entry]],
        revoke_votes: Callable[[], None],
    ):
        self._log = log
        # The peer that supplied the last entry is first, so that a paused one delays a repair only once.
        self._peers = list(peers)
        self._pull_page = pull_page
        self._read_entry = read_entry
        self._revoke_votes = revoke_votes
        # The store whose rows have all been read since its last repair.
        self.verified_store: LogStore | None = None
        # Damaged entries of which neither peer has an intact copy, although they may have been saved.
        self.lost_entries: set[Position] = set()
        self._is_structure_verified = True
        # Damaged entries that were known before the last check of the structure, which is thus not the cause.
        self._repairable_entries: set[Position] = set()

    def is_log_verified(self) -> bool:
        """Return whether the rows have been read, and no known damage can be repaired."""
        return self.verified_store is self._log.store and self._log.store.damaged <= self.lost_entries

    async def verify_structure(self) -> None:
        """Verify the database's structure, if a repair has changed it."""
        if not self._is_structure_verified:
            await self._log.verify_structure()
            self._is_structure_verified = True

    async def replace_tombstone(self, entry: Entry) -> None:
        """A later restore, or an old disk, has brought a lost entry back."""
        if entry.data != TOMBSTONE_DATA:
            await self._log.verify_structure()
            with self._log.use_store() as store:
                store.repair_entry(entry)
            self.verified_store, self._is_structure_verified = None, False

    async def repair_entries(self) -> None:
        """Replace the damaged entries."""
        store = self._log.store
        await self._unseal_damaged_segments()
        if not (damaged := set(store.damaged)) <= self._repairable_entries:
            await self._log.verify_structure()
        self._repairable_entries = damaged
        errors: list[UnavailableError] = []
        # A lost entry is requested too: an older copy of a peer's disk can bring it back.
        pending = sorted(damaged, reverse=True)
        while pending and store is self._log.store:
            stream, index = position = pending.pop()
            if position not in store.damaged:
                continue
            try:
                await self._repair_entry(position)
            except UnavailableError as error:
                if position not in self.lost_entries:
                    errors.append(error)
            if position not in store.damaged:
                self._repairable_entries.discard(position)
                self.lost_entries.discard(position)
                self.verified_store, self._is_structure_verified = None, False
                # Of consecutive entries that are missing, verification has marked only the first.
                index = await self._fill_gap(stream, index)
                with self._log.use_store() as current_store:
                    current_store.read_stream(stream, index, 0)
                pending.append((stream, index))
        if errors:
            raise errors[0]

    async def _unseal_damaged_segments(self) -> None:
        with self._log.use_store() as store:
            for position in sorted(store.damaged):
                segment = store.segments.find_segment(*position)
                if segment and await self._log.sealer.verify_segment(segment):
                    store.damaged.discard(
                        position
                    )  # The disk has the entry, and only its cached copy was bad.

    async def _fill_gap(self, stream: int, index: int) -> int:
        """Copy the missing entries after `index` in pages. Return the first index that was not copied."""
        with self._log.use_store() as store:
            start, end = index + 1, store.find_next_index(stream, index)
        for peer in self._peers:
            with suppress(UnavailableError):
                while start < min(end, store.lengths[stream]):
                    reply = await self._pull_page(peer, store.lengths | {stream: start})
                    entries = [
                        entry for entry in reply.entries if entry.stream == stream and entry.index < end
                    ]
                    if not entries or store is not self._log.store:
                        break
                    with self._log.use_store():
                        store.insert_missing_rows(entries)
                    start += len(entries)
                    await self._log.seal_copied_entries()
        return start

    async def _repair_entry(self, position: Position) -> None:
        async def read_entry(peer: Peer) -> tuple[Peer, Entry]:
            return peer, await self._read_entry(position, peer)

        try:
            source, entry = await call_hedged(self._peers, read_entry, DEFAULT_TIMEOUT_S)
        except RequestError:
            await self._abandon_entry(position)
        else:
            self._peers = sorted(self._peers, key=lambda peer: peer is not source)
            with self._log.use_store() as store:
                store.repair_entry(entry)
            _logger.warning("repaired entry %d of stream %d", position[1], position[0])

    async def _abandon_entry(self, position: Position) -> None:
        """Drop a damaged entry that neither peer could supply or, if it may be saved, mark it as lost."""
        stream, index = position
        replies = [await self._pull_page(peer, None) for peer in self._peers]
        length = max(reply.lengths.get(stream, 0) for reply in replies)
        if position not in self._log.store.damaged:
            return
        if length <= index and all(reply.disk_state == "complete" for reply in replies):
            # No peer ever had the entry, so it was not saved.
            self._revoke_votes()
            sealer = self._log.sealer
            with self._log.use_store() as store:
                length += store.count_intact_entries(stream, length)
                async with sealer.lock:
                    while segment := store.segments.find_next_segment(stream, length):
                        await sealer.unseal_segment(segment)
                    quarantine_entries(store, stream, length)
            _logger.warning("dropped the unsaved entries of stream %d from %d on", stream, length)
        elif position not in self.lost_entries:
            self.lost_entries.add(position)
            _logger.error("no storage node has an intact copy of entry %d of stream %d", index, stream)
