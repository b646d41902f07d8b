"""Validates a node's outbox and applies its records in order."""

from forkhunt.model import abi
from forkhunt.model.events import ABSENCE_EVENT, CURRENT_HEIGHT, EVENT_HEADER, NO_TRIGGER, TRIGGER_EVENT
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import load_int64, load_uint32
from forkhunt.simulator.events import store_record
from forkhunt.simulator.faults import add_request, match_rows, set_absence
from forkhunt.simulator.features import record_transition
from forkhunt.simulator.hashing import hash_memory, mix
from forkhunt.simulator.network import send_message, store_message
from forkhunt.simulator.state import (
    FAILED,
    FAILURE_REQUEST,
    FINALIZE_TYPE,
    HEIGHT_CAPACITY,
    NONE,
    RUNNING,
    SYNC_TYPE,
    WRITE_TYPE,
    KernelState,
)
from forkhunt.simulator.timers import set_timer

_EVENT_HEADER_SIZE = EVENT_HEADER.size


@compile_function
def get_record_size(header: int) -> int:
    """Return the size of a record with its header and padding."""
    return 8 + (((header >> 32 & 0xFFFFFFFF) + 7) & ~7)


@compile_function
def is_valid_record(header: int, address: int, message_size: int) -> bool:
    """Test an outbox record, whose payload is at `address`."""
    kind, argument, length = header & 0xFFFF, header >> 16 & 0xFFFF, header >> 32
    if kind == abi.SEND:
        return length <= message_size
    if kind == abi.SET_TIMER or kind == abi.CANCEL_TIMER:
        return argument < abi.TIMER_COUNT and length == (8 if kind == abi.SET_TIMER else 0)
    if kind == abi.WRITE or kind == abi.TRUNCATE:
        return length >= 8 and 0 <= load_int64(address) <= abi.FILE_CAPACITY - (length - 8)
    if kind == abi.FINALIZE:
        return (
            length >= abi.VALUE_OFFSET
            and 0 < load_int64(address) < HEIGHT_CAPACITY
            and abi.VALUE_OFFSET + load_uint32(address + 8) + 8 * load_uint32(address + 12) <= length
        )
    if kind == abi.EVENT:
        return length >= _EVENT_HEADER_SIZE and load_int64(address) >= NO_TRIGGER
    return kind == abi.SYNC or (kind == abi.STATE and length == 16 and load_int64(address) >= 0)


@compile_function
def fail_node(state: KernelState, node_index: int, reason: int) -> None:
    """Stop a node for the rest of the run, which no longer waits for it."""
    node = state.nodes[node_index]
    node.status = FAILED
    if node.is_honest and not node.is_absent and node.finalized_height < state.target_height:
        state.unfinished_count -= 1
    add_request(state, FAILURE_REQUEST, node_index, reason)


@compile_function
def has_valid_outbox(state: KernelState, node_index: int) -> bool:
    """Return whether every record of the outbox is well-formed."""
    node = state.nodes[node_index]
    address, end = node.outbox_address, node.outbox_address + node.outbox_length
    while address < end:
        header = load_int64(address) if address + 8 <= end else NONE
        if (
            header < 0
            or address + 8 + (header >> 32) > end
            or not is_valid_record(header, address + 8, state.message_size)
        ):
            return False
        address += get_record_size(header)
    return True


@compile_function
def _have_equal_values(left: int, right: int) -> bool:
    """Compare the values and weights of two FINALIZE payloads."""
    # The two lengths come first, so unequal ones end the comparison.
    end = abi.VALUE_OFFSET + load_uint32(left + 8) + 8 * load_uint32(left + 12)
    for offset in range(8, end - 8, 8):
        if load_int64(left + offset) != load_int64(right + offset):
            return False
    return load_int64(left + end - 8) == load_int64(right + end - 8)


@compile_function
def store_finalization(state: KernelState, node_index: int, header: int, address: int) -> int:
    """Store a FINALIZE record. Return its index, or NONE."""
    record_index = store_record(state, node_index, abi.FINALIZE, header, address)
    if record_index != NONE:
        state.records[record_index].type = FINALIZE_TYPE
        state.records[record_index].height = load_int64(address)
    return record_index


@compile_function
def _compare_with_any_node(state: KernelState, height: int, record_index: int) -> None:
    """Note conflicts that involve faulty nodes too. Only the oracle reads them, so they change no run."""
    while state.highest_any_height < height:
        state.highest_any_height += 1
        state.heights[state.highest_any_height].clients = 0
        state.heights[state.highest_any_height].any_record = NONE
    first = state.heights[height]
    if first.any_record == NONE:
        first.any_record = record_index
    elif not _have_equal_values(state.records[record_index].address, state.records[first.any_record].address):
        state.any_conflict_height = min(state.any_conflict_height, height)


@compile_function
def _finalize(state: KernelState, node_index: int, header: int, address: int) -> None:
    """Store a finalization. The kernel only notes the lowest conflict; the oracle judges them afterwards."""
    node = state.nodes[node_index]
    height = load_int64(address)
    record_index = store_finalization(state, node_index, header, address)
    if record_index == NONE:
        return
    _compare_with_any_node(state, height, record_index)
    if node.is_honest:
        state.highest_height = max(state.highest_height, height)
        first = state.heights[height]
        if not first.clients:
            first.record = record_index
        elif not _have_equal_values(address, state.records[first.record].address):
            state.conflict_height = min(state.conflict_height, height)
        first.clients |= 1 << node.client
        if node.finalized_height < min(height, state.target_height):
            state.progress_time = state.now
            state.highest_round = state.round_change_count = 0
            state.unfinished_count -= height >= state.target_height and not node.is_absent
    node.finalized_height = max(node.finalized_height, height)
    match_rows(state, node_index, FINALIZE_TYPE, height, node.round_number, NONE)


@compile_function
def store_failed_outbox(state: KernelState, node_index: int) -> None:
    """Store the values and votes of a step that then failed. They are checked, but change no run."""
    node = state.nodes[node_index]
    address, end = node.outbox_address, node.outbox_address + node.outbox_length
    while address < end:
        header = load_int64(address)
        if header & 0xFFFF == abi.SEND:
            store_message(state, node_index, address + 8, header >> 32)
        elif header & 0xFFFF == abi.FINALIZE:
            record_index = store_finalization(state, node_index, header, address + 8)
            if record_index != NONE:
                _compare_with_any_node(state, load_int64(address + 8), record_index)
        address += get_record_size(header)


@compile_function
def store_disk_record(state: KernelState, node_index: int, header: int, address: int) -> None:
    """Log a file operation. Only a restart reads files, so other nodes' operations are not kept."""
    if state.nodes[node_index].keeps_disk:
        store_record(state, node_index, header & 0xFFFF, header, address)


@compile_function
def _apply_event(state: KernelState, node_index: int, header: int, address: int) -> None:
    node = state.nodes[node_index]
    height, round_number = load_int64(address + 8), load_int64(address + 16)
    if height <= CURRENT_HEIGHT:
        height = node.finalized_height + 1
    if header >> 16 & 0xFFFF == ABSENCE_EVENT:
        set_absence(state, node_index, 1)
    elif header >> 16 & 0xFFFF != TRIGGER_EVENT:
        record_index = store_record(state, node_index, abi.EVENT, header, address)
        if record_index != NONE:
            record = state.records[record_index]
            record.height, record.round_number, record.state_code = height, round_number, node.crash_count
    match_rows(state, node_index, load_int64(address), height, round_number, NONE)


@compile_function
def _apply_record(state: KernelState, node_index: int, header: int, address: int) -> None:
    node = state.nodes[node_index]
    kind, argument = header & 0xFFFF, header >> 16 & 0xFFFF
    if kind == abi.SEND:
        send_message(state, node_index, argument, address, header >> 32)
    elif kind == abi.FINALIZE:
        _finalize(state, node_index, header, address)
    elif kind == abi.STATE:
        height, round_number, code = load_int64(address), load_uint32(address + 8), load_uint32(address + 12)
        record_transition(state, node, height, round_number, code)
        node.height, node.round_number, node.state_code = height, round_number, code
    elif kind <= abi.CANCEL_TIMER:
        set_timer(state, node_index, argument, load_int64(address) if kind == abi.SET_TIMER else NONE)
    else:
        store_disk_record(state, node_index, header, address)
        output_type = SYNC_TYPE if kind == abi.SYNC else WRITE_TYPE
        match_rows(state, node_index, output_type, node.finalized_height + 1, node.round_number, NONE)


@compile_function
def apply_outbox(state: KernelState, node_index: int) -> None:
    """Apply the outbox up to the record, if any, after which a rule crashes the node.

    Afterwards `outbox_length` covers the applied records only.
    """
    node = state.nodes[node_index]
    offset = 0
    while offset < node.outbox_length and node.status == RUNNING:
        address = node.outbox_address + offset
        header = load_int64(address)
        if header & 0xFFFF == abi.EVENT:
            _apply_event(state, node_index, header, address + 8)
        else:
            state.digest = mix(mix(state.digest, header), hash_memory(address + 8, header >> 32))
            _apply_record(state, node_index, header, address + 8)
        offset += get_record_size(header)
    node.outbox_length = offset
    node.output_size += offset
