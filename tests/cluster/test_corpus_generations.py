"""A full corpus is followed by a new generation, at a bounded rate and in bounded memory."""

import asyncio
import tracemalloc
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from forkhunt.cluster import records, tasks
from forkhunt.cluster.api import BuildSet, CampaignSpec
from forkhunt.cluster.batches import decompress_items
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http.feeds import FeedServer
from forkhunt.cluster.coordinator.state import corpus
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState, PackedIndexes
from forkhunt.cluster.entries import Envelope
from forkhunt.model.errors import UnavailableError
from forkhunt.model.work import CorpusEntry, ExploreResult, Statistics

ENTRY_SIZE = 1000
BUILD_SET = BuildSet("nerova", 1, {})
CAMPAIGN = CampaignState("campaign", CampaignSpec(build_set=BUILD_SET), "builds", 0.0)


@pytest.fixture
def add_entry(monkeypatch):
    """Return a function that offers an entry in a given interval, and tells whether it was stored."""
    monkeypatch.setattr(tuning, "MAX_CORPUS_SIZE", ENTRY_SIZE)

    def offer_entry(state, interval, feature, *, is_record=False):
        now = interval * tuning.CORPUS_GENERATION_INTERVAL_S
        monkeypatch.setattr(corpus, "time", SimpleNamespace(time=lambda: now))
        entry = CorpusEntry(bytes(ENTRY_SIZE), (feature,), b"record" if is_record else None)
        new_records = list(corpus.create_corpus_records(state, CAMPAIGN, [entry]))
        for record in new_records:
            apply_record(state, (0, 0), record)
        return bool(new_records)

    return offer_entry


def test_full_corpus_gets_room_once_in_each_interval(add_entry):
    state = CoordinatorState()
    assert [add_entry(state, 1, feature) for feature in (1, 2, 3)] == [True, True, False]
    assert [add_entry(state, 1, feature, is_record=True) for feature in (4, 5)] == [True, False]
    assert add_entry(state, 2, 3)
    # The record with feature 4 is too large to be kept.
    assert state.feeds[state.get_corpus_feed(CAMPAIGN)].features == {1, 2, 3}


def test_next_generation_starts_with_the_best_entries_and_the_features_of_the_others(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_CORPUS_SIZE", 100 * ENTRY_SIZE)
    monkeypatch.setattr(corpus, "time", SimpleNamespace(time=lambda: 0))
    state, record = CoordinatorState(), CorpusEntry(b"", (1000,), b"record")
    scenarios = [CorpusEntry(bytes(ENTRY_SIZE), (feature,)) for feature in range(102)]
    for index, entry in enumerate([record, *scenarios[:100]]):
        apply_record(state, (0, index), records.CorpusExtended(CAMPAIGN.get_corpus_name(), entry))
    added = list(corpus.create_corpus_records(state, CAMPAIGN, [scenarios[0], scenarios[100]]))
    assert [item.entry for item in added] == [CorpusEntry(b"", tuple(range(88))), record, *scenarios[88:101]]
    # A result that arrives before those records are saved does not repeat them.
    assert len(list(corpus.create_corpus_records(state, CAMPAIGN, [scenarios[101]]))) == 1
    for index, item in enumerate(added):
        apply_record(state, (1, index), item)
    assert state.count_features(CAMPAIGN) == 102
    assert state.feeds[state.get_corpus_feed(CAMPAIGN)].size < tuning.MAX_CORPUS_SIZE // 2
    assert not list(corpus.create_corpus_records(state, CAMPAIGN, scenarios[:101]))


def test_old_generations_are_freed(add_entry):
    state = CoordinatorState()
    for interval in range(5):
        add_entry(state, interval, interval)
    assert [bool(feed.tails or feed.blocks) for feed in state.feeds.values()] == [
        False,
        False,
        False,
        True,
        True,
    ]


def test_unit_gets_its_corpus_from_storage_after_that_generation_was_freed(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_CORPUS_SIZE", 1)
    monkeypatch.setattr(tuning, "FEED_BLOCK_LENGTH", 2)
    cluster.start_campaign()
    snapshots = []
    for interval in range(4):
        now = interval * tuning.CORPUS_GENERATION_INTERVAL_S
        monkeypatch.setattr(corpus, "time", SimpleNamespace(time=lambda now=now: now))
        snapshots.append((unit := worker.take_task(tasks.ExploreTask)).corpus)
        if interval == 1:
            unfinished = worker.take_task(tasks.ExploreTask)
        entries = tuple(CorpusEntry(b"%d" % interval, (feature,)) for feature in range(5))
        worker.submit_outcome(unit, tasks.Explored(ExploreResult(Statistics(), entries)))
    for start in (0, 1, 3):
        body = msgspec.json.encode(
            tasks.FeedRequest(
                snapshots[1], dict.fromkeys(snapshots[1].lengths, start), unfinished.build_set, unfinished.id
            )
        )
        reply = cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/feeds", body)
        [blocks] = msgspec.json.decode(reply, type=tasks.FeedPage).values()
        items = [item for block in blocks for item in decompress_items(block)]
        assert items == [msgspec.msgpack.encode(CorpusEntry(b"0", (feature,))) for feature in range(start, 5)]


def extend_corpus(state: CoordinatorState, count: int) -> list[records.CorpusExtended]:
    """Like real entries, these compress to a tenth."""
    generator = Random(0)
    entries = (CorpusEntry(generator.randbytes(800).ljust(8000), (index,)) for index in range(count))
    added = [records.CorpusExtended("corpus", entry) for entry in entries]
    for index, record in enumerate(added):
        apply_record(state, (1, index), record)
    return added


def test_coordinator_holds_a_corpus_in_a_fraction_of_its_size():
    state = CoordinatorState()
    tracemalloc.start()
    try:
        extend_corpus(state, 2000)
        size = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert size < state.feeds["corpus"].size / 5


def test_packed_indexes_take_about_one_byte_each():
    generator, packed, expected = Random(0), PackedIndexes(), [1 << 40]
    for _ in range(20_000):
        packed.append_index(expected[-1])
        expected.append(expected[-1] + generator.randint(1, 30))
    assert list(map(packed.get_index, range(len(packed)))) == expected[:-1]
    assert len(msgspec.msgpack.encode(packed)) < 1.3 * len(packed)


@pytest.mark.parametrize("is_evicted", [False, True])
def test_concurrent_readers_get_any_range_and_share_the_reads_of_storage(is_evicted):
    state, requests = CoordinatorState(), []
    added = extend_corpus(state, 2 * tuning.FEED_BLOCK_LENGTH + 9)
    for name in ("corpus/1", "corpus/2") * is_evicted:
        apply_record(state, (2, 0), records.CorpusExtended(name, added[0].entry))

    async def read_envelopes(positions):
        requests.append(positions)
        if len(requests) == 1:
            raise UnavailableError("the first read fails")
        return [Envelope(1, {}, added[index]) for _, index in positions]

    async def check_range(server, start, end):
        page = await server.read_page(tasks.FeedRequest(tasks.FeedSnapshot("corpus", {1: end}), {1: start}))
        items = [item for block in page[1] for item in decompress_items(block)]
        assert items == [msgspec.msgpack.encode(record.entry) for record in added[start:end]]

    async def check_ranges():
        server = FeedServer(SimpleNamespace(read_envelopes=read_envelopes), state)
        await asyncio.gather(check_range(server, 0, 1), return_exceptions=True)
        ranges = [(start, end) for end in range(1, len(added) + 1, 17) for start in range(0, end, 16)]
        await asyncio.gather(*(check_range(server, *item) for item in ranges))

    asyncio.run(check_ranges())
    assert len(requests) == 4 * is_evicted
