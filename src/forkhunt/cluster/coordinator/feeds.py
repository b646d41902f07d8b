"""Serves feeds to workers. Every worker reads the whole corpus, so its blocks are compressed once."""

import msgspec

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import CoordinatorState
from forkhunt.cluster.records import CorpusExtended
from forkhunt.cluster.streams import covers_lengths
from forkhunt.cluster.tasks import FeedPage, FeedRequest, compress_items
from forkhunt.cluster.transport.errors import RequestError


class FeedServer:
    """Items are immutable, so a majority read is needed only for those that are missing here."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState):
        self._log = log
        self._state = state
        # By feed, stream, start and end, oldest first.
        self._blocks: dict[tuple[str, int, int, int], bytes] = {}

    async def read_page(self, request: FeedRequest) -> FeedPage:
        """Return the next blocks that `request` lacks."""
        name, lengths = request.snapshot.feed, request.snapshot.lengths
        if not covers_lengths(self._state.get_snapshot(name).lengths, lengths):
            await self._log.synchronize()
            if not covers_lengths(self._state.get_snapshot(name).lengths, lengths):
                raise RequestError(404, f"feed {name!r} has no such version")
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
        if block := self._blocks.get(key := (name, stream, start, end)):
            return block
        block = compress_items(await self._read_items(name, stream, start, end))
        if end - start == tuning.FEED_BLOCK_LENGTH:
            self._blocks[key] = block
            if len(self._blocks) > tuning.MAX_CACHED_FEED_BLOCKS:
                del self._blocks[next(iter(self._blocks))]
        return block

    async def _read_items(self, name: str, stream: int, start: int, end: int) -> list[bytes]:
        feed = self._state.feeds[name]
        if not feed.is_evicted:
            return feed.items[stream][start:end]
        envelopes = await self._log.read_envelopes(
            [(stream, index) for index in feed.indexes[stream][start:end]]
        )
        return [
            msgspec.msgpack.encode(envelope.record.entry)
            for envelope in envelopes
            if isinstance(envelope.record, CorpusExtended)
        ]
