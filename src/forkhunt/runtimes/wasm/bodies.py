"""Rewrite the function bodies of a validated module. Compiled, as it visits every instruction."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from forkhunt.model.errors import InputError
from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.decoder import read_unsigned, skip_instruction, skip_integer
from forkhunt.runtimes.wasm.jumps import DISPATCH_SIZE, resolve_jump, track_blocks

_MEMORY_INIT: Final = 8
_DATA_DROP: Final = 9
_MEMORY_COPY: Final = 10
_MEMORY_FILL: Final = 11
# table.init, elem.drop, table.copy, table.grow and table.fill
_TABLE_WRITES: Final = (12, 13, 14, 15, 17)
_CALLS: Final = (code.CALL, code.CALL_INDIRECT)
_TAIL_CALLS: Final = (code.RETURN_CALL, code.RETURN_CALL_INDIRECT)
_BRANCH_POINTS: Final = (code.IF, code.ELSE, code.END, code.BR_IF)
# `(ref null func)` validates as another encoding of `funcref`, but all readers expect one byte for a type.
REF_NULL_TYPE: Final = 0x63
LONG_TYPE_MESSAGE: Final = "it encodes a reference type in the long form (0x63), which is not supported"
_LONG_TYPE_FOUND: Final = -2
# Every integer that is written takes five bytes, so that a size can be filled in afterwards.
_INTEGER_SIZE: Final = 5

# Indexes of counters.
_OUTPUT_LENGTH: Final = 0
_INSERTION_INDEX: Final = 1
_INSTRUCTION_COUNT: Final = 2


class TableWriteError(Exception):
    """A body modifies a table. Its argument is the index of the body."""


class _Output(NamedTuple):
    """Bytes past the end of `data` are only counted, so a pass with empty `data` measures the output."""

    data: NDArray[np.uint8]
    counters: NDArray[np.int64]
    operands: NDArray[np.int64]
    dispatch: NDArray[np.int64]
    # Rows of an offset in the input, and a range of `inserted_code`. The last row is a sentinel.
    insertions: NDArray[np.int64]
    inserted_code: bytes
    # Rows of an instruction's offset in the output and in the input. It can be empty.
    offset_map: NDArray[np.int64]


@compile_function
def _store_integer(output: _Output, offset: int, value: int) -> None:
    if offset + _INTEGER_SIZE <= len(output.data):
        for index in range(_INTEGER_SIZE):
            output.data[offset + index] = (value >> 7 * index) & 0x7F | 0x80 * (index < _INTEGER_SIZE - 1)


@compile_function
def _write_integer(output: _Output, value: int) -> None:
    _store_integer(output, output.counters[_OUTPUT_LENGTH], value)
    output.counters[_OUTPUT_LENGTH] += _INTEGER_SIZE


@compile_function
def _write_byte(output: _Output, value: int) -> None:
    offset = output.counters[_OUTPUT_LENGTH]
    if offset < len(output.data):
        output.data[offset] = value
    output.counters[_OUTPUT_LENGTH] = offset + 1


@compile_function
def _write_range(output: _Output, section: bytes, start: int, end: int) -> None:
    for offset in range(start, end):
        _write_byte(output, section[offset])


@compile_function
def _write_template(output: _Output, template: int) -> None:
    for index in range(code.PART_STARTS[template], code.PART_STARTS[template + 1]):
        part = code.PARTS[index]
        if part < code.HOLE:
            _write_byte(output, part)
        else:
            _write_integer(output, output.operands[part - code.HOLE])


@compile_function
def _start_instruction(output: _Output, offset: int) -> None:
    """Map the instruction at `offset`, and write what is inserted before it."""
    row = output.counters[_INSTRUCTION_COUNT]
    if row < len(output.offset_map):
        output.offset_map[row, 0], output.offset_map[row, 1] = output.counters[_OUTPUT_LENGTH], offset
    output.counters[_INSTRUCTION_COUNT] += 1
    while output.insertions[output.counters[_INSERTION_INDEX], 0] == offset:
        row = output.counters[_INSERTION_INDEX]
        _write_range(output, output.inserted_code, output.insertions[row, 1], output.insertions[row, 2])
        output.counters[_INSERTION_INDEX] += 1


@compile_function
def _has_call(section: bytes, offset: int, end: int) -> bool:
    while offset < end:
        if section[offset] in _CALLS or section[offset] in _TAIL_CALLS:
            return True
        offset = skip_instruction(section, offset)
    return False


@compile_function
def _has_long_type(section: bytes, offset: int) -> bool:
    if section[offset] == code.TYPED_SELECT:
        return section[skip_integer(section, offset + 1)] == REF_NULL_TYPE
    return code.BLOCK <= section[offset] <= code.IF and section[offset + 1] == REF_NULL_TYPE


@compile_function
def _write_prologue(output: _Output, section: bytes, start: int, end: int, parameter_count: int) -> int:
    """Write the locals and the stack check, and return the offset of the first instruction."""
    group_count, groups_start = read_unsigned(section, start)
    local_count = parameter_count
    offset = groups_start
    for _ in range(group_count):
        group_size, offset = read_unsigned(section, offset)
        local_count += group_size
        offset += 1
    has_insertions = output.insertions[output.counters[_INSERTION_INDEX], 0] < end
    _write_integer(output, group_count + (3 if has_insertions else 1))
    _write_range(output, section, groups_start, offset)
    _write_template(output, code.DECLARE_LOCALS)
    if has_insertions:
        _write_template(output, code.DECLARE_SCRATCH_LOCALS)
    for index in range(code.ADDED_LOCAL_COUNT):
        output.operands[code.STACK_LOCAL + index] = local_count + index
    # The last term stands for spilled temporaries, whose number depends on the host's code generator.
    output.operands[code.FRAME_SIZE] = 64 + 8 * local_count + min((end - start) // 8, 4096)
    if _has_call(section, offset, end):
        _write_template(output, code.ENTER_FRAME)
    return offset


@compile_function
def _write_instruction(output: _Output, section: bytes, start: int, end: int) -> bool:
    """Write one instruction or its replacement. Return False if it modifies a table."""
    opcode = section[start]
    subcode = read_unsigned(section, start + 1)[0] if opcode == code.MISC_PREFIX else -1
    if opcode == code.MEMORY_SIZE:
        _write_template(output, code.GET_PAGE_COUNT)
    elif opcode == code.MEMORY_GROW:
        _write_template(output, code.GROW_MEMORY)
    elif subcode != _DATA_DROP:  # A dropped segment would stay dropped in the slot's next instance.
        if opcode in _CALLS:
            _write_template(output, code.BEFORE_CALL)
        elif opcode in _TAIL_CALLS:
            _write_template(output, code.BEFORE_TAIL_CALL)
        elif subcode in (_MEMORY_INIT, _MEMORY_COPY, _MEMORY_FILL):
            _write_template(output, code.CHECK_TARGET)
            if subcode == _MEMORY_COPY:
                _write_template(output, code.CHECK_SOURCE)
        _write_range(output, section, start, end)
    return opcode != code.TABLE_SET and subcode not in _TABLE_WRITES


_BYTES, _VECTOR, _MATRIX = numba.typeof(b""), numba.int64[::1], numba.int64[:, ::1]
_OUTPUT = numba.types.NamedTuple([numba.uint8[::1], *[_VECTOR] * 3, _MATRIX, _BYTES, _MATRIX], _Output)


@compile_entry(_OUTPUT, _BYTES, _VECTOR, numba.boolean[::1])
def _write_bodies(
    output: _Output,
    section: bytes,
    parameter_counts: NDArray[np.int64],
    is_client_code: NDArray[np.bool_],
) -> int:
    """Write the code section. Return -1, _LONG_TYPE_FOUND or the index of a body that modifies a table."""
    end = skip_integer(section, 0)
    _write_range(output, section, 0, end)
    for body_index in range(len(parameter_counts)):
        size, offset = read_unsigned(section, end)
        end = offset + size
        size_offset = output.counters[_OUTPUT_LENGTH]
        _write_integer(output, 0)
        first_row = output.counters[_INSTRUCTION_COUNT]
        offset = _write_prologue(output, section, offset, end, parameter_counts[body_index])
        starts_block = True
        jump_offset, jump_label = 0, 0
        while offset < end:
            opcode = section[offset]
            if _has_long_type(section, offset):
                return _LONG_TYPE_FOUND
            _start_instruction(output, offset)
            if starts_block and is_client_code[body_index] and opcode != code.END:
                _write_template(output, code.CHARGE_BLOCK)
            next_offset = skip_instruction(section, offset)
            if offset == jump_offset:
                _write_byte(output, code.BR)
                _write_integer(output, jump_label)
            elif not _write_instruction(output, section, offset, next_offset):
                return body_index
            if offset > jump_offset:
                jump_offset, jump_label = resolve_jump(output.dispatch, section, offset)
            track_blocks(output.dispatch, section, offset)
            starts_block = opcode in _BRANCH_POINTS
            offset = next_offset
        if first_row < len(output.offset_map):  # The prologue counts as a part of the first instruction.
            output.offset_map[first_row, 0] = size_offset
        _store_integer(output, size_offset, output.counters[_OUTPUT_LENGTH] - size_offset - _INTEGER_SIZE)
    return -1


def rewrite_bodies(
    section: bytes,
    parameter_counts: list[int],
    is_client_code: list[bool],
    module_operands: dict[int, int],
    insertions: Sequence[tuple[int, bytes]],
    *,
    maps_offsets: bool,
) -> tuple[bytes, NDArray[np.int64]]:
    """Return the rewritten code `section`, and the offset map if `maps_offsets`.

    The lists have one entry for each body. `insertions` holds code to write before the instructions at the
    given offsets, in the order of the offsets.
    """
    operands = np.array([module_operands.get(index, 0) for index in range(code.OPERAND_COUNT)], np.int64)
    arrays = np.array(parameter_counts, np.int64), np.array(is_client_code, np.bool_)
    dispatch = np.zeros(DISPATCH_SIZE, np.int64)
    rows = np.array([(offset, 0, len(text)) for offset, text in [*insertions, (len(section), b"")]], np.int64)
    rows[:, 2] = np.cumsum(rows[:, 2])
    rows[1:, 1] = rows[:-1, 2]
    inserted_code = b"".join(text for _, text in insertions)
    length = instruction_count = 0
    for _ in ("measure", "write"):
        data, counters = np.empty(length, np.uint8), np.zeros(3, np.int64)
        offset_map = np.empty((instruction_count * maps_offsets, 2), np.int64)
        output = _Output(data, counters, operands, dispatch, rows, inserted_code, offset_map)
        if (body_index := _write_bodies(output, section, *arrays)) >= 0:
            raise TableWriteError(body_index)
        if body_index == _LONG_TYPE_FOUND:
            raise InputError(LONG_TYPE_MESSAGE)
        length, instruction_count = counters[_OUTPUT_LENGTH], counters[_INSTRUCTION_COUNT]
    return data.tobytes(), offset_map
