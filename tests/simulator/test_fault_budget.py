"""What the oracle makes of faulty nodes: execution is always judged, and decisions within the budget."""

from pathlib import Path

import pytest
from msgspec import structs
from scripted_runtime import encode_finalization, encode_timer, run_script

from forkhunt.explain.outcome import convert_result, format_result
from forkhunt.files.loading import load_scenario
from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Drop, Match, Partition, Scenario
from forkhunt.observers.deviations import run_with_shadows

INPUTS = Path(__file__).parent / "inputs"
HEIGHT_MS = 100
# Nodes 2 and 3 hold half of the stake, and their twins give each side of the partition a quorum.
TWINS_FORK = Scenario(
    version=1,
    protocol="nerova",
    heights=3,
    clients=("go", "c", "rust", "rust"),
    stakes=(10,) * 4,
    byzantine=(2, 3),
    twins=(2, 3),
    rules=(Partition(nodes=(0, 2, 3), duration_ms=20_000),),
)


def run_chains(chains, *rules, **fields):
    """Node `i` finalizes one word of `chains[i]` every 100 ms: a block's letter and a state root's digit.

    "-" skips a height. A restarted node is silent.
    """

    def script(item):
        words = chains[item.node].split()
        if item.kind == abi.START:
            heights = range(1, len(words) + 1) if item.time_ms == 0 else ()
            return [encode_timer(height, height * HEIGHT_MS) for height in heights]
        word = words[item.argument - 1].encode()
        return [] if word == b"-" else [encode_finalization(item.argument, word[:1] * 16 + word[1:] * 16)]

    return run_script(script, *rules, node_count=len(chains), heights=len(chains[0].split()), **fields)[0]


def list_splits(divergences):
    return [(divergence.height, [side.nodes for side in divergence.sides]) for divergence in divergences]


def assert_judgement(result, divergences=(), forks=()):
    assert list_splits(result.divergences) == list(divergences)
    assert list_splits(result.over_budget_forks) == list(forks)


def create_wipe(time_ms, *nodes):
    return Crash(at=Match(time_ms=time_ms), nodes=nodes, disk="wipe", down_ms=1)


def test_other_decision_beyond_the_budget_is_a_labelled_fork():
    assert_judgement(run_chains(["a1", "b1", "", ""], byzantine=(2, 3)), forks=[(1, [(0,), (1,)])])


def test_other_execution_beyond_the_budget_is_a_divergence():
    result = run_chains(["a1", "a2", "a1", "a1"], byzantine=(2, 3))
    assert_judgement(result, divergences=[(1, [(0,), (1,)])])


def test_execution_is_compared_only_within_one_side_of_a_fork():
    result = run_chains(["a1 c1", "a1 c2", "b1 c3", "", ""], byzantine=(3, 4))
    assert_judgement(result, divergences=[(2, [(0,), (1,)])], forks=[(1, [(0, 1), (2,)])])


def test_node_that_skips_an_over_budget_fork_has_an_unknown_history():
    result = run_chains(["a1 c1", "b1 d1", "- c2", "", ""], byzantine=(3, 4))
    assert_judgement(result, forks=[(1, [(0,), (1,)])])


def test_byzantine_node_diverges_in_execution_only():
    split = [(1, [(0, 1, 2), (3,)])]
    assert_judgement(run_chains(["a1", "a1", "a1", "a2"], byzantine=(3,)), divergences=split)
    assert_judgement(run_chains(["a1", "a1", "a1", "b1"], byzantine=(3,)), forks=split)


def test_byzantine_node_does_not_change_the_values_of_an_honest_divergence():
    result = run_chains(["a1", "a1", "a2", "a3"], byzantine=(3,))
    assert_judgement(result, divergences=[(1, [(0, 1), (2,)]), (1, [(0, 1), (2,), (3,)])])


def test_twin_is_named_by_its_node():
    result = run_chains(["a1", "a1", "a1", "a2"], byzantine=(3,), twins=(3,))
    assert_judgement(result, divergences=[(1, [(0, 1, 2), (3,)])])


def test_node_is_judged_until_its_wipe():
    result = run_chains(["a1 b1 c1"] * 3 + ["a1 x1 y1"], create_wipe(250, 3))
    assert_judgement(result, divergences=[(2, [(0, 1, 2), (3,)])])


def test_run_is_judged_although_every_node_is_wiped_later():
    result = run_chains(["a1 b1 c1", "a1 x1 y1"], create_wipe(250, 0, 1))
    assert_judgement(result, divergences=[(2, [(0,), (1,)])])


def test_node_is_faulty_after_its_wipe():
    def script(item):
        if item.kind == abi.TIMER:
            return [encode_finalization(2, b"b")]
        return [encode_finalization(1, b"x" if item.time_ms else b"a"), encode_timer(0, 50)]

    result, _ = run_script(script, create_wipe(10, 3), node_count=4, heights=2)
    assert_judgement(result, forks=[(1, [(0, 1, 2, 3), (3,)])])
    assert not result.contradictions


@pytest.mark.parametrize(("wipe_ms", "is_within_budget"), [(150, False), (250, True)])
def test_wipes_use_the_budget_from_their_moment(wipe_ms, is_within_budget):
    result = run_chains(["a1 b1 c1", "a1 x1 y1", "a1", "a1"], create_wipe(wipe_ms, 2, 3))
    split = [(2, [(0,), (1,)])]
    assert_judgement(result, *((split, ()) if is_within_budget else ((), split)))


def test_checkpoint_keeps_the_moment_of_a_wipe(clean_simulator):
    # Node 0 alone decides height 2. The others lose their locks with their disks, and decide again.
    rules = (
        Crash(at=Match(2, type="precommit"), nodes=(1, 2, 3), disk="wipe"),
        Drop(at=Match(senders=(0,), time_ms=500), duration_ms=20_000),
    )
    scenario = structs.replace(TWINS_FORK, heights=4, byzantine=(), twins=(), rules=rules)
    expected = clean_simulator.run(scenario)
    assert expected.over_budget_forks
    assert not expected.divergences
    assert [clean_simulator.resume(scenario, (2, 3)) for _ in range(2)] == [expected] * 2


def test_fork_of_correct_builds_beyond_the_budget_is_shown_and_is_no_divergence(clean_simulator):
    result = clean_simulator.run(TWINS_FORK)
    (fork,) = result.over_budget_forks
    document = convert_result(result)
    assert (document["diverged"], document["over_budget_forks"][0]["height"]) == (False, fork.height)
    text = "\n".join(format_result(result, TWINS_FORK, clean_simulator.protocol))
    assert f"No divergence.\nFork beyond the fault budget at height {fork.height}" in text


@pytest.fixture(scope="module")
def magic_simulator(build_clients, load_engine):
    return load_engine(build_clients(patches=[INPUTS / "magic-0.patch"])).simulator


@pytest.mark.parametrize("name", ["over-budget.toml", "byzantine-c.toml"])
def test_byzantine_label_does_not_hide_an_execution_bug(magic_simulator, clean_simulator, name):
    scenario = load_scenario(INPUTS / name, magic_simulator.runtimes)
    result = magic_simulator.run(scenario)
    assert_judgement(result, divergences=[(1, [(0, 1, 3), (2,)])])
    assert_judgement(clean_simulator.run(scenario))


def test_shadows_see_the_execution_of_a_byzantine_node(magic_simulator):
    scenario = load_scenario(INPUTS / "byzantine-c.toml", magic_simulator.runtimes)
    result = run_with_shadows(magic_simulator, scenario, {2})
    assert [(deviation.node, deviation.clients, deviation.height) for deviation in result.deviations] == [
        (2, ("c",), 1)
    ]
    assert result.faulty_finalized_heights[2] >= 1
