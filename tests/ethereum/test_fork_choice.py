"""The check of a node's checkpoints and head, on small trees. A root is one letter."""

import pytest

from forkhunt.protocols.ethereum.fork_choice import StoreChecker
from forkhunt.protocols.ethereum.reference import Checkpoint, Checkpoints
from forkhunt.protocols.ethereum.store import Block, Store, decode_store


def create_block(slot, parent, justified_epoch=0, unrealized_epoch=None):
    epochs = justified_epoch, justified_epoch if unrealized_epoch is None else unrealized_epoch
    return Block(
        slot, parent, *(Checkpoints(Checkpoint(epoch, b"a"), Checkpoint(0, b"g")) for epoch in epochs)
    )


# Only the votes in c justify a, the checkpoint of epoch 2.
BLOCKS = {
    b"g": create_block(0, b""),
    b"a": create_block(16, b"g"),
    b"b": create_block(20, b"a"),
    b"c": create_block(22, b"a", 0, 2),
}


def create_store(slot, head, weights, justified_epoch=0, start_slot=0):
    justified = Checkpoint(justified_epoch, b"a" if justified_epoch else b"g")
    weights = {b"g": 9, b"a": 9} | {root.encode(): weight for root, weight in weights.items()}
    return Store(slot, start_slot, head, justified, Checkpoint(0, b"g"), weights)


def check_store(store, accepted_roots=(), first_slot=14):
    """Check `store` after one for each slot from `first_slot`, which has the blocks up to that slot."""
    checker = StoreChecker(BLOCKS)
    checker.accepted_roots.update(accepted_roots)
    for slot in range(first_slot, store.slot):
        weights = {root: 0 for root in store.weights if root in BLOCKS and BLOCKS[root].slot <= slot}
        checker.check_store(store._replace(slot=slot, weights=weights))
    return checker.check_store(store)


@pytest.mark.parametrize(
    "store",
    [
        create_store(23, b"b", {"b": 5, "c": 4}),
        create_store(23, b"c", {"b": 4, "c": 4}),
        # At the next epoch, the justification is realized, and the heavier branch is no longer viable.
        create_store(24, b"c", {"b": 5, "c": 4}, justified_epoch=2),
        # The next proposer can ignore a late block.
        create_store(22, b"a", {"c": 0}),
        # A block without a verdict, and a restart from a trusted checkpoint.
        create_store(23, b"a", {"b": 5, "x": 4}),
        create_store(24, b"b", {"b": 5}, justified_epoch=2, start_slot=23),
    ],
)
def test_a_store_that_the_specification_allows_passes(store):
    assert check_store(store) == ""


@pytest.mark.parametrize(
    ("store", "problem"),
    [
        (create_store(23, b"c", {"b": 5, "c": 4}), "its head is 0x63, and its own weights give 0x62"),
        (create_store(23, b"b", {"b": 4, "c": 4}), "its head is 0x62, and its own weights give 0x63"),
        (create_store(24, b"b", {"b": 5, "c": 4}, 2), "its head is 0x62, and its own weights give 0x63"),
        (create_store(23, b"a", {"c": 0}), "its head is 0x61, and its own weights give 0x63"),
        (create_store(24, b"b", {"b": 5, "c": 4}), "its justified epoch is 0, and its blocks give 2"),
        (create_store(23, b"c", {"c": 4}, 2), "its justified epoch is 2, and its blocks give 0"),
    ],
)
def test_a_wrong_head_or_checkpoint_is_described(store, problem):
    assert check_store(store) == problem


def test_only_a_node_that_has_started_from_the_genesis_must_have_its_block():
    store = create_store(2, b"x", {})._replace(weights={b"x": 0})
    assert check_store(store) == "it lacks the genesis block 0x67, so it has loaded another state"
    assert check_store(store._replace(start_slot=1)) == ""
    assert check_store(store._replace(finalized=Checkpoint(1, b"x"))) == ""


def test_a_checkpoint_can_come_from_a_pruned_block():
    assert check_store(create_store(24, b"b", {"b": 5}, justified_epoch=2), [b"c"]) == ""


def test_a_node_that_has_just_synced_can_lack_a_pull_up_and_have_another_head():
    assert check_store(create_store(24, b"b", {"b": 5, "c": 4}), first_slot=23) == ""
    assert check_store(create_store(23, b"c", {"b": 5, "c": 4}), first_slot=22) == ""


def test_the_first_block_of_an_epoch_can_be_pulled_up_at_once(monkeypatch):
    monkeypatch.setitem(BLOCKS, b"c", create_block(24, b"a", 0, 2))
    assert check_store(create_store(24, b"c", {"c": 4}, justified_epoch=2)) == ""


def test_a_malformed_store_is_ignored():
    assert decode_store(bytes(128 + 39)) is None
    assert decode_store(bytes(128 + 40)).weights == {bytes(32): 0}
