"""Evidence is saved although its task fails, or its result exceeds a request."""

from random import Random

import fake_engine
import msgspec
import pytest
from cluster_harness import get_codes
from fake_engine import Behavior
from msgspec import structs

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.batches import decompress_items
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.worker import results
from forkhunt.model.finding import Report
from forkhunt.model.work import (
    Analysis,
    DuplicateHits,
    ExploreResult,
    Observations,
    Statistics,
)

pytestmark = pytest.mark.slow


SIZE_LIMIT = 10_000
SCENARIOS = tuple(Random(seed).randbytes(SIZE_LIMIT // 2) for seed in range(12))
CANDIDATES = tuple(fake_engine.create_reproduction(scenario, "bug") for scenario in SCENARIOS[:4])
REPORTS = tuple(Report("client_failure", "key", "alpha", "", scenario) for scenario in SCENARIOS[4:8])
DUPLICATES = (DuplicateHits("bug", 3, CANDIDATES[0], SCENARIOS[8:11]),)
OBSERVATIONS = Observations(CANDIDATES[2:], reports=REPORTS[2:], hit_scenarios=SCENARIOS[11:])
OTHER_OBSERVATIONS = OBSERVATIONS + Observations(duplicates=DUPLICATES)


class FailingEngine(fake_engine.FakeEngine):
    """Raises after it has run the submitted scenarios."""

    observations = Observations()

    def run_scenarios(self, *arguments):
        self.observations = Observations(super().run_scenarios(*arguments).candidates)
        raise RuntimeError("an experiment failed")

    def take_observations(self):
        observations, self.observations = self.observations, Observations()
        return observations


def create_failing_engine(protocol, builds):
    return FailingEngine(Behavior(witnesses={"witness": "bug"}))


def list_scenarios(outcome):
    text = msgspec.json.encode(outcome)
    batches = getattr(outcome, "hit_batches", ())
    hits = {hit for batch in batches for hit in decompress_items(batch.data)}
    return hits | {scenario for scenario in SCENARIOS if msgspec.json.encode(scenario) in text}


def test_divergence_blocks_although_its_task_fails(cluster, monkeypatch):
    monkeypatch.setattr(fake_engine, "FACTORY", "test_partial_results:create_failing_engine")
    campaign = cluster.start_campaign(scenario_limit=4)
    cluster.admin.submit_scenarios(campaign, [b"witness"])
    cluster.start_worker("worker")
    assert cluster.wait_until_settled(campaign).verdict.verdict == "blocked"


@pytest.mark.parametrize(
    "outcome",
    [
        results.pack_part(
            tasks.Explored(
                ExploreResult(Statistics(), (), CANDIDATES[:2], DUPLICATES, REPORTS[:2]),
                observations=OBSERVATIONS,
            ),
            tasks.ResultLimits(),
        ),
        tasks.Rechecked(
            fake_engine.create_fix(candidates=CANDIDATES[:2], reports=REPORTS[:2]),
            observations=OTHER_OBSERVATIONS,
        ),
        tasks.Analyzed(
            Analysis(candidates=CANDIDATES[:2]),
            observations=OTHER_OBSERVATIONS + Observations(reports=REPORTS[:2]),
        ),
    ],
    ids=lambda outcome: type(outcome).__name__,
)
def test_large_result_is_split_without_losing_a_scenario(monkeypatch, outcome):
    monkeypatch.setattr(results, "MAX_BODY_SIZE", SIZE_LIMIT)
    parts = list(results.split_outcome(outcome))
    assert max(len(msgspec.json.encode(part)) for part in parts) <= SIZE_LIMIT
    assert set().union(*map(list_scenarios, parts)) == set(SCENARIOS)
    assert [getattr(part, "is_final", True) for part in parts] == [False] * (len(parts) - 1) + [True]
    assert type(parts[-1]) is type(outcome)


def test_analysis_can_send_a_candidate_of_the_largest_submitted_scenario_ahead(cluster, worker):
    campaign = cluster.start_campaign(Behavior(bugs={"bug": 1}), scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    candidate = fake_engine.create_reproduction(bytes(api.MAX_BODY_SIZE * 3 // 4), "other")
    part, _ = results.split_outcome(tasks.Analyzed(Analysis(candidates=(candidate,))))
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), part)
    assert cluster.admin.get_campaign(campaign).task_counts["analyze"] == 2


def test_unit_keeps_the_reports_of_all_its_parts():
    parts = [tasks.Explored(ExploreResult(Statistics(), reports=(report,))) for report in REPORTS]
    assert results.merge_parts(parts).result.reports == REPORTS


def test_hits_that_an_earlier_version_dropped_forbid_clean(cluster, worker, monkeypatch):
    append_record = ReplicatedLog.append_record

    def append_as_earlier_version(log, record):
        is_completion = isinstance(record, records.TaskCompleted)
        return append_record(log, structs.replace(record, dropped_hit_count=5) if is_completion else record)

    with monkeypatch.context() as patch:
        patch.setattr(ReplicatedLog, "append_record", append_as_earlier_version)
        cluster.start_campaign(Behavior("earlier"), scenario_limit=4)
        worker.complete_unit(worker.take_task(tasks.ExploreTask))
    assert get_codes(cluster.wait_until_settled(worker.run_clean_campaign()).verdict) == {"dropped_hits"}


def test_first_analysis_of_a_rerun_keeps_the_divergences_of_its_experiments(cluster, worker):
    first = worker.run_clean_campaign()
    cluster.admin.submit_scenarios(first, [b"submitted"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask))
    cluster.admin.stop_campaign(cluster.start_campaign(Behavior("second"), scenario_limit=4))
    rerun = worker.take_task(tasks.RerunTask)
    worker.submit_outcome(rerun, tasks.Explored(ExploreResult(Statistics(), candidates=CANDIDATES[:1])))
    analysis = Analysis(fake_engine.create_cause("bug"), CANDIDATES[0])
    outcome = tasks.Analyzed(analysis, observations=Observations(hit_scenarios=(b"experiment",)))
    assert "rerun" not in cluster.admin.get_campaign(first).task_counts
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), outcome)
    assert cluster.admin.get_campaign(first).task_counts["rerun"] == 1
