"""Finds honest nodes that sent two conflicting votes."""

from typing import Final

import numpy as np

from forkhunt.model import abi
from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.pointers import load_int64, store_int64
from forkhunt.simulator.hashing import mix
from forkhunt.simulator.history import read_message
from forkhunt.simulator.memory import STATES_TYPE
from forkhunt.simulator.result import Equivocation
from forkhunt.simulator.run import Run
from forkhunt.simulator.state import NONE, KernelState, KernelStates, StoredRecord

_SLOT_SIZE: Final = 8


@compile_function
def _is_honest_vote(state: KernelState, record: StoredRecord) -> bool:
    return bool(
        record.kind == abi.SEND
        and record.type < 63
        and state.vote_types >> record.type & 1
        and record.input_type != NONE
        and record.header >> 32 >= max(state.header_size, state.value_offset + 8)
        and state.nodes[record.node].is_honest
    )


@compile_function
def _find_first_vote(state: KernelState, index: int, table_address: int, table_mask: int) -> int:
    """Return the first record with the node, type, height and round of record `index`.

    The table is a hash table of record indexes. The first record is the genesis, so 0 is a free slot.
    """
    vote = state.records[index]
    slot = mix(vote.height, vote.round_number << 16 | vote.node << 8 | vote.type) & table_mask
    while True:
        first_index = load_int64(table_address + _SLOT_SIZE * slot)
        if first_index == 0:
            store_int64(table_address + _SLOT_SIZE * slot, index)
            return index
        first = state.records[first_index]
        is_same_position = first.height == vote.height and first.round_number == vote.round_number
        if is_same_position and first.node == vote.node and first.type == vote.type:
            return first_index
        slot = slot + 1 & table_mask


@compile_entry(STATES_TYPE)
def _select_conflicts(states: KernelStates, table_address: int, table_mask: int) -> int:
    """List the indexes of each pair of a first vote and a later one for another value. Return their count."""
    state, count = states[0], 0
    for index in range(state.record_count):
        vote = state.records[index]
        if _is_honest_vote(state, vote):
            first_index = _find_first_vote(state, index, table_address, table_mask)
            first_value = load_int64(state.records[first_index].address + state.value_offset)
            if first_value != load_int64(vote.address + state.value_offset):
                state.selection[count].start, state.selection[count].end = first_index, index
                count += 1
    return count


def find_equivocations(run: Run) -> tuple[Equivocation, ...]:
    """Return the first equivocation of each client in `run`."""
    memory = run.memory
    if not memory["vote_types"]:
        return ()
    table = np.zeros(1 << (memory["record_count"] * 5 // 4).bit_length(), np.int64)
    count = _select_conflicts(memory.states, table.ctypes.data, len(table) - 1)
    found: dict[str, Equivocation] = {}
    for first_index, index in memory.selection[["start", "end"]][:count].tolist():
        record = memory.records[index]
        node, client, vote = int(record["node"]), run.client_names[record["client"]], read_message(record)
        if client in found or node in run.faulty_nodes:
            continue
        if text := run.protocol.describe_equivocation(read_message(memory.records[first_index]), vote):
            found[client] = Equivocation(node, client, vote.height, vote.round, int(record["time"]), text)
    return tuple(found.values())
