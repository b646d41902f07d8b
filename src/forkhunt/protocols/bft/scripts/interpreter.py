"""Executes the operations of `ROUND_GRAMMAR`."""

from collections.abc import Callable, Sequence
from copy import copy
from typing import Final, Self

from msgspec import structs

from forkhunt.model.scenario import (
    EPOCH_MS,
    MAX_UINT64,
    Crash,
    DiskFault,
    Match,
    Nodes,
    Scenario,
    Skew,
    Submit,
    TornWrite,
)
from forkhunt.model.scripts import Cluster, Interpreter, Item, Script, apply_edit
from forkhunt.model.violation import Violation
from forkhunt.observers.headers import decode_header
from forkhunt.protocols.bft.codec import Commit, Proposal
from forkhunt.protocols.bft.scripts import completion
from forkhunt.protocols.bft.scripts.entries import add_entries
from forkhunt.protocols.bft.scripts.grammar import MAX_ROUND, PRECOMMIT, PREVOTE, Lag, RoundEnd, Share
from forkhunt.protocols.bft.scripts.layouts import Stakes
from forkhunt.protocols.bft.scripts.voting import MAX_UINT32, VOTE_TYPES, Subject, Voting

_DISK_FAULTS: Final[tuple[DiskFault, ...]] = ("lose", "tear", "keep", "cache")
# By the field "output" of a crash, less one. None is any message.
_OUTPUT_TYPES: Final = (None, "finalize", "sync", "write")
# A sweeping crash comes one output later each time. A prime meets every phase of a periodic snapshot.
_SWEEP_PERIOD: Final = 7
_TORN_FILE_COUNT: Final = 4
# Values of the field "path" of a decision.
_WITHOUT_PREVOTES, _BY_CATCH_UP = 1, 2
# The slots of a proposal's variants do not collide with those that operations name.
_SLOT_STRIDE: Final = 4
_MAX_MESSAGE_COUNT: Final = 2000


class RoundInterpreter(Interpreter):
    """Operations are relative to the script's position: the first height that no node has finalized, and
    the last round that the script has entered there.
    """

    def __init__(self, voting: Voting, script: Script, stakes: Stakes) -> None:
        self._voting, self._stakes, self._is_within_budget = voting, stakes, script.is_within_budget
        self._skips_rounds = script.is_within_budget and "has_honest_proposers" not in script.setup.fields
        self._honest_nodes = tuple(
            node
            for node, *amounts in zip(*stakes, strict=True)
            if node == voting.target_node or (any(amounts) and node not in voting.byzantine)
        )
        # The node of the current operation.
        self._node = voting.target_node
        # The script's height, the rounds that it has entered there, and the last slot used in each.
        self._height = 0
        self._rounds: tuple[int, ...] = ()
        self._round_slots: dict[tuple[int, int], int] = {}
        # What the nodes sent or the script built, for "replay".
        self._messages: list[bytes] = []
        self._crash_heights: tuple[int, ...] = ()

    def copy_state(self, cluster: Cluster) -> Self:
        other = copy(self)
        other._voting, other._messages = self._voting.copy_state(cluster), list(self._messages)
        other._round_slots = dict(self._round_slots)
        return other

    def apply_operation(self, operation: Item) -> None:
        fields, (target_node, *helpers) = operation.fields, self._honest_nodes
        self._node = self._honest_nodes[fields.get("node", 0) % len(self._honest_nodes)]
        rotation, is_target_first = divmod(fields.get("voters", 0), 2)
        helpers = helpers[rotation:] + helpers[:rotation]
        voters = (target_node, *helpers) if is_target_first else (*helpers, target_node)
        # Asking a node for a vote would end its lag.
        self._voting.voters = tuple(node for node in voters if node != self._node or "lag" not in fields)
        self._voting.round_end = fields.get("round_end", RoundEnd.OWN_VOTE)
        self._update_position()
        _HANDLERS[operation.kind](self, operation)

    def observe_message(self, node: int, data: bytes) -> None:
        voting = self._voting
        self._messages.append(data)
        if vote := voting.codec.decode_vote(data):
            if vote.signer == node and vote.round <= MAX_ROUND:
                key = VOTE_TYPES.index(vote.type), vote.height, vote.round
                voting.sent_votes[key] = {**voting.sent_votes.get(key, {}), (node, vote.block_id): data}
                voting.last_rounds[vote.height] = max(vote.round, voting.last_rounds.get(vote.height, 0))
            return
        message_type, height, round_number = decode_header(voting.protocol.header_layout, data)
        if message_type == voting.protocol.message_types["proposal"] and (
            block := voting.codec.get_proposed_block(data)
        ):
            voting.sent_proposals[height, round_number] = voting.add_block(block), data

    def observe_finalization(self, height: int, value: bytes, weights: Nodes, detail: bytes) -> None:
        voting = self._voting
        if height == voting.finalized_height + 1:
            previous, block_id = voting.weights[height], voting.codec.get_decided_id(value)
            voting.finalized_height, voting.chain[height] = height, block_id
            voting.weights[height + 1] = (
                weights if len(weights) == len(previous) and any(weights) else previous
            )
            voting.builder.apply_block(height, voting.blocks.get(block_id, b""), detail)

    def complete_fork(self) -> None:
        voting = self._voting
        voting.voters = self._honest_nodes
        if self._is_within_budget:
            # The target node acts on buffered messages only when it reaches their height.
            voting.enter_round(voting.target_node, voting.finalized_height + 1, 0)
            completion.complete_fork(voting)
        voting.catch_up(voting.roles.observer, voting.finalized_height + 1)

    def score_fork(self, height: int, violation: Violation | None) -> float:
        return completion.score_fork(self._voting, height, violation)

    def create_workload_scenario(self) -> Scenario:
        voting, node = self._voting, self._voting.target_node
        crashes = (
            Crash(at=Match(height=height - 1, type="finalize"), nodes=(node,))
            for height in dict.fromkeys(self._crash_heights)
            if height > 1
        )
        rules = *voting.builder.list_submissions(node), *crashes
        return structs.replace(
            voting.roles.scenario, byzantine=(), heights=voting.finalized_height + 2, rules=rules
        )

    def _update_position(self) -> None:
        if self._height <= self._voting.finalized_height:
            self._height, self._rounds = self._voting.finalized_height + 1, ()
            self._add_round(0)

    def _add_round(self, first_round: int) -> None:
        """Enter `first_round`, or a later one if the target node is there or its proposer is honest."""
        voting = self._voting
        height, round_number = voting.cluster.get_position(voting.target_node)
        first_round = max(first_round, min(round_number, MAX_ROUND) * (height == self._height))
        self._rounds += (
            voting.find_byzantine_round(self._height, first_round) if self._skips_rounds else first_round,
        )

    def _get_round(self, offset: int) -> int:
        """A negative `offset` counts only the rounds that the script has entered."""
        return (
            self._rounds[-1] + offset if offset >= 0 else self._rounds[max(0, len(self._rounds) - 1 + offset)]
        )

    def _get_valid_round(self, fields: dict[str, int]) -> int:
        offset = fields.get("round", 0) + fields.get("valid_round", 0) - 1
        return max(0, offset) if "height" in fields else self._get_round(offset)

    def _lead_node(self, fields: dict[str, int]) -> tuple[int, int]:
        """Lead the node as far as its "lag" allows. Return the height and round that `fields` name."""
        match fields.get("lag", Lag.NONE):
            case Lag.NONE:
                self._voting.enter_round(self._node, self._height, self._rounds[-1])
            case Lag.ROUNDS | Lag.ONE_HEIGHT as lag:
                self._voting.catch_up(self._node, self._height - (lag == Lag.ONE_HEIGHT))
        height_offset, round_offset = fields.get("height", 0), fields.get("round", 0)
        return self._height + height_offset, max(0, round_offset) if height_offset else self._get_round(
            round_offset
        )

    def _deliver_messages(self, messages: Sequence[bytes]) -> None:
        messages = messages[:_MAX_MESSAGE_COUNT]
        self._messages += messages
        self._voting.cluster.deliver_messages(self._node, messages)

    def _get_block_id(self, item: Item, height: int, round_number: int, variant: int = 0) -> bytes:
        """Return the block that `item` names. That of an honest proposer takes the slot if it is free."""
        voting, position = self._voting, (height, round_number)
        slot = self._round_slots[position] = item.fields.get("slot") or self._round_slots.get(position, 1)
        slot += _SLOT_STRIDE * variant
        if (height, slot) in voting.slots:
            return voting.get_block_id(height, slot)
        if block := next((child for child in item.children if child.kind == "block"), None):
            parent = voting.get_parent(height)
            parent = parent._replace(round=parent.round + block.fields.get("round", 0))
            votes = add_entries(
                voting, block.children, parent, voting.find_votes(parent, block.fields.get("share", 0))
            )
            return voting.get_block_id(height, slot, block, voting.create_commit(parent, votes))
        if not variant and (proposer := voting.get_proposer(*position)) not in voting.byzantine:
            if self._is_within_budget and voting.is_reachable(*position):
                voting.enter_round(proposer, *position)
            if sent := voting.sent_proposals.get(position):
                voting.slots[height, slot] = sent[0]
        return voting.get_block_id(height, slot)

    def _get_subject(self, item: Item) -> Subject:
        height, round_number = self._lead_node(item.fields)
        block_id = None if "is_nil" in item.fields else self._get_block_id(item, height, round_number)
        return Subject(item.fields.get("step", PREVOTE), height, round_number, block_id)

    def _expire_timers(self, item: Item) -> None:
        cluster = self._voting.cluster
        if (timers := cluster.list_timers(self._node)) and "is_all" not in item.fields:
            timers = [timers[item.fields.get("index", 0) % len(timers)]]
        for timer in timers:
            cluster.expire_timer(self._node, timer)

    def _advance_clock(self, item: Item) -> None:
        self._voting.cluster.advance_clock(item.fields.get("duration", 1))

    def _skew_clock(self, item: Item) -> None:
        offset_ms = item.fields.get("offset", 1) % EPOCH_MS * (-1 if "is_backward" in item.fields else 1)
        self._voting.cluster.apply_rule(Skew(nodes=(self._node,), offset_ms=offset_ms))

    def _crash_node(self, item: Item) -> None:
        fields, nodes, at = item.fields, (self._node,), Match()
        if output := fields.get("output"):
            skip = fields.get("skip", 0)
            if "is_sweeping" in fields:
                skip = (skip + len(self._crash_heights)) % _SWEEP_PERIOD
            at = Match(type=_OUTPUT_TYPES[output - 1], senders=nodes, skip=skip)
        disk, torn_writes = _DISK_FAULTS[fields.get("disk", 0)], tuple[TornWrite, ...]()
        if (length := fields.get("torn_length")) and disk != "cache":
            torn_writes = tuple(TornWrite(file, length) for file in range(_TORN_FILE_COUNT))
        self._crash_heights += (self._height,)
        self._voting.cluster.apply_rule(
            Crash(at=at, nodes=nodes, down_ms=1, disk=disk, torn_writes=torn_writes)
        )

    def _create_proposal(self, item: Item, subject: Subject) -> list[bytes]:
        voting, fields, (_, height, round_number, block_id) = self._voting, item.fields, subject
        proposer = voting.get_proposer(height, round_number)
        signer = key_owner = proposer
        if voting.coalition and ("signer" in fields or "impersonates" in fields):
            key_owner = voting.coalition[fields.get("signer", 0) % len(voting.coalition)]
            signer = proposer if "impersonates" in fields else key_owner
        if key_owner not in voting.byzantine:
            return list(voting.sent_proposals.get((height, round_number), ())[1:])
        valid_round, justification = None, tuple[bytes, ...]()
        if "is_justified" in fields:
            subject = subject._replace(round=self._get_valid_round(fields))
            gather = voting.collect_votes if subject.round <= round_number else voting.find_votes
            votes = gather(subject, fields.get("share", 0))
            valid_round, justification = (
                subject.round & MAX_UINT32,
                add_entries(voting, item.children, subject, votes),
            )
        position = height & MAX_UINT64, round_number & MAX_UINT32
        proposal = Proposal(*position, signer, valid_round, justification, voting.blocks[block_id or b""])
        unsigned = apply_edit(voting.codec.encode_proposal(proposal), fields.get("edit", 0))
        return [voting.codec.sign_message(unsigned, key_owner)]

    def _send_proposals(self, item: Item) -> None:
        position, messages = self._lead_node(fields := item.fields), []
        if "is_justified" in fields and "slot" not in fields:
            valid_position = position[0], self._get_valid_round(fields)
            item = item.replace_fields(slot=self._round_slots.get(valid_position, 0))
        for variant in reversed(range(item.fields.get("variants", 1))):
            messages += self._create_proposal(
                item, Subject(PREVOTE, *position, self._get_block_id(item, *position, variant))
            )
        self._deliver_messages(messages)

    def _send_votes(self, item: Item) -> None:
        voting, fields, subject = self._voting, item.fields, self._get_subject(item)
        first_round = subject.round + fields.get("far_round", 0)
        messages: list[bytes] = []
        for round_number in range(first_round, first_round + fields.get("rounds", 1)):
            # Honest nodes would have to go through every round before a far one.
            gather = voting.collect_votes if round_number <= self._rounds[-1] + 2 else voting.find_votes
            votes = gather(subject := subject._replace(round=round_number), fields.get("share", 0))
            if edit := fields.get("edit"):
                votes |= {
                    node: voting.sign_vote(subject, node, node, edit)
                    for node in votes
                    if node in voting.byzantine
                }
            filling = (
                gather(subject._replace(block_id=None), Share.ANY_VALUE) if "is_filled" in fields else {}
            )
            entries = [data for node, data in filling.items() if node not in votes and node != self._node]
            messages += entries
            messages += (
                data
                for data in add_entries(voting, item.children, subject, votes)
                if data != votes.get(self._node)
            )
        self._deliver_messages(messages[:_MAX_MESSAGE_COUNT] * fields.get("copies", 1))

    def _cast_vote(self, item: Item) -> None:
        """Lead the node, or a quorum that starts with it, to vote. No node receives those votes."""
        subject = self._get_subject(item)
        if "is_quorum" in item.fields:
            self._voting.collect_votes(subject, first_voters=(self._node,))
        elif self._voting.is_reachable(subject.height, subject.round):
            self._voting.request_vote(self._node, subject)

    def _start_next_round(self, item: Item) -> None:
        self._add_round(self._rounds[-1] + 1)
        self._lead_node(item.fields)

    def _decide_block(self, item: Item) -> None:
        voting, fields, height = self._voting, item.fields, self._height
        if "moves_stake" in fields:
            transactions = voting.builder.plan_stake_change(self._stakes.genesis, self._stakes.final)
            item = structs.replace(item, children=(Item("block", {}, transactions),))
        if item.children or (height, fields.get("slot", 1)) in voting.slots:
            # Only a Byzantine proposer can offer a block that the script has chosen.
            self._rounds = (
                *dict.fromkeys((*self._rounds, voting.find_byzantine_round(height, self._rounds[-1]))),
            )
        if fields.get("path") == _BY_CATCH_UP:
            self._send_commits(Item("catch_up", {"lag": Lag.ROUNDS}, (structs.replace(item, kind="commit"),)))
            return
        self._send_round(item)
        if voting.finalized_height < height and "lag" not in fields:
            self._add_round(voting.find_byzantine_round(height, self._rounds[-1] + 1))
            self._send_round(item)

    def _send_round(self, item: Item) -> None:
        voting, (height, round_number) = self._voting, self._lead_node(item.fields)
        subject = Subject(PREVOTE, height, round_number, self._get_block_id(item, height, round_number))
        messages = self._create_proposal(Item("proposal"), subject)
        for step in (PRECOMMIT,) if item.fields.get("path") == _WITHOUT_PREVOTES else (PREVOTE, PRECOMMIT):
            subject, share = subject._replace(step=step), item.fields.get("share", 0) * step
            if not voting.has_quorum(height, votes := voting.find_votes(subject, share)):
                # The node's own vote may complete the quorum.
                self._deliver_messages(messages)
                messages, votes = [], voting.collect_votes(subject, share)
            messages += [data for signer, data in votes.items() if signer != self._node]
        voting.commit_rounds[subject.block_id] = round_number
        self._deliver_messages(messages)

    def _create_commit(self, item: Item, height: int) -> Commit | None:
        voting, offset, share = self._voting, item.fields.get("round", 0), item.fields.get("share", 0)
        round_number = self._get_round(offset) if height == self._height else max(0, offset)
        subject = Subject(
            PRECOMMIT, height, round_number, block_id := self._get_block_id(item, height, round_number)
        )
        votes = voting.collect_votes(subject, share)
        if (
            not share
            and not voting.has_quorum(height, votes)
            and (commit := voting.certify_block(height, block_id))
        ):
            votes = voting.find_votes(subject := subject._replace(round=commit.round))
        return voting.create_commit(subject, add_entries(voting, item.children, subject, votes))

    def _send_commits(self, item: Item) -> None:
        """Send one batch: the commits that the node lacks, and then those of the children."""
        voting, limit = self._voting, self._voting.codec.max_commit_count
        if "blocks" not in voting.protocol.message_types:
            return
        height = self._lead_node(item.fields)[0]
        first_height = max(
            1, min(height, voting.cluster.get_position(self._node)[0]) - item.fields.get("earlier", 0)
        )
        commits = voting.list_commits(range(first_height, min(height, self._height))[-limit:])
        first_height = height - len(commits)
        for child in item.children:
            for _ in range(min(child.fields.get("count", 1), limit + 1 - len(commits))):
                commit = self._create_commit(
                    child, first_height + len(commits) + child.fields.get("height", 0)
                )
                commits += [commit] if commit else []
        batch = voting.codec.encode_commits(first_height & MAX_UINT64, tuple(commits))
        self._deliver_messages([apply_edit(batch, item.fields.get("edit", 0))])

    def _submit_transactions(self, item: Item) -> None:
        builder = self._voting.builder
        transactions = builder.create_transactions(item.children)
        if "is_gossip" in item.fields:
            self._deliver_messages([builder.encode_gossip(data) for _, data in transactions])
            return
        for transaction, data in transactions:
            self._voting.cluster.apply_rule(Submit(node=self._node, transaction=transaction), data)

    def _send_status(self, item: Item) -> None:
        height = self._height - 1 + item.fields.get("height", 0)
        self._deliver_messages([self._voting.codec.encode_status(height & MAX_UINT64)])

    def _replay_messages(self, item: Item) -> None:
        self._deliver_messages(self._messages[-item.fields.get("age", 1) :][: item.fields.get("count", 1)])


_HANDLERS: Final[dict[str, Callable[[RoundInterpreter, Item], None]]] = {
    "timer": RoundInterpreter._expire_timers,
    "sleep": RoundInterpreter._advance_clock,
    "skew": RoundInterpreter._skew_clock,
    "replay": RoundInterpreter._replay_messages,
    "status": RoundInterpreter._send_status,
    "submit": RoundInterpreter._submit_transactions,
    "crash": RoundInterpreter._crash_node,
    "proposal": RoundInterpreter._send_proposals,
    "votes": RoundInterpreter._send_votes,
    "catch_up": RoundInterpreter._send_commits,
    "cast": RoundInterpreter._cast_vote,
    "next_round": RoundInterpreter._start_next_round,
    "decide": RoundInterpreter._decide_block,
}
