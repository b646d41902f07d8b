"""Matches client outputs against the rule table, and fires the rules that act once."""

from typing import Final

from forkhunt.model import abi
from forkhunt.model.events import STOP_INPUT
from forkhunt.runtimes.compilation import compile_function
from forkhunt.simulator.events import pack_header, schedule_event, store_record
from forkhunt.simulator.state import (
    CRASH,
    CRASH_REQUEST,
    DOWN,
    DUPLICATE,
    EXPIRE,
    FAILED,
    FINALIZE_TYPE,
    INJECT_REQUEST,
    INPUT,
    ISOLATE,
    JOIN,
    KILL,
    LEAVE,
    NONE,
    PARTITION,
    PAUSE,
    RESTART,
    RUNNING,
    SKEW,
    START_RULE,
    SUBMIT,
    WAKE,
    KernelState,
    Row,
)
from forkhunt.simulator.timers import expire_timer

_STOP_INPUT_SIZE: Final = len(STOP_INPUT)


@compile_function
def is_sender(row: Row, node_index: int) -> bool:
    """Test whether a node is in the row's sender set."""
    return bool((row.senders_low if node_index < 64 else row.senders_high) >> (node_index & 63) & 1)


@compile_function
def is_target(row: Row, node_index: int) -> bool:
    """Test whether a node is among those that the row acts on."""
    return bool((row.targets_low if node_index < 64 else row.targets_high) >> (node_index & 63) & 1)


@compile_function
def add_request(state: KernelState, kind: int, argument: int, detail: int) -> None:
    """Queue work for Python, which gets it when the current step ends."""
    request = state.requests[state.request_count]
    request.kind = kind
    request.argument = argument
    request.detail = detail
    state.request_count += 1


@compile_function
def _start_row(state: KernelState, row: Row) -> None:
    row.end_time = state.now + row.duration_ms
    state.quiet_time = max(state.quiet_time, row.end_time + (row.amount if row.action <= DUPLICATE else 0))
    state.event_count += row.action != SUBMIT


@compile_function
def set_absence(state: KernelState, node_index: int, is_absent: int) -> None:
    """Start or stop to wait for a node."""
    node = state.nodes[node_index]
    if node.is_honest and node.status != FAILED and node.finalized_height < state.target_height:
        state.unfinished_count += node.is_absent - is_absent
    node.is_absent = is_absent


@compile_function
def crash_node(state: KernelState, row_index: int, node_index: int) -> None:
    """Crash a node unless it is down, and restart it when the row ends."""
    node = state.nodes[node_index]
    if node.status == RUNNING:
        node.status = DOWN
        node.crash_count += 1
        add_request(state, CRASH_REQUEST, node_index, row_index)
        schedule_event(state, state.rows[row_index].end_time, RESTART, node_index, row_index)


@compile_function
def _submit_input(state: KernelState, node_index: int, address: int, length: int) -> int:
    record_index = store_record(state, node_index, abi.SUBMIT, pack_header(abi.SUBMIT, 0, length), address)
    schedule_event(state, state.now, INPUT, node_index, record_index)
    return record_index


@compile_function
def _apply_to_node(state: KernelState, row_index: int, node_index: int) -> None:
    row = state.rows[row_index]
    node = state.nodes[node_index]
    if row.action == PAUSE:
        node.paused_until = max(node.paused_until, row.end_time)
        schedule_event(state, row.end_time, WAKE, node_index, 0)
    elif row.action == ISOLATE:
        node.isolated_until = max(node.isolated_until, row.end_time)
        schedule_event(state, row.end_time, WAKE, node_index, 0)
    elif row.action == EXPIRE:
        expire_timer(state, node_index, row.amount)
    elif row.action == SKEW:
        node.skew_ms += row.amount
    elif row.action == SUBMIT:
        _submit_input(state, node_index, row.address, row.amount)
    elif row.action == JOIN or row.action == LEAVE:
        node.change_record = max(0, _submit_input(state, node_index, row.address, row.amount))
        set_absence(state, node_index, int(row.action == LEAVE or state.is_in_final_phase != 0))
    elif not row.amount:
        crash_node(state, row_index, node_index)
    elif node.status == RUNNING:
        _submit_input(state, node_index, row.address, _STOP_INPUT_SIZE)
        schedule_event(state, state.now + row.amount, KILL, node_index, row_index)


@compile_function
def _start_network_rule(state: KernelState, rule_index: int, sender: int) -> None:
    """Start the row that acts on the messages of `sender`, after that node's event."""
    for row_index in range(state.row_count):
        row = state.rows[row_index]
        if row.rule_index == rule_index and row.action <= DUPLICATE and is_sender(row, sender):
            row.time_ms = state.now
            _start_row(state, row)


@compile_function
def fire_row(state: KernelState, row_index: int, record_index: int) -> None:
    """Apply a rule that acts once. `record_index` is the message that triggered it, if any."""
    row = state.rows[row_index]
    _start_row(state, row)
    if row.action == PARTITION:
        state.partitions[state.partition_count] = row_index
        state.partition_count += 1
    elif row.action <= CRASH:
        for node_index in range(state.instance_count):
            if is_target(row, node_index):
                _apply_to_node(state, row_index, node_index)
    else:
        add_request(state, INJECT_REQUEST, record_index, row_index)


@compile_function
def _find_first_row(state: KernelState, height: int) -> int:
    low: int = state.timed_row_count
    high = state.row_count
    while low < high:
        middle = (low + high) >> 1
        if state.rows[middle].height < height:
            low = middle + 1
        else:
            high = middle
    return low


@compile_function
def match_rows(
    state: KernelState, node_index: int, output_type: int, height: int, round_number: int, record_index: int
) -> None:
    """Fire the rules that this output triggers, and list in `state.matched` those that act on it."""
    state.matched_count = 0
    state.highest_output_height = max(state.highest_output_height, height)
    # Rows are sorted by height, so only two short ranges can match.
    for row_height in (NONE, height):
        for row_index in range(_find_first_row(state, row_height), state.row_count):
            row = state.rows[row_index]
            if row.height != row_height:
                break
            if (
                (row.type != output_type and (row.type != NONE or output_type >= FINALIZE_TYPE))
                or (row.round_number != round_number and row.round_number != NONE)
                or state.now < row.time_ms
                or not is_sender(row, node_index)
                or state.nodes[node_index].crash_count < row.restart_count
            ):
                continue
            if row.skip > 0:
                row.skip -= 1
            elif row.action == START_RULE:
                if row.end_time == NONE:
                    row.end_time = state.now
                    _start_network_rule(state, row.rule_index, node_index)
            elif row.action > DUPLICATE:
                if row.end_time == NONE:
                    fire_row(state, row_index, record_index)
            else:
                if row.end_time == NONE:
                    _start_row(state, row)
                if state.now < row.end_time:
                    state.matched[state.matched_count] = row_index
                    state.matched_count += 1
