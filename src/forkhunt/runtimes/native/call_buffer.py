"""The supervisor's side of the reads and writes that the stub answers without a context switch.

A slot is a copy of a descriptor's state. The stub logs what it consumed and wrote, and the
supervisor replays that log before it looks at anything else.
"""

from typing import Final

from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import (
    SLOT_HEADER,
    SLOT_SIZE,
    SLOTS_OFFSET,
)

_HEADER_SIZE: Final = SLOT_HEADER.size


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
