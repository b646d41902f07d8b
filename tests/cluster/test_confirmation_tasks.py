"""The replays of a long run are divided among more tasks, all of which must pass."""

from collections import Counter

import pytest
from cluster_harness import ScriptedWorker, ThreadCluster, wait_until
from fake_engine import Behavior, create_cause, create_reproduction, create_statistics
from msgspec import structs
from test_stored_history import WORKER, create_spec, run_task

from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import records, tasks
from forkhunt.cluster.api import BuildReference, BuildSet
from forkhunt.cluster.coordinator.state.findings import count_confirmations
from forkhunt.model.work import Analysis, Confirmation, ExploreResult

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("event_count", "task_count", "is_reproduced"),
    [(1000, 2, True), (4_000_000, 14, True), (4_000_000, 14, False), (10**9, 100, True)],
)
def test_finding_is_saved_after_all_100_replays(
    cluster: ThreadCluster, event_count: int, task_count: int, is_reproduced: bool
) -> None:
    campaign = cluster.start_campaign(Behavior(bugs={"bug": 1}), scenario_limit=4)
    worker = ScriptedWorker(cluster)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    minimized = structs.replace(create_reproduction(b"minimized", "bug", 2), event_count=event_count)
    analysis = tasks.Analyzed(Analysis(create_cause("bug"), minimized))
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), analysis)

    confirmations = wait_until(lambda: worker.poll_tasks(200))
    assert len(confirmations) == task_count
    assert sum(task.replay_count for task in confirmations) == 100
    assert all(len(task.forms) == 2 for task in confirmations)
    assert sum(task.avoided_workers == ("machine/1",) for task in confirmations) == 2
    *other_tasks, last_task = confirmations
    for task in other_tasks:
        worker.complete_confirmation(task)
    assert not cluster.list_finding_ids()
    result = Confirmation(last_task.replay_count, last_task.replay_count - (not is_reproduced))
    worker.submit_outcome(last_task, tasks.Confirmed((result, result)))
    assert len(cluster.list_finding_ids()) == is_reproduced
    assert "confirm" not in cluster.admin.get_campaign(campaign).task_counts


@pytest.mark.parametrize(
    ("runtime", "event_count", "expected_count"),
    [("wasm", 2500, 2), ("native", 2500, 5), ("native", 20_000, 40), ("native", 10**9, 100)],
)
def test_replays_of_a_daemon_are_spread_over_executors(runtime, event_count, expected_count):
    form = structs.replace(create_reproduction(b"minimized", "bug", 2), event_count=event_count)
    build_set = BuildSet("fake", 1, {"a": BuildReference("0" * 64, runtime)})
    assert count_confirmations([form], build_set) == expected_count


def start_long_confirmation(cluster):
    """Return a campaign without a limit, whose only finding has 100 tasks of replays."""
    campaign = cluster.start_campaign(create_spec(0, scenario_limit=None))
    form = structs.replace(create_reproduction(b"form", "bug", 2), event_count=10**9)
    found = tasks.Explored(ExploreResult(create_statistics(4), candidates=(form,)))
    for outcome in found, tasks.Analyzed(Analysis(create_cause("bug"), form)):
        [assignment] = cluster.poll_tasks(WORKER, 1, 1)
        cluster.submit_outcome(WORKER, assignment.task, outcome, 1.0)
    return campaign


def run_rounds(cluster, executor_count, round_count):
    """Return the number of tasks of each kind. Each takes 100 CPU seconds."""
    counts = Counter()
    for _ in range(round_count):
        for assignment in cluster.poll_tasks(WORKER, executor_count, executor_count):
            counts[tasks.get_kind(assignment.task)] += 1
            cluster.submit_outcome(WORKER, assignment.task, run_task(assignment, bug="bug")[0], 100.0)
    return counts


@pytest.mark.parametrize("executor_count", [1, 2, 5])
def test_long_replays_share_the_executors_with_the_search(executor_count):
    start_long_confirmation(cluster := MemoryCluster())
    counts = run_rounds(cluster, executor_count, 60 // executor_count)
    assert 20 <= counts["explore"] < counts["confirm"] <= 40


def test_replays_get_all_executors_once_the_search_has_ended():
    campaign = start_long_confirmation(cluster := MemoryCluster())
    run_rounds(cluster, 4, 5)
    cluster.save_record(records.CampaignClosed(campaign, "stopped", 0.0))
    assert run_rounds(cluster, 4, 5) == {"confirm": 20}
