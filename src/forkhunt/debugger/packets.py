"""The framing of GDB's remote serial protocol."""

import re
import select
import socket
from typing import Final

MAX_PACKET_SIZE: Final = 1 << 18
_INTERRUPT: Final = b"\x03"
_PACKET: Final = re.compile(rb"\$([^#]*)#..", re.DOTALL)
_RESERVED: Final = re.compile(rb"[#$*}]")


def escape_bytes(data: bytes) -> bytes:
    """Return binary `data` as a packet can hold it."""
    return _RESERVED.sub(lambda match: bytes([ord("}"), match[0][0] ^ 0x20]), data)


class PacketStream:
    """TCP is reliable, so checksums are not checked, and no packet is sent again."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._connection, self._received = connection, b""
        self.sends_acknowledgments = True

    def _receive_bytes(self) -> bool:
        try:
            data = self._connection.recv(MAX_PACKET_SIZE)
        except ConnectionError:
            return False
        self._received += data
        return bool(data) and len(self._received) <= 2 * MAX_PACKET_SIZE

    def read_packet(self) -> bytes | None:
        """Return the next packet, or None once the peer has closed the connection or exceeded the size."""
        while (match := _PACKET.search(self._received, max(0, self._received.find(b"$")))) is None:
            if not self._receive_bytes():
                return None
        self._received = self._received[match.end() :]
        if self.sends_acknowledgments:
            self._send_bytes(b"+")
        return match[1]

    def write_packet(self, payload: bytes) -> None:
        """Send `payload`, whose binary parts are escaped."""
        self._send_bytes(b"$%b#%02x" % (payload, sum(payload) & 0xFF))

    def _send_bytes(self, data: bytes) -> None:
        try:
            self._connection.sendall(data)
        except ConnectionError:
            self._received = b""  # The next read ends the session.

    def is_interrupted(self) -> bool:
        """Test, without waiting, whether the user has pressed Ctrl-C or the peer has left."""
        is_closed = bool(select.select([self._connection], [], [], 0)[0]) and not self._receive_bytes()
        return is_closed or _INTERRUPT in self._received
