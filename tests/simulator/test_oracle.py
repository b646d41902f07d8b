"""Promise 1, through the kernel: only different finalized values are a divergence."""

import pytest
from scripted_runtime import encode_finalization, encode_timer, run_script

from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Match


def run_chains(chains, *rules, weights=(), **fields):
    """Node `i` finalizes each character of `chains[i]` at the next height, as soon as it starts."""

    def script(item):
        if item.kind == abi.START:
            values = enumerate(chains[item.node], 1)
            return [
                encode_finalization(height, value.encode(), weights)
                for height, value in values
                if value != "-"
            ]
        return []

    return run_script(script, *rules, node_count=len(chains), heights=max(map(len, chains)), **fields)[0]


def list_splits(result):
    return [
        (divergence.height, [side.nodes for side in divergence.sides]) for divergence in result.divergences
    ]


@pytest.mark.parametrize(("chains", "ending"), [(["ab", "ab"], "finished"), (["ab", "a", ""], "lag")])
def test_agreement_and_lag_are_not_divergences(chains, ending):
    result = run_chains(chains)
    assert (result.ending, result.divergences) == (ending, ())


def test_silence_is_a_stall():
    result, _ = run_script(lambda _item: [])
    assert (result.ending, result.divergences) == ("stall", ())


def test_lagging_node_that_disagrees_is_caught():
    def script(item):
        if item.node == 2:
            return [encode_timer(0, 5000)] if item.kind == abi.START else [encode_finalization(1, b"x")]
        return [encode_finalization(height, b"a") for height in range(1, 6)]

    result, _ = run_script(script, heights=5)
    assert list_splits(result) == [(1, [(0, 1), (2,)])]
    assert result.finalized_heights[2] == 1


def test_node_that_disagrees_and_then_crashes_is_caught():
    result = run_chains(
        ["ab", "ab", "xb"], Crash(at=Match(1, type="finalize"), nodes=(2,), down_ms=3_600_000)
    )
    assert list_splits(result) == [(1, [(0, 1), (2,)])]
    assert result.finalized_heights[2] == 1


def test_nodes_that_still_agree_are_checked_further():
    assert list_splits(run_chains(["abc", "abd", "xyz"])) == [(1, [(0, 1), (2,)]), (3, [(0,), (1,)])]


def test_node_that_skips_heights_is_compared_later():
    assert list_splits(run_chains(["abc", "--d"])) == [(3, [(0,), (1,)])]


@pytest.mark.parametrize(("byzantine_weight", "heights"), [(1, [1, 2]), (2, [1])])
def test_divergences_count_until_byzantine_weight_reaches_a_third(byzantine_weight, heights):
    result = run_chains(["ab", "ac", "xy", "ab"], weights=(2, 1, 1, byzantine_weight), byzantine=(3,))
    assert [divergence.height for divergence in result.divergences] == heights
    assert len(result.divergences) + len(result.over_budget_forks) == 2


def test_one_node_with_two_values_contradicts_itself():
    result, _ = run_script(
        lambda _item: [encode_finalization(1, b"a"), encode_finalization(1, b"b")], node_count=1
    )
    assert ([report.value for report in result.contradictions], result.divergences) == ([b"b"], ())


def test_equal_values_with_other_weights_are_not_a_divergence():
    result, _ = run_script(lambda item: [encode_finalization(1, b"a", (1, 1, item.node))])
    assert not result.divergences


def test_unchanged_weights_in_either_form_do_not_end_the_run_early():
    def script(item):
        if item.kind == abi.START:
            return [encode_finalization(1, b"a", (1, 1, 1) if item.node else ()), encode_timer(0, 5000)]
        return [encode_finalization(2, b"b" if item.node else b"x")]

    assert list_splits(run_script(script, heights=2)[0]) == [(2, [(1, 2), (0,)])]


def test_fork_outside_the_fault_model_does_not_hide_a_lagging_node_within_it():
    def script(item):
        if item.node == 2:
            return [encode_timer(0, 5000)] if item.kind == abi.START else [encode_finalization(1, b"x")]
        return [encode_finalization(1, b"a", (1, 1, 1, 9)), encode_finalization(2, bytes([item.node]))]

    result, _ = run_script(script, node_count=4, heights=2, byzantine=(3,))
    assert list_splits(result) == [(1, [(0, 1), (2,)])]


def test_run_without_faulty_nodes_is_judged_whatever_the_weights():
    assert list_splits(run_chains(["ab", "ac"], weights=(0, 0))) == [(2, [(0,), (1,)])]
