"""The supervisor's side of the reads and writes that the stub answers without a context switch.

A slot is a copy of a descriptor's state. The stub logs what it consumed and wrote, and the
supervisor replays that log before it looks at anything else.
"""

from mmap import mmap
from typing import Final

from msgspec import Struct

from forkhunt.runtimes.native.stub import SLOT_HEADER, SLOT_SIZE, SLOTS_OFFSET

_HEADER_SIZE: Final = SLOT_HEADER.size
_pack_header: Final = SLOT_HEADER.pack


class DescriptorSlot(Struct, gc=False):
    """What the stub may do with descriptor `number`, which is below `SLOT_COUNT`."""

    shared: mmap
    number: int
    # How much of the slot may be used.
    size: int

    def update(self, unread: bytearray | None, may_write: bool) -> None:
        """Let the stub serve `unread` and then EAGAIN. With None, reads reach the supervisor."""
        offset = SLOTS_OFFSET + self.number * SLOT_SIZE
        if unread is None or (end := _HEADER_SIZE + len(unread)) > self.size:
            self.shared[offset : offset + _HEADER_SIZE] = _pack_header(False, may_write, 0, 0)
        else:
            self.shared[offset : offset + end] = _pack_header(True, may_write, _HEADER_SIZE, end) + unread
