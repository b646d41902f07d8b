"""Protocol-state coverage. Features name clients, but no node, absolute height or value."""

from forkhunt.model import abi
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import load_int64, load_uint32
from forkhunt.simulator.hashing import mix
from forkhunt.simulator.state import (
    FEATURE_CAPACITY,
    KernelState,
    Node,
    StoredRecord,
)

_TRANSITION, _SEND, _RECEIVE = range(3)
_NOT_A_VOTE, _NIL_VOTE, _SAME_VOTE, _OTHER_VOTE = range(4)


@compile_function
def _add_feature(state: KernelState, node: Node, kind: int, detail: int) -> None:
    if state.collects_features and node.is_honest:
        context = node.state_code << 16 | node.client << 4 | node.has_restarted << 2 | kind
        index = mix(mix(1, context), detail) & (FEATURE_CAPACITY - 1)
        if not state.seen_features[index]:
            state.seen_features[index] = 1
            state.new_features[state.feature_count] = index
            state.feature_count += 1


@compile_function
def _compare(left: int, right: int) -> int:
    """Return 0, 1 or 2 as `left` is below, equal to or above `right`."""
    return int(left >= right) + int(left > right)


@compile_function
def record_transition(state: KernelState, node: Node, height: int, round_number: int, code: int) -> None:
    """Record the change from the node's current state to a reported one."""
    movement = _compare(height, node.height) << 2 | min(max(round_number - node.round_number, 0), 2)
    _add_feature(state, node, _TRANSITION, code << 16 | min(round_number, 2) << 4 | movement)


@compile_function
def record_send(state: KernelState, node: Node, record: StoredRecord) -> None:
    """Record a send. A vote at a height that another node finalized is close to a fork."""
    relation = _NOT_A_VOTE
    if (
        record.type < 63
        and state.vote_types >> record.type & 1
        and 0 < record.height <= state.highest_height
        and state.heights[record.height].clients
        and record.header >> 32 >= state.value_offset + 8
    ):
        value = load_int64(record.address + state.value_offset)
        address = state.records[state.heights[record.height].record].address
        # A shorter value is followed by bytes of an earlier run.
        is_same = load_uint32(address + 8) >= 8 and value == load_int64(address + abi.VALUE_OFFSET)
        relation = _NIL_VOTE if value == 0 else _SAME_VOTE if is_same else _OTHER_VOTE
    _add_feature(state, node, _SEND, record.type << 4 | min(record.round_number, 3) << 2 | relation)


@compile_function
def record_injected(state: KernelState, node: Node, record: StoredRecord) -> None:
    """Record in which state a node met a forged, corrupt or duplicate message."""
    position = _compare(record.height, node.height) << 2 | _compare(record.round_number, node.round_number)
    _add_feature(state, node, _RECEIVE, min(record.type, 15) << 4 | position)
