"""TCP and UDP over IPv4, and socket pairs. Their far ends are the supervisor's objects, not the host's."""

import errno
import socket
import struct
import typing
from collections import deque
from collections.abc import Mapping
from select import POLLERR, POLLHUP, POLLIN, POLLOUT
from typing import Final

from forkhunt.model.daemon import Address
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.descriptions import get_creation_flags
from forkhunt.runtimes.native.linux.streams import Sink, Stream
from forkhunt.runtimes.native.stub import LOG_CAPACITY

UNSPECIFIED: Final = Address("0.0.0.0", 0)
TYPE_MASK: Final = 0xF
UNIX_FAMILY: Final = socket.AF_UNIX.to_bytes(2, "little")
MAX_DATAGRAM_SIZE: Final = 65507
# How many bytes a connection takes before its reader has read any.
BUFFER_SIZE: Final = 1 << 20
LINGER: Final = socket.SOL_SOCKET, socket.SO_LINGER
KEEPALIVE: Final = socket.SOL_SOCKET, socket.SO_KEEPALIVE
KEEPALIVE_IDLE: Final = socket.IPPROTO_TCP, socket.TCP_KEEPIDLE
KEEPALIVE_INTERVAL: Final = socket.IPPROTO_TCP, socket.TCP_KEEPINTVL
KEEPALIVE_COUNT: Final = socket.IPPROTO_TCP, socket.TCP_KEEPCNT
# By level and name, the 32-bit words of each stored option (tcp(7)). Times are in seconds.
Options = Mapping[tuple[int, int], tuple[int, ...]]
DEFAULT_OPTIONS: Final[Options] = {
    LINGER: (0, 0),
    KEEPALIVE: (0,),
    KEEPALIVE_IDLE: (7200,),
    KEEPALIVE_INTERVAL: (75,),
    KEEPALIVE_COUNT: (9,),
    (socket.SOL_SOCKET, socket.SO_REUSEADDR): (0,),
    (socket.IPPROTO_TCP, socket.TCP_NODELAY): (0,),
}


def _encode_address(address: Address | None) -> bytes | None:
    if address is None:
        return None
    return b"\2\0" + address.port.to_bytes(2, "big") + socket.inet_aton(address.host) + bytes(8)


class SocketNetwork(typing.Protocol):
    """Everything outside the process."""

    # The "weak" crash model has no port conflicts, SO_LINGER, keepalive or AF_UNIX.
    has_weak_model: bool

    def connect(self, socket: "Socket", address: Address) -> None:
        """Give `socket` a sink or a peer, or raise SystemCallError. It can stay `is_connecting`."""

    def send_datagram(self, source: Address, destination: Address, data: bytes) -> None:
        """Take one UDP datagram."""

    def attach(self, bound: "Socket") -> None:
        """Learn of a socket that now listens, or is bound for datagrams."""

    def is_listening(self, address: Address) -> bool:
        """Test whether a stream socket listens on an address that overlaps `address`."""

    def get_source_host(self, destination_host: str) -> str:
        """Return the local address of the route to `destination_host`."""


class Link:
    """The far side of a socket whose sink has flow control, or must learn of its end."""

    def get_free_size(self) -> int:
        """Return how many more bytes the sink takes."""
        return BUFFER_SIZE

    def record_read(self) -> None:
        """React to a read that reached the supervisor."""

    def close_output(self) -> None:
        """React to the end of the socket's writes."""

    def close(self) -> None:
        """React to the closing of the socket."""

    def record_options(self) -> None:
        """React to a change of the socket's `options`."""


class Socket(Stream):
    """A stream socket. `backlog` is set while it listens, and `error` is the pending SO_ERROR."""

    __slots__ = (
        "backlog",
        "error",
        "is_connecting",
        "link",
        "local_address",
        "options",
        "remote_address",
    )
    socket_type = socket.SOCK_STREAM

    def __init__(self, flags: int = 0, sink: Sink | None = None) -> None:
        super().__init__(get_creation_flags(flags), sink)
        self.local_address = UNSPECIFIED
        self.remote_address: Address | None = None
        self.backlog: deque[Socket] | None = None
        self.link: Link | None = None
        self.is_connecting = False
        self.error = 0
        self.options = DEFAULT_OPTIONS

    def add_to_backlog(self, connection: "Socket") -> None:
        """Let the process accept `connection` from this listening socket."""
        assert self.backlog is not None
        connection._set_options(self.options)
        connection.receive_timeout_ns = self.receive_timeout_ns
        connection.send_timeout_ns = self.send_timeout_ns
        self.backlog.append(connection)
        self.notify()

    def set_option(self, level: int, name: int, value: bytes) -> None:
        word_count = len(DEFAULT_OPTIONS.get((level, name), ()))
        if word_count and len(value) >= 4 * word_count:
            words = struct.unpack_from(f"<{word_count}i", value)
            if not DEFAULT_OPTIONS[level, name][0] or words[0] > 0:
                self._set_options({**self.options, (level, name): words})

    def _set_options(self, options: Options) -> None:
        self.options = options
        if self.link is not None:
            self.link.record_options()

    def fail(self, code: int) -> None:
        """End both directions. The next call after the unread bytes fails with `code`, unless that is 0."""
        self.error, self.is_connecting, self.link = code, False, None
        self.shut_down(closes_input=True, closes_output=True)

    def take_error(self) -> int:
        """Return and clear the pending error."""
        code, self.error = self.error, 0
        return code

    def is_writable(self) -> bool:
        """Test whether there is room for all that the stub can accept before it reaches the supervisor."""
        return self.link is None or (not self.is_connecting and self.link.get_free_size() >= LOG_CAPACITY)

    def get_events(self) -> int:
        if self.sink is not None and not self.is_input_closed:
            return (POLLIN if self.unread else 0) | (POLLOUT if self.is_writable() else 0)
        if self.sink is not None or self.peer is not None:
            events = Stream.get_events(self) | (POLLERR if self.error else 0)
            return events if self.is_writable() else events & ~POLLOUT
        if self.backlog is None or self.is_input_closed:
            return POLLOUT | POLLHUP
        return POLLIN if self.backlog else 0

    def peek(self, size: int) -> bytes | None:
        # EPIPE stands for a reset that followed the end of the stream.
        if self.error not in (0, errno.EPIPE) and not self.unread:
            raise SystemCallError(self.take_error())
        return Stream.peek(self, size)

    def read(self, size: int) -> bytes | None:
        data = Stream.read(self, size)
        if data and self.link is not None:
            self.link.record_read()
        return data

    def write(self, data: bytes) -> int | None:
        if self.error:
            raise SystemCallError(self.take_error())
        peer = self._get_loopback_peer()
        if peer and peer.is_input_closed and peer.is_output_closed and data and not self.is_output_closed:
            # A peer that has closed both directions answers with a reset.
            self.fail(errno.EPIPE)
            peer.fail(errno.ECONNRESET)
            return len(data)
        if self.link is None or self.is_output_closed:
            return Stream.write(self, data)
        if not self.is_writable():
            return None
        size = Stream.write(self, data[: self.link.get_free_size()])
        self.update_slot()
        return size

    def _get_loopback_peer(self) -> "Socket | None":
        """Return the other end of a TCP connection within the node."""
        return self.peer if self.remote_address is not None and isinstance(self.peer, Socket) else None

    def has_ended(self) -> bool:
        """Test whether a TCP connection within the node was reset, or has ended in both directions."""
        peer = self._get_loopback_peer()
        return peer is not None and peer.is_output_closed and self.is_output_closed

    def shut_down(self, closes_input: bool, closes_output: bool) -> None:
        while closes_input and self.backlog:
            self.backlog.popleft().close(is_accepted=False)
        if closes_output and self.link is not None:
            self.link.close_output()
        if self._get_loopback_peer():
            # TCP tells the peer only about the end of the writes.
            self.is_input_closed |= closes_input
            closes_input = False
        Stream.shut_down(self, closes_input, closes_output)

    def close(self, is_accepted: bool = True) -> None:
        if self.link is not None:
            self.link.close()
        elif isinstance(self.peer, Socket) and (self.resets_on_close() or self.unread or not is_accepted):
            has_sent_fin = self.is_output_closed and self._get_loopback_peer()
            if not self.has_ended():
                self.peer.fail(errno.EPIPE if has_sent_fin else errno.ECONNRESET)
        Stream.close(self)

    def resets_on_close(self) -> bool:
        """Test whether SO_LINGER is on, with a timeout of 0."""
        is_on, timeout_seconds = self.options[LINGER]
        return bool(is_on) and not timeout_seconds

    def encode_local_address(self) -> bytes | None:
        """Return the struct sockaddr of this end."""
        return _encode_address(self.local_address)

    def encode_remote_address(self) -> bytes | None:
        """Return the struct sockaddr of the other end, or None without a connection."""
        return None if self.is_connecting or self.has_ended() else _encode_address(self.remote_address)

    def encode_source(self) -> bytes | None:
        """Return the struct sockaddr that recvfrom reports for the next read."""
        return None


class UnixSocket(Socket):
    """`name` is empty, a path with its terminator, or a null byte and an abstract name."""

    name = b""

    def write(self, data: bytes) -> int | None:
        return Stream.write(self, data)  # Only a read takes the pending error.

    def resets_on_close(self) -> bool:
        return False

    def encode_local_address(self) -> bytes:
        return UNIX_FAMILY + self.name

    def encode_remote_address(self) -> bytes | None:
        return self.peer.encode_local_address() if isinstance(self.peer, UnixSocket) else None


class DatagramSocket(Socket):
    """A UDP socket."""

    socket_type = socket.SOCK_DGRAM

    def __init__(self, flags: int, network: SocketNetwork) -> None:
        super().__init__(flags)
        self._network = network
        self._datagrams: deque[tuple[Address, bytes]] = deque()

    def receive_datagram(self, source: Address, data: bytes) -> None:
        """Queue one datagram, unless the socket is connected to another address."""
        if self.remote_address in (None, source):
            self._datagrams.append((source, data))
            self.notify()

    def get_events(self) -> int:
        return POLLOUT | (POLLIN if self._datagrams else 0)

    def encode_source(self) -> bytes | None:
        return _encode_address(self._datagrams[0][0]) if self._datagrams else None

    def peek(self, size: int) -> bytes | None:
        return self._datagrams[0][1][:size] if self._datagrams else None

    def read(self, size: int) -> bytes | None:
        return self._datagrams.popleft()[1][:size] if self._datagrams else None

    def write(self, data: bytes, destination: Address | None = None) -> int:
        destination = destination or self.remote_address
        if destination is None:
            raise SystemCallError(errno.EDESTADDRREQ)
        if len(data) > MAX_DATAGRAM_SIZE:
            raise SystemCallError(errno.EMSGSIZE)
        self._network.send_datagram(self.local_address, destination, data)
        return len(data)
