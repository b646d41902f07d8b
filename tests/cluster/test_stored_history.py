"""Scheduling, the gate and the metrics cost what the active work costs, whatever the stored build sets."""

import random
import sys
from collections import Counter
from functools import partial

import fake_engine
import pytest

from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.batches import create_hit_batches
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http import monitoring
from forkhunt.cluster.coordinator.scheduling import policy
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.seeds import IntervalSet
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.model.work import Analysis, Confirmation, ExploreResult, Statistics

pytestmark = pytest.mark.slow


SMALL_COUNT = 2 * tuning.MAX_OLD_VISITS
LARGE_COUNT = 2000
WORKER = "machine/0"


@pytest.fixture(autouse=True)
def keep_all_releases_active(monkeypatch):
    """A burst of campaigns, or of revivals, leaves that many active."""
    monkeypatch.setattr(tuning, "MAX_LATER_RELEASES", 2 * LARGE_COUNT)


def create_spec(release: int, **options) -> api.CampaignSpec:
    digests = {"alpha": f"{release:064x}", "beta": "f" * 64}
    builds = {name: api.BuildReference(digest, "wasm") for name, digest in digests.items()}
    return api.CampaignSpec(api.BuildSet("fake", 1, builds), **{"scenario_limit": 4, **options})


def run_task(assignment, bug=None, hit_count=0):
    """A unit finds `bug`, if given, and keeps `hit_count` scenarios. No check finds anything."""
    match task := assignment.task:
        case tasks.ExploreTask():
            candidates = (fake_engine.create_reproduction(bug.encode(), bug),) if bug else ()
            result = ExploreResult(fake_engine.create_statistics(4), candidates=candidates)
            batches = create_hit_batches(f"{task.id} {index}".encode() for index in range(hit_count))
            return tasks.Explored(result, hit_batches=batches), 3.0
        case tasks.AnalyzeTask():
            minimized = fake_engine.create_reproduction(b"minimized", bug, 2)
            return tasks.Analyzed(Analysis(fake_engine.create_cause(bug), minimized)), 1.0
        case tasks.ConfirmTask():
            return tasks.Confirmed(
                (Confirmation(task.replay_count, task.replay_count),) * len(task.forms)
            ), 1.0
        case tasks.RecheckTask():
            return tasks.Rechecked(fake_engine.create_fix()), 3.0
    return tasks.Explored(ExploreResult(Statistics())), 1.0


def create_history(release_count: int) -> MemoryCluster:
    """The first release has a finding and a hit. All later ones have checked both, and are `clean`."""
    cluster = MemoryCluster()
    for release in range(release_count):
        campaign = cluster.start_campaign(create_spec(release))
        cluster.run_until_idle(partial(run_task, bug="first", hit_count=1) if release == 0 else run_task)
    status = cluster.get_status(campaign)
    assert (status.verdict.verdict, status.is_settled) == ("clean", True)
    return cluster


def count_lines(function) -> int:
    """Return the number of Python lines that `function` executes."""
    line_count = 0

    def trace_frame(frame, event, argument):
        nonlocal line_count
        line_count += event == "line"
        return trace_frame

    previous = sys.gettrace()
    sys.settrace(trace_frame)
    try:
        function()
    finally:
        sys.settrace(previous)
    return line_count


def measure_costs(release_count: int) -> dict[str, int]:
    cluster, costs = create_history(release_count), {}

    def run_campaign():
        campaign = cluster.start_campaign(create_spec(release_count))
        cluster.run_until_idle(run_task)
        assert cluster.get_status(campaign).verdict.verdict == "clean"

    def read_metrics():
        return [cluster.get_status(key) for key in monitoring.select_exported_campaigns(cluster.state)]

    def run_round():
        for assignment in cluster.poll_tasks(WORKER, 64, 64):
            kinds[tasks.get_kind(assignment.task)] += 1
            cluster.submit_outcome(WORKER, assignment.task, *run_task(assignment, hit_count=1))

    costs["idle pass"] = count_lines(lambda: cluster.poll_tasks(WORKER, 64, 64))
    costs["metrics"] = count_lines(read_metrics)
    costs["campaign"] = count_lines(run_campaign)
    # From here on, every stored build set owes reruns.
    campaign, kinds = cluster.start_campaign(create_spec(release_count + 1, scenario_limit=None)), Counter()
    for _ in range(3):
        run_round()
    kinds.clear()
    costs["round with a backlog"] = count_lines(run_round)
    assert kinds["explore"] >= 48 and kinds["rerun"] >= 8
    costs["metrics with a backlog"] = count_lines(read_metrics)
    assert campaign in monitoring.select_exported_campaigns(cluster.state)
    return costs


def test_costs_do_not_grow_with_the_stored_build_sets():
    small, large = measure_costs(SMALL_COUNT), measure_costs(LARGE_COUNT)
    assert {name: cost for name, cost in large.items() if cost > 1.1 * small[name]} == {}, small


def test_new_evidence_is_checked_on_every_stored_build_set():
    cluster = create_history(SMALL_COUNT)
    blocked = cluster.start_campaign(create_spec(SMALL_COUNT))
    while cluster.get_status(blocked).verdict.verdict != "blocked":
        for assignment in cluster.poll_tasks(WORKER, 8, 8):
            cluster.submit_outcome(WORKER, assignment.task, *run_task(assignment, "second", 1))
    assert cluster.get_status(create_spec(1).get_id()).verdict.verdict == "incomplete"
    cluster.run_until_idle(run_task)
    verdicts = Counter(cluster.get_status(campaign).verdict.verdict for campaign in cluster.state.campaigns)
    assert verdicts == {"blocked": 2, "clean": SMALL_COUNT - 1}


def test_only_build_set_with_a_check_is_found_after_a_start_from_a_checkpoint():
    cluster = create_history(SMALL_COUNT)
    campaign = cluster.start_campaign(create_spec(SMALL_COUNT))
    [recheck] = (item.task for item in cluster.poll_tasks(WORKER, 1, 1))
    cluster.save_record(records.CampaignClosed(campaign, "stopped", 0.0))
    cluster.start_campaign(create_spec(1, seed=1))
    cluster.save_record(records.CampaignClosed(create_spec(1, seed=1).get_id(), "stopped", 0.0))
    restarted = MemoryCluster()
    restarted.state.replace_content(cluster.state)
    assert [item.task for item in restarted.poll_tasks(WORKER, 1, 1)] == [recheck]


def test_endless_checks_of_some_old_build_sets_do_not_starve_the_others():
    cluster = create_history(release_count := 3 * tuning.MAX_SERVED_OLD_BUILD_SETS)
    cluster.start_campaign(create_spec(release_count, scenario_limit=None))
    served_ids = set()
    for _ in range(2 * release_count):
        for assignment in cluster.poll_tasks(WORKER, 16, 16):
            served_ids.add(assignment.task.build_set)
            outcome, seconds = run_task(assignment, hit_count=tasks.MAX_BATCH_LENGTH)
            cluster.submit_outcome(WORKER, assignment.task, outcome, seconds)
    # The first is blocked, and no longer current.
    assert cluster.state.builds.keys() - served_ids == {create_spec(0).build_set.get_id()}


def count_open_scenarios(state: CoordinatorState, builds) -> int:
    """Use no index."""
    segments = state.regression_sets["fake"].segments.values()
    owed = (item for item in segments if item.origin != builds.id)
    # Blocked builds skip the hits of their findings.
    skipped_counts = (
        sum(map(len, builds.rerun_cursor.get(key, IntervalSet()).list_gaps(item.length)))
        for key, item in state.regression_sets["fake"].segments.items()
        if item.origin != builds.id and item.finding in builds.saved
    )
    return sum(item.length for item in owed) - builds.rerun_scenario_count - sum(skipped_counts)


@pytest.mark.parametrize("seed", range(10))
def test_index_misses_no_work_in_a_random_history(seed, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_SERVED_OLD_BUILD_SETS", 2)
    monkeypatch.setattr(tuning, "MAX_OLD_VISITS", 3)
    generator, cluster, held = random.Random(seed), MemoryCluster(), []
    state = cluster.state
    for step in range(400):
        if generator.random() < 0.05:
            cluster.start_campaign(create_spec(generator.randrange(12), seed=step))
        held += cluster.poll_tasks(WORKER, 8, max(0, 8 - len(held)))
        if held:
            assignment = held.pop(generator.randrange(len(held)))
            has_bug = not isinstance(assignment.task, tasks.ExploreTask) or generator.random() < 0.2
            outcome, seconds = run_task(assignment, "bug" * has_bug, generator.choice([0, 1, 40]))
            cluster.submit_outcome(WORKER, assignment.task, outcome, seconds)
        activity, current_keys = state.get_activity(), reruns.find_current_keys(state)
        for builds in state.builds.values():
            open_count = count_open_scenarios(state, builds)
            assert reruns.count_open_scenarios(state, builds) == open_count
            owes_reruns = open_count and not reruns.is_superseded(state, builds, current_keys)
            assert builds.id in activity.backlog or not (owes_reruns or builds.get_tasks(tasks.RecheckTask))
            assert (builds.id in activity.busy) == any(
                builds.get_tasks(item) for item in (tasks.ExploreTask, tasks.AnalyzeTask, tasks.ConfirmTask)
            )
    assert len(state.builds) > 5


def test_equal_events_give_equal_actions():
    assert create_history(20).log.records == create_history(20).log.records


def test_poll_without_a_task_is_answered_at_its_deadline_or_with_the_first_task():
    cluster = MemoryCluster()
    step = cluster.policy.step

    def run_pass(now):
        return step(policy.ReadStarted(), now) + step(policy.ReadFinished(), now)

    assert step(policy.PollArrived(poll := tasks.PollRequest(WORKER, 1, 1, [])), 10.0) == run_pass(10.0) == []
    assert cluster.policy.get_next_deadline() == 11.0
    assert run_pass(11.0) == [policy.Reply(poll, [], 1.0)]
    assert step(policy.PollArrived(poll), 11.0) == run_pass(11.0) == []
    cluster.start_campaign(create_spec(0))
    issue, reply = run_pass(11.5)
    assert ([issue.record.task], reply.no_task_s) == ([item.task for item in reply.assignments], 0.5)
    assert cluster.policy.get_next_deadline() is None


@pytest.mark.parametrize(("running_count", "max_elapsed_s"), [(0, 0), (1, 30)])
def test_frozen_executors_slow_the_clock_of_a_campaign(running_count, max_elapsed_s):
    """Their worker polls for 100 s, and renews their leases."""
    cluster = MemoryCluster()
    campaign = cluster.start_campaign(create_spec(0, scenario_limit=None, duration_s=50))
    [first] = cluster.poll_tasks(WORKER, 4, 1)
    cluster.submit_outcome(WORKER, first.task, run_task(first)[0], 0.0)
    frozen = cluster.poll_tasks(WORKER, 4, 4 - running_count)

    def run_seconds(count, free_count):
        for _ in range(count):
            assignments = cluster.poll_tasks(WORKER, 4, free_count)
            cluster.now += 1
            for assignment in assignments:
                cluster.submit_outcome(WORKER, assignment.task, run_task(assignment)[0], 1.0)

    run_seconds(100, running_count)
    assert cluster.state.campaigns[campaign].close_reason is None
    assert cluster.policy.clocks.get_elapsed_s(campaign) <= max_elapsed_s
    for assignment in frozen:
        cluster.submit_outcome(WORKER, assignment.task, run_task(assignment)[0], 1.0)
    run_seconds(51, 4)
    assert cluster.state.campaigns[campaign].close_reason == "duration"
