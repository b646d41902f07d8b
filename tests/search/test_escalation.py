"""A deviation or a violation starts bursts, which later work units continue until one forks."""

from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec import structs
from search_units import SHORT_RUNS, create_unit

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.cluster_stages import OrdinaryStage
from forkhunt.fuzzer.escalation import BurstCount, BurstTarget, EscalationStage, Suspicion
from forkhunt.model.scenario import Drop
from forkhunt.model.violation import Violation
from forkhunt.model.work import FeedbackSources

pytestmark = pytest.mark.slow


BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
TENDERMINT_PATCH = BENCHMARKS / "bug_sets/tendermint/cometbft-total-tally/bug.patch"
LATE_LOCK_PATCH = BENCHMARKS / "patches/kinds/lock-ignored-at-epoch-end.patch"


def collect_targets(simulator, feedback):
    """Return the corpus of a unit that ends at its first suspicion, or else None."""
    unit = create_unit(simulator, structs.replace(SHORT_RUNS, feedback=feedback))
    escalation = EscalationStage(unit)
    stage = OrdinaryStage(unit, unit.create_generator("large", unit.request.options), escalation.add_run)
    for _ in range(150):
        stage.run_iteration()
        if escalation.has_scenarios():
            return unit.corpus.new_entries
    return None


@pytest.mark.parametrize(
    ("build_options", "feedback"),
    [
        ({"bugs": ["lock-round-zero"]}, FeedbackSources(violations=False)),
        ({"protocol": "tendermint", "patches": [TENDERMINT_PATCH]}, FeedbackSources(shadows=False)),
    ],
    ids=["deviation", "violation"],
)
def test_later_units_escalate_a_suspicion_until_it_forks(build_clients, load_engine, build_options, feedback):
    simulator = load_engine(build_clients(**build_options)).simulator
    assert collect_targets(simulator, FeedbackSources(shadows=False, violations=False)) is None
    corpus = collect_targets(simulator, feedback)
    for seed in range(tuning.CERTAIN_BURST_COUNT):
        stage = EscalationStage(unit := create_unit(simulator, corpus=corpus, seed=seed))
        while stage.has_scenarios():
            stage.run_iteration()
        corpus += unit.corpus.new_entries
        if unit.counter.new_hits:
            break
    assert unit.counter.new_hits
    stages = [EscalationStage(create_unit(simulator, corpus=corpus, seed=seed)) for seed in range(1000)]
    assert 0 < sum(stage.has_scenarios() for stage in stages) < 50


def test_many_suspicions_leave_most_units_without_a_repeated_burst(clean_simulator):
    corpus, scope = create_unit(clean_simulator).corpus, sorted(clean_simulator.digests.items())
    for index in range(30):
        suspicion = Suspicion("c", (str(index),))
        for record in (BurstTarget(suspicion, b"", 1), BurstCount(suspicion, 2)):
            corpus.add_record(scope, record, record)
    units = (create_unit(clean_simulator, corpus=corpus.new_entries, seed=seed) for seed in range(100))
    assert 0 < sum(EscalationStage(unit).has_scenarios() for unit in units) < 50


@pytest.mark.parametrize("rule_count", [0, tuning.MUTANT_RULE_LIMIT])
def test_burst_attacks_the_late_height_of_a_suspicion(build_clients, load_engine, rule_count):
    unit = create_unit(load_engine(build_clients(patches=[LATE_LOCK_PATCH])).simulator)
    scenario = unit.create_generator("large", SHORT_RUNS).generate_header(7, has_byzantine=True, suspect=None)
    result = unit.simulator.run(scenario)._replace(violations=(Violation(0, "c", "lock", 32, 1, 0, 0, ""),))
    stage = EscalationStage(unit)
    stage.add_run(structs.replace(scenario, heights=40, rules=(Drop(),) * rule_count), result)
    while stage.has_scenarios():
        stage.run_iteration()
    assert [hit.divergence.height for hit in unit.counter.new_hits] == [32]


def test_burst_passes_on_a_stall_that_follows_a_violation(clean_simulator):
    unit = create_unit(clean_simulator)
    scenario = unit.create_generator("large", SHORT_RUNS).generate_header(7, has_byzantine=True, suspect=None)
    violation = Violation(0, "c", "lock", 1, 1, 0, 0)
    result = clean_simulator.run(scenario)._replace(ending="stall", violations=(violation,))
    unit.run_scenario, unit.counter.add_run = lambda variant: (variant, result), Mock(return_value=[])
    stage = EscalationStage(unit)
    stage.add_run(scenario, result)
    stage.run_iteration()
    assert unit.counter.add_run.call_args.args[1].ending == "stall"
