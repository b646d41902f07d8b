"""Checks the weights in a node's fork choice against every set of votes that it can have counted."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Final

from forkhunt.protocols.ethereum.slots import SLOTS_PER_EPOCH
from forkhunt.protocols.ethereum.store import Block, Store
from forkhunt.protocols.ethereum.votes import Bounds, VoteHistory

_GWEI_PER_ETHER: Final = 10**9
# Clients round the proposer boost differently.
_TOLERANCE_GWEI: Final = _GWEI_PER_ETHER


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

    def _bound_votes(self, store: Store) -> dict[bytes, Bounds]:
        """Return the weight of each block in `store`, without a proposer boost."""
        limits = dict.fromkeys(store.weights, Bounds(0, 0))
        for roots, balance in self._group_balances(store.slot).items():
            # A vote for a block that the node lacks or has pruned can count for nothing.
            supported = [self._list_ancestors(root) if root in limits else set() for root in roots or ()]
            certain = set.intersection(*supported) if supported else set()
            for root in limits.keys() if roots is None else limits.keys() & set().union(*supported):
                lowest = balance.lowest * (root in certain)
                limits[root] = limits[root].add_bounds(Bounds(lowest, balance.highest))
        return limits

    def _list_problems(self, store: Store, limits: Mapping[bytes, Bounds], boosted_root: bytes) -> list[str]:
        """Describe each block with an impossible weight, the latest first."""
        boosted_roots, problems = self._list_ancestors(boosted_root), []
        for root in sorted(limits, key=lambda root: -self._blocks[root].slot):
            boost = self._history.proposer_boost if root in boosted_roots else Bounds(0, 0)
            weight, (lowest, highest) = store.weights[root], limits[root].add_bounds(boost)
            if not lowest - _TOLERANCE_GWEI <= weight <= highest + _TOLERANCE_GWEI:
                bound, limit = ("at least", lowest) if weight < lowest else ("at most", highest)
                problems.append(
                    f"its block 0x{root.hex()} of slot {self._blocks[root].slot} has a weight of "
                    f"{weight // _GWEI_PER_ETHER} ETH, and the votes{' and the proposer boost' * any(boost)} "
                    f"give {bound} {limit // _GWEI_PER_ETHER}"
                )
        return problems

    def check_weights(self, store: Store) -> str:
        """Return the problem of the latest block in `store` with an impossible weight, or ""."""
        limits = self._bound_votes(store)
        # A block that arrives early gets no boost. In an empty slot, a node can remove the last boost late.
        recent_roots = [root for root in store.weights if self._blocks[root].slot >= store.slot - 1]
        problems = min((self._list_problems(store, limits, root) for root in (b"", *recent_roots)), key=len)
        return problems[0] if problems else ""
