"""A full corpus is followed by a new generation, at a bounded rate and in bounded memory."""

from types import SimpleNamespace

import msgspec
import pytest

from forkhunt.cluster import tasks
from forkhunt.cluster.api import BuildSet, CampaignSpec
from forkhunt.cluster.coordinator import corpus, tuning
from forkhunt.cluster.coordinator.reducer import apply_record
from forkhunt.cluster.coordinator.state import CampaignState, CoordinatorState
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


def test_full_corpus_starts_anew_once_in_each_interval(add_entry):
    state = CoordinatorState()
    assert [add_entry(state, 1, feature) for feature in (1, 2, 3)] == [True, True, False]
    assert [add_entry(state, 1, feature, is_record=True) for feature in (4, 5)] == [True, False]
    assert add_entry(state, 2, 1)
    assert state.count_features(CAMPAIGN) == 1


def test_old_generations_are_freed(add_entry):
    state = CoordinatorState()
    for interval in range(5):
        add_entry(state, interval, 1)
    assert [bool(feed.items) for feed in state.feeds.values()] == [False, False, False, True, True]


def test_unit_gets_its_corpus_from_storage_after_that_generation_was_freed(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_CORPUS_SIZE", 1)
    monkeypatch.setattr(tuning, "FEED_BLOCK_LENGTH", 2)
    cluster.start_campaign()
    snapshots = []
    for interval in range(4):
        now = interval * tuning.CORPUS_GENERATION_INTERVAL_S
        monkeypatch.setattr(corpus, "time", SimpleNamespace(time=lambda now=now: now))
        snapshots.append((unit := worker.take_task(tasks.ExploreTask)).corpus)
        entries = tuple(CorpusEntry(b"%d" % interval, (feature,)) for feature in range(5))
        worker.submit_outcome(unit, tasks.Explored(ExploreResult(Statistics(), entries)))
    for start in (0, 1, 3):
        body = msgspec.json.encode(
            tasks.FeedRequest(snapshots[1], dict.fromkeys(snapshots[1].lengths, start))
        )
        reply = cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/feeds", body)
        [blocks] = msgspec.json.decode(reply, type=tasks.FeedPage).values()
        items = [item for block in blocks for item in tasks.decompress_items(block)]
        assert items == [msgspec.msgpack.encode(CorpusEntry(b"0", (feature,))) for feature in range(start, 5)]
