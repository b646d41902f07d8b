"""Constants of the client ABI (spec/abi.md)."""

import struct
from typing import Final

INBOX_CAPACITY: Final = 1 << 17
OUTBOX_CAPACITY: Final = 1 << 25
PAYLOAD_CAPACITY: Final = 1 << 16
FILE_CAPACITY: Final = 1 << 28
TIMER_COUNT: Final = 16
BROADCAST: Final = 0xFFFF

FILE: Final = 1
START: Final = 2
MESSAGE: Final = 3
TIMER: Final = 4
SUBMIT: Final = 5

SEND: Final = 16
SET_TIMER: Final = 17
CANCEL_TIMER: Final = 18
WRITE: Final = 19
TRUNCATE: Final = 20
SYNC: Final = 21
# Only the native runtime gives a SYNC this payload, followed by a u64: how many of the file's last operations
# other threads made during the sync. They stay unsynced.
SYNC_OVERLAP_PREFIX: Final = b"overlap:"
FINALIZE: Final = 22
STATE: Final = 23
# Only the native runtime writes it (model/events.py).
EVENT: Final = 24

RECORD_HEADER: Final = struct.Struct("<HHI")
# A FINALIZE payload starts with its height, value length and weight count.
FINALIZE_HEADER: Final = struct.Struct("<QII")
VALUE_OFFSET: Final = FINALIZE_HEADER.size
STATE_PAYLOAD: Final = struct.Struct("<QII")


def encode_record(kind: int, argument: int, payload: bytes = b"") -> bytes:
    """Return one padded record."""
    return RECORD_HEADER.pack(kind, argument, len(payload)) + payload + bytes(-len(payload) % 8)


def decode_records(data: bytes) -> list[tuple[int, int, bytes]]:
    """Return the (kind, argument, payload) of each record in well-formed `data`."""
    records = []
    offset = 0
    while offset < len(data):
        kind, argument, length = RECORD_HEADER.unpack_from(data, offset)
        offset += RECORD_HEADER.size
        records.append((kind, argument, data[offset : offset + length]))
        offset += length + -length % 8
    return records
