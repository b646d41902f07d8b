"""Verdicts and decisions, one step of a worker at a time."""

import asyncio
from types import SimpleNamespace

import fake_engine
import pytest
from cluster_harness import ScriptedWorker, ThreadCluster, create_spec, get_codes
from fake_engine import Behavior

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.work import (
    Analysis,
    Confirmation,
    DuplicateHits,
    ExploreResult,
    Statistics,
)

pytestmark = pytest.mark.slow


def decide(cluster: ThreadCluster, action: str, subject: str, target: str | None = None) -> api.Decision:
    request = api.DecisionRequest(f"{action}-{subject}"[:64], action, subject, "a reason", target)
    return cluster.admin.make_decision(request)


def test_no_step_before_the_last_replay_is_clean_or_listed(cluster, worker):
    def assert_incomplete(code: str) -> None:
        verdict = cluster.admin.get_verdict(campaign)
        assert verdict.verdict == "incomplete"
        assert code in get_codes(verdict)
        assert cluster.list_finding_ids() == []

    campaign = cluster.start_campaign()
    assert_incomplete("open")
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    unit = worker.take_task(tasks.ExploreTask)
    cluster.admin.stop_campaign(campaign)
    assert_incomplete("work")
    worker.complete_unit(unit, "bug")
    assert_incomplete("work")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    first = worker.take_task(tasks.ConfirmTask)
    assert (len(first.forms), first.replay_count) == (2, 50)
    for _ in range(2):
        worker.complete_confirmation(first)
        assert_incomplete("unconfirmed")

    worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    verdict = cluster.admin.get_verdict(campaign)
    assert (verdict.verdict, verdict.findings) == ("blocked", cluster.list_finding_ids())


def test_one_failed_replay_rejects_the_finding_and_a_waiver_covers_no_later_hit(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=4)
    unit = worker.take_task(tasks.ExploreTask)
    worker.complete_unit(unit, "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    outcome = tasks.Confirmed((Confirmation(50, 50), Confirmation(50, 49)))
    worker.submit_outcome(worker.take_task(tasks.ConfirmTask), outcome)
    assert cluster.list_finding_ids() == []

    [reason] = cluster.admin.get_verdict(campaign).reasons
    waiver = decide(cluster, "waive", reason.subject, campaign)
    verdict = cluster.admin.get_verdict(campaign)
    assert (verdict.verdict, verdict.waivers, waiver.actor) == ("clean", [waiver], "admin")

    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    duplicate = DuplicateHits("bug", 1, fake_engine.create_reproduction(b"scenario", "bug"))
    outcome = tasks.Explored(ExploreResult(Statistics(), duplicates=(duplicate,)))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), outcome)
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"unconfirmed"}


def test_clean_needs_a_read_that_began_after_the_close_was_known(tmp_path):
    spec = create_spec(fake_engine.write_builds(tmp_path, Behavior()))
    state = CoordinatorState()
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    state.campaigns["campaign"].statistics = fake_engine.create_statistics(10)
    task = tasks.ScenarioTask(id="task", build_set="builds", campaign="campaign", scenarios=(2, 0))
    # The first read overlaps both writes, and sees only the later one.
    reads = [records.CampaignClosed("campaign", "stopped", 1.0), records.TaskAdded(task)]

    async def synchronize() -> None:
        apply_record(state, (1, 1), reads.pop(0))

    verdict = asyncio.run(gate.read_verdict(SimpleNamespace(synchronize=synchronize), state, "campaign"))
    assert get_codes(verdict) == {"work"}


def test_stopping_a_dead_fleet_is_not_clean(cluster):
    verdict = cluster.admin.stop_campaign(cluster.start_campaign(duration_s=0.001)).verdict
    assert (verdict.verdict, get_codes(verdict)) == ("incomplete", {"minimum", "stopped"})


def test_verdict_follows_the_digests_across_campaigns_and_names(cluster, worker):
    worker.save_finding("bug")
    builds = fake_engine.write_builds(cluster.directory / "inputs", Behavior(bugs={"bug": 1}))
    renamed = {"x": builds["beta"], "y": builds["alpha"]}
    assert cluster.admin.start_campaign(create_spec(renamed, seed=5), renamed).verdict.verdict == "blocked"


def test_closed_campaign_is_rechecked_for_a_later_finding(cluster, worker):
    campaign = worker.run_clean_campaign()
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
    worker.save_finding("bug")
    assert cluster.admin.get_verdict(campaign).verdict == "incomplete"
    assert [finding.status for finding in cluster.admin.list_findings(campaign)] == ["pending"]

    other = fake_engine.create_reproduction(b"nearby", "other")
    recheck = worker.take_task(tasks.RecheckTask)
    assert len(recheck.reproductions) == 2
    worker.submit_outcome(recheck, tasks.Rechecked(fake_engine.create_fix(candidates=(other,))))
    assert [finding.status for finding in cluster.admin.list_findings(campaign)] == ["inconclusive"]
    assert cluster.admin.get_verdict(campaign).verdict == "incomplete"


@pytest.mark.parametrize("is_first_complete", [True, False])
def test_new_duplicate_needs_a_recheck_of_only_itself_and_the_minimized_form(
    cluster, worker, is_first_complete
):
    clean = worker.run_clean_campaign()
    blocked = worker.save_finding("bug")
    first = worker.take_task(tasks.RecheckTask)
    passed = tasks.Rechecked(fake_engine.create_fix())
    if is_first_complete:
        worker.submit_outcome(first, passed)
        worker.pass_reruns(clean)
        assert cluster.admin.get_verdict(clean).verdict == "clean"

    cluster.admin.submit_scenarios(blocked, [b"scenario"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask), "bug")
    outcome = tasks.Analyzed(Analysis(fake_engine.create_cause("bug")))
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), outcome)
    assert cluster.admin.get_verdict(clean).verdict == "incomplete"
    worker.submit_outcome(first, passed)
    assert cluster.admin.get_verdict(clean).verdict == "incomplete"
    assert [finding.status for finding in cluster.admin.list_findings(clean)] == ["pending"]

    second = worker.take_task(tasks.RecheckTask)
    assert len(second.reproductions) == 2 and second.reproductions[1] == first.reproductions[1]
    assert len({*first.reproductions, *second.reproductions}) == 3
    worker.submit_outcome(second, passed)
    worker.pass_reruns(clean)
    assert cluster.admin.get_verdict(clean).verdict == "clean"


def test_late_worker_adds_its_finding_and_counts_nothing_twice(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=4)
    unit = worker.take_task(tasks.ExploreTask)
    worker.complete_unit(unit)
    worker.poll_tasks(0)
    assert cluster.admin.get_verdict(campaign).verdict == "clean"

    late_worker = ScriptedWorker(cluster, "late/1", "coordinator-1")
    for _ in range(2):
        late_worker.complete_unit(unit, "bug")
    status = cluster.admin.get_campaign(campaign)
    assert (status.statistics.scenario_count, status.task_counts) == (4, {"analyze": 1})
    assert status.verdict.verdict == "incomplete"


def test_merges_and_splits_keep_both_findings_and_the_verdict(cluster, worker):
    campaign = worker.save_finding("a")
    worker.save_finding("b")
    first, second = cluster.list_finding_ids()

    merge = decide(cluster, "merge", first, second)
    assert decide(cluster, "merge", first, second) == merge
    assert [finding.merged_into for finding in cluster.admin.list_findings()] == [second, None]
    with pytest.raises(RequestError, match="cycle"):
        decide(cluster, "merge", second, first)
    verdict = cluster.admin.get_verdict(campaign)
    assert (verdict.verdict, verdict.finding_count) == ("blocked", 1)
    with pytest.raises(RequestError, match="cannot be waived"):
        decide(cluster, "waive", verdict.findings[0], campaign)

    split = decide(cluster, "split", merge.id)
    assert [finding.merged_into for finding in cluster.admin.list_findings()] == [None, None]
    assert cluster.admin.get_finding(second).decisions == [merge, split]
