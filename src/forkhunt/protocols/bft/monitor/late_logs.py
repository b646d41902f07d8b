"""Counts the votes that a daemon can have sent before it logged them, or without ever logging them."""

from typing import Final

from forkhunt.model import abi
from forkhunt.protocols.bft.monitor.state import UNSEEN, MonitorState
from forkhunt.protocols.bft.monitor.tallies import (
    get_bit,
    get_vote,
    index_records,
    is_single_vote,
    receive_votes,
)
from forkhunt.runtimes.compilation import compile_function
from forkhunt.simulator.state import ISOLATE, NONE, PAUSE, KernelState

# A running daemon logs a vote at most this long after it has sent it, on its own clock.
MAX_LOG_DELAY_MS: Final = 1000


@compile_function
def index_all_votes(state: KernelState, monitor: MonitorState) -> int:
    """Index the logged votes. Return the count of steps whose votes fit the tables."""
    for step_index in range(state.logged_step_count):
        index_records(state, monitor, state.steps[step_index].record_end)
        if monitor.is_full:
            monitor.is_full = 0
            return step_index
    return int(state.logged_step_count)


@compile_function
def get_log_delay(state: KernelState) -> int:
    """Return how long after its send a vote can be logged. Each rule that holds timers can add to that."""
    delay_ms = MAX_LOG_DELAY_MS // state.time_scale + state.batch_ms
    for index in range(state.row_count):
        row = state.rows[index]
        if row.end_time != NONE and (row.action == PAUSE or row.action == ISOLATE):
            delay_ms += row.duration_ms
    return int(delay_ms)


@compile_function
def count_later_votes(
    state: KernelState, monitor: MonitorState, first_step: int, step_count: int, end_time: int
) -> int:
    """Give each node the others' votes from `first_step` up to `end_time`. Return the next step's index."""
    for step_index in range(first_step, step_count):
        step = state.steps[step_index]
        if step.time > end_time:
            return step_index
        for record_index in range(step.first_record, step.record_end):
            for receiver in range(monitor.node_count):
                if receiver != state.nodes[step.node].identity:
                    receive_votes(monitor, receiver, record_index)
    return step_count


@compile_function
def _get_position(monitor: MonitorState, tally_index: int) -> int:
    """Order the prevotes and precommits of one height. Return NONE for other votes."""
    tally = monitor.tallies[tally_index]
    if tally.type != monitor.prevote_type and tally.type != monitor.precommit_type:
        return NONE
    return int(2 * tally.round_number + (tally.type == monitor.precommit_type))


@compile_function
def _has_logged_vote(monitor: MonitorState, node: int, height: int, position: int) -> bool:
    index = int(monitor.heights[height].first_tally)
    while index and (
        _get_position(monitor, index) != position or get_vote(monitor, index, node).origin == UNSEEN
    ):
        index = int(monitor.tallies[index].next_tally)
    return index != 0


@compile_function
def _count_next_votes(monitor: MonitorState, node: int, first_height: int, last_position: int) -> None:
    """Count `node` for each vote after `last_position` of `first_height`, and in the next height."""
    is_honest = monitor.honest_nodes >> node & 1
    for height in range(first_height, min(first_height + 2, monitor.height_count)):
        index = int(monitor.heights[height].first_tally)
        while index:
            position = _get_position(monitor, index)
            is_next = position > (last_position if height == first_height else NONE)
            if is_next and not (is_honest and _has_logged_vote(monitor, node, height, position)):
                for receiver in range(monitor.node_count):
                    if receiver != node:
                        get_vote(monitor, index, receiver).signers |= get_bit(node)
            index = int(monitor.tallies[index].next_tally)


@compile_function
def count_lost_votes(state: KernelState, monitor: MonitorState, step_count: int, end_time: int) -> None:
    """Count the votes that can be missing from the logs that end at a restart, or up to `end_time`."""
    for instance in range(state.instance_count):
        node = int(state.nodes[instance].identity)
        height, position, last_time, first_input, has_sent = 0, NONE, 0, 0, False
        for step_index in range(step_count):
            step = state.steps[step_index]
            if step.node == instance:
                for input_index in range(first_input, step.input_end):
                    if has_sent and not state.inputs[input_index]:  # The genesis, at a restart.
                        _count_next_votes(monitor, node, height, position)
                        has_sent = False
                for index in range(step.first_record, step.record_end):
                    record, group = state.records[index], monitor.first_groups[index]
                    if record.kind == abi.FINALIZE and record.height > height:
                        height, position = int(record.height), NONE
                    elif group < monitor.first_groups[index + 1]:
                        vote_position = _get_position(monitor, monitor.group_tallies[group])
                        if vote_position != NONE and (record.height, vote_position) > (height, position):
                            height, position = int(record.height), vote_position
                    elif record.kind == abi.SEND and not is_single_vote(state, monitor, record):
                        has_sent = True
                last_time = int(step.time)
            first_input = int(step.input_end)
        if has_sent and last_time <= end_time:
            _count_next_votes(monitor, node, height, position)
