"""Correct clients do in each planned round what the planner expects."""

from collections import Counter
from random import Random

import pytest

from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.protocols.bft import schedule, tuning
from forkhunt.protocols.bft.interface import ProposerChoice

pytestmark = pytest.mark.slow


PROTOCOL = load_protocol("nerova")
CLUSTER = Scenario(
    version=1,
    protocol="nerova",
    heights=1,
    clients=("c", "go", "rust") * 3 + ("c",),
    stakes=(1,) * 10,
    byzantine=(2, 5, 9),
)


@pytest.fixture
def without_disturbances(monkeypatch):
    """Disable the options under which a round's outcome depends on timing or on a wrong threshold."""
    for name in ("HALVED_QUORUM", "PLANNED_ANOMALY", "SKIP", "INTERRUPTED_DECISION"):
        monkeypatch.setattr(tuning, f"{name}_PROBABILITY", 0)
    monkeypatch.setattr(tuning, "CRASH_PROBABILITIES", (0,))
    monkeypatch.setattr(tuning, "SPLIT_CRASH_POINTS", (None,))


def plan_scenario(seed, kinds, *, is_steered=True):
    choices = [ProposerChoice(1, number, CLUSTER.byzantine) for number in range(len(kinds))]
    scenario = PROTOCOL.steer_proposers(CLUSTER, CLUSTER.stakes, choices) if is_steered else CLUSTER
    return schedule.plan_height(Random(seed), PROTOCOL, scenario, 1, kinds)


def observe_rounds(simulator, scenario):
    """Return the honest precommits of height 1."""
    steps = []
    result = simulator.run(scenario, on_step=steps.append)
    assert (result.ending, result.divergences) == ("finished", ())
    codec = PROTOCOL.create_codec(scenario)
    sent = (payload for step in steps for kind, _, payload in step.outputs if kind == abi.SEND)
    votes = {vote for vote in map(codec.decode_vote, sent) if vote and vote.signer not in scenario.byzantine}
    return {vote for vote in votes if (vote.height, vote.type) == (1, "precommit")}


@pytest.mark.usefixtures("without_disturbances")
@pytest.mark.parametrize("is_steered", [True, False])
@pytest.mark.parametrize(
    "kinds",
    [
        ["commit"],
        ["split"],
        ["idle", "commit", "idle", "below_quorum"],
        ["below_quorum", "below_quorum", "commit", "conflicting_proposal"],
    ],
    ids="-".join,
)
def test_rounds_have_the_planned_lockers_and_deciders(clean_simulator, kinds, is_steered):
    plans = [
        plan_scenario(seed, [*kinds, "conflicting_proposal"], is_steered=is_steered) for seed in range(30)
    ]
    # A timeout can race a forged message, and an edited certificate can turn out valid.
    assert sum(is_as_planned(clean_simulator, *plan) for plan in plans) >= 28


def is_as_planned(simulator, scenario, planner):
    precommits, decided = observe_rounds(simulator, scenario), set()
    for number, planned in enumerate(planner.rounds):
        votes = [vote for vote in precommits if vote.round == number]
        lockers = {vote.signer for vote in votes if vote.block_id}
        voters = {vote.signer for vote in votes}
        if lockers != set(planned.lockers) or voters & decided or len(voters) < len(planner.quorum):
            return False
        decided.update(planned.deciders)
    return bool(decided)


@pytest.mark.usefixtures("without_disturbances")
def test_one_node_gets_every_order_of_locks_in_three_rounds(clean_simulator):
    histories = set()
    for seed in range(150):
        scenario, planner = plan_scenario(seed, ["below_quorum", "below_quorum", "commit"])
        precommits = observe_rounds(clean_simulator, scenario)
        for node in planner.quorum:
            ids = {vote.round: vote.block_id for vote in precommits if vote.signer == node}
            names = {None: "-"}
            histories.add(
                "".join(
                    names.setdefault(ids.get(number), "ABC"[min(len(names), 3) - 1]) for number in range(3)
                )
            )
    assert histories >= {"--A", "-AA", "-AB", "A-A", "A-B", "AAA", "AAB", "ABA", "ABB", "ABC"}


def test_lockers_restart_before_at_and_after_the_decision():
    counts = Counter()
    for seed in range(100):
        scenario, planner = plan_scenario(seed, ["below_quorum", "commit", "idle", "conflicting_proposal"])
        crashes = (rule for rule in scenario.rules if isinstance(rule, Crash))
        rounds = {rule.at.round for rule in crashes if planner.quorum[0] in rule.nodes}
        counts.update(rounds)
        counts["all"] += len(rounds) == 4
    assert all(counts[key] for key in (0, 1, 2, 3, "all"))
