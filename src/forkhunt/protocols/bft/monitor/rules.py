"""The five safety rules, as checks of one node's votes and finalizations.

If all honest nodes follow them, faulty nodes with less than a third of the power cannot cause a fork.
Received votes stay counted after a restart, and the order of a step's outputs does not matter.
"""

from typing import Final

from forkhunt.protocols.bft.monitor.state import (
    CHECK_CAPACITY,
    EQUIVOCATION_RULE,
    FINALIZE_QUORUM_RULE,
    LOCK_RULE,
    PRECOMMIT_QUORUM_RULE,
    ROUND_ORDER_RULE,
    VIEW_CAPACITY,
    MonitorState,
    View,
)
from forkhunt.protocols.bft.monitor.tallies import get_bit, get_vote, intern_tally
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import load_uint32
from forkhunt.simulator.hashing import hash_memory
from forkhunt.simulator.state import NONE

_MAX_ROUND: Final = (1 << 32) - 1
_LOW_HALF: Final = (1 << 32) - 1


@compile_function
def get_view(monitor: MonitorState, height: int, node: int) -> View:
    """Return the state of `node` at `height`."""
    height_index = monitor.heights[height]
    if not height_index.first_view:
        if monitor.view_count + monitor.node_count > VIEW_CAPACITY:
            monitor.is_full = 1
        else:
            height_index.first_view = monitor.view_count
            monitor.view_count += monitor.node_count
        for index in range(height_index.first_view, height_index.first_view + monitor.node_count):
            view = monitor.views[index]
            view.first_step = view.is_finalized = 0
            view.weights_address, view.weight_count = height_index.weights_address, height_index.weight_count
    return monitor.views[height_index.first_view + node]


@compile_function
def _has_quorum(view: View, signers: int) -> bool:
    """Test for more than two thirds of the powers that the node reported. If it reported none, pass."""
    # The two halves of 3 * power - 2 * total, which needs more than 64 bits.
    high = low = 0
    for signer in range(view.weight_count):
        factor = 1 if signers >> signer & 1 else -2
        low += factor * load_uint32(view.weights_address + 8 * signer)
        high += factor * load_uint32(view.weights_address + 8 * signer + 4)
    high += low >> 32
    return bool(not view.weight_count or high > 0 or (high == 0 and low & _LOW_HALF))


@compile_function
def _count_signers(signers: int) -> int:
    count = 0
    for signer in range(64):
        count += signers >> signer & 1
    return count


@compile_function
def _store_check(monitor: MonitorState, node: int, rule: int, tally_index: int, evidence: int) -> int:
    """Store the check of an output, and return its index. An inferred vote has the check of its origin."""
    vote, tally = get_vote(monitor, tally_index, node), monitor.tallies[tally_index]
    if rule != FINALIZE_QUORUM_RULE and vote.check:
        return int(vote.check)
    if monitor.is_full or monitor.check_count == CHECK_CAPACITY:
        monitor.is_full = 1
        return 0
    check = monitor.checks[monitor.check_count]
    check.step_index, check.node, check.rule, check.tally = monitor.step_index, node, rule, tally_index
    check.height, check.round_number = tally.height, tally.round_number
    check.evidence, check.has_failed = evidence, 0
    monitor.nodes[node].check_step = monitor.step_index
    monitor.check_count += 1
    return monitor.check_count - 1


@compile_function
def _fail_check(monitor: MonitorState, node: int, rule: int, tally_index: int, evidence: int) -> None:
    monitor.checks[_store_check(monitor, node, rule, tally_index, evidence)].has_failed = 1


@compile_function
def cast_vote(
    monitor: MonitorState, node: int, tally_index: int, record_index: int, check_index: int
) -> None:
    """Queue a vote of `node` for `check_votes`: one that it sent, or else one that a check inferred."""
    vote = get_vote(monitor, tally_index, node)
    if not vote.is_cast or not vote.record:
        vote.record, vote.check = record_index, check_index
    if not vote.is_cast:
        restart_step = monitor.nodes[node].restart_step
        first_step = get_view(monitor, monitor.tallies[tally_index].height, node).first_step
        vote.is_cast, vote.step_index = 1, monitor.step_index
        vote.is_after_restart = restart_step >= first_step
        vote.signers |= get_bit(node)
        monitor.pending[monitor.pending_count] = tally_index
        monitor.pending_count += 1


@compile_function
def _require_quorum(
    monitor: MonitorState, node: int, rule: int, checked_tally: int, first_round: int, last_round: int
) -> None:
    """Check that `node` has a quorum for the value of `checked_tally`, in one of those rounds.

    A crash can prevent the send of a logged vote. If the quorum needs the node's own vote, that vote is
    inferred, and has to follow the rules too. Unless this step ends in a crash, its failure is this check's.
    """
    expected = monitor.tallies[checked_tally]
    vote_type = monitor.precommit_type if rule == FINALIZE_QUORUM_RULE else monitor.prevote_type
    view = get_view(monitor, expected.height, node)
    index = int(monitor.heights[expected.height].first_tally)
    best_index = best_signers = inferred_index = inferred_count = 0
    free_round_count = last_round - first_round + 1
    while index:
        tally, signers = monitor.tallies[index], get_vote(monitor, index, node).signers
        is_in_range = first_round <= tally.round_number <= last_round and tally.type == vote_type
        if is_in_range and get_vote(monitor, index, node).is_cast:
            free_round_count -= 1
        if is_in_range and tally.value == expected.value:
            if _has_quorum(view, signers):
                return
            if _has_quorum(view, signers | get_bit(node)) and not _find_conflict(monitor, node, index):
                inferred_index = index
                inferred_count += 1
            if _count_signers(signers) > _count_signers(best_signers):
                best_index, best_signers = index, signers
        index = int(tally.next_tally)
    # A node that is a quorum by itself needs only a round in which it can have an unsent vote.
    if inferred_count > 1 or (free_round_count > 0 and _has_quorum(view, get_bit(node))):
        return
    if inferred_count and monitor.has_step_crashed:
        cast_vote(monitor, node, inferred_index, 0, 0)
        return
    if rule == FINALIZE_QUORUM_RULE and best_index:
        checked_tally = best_index
    check_index = _store_check(monitor, node, rule, checked_tally, best_signers)
    if inferred_count:
        cast_vote(monitor, node, inferred_index, 0, check_index)
    else:
        monitor.checks[check_index].has_failed = 1


@compile_function
def _find_conflict(monitor: MonitorState, node: int, checked_tally: int) -> int:
    """Return the tally of a vote of `node` for another value, at the position of `checked_tally`, or 0."""
    position = monitor.tallies[checked_tally]
    index = int(monitor.heights[position.height].first_tally)
    while index:
        tally = monitor.tallies[index]
        is_same_position = tally.type == position.type and tally.round_number == position.round_number
        if is_same_position and index != checked_tally and get_vote(monitor, index, node).is_cast:
            break
        index = int(tally.next_tally)
    return index


@compile_function
def _check_equivocation(monitor: MonitorState, node: int, checked_tally: int) -> None:
    """A node votes for one value in each type, height and round."""
    conflict = _find_conflict(monitor, node, checked_tally)
    if conflict and get_vote(monitor, conflict, node).check:
        _fail_check(monitor, node, EQUIVOCATION_RULE, conflict, checked_tally)
    elif (
        conflict and get_vote(monitor, conflict, node).record < get_vote(monitor, checked_tally, node).record
    ):
        _fail_check(monitor, node, EQUIVOCATION_RULE, checked_tally, conflict)


@compile_function
def _find_lock(monitor: MonitorState, node: int, height: int, end_round: int) -> int:
    """Return the tally of the last precommit of `node` for a block in a round below `end_round`, or 0."""
    index, lock_index, lock_round = int(monitor.heights[height].first_tally), 0, NONE
    while index:
        tally = monitor.tallies[index]
        is_lock = tally.type == monitor.precommit_type and tally.value != monitor.nil_value
        if is_lock and lock_round < tally.round_number < end_round and get_vote(monitor, index, node).is_cast:
            lock_index, lock_round = index, tally.round_number
        index = int(tally.next_tally)
    return lock_index


@compile_function
def _find_first_nil_prevote(monitor: MonitorState, node: int, height: int, lock_round: int) -> int:
    """Return the lowest round after `lock_round` in which `node` prevoted nil, or `_MAX_ROUND`."""
    index, first_round = int(monitor.heights[height].first_tally), _MAX_ROUND
    while index:
        tally = monitor.tallies[index]
        is_nil_prevote = tally.type == monitor.prevote_type and tally.value == monitor.nil_value
        if is_nil_prevote and tally.round_number > lock_round and get_vote(monitor, index, node).is_cast:
            first_round = min(first_round, tally.round_number)
        index = int(tally.next_tally)
    return first_round


@compile_function
def _is_unlocked(monitor: MonitorState, node: int, lock_index: int, last_round: int) -> bool:
    """Test for a quorum of prevotes for nil or any other block, after the lock and up to `last_round`.

    A client that unlocks in this way never prevotes nil while it is locked, so the quorum must come first.
    """
    lock = monitor.tallies[lock_index]
    last_round = min(last_round, _find_first_nil_prevote(monitor, node, lock.height, lock.round_number))
    view, index = get_view(monitor, lock.height, node), int(monitor.heights[lock.height].first_tally)
    while index:
        tally = monitor.tallies[index]
        if (
            tally.type == monitor.prevote_type
            and tally.value != lock.value
            and lock.round_number < tally.round_number <= last_round
            and _has_quorum(view, get_vote(monitor, index, node).signers & ~get_bit(node))
        ):
            return True
        index = int(tally.next_tally)
    return False


@compile_function
def _check_lock(monitor: MonitorState, node: int, checked_tally: int) -> None:
    """After a precommit for a block, a prevote for another needs a quorum of prevotes since that round."""
    prevote = monitor.tallies[checked_tally]
    lock_index = _find_lock(monitor, node, prevote.height, prevote.round_number)
    lock = monitor.tallies[lock_index]
    if not lock_index or prevote.value == lock.value or prevote.value == monitor.nil_value:
        return
    if not (monitor.unlocks_on_any_quorum and _is_unlocked(monitor, node, lock_index, prevote.round_number)):
        _require_quorum(monitor, node, LOCK_RULE, checked_tally, lock.round_number, prevote.round_number - 1)


@compile_function
def _check_round_order(monitor: MonitorState, node: int, checked_tally: int) -> None:
    """A node does not precommit a block once it has prevoted in a later round."""
    precommit = monitor.tallies[checked_tally]
    is_inferred = not get_vote(monitor, checked_tally, node).record
    index = int(monitor.heights[precommit.height].first_tally)
    while index:
        tally, vote = monitor.tallies[index], get_vote(monitor, index, node)
        if (
            vote.is_cast
            and tally.type == monitor.prevote_type
            and tally.round_number > precommit.round_number
        ):
            if is_inferred or vote.is_after_restart:
                # The precommit can be older than its first send. Then its lock applies to the prevote.
                _check_lock(monitor, node, index)
            elif vote.step_index < monitor.step_index:
                _fail_check(monitor, node, ROUND_ORDER_RULE, checked_tally, index)
        index = int(tally.next_tally)


@compile_function
def check_votes(monitor: MonitorState, node: int) -> None:
    """Check the votes that `cast_vote` has queued, and those that these checks infer."""
    position = 0
    while position < monitor.pending_count:
        checked_tally = int(monitor.pending[position])
        position += 1
        tally = monitor.tallies[checked_tally]
        _check_equivocation(monitor, node, checked_tally)
        if tally.type == monitor.prevote_type:
            _check_lock(monitor, node, checked_tally)
        elif tally.type == monitor.precommit_type and tally.value != monitor.nil_value:
            round_number = tally.round_number
            _require_quorum(monitor, node, PRECOMMIT_QUORUM_RULE, checked_tally, round_number, round_number)
            _check_round_order(monitor, node, checked_tally)
    monitor.pending_count = 0


@compile_function
def check_finalization(
    monitor: MonitorState, node: int, height: int, value_address: int, value_size: int
) -> None:
    """A node finalizes a block only with a quorum of precommits for it in one round."""
    view, value = get_view(monitor, height, node), hash_memory(value_address, value_size)
    if not view.is_finalized or view.finalized_value != value:
        view.is_finalized, view.finalized_value = 1, value
        checked_tally = intern_tally(monitor, monitor.precommit_type, height, 0, value_address, value)
        if checked_tally:
            _require_quorum(monitor, node, FINALIZE_QUORUM_RULE, checked_tally, 0, _MAX_ROUND)
            check_votes(monitor, node)
