"""The minimizer's exact results, and the runs that it spends on them."""

from collections.abc import Callable
from functools import cache
from pathlib import Path
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec import structs

from forkhunt.engine.local import LocalEngine
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.faults import FaultGenerator
from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Drop, Forge, Match, Pause, Rule, Scenario, Submit
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.protocols.bft.forgery import BlockChoice, ForgedVotes
from forkhunt.protocols.nerova.inputs.genesis import NerovaGenesis, ProposerChoice
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction, create_submit
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, charge_work
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.minimize.goals import DivergenceGoal, Goal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.minimize.node_merging import classify_nodes, merge_nodes, rank_nodes
from forkhunt.triage.minimize.simplification import shift_heights, simplify_header
from forkhunt.triage.replay.reproduction import create_reproduction

pytestmark = pytest.mark.slow


NEROVA = load_protocol("nerova")
CLIENTS = ("go", "rust", "c")
LoadSimulator = Callable[[str], Simulator]


@pytest.fixture(scope="module")
def load_simulator(
    build_clients: Callable[..., Path], load_engine: Callable[[Path], LocalEngine]
) -> LoadSimulator:
    return cache(lambda bug: load_engine(build_clients([bug])).simulator)


def create_scenario(node_count: int, **fields: object) -> Scenario:
    clients = tuple(CLIENTS[node % 3] for node in range(node_count))
    stakes = tuple(1000 // (node + 1) + 100 for node in range(node_count))
    return structs.replace(Scenario(version=1, protocol="nerova", clients=clients, stakes=stakes), **fields)


def add_noise(scenario: Scenario, heights: int, count: int) -> Scenario:
    """Add `count` faults and as many transfers, up to `heights`."""
    random = Random(1)
    faults = FaultGenerator(random, NEROVA, structs.replace(scenario, heights=heights))
    kinds = (faults.generate_drop, faults.generate_latency, faults.generate_pause, faults.generate_corruption)
    noise: list[Rule] = []
    for _ in range(count):
        transfer = Transaction(
            "account:3", steps=(BatchStep(target="account:2", amount=random.randrange(99)),)
        )
        noise += random.choice(kinds)(), create_submit(random.randint(1, heights), 1, transfer)
    return structs.replace(scenario, rules=(*noise, *scenario.rules))


def minimize_divergence(simulator: Simulator, scenario: Scenario, height: int) -> tuple[Scenario, int]:
    """Return the minimal scenario and the number of candidates."""
    result = simulator.run(scenario, observers=[observe_leaders])
    assert result.divergences[0].height == height
    goal = DivergenceGoal(simulator, Hit(scenario, result, result.divergences[0]))
    search = Minimizer(goal)
    search.minimize()
    assert simulator.run(goal.scenario).get_divergence(height)
    return goal.scenario, search.run_count


def list_transactions(scenario: Scenario) -> list[tuple[int | None, Transaction]]:
    return [(rule.at.height, rule.transaction) for rule in scenario.rules if isinstance(rule, Submit)]


def test_spread_cause_shrinks_without_another_run_of_the_full_cluster(load_simulator: LoadSimulator) -> None:
    simulator = load_simulator("compaction-drops-reopened-account")
    close, pay = (
        Transaction(steps=(BatchStep("close"),)),
        Transaction("account:1", steps=(BatchStep(target="account:0"),)),
    )
    rules = (create_submit(3, 0, close), create_submit(25, 0, pay))
    scenario = add_noise(create_scenario(64, heights=32, rules=rules), 32, 100)
    full_event_count = simulator.run(scenario).event_count
    first_event = simulator.executed_event_count

    minimal, run_count = minimize_divergence(simulator, scenario, 32)

    assert len(minimal.rules) == len(minimal.clients) == 2
    assert list_transactions(minimal) == [(24, close), (24, pay)]
    assert run_count <= 45
    # One full run finds the divergence, and all the candidates together cost less than a fifth of another.
    assert simulator.executed_event_count - first_event < 1.2 * full_event_count


def forge_votes(round_number: int, receivers: tuple[int, ...], *types: str) -> Forge:
    votes = ForgedVotes(types=types, block=BlockChoice(round_number))
    return Forge(at=Match(12, round_number, "prevote"), receivers=receivers, forgery=votes)


def create_cohort_fork() -> Scenario:
    """Return 32 nodes that fork at height 12 with the bug lock-round-zero."""
    first, locked, uninformed, byzantine = (tuple(range(start, 32, 4)) for start in range(4))
    rules = (
        Drop(at=Match(12, senders=byzantine)),
        Drop(at=Match(12, type="blocks")),
        Drop(at=Match(12, 0, "proposal"), receivers=uninformed),
        forge_votes(0, first, "prevote", "precommit"),
        forge_votes(0, locked, "prevote"),
        forge_votes(1, locked + uninformed, "prevote", "precommit"),
    )
    return create_scenario(
        32,
        heights=12,
        clients=("c", "go", "rust", "c") * 8,
        stakes=tuple((1 << 40) // (node // 4 + 1) for node in range(32)),
        byzantine=byzantine,
        genesis=NerovaGenesis(proposers=(ProposerChoice(12, 0, first), ProposerChoice(12, 1, uninformed))),
        rules=rules,
    )


def test_fork_of_four_cohorts_shrinks_to_single_nodes(load_simulator: LoadSimulator) -> None:
    scenario = add_noise(create_cohort_fork(), 2, 15)

    minimal, run_count = minimize_divergence(load_simulator("lock-round-zero"), scenario, 12)

    assert (minimal.clients, minimal.stakes) == (("go",) * 4, (10,) * 4)
    assert minimal.rules == (
        Drop(at=Match(12, senders=(3,))),
        Drop(at=Match(12, 0, "proposal"), receivers=(2,)),
        forge_votes(0, (0,), "prevote", "precommit"),
        forge_votes(0, (1,), "prevote"),
        forge_votes(1, (1, 2), "prevote", "precommit"),
    )
    assert run_count <= 120


def test_late_fork_is_minimized_at_a_low_height_and_keeps_its_own(load_simulator: LoadSimulator) -> None:
    simulator = load_simulator("lock-round-zero")
    scenario = add_noise(shift_heights(NEROVA, create_cohort_fork(), 188), 190, 100)
    full_event_count = simulator.run(scenario).event_count
    first_event = simulator.executed_event_count

    minimal, _ = minimize_divergence(simulator, scenario, 200)

    assert simulator.executed_event_count - first_event < 2 * full_event_count
    assert (len(minimal.clients), len(minimal.rules)) == (4, 5)
    for index in range(len(minimal.rules)):
        rules = minimal.rules[:index] + minimal.rules[index + 1 :]
        assert not simulator.run(structs.replace(minimal, rules=rules)).divergences


def test_restarted_minimization_gives_the_same_result(
    load_simulator: LoadSimulator, monkeypatch: pytest.MonkeyPatch
) -> None:
    simulator = load_simulator("lock-round-zero")
    scenario = shift_heights(NEROVA, create_cohort_fork(), 20)
    result = simulator.run(scenario)
    candidate = create_reproduction(scenario, result, result.divergences[0])
    expected = LocalEngine(Simulator(NEROVA, simulator.runtimes)).analyze(candidate, ())

    def interrupt_pass(*_: object, **__: object) -> None:
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(Minimizer, "_remove_nodes", interrupt_pass)
        LocalEngine(simulator).analyze(candidate, ())

    assert expected.minimized is not None
    assert LocalEngine(simulator).analyze(candidate, ()) == expected


def test_leaders_are_observed_with_and_without_shadows(clean_simulator: Simulator) -> None:
    scenario = create_scenario(4, heights=3, genesis=NerovaGenesis(proposers=(ProposerChoice(3, 0, (2,)),)))
    for nodes in ((), range(4)):
        assert run_with_shadows(clean_simulator, scenario, nodes, observers=[observe_leaders]).leaders[3] == {
            0: 2
        }


def test_crash_of_many_nodes_shrinks_to_one_atom(load_simulator: LoadSimulator) -> None:
    crash = Crash(at=Match(5, type="sync"), nodes=(0, 1, 3, 5, 7), down_ms=1, disk="tear")
    scenario = create_scenario(24, heights=5, genesis=NerovaGenesis(block_reward=100), rules=(crash,))

    minimal, run_count = minimize_divergence(load_simulator("applied-height-before-snapshot"), scenario, 5)

    assert (minimal.clients, minimal.stakes) == (("c", "c"), (10, 10))
    assert minimal.rules == (Crash(at=crash.at, nodes=(1,), down_ms=1),)
    assert run_count <= 25


class PredicateGoal(Goal):
    """Judges candidates without running them."""

    def __init__(self, simulator: Simulator, scenario: Scenario, is_met: Callable[[Scenario], bool]) -> None:
        super().__init__(simulator, scenario, simulator.run(scenario), scenario.heights)
        self._is_met = is_met

    def adopt_scenario(self, scenario: Scenario) -> bool:
        if is_met := self._is_met(scenario):
            self.scenario, self.result = scenario, self.simulator.run(scenario)
        return is_met


@pytest.mark.parametrize(
    ("run_work", "expected_work"),
    [
        (tuning.MIN_MINIMIZATION_WORK // 100, tuning.MIN_MINIMIZATION_WORK),
        (WORK_PER_SECOND, tuning.MIN_MINIMIZATION_RUN_COUNT * WORK_PER_SECOND),
        (tuning.MAX_MINIMIZATION_WORK // 15, tuning.MAX_MINIMIZATION_WORK),
        (tuning.MAX_MINIMIZATION_WORK, tuning.MIN_COSTLY_RUN_COUNT * tuning.MAX_MINIMIZATION_WORK),
    ],
)
def test_work_budget_ends_a_minimization(
    clean_simulator: Simulator, run_work: int, expected_work: int
) -> None:
    def is_met(_scenario: Scenario) -> bool:
        charge_work(run_work)
        return False

    pauses = tuple(Pause(nodes=(0,), duration_ms=duration_ms) for duration_ms in range(1, 200))
    scenario = Scenario(
        version=1, protocol="nerova", seed=0, heights=1, clients=("c",) * 4, stakes=(1,) * 4, rules=pauses
    )
    goal = PredicateGoal(clean_simulator, scenario, is_met)
    goal.max_work = tuning.MAX_MINIMIZATION_WORK
    minimizer = Minimizer(goal)
    minimizer.minimize()
    assert minimizer.run_count == expected_work // run_work


def test_no_atom_is_removable(clean_simulator: Simulator) -> None:
    pauses = tuple(Pause(nodes=(0,), duration_ms=duration_ms) for duration_ms in range(1, 9))

    def is_met(scenario: Scenario) -> bool:
        durations = {rule.duration_ms for rule in scenario.rules if isinstance(rule, Pause)}
        has_crash = any(isinstance(rule, Crash) and 2 in rule.nodes for rule in scenario.rules)
        # Each pause becomes removable only after the previous one has gone, against the sweep's order.
        return (
            has_crash
            and len(scenario.clients) == 4
            and durations == set(range(9 - len(durations), 9)) > set()
        )

    scenario = create_scenario(4, heights=1, rules=(*pauses, Crash(nodes=(0, 1, 2, 3))))
    goal = PredicateGoal(clean_simulator, scenario, is_met)
    Minimizer(goal).minimize()

    assert goal.scenario.rules == (pauses[-1], Crash(nodes=(2,)))


@pytest.mark.parametrize(
    ("low_durations", "expected_durations"), [({1, 2}, {2}), ({1}, {1, 2})], ids=["fewer", "more"]
)
def test_atoms_that_the_real_height_needs_decide_the_result(
    clean_simulator: Simulator,
    low_durations: set[int],
    expected_durations: set[int],
) -> None:
    def get_durations(scenario: Scenario) -> set[int]:
        return {rule.duration_ms for rule in scenario.rules if isinstance(rule, Pause)}

    def is_met(scenario: Scenario) -> bool:
        return get_durations(scenario) >= (expected_durations if scenario.heights == 20 else low_durations)

    pauses = tuple(Pause(at=Match(20), nodes=(0,), duration_ms=duration_ms) for duration_ms in range(1, 5))
    goal = PredicateGoal(clean_simulator, create_scenario(4, heights=20, rules=pauses), is_met)
    Minimizer(goal).minimize()

    assert (goal.scenario.heights, get_durations(goal.scenario)) == (20, expected_durations)


def test_passes_that_undo_each_other_terminate(
    clean_simulator: Simulator, monkeypatch: pytest.MonkeyPatch
) -> None:
    def toggle_chain_id(scenario: Scenario) -> list[Scenario]:
        return [structs.replace(scenario, genesis=NerovaGenesis(chain_id=1 - scenario.genesis.chain_id))]

    monkeypatch.setattr(clean_simulator.protocol, "simplify_payloads", toggle_chain_id)
    goal = PredicateGoal(
        clean_simulator, create_scenario(2, heights=1, genesis=NerovaGenesis()), lambda _: True
    )
    search = Minimizer(goal)
    search.minimize()

    assert search.run_count <= 10


def test_merge_keeps_the_stake_of_every_group_and_balances_it() -> None:
    rules = (Drop(at=Match(senders=(0, 1, 2, 3)), receivers=(4, 5)),)
    scenario = create_scenario(
        8, clients=("go",) * 8, stakes=(1, 4, 3, 2, 5, 6, 7, 8), byzantine=(6, 7), rules=rules
    )
    kept = rank_nodes(NEROVA, scenario, classify_nodes(scenario))[:3]

    assert merge_nodes(NEROVA, scenario, kept, moves_stake=True) == structs.replace(
        scenario,
        clients=("go",) * 3,
        stakes=(10, 11, 15),
        byzantine=(2,),
        rules=(Drop(at=Match(senders=(0,)), receivers=(1,)),),
    )
    merged = merge_nodes(NEROVA, scenario, [*kept, 2], moves_stake=True)
    assert merged is not None
    assert merged.stakes == (6, 4, 11, 15)


def test_nodes_whose_twins_are_treated_differently_are_in_different_classes() -> None:
    scenario = create_scenario(
        7, clients=("go",) * 7, byzantine=(5, 6), twins=(5, 6), rules=(Pause(nodes=(8,)),)
    )

    classes = classify_nodes(scenario)

    assert classes[5] != classes[6]
    assert len(set(classes)) == 3


def test_header_variants_remove_twins_from_the_rules() -> None:
    scenario = create_scenario(4, byzantine=(3,), twins=(3,), rules=(Pause(nodes=(0, 4)), Pause(nodes=(4,))))

    assert structs.replace(scenario, twins=(), rules=(Pause(nodes=(0,)),)) in simplify_header(
        NEROVA, scenario
    )


def test_rounded_stakes_keep_a_quorum_that_has_nothing_to_spare() -> None:
    # Nodes 0 and 1 exceed two thirds by 1, and scaling to a total of 100 gives them 66 of 99.
    scenario = create_scenario(4, stakes=(500_000_000, 166_666_667, 200_000_000, 133_333_333))

    stakes = [variant.stakes for variant in simplify_header(NEROVA, scenario)][1]

    assert stakes == (5, 2, 2, 1)


def test_costly_runs_try_only_equal_stakes() -> None:
    scenario = create_scenario(4, stakes=(500_000_000, 166_666_667, 200_000_000, 133_333_333))

    [variant] = simplify_header(NEROVA, scenario, has_costly_runs=True)

    assert len(set(variant.stakes)) == 1
    assert not list(simplify_header(NEROVA, variant, has_costly_runs=True))


def test_forged_round_beyond_the_scenario_format_pins_no_leader(clean_simulator: Simulator) -> None:
    protocol = clean_simulator.protocol
    fields = [(name, np.int64) for name in ("type", "kind", "node", "height", "round_number")]
    rows = [
        (protocol.message_types["proposal"], abi.SEND, 0, 1, round_number) for round_number in (0, 1 << 31)
    ]
    run = Mock(protocol=protocol, scenario=Mock(clients=("c",), twins=()))
    run.memory.get_records.return_value = np.array(rows, fields)
    scenario = Scenario(version=1, protocol="nerova", seed=0, heights=1, clients=("c",), stakes=(1,))
    assert observe_leaders(run, clean_simulator.run(scenario)).leaders == {1: {0: 0}}
