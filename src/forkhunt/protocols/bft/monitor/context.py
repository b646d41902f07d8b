"""Describes a failed check by a few features, from the history of the faulty node only."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

from forkhunt.model.protocol import Protocol
from forkhunt.model.violation import EQUIVOCATION, LoggedStep, Violation
from forkhunt.observers.headers import decode_header
from forkhunt.protocols.bft.monitor.vote_reader import ReceivedVote, VoteReader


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
    height in step `height_step`, and has `cast_votes` there.
    """

    rule: str
    vote: CastVote
    other_vote: CastVote | None
    signers: int
    weights: Sequence[int]
    cast_votes: list[CastVote]
    height_step: int
    steps: list[LoggedStep]

    def list_locks(self) -> list[CastVote]:
        """Return the node's precommits for a block in the rounds before that of `vote`, by round."""
        locks = (vote for vote in self.cast_votes if vote.type == "precommit" and vote.block_id)
        return sorted((vote for vote in locks if vote.round < self.vote.round), key=attrgetter("round"))

    def get_reference_step(self) -> int:
        """Return the index of the step from which the node had to remember something."""
        if self.other_vote is not None:
            return self.other_vote.step_index
        return self.list_locks()[-1].step_index if self.rule == "lock" else self.height_step


def describe_violation(
    protocol: Protocol, check: FailedCheck, reader: VoteReader | None, format_value: Callable[[CastVote], str]
) -> Violation:
    """Return the violation of `check`. Without a `reader`, no feature depends on the received messages."""
    vote, step = check.vote, check.steps[-1]
    reference_step = max(check.get_reference_step(), check.steps[0].step_index)
    has_restarted = any(step.is_start and step.step_index > reference_step for step in check.steps)
    context = {"restart": "yes" if has_restarted else "no"}
    if check.rule == "lock":
        context |= _describe_lock(check)
        if reader is not None:
            context |= _describe_justification(protocol, check, reader)
    elif check.rule == EQUIVOCATION:
        context["type"] = vote.type
    elif check.other_vote is None and reader is not None:
        context |= _describe_quorum(protocol, check, reader)
    clients = {logged.client for logged in check.steps if logged.step_index >= check.height_step}
    return Violation(
        node=step.node,
        client=step.client,
        rule=check.rule,
        height=vote.height,
        round=vote.round,
        step_index=step.step_index,
        time_ms=step.time_ms,
        value=vote.block_id or b"",
        variant=_select_variant(context),
        context=tuple(context.items()),
        detail=_format_detail(protocol, check, format_value),
        other_suspects=tuple(sorted(clients - {step.client})),
    )


def _select_variant(context: dict[str, str]) -> str:
    if "lock" not in context:
        return "in catch-up" if context.get("source") == "catch_up" else ""
    if context["restart"] == "yes":
        return "after a restart"
    match context.get("justification"):
        case None:
            return ""
        case "none":
            return "without a justification"
        case "before_lock":
            return f"with prevotes older than its {'first' if context['lock'] == 'first' else 'last'} lock"
        case _:
            return "with an invalid justification"


def _format_detail(protocol: Protocol, check: FailedCheck, format_value: Callable[[CastVote], str]) -> str:
    vote, other_vote, value = check.vote, check.other_vote, format_value(check.vote)
    if other_vote is not None:
        if check.rule == EQUIVOCATION:
            return f"{vote.type} for {format_value(other_vote)} and {value}"
        return f"precommit for {value} after its prevote in round {other_vote.round}"
    total = sum(check.weights)
    power = sum(weight for signer, weight in enumerate(check.weights) if check.signers >> signer & 1)
    support = f"of power {power} of {total}, where a quorum is {protocol.get_quorum(total)}"
    if check.rule == "finalize_quorum":
        return f"finalization of {value} with precommits {support}"
    if check.rule == "precommit_quorum":
        return f"precommit for {value} with prevotes {support}"
    lock = check.list_locks()[-1]
    return (
        f"prevote for {value} while locked on {format_value(lock)} since round {lock.round}, "
        f"with prevotes for it since then {support}"
    )


def _describe_lock(check: FailedCheck) -> dict[str, str]:
    *earlier_locks, lock = check.list_locks()
    history = "first"
    if earlier_locks:
        history = "renewed" if earlier_locks[-1].block_id == lock.block_id else "changed"
    precommit_rounds = {vote.round for vote in check.cast_votes if vote.type == "precommit"}
    is_sequential = precommit_rounds.issuperset(range(lock.round, check.vote.round))
    return {"lock": history, "round_entry": "sequential" if is_sequential else "skip"}


def _describe_justification(protocol: Protocol, check: FailedCheck, reader: VoteReader) -> dict[str, str]:
    vote, codec = check.vote, reader.codec
    messages = (message for step in check.steps for message in (*step.received, *step.sent))
    justifications = [
        [entry for entry in reader.list_votes(message) if entry.vote.height == vote.height]
        for message in _filter_messages(protocol, messages, "proposal")
        if decode_header(protocol.header_layout, message)[1:3] == (vote.height, vote.round)
        and codec.compute_block_id(codec.get_proposed_block(message) or b"") == vote.block_id
    ]
    entries = max(justifications, key=len, default=[])
    # A codec does not decode a proposal's valid round, so it is inferred from the attached votes.
    rounds = Counter(entry.vote.round for entry in entries if entry.vote.block_id == vote.block_id)
    if not rounds:
        return {"justification": "none"}
    valid_round = rounds.most_common(1)[0][0]
    if valid_round < check.list_locks()[-1].round:
        return {"justification": "before_lock"}
    if valid_round >= vote.round:
        return {"justification": "future"}
    expected = vote._replace(round=valid_round)
    return {"justification": "no_quorum"} | _describe_tally(protocol, check, expected, entries)


def _describe_quorum(protocol: Protocol, check: FailedCheck, reader: VoteReader) -> dict[str, str]:
    vote, messages = check.vote, [message for step in check.steps for message in step.received]
    batches = _filter_messages(protocol, messages, "blocks")
    messages += (cast_vote.message for cast_vote in check.cast_votes)
    entries = [
        entry for message in messages if message not in batches for entry in reader.list_votes(message)
    ]
    if check.rule != "finalize_quorum":
        return _describe_tally(protocol, check, vote._replace(type="prevote"), entries)

    def count_signers(candidates: list[ReceivedVote]) -> int:
        precommits = (entry.vote for entry in candidates if entry.vote.type == "precommit")
        return len({precommit.signer for precommit in precommits if precommit.block_id == vote.block_id})

    # A node can also handle a batch in a later step than the one that delivers it.
    last_batches = _filter_messages(protocol, check.steps[-1].received, "blocks")
    batch = max(map(reader.list_votes, last_batches or batches), key=count_signers, default=[])
    if last_batches or count_signers(batch) > count_signers(entries):
        return {"source": "catch_up"} | _describe_tally(protocol, check, vote, batch)
    return {"source": "votes"} | _describe_tally(protocol, check, vote, entries)


def _describe_tally(
    protocol: Protocol, check: FailedCheck, expected: CastVote, entries: Iterable[ReceivedVote]
) -> dict[str, str]:
    """Return the level of the valid power for `expected`, and each miscount that makes it a quorum."""
    weights = check.weights
    signers: dict[str, list[int]] = {"valid": []}
    for vote, _, is_signed in entries:
        differences = {
            "bad_signatures": not is_signed,
            "other_types": vote.type != expected.type,
            "other_heights": vote.height != expected.height,
            "other_rounds": vote.round != expected.round,
            "other_values": vote.block_id != expected.block_id,
        }
        names = [name for name, differs in differences.items() if differs] or ["valid"]
        if len(names) == 1 and vote.signer < len(weights):
            signers.setdefault(names[0], []).append(vote.signer)
    valid, quorum = signers.pop("valid"), protocol.get_quorum(sum(weights))
    counted: dict[str, Iterable[int]] = {name: {*valid, *extra} for name, extra in signers.items()}
    counted["duplicates"] = valid
    miscounts = [name for name, nodes in counted.items() if sum(weights[node] for node in nodes) >= quorum]
    power = sum(weights[node] for node in set(valid))
    level = "boundary" if power == quorum - 1 else "over_third" if 3 * power > sum(weights) else "low"
    return {"miscounts": "+".join(sorted(miscounts)) or "none", "power": level}


def _filter_messages(protocol: Protocol, messages: Iterable[bytes], type_name: str) -> list[bytes]:
    code, offset = protocol.message_types.get(type_name), protocol.header_layout.type_offset
    return [message for message in messages if len(message) > offset and message[offset] == code]
