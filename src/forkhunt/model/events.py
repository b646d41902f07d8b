"""A daemon's events: the log lines and file operations at which rules can start (docs/scenarios.md).

The native runtime writes an EVENT record for each. The trace digest omits them, so a trigger changes a run
only through its rule.
"""

import struct
import zlib
from typing import Final, NamedTuple

import msgspec

from forkhunt.model.scenario import Match, Record

FILE_OPERATIONS: Final = ("create", "write", "truncate", "before_sync", "sync", "rename", "remove")

# The argument of an EVENT record. The first two have text. ACCEPTANCE_EVENT follows a successful `submit`.
LOG_EVENT, FILE_EVENT, TRIGGER_EVENT, ACCEPTANCE_EVENT, QUERY_START_EVENT, QUERY_END_EVENT = range(6)
# A REQUEST_EVENT is named by one of the prefixes and a template. The text of a NOTE_EVENT is a `RequestNote`.
REQUEST_EVENT, NOTE_EVENT, REQUESTS_END_EVENT = range(16, 19)
# The text of a CODE_EVENT has the 32-bit indexes of traced blocks (runtimes/native/breakpoints.py).
CODE_EVENT: Final = 32
# A joining node has given up, so the run no longer waits for it.
ABSENCE_EVENT: Final = 24
# The daemon has got SIGTERM.
SHUTDOWN_EVENT: Final = 28
REQUEST_PREFIX, REPLY_PREFIX, ERROR_PREFIX, CHECK_PREFIX = "request.", "reply.", "error.", "check."
# As a SUBMIT payload, it makes an instance with a QUERY_START_EVENT read all heights again, and then write a
# QUERY_END_EVENT, whose round is the first height without an answer, or 0 if unknown. A second such payload
# makes it retry from there, with an event for each answer. It is not UTF-8, so no transaction equals it.
FINAL_QUERY_INPUT: Final = b"\xfffinal query"
# The SUBMIT payloads of a graceful stop, and of the rules `join` and `leave`.
STOP_INPUT, JOIN_INPUT, LEAVE_INPUT = b"\xffstop", b"\xffjoin", b"\xffleave"
# The round of a QUERY_START_EVENT has a hash of the query's field, and above it one of its results' field.
FIELD_HASH_BITS: Final = 31
FIELD_HASH_MASK: Final = (1 << FIELD_HASH_BITS) - 1
# The trigger code, height and round. The text follows: a name, a space and a detail.
EVENT_HEADER: Final = struct.Struct("<qqq")
# As a height, it stands for the one after the node's last finalization.
CURRENT_HEIGHT: Final = -1
# Above the type codes of all other outputs. No rule has this code.
NO_TRIGGER: Final = 512


class EventTrigger(Record):
    """The keys of a `Match` that select events."""

    event: str | None = None
    log: str | None = None
    path: str | None = None
    operation: str | None = None

    def compute_code(self) -> int:
        """Return the type code that the kernel matches. It does not depend on the other rules."""
        return NO_TRIGGER + 1 + zlib.crc32(msgspec.json.encode(self))


def get_trigger(at: Match) -> EventTrigger | None:
    """Return the trigger of `at`, or None if it selects other outputs than events."""
    if at.event is None and at.log is None and at.path is None:
        return None
    return EventTrigger(at.event, at.log, at.path, at.type)


class DaemonEvent(NamedTuple):
    """One event of a run, after `restart_count` crashes of `node`.

    For a file operation, `name` is the operation and `detail` the path. For a log line, they are the
    name of its pattern and the `value` group. A request's event has its variables, or its reply.
    """

    time_ms: int
    node: int
    restart_count: int
    is_file_operation: bool
    name: str
    detail: str
    height: int
    round: int

    @property
    def is_request(self) -> bool:
        """Whether the harness sent a request, or got its reply or error."""
        return self.name.startswith((REQUEST_PREFIX, REPLY_PREFIX, ERROR_PREFIX, CHECK_PREFIX))


class CodeStep(NamedTuple):
    """The traced `blocks` of the build `client` that a process first ran in one step, in order.

    They are 32-bit indexes. If a crash cuts the step, they include the code after that point.
    """

    time_ms: int
    node: int
    restart_count: int
    client: str
    blocks: bytes
