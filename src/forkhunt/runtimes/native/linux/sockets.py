"""TCP and UDP over IPv4, and socket pairs. Their far ends are the supervisor's objects, not the host's."""

import errno
import os
import socket
import struct
import typing
from collections import deque
from collections.abc import Mapping
from functools import partial
from select import POLLERR, POLLHUP, POLLIN, POLLOUT
from typing import Final

from msgspec import Struct

from forkhunt.model.daemon import Address
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.arguments import Vectors, gather, limit_size, read_vectors, scatter
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable, get_creation_flags
from forkhunt.runtimes.native.linux.streams import Sink, Stream
from forkhunt.runtimes.native.linux.transfers import Transfers
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import SECOND_NS
from forkhunt.runtimes.native.stub import LOG_CAPACITY, LOGS_SOCKET_OPTIONS

_UNSPECIFIED: Final = Address("0.0.0.0", 0)
_FIRST_EPHEMERAL_PORT: Final = 32768
TYPE_MASK: Final = 0xF
UNIX_FAMILY: Final = socket.AF_UNIX.to_bytes(2, "little")
_MAX_DATAGRAM_SIZE: Final = 65507
# How many bytes a connection takes before its reader has read any.
BUFFER_SIZE: Final = 1 << 20
LINGER: Final = socket.SOL_SOCKET, socket.SO_LINGER
KEEPALIVE: Final = socket.SOL_SOCKET, socket.SO_KEEPALIVE
KEEPALIVE_IDLE: Final = socket.IPPROTO_TCP, socket.TCP_KEEPIDLE
KEEPALIVE_INTERVAL: Final = socket.IPPROTO_TCP, socket.TCP_KEEPINTVL
KEEPALIVE_COUNT: Final = socket.IPPROTO_TCP, socket.TCP_KEEPCNT
# By level and name, the 32-bit words of each stored option (tcp(7)). Times are in seconds.
Options = Mapping[tuple[int, int], tuple[int, ...]]
_DEFAULT_OPTIONS: Final[Options] = {
    LINGER: (0, 0),
    KEEPALIVE: (0,),
    KEEPALIVE_IDLE: (7200,),
    KEEPALIVE_INTERVAL: (75,),
    KEEPALIVE_COUNT: (9,),
    (socket.SOL_SOCKET, socket.SO_REUSEADDR): (0,),
    (socket.IPPROTO_TCP, socket.TCP_NODELAY): (0,),
}
_TIMEOUT_ATTRIBUTES: Final[Mapping[tuple[int, int], str]] = {
    (socket.SOL_SOCKET, socket.SO_RCVTIMEO): "receive_timeout_ns",
    (socket.SOL_SOCKET, socket.SO_SNDTIMEO): "send_timeout_ns",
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

    def note_read(self) -> None:
        """React to a read that reached the supervisor."""

    def close_output(self) -> None:
        """React to the end of the socket's writes."""

    def close(self) -> None:
        """React to the closing of the socket."""

    def note_options(self) -> None:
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
        self.local_address = _UNSPECIFIED
        self.remote_address: Address | None = None
        self.backlog: deque[Socket] | None = None
        self.link: Link | None = None
        self.is_connecting = False
        self.error = 0
        self.options = _DEFAULT_OPTIONS

    def add_to_backlog(self, connection: "Socket") -> None:
        """Let the process accept `connection` from this listening socket."""
        assert self.backlog is not None
        connection._set_options(self.options)
        connection.receive_timeout_ns = self.receive_timeout_ns
        connection.send_timeout_ns = self.send_timeout_ns
        self.backlog.append(connection)
        self.notify()

    def set_option(self, level: int, name: int, value: bytes) -> None:
        word_count = len(_DEFAULT_OPTIONS.get((level, name), ()))
        if word_count and len(value) >= 4 * word_count:
            words = struct.unpack_from(f"<{word_count}i", value)
            if not _DEFAULT_OPTIONS[level, name][0] or words[0] > 0:
                self._set_options({**self.options, (level, name): words})

    def _set_options(self, options: Options) -> None:
        self.options = options
        if self.link is not None:
            self.link.note_options()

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
            self.link.note_read()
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
        if len(data) > _MAX_DATAGRAM_SIZE:
            raise SystemCallError(errno.EMSGSIZE)
        self._network.send_datagram(self.local_address, destination, data)
        return len(data)


class _PendingReceive(Struct, eq=False):
    target: Socket
    vectors: Vectors
    flags: int
    waits_for_all: bool
    name_address: int
    length_address: int
    flags_address: int
    received_size: int = 0

    def get_transferred_size(self) -> int:
        return self.received_size


def _get_connect_result(target: Socket) -> int | None:
    return None if target.is_connecting else -target.take_error()


class Sockets:
    """Options other than the timeouts and `_DEFAULT_OPTIONS` are ignored, and a backlog has no limit."""

    def __init__(
        self, sandbox: Sandbox, descriptors: DescriptorTable, transfers: Transfers, network: SocketNetwork
    ) -> None:
        self._sandbox = sandbox
        self._descriptors = descriptors
        self._transfers = transfers
        self._network = network
        self._port_count = 0
        sandbox.words[LOGS_SOCKET_OPTIONS] = not network.has_weak_model

    def _get(self, number: int) -> Socket:
        return self._descriptors.get_typed(number, Socket, errno.ENOTSOCK)

    def _read_address(self, address: int) -> Address:
        family, port, host = struct.unpack("<H2s4s", self._sandbox.read(address, 8))
        if family != socket.AF_INET:
            raise SystemCallError(errno.EAFNOSUPPORT)
        return Address(socket.inet_ntoa(host), int.from_bytes(port, "big"))

    def _store_address(self, value: bytes | None, address: int, length_address: int) -> int:
        if address:
            self._store_sized(value or b"", address, length_address)
        return 0

    def _store_sized(self, data: bytes, address: int, length_address: int) -> None:
        self._sandbox.write(address, data[: self._sandbox.read_uint32(length_address)])
        self._sandbox.write_uint32(length_address, len(data))

    def allocate_address(self, host: str) -> Address:
        """Return `host` with an ephemeral port."""
        self._port_count += 1
        return Address(host, _FIRST_EPHEMERAL_PORT + self._port_count % _FIRST_EPHEMERAL_PORT)

    def sys_socket(self, family: int, socket_type: int, protocol: int, *_: int) -> int:
        if family != socket.AF_INET:
            return -errno.EAFNOSUPPORT
        if socket_type & TYPE_MASK == socket.SOCK_STREAM and protocol in (0, socket.IPPROTO_TCP):
            return self._descriptors.add(Socket(socket_type))
        if socket_type & TYPE_MASK == socket.SOCK_DGRAM and protocol in (0, socket.IPPROTO_UDP):
            return self._descriptors.add(DatagramSocket(socket_type, self._network))
        return -errno.EPROTONOSUPPORT

    def sys_socketpair(self, family: int, socket_type: int, _protocol: int, address: int, *_: int) -> int:
        if family != socket.AF_UNIX or socket_type & TYPE_MASK != socket.SOCK_STREAM:
            return -errno.EOPNOTSUPP
        return self._transfers.add_pair(address, UnixSocket(socket_type), UnixSocket(socket_type))

    def _check_address_is_free(self, address: Address) -> None:
        if not self._network.has_weak_model and self._network.is_listening(address):
            raise SystemCallError(errno.EADDRINUSE)

    def sys_bind(self, number: int, address: int, *_: int) -> int:
        target = self._get(number)
        local = self._read_address(address)
        if not isinstance(target, DatagramSocket):
            self._check_address_is_free(local)
        target.local_address = local if local.port else self.allocate_address(local.host)
        if isinstance(target, DatagramSocket):
            self._network.attach(target)
        return 0

    def sys_listen(self, number: int, *_: int) -> int:
        target = self._get(number)
        if isinstance(target, DatagramSocket) or target.remote_address is not None:
            return -errno.EOPNOTSUPP
        if target.backlog is None or target.is_input_closed:
            if not target.local_address.port:
                target.local_address = self.allocate_address(_UNSPECIFIED.host)
            self._check_address_is_free(target.local_address)
            target.backlog = deque()
            target.is_input_closed = target.is_output_closed = False
            self._network.attach(target)
        return 0

    def sys_accept4(self, number: int, address: int, length_address: int, flags: int, *_: int) -> int | None:
        listener = self._get(number)
        backlog = listener.backlog
        if backlog is None:
            return -errno.EINVAL
        attempt = partial(self._accept, listener, backlog, address, length_address, flags)
        return self._transfers.complete(listener, attempt, listener.receive_timeout_ns)

    def _accept(
        self, listener: Socket, backlog: deque[Socket], address: int, length_address: int, flags: int
    ) -> int | None:
        if not backlog:
            return -errno.EINVAL if listener.is_input_closed else None
        self._store_address(backlog[0].encode_remote_address(), address, length_address)
        backlog[0].flags = get_creation_flags(flags)
        accepted_number = self._descriptors.add(backlog[0])
        backlog.popleft()
        return accepted_number

    def sys_accept(self, number: int, address: int, length_address: int, *_: int) -> int | None:
        return self.sys_accept4(number, address, length_address, 0)

    def sys_connect(self, number: int, address: int, *_: int) -> int | None:
        target = self._get(number)
        remote = self._read_address(address)
        is_stream = not isinstance(target, DatagramSocket)
        if is_stream and (target.remote_address or target.backlog is not None or target.peer is not None):
            return -errno.EALREADY if target.is_connecting else -(target.take_error() or errno.EISCONN)
        if not target.local_address.port:
            target.local_address = self.allocate_address(self._network.get_source_host(remote.host))
            if not is_stream:
                self._network.attach(target)
        if is_stream:
            self._network.connect(target, remote)
        target.remote_address = remote
        target.notify()
        if target.is_connecting and target.flags & os.O_NONBLOCK:
            return -errno.EINPROGRESS
        return self._transfers.complete(
            target,
            partial(_get_connect_result, target),
            target.send_timeout_ns,
            timeout_error=errno.EINPROGRESS,
        )

    def sys_shutdown(self, number: int, direction: int, *_: int) -> int:
        if (target := self._get(number)).has_ended():
            return -errno.ENOTCONN
        target.shut_down(direction != socket.SHUT_WR, direction != socket.SHUT_RD)
        return 0

    def sys_getsockname(self, number: int, address: int, length_address: int, *_: int) -> int:
        return self._store_address(self._get(number).encode_local_address(), address, length_address)

    def sys_getpeername(self, number: int, address: int, length_address: int, *_: int) -> int:
        if (remote := self._get(number).encode_remote_address()) is None:
            return -errno.ENOTCONN
        return self._store_address(remote, address, length_address)

    def sys_setsockopt(self, number: int, level: int, option: int, address: int, size: int, _: int) -> int:
        target = self._get(number)
        if attribute := _TIMEOUT_ATTRIBUTES.get((level, option)):
            seconds, microseconds = self._sandbox.read_words(address, 2)
            setattr(target, attribute, seconds * SECOND_NS + microseconds * 1000)
        elif not self._network.has_weak_model and (level, option) in _DEFAULT_OPTIONS:
            target.set_option(level, option, self._sandbox.read(address, min(size & 0xFFFFFFFF, 8)))
        return 0

    def sys_getsockopt(
        self, number: int, level: int, option: int, address: int, length_address: int, _: int
    ) -> int:
        target = self._get(number)
        values = {
            socket.SO_TYPE: target.socket_type,
            socket.SO_ACCEPTCONN: target.backlog is not None,
            socket.SO_SNDBUF: BUFFER_SIZE,
            socket.SO_RCVBUF: BUFFER_SIZE,
        }
        value = values.get(option, 0) if level == socket.SOL_SOCKET else 0
        if (level, option) == (socket.SOL_SOCKET, socket.SO_ERROR):
            value = target.take_error()
        words = target.options.get((level, option), (value,))
        data = struct.pack(f"<{len(words)}i", *words)
        if attribute := _TIMEOUT_ATTRIBUTES.get((level, option)):
            data = struct.pack("<2q", *divmod(getattr(target, attribute) // 1000, 1_000_000))
        self._store_sized(data, address, length_address)
        return 0

    def _send(self, number: int, data: bytes, flags: int, name_address: int) -> int | None:
        target = self._get(number)
        if name_address and isinstance(target, DatagramSocket):
            if not target.local_address.port:
                target.local_address = self.allocate_address(_UNSPECIFIED.host)
                self._network.attach(target)
            return target.write(data, self._read_address(name_address))
        return self._transfers.send(target, data, not flags & socket.MSG_DONTWAIT)

    def sys_sendto(
        self, number: int, address: int, size: int, flags: int, name_address: int, _: int
    ) -> int | None:
        return self._send(number, self._sandbox.read(address, limit_size(size)), flags, name_address)

    def sys_sendmsg(self, number: int, header_address: int, flags: int, *_: int) -> int | None:
        name_address, _length, vector_address, vector_count = self._sandbox.read_words(header_address, 4)
        data = gather(self._sandbox, read_vectors(self._sandbox, vector_address, vector_count))
        return self._send(number, data, flags, name_address)

    def _receive(
        self,
        number: int,
        vectors: Vectors,
        flags: int,
        name_address: int,
        length_address: int,
        flags_address: int = 0,
    ) -> int | None:
        target = self._get(number)
        may_block = not flags & socket.MSG_DONTWAIT
        is_blocking = may_block and not target.flags & os.O_NONBLOCK
        returns_early = isinstance(target, DatagramSocket) or (
            isinstance(target, UnixSocket) and flags & socket.MSG_PEEK
        )
        waits_for_all = bool(flags & socket.MSG_WAITALL) and is_blocking and not returns_early
        call = _PendingReceive(
            target, vectors, flags, waits_for_all, name_address, length_address, flags_address
        )
        attempt = partial(self._attempt_receive, call)
        return self._transfers.complete(
            target, attempt, target.receive_timeout_ns, may_block, call.get_transferred_size
        )

    def _attempt_receive(self, call: _PendingReceive) -> int | None:
        target, is_peek, size = (
            call.target,
            call.flags & socket.MSG_PEEK,
            sum([size for _, size in call.vectors]),
        )
        read = target.peek if is_peek else target.read
        offset, source = 0 if is_peek else call.received_size, target.encode_source()
        # After a part of the bytes, a pending error does not fail this call.
        is_at_end = call.received_size and target.is_input_closed and not target.unread
        is_datagram = isinstance(target, DatagramSocket)
        data = b"" if is_at_end else read(_MAX_DATAGRAM_SIZE if is_datagram else size - offset)
        if data is None:
            return None
        scatter(self._sandbox, call.vectors, data, offset)
        total_size = offset + len(data)
        if call.waits_for_all and total_size < size:
            if not target.is_input_closed:
                call.received_size = total_size
                return None
            if isinstance(target, UnixSocket):
                target.take_error()  # Linux drops it here. TCP keeps it for the next call.
        self._store_address(source, call.name_address, call.length_address)
        if call.flags_address and total_size > size:
            self._sandbox.write_uint32(call.flags_address, socket.MSG_TRUNC)
        return total_size if call.flags & socket.MSG_TRUNC else min(total_size, size)

    def sys_recvfrom(
        self, number: int, address: int, size: int, flags: int, name_address: int, length_address: int
    ) -> int | None:
        return self._receive(number, [(address, limit_size(size))], flags, name_address, length_address)

    def sys_recvmsg(self, number: int, header_address: int, flags: int, *_: int) -> int | None:
        name_address, _length, vector_address, vector_count = self._sandbox.read_words(header_address, 4)
        # No control messages, and so far no flags.
        self._sandbox.write(header_address + 40, bytes(12))
        vectors = read_vectors(self._sandbox, vector_address, vector_count)
        return self._receive(number, vectors, flags, name_address, header_address + 8, header_address + 48)
