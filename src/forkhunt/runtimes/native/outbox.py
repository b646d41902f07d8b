"""Collects the records of one step."""

import struct
from array import array
from collections.abc import Callable, Iterable
from typing import Final

from forkhunt.model import abi
from forkhunt.runtimes.native.errors import LimitError
from forkhunt.runtimes.native.events import EventMatcher, EventRecord
from forkhunt.runtimes.native.ext4.operations import VOLUME_FILE

_WRITE_CHUNK_SIZE: Final = abi.PAYLOAD_CAPACITY - 8


class Outbox:
    """Turns one message that was written to every peer back into a broadcast.

    Rules then count a native client's sends as they count a WebAssembly client's. A send is never
    moved across a file operation or a finalization, so crashes cut the same histories.
    """

    def __init__(self) -> None:
        self.peers: frozenset[int] = frozenset()
        # Turns the bytes that connections have buffered into sends.
        self.flush_streams: Callable[[], None] = lambda: None
        # The highest height that this instance has reported.
        self.finalized_height = 0
        # None means that the instance has no EVENT records.
        self.events: EventMatcher | None = None
        # The file of each WRITE and TRUNCATE record so far, in the weak crash model.
        self.changed_files = array("H")
        # Each gets the operation and the path of every file event.
        self.file_listeners: dict[Callable[[str, str], None], None] = {}
        self._records = bytearray()
        self._finalized_size = 0
        self._receivers: dict[bytes, list[int]] = {}
        self._queued_size = 0

    def _append(self, kind: int, argument: int, payload: bytes) -> None:
        self._records += abi.encode_record(kind, argument, payload)
        if len(self._records) > abi.OUTBOX_CAPACITY:
            raise LimitError(f"invalid outbox: one step's output exceeds {abi.OUTBOX_CAPACITY} bytes")

    def send(self, peer: int, message: bytes) -> None:
        """Queue `message` for node `peer`."""
        receivers = self._receivers.get(message)
        if receivers is None:
            self._receivers[message] = [peer]
            self._queued_size += len(message)
        else:
            receivers.append(peer)
        self._queued_size += abi.RECORD_HEADER.size
        if self._queued_size > abi.OUTBOX_CAPACITY:
            self._append_sends()

    def _append_sends(self) -> None:
        for message, receivers in self._receivers.items():
            broadcast_count, remainder = divmod(len(receivers), len(self.peers) or 1)
            if not remainder and sorted(receivers) == sorted([*self.peers] * broadcast_count):
                receivers = [abi.BROADCAST] * broadcast_count
            for receiver in receivers:
                self._append(abi.SEND, receiver, message)
        self._receivers.clear()
        self._queued_size = 0

    def flush_sends(self) -> None:
        """Append the records of all that the instance has sent so far."""
        self.flush_streams()
        if self._receivers:
            self._append_sends()

    def add_record(self, kind: int, argument: int = 0, payload: bytes = b"") -> None:
        """Append a record after the queued sends."""
        if kind != abi.STATE:
            self.flush_sends()
        self._append(kind, argument, payload)
        if kind in (abi.WRITE, abi.TRUNCATE) and argument != VOLUME_FILE:
            self.changed_files.append(argument)
        elif kind == abi.FINALIZE:
            self.finalized_height = max(self.finalized_height, int.from_bytes(payload[:8], "little"))
            self._finalized_size = len(self._records)

    def add_events(self, events: Iterable[EventRecord]) -> None:
        """Append EVENT records. They flush no send, so the other records stay as they are."""
        for argument, payload in events:
            self._append(abi.EVENT, argument, payload)

    def add_file_event(self, operation: str, path: str) -> None:
        """Append the EVENT records for `operation` on `path`, after the operation's own records."""
        if self.events is not None:
            self.add_events(self.events.match_file_operation(operation, path))
        for listener in self.file_listeners:
            listener(operation, path)

    def write_file(self, number: int, offset: int, data: bytes) -> None:
        """Append the WRITE records for `data`."""
        for start in range(0, len(data), _WRITE_CHUNK_SIZE):
            chunk = data[start : start + _WRITE_CHUNK_SIZE]
            self.add_record(abi.WRITE, number, struct.pack("<Q", offset + start) + chunk)

    def sync_file(self, number: int, overlap_count: int) -> None:
        """Append a SYNC record that does not cover the last `overlap_count` records of file `number`."""
        payload = abi.SYNC_OVERLAP_PREFIX + overlap_count.to_bytes(8, "little") if overlap_count else b""
        self.add_record(abi.SYNC, number, payload)

    def get_finalized_prefix(self) -> bytes:
        """Return the records up to the last FINALIZE record."""
        return bytes(self._records[: self._finalized_size])

    def take(self) -> bytes:
        """Return and clear the records."""
        self.flush_sends()
        records = bytes(self._records)
        self._records.clear()
        self._finalized_size = 0
        return records
