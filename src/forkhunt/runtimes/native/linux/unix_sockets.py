"""Stream sockets of the family AF_UNIX, between the processes of one node."""

import errno
import socket
from collections import deque
from typing import Final

from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable
from forkhunt.runtimes.native.linux.files import File, decode_path
from forkhunt.runtimes.native.linux.paths import Paths
from forkhunt.runtimes.native.linux.socket_calls import Sockets
from forkhunt.runtimes.native.linux.sockets import TYPE_MASK, UNIX_FAMILY, SocketNetwork, UnixSocket
from forkhunt.runtimes.native.linux.streams import connect_streams
from forkhunt.runtimes.native.linux.transfers import Transfers
from forkhunt.runtimes.native.sandbox import Sandbox

_MAX_ADDRESS_SIZE: Final = 110


# A node's bound sockets, by socket file or abstract name.
UnixBindings = dict[File | bytes, UnixSocket]


class UnixSockets(Sockets):
    """Adds this family to the calls of `Sockets`. Descriptors and credentials cannot be passed."""

    def __init__(
        self,
        sandbox: Sandbox,
        descriptors: DescriptorTable,
        transfers: Transfers,
        network: SocketNetwork,
        paths: Paths,
        bindings: UnixBindings,
    ) -> None:
        super().__init__(sandbox, descriptors, transfers, network)
        self._paths, self._bindings = paths, bindings

    def _read_name(self, address: int, size: int) -> bytes:
        if not len(UNIX_FAMILY) < (size := size & 0xFFFFFFFF) <= _MAX_ADDRESS_SIZE:
            raise SystemCallError(errno.EINVAL)
        name = self._sandbox.read(address, size)[len(UNIX_FAMILY) :]
        return name.partition(b"\0")[0] + b"\0" if name[0] else name

    def _find_bound(self, key: File | bytes) -> UnixSocket | None:
        bound = self._bindings.get(key)
        return bound if bound is not None and bound.reference_count else None

    def sys_socket(self, family: int, socket_type: int, protocol: int, *_: int) -> int:
        if family == socket.AF_UNIX and socket_type & TYPE_MASK == socket.SOCK_STREAM:
            return self._descriptors.add(UnixSocket(socket_type))
        return super().sys_socket(family, socket_type, protocol)

    def sys_bind(self, number: int, address: int, *rest: int) -> int:
        if not isinstance(target := self._get(number), UnixSocket):
            return super().sys_bind(number, address)
        name = self._read_name(address, rest[0])
        if self._find_bound(name):
            return -errno.EADDRINUSE
        self._bindings[self._paths.create_socket_file(decode_path(name[:-1])) if name[0] else name] = target
        target.name = name
        return 0

    def sys_listen(self, number: int, *_: int) -> int:
        if not isinstance(target := self._get(number), UnixSocket):
            return super().sys_listen(number)
        if not target.name or target.peer is not None:
            return -errno.EINVAL
        if target.backlog is None:
            target.backlog = deque()
        return 0

    def sys_connect(self, number: int, address: int, *rest: int) -> int | None:
        if not isinstance(target := self._get(number), UnixSocket):
            return super().sys_connect(number, address)
        name = self._read_name(address, rest[0])
        listener = self._find_bound(self._paths.find_file(decode_path(name[:-1])) if name[0] else name)
        if target.peer is not None:
            return -errno.EISCONN
        if listener is None or listener.backlog is None or listener.is_input_closed:
            return -errno.ECONNREFUSED
        accepted = UnixSocket()
        accepted.name = listener.name
        connect_streams(target, accepted)
        listener.add_to_backlog(accepted)
        target.notify()
        return 0
