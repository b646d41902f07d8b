"""Finds out by experiment whether a violation needs its restart, or its proposal's valid round."""

from collections.abc import Callable

from msgspec import structs

from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import NodeReplay, Violation
from forkhunt.observers.headers import decode_header
from forkhunt.protocols.bft.codec import Proposal, Vote
from forkhunt.protocols.bft.forgery import VoteType
from forkhunt.protocols.bft.interface import BftInterface
from forkhunt.protocols.bft.monitor import conditions


def reduce_violation(
    protocol: BftInterface, scenario: Scenario, violation: Violation, replay_node: NodeReplay
) -> Violation:
    """Return `violation` with only the conditions that can identify its bug."""
    if violation.rule not in ("lock", "precommit_quorum", "finalize_quorum"):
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
        if violation.rule == "finalize_quorum":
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
    needed = tuple(condition for condition in violation.context if condition in context)
    return structs.replace(violation, variant=conditions.select_variant(needed), context=needed)
