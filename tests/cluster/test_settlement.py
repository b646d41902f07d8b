"""A campaign settles only after other builds have rerun its scenarios, since a finding there can block it."""

import msgspec
import pytest
from cluster_harness import ScriptedWorker, wait_until
from fake_engine import Behavior
from test_reruns import FIXED, PASSED
from test_restore import store_entry

from forkhunt.cluster import records, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.streams import Entry

pytestmark = pytest.mark.slow


def submit_to_second_release(cluster, worker) -> tuple[str, tasks.RerunTask]:
    """Return the `clean` campaign, and the rerun of its scenario on the first release."""
    worker.run_clean_campaign()
    campaign = cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    by_kind = {tasks.get_kind(task): task for task in worker.poll_tasks(2)}
    worker.complete_unit(by_kind["submitted"])
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
    return campaign, by_kind["rerun"]


@pytest.mark.parametrize("outcome", [PASSED, tasks.Failed("cannot load", is_build_error=True)])
def test_campaign_settles_after_the_reruns_of_its_scenarios(cluster, worker, outcome):
    campaign, rerun = submit_to_second_release(cluster, worker)
    for _ in range(1 if outcome is PASSED else tuning.MAX_ATTEMPTS):
        assert not cluster.admin.get_campaign(campaign).is_settled
        worker.submit_outcome(rerun, outcome)
    assert cluster.admin.get_campaign(campaign).is_settled


def test_worker_of_one_campaign_runs_the_reruns_that_it_waits_for(cluster, worker):
    campaign, rerun = submit_to_second_release(cluster, worker)
    ScriptedWorker(cluster).poll_tasks(0)  # This releases the lease.
    poll = msgspec.json.encode(tasks.PollRequest("machine/1", 1, 1, [], campaign=campaign, interval_s=0))

    def poll_tasks():
        reply = cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/poll", poll)
        return [item.task for item in msgspec.json.decode(reply, type=tasks.PollReply).assignments]

    assert wait_until(poll_tasks) == [rerun]


@pytest.mark.parametrize("is_current", [False, True])
def test_campaign_waits_for_blocked_builds_only_while_they_rerun_scenarios(cluster, worker, is_current):
    worker.save_finding("bug")
    campaign = cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    if is_current:
        stopped = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(bugs={"bug": 1}), seed=1))
        cluster.admin.revive_campaign(stopped.id)
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    build_set, other_tasks = cluster.admin.get_campaign(campaign).spec.build_set.get_id(), []
    while cluster.admin.get_verdict(campaign).verdict != "clean":
        for task in worker.poll_tasks(8):
            if task.build_set != build_set:
                other_tasks.append(task)
            elif isinstance(task, tasks.ExploreTask | tasks.ScenarioTask):
                worker.complete_unit(task)
            else:
                worker.submit_outcome(task, FIXED if isinstance(task, tasks.RecheckTask) else PASSED)
    assert cluster.admin.get_campaign(campaign).is_settled != is_current
    for task in other_tasks:
        worker.submit_outcome(task, PASSED)
    assert cluster.admin.get_campaign(campaign).is_settled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record says that no worker got the unit")
def test_unit_that_a_cut_off_coordinator_saves_late_leaves_its_campaign_settled(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=4)
    dependencies, stream = cluster.admin.get_health().lengths, 7
    worker.complete_unit(unit := worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    cluster.wait_until_settled(campaign)
    late = msgspec.structs.replace(unit, id=planner.compute_unit_id(campaign, stream, 0))
    store_entry(cluster, Entry(stream, 0, encode_entry(records.UnitIssued(late, 0.0), dependencies)))
    assert cluster.admin.get_campaign(campaign).is_settled
