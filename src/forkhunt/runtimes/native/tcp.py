"""One end of a TCP connection: a reliable, ordered stream over segments that the kernel can lose."""

import errno
import typing
from collections import deque
from typing import Final

from forkhunt.model.abi import PAYLOAD_CAPACITY
from forkhunt.model.revision import Revision
from forkhunt.model.segment import DATA_OFFSET, FIN, PROBE, RST, SEGMENT_HEADER, SYN
from forkhunt.runtimes.native.linux.sockets import (
    BUFFER_SIZE,
    KEEPALIVE,
    KEEPALIVE_COUNT,
    KEEPALIVE_IDLE,
    KEEPALIVE_INTERVAL,
    Link,
    Socket,
)
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS, SECOND_NS

MAX_DATA_SIZE: Final = PAYLOAD_CAPACITY - DATA_OFFSET
# As in Linux. The margin covers a delayed acknowledgment.
_INITIAL_TIMEOUT_NS: Final = SECOND_NS
_TIMEOUT_MARGIN_NS: Final = 200 * MILLISECOND_NS
# Linux backs off to two minutes, which would turn each partition into a stall.
_MAX_TIMEOUT_NS: Final = 3 * SECOND_NS
# A reader announces free space in steps of this size.
_WINDOW_UPDATE_SIZE: Final = BUFFER_SIZE // 4


class Stack(typing.Protocol):
    """What a connection needs from its host."""

    revision: Revision

    def get_time(self) -> int:
        """Return the monotonic clock in nanoseconds."""

    def send_segment(self, peer: int, segment: bytes) -> None:
        """Send `segment` to node `peer`."""

    def schedule_flush(self, connection: "Connection") -> None:
        """Call `connection.flush` before the node's next output of another kind, or the step's end."""

    def schedule_tick(self, connection: "Connection") -> None:
        """Call `connection.handle_tick` at the next tick."""

    def schedule_keepalive(self, time_ns: int) -> None:
        """Call `check_keepalive` of every connection, at `time_ns` at the latest."""

    def is_refusing(self, peer: int) -> bool:
        """Test whether node `peer` is up without a process, so that its kernel refuses connections."""

    def accept_connection(self, connection: "Connection") -> None:
        """Hand a connection that a peer opened to its listener."""

    def remove_connection(self, connection: "Connection") -> None:
        """Forget `connection`, so that later segments for it get a reset."""


class Connection(Link):
    """Sequence numbers count segments. `remote_id` is 0 until the peer's SYN has arrived."""

    def __init__(self, stack: Stack, socket: Socket, peer: int, local_id: int, remote_id: int = 0) -> None:
        self._stack, self.socket, self.peer = stack, socket, peer
        self.local_id, self.remote_id = local_id, remote_id
        self._is_accepting = bool(remote_id)
        self._pending = bytearray()
        # (flags, data) of the segments from `_acknowledged_count` on.
        self._unacknowledged: deque[tuple[int, bytes]] = deque()
        self._acknowledged_count = 0
        self._written_size = self._peer_read_size = 0
        self._timeout_ns, self._deadline_ns = _INITIAL_TIMEOUT_NS, 0
        # The sequence number and send time of the segment that measures the round trip.
        self._sample: tuple[int, int] | None = None
        self._received_count = int(self._is_accepting)
        self._out_of_order: dict[int, tuple[int, bytes]] = {}
        self._received_size = self._announced_size = 0
        self._owes_acknowledgment = self._has_sent_fin = self._has_received_fin = False
        self._is_closed = self._is_removed = False
        self._received_time_ns, self._probe_count = stack.get_time(), 0
        socket.link, socket.sink = self, self._write

    def open(self) -> None:
        """Send the SYN."""
        self._send_reliably(SYN, b"")

    def _send(self, flags: int, sequence: int = 0, data: bytes = b"") -> None:
        socket = self.socket
        assert socket.remote_address is not None
        self._owes_acknowledgment = False
        self._announced_size = self._received_size - len(socket.unread)
        ports = socket.local_address.port, socket.remote_address.port
        header = SEGMENT_HEADER.pack(
            flags, *ports, self.local_id, self.remote_id, sequence, self._received_count, self._announced_size
        )
        self._stack.send_segment(self.peer, header + data)

    def _send_reliably(self, flags: int, data: bytes) -> None:
        sequence, now_ns = self._acknowledged_count + len(self._unacknowledged), self._stack.get_time()
        if not self._unacknowledged:
            self._deadline_ns = now_ns + self._timeout_ns
            self._stack.schedule_tick(self)
        self._sample = self._sample or (sequence, now_ns)
        self._unacknowledged.append((flags, data))
        self._send(flags, sequence, data)

    def _write(self, data: bytes) -> None:
        if not self._pending:
            self._stack.schedule_flush(self)
            # The flush can come after the step has set its timer.
            self._stack.schedule_tick(self)
        self._pending += data
        self._written_size += len(data)

    def flush(self) -> None:
        """Send what the application has written, in as few segments as possible."""
        pending, self._pending = bytes(self._pending), bytearray()
        for start in range(0, len(pending), MAX_DATA_SIZE):
            self._send_reliably(0, pending[start : start + MAX_DATA_SIZE])

    def get_free_size(self) -> int:
        return BUFFER_SIZE - self._written_size + self._peer_read_size

    def record_read(self) -> None:
        read_size = self._received_size - len(self.socket.unread)
        if read_size - self._announced_size >= _WINDOW_UPDATE_SIZE and not self._is_removed:
            self._send(0)

    def close_output(self) -> None:
        if self.remote_id and not self._has_sent_fin and not self._is_removed:
            self._has_sent_fin = True
            self.flush()
            self._send_reliably(FIN, b"")

    def close(self) -> None:
        self._is_closed = True
        if self.socket.unread or not self.remote_id or self.socket.resets_on_close():
            self.abort()
        else:
            self.close_output()
            self._remove_if_finished()

    def abort(self) -> None:
        """Reset both ends."""
        if self.remote_id and not self._is_removed:
            self.flush()
            self._send(RST)
        self.handle_reset()

    def handle_reset(self) -> None:
        """Fail the socket. What it has already received stays readable, as in Linux."""
        if self._is_removed:
            return
        self._remove()
        code = errno.ECONNRESET if self.remote_id else errno.ECONNREFUSED
        self.socket.fail(0 if self._has_received_fin else code)

    def handle_peer_exit(self) -> None:
        """End the stream. It is a reset if the dead process had not received or delivered everything."""
        self._has_received_fin |= not (self._unacknowledged or self._pending or self._out_of_order)
        self.handle_reset()

    def check_keepalive(self) -> None:
        """Probe an idle connection, or fail it after too many probes without an answer."""
        options, now_ns = self.socket.options, self._stack.get_time()
        if self._is_removed or not options[KEEPALIVE][0]:
            return
        interval_ns = options[KEEPALIVE_INTERVAL][0] * SECOND_NS
        due_ns = (
            self._received_time_ns + options[KEEPALIVE_IDLE][0] * SECOND_NS + self._probe_count * interval_ns
        )
        # While data is in flight, its retransmissions probe the peer.
        if now_ns >= due_ns and not self._unacknowledged:
            if self._probe_count >= options[KEEPALIVE_COUNT][0]:
                self._remove()
                self.socket.fail(errno.ETIMEDOUT)
                return
            self._probe_count += 1
            self._send(PROBE)
        self._stack.schedule_keepalive(due_ns if now_ns < due_ns else now_ns + interval_ns)

    record_options = check_keepalive

    def _remove(self) -> None:
        self._is_removed = True
        self._pending.clear()
        self._stack.remove_connection(self)

    def _remove_if_finished(self) -> None:
        if self._is_closed and self._has_received_fin and not self._unacknowledged and not self._is_removed:
            self._send(0)
            self._remove()

    def handle_tick(self, now_ns: int) -> None:
        """Retransmit, probe a closed window, or send a delayed acknowledgment."""
        if self._is_removed:
            return
        if not self.remote_id and self._stack.is_refusing(self.peer):
            self.handle_reset()
            return
        is_waiting = bool(self._unacknowledged or self._pending) or self.get_free_size() < _WINDOW_UPDATE_SIZE
        if is_waiting and not self._pending and now_ns >= self._deadline_ns:
            self._timeout_ns = max(self._timeout_ns, min(2 * self._timeout_ns, _MAX_TIMEOUT_NS))
            self._deadline_ns, self._sample = now_ns + self._timeout_ns, None
            for sequence, (flags, data) in enumerate(self._unacknowledged, self._acknowledged_count):
                self._send(flags, sequence, data)
            if not self._unacknowledged:
                self._send(PROBE)
        if self._owes_acknowledgment:
            self._send(0)
        if is_waiting:
            self._stack.schedule_tick(self)

    def handle_segment(
        self, flags: int, source_id: int, sequence: int, expected: int, read_size: int, data: bytes
    ) -> None:
        """Take a segment other than a reset. Its sender expects sequence number `expected` next."""
        is_connecting = not self.remote_id
        if is_connecting and not flags & SYN:
            return
        self.remote_id = source_id
        self._received_time_ns, self._probe_count = self._stack.get_time(), 0
        self._handle_acknowledgment(expected, read_size)
        if self._is_accepting and expected:
            self._is_accepting = False
            self._stack.accept_connection(self)
        if (data or flags) and not self._is_removed:
            self._owes_acknowledgment = True
            self._stack.schedule_tick(self)
            if sequence >= self._received_count and not flags & PROBE:
                self._out_of_order[sequence] = flags, data
                self._receive_in_order()
        if is_connecting:
            self.socket.is_connecting = False
            self.socket.notify()
            self._send(0)
            if self._stack.revision >= Revision.EARLY_KEEPALIVE:
                self.check_keepalive()
        self._remove_if_finished()

    def _handle_acknowledgment(self, expected: int, read_size: int) -> None:
        if expected > self._acknowledged_count:
            now_ns = self._stack.get_time()
            for _ in range(expected - self._acknowledged_count):
                self._unacknowledged.popleft()
            self._acknowledged_count = expected
            if self._sample is not None and self._sample[0] < expected:
                self._timeout_ns, self._sample = 2 * (now_ns - self._sample[1]) + _TIMEOUT_MARGIN_NS, None
            self._deadline_ns = now_ns + self._timeout_ns
        if read_size > self._peer_read_size:
            was_full = not self.socket.is_writable()
            self._peer_read_size = read_size
            if was_full:
                self.socket.notify()

    def _receive_in_order(self) -> None:
        while (segment := self._out_of_order.pop(self._received_count, None)) is not None:
            flags, data = segment
            self._received_count += 1
            self._received_size += len(data)
            if flags & FIN:
                self._has_received_fin = self.socket.is_input_closed = True
                self.socket.notify()
            elif data and self._is_closed:
                self.abort()
                return
            elif data:
                self.socket.receive(data)
