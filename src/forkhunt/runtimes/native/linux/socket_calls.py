"""The system calls on IPv4 sockets and socket pairs."""

import errno
import os
import socket
import struct
from collections import deque
from collections.abc import Mapping
from functools import partial
from typing import Final

from msgspec import Struct

from forkhunt.model.daemon import Address
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.arguments import Vectors, gather, limit_size, read_vectors, scatter
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable, get_creation_flags
from forkhunt.runtimes.native.linux.sockets import (
    BUFFER_SIZE,
    DEFAULT_OPTIONS,
    MAX_DATAGRAM_SIZE,
    TYPE_MASK,
    UNSPECIFIED,
    DatagramSocket,
    Socket,
    SocketNetwork,
    UnixSocket,
)
from forkhunt.runtimes.native.linux.transfers import Transfers
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import SECOND_NS
from forkhunt.runtimes.native.stub import LOGS_SOCKET_OPTIONS

_FIRST_EPHEMERAL_PORT: Final = 32768
_TIMEOUT_ATTRIBUTES: Final[Mapping[tuple[int, int], str]] = {
    (socket.SOL_SOCKET, socket.SO_RCVTIMEO): "receive_timeout_ns",
    (socket.SOL_SOCKET, socket.SO_SNDTIMEO): "send_timeout_ns",
}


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
    """Options other than the timeouts and `DEFAULT_OPTIONS` are ignored, and a backlog has no limit."""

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
                target.local_address = self.allocate_address(UNSPECIFIED.host)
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
        elif not self._network.has_weak_model and (level, option) in DEFAULT_OPTIONS:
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
                target.local_address = self.allocate_address(UNSPECIFIED.host)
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
        data = b"" if is_at_end else read(MAX_DATAGRAM_SIZE if is_datagram else size - offset)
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
