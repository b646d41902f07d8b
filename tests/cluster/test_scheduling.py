"""Which worker gets which task, and with which inputs."""

import time
from collections import Counter

import fake_engine
import msgspec
import pytest
from cluster_harness import ScriptedWorker

from forkhunt.cluster import tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.policy import SchedulingPolicy
from forkhunt.cluster.coordinator.scheduling.scheduler import Scheduler
from forkhunt.cluster.worker.executor import JobRunner
from forkhunt.cluster.worker.jobs import FeedUpdate, Job
from forkhunt.model.work import (
    Analysis,
    CorpusEntry,
    DuplicateHits,
    ExploreResult,
    SearchOptions,
    Statistics,
)

pytestmark = pytest.mark.slow


def test_one_analysis_of_a_split_runs_first_and_a_backlog_stops_exploration(cluster, worker):
    cluster.start_campaign()
    worker.complete_unit(worker.take_task(tasks.ExploreTask), *"abcdefghi")
    assert Counter(map(tasks.get_kind, worker.poll_tasks(4))) == {"analyze": 1}


def test_large_fleet_stops_early_without_a_finding_and_then_clears_its_backlog_at_once(cluster, worker):
    cluster.start_campaign()
    worker.complete_unit(worker.take_task(tasks.ExploreTask), *map(str, range(400)))
    first, *others = worker.poll_tasks(800)
    assert Counter(map(tasks.get_kind, others)) == {"analyze": tuning.MAX_FIRST_ANALYSES - 1}
    worker.complete_analysis(first, "0")
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    assert Counter(map(tasks.get_kind, worker.poll_tasks(190))) == {"analyze": 190}


def test_large_fleet_searches_again_while_its_first_cause_is_confirmed(cluster, worker):
    cluster.start_campaign()
    worker.complete_unit(worker.take_task(tasks.ExploreTask), *map(str, range(400)))
    worker.complete_analysis(worker.poll_tasks(800)[0], "0")
    assert "explore" in map(tasks.get_kind, worker.poll_tasks(800))


def test_rare_split_is_analyzed_beside_a_frequent_one_and_no_candidate_is_dropped(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=4)
    frequent = [fake_engine.create_reproduction(b"%d" % index, "frequent") for index in range(50)]
    rare = msgspec.structs.replace(frequent[0], clients=(("alpha",), ("alpha", "beta")))
    result = ExploreResult(fake_engine.create_statistics(4), candidates=(*frequent, rare))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    first = worker.poll_tasks(800)
    assert sorted(Counter(task.split for task in first).values()) == [1, tuning.MAX_FIRST_ANALYSES]
    assert cluster.admin.get_campaign(campaign).task_counts == {"analyze": 51}


@pytest.mark.parametrize("executor_count", [8, 1])
def test_first_wave_of_candidates_does_not_grow_with_the_fleet(cluster, worker, monkeypatch, executor_count):
    """Each part ends with two candidates, although a cause is known. Only one analysis ends."""
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", 4000 // executor_count)
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)
    campaign = cluster.start_campaign(scenario_limit=None)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(3):
        for unit in worker.poll_tasks(4000):
            if isinstance(unit, tasks.ExploreTask):
                worker.complete_unit(unit, *map(str, range(2 * unit.part_count)))
    assert cluster.admin.get_campaign(campaign).task_counts["analyze"] < 500


def test_closed_campaign_analyzes_its_last_candidates_on_all_executors(cluster, worker):
    campaign = cluster.start_campaign()
    worker.complete_unit(worker.take_task(tasks.ExploreTask), *"abcdefghi")
    worker.submit_outcome(
        worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(Analysis(fake_engine.create_cause("a")))
    )
    cluster.admin.stop_campaign(campaign)
    assert Counter(map(tasks.get_kind, worker.poll_tasks(8))) == {"analyze": 8}


def test_second_scheduler_repeats_a_unit_of_the_first_only_once_it_is_overdue(cluster, worker, monkeypatch):
    monkeypatch.setattr(SchedulingPolicy, "_can_take_over", lambda *_: True)
    cluster.start_campaign(scenario_limit=None)
    unit = worker.take_task(tasks.ExploreTask)
    visitor = ScriptedWorker(cluster, "other/1", "coordinator-1")
    assert visitor.take_task(tasks.ExploreTask) != unit
    monkeypatch.setattr(tuning, "OVERDUE_UNIT_FACTOR", 0)
    assert visitor.take_task(tasks.ExploreTask) == unit


def test_new_campaigns_do_not_starve_an_earlier_one(cluster, worker):
    first = cluster.start_campaign(scenario_limit=None)
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    cluster.start_campaign(scenario_limit=1, seed=1)
    assert worker.take_task(tasks.ExploreTask).campaign == first


def test_scenario_limit_is_divided_by_the_campaigns_share_of_the_executors(cluster, worker):
    for seed in range(2):
        cluster.start_campaign(scenario_limit=10, seed=seed)
    assert [unit.scenario_limit for unit in worker.poll_tasks(2)] == [10, 10]


def test_units_are_issued_and_recorded_without_a_scan_of_all_campaigns(cluster, worker, monkeypatch):
    scans, states, serve_poll = [], [], Scheduler.serve_poll

    class ScanCountingDict(dict):
        def values(self):
            scans.append(len(self))
            return super().values()

    def record_state(self, poll):
        states.append(self._state)
        return serve_poll(self, poll)

    monkeypatch.setattr(Scheduler, "serve_poll", record_state)
    worker.run_clean_campaign()
    cluster.start_campaign(seed=1)
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    states[0].campaigns = ScanCountingDict(states[0].campaigns)
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    assert scans == []


def test_a_thousand_executors_search_in_the_third_round(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", 1000)
    cluster.start_campaign(scenario_limit=None)
    for expected_count in (64, 256):
        units = worker.poll_tasks(1000)
        assert len(units) == expected_count
        for unit in units:
            worker.complete_unit(unit)
    assert len(worker.poll_tasks(1000)) == 1000


def test_confirmation_avoids_the_machine_that_found_the_divergence(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MIN_POLL_INTERVAL_S", 0.1)
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)
    cluster.start_campaign(scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    neighbor, remote = ScriptedWorker(cluster, "machine/2"), ScriptedWorker(cluster, "remote/1")
    remote.poll_tasks(0)
    assert worker.poll_tasks() == neighbor.poll_tasks() == []
    assert [tasks.get_kind(task) for task in remote.poll_tasks(2)] == ["confirm", "confirm"]


def test_new_builds_are_rechecked_first_and_inherit_the_corpus_but_no_cause(cluster, worker):
    first = worker.save_finding("bug")
    cluster.admin.submit_scenarios(first, [b"scenario"])
    corpus = (CorpusEntry(b"a", (1, 2)), CorpusEntry(b"covered", (2,)), CorpusEntry(b"b", (2, 3)))
    worker.submit_outcome(
        worker.take_task(tasks.ScenarioTask), tasks.Explored(ExploreResult(Statistics(), corpus))
    )

    cluster.start_campaign()
    [recheck] = worker.poll_tasks(2)
    worker.submit_outcome(recheck, tasks.Rechecked(fake_engine.create_fix()))
    unit = worker.take_task(tasks.ExploreTask)
    assert (sum(unit.corpus.lengths.values()), unit.known.lengths) == (2, {})


def test_unit_gets_exactly_its_snapshots_without_retracted_causes(tmp_path, monkeypatch):
    requests = []
    monkeypatch.setattr(fake_engine.FakeEngine, "explore", lambda _, request: requests.append(request))
    builds = fake_engine.write_builds(tmp_path, fake_engine.Behavior())
    runner = JobRunner(fake_engine.FACTORY)

    def run_unit(corpus_lengths, corpus_items, known_items):
        corpus, known = tasks.FeedSnapshot("corpus", corpus_lengths), tasks.FeedSnapshot("known", {1: 4})
        task = tasks.ExploreTask(
            id="",
            build_set="",
            campaign="",
            seed=0,
            first_part=len(requests),
            part_count=1,
            event_budget=1,
            scenario_limit=None,
            options=SearchOptions(),
            corpus=corpus,
            known=known,
        )
        updates = [
            FeedUpdate(snapshot, {key: [*map(msgspec.msgpack.encode, part)] for key, part in items.items()})
            for snapshot, items in ((corpus, corpus_items), (known, known_items))
        ]
        runner.run_job(Job(task, "fake", builds, [], 0, *updates))
        return requests[-1]

    a, b, c = (CorpusEntry(name, ()) for name in (b"a", b"b", b"c"))
    real, flaky = fake_engine.create_cause("real"), fake_engine.create_cause("flaky")
    known = [tasks.KnownCause(*item) for item in (("1", real), ("2", flaky), ("3", real), ("2", None))]
    first = run_unit({9: 1, 5: 2}, {9: [c], 5: [a, b]}, {1: known})
    older = run_unit({5: 1}, {}, {})
    assert (first.corpus, older.corpus) == ((a, b, c), (a,))
    assert first.known == older.known == (real,)
    assert first.seed != older.seed


def test_duration_starts_when_the_first_unit_completes(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=None, duration_s=1e-6)
    unit = worker.take_task(tasks.ExploreTask)
    for _ in range(3):
        worker.poll_tasks(0)
    status = cluster.admin.get_campaign(campaign)
    assert (status.elapsed_s, status.close_reason) == (0, None)

    worker.complete_unit(unit)
    worker.poll_tasks(0)
    assert cluster.admin.get_campaign(campaign).close_reason == "duration"


def exceed_duration_in_analysis(cluster, worker):
    """Return a campaign, and the running analysis whose uncounted CPU time covers its duration."""
    campaign = cluster.start_campaign(duration_s=0.01)
    candidates = (fake_engine.create_reproduction(b"hit", "bug"),)
    outcome = tasks.Explored(ExploreResult(Statistics(), candidates=candidates))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome, work_seconds=0.0)
    analysis = worker.take_task(tasks.AnalyzeTask)
    time.sleep(0.01)
    worker.unreported_cpu_seconds = 1.0
    return campaign, analysis


def test_no_unit_is_issued_once_running_tasks_cover_the_duration(cluster, worker):
    campaign, analysis = exceed_duration_in_analysis(cluster, worker)
    assert worker.poll_tasks() == []
    assert cluster.admin.get_campaign(campaign).close_reason is None
    worker.complete_analysis(analysis, "bug")
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    worker.poll_tasks(0)
    assert cluster.admin.get_campaign(campaign).close_reason == "duration"


def test_search_continues_if_the_tasks_that_covered_the_duration_fail(cluster, worker):
    _, analysis = exceed_duration_in_analysis(cluster, worker)
    assert worker.poll_tasks() == []
    worker.submit_outcome(analysis, tasks.Failed("the executor exited"))
    worker.unreported_cpu_seconds = 0.0
    assert list(map(tasks.get_kind, worker.poll_tasks(2))) == ["analyze", "explore"]


def test_running_task_of_other_builds_does_not_stop_the_search(cluster, worker):
    other = cluster.start_campaign(fake_engine.Behavior(salt=1))
    worker.take_task(tasks.ExploreTask)
    cluster.admin.stop_campaign(other)
    cluster.start_campaign(duration_s=1e-6)
    outcome = tasks.Explored(ExploreResult(Statistics()))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome, work_seconds=0.0)
    worker.unreported_cpu_seconds = 1.0
    assert list(map(tasks.get_kind, worker.poll_tasks())) == ["explore"]


def test_unit_of_a_closed_campaign_adds_its_candidates_and_samples(cluster, worker):
    campaign = cluster.start_campaign()
    unit = worker.take_task(tasks.ExploreTask)
    cluster.admin.stop_campaign(campaign)
    candidate, sample = (fake_engine.create_reproduction(name, "bug") for name in (b"candidate", b"sample"))
    duplicate = DuplicateHits("bug", 1, sample, hit_class="class")
    worker.submit_outcome(unit, tasks.Explored(ExploreResult(Statistics(), (), (candidate,), (duplicate,))))
    assert cluster.admin.get_campaign(campaign).task_counts == {"analyze": 2}


def test_elapsed_time_advances_while_no_unit_is_issued(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=None, duration_s=3600)
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    assert cluster.connect_client(worker.coordinator).get_campaign(campaign).elapsed_s > 0
