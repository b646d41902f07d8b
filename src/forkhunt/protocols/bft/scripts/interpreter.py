"""Executes the operations of `ROUND_GRAMMAR`."""

from collections.abc import Callable, Sequence
from copy import copy
from typing import Final, Self

from msgspec import structs

from forkhunt.model.scenario import EPOCH_MS, Crash, DiskFault, Match, Nodes, Scenario, TornWrite
from forkhunt.model.scripts import Cast, Harness, Interpreter, Item, apply_edit
from forkhunt.protocols.bft.scripts.chain import (
    NIL,
    PRECOMMIT,
    PREVOTE,
    Block,
    Commit,
    SentProposal,
    SentVote,
    Target,
)
from forkhunt.protocols.bft.scripts.completion import complete_fork, split_round
from forkhunt.protocols.bft.scripts.entries import add_entries
from forkhunt.protocols.bft.scripts.grammar import MAX_ROUND_COUNT, Share
from forkhunt.protocols.bft.scripts.voting import MAX_ROUND_ATTEMPTS, Voting

LEADER_HINT, PREVOTE_HINT = "leader", "prevotes"
_DISK_FAULTS: Final[tuple[DiskFault, ...]] = ("lose", "tear", "keep", "cache")
# By the field "output" of a crash, less one. None is any message.
_OUTPUT_TYPES: Final = (None, "finalize", "sync", "write")
# A sweeping crash comes one output later each time. A prime meets every phase of a periodic snapshot.
_SWEEP_PERIOD: Final = 7
_TORN_FILE_COUNT: Final = 4
# Values of the field "path" of a decision.
_WITHOUT_PREVOTES, _BY_CATCH_UP = 1, 2
# The slots of a proposal's variants do not collide with those that operations name.
_SLOT_STRIDE: Final = 3
_MAX_MESSAGE_COUNT: Final = 2000


def _find_child(item: Item, kind: str) -> Item | None:
    return next((child for child in item.children if child.kind == kind), None)


class RoundInterpreter(Interpreter):
    """Each operation is relative to the subject's height and round when it starts."""

    def __init__(self, voting: Voting, cast: Cast, hints: Sequence[Item]) -> None:
        self._voting, self._cast, self._receivers = voting, cast, (cast.subject,)
        self._hints = hints
        # What the subject sent or received, for "replay".
        self._messages: list[bytes] = []
        self._needed_prevotes: dict[tuple[int, int], tuple[int, int]] = {}
        self._crash_heights: list[int] = []
        for hint in hints:
            if hint.kind == PREVOTE_HINT:
                voting.prevote_hints[hint.fields["height"], hint.fields["round"]] = (
                    hint.fields["slot"],
                    hint.fields["share"],
                )

    def copy_state(self, harness: Harness) -> Self:
        other = copy(self)
        other._voting, other._messages = self._voting.copy_state(harness), list(self._messages)
        other._needed_prevotes, other._crash_heights = dict(self._needed_prevotes), list(self._crash_heights)
        return other

    def apply_operation(self, operation: Item) -> None:
        _HANDLERS[operation.kind](self, operation)

    def observe_message(self, node: int, data: bytes) -> None:
        voting = self._voting
        if node == voting.subject:
            self._messages.append(data)
        match voting.chain.decode_message(data):
            case SentVote(target) if target.round <= MAX_ROUND_COUNT:
                key = target[:3]
                voting.sent_votes[key] = {**voting.sent_votes.get(key, {}), (node, target.block_id): data}
                voting.last_rounds[target.height] = max(
                    target.round, voting.last_rounds.get(target.height, 0)
                )
            case SentProposal(height, round_number, block):
                block = voting.blocks.setdefault(block.id, block)
                voting.sent_proposals[height, round_number] = block, data

    def observe_finalization(self, height: int, value: bytes, weights: Nodes, detail: bytes) -> None:
        voting = self._voting
        if height == voting.finalized_height + 1:
            block_id, previous = voting.chain.get_decided_id(value), voting.weights[height]
            block = voting.blocks.get(block_id) or voting.chain.genesis_block._replace(id=block_id)
            voting.finalized_height, voting.parents[height] = height, block
            voting.weights[height + 1] = (
                weights if len(weights) == len(previous) and any(weights) else previous
            )
            voting.chain.apply_block(height, block, detail)

    def complete_fork(self) -> int:
        return complete_fork(self._voting, self._cast.observers)

    def list_hints(self) -> tuple[Item, ...]:
        hints = {
            (hint.kind, hint.fields["height"], hint.fields["round"]): hint.fields for hint in self._hints
        }
        leaders = dict.fromkeys(self._needed_prevotes, False) | self._voting.leader_hints
        for position, is_subject in leaders.items():
            hints.setdefault((LEADER_HINT, *position), {"is_subject": int(is_subject)})
        for position, (slot, share) in self._needed_prevotes.items():
            hints[PREVOTE_HINT, *position] = {"slot": slot, "share": share}
        return tuple(
            Item(kind, fields | {"height": height, "round": round_number})
            for (kind, height, round_number), fields in hints.items()
            if 0 < height <= self._voting.finalized_height + 2 and 0 <= round_number <= MAX_ROUND_COUNT
        )

    def create_transplant(self) -> Scenario | None:
        scenario = self._voting.chain.create_transplant(self._cast.scenario)
        crashes = (
            Crash(at=Match(height=height - 1, type="finalize"), nodes=self._receivers)
            for height in dict.fromkeys(self._crash_heights)
            if 1 < height <= self._voting.finalized_height + 1
        )
        heights = self._voting.finalized_height + 2
        return structs.replace(scenario, byzantine=(), heights=heights, rules=(*scenario.rules, *crashes))

    def _get_position(self, fields: dict[str, int]) -> tuple[int, int]:
        state, height_offset = self._voting.harness.get_state(self._cast.subject), fields.get("height", 0)
        return state.height + height_offset, max(
            0, (0 if height_offset else state.round) + fields.get("round", 0)
        )

    def _deliver(self, messages: Sequence[bytes]) -> None:
        messages = messages[:_MAX_MESSAGE_COUNT]
        self._messages += messages
        self._voting.harness.deliver_messages(self._receivers, messages)

    def _get_block(self, height: int, slot: int, parent_item: Item) -> Block:
        voting, item = self._voting, _find_child(parent_item, "block")
        if item is None or (height, slot) in voting.slots:
            return voting.get_block(height, slot)
        parent = voting.get_parent(height)
        round_number = voting.commit_rounds.get(parent.id, 0) + item.fields.get("round", 0)
        target = Target(PRECOMMIT, height - 1, round_number, parent.id)
        votes = voting.find_votes(target, item.fields.get("share", 0))
        return voting.get_block(
            height,
            slot,
            (item, Commit(parent, round_number, add_entries(voting, item.children, target, votes))),
        )

    def _wait(self, _item: Item) -> None:
        self._voting.harness.wait_for_timer(self._receivers, self._voting.chain.round_timers)

    def _sleep(self, item: Item) -> None:
        self._voting.harness.advance_clock(item.fields.get("duration", 1))

    def _skew(self, item: Item) -> None:
        offset_ms = item.fields.get("offset", 1) % EPOCH_MS
        self._voting.harness.skew_clock(
            self._cast.subject, -offset_ms if "is_backward" in item.fields else offset_ms
        )

    def _crash(self, item: Item) -> None:
        fields, at = item.fields, Match()
        if output := fields.get("output"):
            skip = fields.get("skip", 0)
            if "is_sweeping" in fields:
                skip = (skip + len(self._crash_heights)) % _SWEEP_PERIOD
            at = Match(type=_OUTPUT_TYPES[output - 1], senders=self._receivers, skip=skip)
        disk, torn_writes = _DISK_FAULTS[fields.get("disk", 0)], tuple[TornWrite, ...]()
        if (length := fields.get("torn_length")) and disk != "cache":
            torn_writes = tuple(TornWrite(file, length) for file in range(_TORN_FILE_COUNT))
        self._crash_heights.append(self._get_position({})[0])
        self._voting.harness.crash_node(
            Crash(at=at, nodes=self._receivers, disk=disk, torn_writes=torn_writes)
        )

    def _find_honest_proposal(self, height: int, round_number: int, slot: int) -> list[bytes]:
        """Return the proposal of an honest proposer, whose block takes `slot` if that is free."""
        voting = self._voting
        proposer = voting.get_proposer(height, round_number)
        if (
            proposer != voting.subject
            and 0 < height <= voting.finalized_height + 2
            and round_number <= MAX_ROUND_COUNT
        ):
            voting.advance_nodes((proposer,), height, round_number)
        if (sent := voting.sent_proposals.get((height, round_number))) is None:
            return []
        voting.slots.setdefault((height, slot), sent[0])
        return [] if proposer == voting.subject else [sent[1]]

    def _create_proposal(self, item: Item, height: int, round_number: int, slot: int) -> list[bytes]:
        voting, fields = self._voting, item.fields
        proposer = voting.get_proposer(height, round_number)
        signer = (proposer + fields.get("signer", 0)) % len(self._cast.scenario.stakes)
        key_owner = voting.order[0] if "impersonates" in fields else signer
        # Only where the harness can sign for every other proposer was the subject's proposal no accident.
        is_own_round = proposer == voting.subject and len(voting.byzantine) == len(voting.order)
        voting.leader_hints.setdefault((height, round_number), is_own_round)
        if key_owner not in voting.byzantine:
            return (
                [] if proposer in voting.byzantine else self._find_honest_proposal(height, round_number, slot)
            )
        block, justification = self._get_block(height, slot, item), None
        if "is_justified" in fields and (
            target := self._choose_justification(fields, Target(PREVOTE, height, round_number, block.id))
        ):
            self._needed_prevotes.setdefault((height, target.round), (slot, fields.get("share", 0)))
            collect = voting.collect_votes if target.round <= round_number else voting.find_votes
            justification = (
                target.round,
                add_entries(voting, item.children, target, collect(target, fields.get("share", 0))),
            )
        proposal = SentProposal(height, round_number, block)
        data = voting.chain.encode_proposal(
            proposal, (signer, key_owner), justification, fields.get("edit", 0)
        )
        voting.forged_proposals[height, round_number, block.id] = data
        return [data]

    def _choose_justification(self, fields: dict[str, int], own: Target) -> Target | None:
        """Avoid a round that has a quorum for another value, since two exceed the fault budget."""
        first, quorums = max(0, own.round - 1 + fields.get("valid_round", 0)), self._voting.prevote_quorums
        for each in (
            first,
            *range(first + 1, min(own.round, first + 4)),
            *range(first - 1, max(-1, first - 4), -1),
        ):
            if "ignores_conflict" in fields or quorums.get((own.height, each), own.block_id) == own.block_id:
                return own._replace(round=each)
        return None

    def _propose(self, item: Item) -> None:
        height, round_number = self._get_position(item.fields)
        slots = (
            item.fields.get("slot", 0) + _SLOT_STRIDE * index
            for index in reversed(range(item.fields.get("variants", 1)))
        )
        self._deliver(
            [data for slot in slots for data in self._create_proposal(item, height, round_number, slot)]
        )

    def _vote(self, item: Item) -> None:
        voting, fields = self._voting, item.fields
        height, first_round = self._get_position(fields)
        first_round += fields.get("far_round", 0)
        step, slot = fields.get("step", 0), fields.get("slot", 0)
        block_id = NIL if "is_nil" in fields else voting.get_block(height, slot).id
        messages: list[bytes] = []
        for round_number in range(first_round, first_round + fields.get("rounds", 1)):
            target = Target(step, height, round_number, block_id)
            if block_id and step == PREVOTE:
                self._needed_prevotes.setdefault((height, round_number), (slot, fields.get("share", 0)))
            collect = (
                voting.collect_votes if height > 0 and round_number <= MAX_ROUND_COUNT else voting.find_votes
            )
            votes = collect(target, fields.get("share", 0))
            filling = voting.fill_quorum(step, height, round_number, votes) if "is_filled" in fields else {}
            if edit := fields.get("edit"):
                votes |= {
                    node: voting.chain.encode_vote(target, node, node, edit)
                    for node in votes.keys() & voting.byzantine
                }
            own = (votes.get(voting.subject), filling.get(voting.subject))
            entries = [*add_entries(voting, item.children, target, votes), *filling.values()]
            messages += [data for data in entries if data not in own]
        self._deliver(messages[:_MAX_MESSAGE_COUNT] * fields.get("copies", 1))

    def _leave_pause(self) -> tuple[int, int]:
        voting = self._voting
        if voting.chain.is_between_heights(voting.harness.get_state(voting.subject).state_code):
            voting.harness.wait_for_timer(self._receivers, voting.chain.round_timers)
        return self._get_position({})

    def _end_round(self, _item: Item) -> None:
        self._voting.end_round(self._receivers, *self._leave_pause())

    def _decide(self, item: Item) -> None:
        voting, fields = self._voting, item.fields
        slot, path, height = fields.get("slot", 0), fields.get("path", 0), self._get_position({})[0]
        if path == _BY_CATCH_UP:
            self._catch_up(Item("catch_up", {}, (structs.replace(item, kind="commit"),)))
            return
        failure_count = 0
        for _ in range(MAX_ROUND_ATTEMPTS):
            position = self._leave_pause()
            if position[0] != height or failure_count == 2:
                return
            is_any_block = not item.children and (height, slot) not in voting.slots
            if is_any_block or voting.get_proposer(*position) in voting.byzantine:
                self._run_round(item, *position)
                failure_count += 1
                if self._get_position({})[0] != height:
                    return
            voting.end_round(self._receivers, *position)

    def _run_round(self, item: Item, height: int, round_number: int) -> None:
        voting, slot = self._voting, item.fields.get("slot", 0)
        is_hinted = (height, round_number) in voting.leader_hints
        messages = self._create_proposal(Item("proposal", {}, item.children), height, round_number, slot)
        if not is_hinted and not item.children:
            del voting.leader_hints[height, round_number]  # Any proposer will do.
        if (block := voting.slots.get((height, slot))) is None:
            return
        for step in (PRECOMMIT,) if item.fields.get("path") == _WITHOUT_PREVOTES else (PREVOTE, PRECOMMIT):
            target = Target(step, height, round_number, block.id)
            share = item.fields.get("share", 0) if step == PRECOMMIT else Share.QUORUM
            if not voting.has_quorum(height, votes := voting.find_votes(target, share)):
                # The subject's own vote may complete the quorum.
                self._deliver(messages)
                messages, votes = [], voting.collect_votes(target, share)
            messages += [data for signer, data in votes.items() if signer != voting.subject]
        voting.commit_rounds[block.id] = round_number
        self._deliver(messages)

    def _certify(self, item: Item) -> None:
        voting, (height, round_number) = self._voting, self._get_position({})
        block = voting.get_block(height, item.fields.get("slot", 0))
        voting.prefers_subject = True
        voting.collect_votes(Target(PRECOMMIT, height, round_number, block.id))
        voting.prefers_subject = False

    def _split(self, item: Item) -> None:
        split_round(self._voting, *self._leave_pause(), item.fields.get("members", 0))

    def _create_commit(self, item: Item, height: int) -> Commit:
        voting, fields = self._voting, item.fields
        current_height, current_round = self._get_position({})
        block = self._get_block(height, fields.get("slot", 0), item)
        round_number = max(0, (current_round if height == current_height else 0) + fields.get("round", 0))
        target, share = Target(PRECOMMIT, height, round_number, block.id), fields.get("share", 0)
        is_reachable = height > 0 and round_number <= MAX_ROUND_COUNT
        votes = (voting.collect_votes if is_reachable else voting.find_votes)(target, share)
        if (
            is_reachable
            and not share
            and not voting.has_quorum(height, votes)
            and (commit := voting.certify_block(height, block))
        ):
            target = target._replace(round=commit.round)
            votes = voting.find_votes(target)
        return Commit(block, target.round, add_entries(voting, item.children, target, votes))

    def _catch_up(self, item: Item) -> None:
        voting, height = self._voting, self._get_position(item.fields)[0]
        earlier = range(
            max(1, height - item.fields.get("earlier", 0)), min(height, voting.finalized_height + 1)
        )
        commits = [commit for each in earlier if (commit := voting.find_commit(each, voting.parents[each]))]
        first_height = height - len(commits)
        for child in item.children:
            for _ in range(min(child.fields.get("count", 1), voting.chain.max_batch_size + 1 - len(commits))):
                commits.append(
                    self._create_commit(child, first_height + len(commits) + child.fields.get("height", 0))
                )
        self._deliver(
            [apply_edit(voting.chain.encode_batch(first_height, commits), item.fields.get("edit", 0))]
        )

    def _submit(self, item: Item) -> None:
        voting = self._voting
        transactions = voting.chain.create_transactions(
            item.children, voting.parents[voting.finalized_height]
        )
        voting.harness.add_cost(sum(10 + len(data) // 4 for _, data in transactions))
        if "is_gossip" in item.fields:
            self._deliver([voting.chain.encode_gossip(data) for _, data in transactions])
        elif transactions:
            voting.harness.submit_transactions(voting.subject, transactions)

    def _send_status(self, item: Item) -> None:
        self._deliver([self._voting.chain.encode_status(self._get_position(item.fields)[0] - 1)])

    def _replay(self, item: Item) -> None:
        self._deliver(self._messages[-item.fields.get("age", 1) :][: item.fields.get("count", 1)])


_HANDLERS: Final[dict[str, Callable[[RoundInterpreter, Item], None]]] = {
    "wait": RoundInterpreter._wait,
    "sleep": RoundInterpreter._sleep,
    "skew": RoundInterpreter._skew,
    "crash": RoundInterpreter._crash,
    "proposal": RoundInterpreter._propose,
    "votes": RoundInterpreter._vote,
    "next_round": RoundInterpreter._end_round,
    "decide": RoundInterpreter._decide,
    "certify": RoundInterpreter._certify,
    "split": RoundInterpreter._split,
    "catch_up": RoundInterpreter._catch_up,
    "submit": RoundInterpreter._submit,
    "status": RoundInterpreter._send_status,
    "replay": RoundInterpreter._replay,
}
