"""The supervisor's side of the reads and writes that the stub answers without a context switch.

A slot is a copy of a descriptor's state. The stub logs what it consumed and wrote, and the
supervisor replays that log before it looks at anything else.
"""

from collections.abc import Iterator
from typing import Final

from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import (
    LOG_CAPACITY,
    LOG_HEADER,
    LOG_LENGTH,
    LOG_OFFSET,
    SLOT_HEADER,
    SLOT_SIZE,
    SLOTS_OFFSET,
)

_HEADER_SIZE: Final = SLOT_HEADER.size
CORRUPTION_MESSAGE: Final = "overwrote the memory that it shares with the supervisor"


class Slot:
    """What the stub may do with one descriptor, whose number is below `SLOT_COUNT`."""

    __slots__ = ("_offset", "_shared", "number")

    def __init__(self, sandbox: Sandbox, number: int) -> None:
        self.number = number
        self._shared = sandbox.shared
        self._offset = SLOTS_OFFSET + number * SLOT_SIZE

    def update(self, unread: bytearray | None, may_write: bool) -> None:
        """Let the stub serve `unread` and then EAGAIN. With None, reads reach the supervisor."""
        if unread is None or (end := _HEADER_SIZE + len(unread)) > SLOT_SIZE:
            SLOT_HEADER.pack_into(self._shared, self._offset, False, may_write, 0, 0)
        else:
            content = SLOT_HEADER.pack(True, may_write, _HEADER_SIZE, end) + unread
            self._shared[self._offset : self._offset + end] = content


def drain_log(sandbox: Sandbox) -> Iterator[tuple[int, int, bytes]]:
    """Yield (descriptor, 0, data) for each logged write, and (descriptor, length, b"") for each read."""
    log = sandbox.shared[LOG_OFFSET : LOG_OFFSET + min(sandbox.words[LOG_LENGTH], LOG_CAPACITY)]
    sandbox.words[LOG_LENGTH] = 0
    offset = 0
    last_offset = len(log) - LOG_HEADER.size
    while offset <= last_offset:
        number, length = LOG_HEADER.unpack_from(log, offset)
        offset += 8
        if length > 0:
            yield number, 0, log[offset : offset + length]
            offset += length
        else:
            yield number, -length, b""
    if offset != len(log):
        raise ClientError(CORRUPTION_MESSAGE)
