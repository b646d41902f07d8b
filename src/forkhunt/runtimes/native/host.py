"""The `host` transport: a host with its own address, any ports, real TCP and UDP."""

import errno
from typing import Final

from forkhunt.model.daemon import Address, Launch
from forkhunt.model.events import FINAL_QUERY_INPUT
from forkhunt.model.revision import Revision
from forkhunt.model.segment import (
    BODY_OFFSET,
    DATA_OFFSET,
    DATAGRAM,
    EXIT,
    OPERATOR,
    RST,
    SEGMENT_HEADER,
    SEGMENT_TYPE,
    SYN,
    encode_message,
    has_valid_checksum,
)
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.last_height import LastHeight
from forkhunt.runtimes.native.linux.sockets import DatagramSocket, Socket
from forkhunt.runtimes.native.linux.streams import connect_streams
from forkhunt.runtimes.native.node_rules import NodeRules
from forkhunt.runtimes.native.operator import Operator
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.process_group import ProcessGroup
from forkhunt.runtimes.native.requests import RequestSender
from forkhunt.runtimes.native.rpc import RpcClient
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS
from forkhunt.runtimes.native.tcp import MAX_DATA_SIZE, Connection
from forkhunt.runtimes.native.workload import Workload

# The period of delayed acknowledgments and retransmission checks. One timer serves all connections.
_TICK_NS: Final = 100 * MILLISECOND_NS
# An endpoint id is the instance's start time in milliseconds, bits of its seed, and a counter.
_START_TIME_SHIFT: Final = 34
_COUNTER_BITS: Final = 18
_SEED_MASK: Final = (1 << _START_TIME_SHIFT - _COUNTER_BITS) - 1
_START_TIME_MASK: Final = (1 << 64 - _START_TIME_SHIFT) - 1
_LOOPBACK_HOST: Final = "127.0.0.1"
_CLOCK_STRIDE_US: Final = 41


def _compute_clock_offset_ns(index: int, seed: int) -> int:
    """Return how far the clocks of node `index` are ahead of the simulator's, below one millisecond.

    Daemons seed generators from their clocks, so equal clocks would give equal election timeouts. Only the
    nanoseconds depend on `seed`, which changes in a restart: the clock must not move back.
    """
    return index * _CLOCK_STRIDE_US % 1000 * 1000 + seed % 1000


class Host:
    """Implements `Transport`, and the `Stack` of its connections."""

    def __init__(
        self,
        launch: Launch,
        last_height: LastHeight,
        index: int,
        seed: int,
        outbox: Outbox,
        console: Console,
        has_weak_model: bool,
    ) -> None:
        self.has_weak_model = has_weak_model
        self.revision = launch.revision
        has_offset = launch.revision >= Revision.CLOCK_OFFSETS
        self.clock_offset_ns = _compute_clock_offset_ns(index, seed) if has_offset else 0
        self._console, self._last_height = console, last_height
        self._launch, self._index, self._seed, self._outbox = launch, index, seed, outbox
        self._hosts = hosts = [address.host for address in launch.addresses]
        self._own_host = hosts[index]
        self._indexes = {host: peer for peer, host in enumerate(hosts)}
        # By socket type and local address.
        self._bound: dict[tuple[int, Address], Socket] = {}
        self._connections: dict[int, Connection] = {}
        # The connections that peers opened, by peer and remote id.
        self._accepted: dict[tuple[int, int], Connection] = {}
        self._peer_start_times: dict[int, int] = {}
        # By peer whose process has died: when it restarts.
        self._peer_restart_times_ns: dict[int, int] = {}
        self._unflushed: list[Connection] = []
        self._ticking: dict[Connection, None] = {}
        self._id_prefix = self._endpoint_count = self._height = 0
        outbox.flush_streams = self._flush_connections

    def attach_processes(self, processes: ProcessGroup, has_new_disk: bool) -> None:
        """Take the daemon's clock and deadlines, before any other call."""
        self._scheduler = scheduler = processes.daemon.scheduler
        self.get_time = scheduler.get_time
        # The clock is set only when the first step runs.
        scheduler.deadlines[self._set_id_prefix] = 0
        launch, outbox, console = self._launch, self._outbox, self._console
        sender = RequestSender(launch.rpc, processes, self._find_local_listener)
        self._rpc = RpcClient(launch, self._last_height, self._index, outbox, console, scheduler, sender)
        self._workload = Workload(launch, self._seed, sender, scheduler, outbox, console)
        self._rules = NodeRules(launch, processes, outbox, console)
        self._operator = Operator(
            launch, self._index, has_new_disk, processes, sender, self._send_operator_message, outbox, console
        )

    def _send_operator_message(self, peer: int, data: bytes) -> None:
        self.send_segment(peer, SEGMENT_HEADER.pack(OPERATOR, 0, 0, 0, 0, 0, 0, 0) + data)

    def _create_id(self) -> int:
        self._endpoint_count += 1
        return self._id_prefix << _COUNTER_BITS | self._endpoint_count % (1 << _COUNTER_BITS)

    def _set_id_prefix(self) -> None:
        del self._scheduler.deadlines[self._set_id_prefix]
        start_ms = (self.get_time() - self.clock_offset_ns) // MILLISECOND_NS & _START_TIME_MASK
        self._id_prefix = start_ms << _START_TIME_SHIFT - _COUNTER_BITS | self._seed & _SEED_MASK

    def _is_local(self, host: str) -> bool:
        return host in (self._own_host, "0.0.0.0") or host.startswith("127.")

    def _find_bound(self, socket_class: type[Socket], address: Address) -> Socket | None:
        for host in address.host, "0.0.0.0":
            bound = self._bound.get((socket_class.socket_type, Address(host, address.port)))
            if bound is not None and bound.reference_count and not bound.is_input_closed:
                return bound
        return None

    def _find_local_listener(self, port: int) -> Socket | None:
        return self._find_bound(Socket, Address(_LOOPBACK_HOST, port)) or self._find_bound(
            Socket, Address(self._own_host, port)
        )

    def attach(self, bound: Socket) -> None:
        self._bound[bound.socket_type, bound.local_address] = bound

    def is_listening(self, address: Address) -> bool:
        addresses = [address]
        if address.host == "0.0.0.0":
            addresses += [bound for _, bound in self._bound if bound.port == address.port]
        return any(self._find_bound(Socket, item) is not None for item in addresses)

    def get_source_host(self, destination_host: str) -> str:
        is_loopback = destination_host != self._own_host and self._is_local(destination_host)
        return _LOOPBACK_HOST if is_loopback else self._own_host

    def connect(self, socket: Socket, address: Address) -> None:
        if self._is_local(address.host):
            listener = self._find_bound(Socket, address)
            if listener is None:
                raise SystemCallError(errno.ECONNREFUSED)
            accepted = Socket()
            accepted.local_address, accepted.remote_address = address, socket.local_address
            connect_streams(socket, accepted)
            listener.add_to_backlog(accepted)
        elif address.host in self._indexes:
            socket.local_address = Address(self._own_host, socket.local_address.port)
            socket.remote_address, socket.is_connecting = address, True
            self._open_connection(socket, self._indexes[address.host], 0)
        else:
            raise SystemCallError(errno.ENETUNREACH)

    def _open_connection(self, socket: Socket, peer: int, remote_id: int) -> Connection:
        connection = Connection(self, socket, peer, self._create_id(), remote_id)
        self._connections[connection.local_id] = connection
        connection.open()
        return connection

    def send_datagram(self, source: Address, destination: Address, data: bytes) -> None:
        if len(data) > MAX_DATA_SIZE:
            raise SystemCallError(errno.EMSGSIZE)
        if self._is_local(destination.host):
            self._receive_datagram(Address(destination.host, source.port), destination, data)
        elif destination.host in self._indexes:
            header = SEGMENT_HEADER.pack(DATAGRAM, source.port, destination.port, 0, 0, 0, 0, 0)
            self.send_segment(self._indexes[destination.host], header + data)

    def _receive_datagram(self, source: Address, destination: Address, data: bytes) -> None:
        if isinstance(bound := self._find_bound(DatagramSocket, destination), DatagramSocket):
            bound.receive_datagram(source, data)

    def send_segment(self, peer: int, segment: bytes) -> None:
        # No height is skipped, so that a rule for it fires even if the node reports several at once.
        # The kernel would drop a message above the last height between nodes that have finished.
        self._height = self._last_height.limit_height(min(self._height, self._outbox.finalized_height) + 1)
        self._outbox.send(peer, encode_message(SEGMENT_TYPE, self._height, 0, segment))

    def schedule_flush(self, connection: Connection) -> None:
        self._unflushed.append(connection)

    def _flush_connections(self) -> None:
        for connection in self._unflushed:
            connection.flush()
        self._unflushed.clear()

    def schedule_tick(self, connection: Connection) -> None:
        if not self._ticking:
            now_ns = self.get_time()
            elapsed_ns = (now_ns - self.clock_offset_ns) % _TICK_NS
            self._scheduler.deadlines[self._handle_tick] = now_ns - elapsed_ns + _TICK_NS
        self._ticking[connection] = None

    def _handle_tick(self) -> None:
        del self._scheduler.deadlines[self._handle_tick]
        connections, self._ticking, now_ns = self._ticking, {}, self.get_time()
        for connection in connections:
            connection.handle_tick(now_ns)

    def schedule_keepalive(self, time_ns: int) -> None:
        deadlines = self._scheduler.deadlines
        deadlines[self._handle_keepalive] = min(time_ns, deadlines.get(self._handle_keepalive, time_ns))

    def _handle_keepalive(self) -> None:
        del self._scheduler.deadlines[self._handle_keepalive]
        for connection in list(self._connections.values()):
            connection.check_keepalive()

    def is_refusing(self, peer: int) -> bool:
        return self.get_time() < self._peer_restart_times_ns.get(peer, 0)

    def accept_connection(self, connection: Connection) -> None:
        if (listener := self._find_bound(Socket, connection.socket.local_address)) is None:
            connection.abort()
        else:
            listener.add_to_backlog(connection.socket)

    def remove_connection(self, connection: Connection) -> None:
        del self._connections[connection.local_id]
        self._accepted.pop((connection.peer, connection.remote_id), None)

    def _list_connections(self, peer: int) -> list[Connection]:
        return [connection for connection in self._connections.values() if connection.peer == peer]

    def deliver(self, sender: int | None, message: bytes) -> None:
        if sender is None and message == FINAL_QUERY_INPUT:
            self._rpc.start_final_query()
        elif sender is None:
            if not any(part.take_input(message) for part in (self._rules, self._operator, self._workload)):
                self._rpc.submit_transaction(message)
        elif len(message) >= DATA_OFFSET and has_valid_checksum(message):
            self._handle_segment(sender, message)
        else:
            # A `reset` or `corrupt` rule made this message.
            for connection in self._list_connections(sender):
                connection.abort()

    def _handle_segment(self, peer: int, message: bytes) -> None:
        flags, source_port, port, source_id, local_id, *counts = SEGMENT_HEADER.unpack_from(
            message, BODY_OFFSET
        )
        connection = self._connections.get(local_id)
        if connection is not None and connection.peer == peer and connection.remote_id in (0, source_id):
            if flags & RST:
                connection.handle_reset()
            else:
                sequence, expected, read_size = counts
                connection.handle_segment(
                    flags, source_id, sequence, expected, read_size, message[DATA_OFFSET:]
                )
            return
        source, destination = Address(self._hosts[peer], source_port), Address(self._own_host, port)
        if flags & DATAGRAM:
            self._receive_datagram(source, destination, message[DATA_OFFSET:])
        elif flags & OPERATOR:
            self._operator.take_message(peer, message[DATA_OFFSET:])
        elif flags & EXIT:
            self._handle_exit(peer, source_id, counts[-1])
        elif flags & SYN and not local_id and self._find_bound(Socket, destination):
            self._handle_syn(peer, source_id, source, destination)
        elif not flags & RST and not self._is_for_twin(local_id):
            self.send_segment(peer, SEGMENT_HEADER.pack(RST, port, source_port, local_id, source_id, 0, 0, 0))

    def _handle_exit(self, peer: int, seed: int, restart_ms: int) -> None:
        self._peer_restart_times_ns[peer] = restart_ms * MILLISECOND_NS
        for connection in self._list_connections(peer):
            if connection.remote_id and (connection.remote_id >> _COUNTER_BITS ^ seed) & _SEED_MASK == 0:
                connection.handle_peer_exit()

    def _is_for_twin(self, local_id: int) -> bool:
        """Test whether `local_id` is of another instance of this node that did not start before this one."""
        prefix = local_id >> _COUNTER_BITS
        # Until its first step has run, an instance has no prefix and no connection.
        return prefix != self._id_prefix and prefix | _SEED_MASK >= self._id_prefix > 0

    def _handle_syn(self, peer: int, source_id: int, source: Address, destination: Address) -> None:
        start_ms = source_id >> _START_TIME_SHIFT
        if start_ms > self._peer_start_times.get(peer, 0):
            # The peer has restarted. An idle connection to its former process would otherwise never fail.
            self._peer_start_times[peer] = start_ms
            for connection in self._list_connections(peer):
                if 0 < connection.remote_id >> _START_TIME_SHIFT < start_ms:
                    connection.handle_reset()
        if (peer, source_id) not in self._accepted:
            socket = Socket()
            socket.local_address, socket.remote_address = destination, source
            self._accepted[peer, source_id] = self._open_connection(socket, peer, source_id)
