"""No campaign's work starves another's, or uses up its duration."""

from collections import Counter

import fake_engine
import pytest
from cluster_harness import ScriptedWorker, ThreadCluster, create_spec
from fake_engine import Behavior

from forkhunt.cluster import records, tasks
from forkhunt.cluster.batches import create_hit_batches
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.scheduling.shares import Shares
from forkhunt.cluster.coordinator.state.hints import Queue
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.model.finding import Report
from forkhunt.model.work import Analysis, DuplicateHits, ExploreResult, Statistics

pytestmark = pytest.mark.slow


PASSED = tasks.Explored(ExploreResult(fake_engine.create_statistics(1)))
OUTCOMES = {
    "analyze": tasks.Analyzed(Analysis(fake_engine.create_cause("bug"))),
    "recheck": tasks.Rechecked(fake_engine.create_fix()),
}


@pytest.fixture(autouse=True)
def keep_leases(monkeypatch):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)


def run_tasks(worker: ScriptedWorker, task_count: int, unit_work_s: float = 1.0) -> Counter[str]:
    """Run tasks on one executor, and count them by kind. Each takes three CPU seconds."""
    counts: Counter[str] = Counter()
    for _ in range(task_count):
        [task] = worker.poll_tasks()
        counts[kind := tasks.get_kind(task)] += 1
        work_seconds = unit_work_s if kind == "explore" else 1.0
        worker.submit_outcome(task, OUTCOMES.get(kind, PASSED), work_seconds, cpu_seconds=3.0)
    return counts


def get_elapsed_s(cluster: ThreadCluster, worker: ScriptedWorker, campaign: str) -> float:
    worker.poll_tasks(0)
    return cluster.connect_client(worker.coordinator).get_campaign(campaign).elapsed_s


def add_candidates(cluster: ThreadCluster, worker: ScriptedWorker) -> str:
    campaign = cluster.start_campaign(Behavior(salt=1), duration_s=3600)
    candidates = tuple(fake_engine.create_reproduction(b"%d" % index, "bug") for index in range(20))
    outcome = tasks.Explored(ExploreResult(Statistics(), candidates=candidates))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome, work_seconds=0.0)
    return campaign


def test_triage_of_other_builds_gets_half_of_an_executor_and_uses_up_no_duration(cluster, worker):
    add_candidates(cluster, worker)
    campaign = cluster.start_campaign(duration_s=3600)
    counts = run_tasks(worker, 12, unit_work_s=0.0)
    assert counts == {"analyze": 6, "rerun": 1, "explore": 5}
    assert get_elapsed_s(cluster, worker, campaign) == 0
    run_tasks(worker, 2)
    assert get_elapsed_s(cluster, worker, campaign) > 0


def test_own_triage_uses_up_no_duration_while_the_builds_can_become_clean(cluster, worker):
    campaign = add_candidates(cluster, worker)
    assert run_tasks(worker, 2) == {"analyze": 2}
    assert get_elapsed_s(cluster, worker, campaign) == 0


def start_minimization(cluster: ThreadCluster, worker: ScriptedWorker) -> str:
    campaign = cluster.start_campaign(duration_s=1e-6)
    report = Report("client_failure", "alpha", "alpha", "a trap", b"scenario")
    outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome, work_seconds=0.0)
    worker.take_task(tasks.MinimizeTask)
    worker.unreported_cpu_seconds = 60.0
    return campaign


def test_search_does_not_wait_for_a_minimization_that_uses_up_no_duration(cluster, worker):
    start_minimization(cluster, worker)
    assert run_tasks(worker, 1) == {"explore": 1}


@pytest.mark.xfail(
    strict=True, reason="no running task is cut short, because its result can change the verdict"
)
def test_campaign_settles_at_the_end_of_its_duration(cluster, worker):
    campaign = start_minimization(cluster, worker)
    run_tasks(worker, 1)
    worker.poll_tasks(0)
    assert cluster.admin.get_campaign(campaign).is_settled


def test_submitted_scenarios_and_another_search_of_the_same_builds_use_up_no_duration(cluster, worker):
    campaign = cluster.start_campaign(duration_s=3600)
    run_tasks(worker, 1, unit_work_s=0.0)
    worker.take_task(tasks.ExploreTask)
    cluster.start_campaign(seed=1)
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    assert run_tasks(worker, 2) == {"submitted": 1, "explore": 1}
    assert get_elapsed_s(cluster, worker, campaign) == 0


def test_rechecks_on_old_releases_do_not_starve_the_search(cluster, worker):
    for salt in range(1, 9):
        cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=salt)))
    cluster.start_campaign(Behavior(bugs={"bug": 1}))
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    assert Counter(map(tasks.get_kind, worker.poll_tasks(8))) == {"recheck": 2, "explore": 6}


def test_reruns_on_blocked_builds_leave_most_of_an_executor_to_their_search(cluster, worker):
    cluster.start_campaign(scenario_limit=1)
    earlier_unit = worker.take_task(tasks.ExploreTask)
    cluster.start_campaign(Behavior(bugs={"bug": 1}))
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(tuning.MIN_CONFIRMATION_COUNT):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    batches = create_hit_batches(b"%d" % index for index in range(20 * tasks.MAX_BATCH_LENGTH))
    worker.submit_outcome(earlier_unit, tasks.Explored(PASSED.result, hit_batches=batches))
    assert run_tasks(worker, 13)["explore"] == 9


def test_campaigns_keep_their_turns_through_a_failover(cluster, worker):
    cluster.start_campaign()
    waiting = cluster.start_campaign(seed=1)
    run_tasks(worker, 1)
    assert (
        ScriptedWorker(cluster, coordinator="coordinator-1").take_task(tasks.ExploreTask).campaign == waiting
    )


def test_later_campaign_on_searched_builds_does_not_wait_for_their_rechecks(cluster, worker):
    worker.run_clean_campaign()
    worker.save_finding("bug")
    cluster.start_campaign(seed=1)
    assert list(map(tasks.get_kind, worker.poll_tasks(2))) == ["recheck", "explore"]


def test_confirmation_gets_the_machine_that_another_campaign_keeps_busy(cluster, worker):
    remote = ScriptedWorker(cluster, "remote/1")
    cluster.start_campaign(Behavior(salt=1))
    unit = worker.take_task(tasks.ExploreTask)
    cluster.start_campaign()
    remote_unit = remote.take_task(tasks.ExploreTask)
    worker.complete_unit(unit, "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    worker.take_task(tasks.ExploreTask)
    remote.complete_unit(remote_unit)
    assert list(map(tasks.get_kind, remote.poll_tasks())) == ["confirm"]


def test_blocked_builds_divide_their_share_by_their_open_campaigns(tmp_path):
    state = CoordinatorState()
    for index, build_set in enumerate(["few", "many", "many", "many"]):
        spec = create_spec(fake_engine.write_builds(tmp_path, Behavior(build_set)), seed=index)
        apply_record(state, (1, index), records.CampaignStarted(f"{index}", build_set, spec, "admin", 0.0))
        state.builds[build_set].saved.add("finding")
    counts: Counter[str] = Counter()
    for _ in range(40):
        queue = min(map(Queue, state.builds), key=Shares(state, Fleet()).get_usage)
        counts[queue.build_set] += 1
        state.hints.add_cpu_seconds(queue, 0.1)
    assert counts == {"few": 10, "many": 30}


def test_closed_campaign_keeps_its_share_until_it_has_settled(cluster, worker):
    cluster.start_campaign(scenario_limit=4)
    last_unit = worker.take_task(tasks.ExploreTask)
    cluster.start_campaign(Behavior(salt=1))
    hits = tuple(b"%d" % index for index in range(10 * tasks.MAX_BATCH_LENGTH))
    duplicate = DuplicateHits("a", len(hits), fake_engine.create_reproduction(b"0", "a"), hits)
    outcome = tasks.Explored(ExploreResult(Statistics(), duplicates=(duplicate,)))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome)
    worker.complete_unit(last_unit)
    assert Counter(map(tasks.get_kind, worker.poll_tasks(8))) == {"rerun": 4, "explore": 4}


def test_builds_that_had_settled_precede_the_checks_of_blocked_builds(tmp_path):
    """New hits can arrive before any reader has seen `clean`, and only these reruns bring it back."""
    state = CoordinatorState()
    for index, name in enumerate(["settled", "blocked"]):
        spec = create_spec(fake_engine.write_builds(tmp_path, Behavior(salt=index)))
        apply_record(state, (1, 2 * index), records.CampaignStarted(name, name, spec, "admin", index))
        apply_record(state, (1, 2 * index + 1), records.CampaignClosed(name, "stopped", 0.0))
    state.builds["blocked"].saved.add("finding")
    state.hints.add_cpu_seconds(Queue("settled"), 1.0)
    shares, queues = Shares(state, Fleet()), [Queue("blocked", has_only_checks=True), Queue("settled")]
    assert not shares.is_awaited(state.builds["settled"])
    assert min(queues, key=shares.get_usage) == Queue("settled")


def test_reruns_of_older_builds_do_not_starve_the_rechecks_that_a_campaign_waits_for(tmp_path):
    state = CoordinatorState()
    for index, name in enumerate(["settled", "blocked"]):
        spec = create_spec(fake_engine.write_builds(tmp_path, Behavior(salt=index)))
        apply_record(state, (1, index), records.CampaignStarted(name, name, spec, "admin", index))
    apply_record(state, (1, 2), records.CampaignClosed("settled", "stopped", 0.0))
    state.builds["blocked"].saved.add("finding")
    fields = {"origin": "settled", "item": "other", "forms": (), "cause": fake_engine.create_cause("bug")}
    recheck = tasks.RecheckTask(id="recheck", build_set="blocked", reproductions=(), event_budget=1, **fields)
    state.builds["blocked"].add_task(recheck)
    state.hints.add_cpu_seconds(Queue("settled"), 1.0)
    queues = [Queue("settled"), Queue("blocked", has_only_checks=True)]
    assert min(queues, key=Shares(state, Fleet()).get_usage) == queues[1]


def create_releases(directory, *names: str) -> CoordinatorState:
    """Return a state with a campaign for each of `names`. "old" has settled and "blocked" has a finding."""
    state = CoordinatorState()
    for index, name in enumerate(names):
        spec = create_spec(fake_engine.write_builds(directory, Behavior(salt=index)))
        apply_record(state, (1, index), records.CampaignStarted(name, name, spec, "admin", index))
    apply_record(state, (1, len(names)), records.CampaignClosed("old", "stopped", 0.0))
    apply_record(state, (1, len(names) + 1), records.CampaignClosed(names[-1], "stopped", 0.0))
    state.builds["blocked"].saved.add("finding")
    state.hints.add_cpu_seconds(Queue("old"), 1.0)
    return state


@pytest.mark.parametrize("name", ["old", "blocked"])
def test_rechecks_of_blocked_builds_use_up_neither_their_share_nor_that_of_older_builds(tmp_path, name):
    state = create_releases(tmp_path, "old", "blocked", "open", "latest")
    fields = {"origin": "old", "item": "other", "forms": (), "cause": fake_engine.create_cause("bug")}
    recheck = tasks.RecheckTask(id="recheck", build_set="blocked", reproductions=(), event_budget=1, **fields)
    state.builds["blocked"].add_task(recheck)
    state.hints.add_cpu_seconds(Queue("blocked", has_only_checks=True), 20.0)
    state.hints.add_cpu_seconds(Queue("open"), 10.0)
    assert min(map(Queue, ["open", name]), key=Shares(state, Fleet()).get_usage) == Queue(name)


def test_reruns_of_older_builds_do_not_starve_those_that_a_clean_verdict_waits_for(tmp_path):
    """The open campaign on the blocked builds gives the older ones further reruns for as long as it runs."""
    state = create_releases(tmp_path, "old", "blocked", "candidate")
    queues = [Queue("old"), Queue("blocked", has_only_checks=True)]
    assert min(queues, key=Shares(state, Fleet()).get_usage) == queues[0]
    apply_record(state, (2, 1), records.HitsKept("candidate", (2, 0), 1))
    assert min(queues, key=Shares(state, Fleet()).get_usage) == queues[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="older builds precede them to stay `clean`")
def test_reruns_of_older_builds_do_not_delay_the_settlement_of_blocked_builds(tmp_path):
    state = create_releases(tmp_path, "old", "blocked")
    apply_record(state, (2, 1), records.HitsKept("old", (2, 0), 1))
    state.hints.add_cpu_seconds(Queue("old"), 600.0)
    queues = [Queue("old"), Queue("blocked", has_only_checks=True)]
    assert min(queues, key=Shares(state, Fleet()).get_usage) == queues[1]
