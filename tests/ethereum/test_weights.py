"""The bounds of the weights in a fork choice. A root is one letter, and a validator has 32 ETH."""

import pytest

from forkhunt.protocols.ethereum.reference import Checkpoint, Checkpoints, Vote
from forkhunt.protocols.ethereum.store import Block, Store
from forkhunt.protocols.ethereum.votes import Bounds, VoteHistory
from forkhunt.protocols.ethereum.weights import WeightChecker

ETHER = 10**9
GENESIS = Checkpoint(0, b"g")
# Block c, of the current slot, forks from b.
BLOCKS = {
    root: Block(slot, parent, Checkpoints(GENESIS, GENESIS), Checkpoints(GENESIS, GENESIS))
    for root, slot, parent in ((b"g", 0, b""), (b"a", 7, b"g"), (b"b", 9, b"a"), (b"c", 12, b"a"))
}
# The node must have counted the first two, and can have received the next two. The last is too recent.
VOTES = Vote(0, 8, b"a"), Vote(1, 7, b"a"), Vote(1, 10, b"b"), Vote(0, 2, b"g"), Vote(2, 12, b"c")
UNINCLUDED_VOTE = Vote(2, 1, b"g")


def check_weights(weights, unknown_votes=(), imported_roots=(b"b",)):
    votes = {*VOTES, UNINCLUDED_VOTE} - set(unknown_votes)
    history = VoteHistory(
        balances=dict.fromkeys(range(3), Bounds(32 * ETHER, 32 * ETHER)),
        proposer_boost=Bounds(5 * ETHER, 5 * ETHER),
        by_block={b"b": list(VOTES[:2])},
        complete={(vote.validator, vote.slot // 8): {vote} for vote in votes},
    )
    store = Store(
        12, 0, b"b", GENESIS, GENESIS, dict(zip(BLOCKS, (item * ETHER for item in weights), strict=True))
    )
    checker = WeightChecker(BLOCKS, history)
    checker.add_blocks(imported_roots, store)
    return checker.check_weights(store)


@pytest.mark.parametrize("weights", [(64, 64, 0, 0), (96, 64, 32, 0), (69, 69, 0, 5), (101, 69, 32, 5)])
def test_a_weight_can_have_any_received_vote_and_the_boost(weights):
    assert check_weights(weights) == ""


@pytest.mark.parametrize(
    ("weights", "problem"),
    [
        # A vote counts twice, too early, or not at all.
        ((96, 96, 32, 0), "0x61 of slot 7 has a weight of 96 ETH, and the votes give at most 64"),
        ((96, 64, 0, 32), "0x63 of slot 12 has a weight of 32 ETH, and the votes give at most 0"),
        ((64, 32, 0, 0), "0x61 of slot 7 has a weight of 32 ETH, and the votes give at least 64"),
        # An old boost stays, and one is too small.
        ((69, 69, 37, 0), "0x62 of slot 9 has a weight of 37 ETH, and the votes give at most 32"),
        (
            (69, 69, 0, 3),
            "0x63 of slot 12 has a weight of 3 ETH, and the votes and the proposer boost give at least 5",
        ),
    ],
)
def test_an_impossible_weight_is_described(weights, problem):
    assert check_weights(weights) == f"its block {problem}"


def test_a_vote_that_no_block_has_can_be_for_any_block():
    assert check_weights((96, 96, 64, 0), unknown_votes=[UNINCLUDED_VOTE]) == ""
    assert "at most 64" in check_weights((128, 96, 96, 0), unknown_votes=[UNINCLUDED_VOTE])


def test_a_node_need_not_count_the_votes_in_blocks_that_it_has_synced():
    assert check_weights((0, 0, 0, 0), imported_roots=()) == ""


@pytest.mark.xfail(strict=True, reason="no API tells whether a block was timely; see docs/known-issues.md")
def test_a_timely_block_without_a_proposer_boost_is_described():
    assert check_weights((64, 64, 0, 0))
