"""The hits of an old frequent bug stop adding to the reruns of every later release."""

import pytest
from test_regression_set import Releases, create_outcome

from forkhunt.cluster import records
from forkhunt.cluster.coordinator import tuning

KEPT_COUNT, SAMPLE_COUNT = 200, 10


@pytest.fixture(autouse=True)
def small_bounds(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_KEPT_HITS", KEPT_COUNT)
    monkeypatch.setattr(tuning, "MAX_HITS_PER_CLASS", 50)
    monkeypatch.setattr(tuning, "MIN_RERUN_HITS_PER_SEGMENT", SAMPLE_COUNT)


def retire_campaign(releases: Releases, campaign: str) -> None:
    releases.save_record(records.CampaignRetired(campaign, 0, "admin", 0.0))


def test_reruns_grow_only_by_a_sample_for_each_retired_frequent_bug():
    releases, rerun_counts = Releases(), []
    for index in range(4):
        candidate = releases.search_release(2 * index, create_outcome(**{f"class{index}": 300}))
        verdict = releases.waive_omission(releases.verify_release(2 * index + 1))
        assert verdict.verdict == "clean"
        releases.rerun_scenarios.clear()
        retire_campaign(releases, candidate)
        build_set = releases.state.campaigns[verdict.campaign].build_set
        rerun_counts.append(releases.state.builds[build_set].rerun_scenario_count)
    assert max(rerun_counts) <= KEPT_COUNT + 4 * (SAMPLE_COUNT + 2)


def test_verdict_counts_the_skipped_hits_and_the_sample_still_blocks():
    releases = Releases()
    candidate = releases.search_release(0, create_outcome(a=300))
    first = releases.waive_omission(releases.verify_release(1))
    kept_count = releases.count_classes()["a"]
    retire_campaign(releases, candidate)
    second = releases.verify_release(2)
    rerun_count = releases.count_classes()["a"]
    assert second.verdict == "clean" and 0 < rerun_count <= SAMPLE_COUNT
    assert second.dropped_hit_count - first.dropped_hit_count == kept_count - rerun_count
    releases.hits[b"a-0"] = "rare"
    assert releases.verify_release(3).verdict == "blocked"


@pytest.mark.parametrize("missing", ["omission", "waiver", "retirement", "clean release", "later release"])
def test_every_hit_is_rerun_unless_all_conditions_hold(missing):
    releases = Releases()
    earlier = releases.verify_release(0).campaign
    candidate = releases.search_release(1, create_outcome(a=150 if missing == "omission" else 300))
    if missing in ("clean release", "later release"):
        assert releases.waive_omission(releases.get_status(earlier).verdict).verdict == "clean"
    if missing == "clean release":
        releases.hits[b"a-100"] = "other"
        assert releases.verify_release(2).verdict == "blocked"
    elif missing != "later release":
        verdict = releases.verify_release(2)
        if missing == "retirement":
            releases.waive_omission(verdict)
    if missing != "retirement":
        retire_campaign(releases, candidate)
    releases.hits = {b"a-140": "rare"}
    assert releases.verify_release(3).verdict == "blocked"
