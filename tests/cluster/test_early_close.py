"""A campaign that closed below its limit is not `clean`, and starting it again completes it."""

from pathlib import Path

import fake_engine
import msgspec
import pytest
import zstandard
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster, get_codes
from fake_engine import Behavior

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.scheduling.planner import UnitPlanner
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.storage.messages import ExchangeRequest
from forkhunt.cluster.streams import Entry
from forkhunt.model.work import ExploreResult

pytestmark = pytest.mark.slow


# From create_short_campaigns.py.
FIXTURE = Path(__file__).with_name("fixtures") / "short-campaigns.zst"
PASSED = tasks.Explored(ExploreResult(fake_engine.create_statistics(32)))


def quarantine_only_unit(cluster: ThreadCluster, worker: ScriptedWorker) -> tuple[str, tasks.ExploreTask]:
    campaign = cluster.start_campaign(scenario_limit=1000)
    for _ in range(3):
        worker.submit_outcome(unit := worker.take_task(tasks.ExploreTask), tasks.Failed("out of memory"))
    worker.poll_tasks(0)
    return campaign, unit


def test_resumed_campaign_runs_the_scenarios_that_its_quarantined_unit_had_reserved(cluster, worker):
    campaign, _ = quarantine_only_unit(cluster, worker)
    cluster.start_campaign(scenario_limit=1000)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), PASSED)
    assert cluster.admin.get_verdict(campaign).verdict == "incomplete"
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    status = cluster.admin.get_campaign(campaign)
    assert (status.verdict.verdict, status.statistics.scenario_count) == ("clean", 1000)


def test_late_completion_of_a_quarantined_unit_does_not_stand_for_its_reservation(cluster, worker):
    campaign, unit = quarantine_only_unit(cluster, worker)
    worker.submit_outcome(unit, PASSED)
    [reason] = cluster.admin.get_verdict(campaign).reasons
    assert reason.message == "the campaign was closed by failed units after 32 of 1,000 scenarios"
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", campaign))
    assert cluster.admin.get_verdict(campaign).verdict == "clean"


@pytest.fixture
def upgraded_cluster(stopped_cluster):
    stopped_cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    stopped_cluster.wait_until_ready()
    entries = [
        Entry(*fields) for fields in msgspec.msgpack.decode(zstandard.decompress(FIXTURE.read_bytes()))
    ]
    for name in STORAGE_NODES:
        body = msgspec.msgpack.encode(ExchangeRequest(entries, {}))
        stopped_cluster.send_request(name, "coordinator", "POST", "/v1/exchange", body)
    return stopped_cluster


def test_campaigns_that_an_earlier_release_closed_too_early_are_completed(upgraded_cluster):
    def get_reasons() -> dict[int, set[str]]:
        return {item.spec.seed: get_codes(item.verdict) for item in cluster.admin.list_campaigns()}

    cluster, worker = upgraded_cluster, ScriptedWorker(upgraded_cluster)
    assert get_reasons() == {1: {"open"}, 2: {"stopped"}, 3: set(), 4: set()}
    worker.complete_unit(unit := worker.take_task(tasks.ExploreTask))
    assert unit.scenario_limit == 1000 - 32

    cluster.start_campaign(Behavior(salt=2), seed=2, duration_s=1.0)
    cluster.start_campaign(Behavior(salt=3), seed=3, duration_s=1.0)
    for expected in {"open"}, set():
        worker.submit_outcome(worker.take_task(tasks.ExploreTask), PASSED, work_seconds=0.4)
        worker.poll_tasks(0)
        assert get_reasons() == {1: set(), 2: expected, 3: set(), 4: set()}


def add_unit(state: CoordinatorState, elapsed_s: float, work_s: float, *, is_legacy: bool = False) -> None:
    """Issue and complete a unit. An earlier release had ten executors, and this one has one."""
    campaign, fleet, stream = state.campaigns["campaign"], Fleet(), 1 if is_legacy else 2
    fleet.register_poll(poll := tasks.PollRequest("host/1", 1, 1, []), 0.0)
    unit = UnitPlanner(state, fleet, campaign, stream).create_unit(poll)
    peak_fleet = (0, 10) if is_legacy else (1, 1)
    apply_record(state, (stream, 0), records.UnitIssued(unit, elapsed_s, 0, peak_fleet, not is_legacy))
    apply_record(
        state, (stream, 0), records.TaskCompleted("builds", unit.id, "host/1", 0.0, work_seconds=work_s)
    )


def test_neither_a_new_peak_nor_the_rest_of_the_duration_makes_up_missing_search():
    state, spec = CoordinatorState(), api.CampaignSpec(api.BuildSet("fake", 1, {}), duration_s=100.0)
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    campaign = state.campaigns["campaign"]
    add_unit(state, 0.0, 50.0, is_legacy=True)
    apply_record(state, (1, 0), records.TaskCompleted("builds", "other", "host/1", 0.0, work_seconds=350.0))
    add_unit(state, 50.0, 10.0, is_legacy=True)
    assert campaign.compute_missing_work_s() == pytest.approx(300)
    add_unit(state, 60.0, 400.0)
    assert campaign.compute_missing_work_s() == pytest.approx(300)
    add_unit(state, 100.0, 301.0)
    assert not campaign.is_below_limit()


@pytest.mark.parametrize(
    ("duration_s", "elapsed_s", "expected"),
    [(None, 500.0, None), (100.0, 10.0, None), (100.0, 80.0, 20_000_000), (100.0, 110.0, 0)],
)
def test_only_the_last_units_of_a_duration_have_its_remaining_work(duration_s, elapsed_s, expected):
    state, fleet = CoordinatorState(), Fleet()
    spec = api.CampaignSpec(api.BuildSet("fake", 1, {}), duration_s=duration_s)
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    fleet.register_poll(poll := tasks.PollRequest("host/1", 1, 1, []), 0.0)
    unit = UnitPlanner(state, fleet, state.campaigns["campaign"], 1, elapsed_s).create_unit(poll)
    assert unit.remaining_work == expected
