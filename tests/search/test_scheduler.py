"""The scheduler divides a unit's work between the stages, and bounds it."""

from collections import Counter
from functools import partial
from pathlib import Path

import pytest
from msgspec import structs
from search_units import SHORT_RUNS, create_unit

from forkhunt.fuzzer import cluster_stages, tuning
from forkhunt.fuzzer.cluster_stages import DeepStage, OrdinaryStage
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.scheduler import Stage, StageScheduler
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Match, Scenario
from forkhunt.model.work import ExploreRequest, SearchOptions, StageWeights
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, WorkBudget, charge_work

pytestmark = pytest.mark.slow


SLOW_PATCH = Path(__file__).parent / "patches" / "slow-messages.patch"
LIVELOCK_PATCH = SLOW_PATCH.with_name("livelock-after-restart.patch")


def schedule_fixed_stages(simulator, budget, iteration_work, idle_stage=None, **weights):
    """Return the work that each stage got, if its iterations take `iteration_work`."""
    spent = Counter()

    def create_stage(name):
        def run_iteration():
            charge_work(iteration_work[name])
            spent[name] += iteration_work[name]

        return Stage(run_iteration, lambda: name != idle_stage)

    unit = create_unit(simulator, SearchOptions(stages=StageWeights(**weights)), work=budget)
    StageScheduler(unit.request, unit.counter).run_stages(
        {name: create_stage(name) for name in iteration_work}
    )
    return spent


def test_ready_stages_share_the_budget_by_weight(clean_simulator):
    iteration_work = {"large": 1, "small": 10, "lift": 1, "operands": 1}
    spent = schedule_fixed_stages(clean_simulator, 1000, iteration_work, "lift", large=3, small=1, operands=0)
    assert spent == pytest.approx({"large": 750, "small": 250}, abs=10)


@pytest.mark.parametrize("small_work", [1, 500])
def test_large_clusters_get_half_whatever_the_weights_and_iterations(clean_simulator, small_work):
    spent = schedule_fixed_stages(clean_simulator, 100, {"large": 1, "small": small_work}, large=1, small=9)
    assert 0.5 < spent["large"] / spent.total() < 0.6


def test_factor_of_a_stage_adds_work_beyond_the_share_of_the_assisting_stages(clean_simulator):
    unit = create_unit(clean_simulator, SearchOptions(stages=StageWeights(large=3, lift=1)), work=900)
    spent = Counter()

    def run_iteration(name):
        charge_work(1)
        spent[name] += 1

    stages = {
        "large": Stage(partial(run_iteration, "large")),
        "lift": Stage(partial(run_iteration, "lift"), compute_factor=lambda: 6),
    }
    StageScheduler(unit.request, unit.counter).run_stages(stages)
    assert spent == pytest.approx({"large": 300, "lift": 600}, abs=10)


def test_stage_with_costly_hits_starts_late_and_catches_up(clean_simulator):
    order, unit = (
        [],
        create_unit(clean_simulator, SearchOptions(stages=StageWeights(large=1, large_deep=1)), work=100),
    )

    def run_iteration(name):
        charge_work(1)
        order.append(name)

    stages = {
        name: Stage(partial(run_iteration, name), has_costly_hits=name != "large")
        for name in ("large", "large_deep")
    }
    StageScheduler(unit.request, unit.counter).run_stages(stages)
    assert (order.index("large_deep"), order.count("large_deep")) == (30, 50)


def test_slow_iterations_extend_a_unit_to_every_stage_but_not_beyond_the_overrun_limit(clean_simulator):
    iteration_work = dict.fromkeys(("large", "small", "large_deep", "small_deep"), WORK_PER_SECOND)
    spent = schedule_fixed_stages(clean_simulator, WORK_PER_SECOND, iteration_work)
    assert spent.keys() == iteration_work.keys()
    assert spent.total() == WORK_PER_SECOND + tuning.MAX_OVERRUN_WORK


def test_slow_build_gets_bounded_runs_and_shorter_histories(
    build_clients, load_engine, clean_simulator, monkeypatch
):
    monkeypatch.setattr(tuning, "MAX_RUN_WORK", WORK_PER_SECOND // 2)
    scenario = Scenario(
        version=SCENARIO_VERSION, protocol="nerova", heights=400, clients=("c",) * 7, stakes=(1,) * 7
    )
    trials, max_heights = [], []
    for simulator in (clean_simulator, load_engine(build_clients(patches=[SLOW_PATCH])).simulator):
        unit, budget = create_unit(simulator), WorkBudget(3 * tuning.MAX_RUN_WORK)
        trials.append(unit.run_scenario(scenario))
        assert not budget.is_spent
        stage = DeepStage(unit, unit.create_generator("large_deep", SHORT_RUNS))
        max_heights.append(max(stage.draw_scenario().heights for _ in range(30)))
    assert [trial.result.ending for trial in trials] == ["finished", "finished"]
    assert trials[1].scenario.heights < trials[0].scenario.heights == scenario.heights
    assert max_heights[0] > 5 * max_heights[1]


def test_deep_scenarios_grow_with_the_work_of_the_campaign(clean_simulator, monkeypatch):
    monkeypatch.setattr(tuning, "DEEP_EVENT_LIMIT_WEIGHTS", {40_000: 1})
    monkeypatch.setattr(tuning, "RAISED_LIMIT_WEIGHT", 100)
    monkeypatch.setattr(cluster_stages, "generate_deep_scenario", lambda _generator, *limits: limits)
    options = SearchOptions(node_counts=(4,), node_count_weights=(1,))

    def list_limits(earlier_seconds):
        request = ExploreRequest(0, 1, options=options, earlier_work=earlier_seconds * WORK_PER_SECOND)
        unit = SearchUnit(request, RunCounter(clean_simulator))
        stage = DeepStage(unit, unit.create_generator("large_deep", options))
        return {stage.draw_scenario()[1:] for _ in range(50)}

    assert list_limits(0) == {(1250, 1)}
    assert list_limits(1200) >= {(2500, 2), (5000, 4)}


def test_livelock_beyond_the_work_limit_is_lag(build_clients, load_engine, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_RUN_WORK", WORK_PER_SECOND // 20)
    simulator = load_engine(build_clients(patches=[LIVELOCK_PATCH])).simulator
    crash = Crash(at=Match(1, type="finalize"), nodes=(0,), down_ms=1)
    clients = ("c", "go", "go", "go")
    scenario = Scenario(
        version=SCENARIO_VERSION, protocol="nerova", clients=clients, stakes=(1,) * 4, rules=(crash,)
    )
    assert simulator.run(scenario, work_limit=tuning.MAX_RUN_WORK).ending == "stopped"
    assert create_unit(simulator).run_scenario(scenario).result.ending == "lag"


def test_unit_ends_at_its_candidate_limit(build_clients, load_engine):
    unit = create_unit(load_engine(build_clients(["expiry-signed"])).simulator)
    scheduler = StageScheduler(unit.request, unit.counter)
    stage = OrdinaryStage(unit, unit.create_generator("large", SHORT_RUNS))
    scheduler.run_stages({"large": Stage(stage.run_iteration)})
    assert scheduler.progress < 1
    hit = unit.counter.new_hits[0]
    assert hit.divergence in unit.simulator.run(hit.scenario).divergences


@pytest.mark.parametrize(
    ("changes", "has_scripts"),
    [({}, True), ({"strategy": "unguided"}, False), ({"stages": StageWeights(single_node=0, lift=0)}, False)],
)
def test_scripts_are_counted_apart_and_only_guided(load_engine, clean_builds, changes, has_scripts):
    engine, options = load_engine(clean_builds), structs.replace(SHORT_RUNS, **changes)
    statistics = engine.explore(ExploreRequest(1, 400_000, options=options)).statistics
    assert statistics.node_count_histogram == {7: statistics.scenario_count}
    assert (statistics.script_count > 0) == has_scripts
    assert (engine.stage_cpu_seconds.get("single_node", 0) > 0) == has_scripts


def test_only_a_far_slower_build_is_named(build_clients, load_engine, clean_builds):
    request = ExploreRequest(1, WORK_PER_SECOND, options=SHORT_RUNS)
    for directory, expected in ((clean_builds, []), (build_clients(patches=[SLOW_PATCH]), ["c"])):
        assert list(load_engine(directory).explore(request).statistics.find_slow_builds()) == expected
