"""A stored scenario that cannot run costs only itself."""

import subprocess
import sys

import pytest
from cluster_harness import ScriptedWorker, get_codes, wait_until
from fake_engine import FACTORY, Behavior
from msgspec import json
from test_reruns import FIXED, PASSED, collect_reruns, get_statuses, run_campaign

from forkhunt.cluster import api, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.model.work import ExploreResult, Observations, Statistics

pytestmark = pytest.mark.slow


HOST = "machine"


def keep_hits(worker, unit, *scenarios):
    observations = Observations(hit_scenarios=scenarios)
    worker.submit_outcome(unit, tasks.Explored(ExploreResult(Statistics()), observations=observations))


@pytest.mark.parametrize("is_submitted", [True, False])
def test_scenarios_beside_one_that_ends_the_executor_still_block(cluster, worker, is_submitted):
    first = cluster.start_campaign(scenario_limit=4)
    scenarios = b"before", b"fatal", b"after"
    if is_submitted:
        cluster.admin.submit_scenarios(first, scenarios)
    else:
        keep_hits(worker, worker.take_task(tasks.ExploreTask), *scenarios)
    status = run_campaign(cluster, Behavior(witnesses={"before": "a", "after": "b"}, exits=("fatal",)))
    assert (status.verdict.verdict, status.verdict.finding_count) == ("blocked", 2)


def test_waiver_of_a_quarantined_rerun_covers_no_hit_that_joins_its_segment(cluster, worker):
    clean = worker.run_clean_campaign()
    other = cluster.start_campaign(Behavior(salt=1))
    unit = worker.take_task(tasks.ExploreTask)
    cluster.admin.stop_campaign(other)
    keep_hits(worker, unit, b"first")
    for _ in range(3):
        worker.submit_outcome(worker.take_task(tasks.RerunTask), tasks.Failed("out of memory"))
    [reason] = cluster.admin.get_verdict(clean).reasons
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", clean))
    assert cluster.admin.get_verdict(clean).verdict == "clean"
    keep_hits(worker, unit, b"second")
    assert get_codes(cluster.admin.get_verdict(clean)) == {"work"}
    assert collect_reruns(cluster, worker, clean) == [b"second"]


def test_hits_beside_one_that_ends_its_worker_still_block(cluster, worker, monkeypatch):
    cluster.start_campaign(scenario_limit=1)
    keep_hits(worker, worker.take_task(tasks.ExploreTask), b"before", b"fatal", b"after")
    monkeypatch.setattr(tuning, "LOST_LEASES_PER_FAILURE", 1)
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 2)
    behavior = Behavior(witnesses={"before": "a", "after": "b"}, worker_exits=("fatal",))
    campaign = cluster.admin.stop_campaign(cluster.start_campaign(behavior)).id
    cluster.admin.revive_campaign(campaign)  # Otherwise its first finding would end its reruns.
    command = [
        sys.executable,
        "-m",
        "forkhunt",
        "worker",
        "--jobs",
        "1",
        "--host-name",
        HOST,
        "--engine",
        FACTORY,
    ]
    command += ["--cluster", cluster.directory, "--data-dir", cluster.directory / "worker-0"]
    processes = [subprocess.Popen(command)]
    # The leases of the last worker do not count as lost. No task waits for one that has failed its builds.
    build_sets = [status.spec.build_set.get_id() for status in cluster.admin.list_campaigns()]
    idle_poll = tasks.PollRequest(f"{HOST}/idle", 1, 0, [], failed_build_sets=build_sets)

    def restart_until_settled():
        cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/poll", json.encode(idle_poll))
        if processes[-1].poll() is not None:
            assert len(processes) <= 10 * tuning.MAX_ATTEMPTS
            processes.append(subprocess.Popen(command))
        return cluster.admin.get_campaign(campaign).is_settled

    try:
        wait_until(restart_until_settled)
    finally:
        processes[-1].terminate()
        processes[-1].wait()
    assert cluster.admin.get_verdict(campaign).finding_count == 2


def test_hit_that_fails_alone_keeps_its_finding_pending_and_is_retried_on_a_new_start(cluster, worker):
    worker.save_finding("bug")
    campaign = cluster.start_campaign(scenario_limit=4)
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), FIXED)
    worker.submit_outcome(worker.take_task(tasks.RerunTask), PASSED)
    for _ in range(tuning.MAX_ATTEMPTS):
        assert get_statuses(cluster, campaign) == {"bug": "pending"}
        worker.submit_outcome(worker.take_task(tasks.RerunTask), tasks.Failed("out of memory"))
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"quarantined"}
    assert get_statuses(cluster, campaign) == {"bug": "pending"}
    cluster.start_campaign(scenario_limit=4)
    worker.submit_outcome(worker.take_task(tasks.RerunTask), PASSED)
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
    assert get_statuses(cluster, campaign) == {"bug": "fixed"}


def test_tasks_of_a_lost_worker_do_not_share_a_worker_again(cluster, worker):
    campaign = cluster.admin.stop_campaign(cluster.start_campaign()).id
    for scenario in (b"fatal", b"valid"):
        cluster.admin.submit_scenarios(campaign, [scenario])
    for task in worker.poll_tasks(2):
        worker.submit_outcome(task, tasks.Failed("lost", is_worker_lost=True))
    other = ScriptedWorker(cluster, "machine/2")
    assert len(wait_until(lambda: other.poll_tasks(2))) == 1
