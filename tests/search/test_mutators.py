"""Properties of mutants that the search relies on."""

import pytest
from msgspec import structs
from search_units import SHORT_RUNS, create_unit

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.scenario import Crash, Match, Scenario

POWER_LOSS = Crash(at=Match(height=777), nodes=(0, 3, 5, 6), down_ms=1, disk="lose")
PARENT = Scenario(
    version=1,
    protocol="nerova",
    heights=1000,
    clients=("c", "go", "rust") * 4,
    stakes=(1,) * 12,
    rules=(POWER_LOSS,),
)


@pytest.fixture
def mutator(clean_simulator):
    return Mutator(create_unit(clean_simulator).create_generator("large", SHORT_RUNS))


def test_parent_at_the_rule_limit_gains_no_rules(mutator):
    parent = structs.replace(PARENT, rules=PARENT.rules * 2 * tuning.MUTANT_RULE_LIMIT)
    assert max(len(mutator.mutate(parent).rules) for _ in range(50)) <= len(parent.rules)


def test_mutant_keeps_the_seed_only_on_request_and_if_it_differs(mutator):
    mutants = [mutator.mutate(PARENT, keeps_timing=True) for _ in range(100)]
    for mutant in mutants:
        assert (mutant.seed == PARENT.seed) == (structs.replace(mutant, seed=PARENT.seed) != PARENT)
    assert len({mutant.seed == PARENT.seed for mutant in mutants}) == 2
    assert PARENT.seed not in {mutator.mutate(PARENT).seed for _ in range(20)}


def test_power_loss_gains_a_process_crash_of_its_nodes(mutator):
    rules = [rule for _ in range(200) for rule in mutator.mutate(PARENT).rules[1:]]
    assert ("cache", POWER_LOSS.nodes) in {
        (rule.disk, rule.nodes) for rule in rules if isinstance(rule, Crash)
    }


def test_added_fault_moves_to_the_height_of_another_rule(mutator):
    at = Match(height=777, round=77)
    parent = structs.replace(PARENT, rules=(structs.replace(POWER_LOSS, at=at),))
    rules = [rule for _ in range(200) for rule in mutator.mutate(parent).rules if not isinstance(rule, Crash)]
    assert (at.height, at.round) in {(rule.at.height, rule.at.round) for rule in rules}
