"""Work is deterministic, includes the clients' computation, and bounds a run."""

from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Match, Scenario
from forkhunt.runtimes.work_clock import WorkBudget, charge_work, exclude_work, read_work
from forkhunt.simulator.simulator import create_simulator

pytestmark = pytest.mark.slow


SLOW_PATCH = Path(__file__).parent / "patches" / "slow-messages.patch"
SCENARIO = Scenario(
    version=SCENARIO_VERSION,
    protocol="nerova",
    heights=12,
    clients=("c", "go", "rust", "c"),
    stakes=(100,) * 4,
    rules=(Crash(nodes=(1,), at=Match(height=2, type="precommit"), down_ms=100),),
)


def measure_work(function, *arguments, **options):
    start_work = read_work()
    function(*arguments, **options)
    return read_work() - start_work


@pytest.mark.parametrize("runtime", ["wasm", "native"])
def test_work_depends_on_no_earlier_run(build_clients, load_engine, runtime):
    loaded = load_engine(build_clients(runtime=runtime)).simulator
    simulator = create_simulator(loaded.protocol, loaded.builds)
    first_work = measure_work(simulator.run, SCENARIO)
    assert measure_work(simulator.run, structs.replace(SCENARIO, seed=5, heights=120)) > 2 * first_work
    for remainder in (0.1, 0.5, 0.9):
        charge_work(remainder)
        assert measure_work(simulator.run, SCENARIO) == first_work


def test_slow_build_takes_more_work_and_stops_at_the_limit(build_clients, load_engine, clean_simulator):
    slow_simulator = load_engine(build_clients(patches=[SLOW_PATCH])).simulator
    assert slow_simulator.run(SCENARIO) == clean_simulator.run(SCENARIO)
    limit = 2 * measure_work(clean_simulator.run, SCENARIO)
    assert measure_work(slow_simulator.run, SCENARIO) > 2 * limit
    assert clean_simulator.run(SCENARIO, work_limit=limit).ending == "finished"
    assert slow_simulator.run(SCENARIO, work_limit=limit).ending == "stopped"
    assert slow_simulator.resume(SCENARIO, [1], work_limit=limit).ending == "stopped"
    assert limit <= measure_work(slow_simulator.run, SCENARIO, work_limit=limit) < 1.2 * limit


def test_budget_leaves_out_excluded_work():
    budget = WorkBudget(10)
    charge_work(4)
    with exclude_work():
        charge_work(100)
    assert (budget.spent, budget.remaining, budget.is_spent) == (4, 6, False)
    charge_work(7)
    assert (budget.spent, budget.remaining, budget.is_spent) == (11, 0, True)
