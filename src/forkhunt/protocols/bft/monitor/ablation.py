"""Finds out by experiment whether a violation needs its restart, its valid round, or defective votes."""

from collections.abc import Callable, Container
from functools import partial
from typing import Final

from msgspec import structs

from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import FINALIZE_QUORUM, NodeReplay, Violation
from forkhunt.observers.headers import decode_header
from forkhunt.protocols.bft.codec import Proposal, Vote
from forkhunt.protocols.bft.forgery import VoteType
from forkhunt.protocols.bft.interface import BftInterface
from forkhunt.protocols.bft.monitor import conditions
from forkhunt.protocols.bft.monitor.context import classify_vote
from forkhunt.protocols.bft.monitor.vote_reader import VoteReader

# A vote for another value is often the node's own, which is no input and cannot be erased.
_REMOVABLE_DEFECTS: Final = (
    conditions.OTHER_TYPE,
    conditions.OTHER_ROUNDS,
    conditions.OTHER_HEIGHTS,
    conditions.BAD_SIGNATURES,
)


def _erase_votes(reader: VoteReader, expected: Vote, defects: Container[str], message: bytes) -> bytes:
    for entry in reader.list_votes(message):
        if classify_vote(entry, expected) in defects:
            message = message.replace(entry.data, bytes(len(entry.data)))
    return message


def _find_needed_defects(defects: set[str], is_repeated_without: Callable[[set[str]], bool]) -> set[str]:
    """Return the defects of the votes that a tally counted. Each of `defects` would complete its quorum."""
    # The monitor misses this miscount if the quorum also has an unsent vote of the node.
    if (
        conditions.OTHER_VALUES not in defects
        and not is_repeated_without({conditions.OTHER_VALUES})
        and is_repeated_without(set())
    ):
        defects = defects | {conditions.OTHER_VALUES}
    removed: set[str] = set()
    for defect in _REMOVABLE_DEFECTS:
        if removed | {defect} < defects and is_repeated_without(removed | {defect}):
            removed.add(defect)
    return defects - removed


def reduce_violation(
    protocol: BftInterface, scenario: Scenario, violation: Violation, replay_node: NodeReplay
) -> Violation:
    """Return `violation` with only the conditions that can identify its bug."""
    if violation.rule not in ("lock", "precommit_quorum", FINALIZE_QUORUM):
        return violation
    codec, node_count = protocol.create_codec(scenario), len(scenario.clients)
    height, round_number, block_id = violation.height, violation.round, violation.value
    vote_type: VoteType = "prevote" if violation.rule == "lock" else "precommit"

    def remove_valid_round(message: bytes) -> bytes:
        header = decode_header(protocol.header_layout, message)
        is_proposal = header == (protocol.message_types["proposal"], height, round_number)
        block, signer = codec.get_proposed_block(message) if is_proposal else None, codec.get_signer(message)
        if (
            block is None
            or signer is None
            or signer >= node_count
            or codec.compute_block_id(block) != block_id
        ):
            return message
        return codec.sign_message(
            codec.encode_proposal(Proposal(height, round_number, signer, None, (), block)), signer
        )

    def is_repeated(rewrite_message: Callable[[bytes], bytes], skips_restarts: bool) -> bool:
        sent, finalized = replay_node(rewrite_message, skips_restarts)
        if violation.rule == FINALIZE_QUORUM:
            return any(
                report_height == height and value.startswith(block_id) for report_height, value in finalized
            )
        votes = [vote for vote in map(codec.decode_vote, sent) if vote and vote.height == height]
        locks = [
            vote for vote in votes if vote.type == "precommit" and vote.block_id and vote.round < round_number
        ]
        is_locked = bool(locks) and max(locks, key=lambda lock: lock.round).block_id != block_id
        has_voted = Vote(vote_type, height, round_number, violation.node, block_id) in votes
        return has_voted and (is_locked or violation.rule != "lock")

    context, restart = set(violation.context), conditions.RESTARTS[violation.rule]
    if skips_restarts := restart in context and is_repeated(bytes, True):
        context.remove(restart)
    if violation.rule == "lock":
        proposal_conditions = context - conditions.LOCK_RELEASES - {restart}
        # A node's own proposal is no input, so it cannot be rewritten.
        is_testable = proposal_conditions and conditions.OWN_PROPOSAL not in context
        if is_testable and is_repeated(remove_valid_round, skips_restarts):
            context -= proposal_conditions
        elif proposal_conditions:
            # The node rejects the block without its valid round, so nothing had released the lock.
            context -= conditions.LOCK_RELEASES | {conditions.OWN_PROPOSAL}
    elif not protocol.has_comparable_outputs:
        # Interventions tell the wrong tallies of comparable builds apart, without these replays.
        counted_type: VoteType = "precommit" if violation.rule == FINALIZE_QUORUM else "prevote"
        expected = Vote(counted_type, height, round_number, violation.node, block_id)
        reader, all_defects = VoteReader(codec, node_count), (*_REMOVABLE_DEFECTS, conditions.OTHER_VALUES)
        miscounts = {defect: f"{counted_type}s {defect}" for defect in all_defects}
        defects = _find_needed_defects(
            {defect for defect in all_defects if miscounts[defect] in context},
            lambda erased: is_repeated(partial(_erase_votes, reader, expected, erased), skips_restarts),
        )
        context = context - set(miscounts.values()) | {miscounts[defect] for defect in defects}
    ordered = dict.fromkeys((*violation.context, *sorted(context)))
    needed = tuple(condition for condition in ordered if condition in context)
    return structs.replace(violation, variant=conditions.select_variant(needed), context=needed)
