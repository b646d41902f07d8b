"""Whole campaigns, with real agents and executor processes."""

import asyncio
import threading

import pytest
from cluster_harness import STORAGE_NODES, TIMEOUT_S, ThreadCluster, get_codes, wait_until
from fake_engine import Behavior, FakeEngine, write_builds

from forkhunt.cluster import api, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.model.campaign import GateOptions

pytestmark = pytest.mark.slow


def run_campaign(cluster: ThreadCluster, behavior: Behavior, **options: object) -> api.CampaignStatus:
    if "worker-0" not in cluster.nodes:
        cluster.start_worker("worker-0", 2)
    return cluster.wait_until_settled(cluster.start_campaign(behavior, **{"scenario_limit": 60, **options}))


def get_statuses(cluster: ThreadCluster, campaign: str) -> dict[str, str | None]:
    return {finding.signature: finding.status for finding in cluster.admin.list_findings(campaign)}


@pytest.mark.parametrize("executors_per_budget", [90, 1], ids=["one_part", "several_parts"])
def test_each_cause_is_saved_once_and_every_hit_is_counted(cluster, monkeypatch, executors_per_budget):
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", executors_per_budget)
    status = run_campaign(cluster, Behavior(bugs={"rare": 40, "hot": 1}), scenario_limit=701)

    findings = {finding.signature: finding for finding in cluster.admin.list_findings()}
    assert status.verdict.verdict == "blocked"
    assert status.statistics.scenario_count == status.statistics.unique_scenario_count == 701
    assert status.statistics.node_count_histogram == {16: 701}
    assert findings.keys() == {"hot", "rare"}
    assert findings["hot"].hit_count + findings["rare"].hit_count == 701
    assert (findings["hot"].atom_count, findings["hot"].minimized_atom_count) == (9, 2)


def test_fix_loop(cluster):
    first = run_campaign(cluster, Behavior(bugs={"a": 3, "b": 3}), scenario_limit=100)
    # Bug b misses the saved scenarios now, and is too rare for this campaign's own search.
    shifted = run_campaign(cluster, Behavior(bugs={"b": 500}, salt=1), scenario_limit=4)
    assert shifted.verdict.verdict == "blocked"
    assert get_statuses(cluster, shifted.id) == {"a": "fixed", "b": "reproduces"}

    fixed = run_campaign(cluster, Behavior())
    assert fixed.verdict.verdict == "clean"
    assert fixed.statistics.scenario_count == 60
    assert get_statuses(cluster, fixed.id) == {"a": "fixed", "b": "fixed"}
    assert get_statuses(cluster, first.id) == {"a": "reproduces", "b": "reproduces"}


def test_duration_closes_a_campaign(cluster):
    status = run_campaign(cluster, Behavior(scenario_seconds=0.001), scenario_limit=None, duration_s=0.3)
    assert (status.close_reason, status.verdict.verdict) == ("duration", "clean")


def test_submitted_scenario_turns_clean_into_blocked(cluster):
    status = run_campaign(cluster, Behavior(bugs={"rare": 200}), scenario_limit=4)
    assert status.verdict.verdict == "clean"
    scenarios = [b"%d" % index for index in range(400)]
    engine = FakeEngine(Behavior(bugs={"rare": 200}))
    [candidate, *_] = engine.run_scenarios(scenarios, []).candidates

    assert cluster.admin.submit_scenarios(status.id, [candidate.scenario]).verdict.verdict != "clean"
    assert cluster.wait_until_settled(status.id).verdict.verdict == "blocked"


@pytest.mark.parametrize(
    ("behavior", "expected_codes"),
    [
        (Behavior(defect="never_finalizes"), {"minimum"}),
        (Behavior(defect="crashes"), {"minimum", "quarantined", "stopped"}),
        (Behavior(defect="fails_audits"), {"report"}),
        (Behavior(defect="fails_analysis", bugs={"a": 1}), {"report", "unreproduced"}),
        (Behavior(defect="fails_replays", bugs={"a": 1}), {"report", "unconfirmed"}),
    ],
    ids=lambda value: getattr(value, "defect", ""),
)
def test_defect_gives_incomplete_and_no_finding(cluster, behavior, expected_codes):
    status = run_campaign(cluster, behavior, scenario_limit=3)
    assert (status.verdict.verdict, get_codes(status.verdict)) == ("incomplete", expected_codes)
    assert cluster.list_finding_ids() == []


def test_reports_are_deduplicated_and_block_only_on_request(cluster):
    tolerant = run_campaign(cluster, Behavior(defect="stalls"))
    assert (tolerant.verdict.verdict, tolerant.verdict.report_counts) == ("clean", {"stall": 1})
    assert cluster.list_finding_ids() == []

    strict = run_campaign(cluster, Behavior(defect="stalls"), gate=GateOptions(blocking_reports=("stall",)))
    assert (strict.verdict.verdict, get_codes(strict.verdict)) == ("incomplete", {"report"})


def test_open_campaigns_take_turns_on_one_executor(cluster, worker):
    campaigns = [cluster.start_campaign(seed=seed) for seed in range(3)]
    served = []
    for _ in range(2 * len(campaigns)):
        worker.complete_unit(unit := worker.take_task(tasks.ExploreTask))
        served.append(unit.campaign)
    assert served == 2 * campaigns


def test_late_copy_of_a_start_does_not_cost_a_campaign_its_turn(cluster, worker, monkeypatch):
    """A slow request to start a campaign is also sent to the next coordinator, and both save it."""
    first_caches, is_released, save_build = [], threading.Event(), BuildCache.save_build

    async def delay_first_start(self, digest):
        if not first_caches:
            first_caches.append(self)
            await asyncio.to_thread(is_released.wait, TIMEOUT_S)
        await save_build(self, digest)

    for build in write_builds(cluster.directory / "inputs", Behavior()).values():
        path = f"/v1/builds/{build.digest}"
        cluster.send_request("coordinator-0", "admin", "PUT", path, build.path.read_bytes())
    for name in STORAGE_NODES:
        wait_until(lambda name=name: len(cluster.inspect_storage(name).builds) == 2)
    monkeypatch.setattr(BuildCache, "save_build", delay_first_start)
    campaigns = [cluster.start_campaign(seed=seed) for seed in range(2)]
    record_count = sum(cluster.admin.get_health().lengths.values())
    is_released.set()
    wait_until(lambda: sum(cluster.admin.get_health().lengths.values()) > record_count)
    assert worker.take_task(tasks.ExploreTask).campaign == campaigns[0]
