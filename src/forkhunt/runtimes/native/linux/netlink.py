"""NETLINK_ROUTE sockets, from which a process learns its interfaces, addresses and routes (rtnetlink(7))."""

import errno
import socket
import struct
from typing import Final, NamedTuple

from forkhunt.model.daemon import Address
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.sockets import TYPE_MASK, DatagramSocket, SocketNetwork
from forkhunt.runtimes.native.linux.unix_sockets import UnixSockets
from forkhunt.runtimes.native.scheduler import PROCESS_ID

# struct nlmsghdr and struct sockaddr_nl.
_HEADER: Final = struct.Struct("<IHHII")
_ADDRESS: Final = struct.Struct("<H2xI4x")
_NLMSG_DONE, _RTM_NEWLINK, _RTM_GETLINK, _RTM_NEWADDR, _RTM_GETADDR = 3, 16, 18, 20, 22
_RTM_NEWROUTE, _RTM_GETROUTE = 24, 26
_NLM_F_MULTI, _NLM_F_DUMP = 0x2, 0x300
_IFLA_ADDRESS, _IFLA_IFNAME, _IFLA_MTU = 1, 3, 4
_IFA_ADDRESS, _IFA_LOCAL, _IFA_LABEL, _IFA_F_PERMANENT = 1, 2, 3, 0x80
_RTA_DST, _RTA_OIF, _RTA_PREFSRC = 1, 4, 7
_RT_TABLE_MAIN, _RTPROT_KERNEL, _RTN_UNICAST = 254, 2, 1
_RT_SCOPE_UNIVERSE, _RT_SCOPE_LINK, _RT_SCOPE_HOST = 0, 253, 254
_ARPHRD_ETHER, _ARPHRD_LOOPBACK = 1, 772
# IFF_UP | IFF_RUNNING | IFF_LOWER_UP, with IFF_LOOPBACK, or with IFF_BROADCAST | IFF_MULTICAST.
_LOOPBACK_FLAGS, _ETHERNET_FLAGS = 0x10049, 0x11043
_MTU: Final = 1500
# Any address of another network selects the node's own interface.
_REMOTE_HOST: Final = "192.0.2.1"
_KERNEL: Final = Address("0.0.0.0", 0)


class _Interface(NamedTuple):
    number: int
    name: bytes
    hardware_type: int
    flags: int
    hardware_address: bytes
    address: bytes
    prefix_length: int
    scope: int


_LOOPBACK: Final = _Interface(
    1, b"lo\0", _ARPHRD_LOOPBACK, _LOOPBACK_FLAGS, bytes(6), b"\x7f\0\0\1", 8, _RT_SCOPE_HOST
)


def _encode_attributes(attributes: dict[int, bytes]) -> bytes:
    return b"".join(
        struct.pack("<HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)
        for kind, value in attributes.items()
    )


def _encode_link(interface: _Interface) -> bytes:
    attributes = {
        _IFLA_IFNAME: interface.name,
        _IFLA_MTU: _MTU.to_bytes(4, "little"),
        _IFLA_ADDRESS: interface.hardware_address,
    }
    fields = interface.hardware_type, interface.number, interface.flags
    return struct.pack("<2xHiI4x", *fields) + _encode_attributes(attributes)


def _encode_address(interface: _Interface) -> bytes:
    attributes = {_IFA_ADDRESS: interface.address, _IFA_LOCAL: interface.address, _IFA_LABEL: interface.name}
    fields = socket.AF_INET, interface.prefix_length, _IFA_F_PERMANENT, interface.scope, interface.number
    return struct.pack("<4BI", *fields) + _encode_attributes(attributes)


def _encode_route(interface: _Interface) -> bytes:
    attributes = {
        _RTA_DST: interface.address[: interface.prefix_length // 8].ljust(4, b"\0"),
        _RTA_PREFSRC: interface.address,
        _RTA_OIF: interface.number.to_bytes(4, "little"),
    }
    kind = _RT_TABLE_MAIN, _RTPROT_KERNEL, _RT_SCOPE_LINK, _RTN_UNICAST
    return struct.pack("<2B2x4B4x", socket.AF_INET, interface.prefix_length, *kind) + _encode_attributes(
        attributes
    )


class NetlinkSocket(DatagramSocket):
    """Answers dumps. The interfaces never change, so a subscriber gets no message."""

    socket_type = socket.SOCK_RAW

    def __init__(self, flags: int, network: SocketNetwork) -> None:
        super().__init__(flags, network)
        address = socket.inet_aton(network.get_source_host(_REMOTE_HOST))
        ethernet = _Interface(
            2, b"eth0\0", _ARPHRD_ETHER, _ETHERNET_FLAGS, b"\2\0" + address, address, 24, _RT_SCOPE_UNIVERSE
        )
        self._interfaces = _LOOPBACK, ethernet

    def encode_local_address(self) -> bytes:
        return _ADDRESS.pack(socket.AF_NETLINK, PROCESS_ID)

    def encode_source(self) -> bytes:
        return _ADDRESS.pack(socket.AF_NETLINK, 0)

    def _list_records(self, request_type: int, family: int) -> list[tuple[int, bytes]]:
        has_addresses = family != socket.AF_INET6
        if request_type == _RTM_GETLINK:
            return [(_RTM_NEWLINK, _encode_link(interface)) for interface in self._interfaces]
        if request_type == _RTM_GETADDR:
            return [(_RTM_NEWADDR, _encode_address(item)) for item in self._interfaces if has_addresses]
        if request_type == _RTM_GETROUTE:
            return [(_RTM_NEWROUTE, _encode_route(item)) for item in self._interfaces[1:] if has_addresses]
        raise SystemCallError(errno.EOPNOTSUPP)

    def write(self, data: bytes, destination: Address | None = None) -> int:
        if len(data) <= _HEADER.size:
            raise SystemCallError(errno.EINVAL)
        _, request_type, flags, sequence, _ = _HEADER.unpack_from(data)
        if not flags & _NLM_F_DUMP:
            raise SystemCallError(errno.EOPNOTSUPP)
        records = self._list_records(request_type, data[_HEADER.size])
        for datagram in filter(None, (records, [(_NLMSG_DONE, bytes(4))])):
            messages = (
                _HEADER.pack(_HEADER.size + len(body), kind, _NLM_F_MULTI, sequence, PROCESS_ID) + body
                for kind, body in datagram
            )
            self.receive_datagram(_KERNEL, b"".join(messages))
        return len(data)


class NetlinkSockets(UnixSockets):
    """Adds this family to `UnixSockets`. The only peer is the kernel, so addresses are ignored."""

    def _is_netlink(self, number: int) -> bool:
        return isinstance(self._get(number), NetlinkSocket)

    def sys_socket(self, family: int, socket_type: int, protocol: int, *_: int) -> int:
        if family != socket.AF_NETLINK:
            return super().sys_socket(family, socket_type, protocol)
        if protocol != socket.NETLINK_ROUTE or socket_type & TYPE_MASK not in (
            socket.SOCK_RAW,
            socket.SOCK_DGRAM,
        ):
            return -errno.EPROTONOSUPPORT
        return self._descriptors.add(NetlinkSocket(socket_type, self._network))

    def sys_bind(self, number: int, address: int, *rest: int) -> int:
        return 0 if self._is_netlink(number) else super().sys_bind(number, address, *rest)

    def sys_connect(self, number: int, address: int, *rest: int) -> int | None:
        return 0 if self._is_netlink(number) else super().sys_connect(number, address, *rest)

    def _send(self, number: int, data: bytes, flags: int, name_address: int) -> int | None:
        return super()._send(number, data, flags, 0 if self._is_netlink(number) else name_address)
