"""The one interface through which the native runtime knows a daemon (docs/native.md)."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from types import MappingProxyType
from typing import Literal, NamedTuple

from msgspec import Struct

from forkhunt.model.description import LogPatterns, NodeVariables, Query, TransactionRequest, Variables
from forkhunt.model.events import EventTrigger
from forkhunt.model.limits import Limits
from forkhunt.model.messages import MessageHook
from forkhunt.model.requests import Command, Login, RequestTemplate, Variable
from forkhunt.model.revision import CURRENT_REVISION, Revision
from forkhunt.model.scenario import MAX_HEIGHTS


class Address(Struct, frozen=True, gc=False):
    """An IPv4 address in dotted form, and a port."""

    host: str
    port: int


class RpcPlan(NamedTuple):
    """The requests that the harness sends to one node. `variables` fill their templates."""

    query: Query | None = None
    submit: TransactionRequest | None = None
    variables: Variables = MappingProxyType({})
    requests: Mapping[str, RequestTemplate] = MappingProxyType({})
    request_variables: Mapping[str, Variable] = MappingProxyType({})
    headers: Mapping[str, str] = MappingProxyType({})
    logins: Mapping[str, Login] = MappingProxyType({})


class Launch(NamedTuple):
    """How to start one node. `files` are by absolute path, and `addresses` by node index.

    `environment` adds to the process's default variables, and overrides them. `heights`, the scenario's
    last height, `rpc` and the scenario's `triggers` apply to the `host` transport.
    """

    arguments: list[str]
    files: dict[str, bytes]
    directories: list[str]
    addresses: list[Address]
    environment: Mapping[str, str] = MappingProxyType({})
    heights: int = MAX_HEIGHTS
    rpc: RpcPlan = RpcPlan()
    triggers: tuple[EventTrigger, ...] = ()
    # The mount points of further disks.
    disks: tuple[str, ...] = ()
    # Commands that run in order before the first start, and commands that start with the daemon.
    setup: tuple[Command, ...] = ()
    processes: tuple[Command, ...] = ()
    revision: Revision = CURRENT_REVISION
    # How long a sync takes. With 0, each process draws that.
    sync_us: int = 0
    cpu_count: int = 1
    # With None, the defaults apply, and to exceed any limit is the client's failure, as in the client ABI.
    limits: Limits | None = None
    failing_calls: tuple[str, ...] = ()
    # Its `signing` has this node's values.
    messages: MessageHook | None = None
    # The daemon's milliseconds in one of a rule.
    time_scale: int = 1
    # Only for a described daemon.
    node_variables: NodeVariables | None = None
    is_joining: bool = False

    @property
    def has_gap_errors(self) -> bool:
        """Whether a failure that the simulator can have caused is an error that blames no client."""
        return self.limits is not None and self.revision >= Revision.GAP_ERRORS


class Daemon(ABC):
    """Translates between ABI records and a daemon's ordinary I/O. Every method is a pure function.

    A plug-in implements it in Python, or a build's description does through `DescribedDaemon`.
    """

    # What one message of the event kernel is: a frame of a TCP stream, a UDP datagram, or for "host",
    # a segment of any connection. Only "tcp" uses the handshake and the frames.
    transport: Literal["tcp", "udp", "host"] = "tcp"
    # Whether reports are ordinary lines of the log, on standard output or standard error.
    logs_reports: bool = False
    # The runtime applies `failure`, `applied` and the events of these, and `parse_report` any others.
    log_patterns: LogPatterns = LogPatterns()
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
