"""The votes of a whole run, which bound the weights in each node's fork choice.

No API tells which votes a node has counted. But an honest validator votes once in an epoch, and nearly every
vote is in a later block of some node.
"""

import struct
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Final, NamedTuple

from forkhunt.model.violation import StepLog
from forkhunt.protocols.ethereum.reference import Vote, list_registries
from forkhunt.protocols.ethereum.slots import SLOTS_PER_EPOCH
from forkhunt.protocols.ethereum.validity import JudgedRun

# As in clients/ethereum/sidecar/observer.go: the slot of a start, the node's first validator, the number of
# its validators, and that of all nodes.
_START: Final = struct.Struct("<4Q")
_PROPOSER_BOOST_PERCENT: Final = 40


class Bounds(NamedTuple):
    """An inclusive range of Gwei."""

    lowest: int
    highest: int

    def add_bounds(self, other: "Bounds") -> "Bounds":
        """Return the range of the sum."""
        return Bounds(self.lowest + other.lowest, self.highest + other.highest)


class VoteHistory(NamedTuple):
    """`balances` has the weight of each validator that can vote, over all states of the run.

    `by_block` has the votes in each block. `complete` has, by validator and epoch, those votes besides which
    the validator cannot have signed another.
    """

    balances: Mapping[int, Bounds]
    proposer_boost: Bounds
    by_block: Mapping[bytes, list[Vote]]
    complete: Mapping[tuple[int, int], set[Vote]]

    def list_possible_roots(self, validator: int, first_epoch: int, slot: int) -> frozenset[bytes] | None:
        """Return the blocks for which it has voted from `first_epoch` to before `slot`, or None for any."""
        roots: set[bytes] = set()
        for epoch in range(first_epoch, slot // SLOTS_PER_EPOCH + bool(slot % SLOTS_PER_EPOCH)):
            if (votes := self.complete.get((validator, epoch))) is None:
                return None
            roots.update(vote.root for vote in votes if vote.slot < slot)
        return frozenset(roots)


def _list_starts(run: JudgedRun) -> Iterator[tuple[int, int, range, int]]:
    """Yield the node, the slot, the node's validators and the number of all, for each start of a node."""
    for step, kind, data in run.evidence:
        if kind == "start" and len(data) == _START.size:
            slot, first, count, total_count = _START.unpack(data)
            yield step.node, slot, range(first, first + count), total_count


def collect_votes(log: StepLog, run: JudgedRun) -> VoteHistory | None:
    """Return None if no node has logged its validators."""
    all_validators = range(len(run.chain.genesis.validators))
    voter_count, honest_validators, uncertain_keys = 0, set[int](), set[tuple[int, int]]()
    for node, slot, validators, total_count in _list_starts(run):
        validators = all_validators[validators.start : validators.stop]
        voter_count = max(voter_count, total_count)
        honest_validators.update(validators if node in log.honest_nodes else ())
        # A power loss can undo the slashing protection of the latest vote.
        uncertain_keys.update((index, slot // SLOTS_PER_EPOCH) for index in validators if slot)
    if not voter_count:
        return None
    verdicts = {verdict.root: verdict for _, verdict in run.acceptances if not verdict.error}
    by_block = {root: run.chain.list_votes(verdict) for root, verdict in verdicts.items()}
    complete = defaultdict(set)
    for vote in {vote for votes in by_block.values() for vote in votes}:
        key = vote.validator, vote.slot // SLOTS_PER_EPOCH
        if vote.validator in honest_validators and key not in uncertain_keys:
            complete[key].add(vote)
    registries = list_registries(run.states.values())
    balances = {
        index: Bounds(
            min(registry[index].voting_balance for registry in registries) * (index in honest_validators),
            max(registry[index].active_balance for registry in registries),
        )
        for index in all_validators[:voter_count]
    }
    # Prysm leaves the slashed validators out of a committee's weight, and the specification does not.
    totals = (
        min(sum(entry.voting_balance for entry in registry) for registry in registries),
        max(sum(entry.active_balance for entry in registry) for registry in registries),
    )
    boost = Bounds(*(total // SLOTS_PER_EPOCH * _PROPOSER_BOOST_PERCENT // 100 for total in totals))
    return VoteHistory(balances, boost, by_block, dict(complete))
