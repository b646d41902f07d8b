"""Serves feeds to workers. Every worker reads the whole corpus, so its blocks are compressed once."""

import asyncio

import msgspec

from forkhunt.cluster.batches import compress_items, decompress_items
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.records import CorpusExtended
from forkhunt.cluster.streams import Position, covers_lengths
from forkhunt.cluster.tasks import ExploreTask, FeedPage, FeedRequest
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import discard_outcome


def is_task_feed(state: CoordinatorState, request: FeedRequest) -> bool:
    """Return whether the task of `request` is unfinished, and needs its feed."""
    builds, name = state.builds.get(request.build_set), request.snapshot.feed
    if builds is None or (task := reruns.find_task(state, builds, request.task)) is None:
        return False
    return name == builds.id or (isinstance(task, ExploreTask) and name == task.corpus.feed)


class FeedServer:
    """Items are immutable, so a majority read is needed only for those that are missing here."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState):
        self._log = log
        self._state = state
        # The blocks of evicted feeds, by feed, stream and items, oldest first.
        self._reads: dict[tuple[str, int, range], asyncio.Task[bytes]] = {}

    async def read_page(self, request: FeedRequest) -> FeedPage:
        """Return the next blocks that `request` lacks."""
        name, lengths = request.snapshot.feed, request.snapshot.lengths
        if not covers_lengths(self._state.get_snapshot(name).lengths, lengths):
            await self._log.synchronize()
            if not covers_lengths(self._state.get_snapshot(name).lengths, lengths):
                # A restore has lost it. The task's next assignment has a current version of its own causes.
                status = 410 if name == request.build_set else 404
                raise RequestError(status, f"feed {name!r} has no such version")
        page: FeedPage = {}
        size = 0
        for stream, length in lengths.items():
            start = request.start.get(stream, 0)
            while start < length and size < tuning.FEED_PAGE_SIZE:
                end = min(length, (start // tuning.FEED_BLOCK_LENGTH + 1) * tuning.FEED_BLOCK_LENGTH)
                page.setdefault(stream, []).append(block := await self._read_block(name, stream, start, end))
                start, size = end, size + len(block)
        return page

    async def _read_block(self, name: str, stream: int, start: int, end: int) -> bytes:
        """Return the items from `start` to `end`, which are within one block."""
        feed, (number, offset) = self._state.feeds[name], divmod(start, tuning.FEED_BLOCK_LENGTH)
        selection = slice(offset, offset + end - start)
        if feed.is_evicted:
            block = await self._fetch_evicted_block(name, stream, start - offset)
        elif number < len(feed.blocks.get(stream, ())):
            block = feed.blocks[stream][number]
        else:
            return compress_items(feed.tails[stream][selection])
        is_whole = end - start == tuning.FEED_BLOCK_LENGTH
        return block if is_whole else compress_items(decompress_items(block)[selection])

    async def _fetch_evicted_block(self, name: str, stream: int, start: int) -> bytes:
        """Many workers can ask for a block at once, so their requests share one read."""
        indexes = self._state.feeds[name].indexes[stream]
        numbers = range(start, min(len(indexes), start + tuning.FEED_BLOCK_LENGTH))
        read = self._reads.get(key := (name, stream, numbers))
        if read is None or (read.done() and read.exception()):
            positions = [(stream, indexes.get_index(number)) for number in numbers]
            read = self._reads[key] = asyncio.create_task(self._read_stored_block(positions))
            read.add_done_callback(discard_outcome)
            if len(self._reads) > tuning.MAX_CACHED_FEED_BLOCKS:
                del self._reads[next(iter(self._reads))]
        return await asyncio.shield(read)

    async def _read_stored_block(self, positions: list[Position]) -> bytes:
        return compress_items(
            msgspec.msgpack.encode(envelope.record.entry)
            for envelope in await self._log.read_envelopes(positions)
            if isinstance(envelope.record, CorpusExtended)
        )
