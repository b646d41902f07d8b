"""The network shim: classifies a message, and schedules its deliveries under the active rules."""

from forkhunt.model import abi
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import load_int64, load_uint8, load_uint32
from forkhunt.simulator.events import is_overflowing, pack_header, schedule_event, store_record
from forkhunt.simulator.faults import is_target, match_rows
from forkhunt.simulator.features import record_send
from forkhunt.simulator.hashing import mix, scale_hash
from forkhunt.simulator.state import (
    DELAY,
    DELIVERY,
    DROP,
    DUPLICATE,
    HOLD,
    INPUT,
    NONE,
    PARTITION,
    REORDER,
    KernelState,
    StoredRecord,
)

# Bits of a partition row's `amount`: the directions that it cuts.
INBOUND, OUTBOUND = 1, 2
_OUT_OF_RANGE_HEIGHT = 1 << 40
_MAX_ROUND_CHANGES = 16


@compile_function
def store_message(state: KernelState, sender: int, address: int, length: int) -> int:
    """Store and classify a message. Return its record's index, or NONE."""
    header = pack_header(abi.MESSAGE, state.nodes[sender].identity, length)
    record_index = store_record(state, sender, abi.SEND, header, address)
    if record_index != NONE and length >= state.header_size:
        record = state.records[record_index]
        height = load_int64(address + state.height_offset)
        record.type = load_uint8(address + state.type_offset)
        record.height = height if 0 <= height < _OUT_OF_RANGE_HEIGHT else _OUT_OF_RANGE_HEIGHT
        record.round_number = load_uint32(address + state.round_offset)
    return record_index


@compile_function
def _hash_position(state: KernelState, record: StoredRecord) -> int:
    """Key jitter by position, not content: removing a transaction then changes no latency."""
    return mix(mix(state.seed, record.height), record.round_number << 16 | record.node << 8 | record.type)


@compile_function
def _schedule_arrival(state: KernelState, time: int, kind: int, receiver: int, record_index: int) -> None:
    if not is_overflowing(state, max(time, state.nodes[receiver].paused_until)):
        schedule_event(state, time + -time % state.batch_ms, kind, receiver, record_index)


@compile_function
def _route_to(state: KernelState, record_index: int, receiver: int, position_hash: int) -> None:
    record = state.records[record_index]
    # Nodes that have finished wait for the others instead of running further heights.
    if record.height > state.target_height <= state.nodes[receiver].finalized_height:
        return
    link_hash = mix(position_hash, receiver)
    time = state.now + state.latency_ms + scale_hash(link_hash, state.jitter_ms)
    duplicate_delay = NONE
    for matched_index in range(state.matched_count):
        row = state.rows[state.matched[matched_index]]
        if row.action == PARTITION:
            is_inside = is_target(row, receiver)
            if is_inside != is_target(row, record.node) and row.amount & (INBOUND if is_inside else OUTBOUND):
                return
        elif is_target(row, receiver):
            if row.action == DROP:
                return
            if row.action == HOLD:
                time = max(time, row.end_time)
            elif row.action == DELAY:
                time += row.amount
            elif row.action == REORDER:
                time += scale_hash(mix(link_hash, REORDER), row.amount)
            elif row.action == DUPLICATE:
                duplicate_delay = row.amount
    _schedule_arrival(state, time, DELIVERY, receiver, record_index)
    if duplicate_delay != NONE:
        _schedule_arrival(state, time + duplicate_delay, INPUT, receiver, record_index)


@compile_function
def _match_partitions(state: KernelState) -> None:
    active_count = 0
    for index in range(state.partition_count):
        row_index = state.partitions[index]
        if state.now < state.rows[row_index].end_time:
            state.partitions[active_count] = row_index
            state.matched[state.matched_count] = row_index
            state.matched_count += 1
            active_count += 1
    state.partition_count = active_count


@compile_function
def send_message(state: KernelState, sender: int, destination: int, address: int, length: int) -> None:
    """Send a client's message to every instance of node `destination`, or of all other nodes."""
    record_index = store_message(state, sender, address, length)
    if record_index == NONE:
        return
    record = state.records[record_index]
    record_send(state, state.nodes[sender], record)
    if record.round_number > state.highest_round and state.round_change_count < _MAX_ROUND_CHANGES:
        # A protocol can need several rounds to find a suitable leader, and that is not a stall.
        state.highest_round = record.round_number
        state.round_change_count += 1
        state.quiet_time = max(state.quiet_time, state.now)
    match_rows(state, sender, record.type, record.height, record.round_number, record_index)
    if state.now < state.nodes[sender].isolated_until:
        return
    _match_partitions(state)
    position_hash = _hash_position(state, record)
    own_identity = state.nodes[sender].identity
    for receiver in range(state.instance_count):
        identity = state.nodes[receiver].identity
        if identity == destination or (destination == abi.BROADCAST and identity != own_identity):
            _route_to(state, record_index, receiver, position_hash)


@compile_function
def inject_message(state: KernelState, row_index: int, sender: int, address: int, length: int) -> None:
    """Send an adversary's message to the row's targets, with the minimum latency and in order."""
    record_index = store_message(state, sender, address, length)
    if record_index == NONE:
        return
    state.records[record_index].input_type = NONE
    row = state.rows[row_index]
    for receiver in range(state.instance_count):
        if is_target(row, receiver):
            _schedule_arrival(state, state.now + state.latency_ms + row.amount, INPUT, receiver, record_index)
