"""Feeds the steps of a run to the rules, in time order."""

from typing import Final

import numba
import numpy as np

from forkhunt.model import abi
from forkhunt.model.events import SHUTDOWN_EVENT, EventTrigger
from forkhunt.model.node_rules import RESUME_EVENT, SUSPEND_EVENT
from forkhunt.protocols.bft.monitor.late_logs import (
    MAX_LOG_DELAY_MS,
    count_later_votes,
    count_lost_votes,
    get_log_delay,
    index_all_votes,
)
from forkhunt.protocols.bft.monitor.rules import cast_vote, check_finalization, check_votes, get_view
from forkhunt.protocols.bft.monitor.state import FORGED, MONITOR_STATE, MonitorState, MonitorStates
from forkhunt.protocols.bft.monitor.tallies import (
    get_bit,
    get_text_size,
    get_vote,
    index_records,
    is_single_vote,
    receive_votes,
)
from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.pointers import load_int64, load_uint32
from forkhunt.simulator.hashing import hash_memory
from forkhunt.simulator.memory import STATES_TYPE
from forkhunt.simulator.state import HEIGHT_CAPACITY, NONE, KernelState, KernelStates, Step, StoredRecord

_SUSPEND_CODE: Final = EventTrigger(event=SUSPEND_EVENT).compute_code()
_RESUME_CODE: Final = EventTrigger(event=RESUME_EVENT).compute_code()


@compile_function
def _get_weights(monitor: MonitorState, report: StoredRecord) -> tuple[int, int]:
    """Return the address and the count of the powers in a finalization."""
    address = report.address + abi.VALUE_OFFSET + load_uint32(report.address + 8)
    return int(address), int(min(load_uint32(report.address + 12), monitor.node_count))


@compile_function
def _set_agreed_weights(state: KernelState, monitor: MonitorState) -> None:
    """Note the powers of each height. Where they can change, they need a report that none contradicts."""
    address, count = int(monitor.initial_weights_address), int(monitor.node_count)
    can_change = bool(monitor.has_changing_weights)
    for height in range(monitor.height_count + 1):
        monitor.heights[height].weights_address, monitor.heights[height].weight_count = address, count
        is_reported = 0 < height <= state.highest_any_height and state.heights[height].any_record != NONE
        is_agreed = is_reported and height < state.any_conflict_height
        if is_reported:
            new_address, new_count = _get_weights(monitor, state.records[state.heights[height].any_record])
            if new_count:
                address, count, can_change = new_address, new_count, True
        if height and can_change and not is_agreed:
            count = 0


@compile_function
def _enter_next_height(monitor: MonitorState, node: int, report: StoredRecord) -> None:
    """Note the powers that a finalization gives the next height. Without any, they stay as they are."""
    current, view = get_view(monitor, report.height, node), get_view(monitor, report.height + 1, node)
    if not view.first_step:
        view.first_step = monitor.step_index
    view.weights_address, view.weight_count = _get_weights(monitor, report)
    if not view.weight_count:
        view.weights_address, view.weight_count = current.weights_address, current.weight_count


@compile_function
def _check_report(monitor: MonitorState, node: int, report: StoredRecord) -> None:
    value_size = load_uint32(report.address + 8)
    detail_offset = abi.VALUE_OFFSET + value_size + 8 * load_uint32(report.address + 12)
    text_size = int(monitor.heights[report.height].text_size)
    # A long logged value is compared by its hash, and only the detail has its text.
    if 0 < text_size <= (report.header >> 32) - detail_offset:
        check_finalization(monitor, node, report.height, report.address + detail_offset, text_size)
    elif value_size >= monitor.value_size:
        check_finalization(
            monitor, node, report.height, report.address + abi.VALUE_OFFSET, monitor.value_size
        )


@compile_function
def _check_outputs(state: KernelState, monitor: MonitorState, step: Step) -> None:
    node = int(step.node)
    for index in range(step.first_record, step.record_end):
        if state.records[index].kind == abi.FINALIZE:
            _enter_next_height(monitor, node, state.records[index])
    for index in range(step.first_record, step.record_end):
        group = monitor.first_groups[index]
        is_own = group < monitor.first_groups[index + 1] and monitor.group_signers[group] == get_bit(node)
        if is_own and is_single_vote(state, monitor, state.records[index]):
            tally_index = int(monitor.group_tallies[group])
            if get_vote(monitor, tally_index, node).origin != FORGED:
                cast_vote(monitor, node, tally_index, index, 0)
    check_votes(monitor, node)
    for index in range(step.first_record, step.record_end):
        report = state.records[index]
        if report.kind == abi.FINALIZE and monitor.precommit_type != NONE:
            _check_report(monitor, node, report)


@compile_function
def _retract_logged_votes(state: KernelState, monitor: MonitorState, node: int) -> None:
    """Release `node` from the votes that it logged just before its crash, unless a check refers to them."""
    first_step, last_step = monitor.nodes[node].first_recent_step, monitor.nodes[node].last_step
    if monitor.vote_size or monitor.nodes[node].check_step >= first_step:
        return
    first_group = monitor.first_groups[state.steps[first_step].first_record]
    for group in range(first_group, monitor.first_groups[state.steps[last_step].record_end]):
        vote = get_vote(monitor, monitor.group_tallies[group], node)
        if vote.step_index >= first_step:
            vote.is_cast = 0


@compile_function
def _advance_node(state: KernelState, monitor: MonitorState, step: Step) -> None:
    """Make `step` its node's last. The thread that would store a logged vote can be suspended.

    A shutdown can have ended that thread, and so counts as a suspension without an end.
    """
    node_state = monitor.nodes[step.node]
    if not node_state.had_suspension:
        node_state.first_recent_step = max(node_state.last_step, 0)
    node_state.last_step, node_state.had_suspension = monitor.step_index, node_state.suspended_count
    for index in range(step.first_record, step.first_record if monitor.vote_size else step.record_end):
        record = state.records[index]
        if record.kind == abi.EVENT:
            code, is_shutdown = load_int64(record.address), record.header >> 16 & 0xFFFF == SHUTDOWN_EVENT
            node_state.suspended_count += int(code == _SUSPEND_CODE or is_shutdown) - int(
                code == _RESUME_CODE
            )
            node_state.had_suspension |= node_state.suspended_count


@compile_function
def _is_sent_by_node(monitor: MonitorState, record: StoredRecord) -> bool:
    return bool(record.kind == abi.SEND and record.input_type != NONE and record.node < monitor.node_count)


@compile_function
def _add_silent_nodes(monitor: MonitorState, vote_type: int, height: int, nodes: int) -> None:
    if vote_type == monitor.prevote_type:
        monitor.heights[height].silent_prevoters |= nodes
    else:
        monitor.heights[height].silent_precommitters |= nodes


@compile_function
def _set_silent_nodes(state: KernelState, monitor: MonitorState, vote_type: int) -> None:
    """Note each node that logs no vote of `vote_type`, or the height from which its build logs none."""
    nodes, logging_clients = NONE, 0
    for index in range(state.record_count):
        record = state.records[index]
        if _is_sent_by_node(monitor, record) and record.type == vote_type:
            nodes &= ~get_bit(record.node)
            logging_clients |= get_bit(record.client)
    _add_silent_nodes(monitor, vote_type, 0, nodes)
    for node in range(monitor.node_count):
        monitor.nodes[node].reported_height = 0
    for index in range(state.record_count):
        record = state.records[index]
        # A node whose disk is wiped can vote again at any height.
        if record.kind == abi.FINALIZE and record.node < monitor.node_count:
            if monitor.honest_nodes >> record.node & 1:
                monitor.nodes[record.node].reported_height = min(record.height, monitor.height_count)
        elif _is_sent_by_node(monitor, record) and not logging_clients & get_bit(record.client):
            height = int(monitor.nodes[record.node].reported_height)
            _add_silent_nodes(monitor, vote_type, height, get_bit(record.node))


@compile_function
def _set_text_sizes(state: KernelState, monitor: MonitorState) -> None:
    """Find the shortest text of a vote at each height. Builds can log different prefixes of one value."""
    for index in range(0 if monitor.vote_size else state.record_count):
        record = state.records[index]
        is_sent = record.kind == abi.SEND and record.input_type != NONE
        size = get_text_size(state, monitor, record) if is_sent else 0
        if size:
            height_index = monitor.heights[record.height]
            if size < height_index.text_size or not height_index.text_size:
                height_index.text_size = size


@compile_function
def _reset_monitor(state: KernelState, monitor: MonitorState) -> None:
    monitor.height_count = min(state.highest_output_height + 1, HEIGHT_CAPACITY)
    for height in range(monitor.height_count + 1):
        height_index = monitor.heights[height]
        height_index.first_tally = height_index.tally_count = height_index.first_view = 0
        height_index.text_size = height_index.silent_prevoters = height_index.silent_precommitters = 0
    for node in range(monitor.node_count):
        node_state = monitor.nodes[node]
        node_state.last_step = node_state.restart_step = node_state.check_step = NONE
        node_state.suspended_count = node_state.had_suspension = 0
    _set_agreed_weights(state, monitor)
    _set_text_sizes(state, monitor)
    if not monitor.vote_size:
        _set_silent_nodes(state, monitor, monitor.prevote_type)
        _set_silent_nodes(state, monitor, monitor.precommit_type)
        for height in range(monitor.height_count):
            monitor.heights[height + 1].silent_prevoters |= monitor.heights[height].silent_prevoters
            monitor.heights[height + 1].silent_precommitters |= monitor.heights[height].silent_precommitters
    monitor.tally_count = monitor.view_count = monitor.check_count = 1
    monitor.indexed_record_count = monitor.group_count = monitor.pending_count = monitor.is_full = 0


@compile_entry(STATES_TYPE, numba.typeof(np.empty(0, MONITOR_STATE)))
def check_steps(states: KernelStates, monitors: MonitorStates, nil_address: int) -> int:
    """Check every logged step. Return the count of stored checks, with the unused first one."""
    state, monitor = states[0], monitors[0]
    _reset_monitor(state, monitor)
    monitor.nil_value = hash_memory(nil_address, monitor.value_size)
    first_input, step_count = 0, int(state.logged_step_count)
    # From this time on, a log that the end of the run cuts can lack a vote that was sent.
    late_time, later_step, log_delay_ms = state.now + 1, 0, get_log_delay(state)
    if monitor.has_late_logs:
        step_count, late_time = (
            index_all_votes(state, monitor),
            state.now - MAX_LOG_DELAY_MS // state.time_scale,
        )
        count_lost_votes(state, monitor, step_count, late_time)
    for step_index in range(step_count):
        step = state.steps[step_index]
        node, monitor.step_index, monitor.has_step_crashed = int(step.node), step_index, step.has_crashed
        index_records(state, monitor, step.record_end)
        if monitor.is_full:
            break
        if monitor.has_late_logs:
            later_step = count_later_votes(state, monitor, later_step, step_count, step.time + log_delay_ms)
        if not monitor.vote_size:
            for record_index in range(step.first_record, step.record_end):
                for receiver in range(monitor.node_count):
                    receive_votes(monitor, receiver, record_index)
            if step.time >= late_time:
                count_lost_votes(state, monitor, step_count, state.now)
                late_time = state.now + 1
        if node < monitor.node_count and monitor.honest_nodes >> node & 1:
            node_state = monitor.nodes[node]
            for position in range(first_input, step.input_end):
                # The first record is the genesis, which a node gets at each start.
                if state.inputs[position]:
                    receive_votes(monitor, node, state.inputs[position])
                elif node_state.last_step != NONE:
                    node_state.restart_step = step_index
                    node_state.suspended_count = node_state.had_suspension = 0
                    _retract_logged_votes(state, monitor, node)
            _check_outputs(state, monitor, step)
            _advance_node(state, monitor, step)
        first_input = step.input_end
    return monitor.check_count
