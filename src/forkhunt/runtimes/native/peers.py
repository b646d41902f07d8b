"""A node's peers, as its sockets see them."""

import typing
from collections.abc import Sequence

from forkhunt.model.daemon import Address, Daemon
from forkhunt.runtimes.native.described import DescribedDaemon
from forkhunt.runtimes.native.frames import FramedTransport
from forkhunt.runtimes.native.host import Host
from forkhunt.runtimes.native.linux.sockets import Network
from forkhunt.runtimes.native.outbox import Outbox


class Transport(Network, typing.Protocol):
    """Connects a process's sockets to the event kernel's messages."""

    def deliver(self, sender: int | None, message: bytes) -> None:
        """Take `message` from node `sender`, or a transaction from a user for None."""


class Peers:
    """Implements `Transport` with real TCP for a described daemon, and with frames for any other."""

    def __init__(self, daemon: Daemon, addresses: Sequence[Address], index: int, outbox: Outbox) -> None:
        transport: Transport
        if isinstance(daemon, DescribedDaemon):
            transport = Host(daemon, [address.host for address in addresses], index, outbox)
        else:
            transport = FramedTransport(daemon, addresses, index, outbox)
        self.set_scheduler, self.attach = transport.set_scheduler, transport.attach
        self.connect, self.send_datagram = transport.connect, transport.send_datagram
        self.deliver = transport.deliver
