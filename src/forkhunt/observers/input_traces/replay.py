"""Replays a trace on a build in compiled code, and digests the outputs of each step."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from forkhunt.model import abi
from forkhunt.observers.input_traces.recording import LENGTH, MONOTONIC_NS, OFFSET, WALL_NS, InputTrace
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import (
    call_function,
    copy_memory,
    load_int64,
    load_uint8,
    load_uint32,
    multiply_wrapping,
    shift_right_unsigned,
)
from forkhunt.runtimes.wasm.runtime import WasmInstance, WasmRuntime
from forkhunt.simulator.hashing import hash_memory, mix
from forkhunt.simulator.outputs import get_record_size

FILE_CHANNEL_COUNT: Final = 8
# The columns of `Digests`. Each of the first four covers more than the one before: finalized values, also
# messages, also the selected timers and STATE, and also the selected files. HEIGHT is the highest height that
# the instance has finalized or reported to be past. FILE_ORDER covers the order of file operations and
# messages, and each of FILE_COLUMNS the writes to one file.
FINALIZED, PUBLISHED, OBSERVED, COMPLETE, HEIGHT, FILE_ORDER, _FIRST_FILE = range(7)
COLUMN_COUNT: Final = _FIRST_FILE + FILE_CHANNEL_COUNT
FILE_COLUMNS: Final = range(_FIRST_FILE, COLUMN_COUNT)
# One row for each step. Those of a failed step and all later ones are FAILED.
Digests = NDArray[np.int64]
FAILED: Final = -1

# Channels are the outputs that correct builds may differ in. A selection of them is a mask with a bit for
# each timer, each of the first files, the order of operations on the selected files, and STATE reports.
FIRST_FILE_CHANNEL: Final = abi.TIMER_COUNT
FILE_ORDER_CHANNEL: Final = FIRST_FILE_CHANNEL + FILE_CHANNEL_COUNT
STATE_CHANNEL: Final = FILE_ORDER_CHANNEL + 1
CHANNEL_COUNT: Final = STATE_CHANNEL + 1

_NO_DIGESTS: Final[Digests] = np.empty((0, COLUMN_COUNT), np.int64)


@compile_function
def _hash_operation(header: int, address: int) -> int:
    """Hash a file operation. The sum over writes does not depend on how the bytes are divided among them."""
    kind, file, length = header & 0xFFFF, header >> 16 & 0xFFFF, header >> 32
    if kind == abi.SYNC or length < 8:
        return 0
    position = load_int64(address) & 0xFFFFFFFF
    if kind == abi.TRUNCATE:
        return shift_right_unsigned(mix(file + 1, position), 24)
    total = 0
    for offset in range(length - 8):
        word = (position + offset) << 16 | file << 8 | load_uint8(address + 8 + offset)
        product = multiply_wrapping(word, 0x2545F4914F6CDD1D)
        total += shift_right_unsigned(
            multiply_wrapping(product ^ shift_right_unsigned(product, 29), word), 32
        )
    return total


@compile_function
def _digest_outbox(address: int, end: int, channels: int, row: NDArray[np.int64], state: int) -> int:
    """Fill `row`. Return the digest of the last STATE, which was `state` before, or FAILED."""
    finalized = sent = written = order = timers = previous = 0
    has_file_operation = False
    for column in range(_FIRST_FILE, COLUMN_COUNT):
        row[column] = 0
    while address < end:
        header = load_int64(address) if address + 8 <= end else FAILED
        kind, argument, length = header & 0xFFFF, header >> 16 & 0xFFFF, header >> 32
        if header < 0 or address + 8 + length > end:
            return FAILED
        payload = address + 8
        is_ordered = False
        if kind == abi.SEND:
            sent += shift_right_unsigned(mix(argument, hash_memory(payload, length)), 24)
            is_ordered = True
        elif kind == abi.FINALIZE and length >= abi.VALUE_OFFSET:
            value_length = min(load_uint32(payload + 8), length - abi.VALUE_OFFSET)
            value = hash_memory(payload + abi.VALUE_OFFSET, value_length)
            finalized += shift_right_unsigned(mix(load_int64(payload), value), 24)
            row[HEIGHT] = max(row[HEIGHT], load_int64(payload))
        elif kind == abi.STATE and length >= 8:
            row[HEIGHT] = max(row[HEIGHT], load_int64(payload) - 1)
            state = shift_right_unsigned(hash_memory(payload, length), 24) * (channels >> STATE_CHANNEL & 1)
        elif kind == abi.SET_TIMER and argument < abi.TIMER_COUNT:
            timers |= channels & 1 << argument
        elif kind == abi.CANCEL_TIMER and argument < abi.TIMER_COUNT:
            timers &= ~(1 << argument)
        elif abi.WRITE <= kind <= abi.SYNC and argument < FILE_CHANNEL_COUNT:
            is_ordered = channels >> FIRST_FILE_CHANNEL + argument & 1 != 0
            if is_ordered:
                digest = _hash_operation(header, payload)
                row[_FIRST_FILE + argument] += digest
                written, has_file_operation = written + digest, True
        if is_ordered and header & 0xFFFFFFFF != previous and channels >> FILE_ORDER_CHANNEL & 1:
            previous = header & 0xFFFFFFFF
            order = shift_right_unsigned(mix(order, previous), 24)
        address += get_record_size(header)
    row[FINALIZED], row[PUBLISHED] = finalized, finalized + sent
    row[OBSERVED], row[FILE_ORDER] = row[PUBLISHED] + state + timers, order * has_file_operation
    row[COMPLETE] = row[OBSERVED] + row[FILE_ORDER] + written
    return state


@compile_function
def _replay_steps(
    context: int,
    inbox_address: int,
    step_address: int,
    data_address: int,
    steps: NDArray[np.int64],
    channels: int,
    digests: Digests,
    first_step: int,
    carried: NDArray[np.int64],
    allowed: Digests,
    also_allowed: Digests,
    column: int,
) -> int:
    """Return the index of the first step that fails, or whose digest in `column` neither table has.

    `carried` holds the address of the last outbox, and the digest of the last STATE.
    """
    for index in range(first_step, len(steps)):
        step, row = steps[index], digests[index]
        copy_memory(inbox_address, data_address + step[OFFSET], step[LENGTH])
        length = call_function(
            step_address, context, step[LENGTH], step[MONOTONIC_NS], step[WALL_NS], carried.ctypes.data
        )
        if length < 0:
            return index
        row[HEIGHT] = digests[index - 1, HEIGHT] if index else 0
        carried[1] = _digest_outbox(carried[0], carried[0] + length, channels, row, carried[1])
        if carried[1] == FAILED:
            return index
        is_checked = index < len(allowed)
        if (
            is_checked
            and row[column] != allowed[index, column]
            and row[column] != also_allowed[index, column]
        ):
            return index
    return len(steps)


class TraceReplayer:
    """One instance that replays `trace`. Close it after use."""

    def __init__(self, runtime: WasmRuntime, trace: InputTrace, channels: int) -> None:
        """Every build gets the seed of `trace`, because a client can draw its blocks or timeouts from it."""
        self.instance: WasmInstance = runtime.start(trace.seed)
        self._trace, self._channels, self._carried = trace, channels, np.zeros(2, np.int64)
        self.digests: Digests = np.empty((len(trace.steps), COLUMN_COUNT), np.int64)
        self._position = 0

    def advance(
        self,
        end: int,
        allowed: Digests = _NO_DIGESTS,
        also_allowed: Digests = _NO_DIGESTS,
        column: int = COMPLETE,
    ) -> bool:
        """Replay up to step `end`. Return False once a step fails or has a digest that is not allowed."""
        if self._position == FAILED:
            return False
        instance, trace = self.instance, self._trace
        addresses = instance.context, instance.inbox_address, instance.step_address, trace.data.ctypes.data
        state = self.digests, self._position, self._carried
        stop = _replay_steps(
            *addresses, trace.steps[:end], self._channels, *state, allowed, also_allowed, column
        )
        self._position = FAILED if stop < end else end
        if stop < end:
            self.digests[stop:] = FAILED
        return stop == end

    def close(self) -> None:
        """Release the instance."""
        self.instance.discard()
