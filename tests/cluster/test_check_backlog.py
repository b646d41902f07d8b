"""The rechecks and reruns that other builds keep adding do not postpone a verdict for ever."""

import fake_engine
import pytest
from cluster_harness import ScriptedWorker, ThreadCluster
from fake_engine import Behavior

from forkhunt.cluster import tasks
from forkhunt.cluster.batches import create_hit_batches
from forkhunt.cluster.coordinator import tuning
from forkhunt.model.work import DuplicateHits, ExploreResult, Statistics

pytestmark = pytest.mark.slow


PASSED = ExploreResult(fake_engine.create_statistics(1))
FIXED = tasks.Rechecked(fake_engine.create_fix())
TASK_CPU_S = 3.0


@pytest.fixture(autouse=True)
def keep_leases(monkeypatch):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)


def create_hits(task: tasks.Task, chunk_count: int) -> tasks.Explored:
    scenarios = (f"{task.id}-{index}".encode() for index in range(chunk_count * tasks.MAX_BATCH_LENGTH))
    return tasks.Explored(PASSED, hit_batches=create_hit_batches(scenarios))


def save_findings(cluster: ThreadCluster, worker: ScriptedWorker, hit_counts: dict[str, int]) -> None:
    """Settle a campaign with a finding for each bug in `hit_counts`, and that many further hits."""
    cluster.start_campaign(Behavior(bugs=hit_counts), scenario_limit=4)
    candidates = tuple(fake_engine.create_reproduction(bug.encode(), bug) for bug in hit_counts)
    duplicates = tuple(
        DuplicateHits(fake_engine.create_cause(bug).signature, count, candidate)
        for (bug, count), candidate in zip(hit_counts.items(), candidates, strict=True)
    )
    result = ExploreResult(fake_engine.create_statistics(4), candidates=candidates, duplicates=duplicates)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    for bug in hit_counts:
        worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), bug)
        for _ in range(tuning.MIN_CONFIRMATION_COUNT):
            worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))


def test_closed_campaign_becomes_clean_while_a_search_adds_more_reruns_than_an_equal_share_runs(
    cluster, worker
):
    campaign = cluster.start_campaign(scenario_limit=4)
    last_unit = worker.take_task(tasks.ExploreTask)
    cluster.start_campaign(Behavior(salt=1))
    source_unit = worker.take_task(tasks.ExploreTask)
    worker.submit_outcome(source_unit, create_hits(source_unit, 4))
    worker.complete_unit(last_unit)
    for salt in 2, 3:
        cluster.start_campaign(Behavior(salt=salt))
    build_sets = []
    while cluster.admin.get_verdict(campaign).verdict != "clean":
        assert len(build_sets) < 40
        [task] = worker.poll_tasks()
        build_sets.append(task.build_set)
        is_source = task.build_set == source_unit.build_set
        outcome = create_hits(task, 2) if is_source else tasks.Explored(PASSED)
        worker.submit_outcome(task, outcome, cpu_seconds=TASK_CPU_S)
    assert len(set(build_sets)) == 4


def test_oldest_builds_with_a_backlog_leave_half_of_the_fleet_to_the_others(cluster, worker):
    cluster.start_campaign(scenario_limit=4)
    last_unit = worker.take_task(tasks.ExploreTask)
    cluster.start_campaign(Behavior(salt=1))
    source_unit = worker.take_task(tasks.ExploreTask)
    worker.submit_outcome(source_unit, create_hits(source_unit, 20))
    worker.complete_unit(last_unit)
    for salt in 2, 3:
        cluster.start_campaign(Behavior(salt=salt))
    build_sets = [task.build_set for task in worker.poll_tasks(12)]
    assert sorted(map(build_sets.count, set(build_sets))) == [2, 2, 2, 6]
    assert build_sets.count(last_unit.build_set) == 6


def test_finding_with_the_most_hits_is_rechecked_first(cluster, worker):
    save_findings(cluster, worker, {"rare": 1, "frequent": 100, "occasional": 10})
    cluster.start_campaign()
    expected = [fake_engine.create_cause(bug) for bug in ("frequent", "occasional", "rare")]
    assert [worker.take_task(tasks.RecheckTask).cause for _ in expected] == expected


def test_rechecks_of_builds_that_a_confirmation_can_block_get_only_idle_executors(cluster, worker):
    save_findings(cluster, worker, {"kept": 100, "fixed": 1})
    cluster.start_campaign(Behavior(salt=1))
    reproduction = fake_engine.create_reproduction(b"kept", "kept")
    recheck = worker.take_task(tasks.RecheckTask)
    worker.submit_outcome(recheck, tasks.Rechecked(fake_engine.create_recurrence(reproduction)))
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.take_task(tasks.ConfirmTask)
    other = cluster.start_campaign(Behavior(salt=2))
    for task in worker.poll_tasks(2):
        worker.submit_outcome(task, FIXED)
    assert recheck.build_set not in {task.build_set for task in worker.poll_tasks(8)}
    cluster.admin.stop_campaign(other)
    assert worker.take_task(tasks.RecheckTask).build_set == recheck.build_set


def test_first_recheck_of_new_builds_runs_alone_in_a_busy_fleet(cluster, worker):
    save_findings(cluster, worker, {"frequent": 100, "occasional": 10, "rare": 1})
    searching = cluster.start_campaign()
    for task in worker.poll_tasks(3):
        worker.submit_outcome(task, FIXED)
    worker.pass_reruns(searching)
    cluster.start_campaign(Behavior(salt=1))
    [first] = [task for task in worker.poll_tasks(8) if isinstance(task, tasks.RecheckTask)]
    worker.submit_outcome(first, FIXED)
    assert list(map(tasks.get_kind, worker.poll_tasks(2))) == ["recheck"] * 2


def test_blocked_share_is_not_charged_for_the_time_before_builds_were_blocked(cluster, worker):
    cluster.start_campaign(Behavior(bugs={"bug": 1}))
    candidate = fake_engine.create_reproduction(b"scenario", "bug")
    outcome = tasks.Explored(ExploreResult(Statistics(), candidates=(candidate,)))
    worker.submit_outcome(unit := worker.take_task(tasks.ExploreTask), outcome, cpu_seconds=30.0)
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    cluster.start_campaign()
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), FIXED, cpu_seconds=10.0)
    assert worker.poll_tasks()[0].build_set == unit.build_set


@pytest.mark.parametrize(("search_cpu_s", "rerun_count"), [(3.0, 4), (600.0, 2)])
def test_builds_keep_their_share_if_new_hits_follow_their_settlement_at_once(
    cluster, worker, search_cpu_s, rerun_count
):
    """A reader that polls the gate can have missed that `clean`."""
    campaign = cluster.start_campaign(scenario_limit=4)
    last_unit = worker.take_task(tasks.ExploreTask)
    cluster.start_campaign(Behavior(salt=1))
    first, second = worker.take_task(tasks.ExploreTask), worker.take_task(tasks.ExploreTask)
    worker.submit_outcome(first, create_hits(first, 1))
    worker.complete_unit(last_unit)
    worker.pass_reruns(campaign)
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
    worker.submit_outcome(second, create_hits(second, 10), cpu_seconds=search_cpu_s)
    assert list(map(tasks.get_kind, worker.poll_tasks(8))).count("rerun") == rerun_count
