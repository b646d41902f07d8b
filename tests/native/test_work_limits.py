"""The search on a daemon whose runs cost more than its fixed limits allow."""

from pathlib import Path

import pytest
from described_programs import LOG_PATTERN, DescribedRun
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.engine.local import LocalEngine
from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.run_costs import compute_overrun_limit
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.scenario import Crash, Match, Pause, Skew
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.runtimes.native import process
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.simulator import create_simulator

OPTIONS = SearchOptions(node_counts=(3,), node_count_weights=(1,), heights=2)
# Each call is 5 units of work.
CALL_COUNT = 20_000
LIMIT = 50_000


@pytest.fixture(autouse=True)
def lower_limits(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_RUN_WORK", LIMIT)
    monkeypatch.setattr(tuning, "MAX_OVERRUN_WORK", LIMIT)


def run_daemon(directory: Path, arguments: str, keys: str = "") -> DescribedRun:
    return DescribedRun(directory, arguments, daemon=f"{LOG_PATTERN}\n{keys}", source=PROGRAMS / "gaps.c")


def create_unit(run: DescribedRun) -> SearchUnit:
    return SearchUnit(ExploreRequest(seed=0, event_budget=1, options=OPTIONS), RunCounter(run.simulator))


def test_the_limit_of_a_run_starts_after_start_up(tmp_path):
    run = run_daemon(tmp_path, f"start_slowly {CALL_COUNT}")
    budget = WorkBudget(LIMIT)
    assert run.simulator.run(run.scenario, work_limit=LIMIT).ending == "finished"
    assert budget.spent > 4 * LIMIT
    assert run.simulator.run(run.scenario, work_limit=1).ending == "stopped"


@pytest.mark.parametrize("mode", ["start_slowly", "work"])
def test_a_costly_run_keeps_its_faults_and_heights(tmp_path, mode):
    run = run_daemon(tmp_path, f"{mode} {CALL_COUNT}")
    rules = Pause(at=Match(time_ms=10), nodes=(0,), duration_ms=1), Crash(at=Match(time_ms=2200), nodes=(0,))
    scenario = structs.replace(run.scenario, heights=4, rules=rules)
    trial = create_unit(run).run_scenario(scenario)
    assert (trial.scenario, trial.result.fired_rules) == (scenario, {0, 1})


def test_a_shortened_run_keeps_a_fault_and_counts_the_others(tmp_path, monkeypatch):
    monkeypatch.setattr(tuning, "RUN_WORK_FACTOR", 0)
    run = run_daemon(tmp_path, f"work {CALL_COUNT}")
    early, late = Pause(at=Match(time_ms=1800), nodes=(0,)), Crash(at=Match(5, type="finalize"), nodes=(0,))
    unit = create_unit(run)
    trial = unit.run_scenario(structs.replace(run.scenario, heights=6, rules=(early, late)))
    unit.counter.add_run(*trial, is_unique=True)
    statistics = unit.counter.create_statistics()
    assert (statistics.fired_counts, statistics.unfired_counts) == ({"pause": 1}, {"crash": 1})
    assert statistics.unfired_scenario_count == 0


def test_the_work_factor_multiplies_the_work_of_the_steps_and_changes_no_value(tmp_path):
    runs = [
        run_daemon(tmp_path, f"work {CALL_COUNT}", f"limits.work_factor = {factor}") for factor in (1, 2, 4)
    ]
    works = []
    for run in runs:
        budget = WorkBudget(0)
        run.simulator.run(run.scenario)
        works.append(budget.spent)
    assert works[1] > 1.9 * works[0]
    assert works[2] - works[1] == pytest.approx(2 * (works[1] - works[0]), abs=10)
    assert runs[0].logs == runs[2].logs


def test_a_fault_whose_trigger_never_comes_is_counted(tmp_path):
    run = run_daemon(tmp_path, "work 0")
    unit = create_unit(run)
    scenario = structs.replace(run.scenario, rules=(Crash(at=Match(time_ms=60_000), nodes=(0,)),))
    unit.counter.add_run(*unit.run_scenario(scenario), is_unique=True)
    statistics = unit.counter.create_statistics()
    assert (statistics.unfired_counts, statistics.unfired_scenario_count) == ({"crash": 1}, 1)


def test_the_search_reduces_a_skew_with_which_a_daemon_cannot_catch_up(tmp_path, monkeypatch):
    monkeypatch.setattr(process, "STEP_CALL_LIMIT", 20_000)
    run = run_daemon(tmp_path, "catch_up", "limits.catches_up = true")
    unit = create_unit(run)
    skew = Skew(at=Match(time_ms=1200), nodes=(0,), offset_ms=3_600_000)
    trial = unit.run_scenario(structs.replace(run.scenario, rules=(skew,)))
    assert trial.scenario.rules == (structs.replace(skew, offset_ms=60_000),)
    assert (trial.result.ending, trial.result.failures) == ("finished", ())
    assert unit.counter.create_statistics().unfired_counts == {"skew": 1}


def test_a_unit_has_several_costly_runs_whether_or_not_it_measures_one(tmp_path):
    engine = LocalEngine(run_daemon(tmp_path, f"start_slowly {CALL_COUNT}").simulator)
    request = ExploreRequest(seed=1, event_budget=1, options=OPTIONS)
    first, second = engine.explore(request), engine.explore(request)
    assert first == second
    assert first.statistics.scenario_count > 1


@pytest.mark.parametrize(
    ("startup_work", "keys", "cluster_count"),
    [(LIMIT, "", 2), (10**9, "", 6), (10**9, "limits.startup_seconds = 10", 2)],
)
def test_scenarios_share_their_cluster_if_its_start_up_is_costly(
    tmp_path, monkeypatch, startup_work, keys, cluster_count
):
    monkeypatch.setattr(tuning, "COSTLY_STARTUP_WORK", startup_work)
    generator = create_unit(run_daemon(tmp_path, f"start_slowly {CALL_COUNT}", keys)).create_generator(
        "large", OPTIONS
    )
    scenarios = [generator.generate_scenario(3) for _ in range(6)]
    assert len({(item.seed, item.clients, item.stakes, item.genesis) for item in scenarios}) == cluster_count
    assert len({item.rules for item in scenarios}) == 6


def test_a_slow_start_up_is_measured_once_for_all_executors(tmp_path, monkeypatch):
    run = run_daemon(tmp_path, f"start_slowly {CALL_COUNT}", "limits.startup_seconds = 10")
    limit = compute_overrun_limit(run.simulator, OPTIONS, has_report=False)
    other = create_simulator(run.simulator.protocol, run.simulator.builds)
    monkeypatch.setattr(other, "run", None)
    assert compute_overrun_limit(other, OPTIONS, has_report=False) == limit > LIMIT
