"""Reads the protobuf fields of a message, in compiled code (spec/raft-adapter.md)."""

from collections.abc import Iterator
from typing import Final

from forkhunt.runtimes.compilation import compile_entry, compile_function
from forkhunt.runtimes.pointers import load_uint8
from forkhunt.simulator.memory import get_address
from forkhunt.simulator.state import HEIGHT_CAPACITY, NONE, StoredRecord

# The `MessageType` codes that go.etcd.io/raft and the `raft` crate share.
APPEND, APPEND_RESPONSE, VOTE, VOTE_RESPONSE, SNAPSHOT = range(3, 8)
# The checksum, type, height and round come before the protobuf `Message`.
ENVELOPE_SIZE: Final = 17
RECEIVER_FIELD: Final = 2
TERM_FIELD, LOG_TERM_FIELD, INDEX_FIELD, ENTRIES_FIELD, COMMIT_FIELD = range(4, 9)
SNAPSHOT_FIELD, REJECT_FIELD, REJECT_HINT_FIELD = range(9, 12)
# No node can report a higher index.
MAX_INDEX: Final = HEIGHT_CAPACITY

_METADATA_FIELD: Final = 2
_METADATA_INDEX_FIELD: Final = 2
_VARINT, _LENGTH_DELIMITED = 0, 2


@compile_function
def _read_varint(address: int, end: int) -> tuple[int, int]:
    """Return a number below 2**63 and the address after it, or NONE and `end`."""
    value = 0
    for index in range(min(end - address, 9)):
        byte = load_uint8(address + index)
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, address + index + 1
    return NONE, end


@compile_entry()
def read_field(address: int, end: int) -> tuple[int, int, int]:
    """Return a field's number (NONE if it is malformed), its value or length, and the address after it."""
    tag, address = _read_varint(address, end)
    value, address = _read_varint(address, end)
    if value != NONE and tag & 7 == _VARINT:
        return tag >> 3, value, address
    if value != NONE and tag & 7 == _LENGTH_DELIMITED and value <= end - address:
        return tag >> 3, value, address + value
    return NONE, 0, end


def iterate_fields(data: bytes) -> Iterator[tuple[int, int, int]]:
    """Yield the number of each top-level field of `data`, its value or length, and the offset after it."""
    start = address = get_address(data)
    while address < start + len(data):
        number, value, address = read_field(address, start + len(data))
        yield number, value, address - start


@compile_function
def _find_field(address: int, end: int, expected_number: int) -> tuple[int, int]:
    while address < end:
        number, value, address = read_field(address, end)
        if number == expected_number:
            return value, address
    return 0, end


@compile_function
def read_number(record: StoredRecord, field_number: int) -> int:
    """Return a scalar field of the message in `record`. An absent one is 0."""
    return _find_field(record.address + ENVELOPE_SIZE, record.address + (record.header >> 32), field_number)[
        0
    ]


@compile_function
def read_snapshot_index(record: StoredRecord) -> int:
    """Return the index of the snapshot in the message of `record`, or 0."""
    start, end = record.address + ENVELOPE_SIZE, record.address + (record.header >> 32)
    for field_number in (SNAPSHOT_FIELD, _METADATA_FIELD):
        length, end = _find_field(start, end, field_number)
        start = max(start, end - length)
    return _find_field(start, end, _METADATA_INDEX_FIELD)[0]
