"""Encodes a record as an entry of the log, with the records that it depends on."""

from typing import Final, Literal

import msgspec
import zstandard

from forkhunt.cluster.check_records import CheckFinished
from forkhunt.cluster.records import CampaignStarted, LogPruned, LogRecord, Payload
from forkhunt.cluster.streams import Entry, Lengths
from forkhunt.files.migrations import decode_stored
from forkhunt.model.errors import UnavailableError

RECORD_VERSION: Final = 1
# A larger entry holds scenarios, and is stored as a Zstandard frame.
MAX_PLAIN_ENTRY_SIZE: Final = 2048


class Envelope(msgspec.Struct, array_like=True):
    """`dependencies` holds the streams that the writer has read further since its previous entry."""

    version: Literal[1]
    dependencies: Lengths
    record: LogRecord


PRUNED_RECORD: Final = Payload(b"")
_PRUNED_SUFFIX: Final = msgspec.msgpack.encode(PRUNED_RECORD)
_decoder: Final = msgspec.msgpack.Decoder(Envelope)


def encode_entry(record: LogRecord, dependencies: Lengths) -> bytes:
    """Return the data of a log entry. Raises `ValidationError` for one that no reader could decode."""
    data = msgspec.msgpack.encode(Envelope(RECORD_VERSION, dependencies, record))
    _decoder.decode(data)
    # Storage nodes find the builds that they need by searching the entries for these records' tags.
    is_plain = len(data) <= MAX_PLAIN_ENTRY_SIZE or isinstance(
        record, CampaignStarted | CheckFinished | LogPruned
    )
    return data if is_plain else zstandard.compress(data, 1)


def encode_pruned_entry(dependencies: Lengths) -> bytes:
    """Return the data that replaces a freed entry. Later entries of its stream rely on `dependencies`."""
    return encode_entry(PRUNED_RECORD, dependencies) if dependencies else b""


def is_pruned_entry(entry: Entry) -> bool:
    """Test whether `entry` is a result of `encode_pruned_entry`, or a tombstone."""
    return not entry.data or entry.data.endswith(_PRUNED_SUFFIX)


def get_payload_data(record: LogRecord) -> bytes:
    """Return the MessagePack data that a reference to the position of `record` means, or nothing."""
    return record.data if isinstance(record, Payload) else b""


def decode_entry(entry: Entry) -> Envelope:
    """Return the content of `entry`. An unknown record is never skipped: it could forbid `clean`."""
    if not entry.data:
        return Envelope(RECORD_VERSION, {}, PRUNED_RECORD)
    try:
        is_compressed = entry.data.startswith(zstandard.FRAME_HEADER)
        data = zstandard.decompress(entry.data) if is_compressed else entry.data
        return decode_stored(data, Envelope)
    except (msgspec.DecodeError, zstandard.ZstdError) as error:
        raise UnavailableError(
            f"entry {entry.index} of stream {entry.stream} needs a later release of forkhunt: {error}"
        ) from None
