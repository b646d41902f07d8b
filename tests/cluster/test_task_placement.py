"""A task avoids its finder's machine only while another machine can run it."""

import errno
import os
from types import SimpleNamespace

import msgspec
import pytest
from cluster_harness import TIMEOUT_S, ScriptedWorker, wait_until
from fake_engine import Behavior

from forkhunt.cluster import tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http import server
from forkhunt.cluster.transport.blobs import BlobStore

pytestmark = pytest.mark.slow


def add_confirmations(cluster, worker) -> None:
    cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")


def test_machine_with_a_full_disk_does_not_keep_a_finding_from_being_saved(cluster, monkeypatch):
    write_blob = BlobStore.write_blob

    async def fail_on_one_worker(store, digest, chunks):
        if "worker-1" in store.directory.parts:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        await write_blob(store, digest, chunks)

    monkeypatch.setattr(BlobStore, "write_blob", fail_on_one_worker)
    cluster.start_worker("worker-1", 2)
    cluster.start_worker("worker-0")
    campaign = cluster.start_campaign(Behavior(bugs={"hot": 1}), scenario_limit=1)
    assert cluster.wait_until_settled(campaign).verdict.verdict == "blocked"


def test_worker_of_another_campaign_does_not_hold_back_an_audit(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)
    other = cluster.start_campaign(Behavior(salt=1))
    cluster.admin.stop_campaign(other)
    poll = tasks.PollRequest("dedicated/1", 1, 0, [], campaign=other)
    cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/poll", msgspec.json.encode(poll))
    cluster.start_worker("worker-0")
    assert cluster.wait_until_settled(cluster.start_campaign(scenario_limit=4)).verdict.verdict == "clean"


def test_finder_that_fails_over_first_does_not_confirm_its_own_finding(cluster, worker, monkeypatch):
    add_confirmations(cluster, worker)
    monkeypatch.setattr(tuning, "FAILOVER_POLL_COUNT", 10_000, raising=False)
    assert ScriptedWorker(cluster, coordinator="coordinator-1").poll_tasks(2) == []
    remote = ScriptedWorker(cluster, "remote/1", "coordinator-1")
    assert list(map(tasks.get_kind, remote.poll_tasks(2))) == ["confirm", "confirm"]


def test_only_machine_confirms_its_own_finding_after_a_failover(cluster, worker):
    add_confirmations(cluster, worker)
    assert ScriptedWorker(cluster, coordinator="coordinator-1").take_task(tasks.ConfirmTask).avoided_workers


def test_last_attempt_goes_to_the_finder_if_the_other_machine_keeps_failing(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)
    add_confirmations(cluster, worker)
    remote = ScriptedWorker(cluster, "remote/1")
    remote.take_task(tasks.ConfirmTask)
    for _ in range(tuning.MAX_ATTEMPTS - 1):
        assert worker.poll_tasks() == []
        remote.submit_outcome(task := remote.take_task(tasks.ConfirmTask), tasks.Failed("Input/output error"))
    assert (remote.poll_tasks(), worker.poll_tasks()) == ([], [task])


def test_second_scheduler_reserves_no_scenario_until_the_fleet_has_moved(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "INITIAL_UNIT_WINDOW", 1)
    monkeypatch.setattr(tuning, "MIN_UNIT_WINDOW", 1)
    cluster.start_campaign(scenario_limit=3)
    unlimited = cluster.start_campaign(seed=1)
    poll = msgspec.json.encode(tasks.PollRequest("other/1", 2, 2, [], interval_s=600, is_fallback=True))
    reply = cluster.send_request("coordinator-1", "worker", "POST", "/v1/work/poll", poll)
    assignments = msgspec.json.decode(reply, type=tasks.PollReply).assignments
    assert [item.task.campaign for item in assignments] == [unlimited]


def test_finder_that_stays_with_another_coordinator_does_not_confirm_its_own_finding(
    cluster, worker, monkeypatch
):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)
    monkeypatch.setattr(tuning, "REMOTE_WORKERS_TIMEOUT_S", TIMEOUT_S, raising=False)
    (remote := ScriptedWorker(cluster, "remote/1", "coordinator-1")).poll_tasks(0)
    add_confirmations(cluster, worker)
    assert worker.poll_tasks(2) == []
    assert list(map(tasks.get_kind, wait_until(lambda: remote.poll_tasks(2)))) == ["confirm", "confirm"]


@pytest.mark.parametrize("obstacle", ["paused_coordinator", "full_disk"])
def test_finder_does_not_wait_for_an_unable_worker_of_another_coordinator(
    cluster, worker, monkeypatch, obstacle
):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)
    add_confirmations(cluster, worker)
    [status] = cluster.admin.list_campaigns()
    failed = [status.spec.build_set.get_id()] if obstacle == "full_disk" else []
    poll = msgspec.json.encode(tasks.PollRequest("remote/1", 1, 0, [], failed_build_sets=failed))
    cluster.send_request("coordinator-1", "worker", "POST", "/v1/work/poll", poll)
    if obstacle == "paused_coordinator":
        cluster.nodes["coordinator-1"].pause()
    assert worker.take_task(tasks.ConfirmTask).avoided_workers


def test_wall_clock_does_not_decide_which_builds_are_the_latest(cluster, worker, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(server, "time", SimpleNamespace(time=lambda: 4e9))
        first = worker.save_finding("first")
    second = worker.save_finding("second")
    worker.poll_tasks(0)
    cluster.admin.submit_scenarios(first, [b"scenario"])
    statuses = cluster.admin.list_campaigns()
    assert [status.id for status in statuses] == [first, second]
    # Blocked builds owe reruns only while they are the latest.
    assert (statuses[1].task_counts, statuses[1].is_settled) == ({"rerun": 1}, False)
