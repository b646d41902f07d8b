"""Raft's safety rules, as compiled checks of what each node receives, sends and applies (docs/raft.md)."""

from collections.abc import Sequence
from typing import Annotated, Final

import numba
import numpy as np

from forkhunt.model import abi
from forkhunt.model.scenario import MAX_NODES
from forkhunt.model.violation import EQUIVOCATION
from forkhunt.protocols.raft import wire
from forkhunt.protocols.raft.wire import read_number, read_snapshot_index
from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.pointers import load_uint32
from forkhunt.runtimes.record_types import create_record_type
from forkhunt.simulator.memory import STATES_TYPE
from forkhunt.simulator.state import NONE, KernelStates, StoredRecord

RULE_DESCRIPTIONS: Final = {
    EQUIVOCATION: "A node grants one vote in each term.",
    "term_order": "A node neither votes nor acknowledges in a term below one in which it has done either.",
    "vote_restriction": "A node votes only for a candidate whose log is at least as recent as its own.",
    "durability": "A restarted node has every entry that it acknowledged or applied.",
    "election_quorum": "A leader needs the votes of a majority.",
    "commit_quorum": "An entry is committed once a majority has it, or a later one, of the leader's term.",
}
RULE_NAMES: Final = tuple(RULE_DESCRIPTIONS)
_EQUIVOCATION, _TERM_ORDER, _VOTE_RESTRICTION, _DURABILITY, _ELECTION_QUORUM, _COMMIT_QUORUM = range(6)
# Whether a node is a voter in none, some or all of the configurations that a scenario allows.
NEVER, SOMETIMES, ALWAYS = range(3)


# The classes below declare numpy record types.
class Failure:
    """A node's first violation of one rule. The meaning of `actual` and `expected` depends on the rule."""

    has_failed: int
    step_index: int
    term: int
    actual: int
    expected: int
    is_after_restart: int


class PeerState:
    """What a node has received from one peer."""

    request_term: int
    request_log_term: int
    request_index: int
    grant_term: int
    acknowledged_term: int
    acknowledged_index: int


class Member:
    """`vote_step` and `acknowledgement_step` are those of its last promise of each kind."""

    is_voter: int
    step_index: int
    start_step: int
    vote_term: int
    candidate: int
    vote_step: int
    campaign_term: int
    campaign_index: int
    led_term: int
    # The highest index that any node could know to be committed when this one began to lead.
    inherited_commit_index: int
    # Its log matches that of `leader` up to this index, until another leader's append arrives.
    acknowledged_index: int
    acknowledged_term: int
    acknowledgement_step: int
    leader: int
    # The last entry of a known term that it has acknowledged or applied, with the same limit.
    entry_term: int
    entry_index: int
    entry_step: int
    commit_index: int
    failures: Annotated[list[Failure], len(RULE_NAMES)]
    peers: Annotated[list[PeerState], MAX_NODES]


MEMBER: Final = create_record_type(Member)
Members = Sequence[Member]


@compile_function
def _fail_rule(member: Member, rule: int, term: int, actual: int, expected: int, promise_step: int) -> None:
    failure = member.failures[rule]
    if not failure.has_failed:
        failure.has_failed, failure.step_index, failure.term = 1, member.step_index, term
        failure.actual, failure.expected = actual, expected
        failure.is_after_restart = member.start_step > promise_step


@compile_function
def _has_majority(members: Members, node: int, term: int, index: int) -> bool:
    """Test whether some configuration has a majority that acknowledged `index`, or for 0 voted, in `term`."""
    balance = 0
    for other in range(len(members)):
        peer = members[node].peers[other]
        has_acknowledged = peer.acknowledged_term == term and peer.acknowledged_index >= index
        if other == node or (has_acknowledged if index else peer.grant_term == term):
            balance += members[other].is_voter != NEVER
        else:
            balance -= members[other].is_voter == ALWAYS
    return balance > 0


@compile_function
def _receive_acknowledgement(members: Members, node: int, peer: PeerState, term: int, index: int) -> None:
    member = members[node]
    if (term, index) > (peer.acknowledged_term, peer.acknowledged_index):
        peer.acknowledged_term, peer.acknowledged_index = term, index
    # A leader counts replicas only for an entry of its own term.
    next_index = max(member.commit_index, member.campaign_index if member.campaign_term == term else 0) + 1
    while next_index <= index and _has_majority(members, node, term, next_index):
        member.commit_index = next_index
        next_index += 1


@compile_function
def _receive_message(members: Members, node: int, record: StoredRecord) -> None:
    member, term = members[node], read_number(record, wire.TERM_FIELD)
    peer, index = member.peers[record.node], read_number(record, wire.INDEX_FIELD)
    member.commit_index = max(member.commit_index, read_number(record, wire.COMMIT_FIELD))
    if record.type == wire.VOTE:
        request = term, read_number(record, wire.LOG_TERM_FIELD), index
        if request > (peer.request_term, peer.request_log_term, peer.request_index):
            peer.request_term, peer.request_log_term, peer.request_index = request
    elif record.type == wire.APPEND or record.type == wire.SNAPSHOT:
        member.commit_index = max(member.commit_index, read_snapshot_index(record))
        is_same_leader = term == member.acknowledged_term and record.node == member.leader
        if term >= member.acknowledged_term and not is_same_leader:
            member.acknowledged_index = member.entry_term = member.entry_index = 0
    elif record.type == wire.VOTE_RESPONSE and not read_number(record, wire.REJECT_FIELD):
        peer.grant_term = max(peer.grant_term, term)
    elif record.type == wire.APPEND_RESPONSE and not read_number(record, wire.REJECT_FIELD):
        _receive_acknowledgement(members, node, peer, term, min(index, wire.MAX_INDEX))


@compile_function
def _check_term_order(member: Member, term: int) -> None:
    """A node makes no promise in a term below that of an earlier promise."""
    if term < member.vote_term:
        _fail_rule(member, _TERM_ORDER, term, term, member.vote_term, member.vote_step)
    elif term < member.acknowledged_term:
        _fail_rule(member, _TERM_ORDER, term, term, member.acknowledged_term, member.acknowledgement_step)


@compile_function
def _check_grant(member: Member, candidate: int, term: int) -> None:
    """A node grants one vote in a term, to a candidate whose log has all that the node acknowledged."""
    _check_term_order(member, term)
    if term == member.vote_term and candidate != member.candidate:
        _fail_rule(member, _EQUIVOCATION, term, candidate, member.candidate, member.vote_step)
    # A repeated grant answers a request that is older than the entries of the elected candidate.
    peer = member.peers[candidate]
    if term == peer.request_term and term > member.acknowledged_term:
        _check_log_end(member, _VOTE_RESTRICTION, term, peer.request_log_term, peer.request_index)
    member.vote_term, member.candidate, member.vote_step = term, candidate, member.step_index


@compile_function
def _check_log_end(member: Member, rule: int, term: int, log_term: int, index: int) -> None:
    if (log_term, index) < (member.entry_term, member.entry_index):
        rule = _DURABILITY if member.start_step > member.entry_step else rule
        _fail_rule(member, rule, term, index, member.entry_index, member.entry_step)


@compile_function
def _record_entry(member: Member, term: int, index: int) -> None:
    if (term, index) > (member.entry_term, member.entry_index):
        member.entry_term, member.entry_index, member.entry_step = term, index, member.step_index


@compile_function
def _check_append_response(members: Members, node: int, leader: int, record: StoredRecord) -> None:
    """A node keeps the entries that it has acknowledged."""
    member, term = members[node], read_number(record, wire.TERM_FIELD)
    index = read_number(record, wire.INDEX_FIELD)
    is_same_leader = term == member.acknowledged_term and leader == member.leader
    is_acknowledged = is_same_leader and index <= member.acknowledged_index
    if read_number(record, wire.REJECT_FIELD):
        if index and is_acknowledged and member.start_step > member.acknowledgement_step:
            _fail_rule(
                member, _DURABILITY, term, index - 1, member.acknowledged_index, member.acknowledgement_step
            )
    elif index and not is_acknowledged:
        _check_term_order(member, term)
        # To a leader that lacks committed entries, a correct node answers with its own commit index.
        if members[leader].campaign_index < index <= members[leader].inherited_commit_index:
            return
        member.acknowledged_term, member.acknowledged_index, member.leader = term, index, leader
        member.acknowledgement_step = member.step_index
        if term == members[leader].campaign_term and index > members[leader].campaign_index:
            _record_entry(member, term, index)


@compile_function
def _check_message(members: Members, node: int, record: StoredRecord) -> None:
    member, term = members[node], read_number(record, wire.TERM_FIELD)
    receiver = read_number(record, wire.RECEIVER_FIELD) - 1
    log_term, index = read_number(record, wire.LOG_TERM_FIELD), read_number(record, wire.INDEX_FIELD)
    if not 0 <= receiver < len(members):
        return
    if record.type == wire.VOTE:
        member.campaign_term, member.campaign_index = term, index
        _check_log_end(member, _DURABILITY, term, log_term, index)
    elif record.type == wire.VOTE_RESPONSE and not read_number(record, wire.REJECT_FIELD):
        _check_grant(member, receiver, term)
    elif record.type == wire.APPEND_RESPONSE:
        _check_append_response(members, node, receiver, record)
    elif record.type == wire.APPEND and term != member.led_term:
        member.led_term = term
        for other in range(len(members)):
            member.inherited_commit_index = max(member.inherited_commit_index, members[other].commit_index)
        # A single voter requests no votes, but its first append also follows the end of its log.
        if member.entry_term < term and member.start_step > member.entry_step:
            _check_log_end(member, _DURABILITY, term, log_term, index)
        if not _has_majority(members, node, term, 0):
            _fail_rule(member, _ELECTION_QUORUM, term, 0, 0, member.step_index)


@compile_function
def _check_applied_entry(members: Members, node: int, record: StoredRecord) -> None:
    """A node applies an entry only if a leader says that it is committed, or a majority has it."""
    member, index = members[node], record.height
    _record_entry(member, load_uint32(record.address + abi.VALUE_OFFSET), index)
    # Index 1 is the genesis, and a single voter is a majority without any message.
    if index > max(member.commit_index, 1) and not _has_majority(members, node, NONE, 0):
        _fail_rule(member, _COMMIT_QUORUM, member.led_term, index, member.commit_index, member.step_index)


@compile_entry(STATES_TYPE, numba.typeof(np.empty(0, MEMBER)))
def check_steps(states: KernelStates, members: Members) -> None:
    """Fill the `failures` of `members`, which are zero except for `is_voter`."""
    state, first_input = states[0], 0
    for step_index in range(state.logged_step_count):
        step = state.steps[step_index]
        node, inputs = int(step.node), range(first_input, step.input_end)
        first_input = step.input_end
        if node >= len(members):
            continue
        member = members[node]
        member.step_index = step_index
        for position in inputs:
            record = state.records[state.inputs[position]]
            if record.kind == abi.START:
                member.start_step = step_index
            # An injected message fails its checksum.
            elif record.kind == abi.SEND and record.input_type != NONE and record.node < len(members):
                _receive_message(members, node, record)
        for index in range(step.first_record, step.record_end):
            record = state.records[index]
            if record.kind == abi.SEND:
                _check_message(members, node, record)
            elif record.kind == abi.FINALIZE:
                _check_applied_entry(members, node, record)
