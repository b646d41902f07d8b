"""Shadow instances: other builds that get one node's inputs, so that their outputs can be compared.

A shadow sends nothing and sets no timer, but it has its own disk and crashes with its node.
"""

from forkhunt.model import abi
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import load_int64, load_uint32
from forkhunt.simulator.events import store_record
from forkhunt.simulator.network import store_message
from forkhunt.simulator.outputs import get_record_size, store_disk_record, store_finalization
from forkhunt.simulator.state import FAILED, NONE, RUNNING, KernelState, Node

_BYTE_MASK, _SYNC_MASK = (1 << 26) - 1, (1 << 40) - 1


@compile_function
def _advance_progress(progress: int, address: int, finalized_height: int) -> int:
    """Order outbox prefixes of different clients: by sends and new heights, later syncs, later bytes."""
    header = load_int64(address)
    kind = header & 0xFFFF
    if kind == abi.SEND or (kind == abi.FINALIZE and load_int64(address + 8) > finalized_height):
        return (progress | _SYNC_MASK) + 1
    if kind == abi.SYNC:
        return (progress | _BYTE_MASK) + 1
    return progress + (header >> 32) - 8 if kind == abi.WRITE else progress


@compile_function
def store_unskewed_timeout(state: KernelState, shadow_index: int, header: int, is_skewed: bool) -> None:
    """Store the timer that starts the inbox (`header`), if the wall clock `is_skewed` at neither of its ends.

    The record has the timer's id as its round, and the delay that the shadow had requested as its height.
    """
    shadow, timer = state.nodes[shadow_index], (header >> 16 & 0xFFFF) % abi.TIMER_COUNT
    if header & 0xFFFF == abi.TIMER and not is_skewed and shadow.timer_deadlines[timer]:
        record_index = store_record(state, shadow_index, abi.SET_TIMER, 0, shadow.inbox_address)
        if record_index != NONE:
            record = state.records[record_index]
            record.round_number, record.height = timer, shadow.timer_deadlines[timer]
    address = shadow.outbox_address
    while address < shadow.outbox_address + shadow.outbox_length:
        output_header = load_int64(address)
        if output_header & 0xFFFF == abi.SET_TIMER:
            # A shadow has no deadlines, so that table holds its delays.
            shadow.timer_deadlines[output_header >> 16 & 0xFFFF] = 0 if is_skewed else load_int64(address + 8)
        address += get_record_size(output_header)


@compile_function
def store_shadow_outputs(state: KernelState, shadow_index: int, node: Node, finalized_height: int) -> None:
    """Store a shadow's outputs. If its node crashed, they stop at the same point."""
    limit = offset = 0
    while offset < node.outbox_length:
        limit = _advance_progress(limit, node.outbox_address + offset, finalized_height)
        offset += get_record_size(load_int64(node.outbox_address + offset))
    shadow = state.nodes[shadow_index]
    progress = offset = 0
    while offset < shadow.outbox_length:
        address = shadow.outbox_address + offset
        header = load_int64(address)
        kind = header & 0xFFFF
        progress = _advance_progress(progress, address, finalized_height)
        is_applied = node.status in (RUNNING, FAILED) or progress <= limit
        if kind == abi.SEND and is_applied:
            store_message(state, shadow_index, address + 8, header >> 32)
        elif kind == abi.FINALIZE and is_applied:
            store_finalization(state, shadow_index, header, address + 8)
        elif kind == abi.STATE:
            shadow.height, shadow.round_number = load_int64(address + 8), load_uint32(address + 16)
            shadow.state_code = load_uint32(address + 20)
        elif abi.WRITE <= kind <= abi.SYNC and is_applied:
            store_disk_record(state, shadow_index, header, address + 8)
        elif kind == abi.WRITE and progress - limit < (header >> 32) - 8:
            # One write of this client can be several of the node's.
            store_disk_record(state, shadow_index, header - (progress - limit << 32), address + 8)
        offset += get_record_size(header)
    is_equal = (shadow.height, shadow.round_number, shadow.state_code) == (
        node.height,
        node.round_number,
        node.state_code,
    )
    if node.status == RUNNING and not is_equal and not shadow.state_difference_ms:
        shadow.state_difference_ms, shadow.state_difference_height = state.now, node.height
