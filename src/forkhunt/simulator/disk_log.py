"""Reads a node's file operations back from the kernel's record store."""

from typing import Final

from forkhunt.model import abi
from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.pointers import copy_memory, load_int64
from forkhunt.simulator.entries import select_record
from forkhunt.simulator.memory import STATES_TYPE, KernelMemory
from forkhunt.simulator.state import ARENA_CAPACITY, NONE, KernelState, KernelStates

# The search for a file's next SYNC ends after this many operations, which keeps merging linear.
_MAX_SYNC_DISTANCE: Final = 64
_POSITION_SIZE: Final = 8


@compile_entry(STATES_TYPE)
def _select_operations(states: KernelStates, first_record: int, node_index: int) -> int:
    state, count = states[0], 0
    for index in range(first_record, state.record_count):
        record = state.records[index]
        if record.node == node_index and abi.WRITE <= record.kind <= abi.SYNC:
            count = select_record(state, count, record, record.kind)
    return count


@compile_function
def _find_synced_appends(state: KernelState, first: int, count: int) -> tuple[int, int]:
    """Follow the appends to the file of operation `first`, and the repetitions of it if it is a TRUNCATE.

    Return the index of the last repetition that a SYNC follows, and that of the last SYNC, or else `first`.
    """
    head = state.selection[first]
    position = start_position = load_int64(state.arena_address + head.start)
    repetition = synced_repetition = last_sync = index = first
    while index < min(count, last_sync + _MAX_SYNC_DISTANCE):
        operation = state.selection[index]
        if operation.argument == head.argument:
            target = load_int64(state.arena_address + operation.start)
            # A SYNC with a payload need not cover every earlier operation.
            if operation.detail == abi.SYNC and operation.end == operation.start:
                synced_repetition, last_sync = repetition, index
            elif operation.detail == abi.WRITE and target == position:
                position += operation.end - operation.start - _POSITION_SIZE
            elif operation.detail == head.detail == abi.TRUNCATE and target == start_position:
                position, repetition = start_position, index
            else:
                break
        index += 1
    return synced_repetition, last_sync


@compile_entry(STATES_TYPE)
def _merge_synced_writes(states: KernelStates, count: int) -> int:
    """Join synced appends in the arena's free space, and drop the truncated ones. Return the new `count`."""
    state, merged_count = states[0], 0
    arena, end = state.arena_address, state.arena_size
    for first in range(count):
        operation = state.selection[first]
        kind, start = operation.detail, end
        if kind == abi.WRITE or kind == abi.TRUNCATE:
            repetition, last_sync = _find_synced_appends(state, first, count)
            for index in range(first, last_sync if kind == abi.WRITE else repetition):
                part = state.selection[index]
                if part.argument == operation.argument:
                    if part.detail == kind == abi.WRITE:
                        offset = part.start + (index > first) * _POSITION_SIZE
                        end += copy_memory(arena + end, arena + offset, part.end - offset)
                    part.detail = NONE
        if end > start:
            operation.detail, operation.start, operation.end = abi.WRITE, start, end
        if operation.detail != NONE:
            state.selection[merged_count] = operation
            merged_count += 1
    return merged_count


def read_disk_operations(
    memory: KernelMemory, first_record: int, node: int, *, merges_writes: bool
) -> list[tuple[int, int, memoryview]]:
    """Return the operations of `node` from `first_record` on. They are valid until the kernel's next call.

    With `merges_writes`, a log's thousands of synced appends become one, which leaves equal files.
    """
    count = _select_operations(memory.states, first_record, node)
    if merges_writes and 2 * memory["arena_size"] <= ARENA_CAPACITY:
        count = _merge_synced_writes(memory.states, count)
    return memory.read_selection(count)
