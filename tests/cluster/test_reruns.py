"""Whatever diverged, was submitted or gave a blocking report runs again on every other set of builds."""

import asyncio
import random
from collections import Counter

import fake_engine
import msgspec
import pytest
from cluster_harness import ScriptedWorker, ThreadCluster, create_spec, get_codes, wait_until
from fake_engine import Behavior

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.batches import compress_items, decompress_items, select_scenarios
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.rerun_ranges import RangeSize
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.worker import agent
from forkhunt.cluster.worker.executor import derive_seed
from forkhunt.model.work import Analysis, DuplicateHits, ExploreResult, Statistics

pytestmark = pytest.mark.slow


FIXED = tasks.Rechecked(fake_engine.create_fix())
PASSED = tasks.Explored(ExploreResult(Statistics()))


def run_campaign(cluster: ThreadCluster, behavior: Behavior, scenario_limit: int = 4) -> api.CampaignStatus:
    if "worker-0" not in cluster.nodes:
        cluster.start_worker("worker-0", 2)
    return cluster.wait_until_settled(cluster.start_campaign(behavior, scenario_limit=scenario_limit))


def get_statuses(cluster: ThreadCluster, campaign: str) -> dict[str, str | None]:
    return {finding.signature: finding.status for finding in cluster.admin.list_findings(campaign)}


def read_scenarios(cluster: ThreadCluster, task: tasks.RerunTask) -> list[bytes]:
    payloads = [cluster.read_payload(task, position) for position in task.batches]
    return select_scenarios(task, payloads)


def collect_reruns(cluster: ThreadCluster, worker: ScriptedWorker, campaign: str) -> list[bytes]:
    scenarios = []
    while "rerun" in cluster.admin.get_campaign(campaign).task_counts:
        assert cluster.admin.get_verdict(campaign).verdict != "clean"
        task = worker.take_task(tasks.RerunTask)
        scenarios += read_scenarios(cluster, task)
        worker.submit_outcome(task, PASSED)
    return scenarios


def create_state(tmp_path, set_count: int) -> CoordinatorState:
    state = CoordinatorState()
    for index in range(set_count):
        spec = create_spec(fake_engine.write_builds(tmp_path, Behavior(salt=index)))
        apply_record(state, (1, index), records.CampaignStarted(f"{index}", f"{index}", spec, "admin", index))
    return state


def complete_rerun(state: CoordinatorState, task: tasks.RerunTask) -> None:
    record = records.TaskCompleted(
        task.build_set, task.id, "worker", 1.0, check_version=records.CHECK_VERSION
    )
    apply_record(state, (2, 0), record)


def record_submitted_hits(monkeypatch: pytest.MonkeyPatch, forces_hedge: bool) -> dict[str, Counter[bytes]]:
    """Count, by campaign, the hits of units as they reach a coordinator.

    A worker sends a result to a second coordinator if the first is slow. With
    `forces_hedge`, the reply to the first result with hit batches waits for that.
    """
    hits: dict[str, Counter[bytes]] = {}
    attempts: list[tuple[str, tuple[tasks.HitBatch, ...]]] = []
    record_submission = ResultRecorder.record_submission

    async def record_and_count(self: ResultRecorder, submission: tasks.Submission, *arguments) -> None:
        await record_submission(self, submission, *arguments)
        task, outcome = submission.task, submission.outcome
        if isinstance(task, tasks.ExploreTask) and isinstance(outcome, tasks.Explored):
            counts = hits.setdefault(task.campaign, Counter())
            for batch in outcome.hit_batches:
                counts.update(decompress_items(batch.data))
            # A candidate is stored once, under its id.
            counts |= Counter(candidate.scenario for candidate in outcome.result.candidates)
            if forces_hedge and outcome.hit_batches:
                attempts.append(attempt := (submission.attempt, outcome.hit_batches))
                if len(attempts) == 1:
                    await asyncio.to_thread(wait_until, lambda: attempts.count(attempt) > 1)

    monkeypatch.setattr(ResultRecorder, "record_submission", record_and_count)
    return hits


@pytest.mark.parametrize(
    ("executors_per_budget", "merged_size", "forces_hedge"),
    [(90, 1 << 20, False), (1, 1 << 20, False), (1, 0, False), (90, 1 << 20, True)],
    ids=["one_part", "merged_parts", "bulky_parts", "hedged_result"],
)
def test_hits_that_were_counted_under_a_fixed_finding_block_later_builds(
    cluster, monkeypatch, executors_per_budget, merged_size, forces_hedge
):
    submitted_hits = record_submitted_hits(monkeypatch, forces_hedge)
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", executors_per_budget)
    monkeypatch.setattr(agent, "MAX_MERGED_HIT_SIZE", merged_size)
    first = run_campaign(cluster, Behavior(bugs={"hot": 1}), 700)
    assert first.verdict.verdict == "blocked"
    # The campaigns can end before the worker's hedge delay does.
    wait_until(lambda: submitted_hits[first.id].total() > 700 or not forces_hedge)
    # The third scenario of a search runs only once `hot` is known, so it is always a tied duplicate.
    witnesses = {f"{derive_seed(0, part)}-2": "rare" for part in range(200)}
    spec = {"seed": 1, "scenario_limit": 4}
    campaign = cluster.start_campaign(Behavior(witnesses=witnesses), **spec)
    assert cluster.wait_until_settled(campaign).verdict.verdict == "blocked"
    assert get_statuses(cluster, campaign) == {"hot": "fixed", "rare": "reproduces"}

    # Every hit of the first campaign runs once: those of reruns were not stored again.
    cluster.stop_nodes("worker-0")
    worker = ScriptedWorker(cluster)
    campaign = cluster.start_campaign(**spec)
    while "recheck" in cluster.admin.get_campaign(campaign).task_counts:
        worker.submit_outcome(worker.take_task(tasks.RecheckTask), FIXED)
    scenarios = collect_reruns(cluster, worker, campaign)
    assert len(scenarios) == len(set(scenarios)) == 700
    assert set(scenarios) == set(submitted_hits[first.id])


def test_submitted_scenario_that_passed_blocks_later_and_earlier_builds(cluster):
    earlier = run_campaign(cluster, Behavior(witnesses={"input": "a"}))
    correct = run_campaign(cluster, Behavior())
    assert earlier.verdict.verdict == "clean"
    cluster.admin.submit_scenarios(correct.id, [b"input"])
    assert cluster.admin.get_verdict(earlier.id).verdict != "clean"
    assert cluster.wait_until_settled(earlier.id).verdict.verdict == "blocked"
    assert run_campaign(cluster, Behavior(witnesses={"input": "b"})).verdict.verdict == "blocked"
    assert cluster.wait_until_settled(correct.id).verdict.verdict == "clean"


def test_candidates_and_hits_of_partial_and_repeated_results_are_kept_at_once(cluster, worker):
    clean = worker.run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    unit = worker.take_task(tasks.ExploreTask)
    sample = fake_engine.create_reproduction(b"candidate", "a")
    many = tuple(b"%d" % index for index in range(3 * tasks.MAX_BATCH_LENGTH))
    for hits, is_final in ((many, False), ((b"final",), True), ((b"repeated",), True)):
        duplicate = DuplicateHits("a", len(hits), sample, hits[1:], hits[:1])
        result = ExploreResult(fake_engine.create_statistics(4), (), (sample,), (duplicate,))
        worker.submit_outcome(unit, tasks.Explored(result, is_final))
        assert get_codes(cluster.admin.get_verdict(clean)) == {"work"}

    worker.take_task(tasks.AnalyzeTask)
    assert sorted(collect_reruns(cluster, worker, clean)) == sorted(
        [*many, b"candidate", b"final", b"repeated"]
    )
    # The other campaign has yet to analyze its candidate.
    assert cluster.admin.revive_campaign(clean).verdict.verdict == "clean"


@pytest.mark.parametrize(
    ("analysis", "expected"),
    [
        (Analysis(), "inconclusive"),
        (Analysis(fake_engine.create_cause("bug")), "unconfirmed"),
        (Analysis(fake_engine.create_cause("other")), "fixed"),
    ],
)
def test_finding_is_fixed_only_once_the_reruns_of_its_hits_are_explained(cluster, worker, analysis, expected):
    worker.save_finding("bug")
    campaign = cluster.start_campaign(scenario_limit=4)
    [recheck] = worker.poll_tasks(4)  # No rerun starts before it ends.
    worker.submit_outcome(recheck, FIXED)
    assert get_statuses(cluster, campaign) == {"bug": "pending"}
    first, second = (worker.take_task(tasks.RerunTask) for _ in range(2))
    worker.submit_outcome(first, PASSED)
    candidate = fake_engine.create_reproduction(b"scenario", "bug")
    worker.submit_outcome(second, tasks.Explored(ExploreResult(Statistics(), candidates=(candidate,))))
    assert get_statuses(cluster, campaign) == {"bug": "pending"}
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(analysis))
    assert get_statuses(cluster, campaign) == {"bug": expected}


def test_inconclusive_recheck_forbids_clean_until_waived(cluster):
    run_campaign(cluster, Behavior(bugs={"bug": 1}))
    status = run_campaign(cluster, Behavior(defect="halts"))
    [reason] = status.verdict.reasons
    assert (reason.code, get_statuses(cluster, status.id)) == ("inconclusive", {"bug": "inconclusive"})
    assert "value that differed at height 3" in reason.message
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", status.id))
    assert cluster.admin.get_verdict(status.id).verdict == "clean"


def test_recheck_takes_the_forms_and_the_cause_of_one_origin_at_a_time(cluster, worker):
    worker.save_finding("bug")
    cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1)))
    recheck = worker.take_task(tasks.RecheckTask)
    renamed = msgspec.structs.replace(recheck.cause, clients=("beta",))
    result = fake_engine.create_recurrence(fake_engine.create_reproduction(b"nearby", "bug"), renamed)
    worker.submit_outcome(recheck, tasks.Rechecked(result))
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))

    cluster.start_campaign()
    received = []
    for _ in range(2):
        task = worker.take_task(tasks.RecheckTask)
        received.append((task.origin, task.cause, len(task.reproductions)))
        worker.submit_outcome(task, FIXED)
    assert received == [(recheck.origin, recheck.cause, 2), (recheck.build_set, renamed, 1)]


def test_old_blocked_builds_neither_run_nor_await_reruns(cluster, worker):
    blocked = worker.save_finding("bug")
    later = cluster.start_campaign()
    cluster.admin.stop_campaign(later)
    cluster.admin.submit_scenarios(later, [b"scenario"])
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), FIXED)
    worker.complete_unit(worker.take_task(tasks.ScenarioTask))
    worker.pass_reruns(later)
    status = cluster.admin.get_campaign(blocked)
    assert (status.task_counts, status.is_settled, worker.poll_tasks()) == ({"rerun": 1}, True, [])


def test_backlog_of_analyses_holds_reruns_back(cluster, worker):
    first = worker.run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), *"abcdefghi")
    cluster.admin.submit_scenarios(first, [b"scenario"])
    assigned = [task for task in worker.poll_tasks(4) if isinstance(task, tasks.RerunTask)]
    assert {task.batch_kind for task in assigned} == {"reproduction"}  # Those of `first`, without a backlog.


def test_waiver_of_a_quarantined_rerun_covers_no_later_scenario_and_a_restart_retries_it(cluster, worker):
    clean = worker.run_clean_campaign()
    other = cluster.start_campaign(Behavior(salt=1))
    cluster.admin.stop_campaign(other)
    cluster.admin.submit_scenarios(other, [b"first"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask))
    for _ in range(3):
        worker.submit_outcome(worker.take_task(tasks.RerunTask), tasks.Failed("out of memory"))
    [reason] = cluster.admin.get_verdict(clean).reasons
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", clean))
    assert cluster.admin.get_verdict(clean).verdict == "clean"

    cluster.admin.submit_scenarios(other, [b"second"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask))
    assert get_codes(cluster.admin.get_verdict(clean)) == {"work"}
    cluster.start_campaign(scenario_limit=4)
    assert collect_reruns(cluster, worker, clean) == [b"first", b"second"]
    assert cluster.admin.get_verdict(clean).verdict == "clean"


@pytest.mark.parametrize("seed", range(20))
def test_every_scenario_is_owed_until_it_has_run_in_any_order_of_completions(tmp_path, seed):
    generator, state = random.Random(seed), create_state(tmp_path, 2)
    builds, payloads, covered, issued = state.builds["1"], {}, set(), []

    def list_scenarios(task):
        return select_scenarios(task, [payloads[position] for position in task.batches])

    kept = set()
    for index in range(200):
        action, size = generator.randrange(4), RangeSize(generator.randint(1, 32), generator.randint(1, 3))
        if action == 0:
            position, length = (generator.choice([3, 4]), index), generator.randint(1, 20)
            kept.update(scenarios := [b"%d-%d" % (index, number) for number in range(length)])
            payloads[position] = msgspec.msgpack.encode(compress_items(scenarios))
            apply_record(state, position, records.HitsKept("0", position, length))
        elif action == 1 and (open_tasks := list(reruns.find_reruns(state, builds, (), size))):
            issued.append(generator.choice(open_tasks))
        elif action == 2 and issued:
            complete_rerun(state, task := generator.choice(issued))  # It can be late, or a repetition.
            covered.update(list_scenarios(task))
        elif issued and len(list_scenarios(task := generator.choice(issued))) > 1:
            failure = "1", task.id, "worker", f"{index}", tasks.Failed("out of memory")
            apply_record(state, (2, 0), records.TaskFailed(*failure, check_version=records.CHECK_VERSION))
        leased = generator.sample(issued, min(2, len(issued)))
        open_tasks = reruns.find_reruns(state, builds, [task.id for task in leased], size)
        expected = kept.difference(covered, *map(list_scenarios, leased))
        assert sorted(item for task in open_tasks for item in list_scenarios(task)) == sorted(expected)
        assert reruns.count_open_scenarios(state, builds) == len(kept - covered)


def test_state_does_not_grow_with_the_product_of_hits_and_build_sets(tmp_path):
    state = create_state(tmp_path, 20)
    for index in range(1_000_000 // tasks.MAX_BATCH_LENGTH):
        apply_record(state, (3, index), records.HitsKept("0", (3, 2 * index), tasks.MAX_BATCH_LENGTH))
    size = len(msgspec.msgpack.encode(state))
    for task in reruns.find_reruns(state, state.builds["1"]):
        complete_rerun(state, task)
    data = msgspec.msgpack.encode(state)
    assert size < 300_000 and len(data) < size + 100
    state = checkpoint.decode_checkpoint(checkpoint.compress_checkpoint(data))
    assert [reruns.count_tasks(state, state.builds[key]) for key in "12"] == [{}, {"rerun": 31_250}]


def test_reruns_on_old_builds_get_only_a_share_of_a_busy_fleet_and_use_up_no_duration(cluster, worker):
    worker.run_clean_campaign()
    campaign = cluster.start_campaign(Behavior(salt=1), duration_s=3600)
    hits = tuple(b"%d" % index for index in range(10 * tasks.MAX_BATCH_LENGTH))
    duplicate = DuplicateHits("a", len(hits), fake_engine.create_reproduction(b"0", "a"), hits)
    outcome = tasks.Explored(ExploreResult(Statistics(), duplicates=(duplicate,)))
    # This unit ends the grace period of the first builds.
    unit, cpu_seconds = worker.take_task(tasks.ExploreTask), tuning.SETTLEMENT_GRACE_S
    worker.submit_outcome(unit, outcome, work_seconds=0.0, cpu_seconds=cpu_seconds)
    assigned = sorted(worker.poll_tasks(8), key=tasks.get_kind, reverse=True)
    assert [tasks.get_kind(task) for task in assigned] == ["rerun"] * 2 + ["explore"] * 6
    worker.submit_outcome(assigned[0], PASSED)
    worker.poll_tasks(0)
    assert cluster.connect_client(worker.coordinator).get_campaign(campaign).elapsed_s == 0

    cluster.admin.stop_campaign(campaign)
    assert [tasks.get_kind(task) for task in worker.poll_tasks(8)] == ["rerun"] * 7


def test_scenario_that_the_plugin_rejects_forbids_clean(cluster, worker):
    clean = worker.run_clean_campaign()
    cluster.admin.submit_scenarios(cluster.start_campaign(Behavior(salt=1), scenario_limit=4), [b"input"])
    [rerun] = [task for task in worker.poll_tasks(4) if isinstance(task, tasks.RerunTask)]
    worker.submit_outcome(rerun, tasks.Explored(ExploreResult(Statistics(rejected_scenario_count=1))))
    [reason] = cluster.admin.get_verdict(clean).reasons
    assert (reason.code, bool(reason.subject)) == ("rejected", True)
