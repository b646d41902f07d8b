"""The `tcp` and `udp` transports. The kernel carries whole messages, as for WebAssembly builds."""

import errno
from collections import deque
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Final

from msgspec import Struct

from forkhunt.model.daemon import Address, Daemon
from forkhunt.model.settings import MAX_MESSAGE_SIZE
from forkhunt.runtimes.native.errors import ClientError, SystemCallError
from forkhunt.runtimes.native.linux.sockets import DatagramSocket, Socket
from forkhunt.runtimes.native.linux.streams import Sink
from forkhunt.runtimes.native.outbox import Outbox

_USER_ADDRESS: Final = Address("127.0.0.1", 60000)
_FIRST_SOURCE_PORT: Final = 61000
# Room for any framing around the largest message.
_MAX_FRAME_SIZE: Final = 2 * MAX_MESSAGE_SIZE


class _FrameReader(Struct, gc=False):
    """Turns what a node writes on one connection into sends. It starts after `skipped_size` bytes."""

    peer: int
    skipped_size: int
    split_frames: Callable[[bytes], tuple[list[bytes], bytes]]
    outbox: Outbox
    rest: bytes = b""

    def take_bytes(self, data: bytes) -> None:
        if self.skipped_size:
            data, self.skipped_size = data[self.skipped_size :], max(0, self.skipped_size - len(data))
        messages, self.rest = self.split_frames(self.rest + data)
        for message in messages:
            self.outbox.send(self.peer, message)
        if len(self.rest) > _MAX_FRAME_SIZE:
            raise ClientError(f"wrote a frame of more than {_MAX_FRAME_SIZE} bytes")


class FramedTransport:
    """Implements `Transport`. A peer connects when its first message arrives, and again after a close."""

    has_weak_model = True

    def __init__(self, daemon: Daemon, addresses: Sequence[Address], index: int, outbox: Outbox) -> None:
        self._daemon = daemon
        # A broadcast writes the same bytes to each connection.
        self._split_frames = lru_cache(maxsize=2)(daemon.split_frames)
        self._addresses = addresses
        self._own_address = addresses[index]
        self._indexes = {address: peer for peer, address in enumerate(addresses)}
        self._outbox = outbox
        outbox.peers = frozenset(range(len(addresses))) - {index}
        self._bound: Socket | None = None
        self._connections: dict[int | None, Socket] = {}
        # Messages that arrived while the node did not listen.
        self._early_messages: deque[tuple[int | None, bytes]] = deque()

    def _create_sink(self, peer: int | None, skipped_size: int) -> Sink:
        if peer is None:
            return lambda _data: None
        return _FrameReader(peer, skipped_size, self._split_frames, self._outbox).take_bytes

    def connect(self, socket: Socket, address: Address) -> None:
        peer = self._indexes.get(address)
        if peer is None or self._daemon.transport != "tcp":
            raise SystemCallError(errno.ECONNREFUSED)
        socket.sink = self._create_sink(peer, self._daemon.handshake_size)

    def send_datagram(self, source: Address, destination: Address, data: bytes) -> None:
        if destination in self._indexes and self._daemon.transport == "udp":
            self._outbox.send(self._indexes[destination], data)

    def attach(self, bound: Socket) -> None:
        has_transport = isinstance(bound, DatagramSocket) == (self._daemon.transport == "udp")
        if has_transport and bound.local_address.port == self._own_address.port:
            self._bound = bound
            for _ in range(len(self._early_messages)):
                self.deliver(*self._early_messages.popleft())

    def is_listening(self, address: Address) -> bool:
        return self._bound is not None and address.port == self._own_address.port

    def get_source_host(self, destination_host: str) -> str:
        return self._own_address.host

    def deliver(self, sender: int | None, message: bytes) -> None:
        connection = self._connections.get(sender)
        if connection is not None and not connection.is_input_closed:
            connection.receive(self._daemon.encode_frame(message))
            return
        bound = self._bound
        source = _USER_ADDRESS if sender is None else self._addresses[sender]
        if bound is None or not bound.reference_count:
            self._early_messages.append((sender, message))
        elif isinstance(bound, DatagramSocket):
            bound.receive_datagram(source, message)
        elif bound.backlog is not None:
            connection = self._connections[sender] = Socket(sink=self._create_sink(sender, 0))
            connection.local_address = self._own_address
            connection.remote_address = (
                source if sender is None else Address(source.host, _FIRST_SOURCE_PORT + sender)
            )
            connection.unread += self._daemon.encode_handshake(sender) + self._daemon.encode_frame(message)
            bound.add_to_backlog(connection)
