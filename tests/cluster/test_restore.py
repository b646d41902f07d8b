"""A restore beside a surviving disk, whose records and checkpoint depend on lost records."""

import asyncio
import hashlib
import sqlite3
import threading
from contextlib import closing
from http import HTTPStatus
from typing import NamedTuple

import fake_engine
import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, create_spec, get_codes, wait_until
from create_fixtures import read_entries, replay_entries
from fake_engine import Behavior, create_cause, create_reproduction

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.batches import create_hit_batches
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.scheduling import results
from forkhunt.cluster.coordinator.state.rerun_ranges import parse_task_id
from forkhunt.cluster.entries import decode_entry, encode_entry
from forkhunt.cluster.storage.messages import ExchangeRequest
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.worker import results as worker_results
from forkhunt.cluster.worker.link import CoordinatorLink
from forkhunt.model.errors import UnavailableError
from forkhunt.model.finding import Report
from forkhunt.model.work import (
    Analysis,
    DuplicateHits,
    ExploreResult,
    Observations,
    Statistics,
)

pytestmark = pytest.mark.slow


LOST_STREAM = 7
LOST_ENTRY = Entry(LOST_STREAM, 0, encode_entry(records.Payload(b""), {}))


class Restore(NamedTuple):
    subject: str
    clean_campaign: str
    blocked_campaign: str
    finding: api.FindingDetail


def store_entry(cluster, entry):
    body = msgspec.msgpack.encode(ExchangeRequest([entry], {}))
    for name in STORAGE_NODES:
        cluster.send_request(name, "coordinator", "POST", "/v1/exchange", body)


def stop_after_repair(cluster):
    cluster.stop_nodes(*COORDINATORS)

    def is_repaired():
        first, *others = (cluster.inspect_storage(name) for name in STORAGE_NODES)
        return all((other.lengths, other.builds) == (first.lengths, first.builds) for other in others)

    wait_until(is_repaired)
    cluster.stop_nodes(*STORAGE_NODES)


def restore_beside_survivor(cluster, worker, tmp_path, *, has_checkpoint=False):
    """Save a finding after the backup and after `LOST_ENTRY`. Only storage-2 survives, without that entry."""
    clean_campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    store_entry(cluster, LOST_ENTRY)
    blocked_campaign = worker.save_finding("bug")
    [finding] = map(cluster.admin.get_finding, cluster.list_finding_ids())
    stop_after_repair(cluster)

    survivor = cluster.directory / "storage-2"
    if has_checkpoint:
        state = replay_entries(read_entries(survivor))
        (survivor / "checkpoint").write_bytes(checkpoint.compress_checkpoint(msgspec.msgpack.encode(state)))
    with closing(sqlite3.connect(survivor / "log.sqlite")) as connection, connection:
        assert connection.execute("DELETE FROM entries WHERE stream = ?", (LOST_STREAM,)).rowcount
    for name in ("storage-0", "storage-1", *COORDINATORS):
        cluster.erase_disk(name)
    subject = restore_backup(tmp_path / "backup", cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    return Restore(subject, clean_campaign, blocked_campaign, finding)


def assert_finding_is_kept(cluster, restore):
    expected = restore.finding
    for name in COORDINATORS:
        client = cluster.connect_client(name)
        assert client.get_verdict(restore.blocked_campaign).verdict == "blocked"
        actual = client.get_finding(expected.finding.id)
        assert (actual.original, actual.minimized) == (expected.original, expected.minimized)
        assert (actual.cause, actual.build_set) == (expected.cause, expected.build_set)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_finding_after_a_lost_record_is_kept_and_clean_needs_a_waiver(
    cluster, worker, tmp_path, has_checkpoint
):
    restore = restore_beside_survivor(cluster, worker, tmp_path, has_checkpoint=has_checkpoint)
    assert_finding_is_kept(cluster, restore)
    campaign, worker = restore.clean_campaign, ScriptedWorker(cluster, "machine/2")
    cluster.admin.revive_campaign(campaign)  # It no longer waits for the blocked campaign.
    while "work" in get_codes(cluster.admin.get_verdict(campaign)):
        if isinstance(task := worker.take_task(tasks.BaseTask), tasks.RecheckTask):
            worker.submit_outcome(task, tasks.Rechecked(fake_engine.create_fix()))
    assert [reason.subject for reason in cluster.admin.get_verdict(campaign).reasons] == [restore.subject]
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", restore.subject, "accepted", campaign))
    assert cluster.admin.get_verdict(campaign).verdict == "clean"


def test_later_backup_holds_the_recovered_finding(cluster, worker, tmp_path):
    restore = restore_beside_survivor(cluster, worker, tmp_path)
    create_backup(cluster.config, "admin", tmp_path / "second")
    cluster.stop_nodes(*COORDINATORS, *STORAGE_NODES)
    for name in STORAGE_NODES:
        cluster.erase_disk(name)
    restore_backup(tmp_path / "second", cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    assert_finding_is_kept(cluster, restore)


def test_orphans_are_applied_when_the_lost_record_returns(cluster, worker, tmp_path):
    restore = restore_beside_survivor(cluster, worker, tmp_path)
    assert cluster.admin.get_campaign(restore.blocked_campaign).statistics.scenario_count == 0
    store_entry(cluster, LOST_ENTRY)
    assert cluster.admin.get_campaign(restore.blocked_campaign).statistics.scenario_count == 4
    assert_finding_is_kept(cluster, restore)


def test_loss_after_the_restore_is_still_refused(cluster, worker, tmp_path):
    restore = restore_beside_survivor(cluster, worker, tmp_path)
    dependencies = {**cluster.admin.get_health().lengths, 9: 1}
    store_entry(cluster, Entry(8, 0, encode_entry(records.Payload(b""), dependencies)))
    with pytest.raises(UnavailableError, match="depend on"):
        cluster.admin.get_verdict(restore.clean_campaign)


def test_finding_whose_scenario_is_lost_is_not_listed(cluster, worker, tmp_path):
    restore = restore_beside_survivor(cluster, worker, tmp_path)
    stop_after_repair(cluster)
    survivor = cluster.directory / "storage-2"
    stored = [decode_entry(entry).record for entry in read_entries(survivor)]
    saved = next(record for record in stored if isinstance(record, records.OccurrenceSaved))
    occurrence = msgspec.structs.replace(saved.occurrence, finding="finding-0", original=(LOST_STREAM, 0))
    orphan = encode_entry(msgspec.structs.replace(saved, occurrence=occurrence), {LOST_STREAM: 1})
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    store_entry(cluster, Entry(8, 0, orphan))
    assert cluster.list_finding_ids() == [restore.finding.finding.id]


def restore_alone(cluster, backup):
    stop_after_repair(cluster)
    for name in (*STORAGE_NODES, *COORDINATORS):
        cluster.erase_disk(name)
    restore_backup(backup, cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()


@pytest.mark.parametrize("kind", ["report", "candidate", "duplicate"])
def test_rerun_of_builds_that_a_restore_has_lost_keeps_its_evidence(cluster, worker, tmp_path, kind):
    campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.admin.stop_campaign(later := cluster.start_campaign(Behavior(salt=1)))
    cluster.admin.submit_scenarios(later, [b"scenario"])
    [rerun] = [task for task in worker.poll_tasks(8) if isinstance(task, tasks.RerunTask)]
    restore_alone(cluster, tmp_path / "backup")
    hit = create_reproduction(b"scenario", "bug")
    fields, code = {
        "report": (
            {"reports": (Report("client_failure", "alpha", "alpha", "a trap", b"scenario"),)},
            "report",
        ),
        "candidate": ({"candidates": (hit,)}, "work"),
        "duplicate": ({"duplicates": (DuplicateHits(create_cause("bug").signature, 1, hit),)}, "unconfirmed"),
    }[kind]
    worker.submit_outcome(rerun, tasks.Explored(ExploreResult(Statistics(), **fields)))
    assert code in get_codes(cluster.admin.get_verdict(campaign))


def test_rerun_does_not_complete_the_earlier_range_whose_result_a_restore_has_lost(cluster, worker, tmp_path):
    campaign = worker.run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1), scenario_limit=1)
    unit, empty = worker.take_task(tasks.ExploreTask), tasks.Explored(ExploreResult(Statistics()))

    def keep_hit(scenario):
        batches = create_hit_batches([scenario])
        outcome = msgspec.structs.replace(empty, is_final=False, hit_batches=batches)
        ScriptedWorker(cluster).submit_outcome(unit, outcome)

    keep_hit(b"first")
    first = worker.take_task(tasks.RerunTask)
    keep_hit(b"second")
    create_backup(cluster.config, "admin", tmp_path / "backup")
    worker.submit_outcome(first, empty)
    second = worker.take_task(tasks.RerunTask)
    assert second.batches != first.batches
    restore_alone(cluster, tmp_path / "backup")
    worker.submit_outcome(second, empty)
    assert cluster.admin.get_campaign(campaign).task_counts == {"rerun": 1}


@pytest.mark.parametrize("cause", ["several_parts", "large_result"])
def test_unit_runs_again_if_a_restore_has_lost_its_early_candidates(cluster, tmp_path, monkeypatch, cause):
    if cause == "several_parts":
        monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", 1)
    else:
        monkeypatch.setattr(worker_results, "MAX_BODY_SIZE", 1)
    has_result, has_backup, has_final_result, is_restored = (threading.Event() for _ in range(4))
    submit_result = CoordinatorLink.submit_result

    async def delay_result(link, submission):
        if isinstance(submission.task, tasks.ExploreTask):
            has_result.set()
            await asyncio.to_thread(wait_until, has_backup.is_set)
            if submission.outcome.is_final:
                has_final_result.set()
                await asyncio.to_thread(wait_until, is_restored.is_set)
        return await submit_result(link, submission)

    monkeypatch.setattr(CoordinatorLink, "submit_result", delay_result)
    # One unit has all scenarios. Its hits are all candidates, which precede its final result.
    scenario_limit = 8 if cause == "several_parts" else 4
    campaign = cluster.start_campaign(Behavior(bugs={"bug": 7}), scenario_limit=scenario_limit)
    cluster.start_worker("worker-0", 2)
    wait_until(has_result.is_set)
    create_backup(cluster.config, "admin", tmp_path / "backup")
    has_backup.set()
    wait_until(has_final_result.is_set)
    wait_until(cluster.list_finding_ids)
    wait_until(lambda: cluster.admin.get_campaign(campaign).task_counts == {"explore": 1})
    restore_alone(cluster, tmp_path / "backup")
    [subject] = [item.subject for item in cluster.admin.get_verdict(campaign).reasons if item.subject]
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", subject, "accepted", campaign))
    is_restored.set()
    assert cluster.wait_until_settled(campaign).verdict.verdict == "blocked"


class DeduplicatingEngine(fake_engine.FakeEngine):
    """As in the real engine, a rerun omits the reports that a known one explains."""

    def rerun(self, request):
        result = super().rerun(request)
        return msgspec.structs.replace(result, reports=()) if request.known_reports else result


def create_deduplicating_engine(protocol, builds):
    return DeduplicatingEngine(Behavior(traps=("trap",)))


def test_rerun_runs_again_if_a_restore_has_lost_the_report_that_it_knew(
    cluster, worker, tmp_path, monkeypatch
):
    cluster.admin.submit_scenarios(worker.run_clean_campaign(), [b"trap"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask))
    campaign = cluster.start_campaign(Behavior(traps=("trap",)), scenario_limit=4)
    by_kind = {tasks.get_kind(task): task for task in worker.poll_tasks(2)}
    worker.complete_unit(by_kind["explore"])
    create_backup(cluster.config, "admin", tmp_path / "backup")
    report = Report("client_failure", "alpha", "alpha", "a trap", b"other")
    outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)), is_final=False)
    worker.submit_outcome(by_kind["explore"], outcome)
    ScriptedWorker(cluster).poll_tasks(0)  # This releases the lease of the rerun.
    has_result, is_restored = threading.Event(), threading.Event()
    submit_result = CoordinatorLink.submit_result

    async def delay_result(link, submission):
        if submission.task.id == by_kind["rerun"].id:
            has_result.set()
            await asyncio.to_thread(wait_until, is_restored.is_set)
        return await submit_result(link, submission)

    monkeypatch.setattr(CoordinatorLink, "submit_result", delay_result)
    monkeypatch.setattr(fake_engine, "FACTORY", "test_restore:create_deduplicating_engine")
    cluster.start_worker("worker-0")
    wait_until(has_result.is_set)
    restore_alone(cluster, tmp_path / "backup")
    is_restored.set()
    assert get_codes(cluster.wait_until_settled(campaign).verdict) == {"restored", "report"}


def test_inconclusive_rerun_of_a_report_that_a_restore_has_lost_leaves_the_gate_readable(
    cluster, worker, tmp_path
):
    campaign = worker.run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1), scenario_limit=1)
    unit = worker.take_task(tasks.ExploreTask)

    def take_report_rerun(scenario):
        report = Report("client_failure", scenario.decode(), "alpha", "a trap", scenario)
        outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)), is_final=False)
        ScriptedWorker(cluster).submit_outcome(unit, outcome)
        [rerun] = [task for task in worker.poll_tasks(8) if isinstance(task, tasks.RerunTask)]
        return rerun

    first = take_report_rerun(b"first")
    worker.submit_outcome(first, passed := tasks.Explored(ExploreResult(Statistics())))
    create_backup(cluster.config, "admin", tmp_path / "backup")
    second = take_report_rerun(b"second")
    assert parse_task_id(second.id)[:2] == (parse_task_id(first.id).segment, 1)
    restore_alone(cluster, tmp_path / "backup")
    observations = Observations(reports=(Report("client_failure", "second", "alpha", "a trap", b"second"),))
    worker.submit_outcome(second, msgspec.structs.replace(passed, observations=observations))
    assert get_codes(cluster.admin.get_verdict(campaign)) >= {"restored", "report"}


def test_result_that_a_coordinator_cannot_record_does_not_occupy_its_executor(cluster, monkeypatch):
    def fail(*_):
        raise KeyError("a bug")

    monkeypatch.setattr(results._SubmissionWriter, "_add_exploration", fail)
    cluster.start_worker("worker-0")
    campaign = cluster.start_campaign(scenario_limit=1)
    assert "quarantined" in get_codes(cluster.wait_until_settled(campaign).verdict)


@pytest.mark.parametrize("task_type", [tasks.ExploreTask, tasks.ScenarioTask])
def test_divergence_of_a_campaign_that_a_restore_has_lost_blocks_its_builds(
    cluster, worker, tmp_path, task_type
):
    campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    later = cluster.start_campaign(seed=1, scenario_limit=4)
    if task_type is tasks.ScenarioTask:
        cluster.admin.submit_scenarios(later, [b"scenario"])
    task = worker.take_task(task_type)
    restore_alone(cluster, tmp_path / "backup")
    worker.complete_unit(task, "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    assert cluster.admin.get_verdict(campaign).verdict == "blocked"


@pytest.mark.parametrize("kind", ["minimized", "duplicate", "unreproduced", "other candidate"])
def test_analysis_whose_candidate_a_restore_has_lost_keeps_its_evidence(cluster, worker, tmp_path, kind):
    campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask), "bug")
    task = worker.take_task(tasks.AnalyzeTask)
    restore_alone(cluster, tmp_path / "backup")
    cause, hit = create_cause("bug"), create_reproduction(b"minimized", "bug")
    analysis, codes = {
        "minimized": (Analysis(cause, hit), {"work"}),
        "duplicate": (Analysis(cause), {"unconfirmed"}),
        "unreproduced": (
            Analysis(report=Report("nondeterminism", "alpha", "alpha", "differs", b"scenario")),
            {"report", "work"},
        ),
        "other candidate": (Analysis(cause, candidates=(hit,)), {"unconfirmed", "work"}),
    }[kind]
    worker.submit_outcome(task, tasks.Analyzed(analysis))
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"restored", *codes}


def test_confirmation_whose_occurrence_a_restore_has_lost_forbids_clean(cluster, worker, tmp_path):
    campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    task = worker.take_task(tasks.ConfirmTask)
    restore_alone(cluster, tmp_path / "backup")
    worker.complete_confirmation(task)
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"restored", "unconfirmed"}


def test_minimization_whose_report_a_restore_has_lost_keeps_that_report(cluster, worker, tmp_path):
    campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    report = Report("client_failure", "alpha", "alpha", "a trap", b"scenario")
    outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), outcome)
    task = worker.take_task(tasks.MinimizeTask)
    restore_alone(cluster, tmp_path / "backup")
    worker.submit_outcome(task, tasks.Minimized(msgspec.structs.replace(report, minimized_scenario=b"s")))
    assert "report" in get_codes(cluster.admin.get_verdict(campaign))


def test_task_whose_known_causes_a_restore_has_lost_is_obsolete_and_does_not_fail(cluster, worker, tmp_path):
    cluster.start_campaign(scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "a", "b")
    create_backup(cluster.config, "admin", tmp_path / "backup")
    worker.complete_analysis(first := worker.take_task(tasks.AnalyzeTask), "a")
    poll = msgspec.json.encode(tasks.PollRequest("machine/2", 8, 8, []))
    reply = cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/poll", poll)
    assignments = msgspec.json.decode(reply, type=tasks.PollReply).assignments
    [second] = [item for item in assignments if isinstance(item.task, tasks.AnalyzeTask)]
    restore_alone(cluster, tmp_path / "backup")
    request = msgspec.json.encode(tasks.FeedRequest(second.known, {}, first.build_set, second.task.id))
    with pytest.raises(RequestError) as error:
        cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/feeds", request)
    assert error.value.status == HTTPStatus.GONE


def test_worker_sends_its_coverage_again_after_a_restore(cluster, tmp_path):
    campaign = cluster.start_campaign(scenario_limit=4)
    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.start_worker("worker-0")
    expected = cluster.wait_until_settled(campaign).verdict.coverage
    restore_alone(cluster, tmp_path / "backup")
    assert expected
    assert cluster.wait_until_settled(campaign).verdict.coverage == expected


def test_divergence_of_lost_client_names_reaches_the_verdict_on_their_digests(cluster, worker, tmp_path):
    campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    builds = fake_engine.write_builds(cluster.directory / "inputs", Behavior())
    renamed = {f"{name}-2": build for name, build in builds.items()}
    cluster.admin.start_campaign(create_spec(renamed, scenario_limit=4), renamed)
    unit = worker.take_task(tasks.ExploreTask)
    restore_alone(cluster, tmp_path / "backup")
    worker.complete_unit(unit, "bug")
    assert "work" in get_codes(cluster.admin.get_verdict(campaign))


def test_held_result_brings_back_builds_that_a_restore_has_lost(cluster, tmp_path, monkeypatch):
    create_backup(cluster.config, "admin", tmp_path / "backup")
    has_result, is_restored, submit_result = (
        threading.Event(),
        threading.Event(),
        CoordinatorLink.submit_result,
    )

    async def delay_result(link, submission):
        has_result.set()
        await asyncio.to_thread(wait_until, is_restored.is_set)
        return await submit_result(link, submission)

    monkeypatch.setattr(CoordinatorLink, "submit_result", delay_result)
    lost = cluster.admin.get_campaign(cluster.start_campaign(Behavior(bugs={"bug": 1}), scenario_limit=1))
    cluster.start_worker("worker-0")
    wait_until(has_result.is_set)
    restore_alone(cluster, tmp_path / "backup")
    assert cluster.admin.list_campaigns() == []
    is_restored.set()

    [finding] = wait_until(cluster.list_finding_ids)
    assert cluster.admin.get_finding(finding).build_set == lost.spec.build_set
    digests = sorted(lost.verdict.builds.values())
    assert sum(cluster.inspect_storage(name).builds == digests for name in STORAGE_NODES) >= 2
    restarted = cluster.start_campaign(Behavior(bugs={"bug": 1}), scenario_limit=1)
    assert cluster.admin.get_verdict(restarted).verdict == "blocked"


def test_worker_cannot_register_builds_that_it_was_not_assigned(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=4)
    unit, digest = worker.take_task(tasks.ExploreTask), hashlib.sha256(b"other").hexdigest()
    other = api.BuildSet("fake", 1, {"alpha": api.BuildReference(digest, "native")})
    forged = msgspec.structs.replace(unit, build_set=other.get_id())
    with pytest.raises(RequestError, match="does not exist"):
        worker.submit_outcome(forged, tasks.Explored(ExploreResult(Statistics())), build_set=other)
    with pytest.raises(RequestError, match="has not asked"):
        cluster.send_request("coordinator-0", "worker", "PUT", f"/v1/work/builds/{digest}", b"other")
    assert [status.id for status in cluster.admin.list_campaigns()] == [campaign]
