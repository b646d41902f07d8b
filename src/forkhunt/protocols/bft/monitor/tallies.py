"""Finds the correctly signed votes in each message of a run, and sorts them into tallies."""

from typing import Final

from forkhunt.model import abi
from forkhunt.protocols.bft.monitor.state import (
    FORGED,
    LISTED,
    MAX_HEIGHT_TALLIES,
    SENT,
    TALLY_CAPACITY,
    UNSEEN,
    VOTE_CAPACITY,
    MonitorState,
    NodeVote,
)
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import load_int64, load_uint8, load_uint32, multiply_wrapping
from forkhunt.simulator.hashing import hash_memory
from forkhunt.simulator.state import NONE, KernelState, StoredRecord

_WORD_SIZE: Final = 8


@compile_function
def get_bit(node: int) -> int:
    """Return the mask of `node` as a signed 64-bit number, also without the compiler."""
    return multiply_wrapping(1, 1 << int(node))


@compile_function
def get_vote(monitor: MonitorState, tally_index: int, node: int) -> NodeVote:
    """Return the part of `node` in a tally."""
    return monitor.votes[tally_index * monitor.node_count + node]


@compile_function
def receive_votes(monitor: MonitorState, node: int, record_index: int) -> None:
    """Count the votes of an indexed record for `node`."""
    for group in range(monitor.first_groups[record_index], monitor.first_groups[record_index + 1]):
        get_vote(monitor, monitor.group_tallies[group], node).signers |= monitor.group_signers[group]


@compile_function
def intern_tally(
    monitor: MonitorState, vote_type: int, height: int, round_number: int, value_address: int, value: int
) -> int:
    """Return the index of that tally, which is created if it is new. Return 0 if a table is full."""
    height_index = monitor.heights[height]
    index = _find_tally(monitor, vote_type, height, round_number, value)
    if index:
        return index
    index = monitor.tally_count
    if (
        index == TALLY_CAPACITY
        or (index + 1) * monitor.node_count > VOTE_CAPACITY
        or height_index.tally_count == MAX_HEIGHT_TALLIES
    ):
        monitor.is_full = 1
        return 0
    monitor.tally_count += 1
    tally = monitor.tallies[index]
    tally.type, tally.height, tally.round_number = vote_type, height, round_number
    tally.value, tally.value_address, tally.next_tally = value, value_address, height_index.first_tally
    height_index.first_tally = index
    height_index.tally_count += 1
    is_prevote = vote_type == monitor.prevote_type
    signers = height_index.silent_prevoters if is_prevote else height_index.silent_precommitters
    for node in range(monitor.node_count):
        vote = get_vote(monitor, index, node)
        vote.signers, vote.origin, vote.is_cast = signers, UNSEEN, 0
    return index


@compile_function
def _find_tally(monitor: MonitorState, vote_type: int, height: int, round_number: int, value: int) -> int:
    index = int(monitor.heights[height].first_tally)
    while index:
        tally = monitor.tallies[index]
        if tally.value == value and tally.round_number == round_number and tally.type == vote_type:
            break
        index = int(tally.next_tally)
    return index


@compile_function
def _has_vote_header(state: KernelState, monitor: MonitorState, address: int) -> bool:
    vote_type = load_uint8(address + state.type_offset)
    return bool(
        vote_type < 63
        and state.vote_types >> vote_type & 1
        and 0 <= load_int64(address + state.height_offset) < monitor.height_count
    )


@compile_function
def is_single_vote(state: KernelState, monitor: MonitorState, record: StoredRecord) -> bool:
    """Test whether the message in `record` is one vote, and not a message that can contain some."""
    length = record.header >> 32
    if monitor.vote_size and length != monitor.vote_size:
        return False
    is_complete = length >= max(state.header_size, state.value_offset + monitor.value_size)
    return is_complete and _has_vote_header(state, monitor, record.address)


@compile_function
def get_text_size(state: KernelState, monitor: MonitorState, record: StoredRecord) -> int:
    """Return the size of the text after a logged vote's id, or 0 unless that text starts with the id."""
    address, size = (
        record.address + state.value_offset,
        (record.header >> 32) - state.value_offset - _WORD_SIZE,
    )
    if monitor.vote_size or size < _WORD_SIZE or not is_single_vote(state, monitor, record):
        return 0
    return int(size) if load_int64(address) == load_int64(address + _WORD_SIZE) else 0


@compile_function
def _add_vote(
    state: KernelState, monitor: MonitorState, address: int, sender: int, origin: int, has_text: bool
) -> None:
    """Add the vote at `address` to the groups of the current record, if it is correctly signed.

    A client signs its own votes correctly, and Python has verified the injected ones. Any other vote is
    relayed, so it is correct only if it equals one of those.
    """
    signer = load_uint8(address + monitor.signer_offset) if monitor.vote_size else sender
    if signer >= monitor.node_count:
        return
    vote_type, height = load_uint8(address + state.type_offset), load_int64(address + state.height_offset)
    round_number, value_address = load_uint32(address + state.round_offset), address + state.value_offset
    signature = load_int64(address + max(monitor.vote_size - _WORD_SIZE, 0))
    if has_text:
        value = hash_memory(value_address + _WORD_SIZE, int(monitor.heights[height].text_size))
    else:
        value = hash_memory(value_address, monitor.value_size)
    if origin == FORGED or signer == sender:
        tally_index = intern_tally(monitor, vote_type, height, round_number, value_address, value)
        vote = get_vote(monitor, tally_index, signer)
        if vote.origin == UNSEEN or (vote.origin == LISTED and origin == SENT):
            vote.origin, vote.signature = origin, signature
    else:
        tally_index = _find_tally(monitor, vote_type, height, round_number, value)
        vote = get_vote(monitor, tally_index, signer)
    # A node can also list a corrupt vote in its own name, so that signature is not a reference.
    if not tally_index or vote.origin == UNSEEN or (vote.origin != LISTED and vote.signature != signature):
        return
    last = monitor.group_count - 1
    if (
        last >= monitor.first_groups[monitor.indexed_record_count]
        and monitor.group_tallies[last] == tally_index
    ):
        monitor.group_signers[last] |= get_bit(signer)
    elif monitor.group_count < VOTE_CAPACITY:
        monitor.group_tallies[last + 1], monitor.group_signers[last + 1] = tally_index, get_bit(signer)
        monitor.group_count += 1
    else:
        monitor.is_full = 1


@compile_function
def _index_message(state: KernelState, monitor: MonitorState, record: StoredRecord) -> None:
    sender, vote_size = state.nodes[record.node].identity, monitor.vote_size
    if record.input_type == NONE:
        if vote_size:
            start = monitor.injected_address + _WORD_SIZE
            monitor.injected_address = start + load_int64(monitor.injected_address)
            for address in range(start, monitor.injected_address, vote_size):
                if _has_vote_header(state, monitor, address):
                    _add_vote(state, monitor, address, sender, FORGED, False)
    elif is_single_vote(state, monitor, record):
        _add_vote(state, monitor, record.address, sender, SENT, get_text_size(state, monitor, record) > 0)
    elif vote_size and monitor.prevote_type != NONE:
        # A match can overlap a real vote, so no offset is skipped.
        for address in range(record.address, record.address + (record.header >> 32) - vote_size + 1):
            # Any small number before zeros looks like a vote of height 0.
            if _has_vote_header(state, monitor, address) and load_int64(address + state.height_offset):
                _add_vote(state, monitor, address, sender, LISTED, False)
        while load_int64(monitor.implied_address) == monitor.indexed_record_count:
            address = monitor.implied_address + _WORD_SIZE
            monitor.implied_address = address + vote_size
            if _has_vote_header(state, monitor, address):
                _add_vote(state, monitor, address, sender, LISTED, False)


@compile_function
def index_records(state: KernelState, monitor: MonitorState, record_end: int) -> None:
    """Create the groups of the records below `record_end`.

    `monitor.injected_address` has, for each injected message, a byte count and its correctly signed votes.
    `monitor.implied_address` has each implied vote after the index of its record, and then NONE.
    """
    while monitor.indexed_record_count < record_end:
        record = state.records[monitor.indexed_record_count]
        if record.kind == abi.SEND and record.node < state.instance_count:
            _index_message(state, monitor, record)
        monitor.indexed_record_count += 1
        monitor.first_groups[monitor.indexed_record_count] = monitor.group_count
