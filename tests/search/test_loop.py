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

        def run_iteration(self):
            counter.counts["scenario_count"] += self.step_size
            self.run_count += self.step_size

    counter = RunCounter(clean_simulator)
    stages = [CountingStage(step_size) for step_size in (1, 10)]
    run_stages({stages[0]: 3, stages[1]: 1}, ExploreRequest(1, 1_000_000), counter)
    assert [stage.run_count for stage in stages] == pytest.approx([750, 250], abs=10)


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
