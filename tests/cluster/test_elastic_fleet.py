"""Limits in core-hours, and workers that come and go."""

import json
import re
import subprocess
import sys

import fake_engine
import pytest
from cluster_harness import get_codes, wait_until
from fake_engine import Behavior
from fleet_simulation import Simulation
from test_commands import write_campaign

from benchmarks.fleet_results import create_builds, create_reproduction, create_spec, create_statistics
from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cli.main import run_command
from forkhunt.cluster import tasks
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http.estimate import TimeEstimator
from forkhunt.cluster.coordinator.http.progress import add_progress
from forkhunt.cluster.coordinator.scheduling import policy
from forkhunt.cluster.worker import builds
from forkhunt.model.errors import InputError
from forkhunt.model.work import ExploreResult

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("worker_counts", [[4], [60], [60, 12], [4, 60, 2, 20]])
def test_core_hours_do_not_depend_on_the_fleet(worker_counts):
    simulation = Simulation(0, 16, core_hours=2.0)
    for generation, worker_count in enumerate(worker_counts):
        simulation.workers = {f"machine-{index}/{generation}": 0 for index in range(worker_count)}
        simulation.run_seconds(7)
    while not (status := simulation.cluster.get_status(simulation.base)).is_settled:
        assert simulation.cluster.now < 1000
        simulation.run_seconds(1)
    assert (status.close_reason, status.verdict.verdict) == ("core_hours", "clean")
    assert 7200 <= status.search_cpu_seconds < 7200 * 1.02


def test_compilation_does_not_use_core_hours(cluster, worker):
    campaign = cluster.start_campaign(core_hours=1.0)
    outcome = tasks.Explored(ExploreResult(fake_engine.create_statistics(10)))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome, cpu_seconds=4000, setup_seconds=3100)
    worker.poll_tasks(0)
    status = cluster.admin.get_campaign(campaign)
    assert (status.close_reason, status.progress) == (None, 0.25)
    [reason] = cluster.admin.stop_campaign(campaign).verdict.reasons
    assert reason.message == "the campaign was stopped after 0.25 of 1 core-hours"


def test_core_hours_come_from_the_file_or_the_option(cluster, tmp_path, capsys):
    path = write_campaign(tmp_path, Behavior())
    assert (
        run_command(
            ["campaign", "start", str(path), "--core-hours", "2", "--cluster", str(cluster.directory)]
        )
        == 0
    )
    text = path.read_text()
    path.write_text(text.replace("scenarios = 40", "Core_Hours = 2"))
    assert load_spec(path)[0].get_id() == capsys.readouterr().out.strip()
    assert load_spec(path, duration="1h")[0].core_hours is None
    run_command(["gate", str(path), "--cluster", str(cluster.directory), "--json"])
    assert json.loads(capsys.readouterr().out)["campaign"] == load_spec(path)[0].get_id()
    for core_hours in (0, float("nan"), float("inf")):
        with pytest.raises(InputError, match="out of range"):
            load_spec(path, core_hours=core_hours)
    path.write_text(text.replace("scenarios = 40", "scenarios = 40\ncore_hours = 2"))
    with pytest.raises(InputError, match="set only one of"):
        load_spec(path)


def list_estimates(simulation, campaign, seconds):
    """Return each second's estimate, with the time that was really left."""
    cluster, estimator, samples = simulation.cluster, TimeEstimator(simulation.cluster.state), []
    while not (status := cluster.get_status(campaign)).is_settled and len(samples) < seconds:
        if len(samples) % 2 == 0:
            estimator.add_samples(cluster.now)
        samples.append((add_progress(cluster.state, status, estimator).remaining_s, cluster.now))
        simulation.run_seconds(1)
    return [(estimate, cluster.now - time_s) for estimate, time_s in samples]


def test_estimate_includes_rechecks():
    simulation = Simulation(1, 4, scenario_limit=4)
    cluster = simulation.cluster
    [unit] = cluster.poll_tasks("machine-0/0", 4, 1)
    result = ExploreResult(create_statistics(4), candidates=tuple(map(create_reproduction, range(60))))
    cluster.submit_outcome("machine-0/0", unit.task, tasks.Explored(result), 1)
    simulation.run_seconds(400)
    campaign = cluster.start_campaign(create_spec(create_builds("fix"), duration_s=60))
    samples = list_estimates(simulation, campaign, 1000)
    assert samples[0][1] > 250
    known = [(estimate, actual) for estimate, actual in samples[60:-60] if estimate is not None]
    assert len(known) > 100
    assert all(estimate == pytest.approx(actual, rel=0.35) for estimate, actual in known)


def test_estimate_follows_a_smaller_fleet():
    simulation = Simulation(10, 4, core_hours=2.0)
    simulation.run_seconds(60)
    simulation.workers = dict(list(simulation.workers.items())[:2])
    samples = list_estimates(simulation, simulation.base, 1000)
    assert all(estimate == pytest.approx(actual, rel=0.2) for estimate, actual in samples[120:-120])
    assert len(samples) > 500


def test_activity_says_why_a_duration_advances_slowly():
    simulation = Simulation(3, 1, duration_s=3600)
    cluster, estimator, activities = simulation.cluster, TimeEstimator(simulation.cluster.state), []
    for _ in range(2):
        for _ in range(100):
            simulation.run_seconds(2)
            estimator.add_samples(cluster.now)
        activities.append(
            add_progress(cluster.state, cluster.get_status(simulation.base), estimator).activity
        )
        simulation.workers = dict(list(simulation.workers.items())[:1])
    assert activities[0] == "searching"
    assert re.search(
        r"counts completed work, and it now gets [01]\.\d of its peak of 3 executors", activities[1]
    )


def test_worker_deletes_the_builds_that_it_used_least_recently(cluster, monkeypatch):
    monkeypatch.setattr(builds, "MAX_STORE_SIZE", 0)
    cluster.start_worker("worker-0")
    stored_counts = []
    for name, min_unused_s in ("first", 1e6), ("second", 1e6), ("third", 0.001):
        monkeypatch.setattr(builds, "MIN_UNUSED_S", min_unused_s)
        status = cluster.wait_until_settled(cluster.start_campaign(Behavior(name), scenario_limit=4))
        assert status.verdict.verdict == "clean"
        stored_counts.append(len(list((cluster.directory / "worker-0/builds").iterdir())))
    assert stored_counts == [2, 3, 2]


def start_worker_process(cluster, *options):
    arguments = "--cluster", cluster.directory, "--data-dir", cluster.directory / "process", "--jobs", "1"
    command = sys.executable, "-m", "forkhunt", "worker", *arguments, "--engine", fake_engine.FACTORY
    return subprocess.Popen([*command, *options])


def test_worker_hands_its_task_back_on_sigterm(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 1e6)
    campaign = cluster.start_campaign(Behavior(scenario_seconds=1000), scenario_limit=4)
    with start_worker_process(cluster) as process:
        wait_until(lambda: cluster.admin.get_campaign(campaign).task_counts)
        assert worker.poll_tasks() == []
        process.terminate()
    assert process.returncode == 0
    assert list(cluster.connect_client("coordinator-0").get_health().workers) == ["machine/1"]
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    assert get_codes(cluster.admin.get_verdict(campaign)) == set()


def test_worker_exits_only_when_idle(cluster):
    campaign = cluster.start_campaign(Behavior(scenario_seconds=2), scenario_limit=4)
    with start_worker_process(cluster, "--idle-timeout", "5s") as process:
        pass
    assert (process.returncode, cluster.admin.get_verdict(campaign).verdict) == (0, "clean")


def test_idle_worker_prepares_the_builds_before_its_first_task(cluster, worker, tmp_path, monkeypatch):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 1e6)
    monkeypatch.setenv(fake_engine.PREPARATION_VARIABLE, str(path := tmp_path / "prepared"))
    cluster.start_campaign(Behavior("next release"), scenario_limit=4)
    worker.take_task(tasks.ExploreTask)
    cluster.start_worker("worker-0")
    wait_until(lambda: path.exists() and path.read_text() == "next release")


@pytest.mark.parametrize(("returns", "is_quarantined"), [(True, False), (False, True)])
def test_only_workers_that_stay_lost_count_against_their_task(returns, is_quarantined):
    """An overloaded fleet misses heartbeats, but a worker that its task has ended polls under a new name."""
    cluster = MemoryCluster()
    campaign = cluster.state.campaigns[
        cluster.start_campaign(create_spec(create_builds("a"), scenario_limit=1))
    ]
    for index in range(2 * tuning.MAX_ATTEMPTS * tuning.LOST_LEASES_PER_FAILURE):
        cluster.poll_tasks(worker := f"machine-{index}/0", 1, 1)
        for _ in range(2 * tuning.MISSED_POLL_LIMIT):
            cluster.now += 1
            cluster.poll_tasks("observer/0", 1, 0)
        if returns:
            poll = tasks.PollRequest(worker, 1, 0, [])
            for event in policy.PollArrived(poll), policy.PollAbandoned(poll):
                cluster.policy.step(event, cluster.now)
    assert bool(campaign.quarantined_unit_count) == is_quarantined
