"""The event queue (a hashed timing wheel feeding per-node queues) and the record store."""

from typing import Final

from forkhunt.model.scenario import MAX_INSTANCES
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import copy_memory
from forkhunt.simulator.hashing import hash_memory
from forkhunt.simulator.state import (
    ARENA_CAPACITY,
    EVENT_CAPACITY,
    NONE,
    RECORD_CAPACITY,
    WHEEL_SIZE,
    KernelState,
    Queue,
)

# A queue is a linked list of chunks, so that consecutive events share cache lines. The last slot of a
# chunk holds the index of the next chunk in its `time`. Index 0 is never allocated, and stands for none.
_CHUNK_SIZE: Final = 16
_LINK: Final = _CHUNK_SIZE - 1
# Correct clients retransmit for as long as a fault lasts. Only a flood may use up the rest of the capacity.
_MAX_BUFFERED_CHUNK_COUNT: Final = EVENT_CAPACITY // _CHUNK_SIZE // 4
_MAX_QUEUE_TIME_MS: Final = 1000


@compile_function
def _allocate_chunk(state: KernelState) -> int:
    """Return the index of a chunk's first slot, or 0 if the run is out of events."""
    chunk: int = state.free_chunk
    if chunk:
        state.free_chunk = state.events[chunk | _LINK].time
    elif state.event_top + _CHUNK_SIZE < EVENT_CAPACITY:
        chunk = max(state.event_top, _CHUNK_SIZE)
        state.event_top = chunk + _CHUNK_SIZE
    else:
        state.is_exhausted = 1
    state.chunk_count += 1
    return chunk


@compile_function
def is_overflowing(state: KernelState, time: int) -> bool:
    """Test whether a message that must wait until `time` is lost, as it would be in a full socket buffer."""
    return bool(state.chunk_count > _MAX_BUFFERED_CHUNK_COUNT and time > state.now + _MAX_QUEUE_TIME_MS)


@compile_function
def push_event(
    state: KernelState, queue: Queue, time: int, kind: int, node_index: int, argument: int
) -> None:
    """Append an event to `queue`, which is a node or a slot of the wheel."""
    tail = queue.queue_tail
    if not queue.queue_head or tail & _LINK == _LINK:
        chunk = _allocate_chunk(state)
        if not chunk:
            return
        if queue.queue_head:
            state.events[tail].time = chunk
        else:
            queue.queue_head = chunk
        tail = chunk
    event = state.events[tail]
    event.time, event.argument, event.node, event.kind = time, argument, node_index, kind
    queue.queue_tail = tail + 1


@compile_function
def pop_event(state: KernelState, queue: Queue) -> None:
    """Remove the event at `queue.queue_head`."""
    head = queue.queue_head + 1
    if head == queue.queue_tail or head & _LINK == _LINK:
        link = state.events[head | _LINK]
        queue.queue_head = 0 if head == queue.queue_tail else link.time
        link.time = state.free_chunk
        state.free_chunk = head & ~_LINK
        state.chunk_count -= 1
    else:
        queue.queue_head = head


@compile_function
def schedule_event(state: KernelState, time: int, kind: int, node_index: int, argument: int) -> None:
    """Schedule an event, at least one millisecond from now so that time always advances."""
    time = max(time, state.now + 1)
    push_event(state, state.wheel[time & (WHEEL_SIZE - 1)], time, kind, node_index, argument)


@compile_function
def mark_ready(state: KernelState, node_index: int) -> None:
    """Let a node step at the current time."""
    node = state.nodes[node_index]
    if not node.is_ready:
        node.is_ready = 1
        state.ready[state.ready_tail % MAX_INSTANCES] = node_index
        state.ready_tail += 1


@compile_function
def append_to_node(state: KernelState, kind: int, node_index: int, argument: int) -> None:
    """Append a due event to its node's queue."""
    push_event(state, state.nodes[node_index], state.now, kind, node_index, argument)
    mark_ready(state, node_index)


@compile_function
def pack_header(kind: int, argument: int, length: int) -> int:
    """Return an ABI record header as one word."""
    return kind | argument << 16 | length << 32


@compile_function
def store_record(state: KernelState, node_index: int, kind: int, header: int, address: int) -> int:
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
