"""The event loop. It returns to Python only for rare events, and resumes where it stopped."""

from typing import Final

from forkhunt.model import abi
from forkhunt.model.scenario import EPOCH_MS, MAX_INSTANCES
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.interface import STEP_FAILED
from forkhunt.runtimes.pointers import call_function, copy_memory, load_int64, store_int64
from forkhunt.simulator.events import (
    append_to_node,
    mark_ready,
    pack_header,
    pop_event,
    schedule_event,
)
from forkhunt.simulator.faults import add_request, crash_node, fire_row
from forkhunt.simulator.features import record_injected
from forkhunt.simulator.hashing import mix
from forkhunt.simulator.outputs import (
    apply_outbox,
    fail_node,
    get_record_size,
    has_valid_outbox,
    store_failed_outbox,
)
from forkhunt.simulator.shadows import store_shadow_outputs, store_unskewed_timeout
from forkhunt.simulator.state import (
    DELIVERY,
    EXHAUSTED,
    FINISHED,
    HEIGHT_CAPACITY,
    IDLE,
    INPUT,
    INPUT_CAPACITY,
    INPUT_TYPE_BASE,
    INTERRUPTED,
    KILL,
    MALFORMED_OUTPUT,
    NONE,
    RESTART,
    RESTART_REQUEST,
    RUNNING,
    STEP_CAPACITY,
    STEP_DIGEST_CAPACITY,
    STEP_FAILURE,
    STOPPED,
    TIMED_OUT,
    TIMER,
    TRIGGER,
    WAKE,
    WHEEL_SIZE,
    KernelState,
)
from forkhunt.simulator.timers import cancel_timer, handle_deadline, release_timers

# A run ends after this long, plus ten latencies, without a fault, a finalization or a new round.
STALL_TIMEOUT_MS: Final = 8_000
# Forked nodes often cannot continue, so a run with a conflict waits less, faults or not.
CONFLICT_TIMEOUT_MS: Final = 2_000
# The genesis record is the first of every run.
_GENESIS_RECORD: Final = 0
_NANOSECONDS_PER_MS: Final = 1_000_000


@compile_function
def start_node(
    state: KernelState, node_index: int, context: int, inbox_address: int, step_address: int
) -> None:
    """Attach a new instance to a node or a shadow. A node's first input is START."""
    node = state.nodes[node_index]
    node.context, node.inbox_address, node.step_address = context, inbox_address, step_address
    node.status = RUNNING
    node.round_number = node.state_code = 0
    for timer in range(abi.TIMER_COUNT):
        cancel_timer(node, timer)
    if node_index < state.instance_count:
        node.queue_head = 0
        append_to_node(state, INPUT, node_index, _GENESIS_RECORD)
        if node.change_record:
            append_to_node(state, INPUT, node_index, node.change_record)


@compile_function
def _compute_shadow_skew(state: KernelState) -> int:
    """Return how many milliseconds the clocks of the shadows are now ahead of their nodes'."""
    client_ms, exponent = state.now * state.time_scale, state.shadow_rate_exponent
    shadow_ms = client_ms << exponent if exponent >= 0 else client_ms >> -exponent
    return min(shadow_ms, max(client_ms, EPOCH_MS)) - client_ms + state.shadow_skew_ms


@compile_function
def call_client(state: KernelState, node_index: int, length: int, skew_ms: int) -> bool:
    """Step an instance on its filled inbox. Return whether it survived.

    After a failure, its outbox has the valid records that the runtime kept.
    """
    node = state.nodes[node_index]
    # Some language runtimes take a monotonic clock of 0 for a broken one.
    client_ms = state.now * state.time_scale
    shadow_skew_ms = _compute_shadow_skew(state) if node_index >= state.instance_count else 0
    monotonic_ns = (client_ms + 1 + shadow_skew_ms) * _NANOSECONDS_PER_MS
    wall_ns = min(max(EPOCH_MS + client_ms + skew_ms, 0), 4 * EPOCH_MS) * _NANOSECONDS_PER_MS
    result_address = state.scratch_address
    result = call_function(node.step_address, node.context, length, monotonic_ns, wall_ns, result_address)
    node.outbox_address = load_int64(result_address)
    node.outbox_length = STEP_FAILED - result if result < 0 else result
    if not has_valid_outbox(state, node_index):
        node.outbox_length = 0
    elif result >= 0:
        node.complete_outbox_length = node.outbox_length
        return True
    fail_node(state, node_index, STEP_FAILURE if result < 0 else MALFORMED_OUTPUT)
    return False


@compile_function
def _fill_inbox(state: KernelState, node_index: int) -> int:
    """Move queued events into the inbox, and return its length."""
    node = state.nodes[node_index]
    length = 0
    # With shadows a step has one input, so that each output has a known cause.
    while node.queue_head and not (length and node.shadow_count):
        event = state.events[node.queue_head]
        if event.kind == TIMER:
            timer = event.argument % abi.TIMER_COUNT
            if event.argument // abi.TIMER_COUNT == node.timer_generations[timer]:
                if length:
                    break  # An earlier record of this step could cancel the timer.
                store_int64(node.inbox_address, pack_header(abi.TIMER, timer, 0))
                length = 8
                state.input_type = INPUT_TYPE_BASE + abi.TIMER
                state.event_count += 1
        else:
            record = state.records[event.argument]
            header = record.header
            if length + get_record_size(header) > 2 * state.message_size:
                break
            if event.kind == DELIVERY:
                state.delivery_count += 1
            elif record.kind == abi.START:
                header |= node.identity << 16
            elif record.kind == abi.SEND:
                record_injected(state, node, record)
            store_int64(node.inbox_address + length, header)
            copy_memory(node.inbox_address + length + 8, record.address, header >> 32)
            length += get_record_size(header)
            state.input_type = record.type if record.kind == abi.SEND else INPUT_TYPE_BASE + record.kind
            state.event_count += 1
            if state.input_count < INPUT_CAPACITY:
                state.inputs[state.input_count] = event.argument
                state.input_count += 1
        pop_event(state, node)
    return length


@compile_function
def _log_step(state: KernelState, node_index: int, first_record: int) -> None:
    if state.logged_step_count < STEP_CAPACITY and state.input_count < INPUT_CAPACITY:
        step = state.steps[state.logged_step_count]
        step.time, step.node, step.client = state.now, node_index, state.nodes[node_index].client
        step.input_end, step.has_crashed = state.input_count, state.nodes[node_index].status != RUNNING
        step.first_record, step.record_end = first_record, state.record_count
        state.logged_step_count += 1


@compile_function
def _has_sent_only_votes(state: KernelState, first_record: int) -> bool:
    for index in range(first_record, state.record_count):
        record = state.records[index]
        if record.kind == abi.SEND and not (0 <= record.type < 63 and state.vote_types >> record.type & 1):
            return False
    return True


@compile_function
def _step_node(state: KernelState, node_index: int) -> None:
    node = state.nodes[node_index]
    length = _fill_inbox(state, node_index)
    if length == 0:
        return
    inbox_copy = state.scratch_address + 8
    if node.shadow_count or state.is_single_stepping:
        copy_memory(inbox_copy, node.inbox_address, length)
    state.last_node, state.inbox_length = node_index, length
    state.digest = mix(state.digest, state.now << 8 | node_index)
    finalized_height, skew_ms, first_record = node.finalized_height, node.skew_ms, state.record_count
    if call_client(state, node_index, length, skew_ms):
        apply_outbox(state, node_index)
    else:
        store_failed_outbox(state, node_index)
    _log_step(state, node_index, first_record)
    # A shadow that proposed another timestamp would leave the run. A crash can have cut off the proposal.
    is_skewed = False
    if state.shadow_skew_ms and node.status == RUNNING and _has_sent_only_votes(state, first_record):
        is_skewed = True
        skew_ms += _compute_shadow_skew(state)
    for shadow_index in range(node.first_shadow, node.first_shadow + node.shadow_count):
        shadow = state.nodes[shadow_index]
        if shadow.status == RUNNING:
            copy_memory(shadow.inbox_address, inbox_copy, length)
            if call_client(state, shadow_index, length, skew_ms) or shadow.outbox_length:
                store_shadow_outputs(state, shadow_index, node, finalized_height)
            if state.shadow_skew_ms:
                store_unskewed_timeout(state, shadow_index, load_int64(inbox_copy), is_skewed)
    if state.step_count < STEP_DIGEST_CAPACITY:
        state.step_digests[state.step_count] = state.digest & 0xFFFF
    state.step_count += 1


@compile_function
def _advance_time(state: KernelState) -> None:
    """Move to the next millisecond, and hand out its events."""
    state.now += 1
    # Later events return to the slot, so it is emptied into the spare slot first.
    slot, due = state.wheel[state.now & (WHEEL_SIZE - 1)], state.wheel[WHEEL_SIZE]
    due.queue_head, due.queue_tail = slot.queue_head, slot.queue_tail
    slot.queue_head = 0
    while due.queue_head:
        event = state.events[due.queue_head]
        time, kind, node_index, argument = event.time, int(event.kind), int(event.node), int(event.argument)
        pop_event(state, due)
        if time > state.now:
            schedule_event(state, time, kind, node_index, argument)
        elif kind <= TIMER and state.nodes[node_index].status == RUNNING:
            if kind == TIMER:
                handle_deadline(state, node_index, argument)
            elif kind == INPUT or state.nodes[node_index].isolated_until <= state.now:
                append_to_node(state, kind, node_index, argument)
        elif kind == WAKE:
            release_timers(state, node_index)
            mark_ready(state, node_index)
        elif kind == TRIGGER:
            fire_row(state, argument, NONE)
        elif kind == RESTART:
            add_request(state, RESTART_REQUEST, node_index, argument)
        elif kind == KILL:
            crash_node(state, argument, node_index)


@compile_function
def _get_deadline(state: KernelState) -> int:
    if state.conflict_height < HEIGHT_CAPACITY and not state.ignores_conflict:
        return int(state.progress_time + CONFLICT_TIMEOUT_MS)
    timeout_ms = STALL_TIMEOUT_MS + 10 * (state.latency_ms + state.jitter_ms + state.batch_ms)
    return int(max(state.progress_time, state.quiet_time) + timeout_ms)


@compile_function
def run_kernel(state: KernelState) -> int:
    """Run until the scenario ends or Python has work. Return the reason."""
    state.request_count = 0
    state.last_node = NONE
    while True:
        if state.is_exhausted:
            return EXHAUSTED
        if state.request_count or (state.is_single_stepping and state.last_node != NONE):
            return INTERRUPTED
        if state.event_count >= state.stop_event_count or state.highest_height >= state.stop_height:
            return STOPPED
        if load_int64(state.ticks_address) >= state.stop_ticks:
            return STOPPED
        if state.ready_head < state.ready_tail:
            node_index = state.ready[state.ready_head % MAX_INSTANCES]
            node = state.nodes[node_index]
            if node.status == RUNNING and node.queue_head and node.paused_until <= state.now:
                _step_node(state, node_index)
            else:
                node.is_ready = 0
                state.ready_head += 1
        elif state.stops_when_idle and not state.wheel[state.now + 1 & (WHEEL_SIZE - 1)].queue_head:
            return IDLE
        elif state.unfinished_count == 0:
            return FINISHED
        elif state.now >= _get_deadline(state):
            return TIMED_OUT
        else:
            _advance_time(state)
