"""Checks a node's checkpoints and head against the specification's fork choice.

The weights are the node's own, because no API tells which votes it has counted.
"""

import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Final, NamedTuple

from forkhunt.model.violation import FORK_CHOICE, NO_HEIGHT, StepLog, Violation
from forkhunt.protocols.ethereum.reference import Checkpoint, Checkpoints, read_checkpoints
from forkhunt.protocols.ethereum.slots import SLOTS_PER_EPOCH
from forkhunt.protocols.ethereum.validity import JudgedRun

# As in clients/ethereum/sidecar/store.go.
_HEADER: Final = struct.Struct("<QQ32sQ32sQ32s")
_WEIGHT: Final = struct.Struct("<32sQ")


class Store(NamedTuple):
    """A node's fork choice in `slot`. Its process has run since `start_slot`. `weights` is by block root."""

    slot: int
    start_slot: int
    head: bytes
    justified: Checkpoint
    finalized: Checkpoint
    weights: dict[bytes, int]


class Block(NamedTuple):
    """`realized` are the checkpoints in its state, and `unrealized` those at the end of its epoch."""

    slot: int
    parent_root: bytes
    realized: Checkpoints
    unrealized: Checkpoints

    def get_checkpoints(self, slot: int) -> Checkpoints:
        """Return those that count for a store in `slot`."""
        return self.unrealized if self.slot // SLOTS_PER_EPOCH < slot // SLOTS_PER_EPOCH else self.realized


def decode_store(data: bytes) -> Store | None:
    """Return None if `data` is malformed."""
    try:
        slot, start_slot, head, *checkpoints = _HEADER.unpack_from(data)
        weights = dict(_WEIGHT.iter_unpack(data[_HEADER.size :]))
    except struct.error:
        return None
    return Store(slot, start_slot, head, Checkpoint(*checkpoints[:2]), Checkpoint(*checkpoints[2:]), weights)


def _check_checkpoints(store: Store, blocks: Mapping[bytes, Block], earlier_roots: Iterable[bytes]) -> str:
    """A checkpoint is at least that of each block in the store, and at most that of a block it has had."""
    for index, name in enumerate(Checkpoints._fields):
        lowest, highest = (
            max(blocks[root].get_checkpoints(store.slot)[index].epoch for root in roots)
            for roots in (store.weights, {*store.weights, *earlier_roots})
        )
        # A client restarts from a state whose checkpoint it trusts.
        if (epoch := getattr(store, name).epoch) < lowest or (epoch > highest and not store.start_slot):
            return f"its {name} epoch is {epoch}, and its blocks give {lowest if epoch < lowest else highest}"
    return ""


def _select_head(store: Store, blocks: Mapping[bytes, Block]) -> bytes | None:
    """Return the head as `get_head` does, or None if no leaf is viable."""
    children: dict[bytes, list[bytes]] = {root: [] for root in store.weights}
    for root in store.weights:
        children.get(blocks[root].parent_root, []).append(root)
    viable_roots: set[bytes] = set()
    for root in sorted(children, key=lambda root: -blocks[root].slot):
        source_epoch = blocks[root].get_checkpoints(store.slot).justified.epoch
        is_viable = (
            store.justified.epoch in (0, source_epoch) or source_epoch + 2 >= store.slot // SLOTS_PER_EPOCH
        )
        if not viable_roots.isdisjoint(children[root]) if children[root] else is_viable:
            viable_roots.add(root)
    head = store.justified.root
    if head not in viable_roots:
        return None
    while children[head]:
        head = max(viable_roots.intersection(children[head]), key=lambda root: (store.weights[root], root))
    return head


def check_store(store: Store, blocks: Mapping[bytes, Block], earlier_roots: Iterable[bytes]) -> str:
    """Return what is wrong with `store`, or "". `earlier_roots` are all blocks that its node has accepted."""
    if not store.weights or not store.weights.keys() <= blocks.keys():
        return ""
    if problem := _check_checkpoints(store, blocks, earlier_roots):
        return problem
    head = _select_head(store, blocks)
    # The next proposer may keep the parent of a late block as its head (`get_proposer_head`).
    if (
        head is None
        or head == store.head
        or (blocks[head].slot, blocks[head].parent_root) == (store.slot, store.head)
    ):
        return ""
    return f"its head is 0x{store.head.hex()}, and its own weights give 0x{head.hex()}"


def list_fork_choice_violations(log: StepLog, run: JudgedRun) -> Iterator[Violation]:
    """Yield the first wrong store of each client."""
    blocks = {
        root: Block(
            int(state.slot),
            bytes(state.latest_block_header.parent_root),
            read_checkpoints(state),
            run.chain.compute_unrealized_checkpoints(state),
        )
        for root, state in run.states.items()
    }
    valid_roots = {item.data: verdict.root for item, verdict in run.acceptances if not verdict.error}
    roots_by_node: defaultdict[int, set[bytes]] = defaultdict(set)
    clients: set[str] = set()
    for step, kind, data in run.evidence:
        if data in valid_roots:
            roots_by_node[step.node].add(valid_roots[data])
        is_checked = kind == "store" and step.node in log.honest_nodes and step.client not in clients
        if (
            is_checked
            and (store := decode_store(data))
            and (problem := check_store(store, blocks, roots_by_node[step.node]))
        ):
            clients.add(step.client)
            yield Violation(
                node=step.node,
                client=step.client,
                rule=FORK_CHOICE,
                height=NO_HEIGHT,
                round=store.slot,
                step_index=step.step_index,
                time_ms=step.time_ms,
                detail=f"in slot {store.slot}, {problem}",
                other_suspects=log.list_earlier_clients(step.step_index),
            )
