"""Obtains votes: it signs for Byzantine nodes, and leads honest ones to sign by what it delivers to them."""

from collections.abc import Iterable, Sequence
from copy import copy
from typing import Final, Self

from forkhunt.model.protocol import Wire
from forkhunt.model.scenario import Nodes
from forkhunt.model.scripts import Cast, Harness, Item
from forkhunt.protocols.bft.scripts.chain import (
    NIL,
    PRECOMMIT,
    PREVOTE,
    Block,
    Chain,
    Commit,
    SentProposal,
    Target,
)
from forkhunt.protocols.bft.scripts.grammar import Share

_PLAIN_BLOCK: Final = Item("block")
# A block this far above the last known one gets no ancestors.
_MAX_ANCESTOR_COUNT: Final = 10
# The rounds to try until a Byzantine node proposes.
MAX_ROUND_ATTEMPTS: Final = 14
_UNLIMITED: Final = 1 << 80

Votes = dict[int, bytes]


class Voting:
    """The blocks and votes of one execution. Values in its dictionaries are replaced, never changed."""

    def __init__(
        self, protocol: Wire, chain: Chain, cast: Cast, coalition: Nodes, order: Nodes, harness: Harness
    ) -> None:
        self.protocol, self.chain, self.harness = protocol, chain, harness
        self.subject, self.coalition = cast.subject, coalition
        self.byzantine = frozenset(cast.scenario.byzantine)
        self.order = (*coalition, *(node for node in order if node not in coalition))
        self._signer_orders: dict[int, Nodes] = {
            Share.QUORUM: (self.subject, *self.order),
            Share.COALITION: coalition,
            Share.HONEST_QUORUM: (self.subject, *self.order[len(coalition) :], *coalition),
        }
        self.weights: dict[int, Nodes] = {1: tuple(protocol.get_initial_weights(cast.scenario))}
        self.blocks: dict[bytes, Block] = {}
        self.slots: dict[tuple[int, int], Block] = {}
        # By height: the first finalized block, or else the last one used.
        self.parents: dict[int, Block] = {0: chain.genesis_block}
        self.finalized_height = 0
        # Whether the subject is asked for votes first, which leaves other nodes for a second quorum.
        self.prefers_subject = False
        # By (step, height, round): each honest (signer, block id), with its vote.
        self.sent_votes: dict[tuple[int, int, int], dict[tuple[int, bytes], bytes]] = {}
        self.sent_proposals: dict[tuple[int, int], tuple[Block, bytes]] = {}
        self.forged_proposals: dict[tuple[int, int, bytes], bytes] = {}
        self.last_rounds: dict[int, int] = {}
        # By block id: the round in which it last got precommits.
        self.commit_rounds: dict[bytes, int] = {}
        # By (height, round): whether the subject should propose, or else a Byzantine node.
        self.leader_hints: dict[tuple[int, int], bool] = {}
        # By (height, round): the slot and the share of the prevotes that a later operation needs.
        self.prevote_hints: dict[tuple[int, int], tuple[int, int]] = {}
        # By (height, round): the first value that got a quorum of prevotes.
        self.prevote_quorums: dict[tuple[int, int], bytes] = {}

    def copy_state(self, harness: Harness) -> Self:
        """Return an independent copy."""
        other = copy(self)
        vars(other).update({name: dict(value) for name, value in vars(self).items() if type(value) is dict})
        other.harness, other.chain = harness, self.chain.copy_state()
        return other

    def get_weights(self, height: int) -> Nodes:
        """Return the weights at `height`, or the nearest that a build has reported."""
        return self.weights[min(max(height, 1), len(self.weights))]

    def get_proposer(self, height: int, round_number: int) -> int:
        """Return the node that proposes."""
        return self.chain.choose_proposer(self.get_weights(height), height, round_number)

    def has_quorum(self, height: int, signers: Iterable[int]) -> bool:
        """Test the weight of `signers`."""
        weights = self.get_weights(height)
        return sum(map(weights.__getitem__, signers)) >= self.protocol.get_quorum(sum(weights))

    def get_block(self, height: int, slot: int, recipe: tuple[Item, Commit] | None = None) -> Block:
        """Return the block in `slot`. If there is none yet, `recipe` has its item and its parent's commit."""
        if (block := self.slots.get((height, slot))) is None:
            weights = self.get_weights(height)
            proposer = next((node for node in self.order if weights[node]), self.subject)
            item, parent = recipe or (_PLAIN_BLOCK, self._find_parent_commit(height))
            block = self.chain.create_block(item, height, slot, proposer, parent)
            self.slots[height, slot] = self.blocks[block.id] = block
            self.harness.add_cost(12 + len(block.data) // 3)
        if height > self.finalized_height:
            self.parents[height] = block
        return block

    def get_parent(self, height: int) -> Block:
        """Return the block that one at `height` builds on."""
        if height - 1 not in self.parents and 0 < height - 1 - self.finalized_height <= _MAX_ANCESTOR_COUNT:
            self.get_block(height - 1, 0)
        return self.parents.get(height - 1, self.chain.genesis_block)

    def _find_parent_commit(self, height: int) -> Commit:
        parent = self.get_parent(height)
        target = Target(PRECOMMIT, height - 1, self.commit_rounds.get(parent.id, 0), parent.id)
        return Commit(parent, target.round, list(self.find_votes(target).values()) if height > 1 else [])

    def find_votes(self, target: Target, share: int = Share.QUORUM) -> Votes:
        """Return votes for `target` that need no honest node to act."""
        return self._gather_votes(target, share)[0]

    def collect_votes(self, target: Target, share: int = Share.QUORUM) -> Votes:
        """Return votes for `target`, after leading as few honest nodes as possible to cast them."""
        asked: set[int] = set()
        while True:
            votes, missing_weight, spare_weight = self._gather_votes(target, share)
            voters = missing_weight > 0 and self._choose_voters(
                target, {*votes, *asked}, missing_weight, spare_weight
            )
            if not voters:
                if target.step == PREVOTE and share == Share.QUORUM and missing_weight <= 0:
                    self.prevote_quorums.setdefault(target[1:3], target.block_id)
                if target.step == PRECOMMIT and (
                    target.block_id not in self.commit_rounds or missing_weight <= 0
                ):
                    self.commit_rounds[target.block_id] = target.round
                return votes
            asked.update(voters)
            self._request_votes(voters, target)

    def fill_quorum(self, step: int, height: int, round_number: int, included: Iterable[int] = ()) -> Votes:
        """Return votes, nil where possible, that have a quorum together with the nodes `included`."""
        self._apply_prevote_hint(height, round_number)
        target, weights = Target(step, height, round_number, NIL), self.get_weights(height)
        asked: set[int] = set()
        while True:
            sent = {signer: data for (signer, _), data in self.sent_votes.get(target[:3], {}).items()}
            signers = {*included} | sent.keys() & {self.subject}
            votes = {self.subject: sent[self.subject]} if self.subject in sent else {}
            missing_weight = self.protocol.get_quorum(sum(weights)) - sum(weights[node] for node in signers)
            for node in self.order:
                if (
                    missing_weight > 0
                    and weights[node]
                    and node not in signers
                    and (node in self.byzantine or node in sent)
                ):
                    votes[node] = sent.get(node) or self.chain.encode_vote(target, node, node)
                    missing_weight -= weights[node]
            self.harness.add_cost(8 + 2 * len(votes))
            voters = missing_weight > 0 and self._choose_voters(
                target, {*signers, *votes, *asked}, missing_weight, _UNLIMITED
            )
            if not voters:
                return votes
            asked.update(voters)
            self._request_votes(voters, target)

    def deliver_votes(self, nodes: Sequence[int], votes: Votes, earlier: Sequence[bytes] = ()) -> None:
        """Deliver `earlier`, then `votes`. A single receiver does not get its own vote."""
        own = nodes[0] if len(nodes) == 1 else None
        self.harness.deliver_messages(
            nodes, [*earlier, *(data for signer, data in votes.items() if signer != own)]
        )

    def find_commit(self, height: int, block: Block) -> Commit | None:
        """Return a certificate for `block` from the votes that exist."""
        last_round = self.last_rounds.get(height, 0)
        for round_number in (
            self.commit_rounds.get(block.id, 0),
            *range(last_round, max(-1, last_round - MAX_ROUND_ATTEMPTS), -1),
        ):
            votes = self.find_votes(Target(PRECOMMIT, height, round_number, block.id))
            if self.has_quorum(height, votes):
                return Commit(block, round_number, list(votes.values()))
        return None

    def certify_block(self, height: int, block: Block, attempt_count: int = 1) -> Commit | None:
        """Return a certificate for `block`, from the next `attempt_count` rounds that can propose it."""
        if (commit := self.find_commit(height, block)) is not None:
            return commit
        first_round = self.last_rounds.get(height, 0)
        for round_number in range(first_round, first_round + MAX_ROUND_ATTEMPTS):
            is_sent = self.sent_proposals.get((height, round_number), (None,))[0] == block
            if not is_sent and self.get_proposer(height, round_number) not in self.byzantine:
                if round_number <= first_round + 1:
                    self.leader_hints.setdefault((height, round_number), False)
                continue
            self.leader_hints.setdefault((height, round_number), is_sent)
            has_votes = (PREVOTE, height, round_number) in self.sent_votes
            votes = self.collect_votes(Target(PRECOMMIT, height, round_number, block.id))
            if self.has_quorum(height, votes):
                return Commit(block, round_number, list(votes.values()))
            # A round that is under way is no fair attempt.
            if (attempt_count := attempt_count - (not has_votes)) <= 0:
                break
        return None

    def advance_nodes(self, nodes: Sequence[int], height: int, round_number: int) -> list[int]:
        """Lead `nodes` to that round, and return those that are in it."""
        states = {node: self.harness.get_state(node) for node in nodes}
        for node in nodes:
            self.catch_up(node, height)
        if waiting := [
            node for node, state in states.items() if self.chain.is_between_heights(state.state_code)
        ]:
            self.harness.wait_for_timer(waiting, self.chain.round_timers)
        states = {node: state for node, state in states.items() if state.height == height}
        while (
            lowest := min((state.round for state in states.values()), default=round_number)
        ) < round_number:
            lagging = [node for node, state in states.items() if state.round == lowest]
            self._leave_round(lagging, height, lowest, round_number)
            states = {
                node: state
                for node, state in states.items()
                if state.height == height and state.round > lowest
            }
        return [node for node, state in states.items() if state.round == round_number]

    def end_round(self, nodes: Sequence[int], height: int, round_number: int) -> None:
        """Let the round time out at `nodes`."""
        self.deliver_votes(nodes, self.fill_quorum(PRECOMMIT, height, round_number))
        # The timeout of the proposal or the prevotes can come first.
        for _ in range(3):
            states = [(node, self.harness.get_state(node)) for node in nodes]
            nodes = [node for node, state in states if (state.height, state.round) == (height, round_number)]
            if not nodes or not self.harness.wait_for_timer(nodes, self.chain.round_timers):
                return

    def _gather_votes(self, target: Target, share: int) -> tuple[Votes, int, int]:
        """Return the votes that exist, the weight that `share` still lacks, and the weight that it allows."""
        weights, byzantine = self.get_weights(target.height), self.byzantine
        missing, spare = self._get_bounds(sum(weights), share)
        votes, sent, encode_vote = {}, self.sent_votes.get(target[:3], {}), self.chain.encode_vote
        is_counted = share in (Share.ALL, Share.COALITION)
        for node in self._signer_orders.get(share) or self._signer_orders[Share.QUORUM]:
            if missing <= 0:
                break
            if (weight := weights[node]) <= spare and (weight or is_counted):
                data = (
                    encode_vote(target, node, node)
                    if node in byzantine
                    else sent.get((node, target.block_id))
                )
                if data:
                    votes[node] = data
                    missing, spare = missing - weight, spare - weight
        self.harness.add_cost(8 + 4 * len(votes))
        return votes, 0 if share == Share.COALITION else missing, spare

    def _get_bounds(self, total: int, share: int) -> tuple[int, int]:
        """Return the weight that `share` aims for, and the weight that it must not exceed."""
        if share in (Share.QUORUM, Share.HONEST_QUORUM):
            return self.protocol.get_quorum(total), _UNLIMITED
        if share == Share.THIRD:
            return self.protocol.get_fault_limit(total) + 1, _UNLIMITED
        if share in (Share.BELOW_QUORUM, Share.BELOW_THIRD):
            is_quorum = share == Share.BELOW_QUORUM
            limit = self.protocol.get_quorum(total) - 1 if is_quorum else self.protocol.get_fault_limit(total)
            return limit, limit
        return (
            0 if share == Share.NONE or (share == Share.COALITION and not self.coalition) else _UNLIMITED
        ), _UNLIMITED

    def _choose_voters(
        self, target: Target, excluded: set[int], missing_weight: int, spare_weight: int
    ) -> list[int]:
        """Return honest nodes that may add `missing_weight`."""
        weights, is_required = (
            self.get_weights(target.height),
            missing_weight < _UNLIMITED // 2 < spare_weight,
        )
        voted = {signer for signer, _ in self.sent_votes.get(target[:3], ())}

        def can_vote(node: int) -> bool:
            state = self.harness.get_state(node)
            return (state.height, state.round) <= target[1:3]

        honest = [
            node
            for node in self.order
            if weights[node] and node not in self.byzantine and node not in excluded and node not in voted
        ]
        # A faulty subject can vote twice, so an earlier vote does not rule it out.
        fallback = [self.subject] * (
            is_required and self.subject not in excluded and weights[self.subject] > 0
        )
        for candidates in (honest, fallback + honest)[self.prefers_subject :] if fallback else (honest,):
            voters, missing, spare = [], missing_weight, spare_weight
            if is_required and sum(weights[node] for node in candidates) < missing:
                continue
            for node in candidates:
                if missing > 0 and weights[node] <= spare and can_vote(node):
                    voters.append(node)
                    missing, spare = missing - weights[node], spare - weights[node]
            if missing <= 0 or not is_required:
                return voters
        return []

    def _request_votes(self, nodes: Sequence[int], target: Target) -> None:
        step, height, round_number, block_id = target
        if height > self.finalized_height + _MAX_ANCESTOR_COUNT or (block_id and block_id not in self.blocks):
            return
        proposer = self.get_proposer(height, round_number)
        if block_id and proposer not in self.byzantine:
            self.leader_hints.setdefault((height, round_number), False)
        if not (nodes := self.advance_nodes(nodes, height, round_number)):
            return
        if block_id:
            self.harness.deliver_messages(
                nodes, self.list_proposals(height, round_number, self.blocks[block_id])
            )
        elif idle := self._list_silent(nodes, PREVOTE, height, round_number):
            self.harness.wait_for_timer(idle, self.chain.round_timers)
        if step == PRECOMMIT:
            if block_id:
                self.deliver_votes(nodes, self.collect_votes(target._replace(step=PREVOTE)))
                return
            self.deliver_votes(nodes, self.fill_quorum(PREVOTE, height, round_number))
            if idle := self._list_silent(nodes, PRECOMMIT, height, round_number):
                self.harness.wait_for_timer(idle, self.chain.round_timers)

    def _list_silent(self, nodes: Sequence[int], step: int, height: int, round_number: int) -> list[int]:
        voted = {signer for signer, _ in self.sent_votes.get((step, height, round_number), ())}
        return [node for node in nodes if node not in voted]

    def list_proposals(self, height: int, round_number: int, block: Block) -> list[bytes]:
        """Return the proposals of `block` in that round: the script's own, then the best justified one."""
        proposer = self.get_proposer(height, round_number)
        if proposer not in self.byzantine:
            sent = self.sent_proposals.get((height, round_number))
            return [sent[1]] if sent and sent[0] == block else []
        justification = None
        for earlier in range(round_number - 1, max(-1, round_number - MAX_ROUND_ATTEMPTS), -1):
            sent_votes = self.sent_votes.get((PREVOTE, height, earlier), ())
            if any(block_id == block.id for _, block_id in sent_votes) and self.has_quorum(
                height, votes := self.find_votes(Target(PREVOTE, height, earlier, block.id))
            ):
                justification = earlier, list(votes.values())
                break
        best = self.chain.encode_proposal(
            SentProposal(height, round_number, block), (proposer, proposer), justification
        )
        return list(dict.fromkeys((self.forged_proposals.get((height, round_number, block.id), best), best)))

    def catch_up(self, node: int, end_height: int) -> None:
        """Deliver the commits that `node` lacks below `end_height`."""
        for start in range(self.harness.get_state(node).height, end_height, self.chain.max_batch_size):
            heights = range(start, min(start + self.chain.max_batch_size, end_height))
            commits = []
            for height in heights:
                if (commit := self.certify_block(height, self.get_parent(height + 1))) is None:
                    return
                commits.append(commit)
            self.harness.deliver_messages((node,), [self.chain.encode_batch(start, commits)])

    def _apply_prevote_hint(self, height: int, round_number: int) -> None:
        """Obtain the prevotes that a later operation needs, before honest nodes leave their round."""
        if (hint := self.prevote_hints.pop((height, round_number), None)) is not None:
            block = self.get_block(height, hint[0])
            self.collect_votes(Target(PREVOTE, height, round_number, block.id), hint[1])

    def _leave_round(self, nodes: Sequence[int], height: int, round_number: int, goal_round: int) -> None:
        self._apply_prevote_hint(height, round_number)
        weights = self.get_weights(height)
        for later in range(min(goal_round, self.last_rounds.get(height, 0)), round_number, -1):
            if any(
                (height, between) in self.prevote_hints
                for between in range(round_number + 1, min(later, round_number + MAX_ROUND_ATTEMPTS))
            ):
                continue
            # Votes that honest nodes already have cast let the others skip the rounds between.
            votes = {
                signer: data
                for (signer, _), data in self.sent_votes.get((PREVOTE, height, later), {}).items()
            }
            votes |= self.find_votes(Target(PRECOMMIT, height, later, NIL), Share.COALITION)
            if sum(weights[node] for node in votes) > self.protocol.get_fault_limit(sum(weights)):
                self.deliver_votes(nodes, votes)
                return
        self.end_round(nodes, height, round_number)
