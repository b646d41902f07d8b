"""Measuring coverage reports what ran, and changes no result."""

import pytest
from msgspec import structs

from forkhunt.engine.local import LocalEngine
from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Match, Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.settings import DEFAULT_FUEL
from forkhunt.model.work import ExploreRequest, SearchOptions, StageWeights
from forkhunt.observers import coverage
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.simulator.simulator import Simulator

pytestmark = pytest.mark.slow


OPTIONS = SearchOptions(node_counts=(4,), node_count_weights=(1,), heights=4)
# By client: a function that only a restart with saved state calls.
RECOVERY_FUNCTIONS = {
    "c": "replay_logged_message",
    "go": "Node.replayMessage",
    "rust": "Node::restore_message",
}


def create_scenario(client, *rules):
    return Scenario(
        version=SCENARIO_VERSION,
        protocol="nerova",
        heights=4,
        clients=(client,) * 4,
        stakes=(100,) * 4,
        rules=rules,
    )


def list_functions(build_coverage):
    return set().union(*build_coverage.executed.functions.values())


@pytest.mark.parametrize("client", RECOVERY_FUNCTIONS)
def test_recovery_code_is_covered_only_by_a_restart(load_engine, clean_builds, client):
    engine = load_engine(clean_builds)
    crash = Crash(nodes=(0,), at=Match(height=2, type="precommit"), down_ms=100)
    restarted, plain = (
        engine.run_scenarios([encode_scenario(scenario)], ()).coverage
        for scenario in (create_scenario(client, crash), create_scenario(client))
    )
    assert list(plain) == [client]
    assert RECOVERY_FUNCTIONS[client] in list_functions(restarted[client]) - list_functions(plain[client])
    assert 0 < plain[client].executed.count_lines() < restarted[client].executed.count_lines()


@pytest.mark.parametrize("fuel_limit", [DEFAULT_FUEL, 3000])
def test_sampling_changes_no_result_even_if_probes_exhaust_the_fuel(clean_simulator, monkeypatch, fuel_limit):
    probed = coverage.ProbedRuntime
    monkeypatch.setattr(coverage, "ProbedRuntime", lambda *args, **_: probed(*args, fuel_limit=fuel_limit))
    engine = LocalEngine(clean_simulator)
    request = ExploreRequest(seed=3, event_budget=60_000, options=OPTIONS)
    if fuel_limit < DEFAULT_FUEL:
        # The check of a probed node's failure takes work, which would shift the stages.
        options = structs.replace(OPTIONS, strategy="unguided", stages=StageWeights(large_deep=0))
        request = ExploreRequest(seed=3, event_budget=10**9, scenario_limit=20, options=options)
    plain, measured = engine.explore(request), engine.explore(structs.replace(request, coverage_share=0.5))
    assert not plain.coverage and sorted(measured.coverage) == ["c", "go", "rust"]
    assert structs.replace(measured, coverage={}) == plain


def test_only_the_share_of_the_nodes_is_probed_and_a_first_unit_starts_without(clean_simulator, monkeypatch):
    starts, start_instance = [], WasmRuntime.start

    def record_start(runtime, seed):
        starts.append(isinstance(runtime, ProbedRuntime))
        return start_instance(runtime, seed)

    monkeypatch.setattr(WasmRuntime, "start", record_start)
    engine = LocalEngine(clean_simulator)
    request = ExploreRequest(3, 10**9, scenario_limit=60, options=OPTIONS, coverage_share=0.25)
    first = engine.explore(request)
    assert first.coverage and not any(starts[: len(starts) // 2])
    starts.clear()
    engine.explore(structs.replace(request, corpus=first.corpus))
    assert 0.15 < sum(starts) / len(starts) < 0.35


@pytest.mark.parametrize(("node_share", "expected_count"), [(0.5, 2), (1.0, 16)])
def test_one_large_run_in_eight_is_probed_unless_all_nodes_are(clean_simulator, node_share, expected_count):
    collector = coverage.CoverageCollector(clean_simulator)
    simulator = coverage.SamplingSimulator(clean_simulator, collector, lambda: node_share)
    scenario = structs.replace(create_scenario("c"), clients=("c",) * 16, stakes=(100,) * 16)
    probed_count = 0
    for seed in range(16):
        simulator.run(structs.replace(scenario, seed=seed))
        probed_count += bool(collector.take_coverage())
    assert probed_count == expected_count


def test_another_stage_adds_the_blocks_of_its_own_runtime(clean_simulator):
    engine, scenario = LocalEngine(clean_simulator), create_scenario("c")
    runtime = ProbedRuntime(clean_simulator.builds["c"], Probes.BLOCKS | Probes.OPERANDS)
    Simulator(clean_simulator.protocol, {"c": runtime}).run(scenario)
    engine.coverage.add_runtime("c", runtime)
    assert engine.coverage.take_coverage() == engine.run_scenarios([encode_scenario(scenario)], ()).coverage
