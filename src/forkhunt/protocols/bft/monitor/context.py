"""Describes a failed check by the conditions in the faulty node's history that a bug could depend on.

Every hit of a bug has the conditions that the bug needs, and some have more
(journal/decisions/rule-monitor.md).
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

from forkhunt.model.protocol import Protocol
from forkhunt.model.violation import EQUIVOCATION, FINALIZE_QUORUM, LoggedStep, Violation
from forkhunt.protocols.bft.codec import Vote
from forkhunt.protocols.bft.monitor import conditions
from forkhunt.protocols.bft.monitor.vote_reader import ReceivedVote, VoteReader

VALID, _UNRELATED = "valid", "unrelated"


class CastVote(NamedTuple):
    """A node's vote. `message` is empty if it was never sent."""

    type: str
    height: int
    round: int
    block_id: bytes | None
    step_index: int
    message: bytes


class FailedCheck(NamedTuple):
    """`vote` broke `rule` in the last of `steps`. For a finalization, it is a precommit of the best round.

    It contradicts `other_vote`, or else had only the support of the mask `signers`. The node entered the
    height in step `height_step`, and has `cast_votes` there. `violating_nodes` broke `rule` at that height.
    """

    rule: str
    vote: CastVote
    other_vote: CastVote | None
    signers: int
    weights: Sequence[int]
    cast_votes: list[CastVote]
    height_step: int
    steps: list[LoggedStep]
    violating_nodes: tuple[int, ...]

    def list_locks(self) -> list[CastVote]:
        """Return the node's precommits for a block in the rounds before that of `vote`, by round."""
        locks = (vote for vote in self.cast_votes if vote.type == "precommit" and vote.block_id)
        return sorted((vote for vote in locks if vote.round < self.vote.round), key=attrgetter("round"))

    def find_unsent_vote(self) -> CastVote | None:
        """Return a vote that the monitor inferred in the last step, unless that step output `vote`."""
        step_index = self.steps[-1].step_index
        if self.rule == FINALIZE_QUORUM or (self.vote.message and self.vote.step_index == step_index):
            return None
        unsent_votes = (vote for vote in self.cast_votes if vote.step_index == step_index)
        return next((vote for vote in unsent_votes if vote.message not in self.steps[-1].sent), None)

    def get_reference_step(self) -> int:
        """Return the index of the step from which the node had to remember something."""
        if self.other_vote is not None:
            return self.other_vote.step_index
        return self.list_locks()[-1].step_index if self.rule == "lock" else self.height_step


def describe_violation(
    protocol: Protocol, check: FailedCheck, reader: VoteReader | None, format_value: Callable[[CastVote], str]
) -> Violation:
    """Return the violation of `check`. Without a `reader`, no condition depends on the received messages."""
    vote, step = check.vote, check.steps[-1]
    reference_step = max(check.get_reference_step(), check.steps[0].step_index)
    has_restarted = any(step.is_start and step.step_index > reference_step for step in check.steps)
    context = [conditions.RESTARTS[check.rule]] * has_restarted
    if reader is not None and check.other_vote is None:
        context += _ReceivedMessages(protocol, check, reader).list_conditions()
    elif reader is None and check.rule == "lock" and not has_restarted:
        context.append(_classify_lock_history(check))
    clients = {logged.client for logged in check.steps if logged.step_index >= check.height_step}
    detail, unsent_vote = _format_detail(protocol, check, format_value), check.find_unsent_vote()
    if unsent_vote is not None:
        detail += (
            f"; this assumes a {unsent_vote.type} for {format_value(unsent_vote)} "
            f"in round {unsent_vote.round}, which the node never sent, "
            "but without which an output of that step has no quorum"
        )
    return Violation(
        node=step.node,
        client=step.client,
        rule=check.rule,
        height=vote.height,
        round=vote.round,
        step_index=step.step_index,
        time_ms=step.time_ms,
        value=vote.block_id or b"",
        variant=conditions.select_variant(context),
        context=tuple(context),
        detail=detail,
        other_suspects=tuple(sorted(clients - {step.client})),
        violating_nodes=check.violating_nodes,
        weights=tuple(map(int, check.weights)),
        vote_type="" if check.rule == FINALIZE_QUORUM else vote.type,
        needs_unsent_vote=unsent_vote is not None,
    )


def _classify_lock_history(check: FailedCheck) -> str:
    """Tell ways to lose a lock apart by the node's own prevotes, where its inputs are unknown."""
    lock, prevotes = check.list_locks()[-1], [vote for vote in check.cast_votes if vote.type == "prevote"]
    if any(vote.round < lock.round and vote.block_id == check.vote.block_id for vote in prevotes):
        return conditions.EARLIER_PREVOTE
    if any(vote.round > lock.round and vote.block_id == lock.block_id for vote in prevotes):
        return conditions.HELD_LOCK
    return conditions.UNUSED_LOCK


def _format_detail(protocol: Protocol, check: FailedCheck, format_value: Callable[[CastVote], str]) -> str:
    vote, other_vote, value = check.vote, check.other_vote, format_value(check.vote)
    if other_vote is not None:
        if check.rule == EQUIVOCATION:
            return f"{vote.type} for {format_value(other_vote)} and {value}"
        return f"precommit for {value} after its prevote in round {other_vote.round}"
    total = sum(check.weights)
    power = sum(weight for signer, weight in enumerate(check.weights) if check.signers >> signer & 1)
    support = f"of power {power} of {total}, where a quorum is {protocol.get_quorum(total)}"
    if check.rule == FINALIZE_QUORUM:
        return f"finalization of {value} with precommits {support}"
    if check.rule == "precommit_quorum":
        return f"precommit for {value} with prevotes {support}"
    lock = check.list_locks()[-1]
    return (
        f"prevote for {value} while locked on {format_value(lock)} since round {lock.round}, "
        f"with prevotes for it since then {support}"
    )


class _ReceivedMessages:
    """Finds the conditions of `check` that depend on what the node received."""

    def __init__(self, protocol: Protocol, check: FailedCheck, reader: VoteReader) -> None:
        self._protocol, self._check, self._reader = protocol, check, reader
        self._quorum = protocol.get_quorum(sum(check.weights))
        received = [message for step in check.steps for message in step.received]
        self._batches = self._filter_messages(received, "blocks")
        messages = [message for message in received if message not in self._batches]
        messages += (vote.message for vote in check.cast_votes)
        self._vote_lists = list(map(reader.list_votes, messages))

    def list_conditions(self) -> Iterator[str]:
        """Yield the conditions of a check that lacked a quorum."""
        if self._check.rule == "lock":
            yield from self._list_proposal_conditions()
            yield from self._list_lock_releases()
        elif self._check.rule == "precommit_quorum":
            yield from self._list_miscounts(self._check.vote._replace(type="prevote"), self._vote_lists)
        elif batches := self._select_batches():
            yield conditions.CATCH_UP
            yield from self._list_miscounts(self._select_commit_round(batches), batches, is_certificate=True)
        else:
            yield from self._list_miscounts(self._select_commit_round(self._vote_lists), self._vote_lists)

    def _list_precommits(self, vote_lists: Iterable[list[ReceivedVote]]) -> list[Vote]:
        """Return the precommits for the finalized block, also those with a bad signature."""
        votes = (entry.vote for entry in chain(*vote_lists))
        return [
            vote for vote in votes if (vote.type, vote.block_id) == ("precommit", self._check.vote.block_id)
        ]

    def _select_commit_round(self, vote_lists: Iterable[list[ReceivedVote]]) -> CastVote:
        precommits = set(self._list_precommits(vote_lists))

        def sum_round_power(round_number: int) -> int:
            return self._sum_power({vote.signer for vote in precommits if vote.round == round_number})

        rounds = sorted({vote.round for vote in precommits}) if not self._check.signers else []
        return self._check.vote._replace(
            round=max(rounds, key=sum_round_power, default=self._check.vote.round)
        )

    def _select_batches(self) -> list[list[ReceivedVote]]:
        """Return the votes of the catch-up batches on which the node can have finalized, if it did."""
        last_batches = self._filter_messages(self._check.steps[-1].received, "blocks")
        signer_count = len({vote.signer for vote in self._list_precommits(self._vote_lists)})
        selected = []
        for batch in dict.fromkeys(self._batches):
            entries = self._reader.list_votes(batch)
            count = len({vote.signer for vote in self._list_precommits([entries])})
            # A node can also handle a batch in a later step than the one that delivers it.
            if count > signer_count or (batch in last_batches and (count or not signer_count)):
                selected.append(entries)
        return selected

    def _list_proposal_conditions(self) -> Iterator[str]:
        vote, locks, codec = self._check.vote, self._check.list_locks(), self._reader.codec
        messages = (message for step in self._check.steps for message in (*step.received, *step.sent))
        proposals = (
            message
            for message in self._filter_messages(messages, "proposal")
            if self._protocol.header_layout.decode_header(message)[1:3] == (vote.height, vote.round)
            and codec.compute_block_id(codec.get_proposed_block(message) or b"") == vote.block_id
        )
        proposal = max(proposals, key=lambda message: codec.get_valid_round(message) is not None, default=b"")
        if (valid_round := codec.get_valid_round(proposal)) is None:
            return
        if codec.get_signer(proposal) == self._check.steps[-1].node:
            yield conditions.OWN_PROPOSAL
        if valid_round < locks[-1].round:
            yield (
                conditions.BEFORE_FIRST_LOCK if valid_round < locks[0].round else conditions.BEFORE_LAST_LOCK
            )
            return
        yield conditions.UNPROVEN_VALID_ROUND
        if valid_round >= vote.round:
            yield "a valid round that is not earlier"
        elif self._list_quorum_values(valid_round):
            yield "a quorum for another value in the valid round"
        expected, justification = vote._replace(round=valid_round), self._reader.list_votes(proposal)
        # The node's own tally of that round can be at fault only if it had a vote for the block.
        earlier = (entry for entries in self._vote_lists if entries != justification for entry in entries)
        has_tally = any(classify_vote(entry, expected) == VALID for entry in earlier)
        yield from self._list_miscounts(expected, self._vote_lists if has_tally else [justification])

    def _list_lock_releases(self) -> Iterator[str]:
        check = self._check
        *earlier_locks, lock = check.list_locks()
        rounds = {vote.round for vote in check.cast_votes if lock.round < vote.round < check.vote.round}
        nil_votes = [vote for vote in check.cast_votes if not vote.block_id and vote.round in rounds]
        nil_rounds = [number for number in rounds if None in self._list_quorum_values(number)]
        if any(earlier.block_id == check.vote.block_id for earlier in earlier_locks):
            yield conditions.EARLIER_LOCK
        if any(vote.type == "prevote" for vote in nil_votes):
            yield conditions.NIL_PREVOTE
        if nil_rounds:
            yield conditions.NIL_QUORUM
        if any(vote.type == "precommit" and vote.round not in nil_rounds for vote in nil_votes):
            yield conditions.PREVOTE_TIMEOUT
        has_gap = len(rounds) < check.vote.round - lock.round - 1
        if has_gap or any(map(self._can_have_skipped, (*rounds, check.vote.round))):
            yield conditions.ROUND_SKIP

    def _can_have_skipped(self, round_number: int) -> bool:
        """Test whether a third of the power had reached `round_number` before the node voted there."""
        check = self._check
        vote_steps = [vote.step_index for vote in check.cast_votes if vote.round == round_number]
        steps = (step for step in check.steps if step.step_index <= min(vote_steps))
        entries = (
            entry for step in steps for data in step.received for entry in self._reader.list_votes(data)
        )
        position = check.vote.height, round_number
        signers = (
            entry.vote.signer for entry in entries if (entry.vote.height, entry.vote.round) == position
        )
        return not vote_steps or 3 * self._sum_power(set(signers)) > sum(check.weights)

    def _list_quorum_values(self, round_number: int) -> list[bytes | None]:
        signers: dict[bytes | None, set[int]] = {}
        for vote, _, is_signed in chain(*self._vote_lists):
            if is_signed and (vote.type, vote.height, vote.round) == (
                "prevote",
                self._check.vote.height,
                round_number,
            ):
                signers.setdefault(vote.block_id, set()).add(vote.signer)
        return [value for value, nodes in signers.items() if self._sum_power(nodes) >= self._quorum]

    def _list_miscounts(
        self, expected: CastVote, vote_lists: Sequence[list[ReceivedVote]], *, is_certificate: bool = False
    ) -> Iterator[str]:
        """Yield how near the valid votes for `expected` are to a quorum, and each miscount that gives one."""
        noun = "certificate entries" if is_certificate else f"{expected.type}s"
        signers: defaultdict[str, set[int]] = defaultdict(set)
        repeated_power = 0
        for entries in vote_lists:
            classified = [(classify_vote(entry, expected), entry.vote.signer) for entry in entries]
            for defect, signer in classified:
                signers[defect].add(signer)
            listed = [signer for defect, signer in classified if defect == VALID]
            repeated_power = max(repeated_power, self._sum_power(listed) - self._sum_power(set(listed)))
        valid = signers.pop(VALID, set())
        power = self._sum_power(valid)
        defects = {f"{noun} {defect}": signers[defect] for defect in sorted(signers.keys() - {_UNRELATED})}
        if is_certificate:
            # A client can read only the signer and the signature of an entry, so all defects are alike.
            defects = {f"invalid {noun}": set().union(*signers.values())}
        powers = {name: self._sum_power(valid | nodes) for name, nodes in defects.items()}
        powers[f"repeated {noun}"] = power + repeated_power
        # A second bug can lower the quorum by one.
        miscounts = [name for name, total in powers.items() if total >= max(power + 1, self._quorum - 1)]
        yield from miscounts
        if 3 * power > sum(self._check.weights):
            yield f"{noun} of over a third"
        elif not miscounts and self._check.rule != "lock":
            # Without any condition, this hit would cover those of every miscount.
            yield f"{noun} of at most a third"
        if self._quorum - 1 in (power, max(powers.values())):
            yield f"{noun} one short of a quorum"

    def _sum_power(self, signers: Iterable[int]) -> int:
        weights = self._check.weights
        return sum(weights[signer] for signer in signers if signer < len(weights))

    def _filter_messages(self, messages: Iterable[bytes], type_name: str) -> list[bytes]:
        code, offset = self._protocol.message_types.get(type_name), self._protocol.header_layout.type_offset
        return [message for message in messages if len(message) > offset and message[offset] == code]


def classify_vote(entry: ReceivedVote, expected: CastVote | Vote) -> str:
    """Return `VALID`, the one way in which `entry` differs from `expected`, or `_UNRELATED`."""
    differences = {
        conditions.BAD_SIGNATURES: not entry.is_signed,
        conditions.OTHER_TYPE: entry.vote.type != expected.type,
        conditions.OTHER_HEIGHTS: entry.vote.height != expected.height,
        conditions.OTHER_ROUNDS: entry.vote.round != expected.round,
        conditions.OTHER_VALUES: entry.vote.block_id != expected.block_id,
    }
    defects = [name for name, differs in differences.items() if differs] or [VALID]
    return defects[0] if len(defects) == 1 else _UNRELATED
