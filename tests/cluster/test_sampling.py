"""Which duplicates the coordinator sends to a full analysis."""

import fake_engine
import pytest

from forkhunt.cluster import tasks
from forkhunt.cluster.api import BuildSet
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.sampling import HitSampler
from forkhunt.cluster.coordinator.state.state import BuildState
from forkhunt.model.work import Analysis, DuplicateHits, ExploreResult, Statistics

OVERLOAD = {"analyze": 50.0, "explore": 50.0}
OVER_SHARE = {"analyze": 15.0, "explore": 85.0}
WITHIN_SHARE = {"analyze": 1.0, "explore": 99.0}


def create_duplicate(hit_class, atom_count=9, **fields):
    sample = fake_engine.create_reproduction(hit_class.encode(), "bug", atom_count)
    return DuplicateHits("bug", 1, sample, hit_class=hit_class, **fields)


def create_sampler(*duplicates, **duplicate_counts):
    builds = BuildState("builds", BuildSet("fake", 1, {}), "", cpu_seconds=OVER_SHARE)
    builds.consecutive_duplicate_counts = duplicate_counts
    sampler = HitSampler()
    for duplicate in duplicates:
        sampler.offer_sample(builds, duplicate, "worker")
    return sampler, builds


def test_hit_of_a_familiar_class_waits_until_analysis_is_within_its_share():
    duplicates = create_duplicate("familiar"), create_duplicate("rare")
    sampler, builds = create_sampler(*duplicates, familiar=tuning.MIN_SAMPLES_PER_CLASS)
    assert [sample.hit_class for sample in sampler.take_samples(builds)] == ["rare"]
    assert sampler.take_samples(builds) == []
    builds.cpu_seconds = WITHIN_SHARE
    assert [sample.hit_class for sample in sampler.take_samples(builds)] == ["familiar"]


def test_daemon_hits_wait_for_the_budget_and_the_most_distant_come_first():
    distances = {"close": 4, "near": 12, "far": 50, "tried": 50}
    duplicates = (create_duplicate(name, distance=distance) for name, distance in distances.items())
    sampler, builds = create_sampler(*duplicates, tried=8)
    taken = []
    for triage_seconds in (70, 45, 15):
        builds.cpu_seconds = {"analyze": triage_seconds, "explore": 100 - triage_seconds}
        taken.append([sample.hit_class for sample in sampler.take_samples(builds)])
    assert taken == [[], ["far"], ["near", "tried"]]
    assert [sample.hit_class for sample in sampler.take_samples(builds)] == ["close"]


def test_samples_leave_the_search_most_of_the_cpu():
    sampler, builds = create_sampler(create_duplicate("analyzed"), create_duplicate("new"), analyzed=1)
    builds.cpu_seconds = OVERLOAD
    assert [sample.hit_class for sample in sampler.take_samples(builds)] == ["new"]
    builds.cpu_seconds = OVER_SHARE
    assert [sample.hit_class for sample in sampler.take_samples(builds)] == ["analyzed"]


@pytest.mark.parametrize(
    ("atom_count", "failed_count", "is_unexplained", "expected_count"),
    [
        (9, 1, True, 1),
        (9, tuning.MIN_SAMPLES_PER_CLASS, True, 0),
        (tuning.MAX_OVERLOAD_SAMPLE_COST, 0, True, 1),
        (tuning.MAX_OVERLOAD_SAMPLE_COST, 1, True, 0),
        (tuning.MAX_OVERLOAD_SAMPLE_COST, 0, False, 0),
    ],
)
def test_overloaded_triage_prefers_hits_that_are_small_or_fit_no_cause(
    atom_count, failed_count, is_unexplained, expected_count
):
    duplicate = create_duplicate("analyzed", atom_count, is_unexplained=is_unexplained)
    sampler, builds = create_sampler(duplicate, analyzed=failed_count)
    builds.cpu_seconds = OVERLOAD
    assert len(sampler.take_samples(builds)) == expected_count


def test_samples_of_endless_classes_wait_for_the_search_and_none_is_dropped(monkeypatch):
    monkeypatch.setattr(tuning, "MIN_OVERLOAD_SAMPLE_COUNT", 0)
    duplicates = [create_duplicate(str(index), is_unexplained=index >= 90) for index in range(100)]
    sampler, builds = create_sampler(*duplicates)

    def take_all(analysis_seconds, search_seconds):
        builds.cpu_seconds = {"analyze": analysis_seconds, "explore": search_seconds}
        rounds = (sampler.take_samples(builds) for _ in range(100))
        return [int(sample.hit_class) for samples in rounds for sample in samples]

    first = take_all(100, 100)
    assert (sorted(first[:10]), len(first) < 30) == (list(range(90, 100)), True)
    second = take_all(400, 400)
    assert 0 < len(second) < 30
    assert sorted(first + second + take_all(400, 10_000)) == list(range(100))


def test_costly_hit_waits_after_one_analysis_of_its_class():
    duplicates = (create_duplicate(name, 10 * tuning.CHEAP_SAMPLE_COST) for name in ("analyzed", "new"))
    sampler, builds = create_sampler(*duplicates, analyzed=1)
    assert [sample.hit_class for sample in sampler.take_samples(builds)] == ["new"]


def test_cheapest_hit_of_a_class_is_first():
    sampler, builds = create_sampler(*(create_duplicate("class", count) for count in (9, 2, 5)))
    assert [sample.reproduction.atom_count for sample in sampler.take_samples(builds)] == [2]


def test_analyses_grow_slower_than_hits():
    sampler, builds = create_sampler(ambiguous=0, bug=0)
    builds.cpu_seconds, counts = WITHIN_SHARE, builds.consecutive_duplicate_counts
    for _ in range(10_000):
        for hit_class in counts:
            sampler.offer_sample(builds, create_duplicate(hit_class), "worker")
        for sample in sampler.take_samples(builds):
            counts[sample.hit_class] += 1
    assert 0 < 10 * counts["bug"] < counts["ambiguous"] < 500


def test_sampled_duplicate_gets_its_own_finding(cluster, worker):
    campaign = worker.run_clean_campaign()
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    result = ExploreResult(Statistics(), duplicates=(create_duplicate("class"),))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Explored(result))
    minimized = fake_engine.create_reproduction(b"minimized", "rare", 2)
    recorded = fake_engine.create_reproduction(b"recorded", "rare")
    analysis = Analysis(fake_engine.create_cause("rare"), minimized, original=recorded)
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(analysis))
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    (finding,) = cluster.admin.list_findings(campaign)
    assert (finding.signature, finding.hit_count) == ("rare", 1)
    assert cluster.admin.get_finding(finding.id, None).original == recorded


def test_sample_of_the_search_that_waited_for_a_rerun_is_still_of_the_search(cluster, worker, monkeypatch):
    """What the analysis of a rerun's hit sees is not kept for other builds."""
    first = worker.run_clean_campaign()
    cluster.start_campaign(fake_engine.Behavior(salt=1), scenario_limit=4)
    result = ExploreResult(fake_engine.create_statistics(4), duplicates=(create_duplicate("class"),))
    with monkeypatch.context() as patch:
        patch.setattr(tuning, "MAX_SAMPLES_PER_UNIT", 0)
        worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    cluster.admin.submit_scenarios(first, [b"scenario"])
    for task in worker.poll_tasks(2):
        worker.submit_outcome(task, tasks.Explored(ExploreResult(Statistics())))
    assert worker.take_task(tasks.AnalyzeTask).rerun_of is None
