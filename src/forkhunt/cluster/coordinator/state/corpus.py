"""Keeps a corpus bounded. A full one is followed by a generation that starts with its best part.

A generation is a feed. Its name has the interval in which it began, so concurrent coordinators agree on it.
"""

import logging
import time
from collections.abc import Iterable, Iterator

from msgspec import msgpack

from forkhunt.cluster.batches import decompress_items
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState, Feed
from forkhunt.cluster.records import CorpusExtended
from forkhunt.model.corpus_distillation import distill_corpus
from forkhunt.model.work import CorpusEntry

_logger = logging.getLogger(__name__)


def _read_entries(feed: Feed) -> list[CorpusEntry]:
    """Return the entries of `feed`. Streams, and the entries of each, are in the order of their age."""
    items = []
    for stream in feed.indexes:
        items += [item for block in feed.blocks.get(stream, ()) for item in decompress_items(block)]
        items += feed.tails.get(stream, ())
    return list(map(msgpack.Decoder(CorpusEntry).decode, items))


def create_corpus_records(
    state: CoordinatorState, campaign: CampaignState, entries: Iterable[CorpusEntry]
) -> Iterator[CorpusExtended]:
    """Yield a record for each of `entries` that has a new feature, and for which there is room."""
    name = state.get_corpus_feed(campaign)
    feed, added = state.feeds.get(name, Feed()), set[int]()
    interval = int(time.time() // tuning.CORPUS_GENERATION_INTERVAL_S)
    next_name = f"{campaign.get_corpus_name()}/{interval:012}"
    if feed.size >= tuning.MAX_CORPUS_SIZE and next_name > name:
        # The state lacks the new generation until its first records are saved.
        if state.distilled_generations.get(name) != next_name:
            state.distilled_generations[name] = next_name
            _logger.info("corpus %s has reached %d bytes; generation %s follows", name, feed.size, next_name)
            for entry in distill_corpus(_read_entries(feed), tuning.MAX_CORPUS_SIZE // 2):
                added.update(entry.features)
                yield CorpusExtended(next_name, entry)
        name, feed = next_name, Feed()
    for entry in entries:
        # The stages' records steer toward bugs that were seen, so they have a reserve.
        has_room = feed.size < tuning.MAX_CORPUS_SIZE * (1 if entry.record is None else 2)
        if has_room and (features := set(entry.features) - added - feed.features):
            added |= features
            yield CorpusExtended(name, entry)


def evict_generations(state: CoordinatorState, feed_name: str) -> None:
    """Leave the generations of the corpus of `feed_name` before the last two to the storage nodes."""
    for name in state.list_generations(feed_name.partition("/")[0])[:-2]:
        state.feeds[name] = Feed(indexes=state.feeds[name].indexes, is_evicted=True)
