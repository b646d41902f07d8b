"""Coordinators and workers that die, pause or lag."""

from collections import Counter

import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, wait_until
from fake_engine import Behavior
from msgspec.structs import replace

from forkhunt.cluster import records, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http import server
from forkhunt.cluster.coordinator.replication import checkpoint, quorum
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.state import reducer
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.storage import log_store
from forkhunt.cluster.storage.messages import ExchangeRequest
from forkhunt.cluster.streams import Entry
from forkhunt.model.errors import UnavailableError

pytestmark = pytest.mark.slow


def test_any_single_node_can_pause_or_die(cluster, worker):
    campaign = worker.save_finding("bug")
    for name in (*STORAGE_NODES, *COORDINATORS):
        cluster.nodes[name].pause()
        assert cluster.admin.get_verdict(campaign).verdict == "blocked"
        cluster.stop_nodes(name)
        assert cluster.admin.get_verdict(campaign).verdict == "blocked"
        cluster.start_nodes(name)
        cluster.wait_until_ready()


def test_coordinator_that_answered_clean_does_not_repeat_it(cluster, worker, monkeypatch):
    # Without the background refresh, only the query's own read can bring the coordinator up to date.
    monkeypatch.setattr(tuning, "REFRESH_INTERVAL_S", 1000)
    campaign = worker.run_clean_campaign()
    clients = [cluster.connect_client(name) for name in COORDINATORS[1:]]
    assert [client.get_verdict(campaign).verdict for client in clients] == ["clean", "clean"]

    cluster.connect_client("coordinator-0").submit_scenarios(campaign, [b"scenario"])
    assert clients[0].get_verdict(campaign).verdict == "incomplete"
    cluster.stop_nodes("storage-0", "storage-1")
    with pytest.raises(UnavailableError, match="no majority"):
        clients[1].get_verdict(campaign)


def test_campaign_finishes_after_its_coordinator_and_a_worker_die(cluster, monkeypatch):
    monkeypatch.setattr(tuning, "MIN_POLL_INTERVAL_S", 0.2)
    campaign = cluster.start_campaign(Behavior(bugs={"bug": 50}, scenario_seconds=0.002), scenario_limit=900)
    cluster.start_worker("worker-0")
    cluster.start_worker("worker-1")
    wait_until(lambda: cluster.admin.get_campaign(campaign).statistics.scenario_count)
    cluster.stop_nodes("worker-0", "coordinator-0")

    status = cluster.wait_until_settled(campaign)
    assert (status.statistics.scenario_count, status.verdict.finding_count) == (900, 1)
    cluster.start_nodes("coordinator-0")
    wait_until(lambda: cluster.connect_client("coordinator-0").get_health().worker_count == 1)


def test_tasks_of_a_silent_worker_move_to_another(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MIN_POLL_INTERVAL_S", 0.05)
    cluster.start_campaign(scenario_limit=4)
    unit = worker.take_task(tasks.ExploreTask)
    assert ScriptedWorker(cluster, "other/1").take_task(tasks.ExploreTask) == unit


def test_minimization_survives_the_loss_of_its_worker(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MIN_POLL_INTERVAL_S", 0.05)
    campaign = cluster.start_campaign(scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    analysis = worker.take_task(tasks.AnalyzeTask)

    other = ScriptedWorker(cluster, "other/1")
    assert other.take_task(tasks.AnalyzeTask) == analysis
    assert cluster.admin.get_verdict(campaign).verdict == "incomplete"
    other.complete_analysis(analysis, "bug")
    for _ in range(2):
        other.complete_confirmation(other.take_task(tasks.ConfirmTask))

    verdict = cluster.admin.get_verdict(campaign)
    assert (verdict.verdict, verdict.finding_count) == ("blocked", 1)


def test_worker_that_expires_during_a_scheduling_pass_gets_no_unit(cluster, worker, monkeypatch):
    cluster.start_campaign(scenario_limit=4)
    with monkeypatch.context() as patch:
        patch.setattr(tuning, "MISSED_POLL_LIMIT", 0)
        patch.setattr(tuning, "READ_TIMEOUT_S", 0)
        with pytest.raises(UnavailableError, match="no majority"):
            worker.poll_tasks()
    worker.take_task(tasks.ExploreTask)


def test_two_schedulers_do_not_count_the_same_seeds_as_unique(cluster, worker, monkeypatch):
    campaign = cluster.start_campaign()
    unit = worker.take_task(tasks.ExploreTask)
    # The second scheduler acts as if it had not yet read the first one's unit.
    create_unit = planner.UnitPlanner.create_unit
    monkeypatch.setattr(
        planner.UnitPlanner, "create_unit", lambda *arguments: replace(create_unit(*arguments), first_part=0)
    )
    monkeypatch.setattr(planner, "find_urgent_tasks", lambda *_: [])
    other_worker = ScriptedWorker(cluster, "other/1", "coordinator-1")
    other_worker.complete_unit(other_worker.take_task(tasks.ExploreTask))
    worker.complete_unit(unit)

    statistics = cluster.admin.get_campaign(campaign).statistics
    assert (statistics.scenario_count, statistics.unique_scenario_count) == (20, 10)


def test_new_coordinator_starts_from_the_checkpoint(stopped_cluster, monkeypatch):
    cluster = stopped_cluster
    monkeypatch.setattr(checkpoint, "RECORDS_PER_CHECKPOINT", 1)
    monkeypatch.setattr(checkpoint, "CHECK_INTERVAL_S", 0.05)
    cluster.start_nodes(*STORAGE_NODES, "coordinator-0")
    cluster.wait_until_ready()
    campaign = ScriptedWorker(cluster).save_finding("bug")
    expected = cluster.admin.get_campaign(campaign)

    def is_checkpointed(name: str) -> bool:
        path = cluster.directory / name / "checkpoint"
        return path.exists() and bool(checkpoint.decode_checkpoint(path.read_bytes()).findings)

    wait_until(lambda: all(map(is_checkpointed, STORAGE_NODES)))
    cluster.stop_nodes("coordinator-0")
    replayed = []
    monkeypatch.setattr(
        server, "apply_record", lambda *arguments: replayed.append(reducer.apply_record(*arguments))
    )
    cluster.start_nodes("coordinator-1")
    assert wait_until(lambda: cluster.admin.get_campaign(campaign)) == expected
    assert replayed == []


@pytest.mark.parametrize(("max_pending_size", "max_read_count"), [(tuning.MAX_PENDING_SIZE, 1), (5000, 100)])
def test_starting_coordinator_keeps_entries_that_wait_for_another_stream(
    cluster, monkeypatch, max_pending_size, max_read_count
):
    cluster.stop_nodes(*COORDINATORS)
    lengths = dict.fromkeys(range(1, 9), 20)
    entries = [
        Entry(stream, index, encode_entry(records.Payload(bytes(1000)), dependencies))
        for stream, length in lengths.items()
        for dependencies in [{other: lengths[other] for other in range(1, stream)}]
        for index in range(length)
    ]
    body = msgspec.msgpack.encode(ExchangeRequest(entries, lengths))
    for name in STORAGE_NODES:
        cluster.send_request(name, "coordinator", "POST", "/v1/exchange", body)
    read_counts = Counter()
    collect_majority = quorum.collect_majority

    async def count_reads(calls):
        replies = await collect_majority(calls)
        read_counts.update((entry.stream, entry.index) for entry in replies[0].entries)
        return replies

    monkeypatch.setattr(quorum, "collect_majority", count_reads)
    monkeypatch.setattr(log_store, "PAGE_SIZE", 16_000)
    monkeypatch.setattr(tuning, "MAX_PENDING_SIZE", max_pending_size)
    cluster.start_nodes("coordinator-0")
    assert wait_until(cluster.connect_client("coordinator-0").get_health).lengths == lengths
    assert max(read_counts.values()) <= max_read_count
