"""The regression set is bounded for each class of hits, has no scenario twice, and runs on all executors."""

from collections import Counter
from functools import partial
from pathlib import Path
from random import Random

import fake_engine
import msgspec
import pytest
from cluster_harness import ThreadCluster, create_spec
from create_fixtures import read_entries, replay_entries
from fake_engine import Behavior
from test_stored_history import WORKER, run_task
from test_stored_history import create_spec as create_release_spec

from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin import gate_reports
from forkhunt.cluster.admin import text as cluster_text
from forkhunt.cluster.batches import decompress_items, hash_hit_class, select_scenarios
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.segments import IdSet
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.entries import decode_entry, get_payload_data
from forkhunt.cluster.worker import results
from forkhunt.model.work import CorpusEntry, DuplicateHits, ExploreResult, Observations, Statistics

HIT_COUNT = 700
FIXTURES = Path(__file__).parent / "fixtures"


def list_records(cluster: ThreadCluster, record_type: type) -> list:
    entries = max((cluster.inspect_storage(f"storage-{index}").entries for index in range(3)), key=len)
    decoded = (decode_entry(entry).record for entry in entries)
    return [record for record in decoded if isinstance(record, record_type)]


def create_outcome(prefix: str = "", **hit_counts: int) -> tasks.Explored:
    """Return a result with these numbers of hits, by class. Each scenario is CLASS-PREFIXINDEX.

    The hits of the class "bug" are tied to that cause.
    """
    duplicates = []
    for hit_class, count in hit_counts.items():
        scenarios = tuple(f"{hit_class}-{prefix}{index}".encode() for index in range(count))
        sample = fake_engine.create_reproduction(scenarios[0], "bug")
        tied, ambiguous = (scenarios, ()) if hit_class == "bug" else ((), scenarios)
        duplicates.append(DuplicateHits("bug", count, sample, tied, ambiguous, hit_class))
    return tasks.Explored(ExploreResult(fake_engine.create_statistics(4), duplicates=tuple(duplicates)))


class Releases(MemoryCluster):
    """`rerun_scenarios` has what each rerun ran, and `hits` is what the reruns find, by scenario."""

    def __init__(self) -> None:
        super().__init__()
        self.rerun_scenarios: list[bytes] = []
        self.hits: dict[bytes, str] = {}

    def read_scenarios(self, task: tasks.RerunTask) -> list[bytes]:
        payloads = [get_payload_data(self.log.records[index]) for _, index in task.batches]
        return select_scenarios(task, payloads)

    def run_task(self, assignment: tasks.Assignment) -> tuple[tasks.Outcome, float]:
        if isinstance(task := assignment.task, tasks.AnalyzeTask):
            candidate = msgspec.msgpack.decode(self.log.records[task.candidate[1]].data)
            return run_task(assignment, bytes.fromhex(candidate["values"][1]).decode())
        if not isinstance(task, tasks.RerunTask):
            return run_task(assignment)
        self.rerun_scenarios += (scenarios := self.read_scenarios(task))
        hits = (fake_engine.create_reproduction(key, self.hits[key]) for key in scenarios if key in self.hits)
        return tasks.Explored(ExploreResult(Statistics(), candidates=tuple(hits))), 1.0

    def search_release(self, release: int, *outcomes: tasks.Explored) -> str:
        """Run a campaign whose first unit finds the cause "bug", and whose later ones have `outcomes`."""
        campaign = self.start_campaign(create_release_spec(release, scenario_limit=None))
        candidate = fake_engine.create_reproduction(b"first", "bug")
        remaining = [tasks.Explored(ExploreResult(Statistics(), candidates=(candidate,))), *outcomes]
        while remaining:
            [assignment] = self.poll_tasks(WORKER, 1, 1)
            if isinstance(assignment.task, tasks.ExploreTask):
                outcome = results.pack_part(remaining.pop(0), assignment.limits)
                self.submit_outcome(WORKER, assignment.task, outcome, 1.0)
            else:
                self.submit_outcome(WORKER, assignment.task, *self.run_task(assignment))
        self.save_record(records.CampaignClosed(campaign, "duration", 0.0))
        self.run_until_idle(self.run_task)
        return campaign

    def verify_release(self, release: int) -> api.Verdict:
        """Run a campaign whose search finds nothing. Only its reruns stay in `rerun_scenarios`."""
        self.rerun_scenarios.clear()
        campaign = self.start_campaign(create_release_spec(release))
        self.run_until_idle(self.run_task)
        return self.get_status(campaign).verdict

    def waive_omission(self, verdict: api.Verdict) -> api.Verdict:
        """Waive the only reason of `verdict`, and return the next verdict."""
        [reason] = verdict.reasons
        assert reason.code == "omitted_hits" and reason.subject
        builds = self.state.builds[self.state.campaigns[verdict.campaign].build_set]
        waiver = api.Decision("1", "waive", reason.subject, builds.digest_key, "a reason", "admin", 0.0)
        self.save_record(records.DecisionMade(waiver))
        return self.get_status(verdict.campaign).verdict

    def count_classes(self) -> Counter[str]:
        return Counter(item.partition(b"-")[0].decode() for item in self.rerun_scenarios if b"-" in item)


@pytest.fixture
def small_bounds(monkeypatch):
    for name, value in {
        "MAX_HITS_PER_CLASS": 100,
        "MAX_HITS_PER_CAUSE": 150,
        "RESERVED_HITS_PER_CLASS": 8,
        "MAX_KEPT_HITS": 50,
    }.items():
        monkeypatch.setattr(tuning, name, value)


@pytest.mark.parametrize("unit_count", [3, 100])
def test_rare_bug_behind_a_frequent_one_blocks_the_next_release_however_long_the_campaign(
    monkeypatch, unit_count
):
    """The last unit has the only hit of the rare bug, which is counted under the frequent one's finding."""
    monkeypatch.setattr(tuning, "MAX_KEPT_HITS", tuning.MAX_HITS_PER_CLASS)
    classes = {f"frequent{index}": 400 for index in range(5)}
    outcomes = [create_outcome(f"{unit}.", **classes) for unit in range(unit_count)]
    releases = Releases()
    releases.search_release(0, *outcomes, create_outcome("last", rare=1, **classes))
    assert len(releases.state.findings) == 1
    releases.hits[b"rare-last0"] = "rare"
    assert releases.verify_release(1).verdict == "blocked"

    releases.hits.clear()
    verdict = releases.waive_omission(releases.verify_release(2))
    kept_count = releases.count_classes().total()
    # The minimized form counts toward the limit, and the rare hit is beyond it.
    assert kept_count == tuning.MAX_HITS_PER_CAUSE
    assert (verdict.verdict, verdict.dropped_hit_count) == ("clean", 2000 * (unit_count + 1) + 1 - kept_count)


def test_ambiguous_hit_beyond_the_bound_of_its_class_blocks_the_next_release():
    releases = Releases()
    outcomes = (create_outcome(f"{unit}.", a=tuning.MAX_HITS_PER_CLASS) for unit in range(3))
    releases.search_release(0, *outcomes)
    releases.hits[b"a-2.7"] = "rare"
    assert releases.verify_release(1).verdict == "blocked"


def test_untested_scenarios_of_a_frequent_bug_do_not_displace_a_later_one():
    """The untested occurrences of a trap, untested stalls and unclaimed divergences share one class."""
    groups = [b"trap-%d" % index for index in range(2 * tuning.MAX_HITS_PER_CLASS)], [b"fork-0"]
    outcomes = (
        msgspec.structs.replace(create_outcome(), observations=Observations(hit_scenarios=tuple(group)))
        for group in groups
    )
    releases = Releases()
    releases.search_release(0, *outcomes)
    releases.hits[b"fork-0"] = "rare"
    assert releases.verify_release(1).verdict == "blocked"


def test_tied_hits_are_bounded_and_their_omission_needs_a_waiver(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_KEPT_HITS", 500)
    releases = Releases()
    releases.search_release(0, *(create_outcome(f"{unit}.", bug=1000) for unit in range(5)))
    verdict = releases.waive_omission(releases.verify_release(1))
    assert releases.count_classes() == {"bug": tuning.MAX_HITS_PER_CLASS}
    assert (verdict.verdict, verdict.dropped_hit_count) == ("clean", 5000 - tuning.MAX_HITS_PER_CLASS)


def test_tied_hit_beyond_the_bound_of_its_class_blocks_the_next_release():
    releases = Releases()
    releases.search_release(0, create_outcome(bug=tuning.MAX_HITS_PER_CLASS), create_outcome("last", bug=1))
    releases.hits[b"bug-last0"] = "rare"
    assert releases.verify_release(1).verdict == "blocked"


def test_one_waiver_of_omitted_hits_covers_all_builds_and_the_rest_of_their_campaign(small_bounds):
    releases = Releases()
    releases.search_release(0, *(create_outcome(f"{unit}.", a=80) for unit in range(5)))
    assert sum(isinstance(record, records.HitsOmitted) for record in releases.log.records) == 1
    releases.waive_omission(releases.verify_release(1))
    verdict = releases.verify_release(2)
    assert (verdict.verdict, verdict.waiver_count, verdict.dropped_hit_count) == ("clean", 1, 300)


@pytest.mark.parametrize(("unit_hit_count", "is_kept"), [(100, True), (101, False)])
def test_analysis_keeps_all_its_hits_until_a_unit_has_omitted_one(small_bounds, unit_hit_count, is_kept):
    def run_task_with_hits(assignment):
        outcome, seconds = Releases.run_task(releases, assignment)
        if isinstance(task := assignment.task, tasks.AnalyzeTask) and task.is_sample:
            observations = Observations(hit_scenarios=tuple(b"derived-%d" % index for index in range(200)))
            outcome = msgspec.structs.replace(outcome, observations=observations)
        return outcome, seconds

    releases = Releases()
    releases.run_task = run_task_with_hits
    releases.search_release(0, create_outcome(a=unit_hit_count))
    verdict = releases.verify_release(1)
    assert (releases.count_classes()["derived"] == 200, verdict.verdict == "clean") == (is_kept, is_kept)


def test_each_release_keeps_some_hits_of_a_full_class_until_twice_its_limit(small_bounds, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_KEPT_HITS", 0)
    releases = Releases()
    counts = []
    for release in range(16):
        releases.search_release(release, *[create_outcome(f"{release}.{unit}.", a=80) for unit in range(3)])
        counts.append(
            sum(
                record.hit_classes.count(hash_hit_class("bug", "a"))
                for record in releases.log.records
                if isinstance(record, records.HitsKept)
            )
        )
    assert counts == [*range(100, 200, 8), 200, 200, 200]


def test_scenario_that_several_releases_find_is_rerun_once():
    releases = Releases()
    for release in range(3):
        releases.search_release(release, create_outcome(a=40), create_outcome(a=50))
    assert releases.verify_release(3).verdict == "clean"
    assert releases.count_classes() == {"a": 50}


def test_set_of_ids_is_exact_and_independent_of_their_order():
    ids = [api.compute_id("hit", index) for index in range(20_000)]
    forward, backward = IdSet(), IdSet()
    for first, last in zip(ids[::2] * 2, reversed(ids[::2] * 2), strict=True):
        forward.add_id(first)
        backward.add_id(last)
    assert forward == backward and sum(map(len, forward.buckets.values())) == 8 * len(ids[::2])
    assert [item for item in ids if item in forward] == ids[::2]


def test_blocked_builds_do_not_rerun_the_hits_of_their_own_findings():
    releases = Releases()
    releases.search_release(0, create_outcome(a=500))
    campaign = releases.start_campaign(create_release_spec(1))
    recurrence = fake_engine.create_recurrence(fake_engine.create_reproduction(b"again", "bug"))

    def reproduce_finding(assignment):
        is_recheck = isinstance(assignment.task, tasks.RecheckTask)
        return (tasks.Rechecked(recurrence), 1.0) if is_recheck else releases.run_task(assignment)

    releases.run_until_idle(reproduce_finding, 1)
    status = releases.get_status(campaign)
    assert (status.verdict.verdict, status.is_settled, releases.count_classes()) == ("blocked", True, {})


def test_stopped_builds_that_are_blocked_get_no_further_check_until_they_are_revived():
    releases = Releases()
    blocked = releases.search_release(0)
    releases.save_record(records.CampaignClosed(blocked, "stopped", 0.0))
    releases.start_campaign(create_release_spec(1))
    releases.run_until_idle(partial(run_task, bug="other"))
    build_set = releases.state.campaigns[blocked].build_set
    assert "recheck" not in releases.state.builds[build_set].cpu_seconds
    assert (releases.get_status(blocked).task_counts, releases.get_status(blocked).is_settled) == ({}, True)
    releases.save_record(records.CampaignRevived(blocked, 1, 2))
    assert [item.task.build_set for item in releases.poll_tasks(WORKER, 1, 1)] == [build_set]


@pytest.mark.parametrize(("worker_count", "executor_count"), [(50, 1), (20, 64)])
def test_reruns_are_spread_over_all_executors(worker_count, executor_count):
    """Each round lasts as long as its longest part. Parts of a whole batch would leave executors idle."""
    releases, hit_count = Releases(), 1000
    releases.search_release(0, create_outcome(a=hit_count))
    campaign = releases.start_campaign(create_release_spec(1))
    releases.save_record(records.CampaignClosed(campaign, "scenarios", 0.0))
    workers = [f"machine-{index}/0" for index in range(worker_count)]
    for worker in workers:
        releases.poll_tasks(worker, executor_count, 0)
    duration, task_count = 0, 0
    while releases.get_status(campaign).task_counts:
        held = [
            (worker, item)
            for worker in workers
            for item in releases.poll_tasks(worker, executor_count, executor_count)
        ]
        reruns = [item.task for _, item in held if isinstance(item.task, tasks.RerunTask)]
        duration += max(
            (len(releases.read_scenarios(task)[:: task.part_count]) for task in reruns), default=0
        )
        task_count += len(reruns)
        for worker, assignment in held:
            releases.submit_outcome(worker, assignment.task, *releases.run_task(assignment))
    assert len(releases.rerun_scenarios) == len(set(releases.rerun_scenarios)) == hit_count + 2
    assert duration <= 2 * hit_count / (worker_count * executor_count) + 4
    assert task_count <= hit_count / 3


@pytest.mark.parametrize("executors_per_budget", [90, 1], ids=["one_part", "two_parts"])
def test_real_workers_omit_the_hits_of_a_full_class_and_verdicts_count_them(
    cluster, small_bounds, monkeypatch, executors_per_budget
):
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", executors_per_budget)
    cluster.start_worker("worker-0", 2)
    campaign = cluster.start_campaign(Behavior(bugs={"hot": 1}), scenario_limit=HIT_COUNT)
    assert cluster.wait_until_settled(campaign).verdict.verdict == "blocked"
    assert [item.campaign_hit_count for item in cluster.admin.list_findings(campaign)] == [HIT_COUNT]
    batches = list_records(cluster, records.HitsKept)
    assert tuning.MAX_HITS_PER_CLASS <= sum(record.hit_count for record in batches) < HIT_COUNT / 2

    campaign = cluster.start_campaign(scenario_limit=4)
    [reason] = cluster.wait_until_settled(campaign).verdict.reasons
    assert reason.code == "omitted_hits"
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", campaign))
    verdict = cluster.admin.get_verdict(campaign)
    count, report = verdict.dropped_hit_count, gate_reports.GateReport(verdict)
    assert verdict.verdict == "clean" and HIT_COUNT / 2 < count < HIT_COUNT
    assert f"not kept for reruns: {count}" in cluster_text.format_verdict(verdict)
    assert f"not kept for reruns: {count}" in gate_reports.format_junit(report)
    assert f"not kept for reruns` | {count}" in gate_reports.format_markdown(report)


def test_hits_that_an_earlier_release_omitted_need_one_waiver_for_all_builds():
    """`create_omitted_hits_fixture.py` ran on 7df98ba. Its second campaign has waived the first's hits."""
    entries = read_entries(FIXTURES / "omitted-hits-7df98ba")
    all_records = [decode_entry(entry).record for entry in entries]
    [waiver] = (item.decision for item in all_records if isinstance(item, records.DecisionMade))
    omitted_count = sum(item.hits.hit_count for item in all_records if isinstance(item, records.HitsOmitted))
    releases = Releases()
    releases.state.replace_content(replay_entries(entries))
    releases.state.waivers.clear()
    kept_count = sum(item.hit_count for item in all_records if isinstance(item, records.HitsKept))
    rerun_counts = Counter()

    def count_reruns(assignment):
        if isinstance(task := assignment.task, tasks.RerunTask) and task.batch_kind == "hits":
            positions = [(entry.stream, entry.index) for entry in entries]
            payloads = [all_records[positions.index(position)].data for position in task.batches]
            rerun_counts[task.build_set] += len(select_scenarios(task, payloads))
        return run_task(assignment)

    campaign = releases.start_campaign(spec := create_release_spec(1))
    releases.run_until_idle(count_reruns)
    assert rerun_counts[spec.build_set.get_id()] == kept_count > 0
    [reason] = releases.get_status(campaign).verdict.reasons
    assert (reason.code, reason.subject) == ("omitted_hits", waiver.subject)
    assert f"{omitted_count:,} hits" in reason.message

    releases.save_record(records.DecisionMade(waiver))
    verdict = releases.get_status(campaign).verdict
    assert (verdict.verdict, verdict.waivers, verdict.dropped_hit_count) == ("clean", [waiver], omitted_count)


@pytest.mark.parametrize(("executor_count", "has_units"), [(8, False), (500, True)])
def test_large_fleet_searches_while_the_rechecks_of_new_builds_run(executor_count, has_units):
    releases = Releases()
    releases.search_release(0)
    releases.start_campaign(create_release_spec(1, scenario_limit=None))
    kinds = {
        tasks.get_kind(item.task) for item in releases.poll_tasks(WORKER, executor_count, executor_count)
    }
    assert kinds == ({"recheck", "explore"} if has_units else {"recheck"})


def test_samples_that_find_nothing_new_stop_growing_the_state(monkeypatch):
    monkeypatch.setattr(tuning, "MIN_SAMPLES_PER_CLASS", 1000)
    monkeypatch.setattr(tuning, "ANALYSIS_SHARE", 1.0)
    sizes = []
    for unit_count in (100, 200):
        releases = Releases()
        campaign = releases.search_release(
            0, *(create_outcome(f"{unit}.", a=1) for unit in range(unit_count))
        )
        builds = releases.state.builds[releases.state.campaigns[campaign].build_set]
        assert builds.consecutive_duplicate_counts["a"] == unit_count
        known_count = sum(releases.state.get_snapshot(builds.id).lengths.values())
        sizes.append((known_count, len(releases.state.added_ids), len(builds.task_hits)))
    assert sizes[0] == sizes[1]


def test_size_of_a_result_does_not_depend_on_the_hits_of_full_classes():
    limits = tasks.ResultLimits(full_classes=(hash_hit_class("bug", "a"), tasks.UNCLASSIFIED))
    observations = Observations(hit_scenarios=(b"x",))
    outcomes = [
        msgspec.structs.replace(create_outcome(a=count, b=1), observations=observations)
        for count in (1000, 9000)
    ]
    packed = [results.pack_part(item, limits) for item in outcomes]
    assert len({len(msgspec.json.encode(item)) for item in packed}) == 1
    assert [item.omitted_count for item in packed] == [1001, 9001]
    assert [decompress_items(batch.data) for batch in packed[0].hit_batches] == [[b"b-0"]]


def test_samples_of_frequent_classes_become_rare_and_never_displace_a_new_class():
    thinner, frequent, sampled = results.SampleThinner(), dict.fromkeys("abcde", 2), []
    for counts in [frequent] * 300 + [frequent | {"late": 1}]:
        parts = [results.pack_part(create_outcome(**counts), tasks.ResultLimits(True)) for _ in range(2)]
        outcome = thinner.thin_samples("builds", results.merge_parts(parts))
        duplicates = outcome.result.duplicates
        sampled += [item.hit_class for item in duplicates]
        assert sum(item.hit_count for item in duplicates) + outcome.unsampled_counts["bug"] == 2 * sum(
            counts.values()
        )
    assert sorted(sampled) == sorted([*"abcde" * 5, "late"])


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
    first, *entries = results.pack_part(outcome, limits).result.corpus
    rate = len(entries) * unit.part_count * worker_count * tuning.EVENTS_PER_CORE_SECOND / unit.event_budget
    assert first == record and rate == pytest.approx(tuning.CORPUS_BYTES_PER_SECOND, rel=0.05)
