"""Beyond a limit, a unit stands for its hits. Later builds regenerate them, or the verdict says why not."""

from random import Random

import fake_engine
import msgspec
import pytest
from cluster_harness import ScriptedWorker, ThreadCluster, create_spec
from fake_engine import Behavior

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin import gate_reports
from forkhunt.cluster.admin import text as cluster_text
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.worker import results
from forkhunt.cluster.worker.executor import derive_seed
from forkhunt.model.work import CorpusEntry, DuplicateHits, ExploreResult, Observations, Statistics

HIT_COUNT = 700


def list_records(cluster: ThreadCluster, record_type: type) -> list:
    entries = max((cluster.inspect_storage(f"storage-{index}").entries for index in range(3)), key=len)
    decoded = (records.decode_entry(entry).record for entry in entries)
    return [record for record in decoded if isinstance(record, record_type)]


def create_outcome(**hit_counts: int) -> tasks.Explored:
    """Return a result with these numbers of hits, by class."""
    duplicates = []
    for hit_class, count in hit_counts.items():
        scenarios = tuple(f"{hit_class}-{index}".encode() for index in range(count))
        sample = fake_engine.create_reproduction(scenarios[0], "bug")
        duplicates.append(DuplicateHits("bug", count, sample, (), scenarios, hit_class))
    return tasks.Explored(ExploreResult(Statistics(), duplicates=tuple(duplicates)))


@pytest.fixture(params=[90, 1], ids=["one_part", "two_parts"])
def omitted(cluster, monkeypatch, request) -> list[tasks.OmittedHits]:
    """Run a campaign in which every scenario diverges, and return what its units omitted."""
    monkeypatch.setattr(tuning, "MAX_KEPT_HITS", 50)
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", request.param)
    cluster.start_worker("worker-0", 2)
    campaign = cluster.start_campaign(Behavior(bugs={"hot": 1}), scenario_limit=HIT_COUNT)
    assert cluster.wait_until_settled(campaign).verdict.verdict == "blocked"
    assert [item.campaign_hit_count for item in cluster.admin.list_findings(campaign)] == [HIT_COUNT]
    assert sum(record.hit_count for record in list_records(cluster, records.HitsKept)) < HIT_COUNT / 2
    return [record.hits for record in list_records(cluster, records.HitsOmitted)]


def test_bug_that_only_an_omitted_hit_shows_blocks_later_builds(cluster, omitted):
    unit, part = omitted[0].unit, max(omitted[0].digests)
    witness = f"{derive_seed(unit.seed, unit.first_part + part)}-3"
    hidden = cluster.start_campaign(Behavior(witnesses={witness: "rare"}), seed=1, scenario_limit=4)
    assert cluster.wait_until_settled(hidden).verdict.verdict == "blocked"

    verdict = cluster.wait_until_settled(correct := cluster.start_campaign(scenario_limit=4)).verdict
    assert (verdict.verdict, verdict.dropped_hit_count) == ("clean", 0)
    assert [item.campaign_hit_count for item in cluster.admin.list_findings(correct)] == [0, 0]


def test_hits_that_cannot_be_regenerated_need_a_waiver_that_later_verdicts_show(
    cluster, omitted, monkeypatch
):
    monkeypatch.setattr(tuning, "MAX_FAILED_REGENERATIONS", 2)
    monkeypatch.setattr(tuning, "MAX_ATTEMPTS", 1)
    monkeypatch.setenv(fake_engine.VERSION_VARIABLE, "1")
    cluster.stop_nodes("worker-0")
    cluster.start_worker("worker-0")
    status = cluster.wait_until_settled(cluster.start_campaign(scenario_limit=4))
    [reason] = status.verdict.reasons
    assert reason.code == "omitted_hits" and "another version of forkhunt" in reason.message
    assert len(list_records(cluster, records.TaskFailed)) < len(omitted)

    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", status.id))
    later = cluster.wait_until_settled(cluster.start_campaign(Behavior(salt=1), scenario_limit=4))
    count = sum(item.hit_count for item in omitted)
    for verdict in (cluster.admin.get_verdict(status.id), later.verdict):
        assert (verdict.verdict, [waiver.id for waiver in verdict.waivers]) == ("clean", ["1"])
        report = gate_reports.GateReport(verdict)
        assert f"not kept for reruns: {count}" in cluster_text.format_verdict(verdict)
        assert f"not kept for reruns: {count}" in gate_reports.format_junit(report)
        assert f"not kept for reruns` | {count}" in gate_reports.format_markdown(report)


def test_regeneration_gets_half_of_a_busy_fleet_and_forbids_clean_until_it_ends(cluster, omitted):
    cluster.stop_nodes("worker-0")
    worker, campaign = ScriptedWorker(cluster, coordinator="coordinator-1"), cluster.start_campaign()
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(fake_engine.create_fix()))
    unit = worker.take_task(tasks.ExploreTask)
    assert [item.status for item in cluster.admin.list_findings(campaign)] == ["pending"]
    assigned = worker.poll_tasks(4)
    assert [getattr(task, "batch_kind", None) for task in assigned[:3]] == ["unit", "unit", None]
    for task in assigned[:2]:
        worker.submit_outcome(task, create_outcome(), cpu_seconds=3600.0)
    for task in (unit, *assigned[2:]):
        worker.complete_unit(task)
    cluster.admin.stop_campaign(campaign)
    for count in range(len(omitted) - 2, 0, -1):
        messages = {reason.code: reason.message for reason in cluster.admin.get_verdict(campaign).reasons}
        assert messages["omitted_hits"].endswith(
            f"units left: {count}, about {count}.0 core-hours, or {count / 4:.1f} hours on 4 executors"
        )
        worker.submit_outcome(worker.take_task(tasks.RerunTask), create_outcome(), cpu_seconds=3600.0)
    assert cluster.admin.get_verdict(campaign).verdict == "clean"


def test_size_of_a_result_does_not_depend_on_its_hits_and_its_digest_covers_each():
    limits = tasks.ResultLimits(omits_hits=True)
    incidental = msgspec.structs.replace(
        create_outcome(a=1000), observations=Observations(hit_scenarios=(b"x",))
    )
    packed = [
        results.pack_part(item, 0, limits)
        for item in (create_outcome(a=1000), create_outcome(a=9000), incidental)
    ]
    assert len({len(msgspec.json.encode(item)) for item in packed}) == 1
    assert len({item.omitted_digests[0] for item in packed}) == 3


def test_samples_of_frequent_classes_become_rare_and_never_displace_a_new_class():
    thinner, frequent, sampled = results.SampleThinner(), dict.fromkeys("abcde", 2), []
    for counts in [frequent] * 300 + [frequent | {"late": 1}]:
        parts = [
            results.pack_part(create_outcome(**counts), part, tasks.ResultLimits(True)) for part in (0, 1)
        ]
        outcome = thinner.thin_samples("builds", results.merge_parts(parts))
        duplicates = outcome.result.duplicates
        sampled += [item.hit_class for item in duplicates]
        assert sum(item.hit_count for item in duplicates) + outcome.unsampled_counts["bug"] == 2 * sum(
            counts.values()
        )
    assert sorted(sampled) == sorted([*"abcde" * 5, "late"])
    assert [tasks.decompress_items(batch.data) for batch in outcome.hit_batches] == [[b"late-0"]]


@pytest.mark.parametrize("worker_count", [100, 1000])
def test_corpus_traffic_does_not_grow_with_the_fleet(tmp_path, worker_count):
    state, fleet = CoordinatorState(), Fleet()
    spec = create_spec(fake_engine.write_builds(tmp_path, Behavior()))
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    for index in range(worker_count):
        fleet.register_poll(poll := tasks.PollRequest(f"{index}", 8, 0, [f"unit-{index}"]), 0.0)
    unit = planner.UnitPlanner(state, fleet, state.campaigns["campaign"], 1).create_unit(poll)
    limits = planner.choose_result_limits(state, fleet, unit, Random(0))
    record = CorpusEntry(b"", (1,), b"record")
    outcome = tasks.Explored(ExploreResult(Statistics(), (record, *[CorpusEntry(bytes(1), (2,))] * 10_000)))
    first, *entries = results.pack_part(outcome, 0, limits).result.corpus
    rate = len(entries) * unit.part_count * worker_count * tuning.EVENTS_PER_CORE_SECOND / unit.event_budget
    assert first == record and rate == pytest.approx(tuning.CORPUS_BYTES_PER_SECOND, rel=0.05)
