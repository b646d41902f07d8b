"""The fuzzing loop runs without triage, divides its budget, and uses its corpus."""

from dataclasses import dataclass

import pytest
from msgspec import structs

from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.loop import ClusterStage, run_stages
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.search import Search
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import CorpusEntry, ExploreRequest, SearchOptions
from forkhunt.runtimes.work_clock import charge_work

OPTIONS = SearchOptions(node_counts=(7,), node_count_weights=(1,), heights=3)


def test_loop_finds_a_bug_without_triage(build_clients, load_engine):
    counter = RunCounter(load_engine(build_clients(["expiry-signed"])).simulator)
    request = ExploreRequest(1, 10**7, candidate_limit=1, options=OPTIONS)
    assert run_stages({ClusterStage(request, counter): 1}, request, counter) < 1
    assert counter.new_hits[0].divergence in counter.simulator.run(counter.new_hits[0].scenario).divergences


def test_stages_share_the_budget_by_weight(clean_simulator):
    @dataclass(eq=False)
    class CountingStage:
        step_size: int
        run_count: int = 0
        is_small: bool = False

        def run_iteration(self):
            charge_work(1000 * self.step_size)
            self.run_count += self.step_size

    counter = RunCounter(clean_simulator)
    stages = [CountingStage(step_size) for step_size in (1, 10)]
    run_stages({stages[0]: 3, stages[1]: 1}, ExploreRequest(1, 1_000_000), counter)
    assert [stage.run_count for stage in stages] == pytest.approx([750, 250], abs=10)


def test_large_clusters_make_up_for_a_long_small_iteration(clean_simulator):
    @dataclass(eq=False)
    class FixedStage:
        cost: int
        is_small: bool

        def run_iteration(self):
            charge_work(self.cost)

    counter = RunCounter(clean_simulator)
    run_stages({FixedStage(10, False): 1, FixedStage(500, True): 1}, ExploreRequest(1, 100), counter)
    assert counter.compute_cost() == 1000


@pytest.mark.parametrize("strategy", ["guided", "unguided"])
def test_scripts_are_counted_apart_and_only_guided(load_engine, clean_builds, strategy):
    engine, options = load_engine(clean_builds), structs.replace(OPTIONS, strategy=strategy)
    statistics = engine.explore(ExploreRequest(1, 400_000, options=options)).statistics
    assert statistics.node_count_histogram == {7: statistics.scenario_count}
    assert (statistics.script_count > 0) == (strategy == "guided")
    assert (engine.stage_cpu_seconds.get("single_node", 0) > 0) == (strategy == "guided")


def test_search_mutates_its_corpus(clean_simulator):
    parent = Search(clean_simulator, 1, OPTIONS, Corpus(clean_simulator)).choose_scenario()
    # The generator never draws this latency.
    parent = structs.replace(parent, network=structs.replace(parent.network, latency_ms=12_345))
    search = Search(
        clean_simulator, 2, OPTIONS, Corpus(clean_simulator, [CorpusEntry(encode_scenario(parent), (1,))])
    )
    scenarios = [search.choose_scenario() for _ in range(200)]
    mutants = [scenario for scenario in scenarios if scenario.network.latency_ms == 12_345]
    assert 0 < len(mutants) < len(scenarios)
    assert any(mutant.rules != parent.rules for mutant in mutants)
