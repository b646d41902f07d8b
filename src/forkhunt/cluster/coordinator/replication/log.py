"""A coordinator's view of the replicated log.

Records are applied exactly once, only when two storage nodes hold them, and after every record that
their writer had applied. One loop serves all callers, so concurrent reads and writes share requests.
"""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, combinations
from typing import Final, TypeVar

import msgspec

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import quorum
from forkhunt.cluster.entries import PRUNED_RECORD, Envelope, decode_entry, encode_entry, get_payload_data
from forkhunt.cluster.records import BackupRestored, LogRecord, Payload
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA, create_loss_entry, has_unread_restore
from forkhunt.cluster.storage.messages import PAGE_SIZE, ExchangeReply, ExchangeRequest
from forkhunt.cluster.streams import (
    Entry,
    Lengths,
    Position,
    covers_lengths,
    create_stream_id,
    intersect_lengths,
    unite_lengths,
)
from forkhunt.cluster.transport.errors import RequestError, WriteRefusedError
from forkhunt.cluster.transport.peers import TRANSFER_TIMEOUT_S, Peer, call_hedged, discard_outcome
from forkhunt.files.migrations import decode_stored
from forkhunt.model.errors import UnavailableError

T = TypeVar("T")

# A reply has an entry of each stream, however large, so together they can exceed a request's limit.
MAX_WRITE_BACK_SIZE: Final = 8 * PAGE_SIZE

_logger = logging.getLogger(__name__)


class ReplicatedLog:
    """`applied` is the prefix that has been passed to `apply_record`.

    After a restore, records that depend on lost ones (orphans) are never applied. `recover_orphans` gets
    the stored lengths first, and what it appends is saved before any read returns.
    """

    def __init__(
        self,
        nodes: Sequence[Peer],
        applied: Lengths,
        apply_record: Callable[[Position, LogRecord], None],
        recover_orphans: Callable[["ReplicatedLog", Lengths], Awaitable[None]],
        get_restore_lengths: Callable[[], Lengths] = dict,
        frontier: set[int] | None = None,
    ):
        self.stream = create_stream_id()
        self.applied = applied
        # As `CoordinatorState.frontier`.
        self._frontier = set() if frontier is None else frontier
        self._nodes = nodes
        self._links = [_Link(node) for node in nodes]
        self._read_slots = asyncio.Semaphore(tuning.MAX_STORAGE_READS)
        # The node that answered the last read, so that a paused one delays only the reads in flight.
        self._read_node: Peer | None = None
        self._apply_record = apply_record
        self._recover_orphans = recover_orphans
        # The stored lengths of the streams that end in orphans, and of those that lost their dependencies.
        self._abandoned: Lengths = {}
        self._tombstones: set[Position] = set()
        self._declared: Lengths = {}
        self._get_restore_lengths = get_restore_lengths
        # While the storage nodes lack applied records: the entry with which this process has recorded that.
        self._loss_lengths: Lengths = {}
        self._length = 0
        self._applied_count = 0
        # The saved records that the latest exchange left unapplied.
        self._unread_count = 0
        self._unsaved: deque[Entry] = deque()
        self._unsaved_size = 0
        # Why the storage nodes refuse the entries in `_unsaved`.
        self._write_error: str | None = None
        self._waiters: set[asyncio.Future[None]] = set()
        self._has_waiters = asyncio.Event()
        # Since when no majority has answered, or None while no exchange is due.
        self._waiting_since: float | None = time.monotonic()

    def append_record(self, record: LogRecord) -> Position:
        """Queue `record`. It is saved, never before an earlier one, by the next `save_records`."""
        if self._write_error:
            # The caller cannot see the queued records, so each retry would add them again.
            raise WriteRefusedError(self._write_error)
        if self._unsaved_size > tuning.MAX_UNSAVED_SIZE:
            raise UnavailableError(f"more than {tuning.MAX_UNSAVED_SIZE} bytes wait for the storage nodes")
        dependencies = {
            stream: length
            for stream, length in self.applied.items()
            if stream != self.stream and self._declared.get(stream) != length
        }
        entry = Entry(self.stream, self._length, encode_entry(record, dependencies))
        self._declared.update(dependencies)
        self._unsaved.append(entry)
        self._unsaved_size += len(entry.data)
        self._length += 1
        return entry.stream, entry.index

    def append_payload(self, value: object) -> Position:
        """Queue bulky data that stays on the storage nodes, out of the coordinators' memory."""
        return self.append_record(Payload(msgspec.msgpack.encode(value)))

    async def synchronize(self, timeout_s: float = tuning.READ_TIMEOUT_S) -> None:
        """Apply every record that was saved before this call, and the queued ones unless disks refuse."""
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.add(waiter)
        initial_count = self._applied_count
        self._has_waiters.set()
        try:
            async with asyncio.timeout(timeout_s):
                await waiter
        except TimeoutError:
            if self._applied_count > initial_count and self._unread_count:
                raise UnavailableError(
                    f"this coordinator is still reading the log; records left: {self._unread_count:,}"
                ) from None
            raise UnavailableError(f"no majority of storage nodes answered in {timeout_s:g} s") from None
        finally:
            self._waiters.discard(waiter)

    async def save_records(self) -> None:
        """Save and apply the queued records. After an `UnavailableError`, they can still be saved later."""
        length = self._length
        await self.synchronize(tuning.WRITE_TIMEOUT_S)
        if self.applied.get(self.stream, 0) < length:
            raise WriteRefusedError(self._write_error)

    async def find_unreachable_nodes(self) -> list[int]:
        """Return the indexes of the nodes that could not be part of a query's majority now."""

        async def is_reachable(node: Peer) -> bool:
            with suppress(UnavailableError, RequestError):
                request = ExchangeRequest([], self._get_cursors())
                await node.post("/v1/exchange", request, ExchangeReply, tuning.READ_TIMEOUT_S)
                return True
            return False

        results = await asyncio.gather(*map(is_reachable, self._nodes))
        return [index for index, result in enumerate(results) if not result]

    def get_stall_s(self) -> float:
        """Return how long the current exchange has waited for a majority."""
        return time.monotonic() - self._waiting_since if self._waiting_since else 0.0

    def is_applied(self, position: Position) -> bool:
        """Return whether the entry at `position` is applied."""
        return position[1] < self.applied.get(position[0], 0)

    def get_orphan_lengths(self) -> Lengths:
        """Return the stored lengths of the streams that end in orphans."""
        return {key: length for key, length in self._abandoned.items() if length > self.applied.get(key, 0)}

    async def read_envelopes(self, positions: Sequence[Position]) -> list[Envelope]:
        """Return the entries at `positions`, applied or not."""

        async def read_entries(node: Peer) -> tuple[Peer, list[Entry]]:
            return node, await node.post("/v1/entries", positions, list[Entry], TRANSFER_TIMEOUT_S)

        async with self._read_slots:
            nodes = sorted(self._nodes, key=lambda node: node is not self._read_node)
            self._read_node, entries = await call_hedged(nodes, read_entries, tuning.STORAGE_HEDGE_DELAY_S)
        return [decode_entry(entry) for entry in entries]

    async def read_payloads(self, positions: Sequence[Position]) -> list[bytes]:
        """Return the encoded payloads at `positions`."""
        return [get_payload_data(envelope.record) for envelope in await self.read_envelopes(positions)]

    async def read_payload(self, position: Position, payload_type: type[T]) -> T:
        """Return the decoded payload at `position`."""
        [data] = await self.read_payloads([position])
        if not data:
            raise RequestError(404, f"entry {position[1]} of stream {position[0]} is lost, or no payload")
        return decode_stored(data, payload_type)

    async def serve_waiters(self, validate_state: Callable[[], None] = lambda: None) -> None:
        """Run until cancelled. A round serves only the callers that were waiting when it began.

        `validate_state` runs after each round, and can refuse those callers with an `UnavailableError`.
        """
        while True:
            waiters, self._waiters = self._waiters, set()
            self._has_waiters.clear()
            message = None
            try:
                try:
                    await self._run_round(is_read_only=False)
                except WriteRefusedError as error:
                    self._write_error = str(error)
                    await self._run_round(is_read_only=True)
                validate_state()
            except (UnavailableError, RequestError) as error:
                message = str(error)
                _logger.error("%s", message)
            for waiter in waiters:
                if waiter.done():
                    continue
                if message is None:
                    waiter.set_result(None)
                else:
                    waiter.set_exception(UnavailableError(message))
            with suppress(TimeoutError):
                async with asyncio.timeout(tuning.REFRESH_INTERVAL_S):
                    await self._has_waiters.wait()

    async def _run_round(self, *, is_read_only: bool) -> None:
        """A read-only round cannot write back, so it asks all three nodes which entries two of them hold."""
        own_length = 0 if is_read_only else self._length
        collect_replies = quorum.collect_all_replies if is_read_only else quorum.collect_majority
        target: Lengths | None = None
        request = ExchangeRequest([] if is_read_only else _take_page(self._unsaved), self._get_cursors())
        previous_progress, stall_count = None, 0
        pending: dict[Position, Entry] = {}
        while True:
            calls = [partial(link.exchange_entries, request) for link in self._links]
            self._waiting_since = self._waiting_since or time.monotonic()
            replies = await collect_replies(calls)
            self._waiting_since = None
            if is_read_only:
                seen = saved = unite_lengths(map(get_saved_lengths, combinations(replies, 2)))
            else:
                seen, saved = unite_lengths(reply.lengths for reply in replies), get_saved_lengths(replies)
            if not covers_lengths(seen, self.applied):
                if not is_read_only:
                    await self._record_loss(replies, seen)
                raise UnavailableError(
                    "the storage nodes lack records that this coordinator has read; "
                    "after a restore from backup, restart the coordinators"
                )
            self._loss_lengths = {}
            returned = {item for item in self._tombstones for reply in replies if reply.has_original(item)}
            self._tombstones = (self._tombstones - returned).union(*(reply.tombstones for reply in replies))
            if returned or any(seen.get(stream, 0) > length for stream, length in self._abandoned.items()):
                self._abandoned = {}  # A disk from before the restore has brought lost records back.
            # Any later majority also holds everything that was saved before the round began.
            target = seen if target is None else intersect_lengths(target, seen)
            received = chain(request.entries, *(reply.entries for reply in replies))
            # An original takes precedence over its tombstone.
            entries = {
                (entry.stream, entry.index): entry
                for entry in sorted(received, key=lambda entry: entry.data != TOMBSTONE_DATA)
            }
            known = pending | entries
            has_pruned_entry = self._apply_entries(known, saved)
            if not self._unsaved:
                self._write_error = None
            self._unread_count = sum(saved.values()) - sum(
                intersect_lengths(saved, self._get_cursors()).values()
            )
            # Only an exchange that began after a record was seen proves that its dependency is lost.
            if previous_progress is not None and await self._abandon_orphans(known, target, seen):
                own_length, previous_progress = self._length, None
            if has_pruned_entry:
                target = None  # Its summary was saved before it was freed, but maybe after the round began.
            elif covers_lengths(self._get_cursors(), {**target, self.stream: own_length}):
                return
            cursors = self._get_cursors()
            pending = _keep_pending_entries(known, cursors, saved)
            progress = (saved, dict(self.applied), dict(cursors))
            stall_count = stall_count + 1 if progress == previous_progress else 0
            if stall_count >= tuning.MAX_EXCHANGES_WITHOUT_PROGRESS:
                raise UnavailableError("the storage nodes lack records that other records depend on")
            previous_progress = progress
            if is_read_only:
                request = ExchangeRequest([], cursors)
            else:
                request = self._create_write_back(entries, cursors, saved, seen | {self.stream: self._length})

    async def _record_loss(self, replies: Sequence[ExchangeReply], seen: Lengths) -> None:
        """Keep a coordinator that never read the lost records from answering `clean`."""
        # In a log that predates a known restore or loss, an unread restore can be old and waived.
        if covers_lengths(seen, self._loss_lengths or self._get_restore_lengths()) and has_unread_restore(
            replies
        ):
            return
        request = ExchangeRequest([entry := create_loss_entry(seen, ())], seen)
        await quorum.collect_majority([partial(link.exchange_entries, request) for link in self._links])
        self._loss_lengths = {entry.stream: 1}

    def _get_cursors(self) -> Lengths:
        return unite_lengths([self.applied, self._abandoned])

    async def _abandon_orphans(self, entries: dict[Position, Entry], target: Lengths, seen: Lengths) -> bool:
        """Recover and abandon the unread rest of `target`, if a restore explains all of it."""
        cursors = self._get_cursors()
        unread = {stream: length for stream, length in target.items() if length > cursors.get(stream, 0)}
        unread.pop(self.stream, None)
        abandoned = dict(unread)
        for stream in unread:
            if (entry := entries.get((stream, self.applied.get(stream, 0)))) is None:
                return False
            # Dependencies have no cycle, so a chain through unread streams ends at a lost record.
            blocking = {
                other: self.applied.get(other, 0)
                for other, length in decode_entry(entry).dependencies.items()
                if length
                > (self.applied if other in unread or other in self._abandoned else seen).get(other, 0)
            }
            if not blocking:
                return False
            abandoned = blocking | abandoned
        if not unread or not await self._precede_restore(list(unread)):
            return False
        await self._recover_orphans(self, target)
        self._abandoned = unite_lengths([self._abandoned, abandoned])
        _logger.warning("records of streams %s depend on lost ones, and are not applied", sorted(unread))
        return True

    async def _precede_restore(self, streams: list[int]) -> bool:
        """Return whether each of `streams` began before a restore. Any other loss has not been recorded."""
        # A restore is the only record of its stream, and the first record of a later stream depends on it.
        candidates = [stream for stream, length in self.applied.items() if length == 1]
        heads = await self.read_envelopes([(stream, 0) for stream in (*candidates, *streams)])
        restores = {
            stream
            for stream, head in zip(candidates, heads, strict=False)
            if isinstance(head.record, BackupRestored)
        }
        return all(restores - head.dependencies.keys() for head in heads[len(candidates) :])

    def _create_write_back(
        self, entries: dict[Position, Entry], cursors: Lengths, saved: Lengths, seen: Lengths
    ) -> ExchangeRequest:
        """Return the request that copies entries seen on one node to the other."""
        for stream, length in seen.items():
            if length > cursors.get(stream, 0) > saved.get(stream, 0):
                # A node lacks even applied entries, and accepts nothing after that gap.
                cursors[stream] = saved.get(stream, 0)
        entries.update(((entry.stream, entry.index), entry) for entry in _take_page(self._unsaved))
        unsaved = [entries[key] for key in sorted(entries) if key[1] >= saved.get(key[0], 0)]
        return ExchangeRequest(_take_page(unsaved, MAX_WRITE_BACK_SIZE), cursors)

    def _apply_entries(self, entries: dict[Position, Entry], saved: Lengths) -> bool:
        """Return whether one of the applied entries was freed by a prune."""
        has_progressed, has_pruned_entry = True, False
        while has_progressed:
            has_progressed = False
            for stream, length in saved.items():
                while (index := self.applied.get(stream, 0)) < length and (stream, index) in entries:
                    envelope = decode_entry(entries[stream, index])
                    if not covers_lengths(self.applied, envelope.dependencies):
                        break
                    if envelope.record == PRUNED_RECORD:
                        has_pruned_entry = True
                    else:
                        self._apply_record((stream, index), envelope.record)
                    self._frontier -= {
                        key for key, end in envelope.dependencies.items() if end == self.applied.get(key)
                    }
                    self._frontier.add(stream)
                    self.applied[stream] = index + 1
                    self._applied_count += 1
                    has_progressed = True
                    if stream == self.stream:
                        self._unsaved_size -= len(self._unsaved.popleft().data)
        return has_pruned_entry


def get_saved_lengths(majority: Sequence[ExchangeReply]) -> Lengths:
    """Return the prefixes that can be shown: those that every node of `majority` holds."""
    return intersect_lengths(*(reply.lengths for reply in majority))


def _keep_pending_entries(
    entries: dict[Position, Entry], cursors: Lengths, saved: Lengths
) -> dict[Position, Entry]:
    """Return the saved entries that wait for a dependency, and advance `cursors` past them.

    A page is shared among the streams, so without this most of each one would be read again.
    """
    pending: dict[Position, Entry] = {}
    size = 0
    for stream, length in saved.items():
        while (index := cursors.get(stream, 0)) < length and (entry := entries.get((stream, index))):
            size += len(entry.data)
            if size > tuning.MAX_PENDING_SIZE:
                return pending
            pending[stream, index] = entry
            cursors[stream] = index + 1
    return pending


def _take_page(entries: Iterable[Entry], max_size: int = PAGE_SIZE) -> list[Entry]:
    page, size = [], 0
    for entry in entries:
        page.append(entry)
        size += len(entry.data)
        if size >= max_size:
            break
    return page


class _Link:
    """Keeps one request in flight to a node.

    The slowest node loses every race. Cancelling its request would cost a TLS handshake each time, so
    the request runs on, and is abandoned only when it has delayed the next for `HEDGE_DELAY_S`.
    """

    def __init__(self, node: Peer):
        self._node = node
        self._task: asyncio.Task[ExchangeReply] | None = None
        self._deadline = 0.0

    async def exchange_entries(self, request: ExchangeRequest) -> ExchangeReply:
        if self._task is not None and not self._task.done():
            await asyncio.wait([self._task], timeout=max(0.0, self._deadline - time.monotonic()))
            self._task.cancel()
        self._deadline = time.monotonic() + tuning.STORAGE_HEDGE_DELAY_S
        self._task = task = asyncio.create_task(self._node.post("/v1/exchange", request, ExchangeReply))
        task.add_done_callback(discard_outcome)
        await asyncio.wait([task])
        return task.result()
