"""What the native runtime needs to know about a protocol's daemons (docs/native.md)."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from types import MappingProxyType
from typing import Literal, NamedTuple

from msgspec import Struct


class Address(Struct, frozen=True, gc=False):
    """An IPv4 address in dotted form, and a port."""

    host: str
    port: int


class Launch(NamedTuple):
    """How to start one node. `files` are by absolute path, and `addresses` by node index.

    `environment` adds to the process's default variables, and overrides them.
    """

    arguments: list[str]
    files: dict[str, bytes]
    directories: list[str]
    addresses: list[Address]
    environment: Mapping[str, str] = MappingProxyType({})


class Daemon(ABC):
    """Translates between ABI records and a daemon's ordinary I/O. Every method is a pure function.

    Over UDP a datagram is one message, and the handshake and the frames are unused.
    """

    transport: Literal["tcp", "udp"] = "tcp"
    # How many bytes a node writes before the first frame of a connection that it opens.
    handshake_size: int = 0
    # The numbers of the files that a node creates before its first write. They exist on any disk that
    # is not empty, so their creation needs no record.
    implied_files: tuple[int, ...] = ()

    @abstractmethod
    def create_launch(self, index: int, genesis: bytes) -> Launch:
        """Describe the process of node `index`, given the payload of its START record."""

    def get_file_path(self, number: int) -> str:
        """Return the absolute path of the file with an ABI `number`."""
        raise NotImplementedError

    def get_file_number(self, path: str) -> int | None:
        """Invert `get_file_path`. None means that `path` has no fixed number."""
        return None

    def encode_handshake(self, sender: int | None) -> bytes:
        """Return what node `sender`, or a user for None, writes first on a connection."""
        return b""

    def encode_frame(self, message: bytes) -> bytes:
        """Return `message` as it appears in a stream."""
        return message

    def split_frames(self, data: bytes) -> tuple[list[bytes], bytes]:
        """Return the complete messages at the start of `data`, and the remaining bytes."""
        return [data], b""

    @abstractmethod
    def parse_report(self, line: bytes) -> tuple[int, bytes] | None:
        """Return the kind and payload of the FINALIZE or STATE record for a line of standard output.

        None sends the line to the log. ValueError means that the line is a malformed report.
        """
