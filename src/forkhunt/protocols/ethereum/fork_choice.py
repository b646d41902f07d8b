"""Checks a node's checkpoints, head and weights against the specification's fork choice."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Final

from forkhunt.model.violation import FORK_CHOICE, NO_HEIGHT, StepLog, Violation
from forkhunt.protocols.ethereum.reference import Checkpoints, read_checkpoints
from forkhunt.protocols.ethereum.slots import SLOTS_PER_EPOCH
from forkhunt.protocols.ethereum.store import Block, Store, decode_store
from forkhunt.protocols.ethereum.validity import JudgedRun
from forkhunt.protocols.ethereum.votes import VoteHistory, collect_votes
from forkhunt.protocols.ethereum.weights import WeightChecker

# A node follows the chain after this many slots in a row in which it has imported no older block.
_MIN_STEADY_COUNT: Final = 2


def _select_head(store: Store, blocks: Mapping[bytes, Block], pull_up_slot: int) -> bytes | None:
    """Return the head as `get_head` does, or None. The voting sources are those at `pull_up_slot`."""
    children: dict[bytes, list[bytes]] = {root: [] for root in store.weights}
    for root in store.weights:
        children.get(blocks[root].parent_root, []).append(root)
    viable_roots: set[bytes] = set()
    for root in sorted(children, key=lambda root: -blocks[root].slot):
        source_epoch = blocks[root].get_checkpoints(pull_up_slot).justified.epoch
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


class StoreChecker:
    """Checks the successive stores of one node. `accepted_roots` are all blocks that it has had.

    A client that syncs imports blocks in batches, without their unrealized checkpoints, and takes the last
    one for its head. So the checks of those, and of the weights, apply only to what it has imported in time.
    """

    def __init__(self, blocks: Mapping[bytes, Block], history: VoteHistory | None = None) -> None:
        self._blocks, self._history = blocks, history
        self._weight_checker: WeightChecker | None = None
        self.accepted_roots: set[bytes] = set()
        self._previous: Store | None = None
        self._timely_roots: set[bytes] = set()
        self._steady_count = 0

    def _add_store(self, store: Store) -> None:
        previous, self._previous = self._previous, store
        if previous is None or (previous.slot + 1, previous.start_slot) != (store.slot, store.start_slot):
            self._timely_roots, self._steady_count = set(), 0
            self._weight_checker = self._history and WeightChecker(self._blocks, self._history)
            return
        new_roots = store.weights.keys() - previous.weights.keys()
        is_steady = all(self._blocks[root].slot >= previous.slot for root in new_roots)
        self._steady_count = (self._steady_count + 1) * is_steady
        if self._steady_count >= _MIN_STEADY_COUNT:
            self._timely_roots |= new_roots
            if self._weight_checker:
                self._weight_checker.add_blocks(new_roots, store)

    def _check_checkpoints(self, store: Store) -> str:
        """A checkpoint is at least that of each block in the store, and at most that of an accepted one."""
        epoch_start_slot = store.slot - store.slot % SLOTS_PER_EPOCH
        lower_bounds = [
            self._blocks[root].get_checkpoints(store.slot if root in self._timely_roots else 0)
            for root in store.weights
        ]
        # With a fast clock, the first block of an epoch can arrive before the node has ended the last epoch.
        upper_bounds = [
            block.unrealized if block.slot <= epoch_start_slot else block.realized
            for block in map(self._blocks.__getitem__, {*store.weights, *self.accepted_roots})
        ]
        for index, name in enumerate(Checkpoints._fields):
            lowest, highest = (
                max(item[index].epoch for item in items) for items in (lower_bounds, upper_bounds)
            )
            # A client restarts from a state whose checkpoint it trusts.
            if (epoch := getattr(store, name).epoch) < lowest or (epoch > highest and not store.start_slot):
                return f"its {name} epoch is {epoch}, and its blocks give {max(lowest, min(epoch, highest))}"
        return ""

    def _check_head(self, store: Store) -> str:
        head = _select_head(store, self._blocks, store.slot)
        if head is None or head == store.head or self._steady_count < _MIN_STEADY_COUNT:
            return ""
        # The next proposer may keep the parent of a late block as its head (`get_proposer_head`).
        if (self._blocks[head].slot, self._blocks[head].parent_root) == (store.slot, store.head):
            return ""
        # Without a pull-up, a leaf of a batch can be unviable.
        if head not in self._timely_roots and _select_head(store, self._blocks, 0) != head:
            return ""
        return f"its head is 0x{store.head.hex()}, and its own weights give 0x{head.hex()}"

    def _check_weights(self, store: Store) -> str:
        checker = self._weight_checker
        return checker.check_weights(store) if checker and self._steady_count >= _MIN_STEADY_COUNT else ""

    def _check_genesis(self, store: Store) -> str:
        """The specification can judge no block that descends from another genesis."""
        if store.start_slot or store.finalized.epoch or not self._blocks.keys().isdisjoint(store.weights):
            return ""
        genesis_root = min(self._blocks, key=lambda root: self._blocks[root].slot)
        return f"it lacks the genesis block 0x{genesis_root.hex()}, so it has loaded another state"

    def check_store(self, store: Store) -> str:
        """Return what is wrong with the node's next `store`, or ""."""
        if not store.weights:
            return ""
        if not store.weights.keys() <= self._blocks.keys():
            return self._check_genesis(store)
        self._add_store(store)
        return self._check_checkpoints(store) or self._check_head(store) or self._check_weights(store)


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
    history = collect_votes(log, run)
    checkers: defaultdict[int, StoreChecker] = defaultdict(lambda: StoreChecker(blocks, history))
    clients: set[str] = set()
    for step, kind, data in run.evidence:
        if data in valid_roots:
            checkers[step.node].accepted_roots.add(valid_roots[data])
        is_checked = kind == "store" and step.node in log.honest_nodes and step.client not in clients
        store = decode_store(data) if is_checked else None
        if store and (problem := checkers[step.node].check_store(store)):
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
