"""The budget and the share of checks, on the real policy and reducer in virtual time."""

import random
import tracemalloc

import pytest
from fleet_simulation import Simulation
from msgspec import msgpack, structs

from forkhunt.cluster import check_records, records
from forkhunt.cluster.coordinator.state.checks import CheckTable, apply_check_record

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("worker_count", "executor_count"), [(1, 1), (40, 1), (10, 64)])
def test_check_uses_its_budget_on_few_workers(worker_count, executor_count):
    simulation = Simulation(worker_count, executor_count, scenario_limit=4)
    simulation.run_seconds(5)
    status = simulation.wait_for_check(check_id := simulation.start_check(300))
    assert status.verdict == "passed"
    assert 300 <= status.budget_cpu_seconds < 310
    assert len(simulation.check_workers[check_id]) == (5 if worker_count == 40 else 1)


@pytest.mark.parametrize(("worker_count", "executor_count"), [(1, 2), (5, 8)])
def test_checks_get_a_fifth_of_a_fleet_with_an_open_campaign(worker_count, executor_count):
    simulation = Simulation(worker_count, executor_count)
    simulation.run_seconds(20)
    simulation.usage.clear()
    for _ in range(20):
        simulation.start_check(600)
    simulation.run_seconds(240)
    assert simulation.peak_check_count == max(1, worker_count * executor_count // 5)
    assert 0.15 < simulation.usage["checks"] / simulation.usage.total() < 0.22


@pytest.mark.parametrize(("worker_count", "executor_count"), [(1, 5), (5, 8)])
def test_burst_of_one_team_does_not_starve_another(worker_count, executor_count):
    simulation = Simulation(worker_count, executor_count)
    burst = [simulation.start_check(30, "busy team") for _ in range(100)]
    simulation.run_seconds(20)
    assert simulation.wait_for_check(simulation.start_check(60, "other team")).verdict == "passed"
    finished_count = sum(bool(simulation.cluster.get_check(item).finished_at) for item in burst)
    assert 1 <= finished_count <= 10


def test_lost_workers_cost_a_check_none_of_its_budget():
    simulation = Simulation(10, 8, scenario_limit=4)
    simulation.run_seconds(5)
    check_id = simulation.start_check(300)
    simulation.run_seconds(8)
    for worker in simulation.check_workers[check_id]:
        del simulation.workers[worker]
    status = simulation.wait_for_check(check_id)
    assert (status.verdict, status.budget_cpu_seconds) == (
        "passed",
        pytest.approx(simulation.usage["checks"], abs=1),
    )
    assert 300 <= status.budget_cpu_seconds < 310


def test_task_that_ends_every_worker_makes_a_check_incomplete():
    cluster = (simulation := Simulation(1, 1, scenario_limit=4)).cluster
    simulation.run_seconds(5)
    check_id = simulation.start_check(1)
    for index in range(200):
        cluster.now += 1
        cluster.poll_tasks("observer/0", 1, 0)
        cluster.poll_tasks(f"machine-{index}/1", 1, 1)
    assert [reason.code for reason in cluster.get_check(check_id).reasons] == ["quarantined"]


def list_check_records():
    simulation = Simulation(2, 4, scenario_limit=4)
    simulation.wait_for_check(simulation.start_check(30))
    return [item for item in simulation.cluster.log.records if isinstance(item, check_records.CheckRecord)]


def test_repeated_and_late_records_change_nothing():
    start, *advances, result = list_check_records()

    def apply_records(all_records):
        table = CheckTable()
        for record in all_records:
            apply_check_record(table, (1, 0), record)
        return table

    copies = random.Random(0).sample(advances, len(advances))
    assert apply_records([start, *advances, start, *copies]) == apply_records([start, *advances])
    cancellation = structs.replace(result, status=structs.replace(result.status, verdict="incomplete"))
    expected = apply_records([start, *advances, result])
    assert apply_records([start, cancellation, *advances, result, start]) == expected
    assert apply_records([start, result, *advances, cancellation]) == expected


def test_year_of_finished_checks_takes_little_memory():
    start, *_, result = map(msgpack.encode, list_check_records())
    old_id, table, check_count = msgpack.decode(start)["id"].encode(), CheckTable(), 2000
    decoder = msgpack.Decoder(records.LogRecord)
    tracemalloc.start()
    for index in range(check_count):
        for data in (start, result):
            record = decoder.decode(data.replace(old_id, b"check-%016x" % index))
            apply_check_record(table, (1 << 52, 1000 * index), record)
    size, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert (len(table.results), table.running) == (check_count, {})
    assert size / check_count * 182_500 < 50 << 20
