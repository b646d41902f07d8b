"""`clean` means that the planned campaign ran."""

import errno
import itertools
import logging
import os
from pathlib import Path

import fake_engine
import msgspec
import pytest
from cluster_harness import ScriptedWorker, create_spec, get_codes, wait_until
from fake_engine import Behavior

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.scheduling.clock import CampaignClock
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.worker import agent
from forkhunt.cluster.worker.executor import JobRunner
from forkhunt.cluster.worker.jobs import Job
from forkhunt.model.campaign import GateOptions
from forkhunt.model.errors import InputError
from forkhunt.model.work import ExploreResult, SearchOptions

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    ("limit", "expected"),
    [
        ({"duration_s": 259200}, "of 259,200 s"),
        ({"scenario_limit": 10**6}, "after 10 of 1,000,000 scenarios"),
    ],
)
def test_early_stop_is_incomplete_until_waived(cluster, worker, limit, expected):
    campaign = cluster.start_campaign(**limit)
    outcome = tasks.Explored(ExploreResult(fake_engine.create_statistics(10)))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome)
    [reason] = cluster.admin.stop_campaign(campaign).verdict.reasons
    assert reason.code == "stopped" and expected in reason.message
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", campaign))
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
    other = cluster.start_campaign(seed=1, **limit)
    assert "stopped" in get_codes(cluster.admin.stop_campaign(other).verdict)


def test_stop_is_the_plan_of_a_campaign_without_a_limit(cluster, worker):
    campaign = cluster.start_campaign()
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    assert cluster.admin.stop_campaign(campaign).verdict.verdict == "clean"


@pytest.mark.parametrize("limit", [{"scenario_limit": 1000}, {}])
def test_stop_of_a_campaign_that_failures_have_closed_is_final(cluster, worker, limit):
    campaign = cluster.start_campaign(**limit)
    units = worker.poll_tasks(4)
    for unit in units * 3:
        worker.submit_outcome(unit, tasks.Failed("out of memory"))
    worker.poll_tasks(0)
    status = cluster.admin.stop_campaign(campaign)
    assert status.close_reason == "failures" and "stopped" in get_codes(status.verdict)
    cluster.start_campaign(**limit)
    assert cluster.admin.get_campaign(campaign).close_reason == "stopped"


def test_stop_of_a_finished_campaign_changes_nothing(cluster, worker):
    status = cluster.admin.stop_campaign(worker.run_clean_campaign())
    assert (status.close_reason, status.verdict.verdict, status.is_settled) == ("scenarios", "clean", True)


def test_starting_again_retries_quarantined_units_and_reopens_the_campaign(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=16)
    units = worker.poll_tasks(4)
    for unit in units * 3:
        worker.submit_outcome(unit, tasks.Failed("out of memory"))
    worker.poll_tasks(0)
    status = cluster.admin.get_campaign(campaign)
    assert (status.close_reason, get_codes(status.verdict)) == (
        "failures",
        {"stopped", "minimum", "quarantined"},
    )

    assert cluster.start_campaign(scenario_limit=16) == campaign
    for _ in units:
        worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    status = cluster.admin.get_campaign(campaign)
    assert (status.close_reason, status.verdict.verdict) == ("scenarios", "clean")


def test_retry_and_concurrent_failures_give_one_verdict_in_any_order(tmp_path):
    spec = create_spec(fake_engine.write_builds(tmp_path, Behavior()))
    task = tasks.ScenarioTask(id="task", build_set="builds", campaign="campaign", scenarios=(1, 0))
    failures = [
        records.TaskFailed(
            "builds", "task", "worker", key, tasks.Failed("error"), check_version=records.CHECK_VERSION
        )
        for key in "abcde"
    ]
    concurrent = [
        records.CampaignResumed("campaign", 1, ("a", "b", "c")),
        records.CampaignClosed("campaign", "failures", 0.0),
        failures[0],
        *failures[3:],
    ]
    started = records.CampaignStarted("campaign", "builds", spec, "admin", 0.0)
    for order in itertools.permutations(concurrent):
        state = CoordinatorState()
        for record in (started, records.TaskAdded(task), *failures[:3], *order):
            apply_record(state, (1, 0), record)
        assert get_codes(gate.evaluate_gate(state, state.campaigns["campaign"])) == {
            "open",
            "minimum",
            "work",
        }
        assert len(state.builds["builds"].failures["task"]) == 2


@pytest.mark.parametrize(
    ("busy_count", "idle_count", "task_s", "expected_s"),
    [
        (10, 0, 1, 600),
        (10, 0, 60, 600),
        (1, 9, 60, 600),
        (1, 0, 1, 60 / tuning.FULL_RATE_SHARE),
        (0, 9, 1, 0),
    ],
    ids=["healthy", "long_units", "triage", "mostly_dead", "frozen_task"],
)
def test_time_counts_in_proportion_to_the_completed_work(busy_count, idle_count, task_s, expected_s):
    clock = CampaignClock(0.0, 0.0)
    clock.peak_fleet = (0, 10)
    for second in range(1, 601):
        clock.advance_time(1.0, idle_count, busy_count * task_s * (second // task_s))
    assert clock.elapsed_s == pytest.approx(expected_s)


def test_completion_after_a_freeze_counts_neither_the_freeze_nor_the_idle_executors():
    clock = CampaignClock(0.0, 0.0)
    clock.peak_fleet = (0, 10)
    clock.advance_time(600.0, 9, 0.0)
    clock.advance_time(1.0, 0, 3.0)
    assert clock.elapsed_s == pytest.approx(3 / tuning.FULL_RATE_SHARE)


def test_restarted_worker_does_not_raise_the_peak():
    fleet, counts = Fleet(), []
    for name in ("host/old", "host/new", "host/new", "host/old"):
        fleet.register_poll(tasks.PollRequest(name, 4, 0, []), 0.0)
        counts.append(fleet.count_concurrent_executors()[None])
    assert counts == [4, 4, 4, 8]


def test_peak_fleet_survives_a_failover_until_the_campaign_is_started_again(cluster, worker):
    def measure_progress() -> float:
        before_s = client.get_campaign(campaign).elapsed_s
        survivor.submit_outcome(units.pop(), outcome, work_seconds=1e-4 * tuning.FULL_RATE_SHARE)
        survivor.poll_tasks(0)
        return client.get_campaign(campaign).elapsed_s - before_s

    campaign = cluster.start_campaign(duration_s=3600)
    units = worker.poll_tasks(10)
    outcome = tasks.Explored(ExploreResult(fake_engine.create_statistics(1)))
    survivor, client = (
        ScriptedWorker(cluster, "other/1", "coordinator-1"),
        cluster.connect_client("coordinator-1"),
    )
    survivor.poll_tasks(0)
    assert measure_progress() == pytest.approx(1e-5)
    # The work that another coordinator records counts too.
    before_s = client.get_campaign(campaign).elapsed_s
    worker.submit_outcome(units.pop(), outcome, work_seconds=1e-4 * tuning.FULL_RATE_SHARE)
    survivor.poll_tasks(0)
    assert client.get_campaign(campaign).elapsed_s - before_s == pytest.approx(1e-5)

    cluster.start_campaign(duration_s=3600)
    assert measure_progress() == pytest.approx(1e-4)


def test_executor_that_uses_no_cpu_does_not_use_up_the_duration(cluster, monkeypatch):
    monkeypatch.setattr(agent, "WORK_MARGIN_S", 0.0)
    cluster.start_worker("worker-0")
    # Each unit of 30 scenarios sleeps for 0.6 s, so eight take about twice the duration.
    campaign = cluster.start_campaign(Behavior(scenario_seconds=0.02), duration_s=2.5)

    def get_final_status() -> api.CampaignStatus | None:
        status = cluster.admin.get_campaign(campaign)
        return status if status.close_reason or status.statistics.scenario_count >= 8 * 30 else None

    assert wait_until(get_final_status).close_reason is None


def test_two_names_for_one_digest_are_refused_and_never_clean(cluster):
    builds = fake_engine.write_builds(cluster.directory / "inputs", Behavior())
    builds["beta"] = builds["alpha"]
    spec = create_spec(builds)
    with pytest.raises(RequestError, match="alpha and beta have the same digest"):
        cluster.admin.start_campaign(spec, builds)

    state = CoordinatorState()
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    apply_record(state, (1, 1), records.CampaignClosed("campaign", "stopped", 1.0))
    state.campaigns["campaign"].statistics = fake_engine.create_statistics(10)
    [reason] = gate.evaluate_gate(state, state.campaigns["campaign"]).reasons
    assert (reason.code, reason.subject) == ("repeated_build", None)


def test_naming_a_default_keeps_the_id_that_the_first_release_gave(tmp_path):
    builds = fake_engine.write_builds(tmp_path, Behavior())
    from_file = create_spec(builds, duration_s=60.0, search=SearchOptions(), gate=GateOptions())
    named = SearchOptions("GUIDED".lower(), tuple(list(SearchOptions().node_counts)))  # noqa: C414
    specs = [from_file, create_spec(builds, duration_s=60), create_spec(builds, duration_s=60, search=named)]
    assert {spec.get_id() for spec in specs} == {api.compute_id("campaign", from_file)}
    assert msgspec.structs.replace(from_file, search=SearchOptions("random")).get_id() != from_file.get_id()


def test_full_disk_is_logged_and_its_task_is_retried_without_quarantine(cluster, monkeypatch, caplog):
    write_blob, failure_count = BlobStore.write_blob, 0

    async def fail_on_worker(store, digest, chunks):
        nonlocal failure_count
        if "worker-0" in store.directory.parts and failure_count < 5:
            failure_count += 1
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        await write_blob(store, digest, chunks)

    monkeypatch.setattr(BlobStore, "write_blob", fail_on_worker)
    cluster.start_worker("worker-0")
    assert cluster.wait_until_settled(cluster.start_campaign(scenario_limit=4)).verdict.verdict == "clean"
    errors = [getattr(item, "error", "") for item in caplog.records if item.levelno == logging.ERROR]
    assert errors.count(f"the disk of {cluster.directory / 'worker-0'} is full: No space left on device") == 5


def test_engine_error_that_a_quota_caused_names_the_directory(tmp_path, monkeypatch):
    def exceed_quota(protocol_name, builds):
        raise InputError("cannot compile") from OSError(errno.EDQUOT, "quota", Path("cache", "module"))

    monkeypatch.setattr(fake_engine, "create_engine", exceed_quota)
    job = Job(tasks.AuditTask(id="", build_set="", sample=(0, 0)), "fake", {}, [])
    expected = tasks.Failed("the disk of cache is full: quota", full_directory="cache")
    assert JobRunner(fake_engine.FACTORY).run_job(job) == expected


@pytest.mark.parametrize(
    ("unfired_count", "minimum", "is_clean"), [(7, 1, True), (8, 1, False), (8, 0, True)]
)
def test_a_campaign_whose_faults_rarely_fire_is_not_clean(unfired_count, minimum, is_clean):
    spec = api.CampaignSpec(api.BuildSet("fake", 1, {}), gate=GateOptions(min_fired_faults=minimum))
    state = CoordinatorState()
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    apply_record(state, (1, 1), records.CampaignClosed("campaign", "stopped", 1.0))
    campaign, statistics = state.campaigns["campaign"], fake_engine.create_statistics(10)
    campaign.statistics = msgspec.structs.replace(statistics, unfired_scenario_count=unfired_count)
    verdict = gate.evaluate_gate(state, campaign)
    assert verdict.verdict == ("clean" if is_clean else "incomplete")
    messages = [reason.message for reason in verdict.reasons]
    assert messages == ["scenarios in which none of the faults fired: 8 of 10"] * (not is_clean)


def test_transactions_are_no_faults(cluster, worker):
    campaign = cluster.start_campaign(gate=GateOptions(min_fired_faults=3))
    statistics = msgspec.structs.replace(
        fake_engine.create_statistics(10), fired_counts={"drop": 2, "submit": 9}
    )
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(ExploreResult(statistics)))
    [reason] = cluster.admin.stop_campaign(campaign).verdict.reasons
    assert reason.message == "faults that fired: 2, below the minimum of 3"


@pytest.mark.parametrize(
    ("counts", "is_met"), [({}, False), ({"beta to alpha": 1}, False), ({"alpha to beta": 1}, True)]
)
def test_clean_needs_a_run_of_each_declared_upgrade(counts, is_met):
    search = SearchOptions(upgrades=(("alpha", "beta"), ("beta", "beta")))
    state, spec = CoordinatorState(), api.CampaignSpec(api.BuildSet("fake", 1, {}), search=search)
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    apply_record(state, (1, 1), records.CampaignClosed("campaign", "stopped", 1.0))
    campaign = state.campaigns["campaign"]
    campaign.statistics = msgspec.structs.replace(fake_engine.create_statistics(10), upgrade_counts=counts)
    messages = [reason.message for reason in gate.evaluate_gate(state, campaign).reasons]
    assert messages == ["runs with an upgrade from alpha to beta: 0, below the minimum of 1"] * (not is_met)
