"""Byte streams: pipes, the standard output, and the base of stream sockets."""

import errno
import os
from collections.abc import Callable
from select import POLLERR, POLLHUP, POLLIN, POLLOUT, POLLRDHUP
from typing import Final

from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.descriptions import FileDescription

_PIPE_CAPACITY: Final = 1 << 16
# Writes up to this size are never split.
_ATOMIC_WRITE_SIZE: Final = 4096

Sink = Callable[[bytes], None]


class Stream(FileDescription):
    """Writes go to `peer`, a stream of the same process, or to `sink`, which never blocks."""

    __slots__ = ("is_input_closed", "is_output_closed", "peer", "sink", "unread")

    def __init__(self, flags: int, sink: Sink | None = None) -> None:
        super().__init__(flags)
        self.sink = sink
        self.peer: Stream | None = None
        self.unread = bytearray()
        self.is_input_closed = False
        self.is_output_closed = False

    def receive(self, data: bytes) -> None:
        """Make `data` readable."""
        self.unread += data
        self.notify()

    def get_events(self) -> int:
        events = POLLIN if self.unread else 0
        if self.is_input_closed:
            events |= POLLIN | POLLRDHUP | (POLLHUP if self.is_output_closed else 0)
        if self.peer is None or self.is_output_closed or self._get_free_size(self.peer) >= _ATOMIC_WRITE_SIZE:
            events |= POLLOUT
        return events

    @staticmethod
    def _get_free_size(peer: "Stream") -> int:
        return _PIPE_CAPACITY - len(peer.unread)

    def get_unread_size(self) -> int:
        return len(self.unread)

    def peek(self, size: int) -> bytes | None:
        """Return what `read` would, without consuming it."""
        return bytes(self.unread[:size]) if self.unread or self.is_input_closed else None

    def read(self, size: int) -> bytes | None:
        data = self.peek(size)
        if data:
            was_full = self._get_free_size(self) < _ATOMIC_WRITE_SIZE
            del self.unread[:size]
            self.update_slot()
            if was_full and self.peer is not None:
                self.peer.notify()
        return data

    def write(self, data: bytes) -> int | None:
        if self.is_output_closed:
            raise SystemCallError(errno.EPIPE)
        if self.sink is not None:
            self.sink(data)
            return len(data)
        if self.peer is None:
            raise SystemCallError(errno.ENOTCONN)
        free_size = self._get_free_size(self.peer)
        if free_size < min(len(data), _ATOMIC_WRITE_SIZE):
            return None
        self.peer.receive(data[:free_size])
        return min(len(data), free_size)

    def is_writable(self) -> bool:
        """Test whether `sink` has room for the writes that the stub answers."""
        return True

    def update_slot(self) -> None:
        # A transfer between two local streams can wake a thread, which the stub cannot do.
        if self.slot is not None and self.sink is not None:
            may_read = self.flags & os.O_NONBLOCK and not self.is_input_closed
            self.slot.update(
                self.unread if may_read else None, not self.is_output_closed and self.is_writable()
            )

    def shut_down(self, closes_input: bool, closes_output: bool) -> None:
        """Close one direction or both."""
        self.is_input_closed |= closes_input
        self.is_output_closed |= closes_output
        self.notify()
        if self.peer is not None:
            self.peer.is_input_closed |= closes_output
            self.peer.is_output_closed |= closes_input
            self.peer.notify()

    def close(self) -> None:
        self.shut_down(closes_input=True, closes_output=True)


class PipeEnd(Stream):
    """A stream that works in the one direction that its access mode gives."""

    def get_events(self) -> int:
        if self.flags & os.O_WRONLY:
            return super().get_events() & POLLOUT | (POLLERR if self.is_output_closed else 0)
        return (POLLIN if self.unread else 0) | (POLLHUP if self.is_input_closed else 0)


def connect_streams(first: Stream, second: Stream) -> None:
    """Make each stream's writes readable from the other."""
    first.peer, second.peer = second, first
