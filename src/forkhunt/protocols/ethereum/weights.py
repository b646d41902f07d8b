"""Checks the weights in a node's fork choice against every set of votes that it can have counted."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Final

from forkhunt.protocols.ethereum.slots import SLOTS_PER_EPOCH
from forkhunt.protocols.ethereum.store import Block, Store
from forkhunt.protocols.ethereum.votes import Bounds, VoteHistory

_GWEI_PER_ETHER: Final = 10**9


class WeightChecker:
    """Checks the stores of one node, from one start of its process on."""

    def __init__(self, blocks: Mapping[bytes, Block], history: VoteHistory) -> None:
        self._blocks, self._history = blocks, history
        # By validator, the epoch of the latest vote that the node must have counted.
        self._counted_epochs: dict[int, int] = {}

    def _list_ancestors(self, root: bytes) -> set[bytes]:
        """Return the blocks that a vote for `root` supports."""
        ancestors = set()
        while root in self._blocks:
            ancestors.add(root)
            root = self._blocks[root].parent_root
        return ancestors

    def add_blocks(self, roots: Iterable[bytes], store: Store) -> None:
        """Count the votes in the blocks `roots`, which the node has imported since its previous store."""
        for root in roots:
            # A node can ignore a vote for a block that it lacks.
            known_roots = self._list_ancestors(root) & store.weights.keys()
            for vote in self._history.by_block.get(root, ()):
                if vote.root in known_roots:
                    epoch = max(vote.slot // SLOTS_PER_EPOCH, self._counted_epochs.get(vote.validator, 0))
                    self._counted_epochs[vote.validator] = epoch

    def _group_balances(self, slot: int) -> dict[frozenset[bytes] | None, Bounds]:
        """Sum the balances by the blocks for which a latest vote can be. None stands for all blocks."""
        groups: defaultdict[frozenset[bytes] | None, Bounds] = defaultdict(lambda: Bounds(0, 0))
        for validator, balance in self._history.balances.items():
            first_epoch = self._counted_epochs.get(validator)
            roots = self._history.list_possible_roots(validator, first_epoch or 0, slot)
            is_counted = first_epoch is not None
            groups[roots] = groups[roots].add_bounds(Bounds(balance.lowest * is_counted, balance.highest))
        return groups

    def _group_proposer_boost(self, store: Store) -> tuple[Collection[bytes], Bounds]:
        """Return the blocks of which one can have the boost, and its size."""
        slots = {root: self._blocks[root].slot for root in store.weights}
        # The weights change only when the node computes its head, which in an empty slot can be late.
        roots = [root for root, slot in slots.items() if slot == store.slot]
        # The sidecar reads a store before the deadline of a block. On a fork, clients differ in the boost.
        leaves = store.weights.keys() - {self._blocks[root].parent_root for root in store.weights}
        is_required = bool(roots) and len(leaves) == 1
        roots = roots or [root for root, slot in slots.items() if slot == store.slot - 1]
        boost = self._history.proposer_boost
        return roots, Bounds(boost.lowest * is_required, boost.highest)

    def check_weights(self, store: Store) -> str:
        """Return the problem of the latest block in `store` with an impossible weight, or ""."""
        limits = dict.fromkeys(store.weights, Bounds(0, 0))
        for roots, balance in (*self._group_balances(store.slot).items(), self._group_proposer_boost(store)):
            # A vote for a block that the node lacks or has pruned can count for nothing.
            supported = [self._list_ancestors(root) if root in limits else set() for root in roots or ()]
            certain = set.intersection(*supported) if supported else set()
            for root in limits.keys() if roots is None else limits.keys() & set().union(*supported):
                limits[root] = limits[root].add_bounds(
                    Bounds(balance.lowest * (root in certain), balance.highest)
                )
        # Lodestar gives its weights in Ether, and rounds the boost.
        unit = 1 if max(store.weights.values()) >= _GWEI_PER_ETHER else _GWEI_PER_ETHER
        for root in sorted(limits, key=lambda root: -self._blocks[root].slot):
            weight, (lowest, highest) = store.weights[root] * unit, limits[root]
            if not lowest - _GWEI_PER_ETHER <= weight <= highest + _GWEI_PER_ETHER:
                bound, limit = ("at least", lowest) if weight < lowest else ("at most", highest)
                return (
                    f"its block 0x{root.hex()} of slot {self._blocks[root].slot} has a weight of "
                    f"{weight // _GWEI_PER_ETHER} ETH, and the votes and the proposer boost give {bound} "
                    f"{limit // _GWEI_PER_ETHER}"
                )
        return ""
