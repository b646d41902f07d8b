"""A full corpus is followed by a new generation, at a bounded rate and in bounded memory."""

from types import SimpleNamespace

import msgspec
import pytest

from forkhunt.cluster.api import BuildSet, CampaignSpec
from forkhunt.cluster.coordinator import corpus, tuning
from forkhunt.cluster.coordinator.reducer import apply_record
from forkhunt.cluster.coordinator.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.tasks import ExploreTask
from forkhunt.model.work import CorpusEntry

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


def test_old_generations_are_freed_unless_a_unit_needs_them(add_entry):
    builds = BuildState("builds", BUILD_SET, "key")
    state, snapshots = CoordinatorState(builds={"builds": builds}), []
    for interval in range(5):
        add_entry(state, interval, 1)
        snapshots.append(state.get_snapshot(state.get_corpus_feed(CAMPAIGN)))
        fields = dict.fromkeys(ExploreTask.__struct_fields__) | {"id": "unit", "corpus": snapshots[0]}
        builds.add_task(ExploreTask(**fields))
    items = [state.feeds[snapshot.feed].items[0][0] for snapshot in snapshots]
    is_kept = [bool(msgspec.msgpack.decode(item, type=CorpusEntry).scenario) for item in items]
    assert is_kept == [True, False, False, True, True]
