"""Every order of applying concurrent records gives the same verdicts and counts."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from typing import Any, NamedTuple

import fake_engine
import msgspec
import pytest
from cluster_harness import TIMEOUT_S, ScriptedWorker
from msgspec import msgpack
from msgspec.structs import replace
from test_reruns import collect_reruns, read_scenarios

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.batches import create_hit_batches
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.http import views
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.state import reruns, seeds
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.streams import Lengths, covers_lengths
from forkhunt.model.campaign import GateOptions
from forkhunt.model.work import ExploreResult, Observations

STREAMS = (1, 2, 3)
SCENARIO_LIMIT = 60


class WrittenRecord(NamedTuple):
    record: records.LogRecord
    dependencies: Lengths


def apply_streams(
    state: CoordinatorState,
    streams: dict[int, list[WrittenRecord]],
    lengths: Lengths,
    generator: random.Random,
) -> None:
    """Apply the records up to `lengths`, in a random order that respects their dependencies."""
    weights = {stream: generator.random() ** 4 for stream in streams}
    while ready := [
        stream
        for stream, length in lengths.items()
        if (index := state.applied.get(stream, 0)) < length
        and covers_lengths(state.applied, streams[stream][index].dependencies)
    ]:
        [stream] = generator.choices(ready, [weights[item] for item in ready])
        index = state.applied.get(stream, 0)
        apply_record(state, (stream, index), streams[stream][index].record)
        state.applied[stream] = index + 1


class ConcurrentWriters:
    """Three coordinators that schedule at once. Each sees only the saved records of the others."""

    def __init__(self, seed: int):
        self.streams: dict[int, list[WrittenRecord]] = {stream: [] for stream in STREAMS}
        self._random = random.Random(seed)
        self._states = {stream: CoordinatorState() for stream in STREAMS}
        self._saved: Lengths = {}
        self._assigned: list[tasks.Task] = []
        self._stream = STREAMS[0]

    def run_step(self) -> None:
        self._stream = self._random.choice(STREAMS)
        state = self._states[self._stream]
        apply_streams(state, self.streams, self._saved, self._random)
        if not state.campaigns or self._random.random() < 0.05:
            self._start_campaign(state)
        else:
            weights = {self._schedule: 6, self._assign_again: 4, self._end_task: 12, self._resume: 0.5}
            [action] = self._random.choices(list(weights), list(weights.values()))
            action(state, self._random.choice(list(state.campaigns.values())))
        if self._random.random() < 0.4:
            self._saved[self._stream] = len(self.streams[self._stream])

    def _append_record(self, record: records.LogRecord) -> None:
        state, stream = self._states[self._stream], self.streams[self._stream]
        stream.append(WrittenRecord(record, dict(state.applied)))
        apply_streams(state, self.streams, {self._stream: len(stream)}, self._random)

    def _start_campaign(self, state: CoordinatorState) -> None:
        index = self._random.randrange(2)
        builds = {
            "alpha": api.BuildReference(f"{index}" * 64, "wasm"),
            "beta": api.BuildReference("b" * 64, "wasm"),
        }
        spec = api.CampaignSpec(
            api.BuildSet("fake", 1, builds),
            scenario_limit=SCENARIO_LIMIT,
            gate=GateOptions(min_unique_scenarios=SCENARIO_LIMIT),
        )
        if spec.get_id() not in state.campaigns:
            ids = spec.get_id(), spec.build_set.get_id()
            self._append_record(
                records.CampaignStarted(
                    *ids, spec, "admin", self._random.random(), None, len(state.campaigns) + 1
                )
            )

    def _schedule(self, state: CoordinatorState, campaign: CampaignState) -> None:
        if campaign.close_reason:
            return
        fleet, executor_count = Fleet(), self._random.choice([2, 5, 200])
        fleet.register_poll(poll := tasks.PollRequest("host/1", executor_count, executor_count, []), 0.0)
        if reason := planner.get_close_reason(campaign, 0.0):
            self._append_record(records.CampaignClosed(campaign.id, reason, 0.0, campaign.resume_count, True))
        elif unit := planner.UnitPlanner(state, fleet, campaign, self._stream).create_unit(poll):
            self._append_record(records.UnitIssued(unit, 0.0, counts_only_own_work=True))
            self._assigned.append(unit)

    def _assign_again(self, state: CoordinatorState, campaign: CampaignState) -> None:
        builds = state.builds[campaign.build_set]
        if choices := list(
            chain(builds.get_tasks(tasks.ExploreTask).values(), reruns.find_reruns(state, builds))
        ):
            self._assigned += [self._random.choice(choices)] * self._random.choice([1, 1, 3])

    def _end_task(self, state: CoordinatorState, _: CampaignState) -> None:
        if not self._assigned:
            return
        task = self._assigned.pop(self._random.randrange(len(self._assigned)))
        # A worker gets a task only once the records behind it are saved.
        while task.build_set not in state.builds or not self._is_known(state, task):
            stream = self._random.choice(STREAMS)
            self._saved[stream] = len(self.streams[stream])
            apply_streams(state, self.streams, self._saved, self._random)
        if self._random.random() < 0.5:
            attempt = f"{self._random.random()}"
            self._append_record(
                records.TaskFailed(
                    task.build_set,
                    task.id,
                    "host/1",
                    attempt,
                    tasks.Failed(attempt, is_build_error=self._random.random() < 0.5),
                    check_version=records.CHECK_VERSION,
                )
            )
            return
        record = records.TaskCompleted(
            task.build_set, task.id, "host/1", 0.0, check_version=records.CHECK_VERSION
        )
        if isinstance(task, tasks.RerunTask):
            hit_count = sum(index % 4 == 0 for _, index in task.batches)
            hits = {"finding": hit_count} if hit_count else {}
            self._append_record(replace(record, hits=hits))
            return
        if self._random.random() < 0.5:
            position = self._stream, len(self.streams[self._stream])
            self._append_record(records.HitsKept(task.build_set, position, 1))
        # A unit is a pure function of its inputs, and its event budget can end it below its limit.
        count = min(task.scenario_limit, random.Random(task.id).randint(5, 40)) * task.part_count
        self._append_record(replace(record, statistics=fake_engine.create_statistics(count)))

    def _is_known(self, state: CoordinatorState, task: tasks.Task) -> bool:
        if isinstance(task, tasks.RerunTask):
            return all(index < state.applied.get(stream, 0) for stream, index in task.batches)
        applied = (item for stream, length in state.applied.items() for item in self.streams[stream][:length])
        return any(
            isinstance(item.record, records.UnitIssued) and item.record.task == task for item in applied
        )

    def _resume(self, state: CoordinatorState, campaign: CampaignState) -> None:
        builds = state.builds[campaign.build_set]
        attempts = tuple(failure.attempt for key in builds.quarantined for failure in builds.failures[key])
        self._append_record(records.CampaignResumed(campaign.id, campaign.resume_count + 1, attempts))


def describe_campaigns(state: CoordinatorState) -> list[object]:
    """Return what readers get, and the hit counts."""
    statuses = []
    for campaign in sorted(state.campaigns.values(), key=CampaignState.get_start_order):
        verdict = gate.evaluate_gate(state, campaign)
        statuses.append(views.describe_campaign(state, campaign, verdict, None))
    return [*statuses, state.hit_counts]


@pytest.mark.parametrize("seed", range(40))
def test_any_order_of_concurrent_records_gives_the_same_verdicts_and_counts(seed, monkeypatch):
    # With one bit, the few units of this test share blocks, as those of a long campaign do.
    monkeypatch.setattr(seeds, "SIGNIFICANT_BIT_COUNT", seeds.SIGNIFICANT_BIT_COUNT if seed % 2 else 1)
    writers, generator = ConcurrentWriters(seed), random.Random(seed)
    restarted = CoordinatorState()
    for _ in range(10):
        for _ in range(30):
            writers.run_step()
        lengths = {stream: len(items) for stream, items in writers.streams.items()}
        restarted = checkpoint.decode_checkpoint(checkpoint.compress_checkpoint(msgpack.encode(restarted)))
        apply_streams(restarted, writers.streams, lengths, generator)
        for _ in range(3):
            apply_streams(state := CoordinatorState(), writers.streams, lengths, generator)
            assert describe_campaigns(state) == describe_campaigns(restarted)


def issue_first_unit_twice(
    *clients: str, second_part: int = 0, **options: Any
) -> tuple[CoordinatorState, CampaignState]:
    references = {name: api.BuildReference(name, "wasm") for name in clients}
    spec = api.CampaignSpec(api.BuildSet("fake", 1, references), scenario_limit=SCENARIO_LIMIT, **options)
    state, fleet = CoordinatorState(), Fleet()
    apply_record(state, (1, 0), records.CampaignStarted("campaign", "builds", spec, "admin", 0.0))
    campaign = state.campaigns["campaign"]
    fleet.register_poll(poll := tasks.PollRequest("host/1", 1, 1, []), 0.0)
    units = {
        stream: planner.UnitPlanner(state, fleet, campaign, stream).create_unit(poll) for stream in (2, 3)
    }
    units[3] = replace(units[3], first_part=second_part)
    for stream, unit in units.items():
        apply_record(state, (stream, 0), records.UnitIssued(unit, 0.0))
    return state, campaign


@pytest.mark.xfail(strict=True, reason="two schedulers cannot agree on a reservation without consensus")
def test_two_schedulers_at_once_keep_to_the_scenario_limit():
    assert issue_first_unit_twice()[1].reserved_count == SCENARIO_LIMIT


def test_repeated_seeds_do_not_use_up_the_scenario_limit():
    state, campaign = issue_first_unit_twice()
    statistics = fake_engine.create_statistics(SCENARIO_LIMIT // 2)
    for unit_id in list(state.builds["builds"].get_tasks(tasks.ExploreTask)):
        apply_record(state, (1, 1), records.TaskCompleted("builds", unit_id, "host/1", 0.0, statistics))
    assert (campaign.explored_count, planner.get_close_reason(campaign, 0.0)) == (SCENARIO_LIMIT // 2, None)


@pytest.mark.parametrize(("part", "expected_count"), [(0, 4), (1, 0)], ids=["repeated", "distinct"])
def test_repeated_seeds_count_once_toward_each_minimum(part, expected_count):
    statistics = fake_engine.create_statistics(5)
    options = GateOptions(
        min_unique_scenarios=2 * statistics.unique_scenario_count,
        min_fired_faults=2 * sum(statistics.fired_counts.values()),
        min_compared_heights=2 * statistics.compared_counts["alpha"],
    )
    state, campaign = issue_first_unit_twice("alpha", "beta", second_part=part, gate=options)
    for unit_id in list(state.builds["builds"].get_tasks(tasks.ExploreTask)):
        apply_record(state, (1, 1), records.TaskCompleted("builds", unit_id, "host/1", 0.0, statistics))
    codes = [reason.code for reason in gate.evaluate_gate(state, campaign).reasons]
    assert codes.count("minimum") == expected_count


def test_hits_that_two_coordinators_store_at_once_are_rerun_once(cluster, worker, monkeypatch):
    campaign = worker.run_clean_campaign()
    cluster.start_campaign(fake_engine.Behavior(salt=1), scenario_limit=1)
    unit = worker.take_task(tasks.ExploreTask)
    batches = create_hit_batches([b"hit"])
    outcome = tasks.Explored(ExploreResult(fake_engine.create_statistics(1)), hit_batches=batches)
    barrier, append_payload = threading.Barrier(2, timeout=TIMEOUT_S), ReplicatedLog.append_payload

    def append_together(*arguments):
        barrier.wait()
        return append_payload(*arguments)

    with monkeypatch.context() as patch, ThreadPoolExecutor() as pool:
        patch.setattr(ReplicatedLog, "append_payload", append_together)
        workers = worker, ScriptedWorker(cluster, coordinator="coordinator-1")
        list(pool.map(lambda item: item.submit_outcome(unit, outcome), workers))
    assert collect_reruns(cluster, worker, campaign) == [b"hit"]


def test_incidental_hit_of_several_tasks_is_rerun_once(cluster, worker):
    campaign = worker.run_clean_campaign()
    for salt in 1, 2:
        cluster.start_campaign(fake_engine.Behavior(salt=salt), scenario_limit=1)
    for index, unit in enumerate(worker.poll_tasks(2)):
        observations = Observations(hit_scenarios=(b"shared", b"%d" % index))
        result = ExploreResult(fake_engine.create_statistics(1))
        worker.submit_outcome(unit, tasks.Explored(result, observations=observations))
    build_set = cluster.admin.get_campaign(campaign).spec.build_set.get_id()
    owed = [task for task in worker.poll_tasks(8) if task.build_set == build_set]
    assert sorted(item for task in owed for item in read_scenarios(cluster, task)) == [b"0", b"1", b"shared"]


def test_unique_scenarios_of_a_long_campaign_are_exact_and_need_little_memory():
    unique, total = seeds.ScenarioCounter(), 0
    for index in range(20_000):
        unique.streams["unit"] = index // 777
        total += unique.complete_unit("unit", range(3 * index, 3 * index + 3), 100)
    assert total == 2_000_000
    assert len(unique.blocks) < 2500


@pytest.mark.parametrize("first_part", [0, 5_000, 1 << 20])
@pytest.mark.parametrize("repeats_parts", [False, True])
def test_alternating_schedulers_count_each_part_of_a_long_campaign_once(first_part, repeats_parts):
    units = [(index % 2, range(first_part + 3 * index, first_part + 3 * index + 3)) for index in range(1000)]
    units += [(2, parts) for _, parts in units[::7] if repeats_parts]
    random.Random(0).shuffle(units)
    counter, total = seeds.ScenarioCounter(), 0
    for stream, parts in units:
        counter.streams["unit"] = stream
        total += counter.complete_unit("unit", parts, 30)
    assert total == 30_000


@pytest.mark.parametrize("seed", range(5))
def test_repeated_parts_of_unequal_sizes_are_never_overcounted(seed):
    generator, counter, total = random.Random(seed), seeds.ScenarioCounter(), 0
    counts: dict[int, int] = {}
    for stream in STREAMS:
        for part in generator.sample(range(5_000, 5_200), 100):
            counter.streams["unit"] = stream
            total += counter.complete_unit("unit", range(part, part + 1), count := generator.randrange(50))
            counts[part] = max(count, counts.get(part, 0))
            assert total <= sum(counts.values())


@pytest.mark.parametrize("seed", range(20))
def test_interval_set_agrees_with_a_set_of_integers(seed):
    generator, intervals, expected = random.Random(seed), seeds.IntervalSet(), set()
    for _ in range(40):
        added = range(start := generator.randrange(100), start + generator.randrange(1, 9))
        assert intervals.add_interval(added.start, added.stop) == len(expected.intersection(added))
        expected.update(added)
        assert intervals.bounds == [n for n in range(110) if (n in expected) != (n - 1 in expected)]


@pytest.mark.parametrize("seed", range(5))
def test_total_of_repeated_parts_does_not_depend_on_their_order(seed):
    generator = random.Random(seed)
    units = [
        (stream, range(start, start + 7), generator.randrange(100))
        for stream in STREAMS
        for start in generator.sample(range(5_000 + stream % 7, 5_700, 7), 50)
    ]
    totals = set()
    for _ in range(5):
        generator.shuffle(units)
        counter = seeds.ScenarioCounter()
        totals.add(sum(counter.add_parts(*unit) for unit in units))
    assert len(totals) == 1


def test_packed_counter_is_small_and_still_recognizes_repeated_parts():
    counter = seeds.ScenarioCounter()
    assert counter.add_parts(1, range(1 << 20), 10 << 20) == 10 << 20
    size = len(msgspec.msgpack.encode(counter))
    counter.pack_blocks()
    assert len(msgspec.msgpack.encode(counter)) < size / 4
    assert counter.add_parts(2, range((1 << 20) - 5, (1 << 20) + 5), 100) == 50


def test_counter_of_hour_72_is_as_small_as_that_of_hour_1():
    """Each unit rewrites its block, so the block's size is the cost of a unit."""

    def measure_size(hour):
        counter, first_part = seeds.ScenarioCounter(), hour * 300_000 * 64
        for index in range(200):
            # Two schedulers alternate.
            counter.add_parts(index % 2, range(first_part + 64 * index, first_part + 64 * index + 64), 7_000)
        return len(msgspec.msgpack.encode(counter))

    assert measure_size(72) <= measure_size(1) < 1000
