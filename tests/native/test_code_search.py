"""The corpus of daemons, and the extensions of its scenarios at rare code."""

import operator
from random import Random

import pytest
from msgspec import structs
from two_bug_daemon import (
    create_clock_jump,
    create_cluster,
    create_interrupted_check,
    create_restart,
    load_simulator,
)

from forkhunt.engine.local import LocalEngine
from forkhunt.fuzzer.code_corpus import CodeCorpus, CodeParent
from forkhunt.fuzzer.code_search import CodeSearch, StepFaultGenerator, cut_scenario
from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.event_faults import EventFaultGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.scenario import Match, Pause
from forkhunt.model.scenario_validation import validate_scenario
from forkhunt.model.work import ExploreRequest, FeedbackSources, SearchOptions
from forkhunt.observers.code_traces import TracingSimulator

pytestmark = pytest.mark.slow


OPTIONS = SearchOptions(node_counts=(3,), node_count_weights=(1,), heights=5)


@pytest.fixture
def simulator(tmp_path):
    return TracingSimulator(load_simulator(tmp_path), ["a", "b"])


def add_run(corpus, simulator, *rules):
    scenario = create_cluster(simulator, *rules)
    return corpus.add_run(scenario, simulator.run(scenario))


def test_corpus_passes_runs_with_new_code_to_later_units(simulator):
    first = Corpus(simulator)
    corpus = CodeCorpus(simulator, first, OPTIONS)
    assert add_run(corpus, simulator, create_restart(0))
    assert not add_run(corpus, simulator)
    # Both builds have one executable, and a fork is no parent.
    assert not add_run(corpus, simulator, create_restart(1))
    assert not add_run(corpus, simulator, *create_interrupted_check(0))

    later = CodeCorpus(simulator, Corpus(simulator, first.new_entries), OPTIONS)
    assert later.choose_target(Random(0))[0] == create_cluster(simulator, create_restart(0))
    assert not add_run(later, simulator, create_restart(2))
    other_sizes = structs.replace(OPTIONS, node_counts=(4,))
    assert not CodeCorpus(simulator, Corpus(simulator, first.new_entries), other_sizes).parents


def test_extensions_meet_the_short_window_of_rare_code(simulator):
    corpus = CodeCorpus(simulator, Corpus(simulator), OPTIONS)
    add_run(corpus, simulator, create_restart(0))
    search = CodeSearch(Generator(Random(0), simulator.protocol, ("a", "b"), OPTIONS), corpus)
    fork_count = 0
    for _ in range(200):
        scenario = search.generate_extension() if search.has_extensions else search.start_series()
        validate_scenario(scenario, simulator.protocol)
        search.add_run(scenario, result := simulator.run(scenario), is_new=False)
        fork_count += bool(result.divergences)
    # A crash of any node at any time would meet it in one run of 200.
    assert fork_count >= 5


def test_target_has_the_simplest_parent_with_its_code(simulator):
    corpus, pauses = (
        CodeCorpus(simulator, Corpus(simulator), OPTIONS),
        [Pause(nodes=(2,), duration_ms=1)] * 20,
    )
    assert add_run(corpus, simulator, create_restart(0))
    # All nodes have the bug of the clock, and so they agree.
    assert add_run(corpus, simulator, create_restart(0), *pauses, *map(create_clock_jump, range(3)))
    targets = [corpus.choose_target(Random(seed)) for seed in range(100)]
    steps = simulator.run(create_cluster(simulator, create_restart(0))).code_steps
    is_old = [any(corpus.has_target(step, target) for step in steps) for _, target in targets]
    is_simple = [len(scenario.rules) == 1 for scenario, _ in targets]
    assert 0 < sum(is_old) < len(targets)
    assert sum(map(operator.eq, is_old, is_simple)) >= 90


def test_race_suspends_a_thread_within_its_step(simulator):
    corpus, scenario = (
        CodeCorpus(simulator, Corpus(simulator), OPTIONS),
        create_cluster(simulator, create_restart(0)),
    )
    result = simulator.run(scenario)
    step = next(step for step in result.code_steps if step.node == 0 and step.time_ms > 600)
    requests = Generator(Random(0), simulator.protocol, ("a", "b"), OPTIONS).requests
    for seed in range(5):
        faults = StepFaultGenerator(Random(seed), simulator.protocol, scenario, result, step)
        raced = faults.add_race(requests, corpus.choose_locations(Random(seed), step, 1))
        [suspension] = [event for event in simulator.run(raced).events if event.name == "thread.suspend"]
        assert (suspension.node, suspension.time_ms) == (0, step.time_ms)


def test_moved_crash_precedes_the_old_one_on_its_node(simulator):
    scenario = create_cluster(simulator, create_restart(1, time_ms=500))
    faults = EventFaultGenerator(Random(0), simulator.protocol, scenario, simulator.run(scenario))
    moved = [faults.move_crash() for _ in range(10)]
    assert {rule.nodes for item in moved for rule in item.rules} == {(1,)}
    assert all(simulator.run(item).rule_start_times[0] < 500 for item in moved)
    assert len({item.rules[0].at for item in moved}) > 2


def test_cut_keeps_the_run_until_its_time(simulator):
    late = Pause(at=Match(time_ms=900), nodes=(1,), duration_ms=50)
    unfired = Pause(at=Match(path="/none"), nodes=(1,))
    scenario = create_cluster(simulator, late, unfired, create_restart(0))
    result = simulator.run(scenario)
    shorter, expected = cut_scenario(scenario, result, 500)
    actual = simulator.run(shorter)
    assert (shorter.rules, shorter.heights < scenario.heights) == ((create_restart(0),), True)
    assert actual.rule_start_times == expected.rule_start_times == {0: 300}
    assert [item for item in actual.events if item.time_ms <= 500] == [
        item for item in result.events if item.time_ms <= 500
    ]


def test_unit_depends_on_its_corpus_and_not_on_earlier_units(simulator):
    def explore(engine, seed, corpus=(), options=OPTIONS):
        request = ExploreRequest(seed, 1 << 40, 25, 100, options, corpus, coverage_share=1, campaign="c")
        return structs.replace(engine.explore(request), coverage={})

    def count_parents(entries):
        scope = sorted(simulator.digests.items()), OPTIONS.node_counts, ()
        return len(Corpus(simulator, entries).list_records(CodeParent, scope))

    engine = LocalEngine(simulator.origin)
    started = explore(engine, 1).corpus
    corpus = started + explore(engine, 2, started).corpus
    assert count_parents(corpus)
    assert explore(engine, 3, corpus) == explore(LocalEngine(simulator.origin), 3, corpus)
    unguided = structs.replace(OPTIONS, feedback=FeedbackSources(coverage=False))
    assert not count_parents(explore(engine, 2, started, unguided).corpus)
