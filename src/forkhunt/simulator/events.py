"""The event queue (a hashed timing wheel feeding per-node queues) and the record store."""

from forkhunt.model.scenario import MAX_INSTANCES
from forkhunt.runtimes.pointers import compile_function, copy_memory
from forkhunt.simulator.hashing import hash_memory
from forkhunt.simulator.state import (
    ARENA_CAPACITY,
    EVENT_CAPACITY,
    NONE,
    RECORD_CAPACITY,
    WHEEL_SIZE,
    State,
)


@compile_function
def allocate_event(state: State, kind: int, node_index: int, subject: int) -> int:
    """Return the index of a new event, or NONE if the run is out of events."""
    index: int = state.free_event
    if index != NONE:
        state.free_event = state.events[index].next
    elif state.event_top < EVENT_CAPACITY:
        index = state.event_top
        state.event_top += 1
    else:
        state.is_exhausted = 1
        return NONE
    event = state.events[index]
    event.kind = kind
    event.node = node_index
    event.subject = subject
    return index


@compile_function
def release_event(state: State, index: int) -> None:
    """Return an event to the free list."""
    state.events[index].next = state.free_event
    state.free_event = index


@compile_function
def append_to_wheel(state: State, index: int) -> None:
    """Append an event to the slot of its time, so that equal times keep their order."""
    event = state.events[index]
    slot = event.time & (WHEEL_SIZE - 1)
    event.next = NONE
    if state.wheel_heads[slot] == NONE:
        state.wheel_heads[slot] = index
    else:
        state.events[state.wheel_tails[slot]].next = index
    state.wheel_tails[slot] = index


@compile_function
def schedule_event(state: State, time: int, kind: int, node_index: int, subject: int) -> None:
    """Schedule an event, at least one millisecond from now so that time always advances."""
    index = allocate_event(state, kind, node_index, subject)
    if index != NONE:
        state.events[index].time = max(time, state.now + 1)
        append_to_wheel(state, index)


@compile_function
def mark_ready(state: State, node_index: int) -> None:
    """Let a node step at the current time."""
    node = state.nodes[node_index]
    if not node.is_ready:
        node.is_ready = 1
        state.ready[state.ready_tail % MAX_INSTANCES] = node_index
        state.ready_tail += 1


@compile_function
def append_to_node(state: State, index: int) -> None:
    """Append a due event to its node's queue."""
    event = state.events[index]
    node = state.nodes[event.node]
    event.next = NONE
    if node.queue_head == NONE:
        node.queue_head = index
    else:
        state.events[node.queue_tail].next = index
    node.queue_tail = index
    mark_ready(state, event.node)


@compile_function
def pack_header(kind: int, argument: int, length: int) -> int:
    """Return an ABI record header as one word."""
    return kind | argument << 16 | length << 32


@compile_function
def store_record(state: State, node_index: int, kind: int, header: int, address: int) -> int:
    """Copy a payload into the arena. Return its record's index, or NONE if the run is out of space."""
    length = header >> 32
    index: int = state.record_count
    if index == RECORD_CAPACITY or state.arena_size + length > ARENA_CAPACITY:
        state.is_exhausted = 1
        return NONE
    record = state.records[index]
    record.header = header
    record.address = state.arena_address + state.arena_size
    record.node = node_index
    record.kind = kind
    record.type = record.height = record.round_number = 0
    record.time = state.now
    record.client = state.nodes[node_index].client
    record.has_restarted = state.nodes[node_index].has_restarted
    record.state_code = state.nodes[node_index].state_code
    record.input_type = state.input_type
    record.digest = hash_memory(address, length) if state.has_shadows else 0
    copy_memory(record.address, address, length)
    state.record_count += 1
    state.arena_size += (length + 7) & ~7
    return index
