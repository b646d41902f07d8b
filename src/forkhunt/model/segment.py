"""The genesis and the messages of described daemons, which their plug-ins and the native runtime share."""

import hashlib
import struct
import zlib
from typing import Final

from msgspec import DecodeError, Struct, json

from forkhunt.model.events import EventTrigger
from forkhunt.model.revision import CURRENT_REVISION, Revision

SEGMENT_TYPE: Final = 1
# A vote that a node logged. Its type gives the index of the pattern that matched.
VOTE_TYPES: Final = tuple(range(2, 10))
# Logged votes and elections to which the protocol's safety rules apply.
PREVOTE_TYPE, PRECOMMIT_TYPE, LEADER_TYPE = range(10, 13)
# A block that a node logged as valid, or as invalid. The body is its id, as in a vote, and the matched text.
ACCEPTED_TYPE, REJECTED_TYPE = 13, 14
# The body is the text that a node logged for the plug-in's reference model.
EVIDENCE_TYPE: Final = 15
# The destination of votes. No node has this index, so the kernel only records them.
NO_RECEIVER: Final = 0xFFFE

TYPE_OFFSET, ROUND_OFFSET, HEIGHT_OFFSET, BODY_OFFSET = 4, 5, 9, 17
# A vote's body is an id of this size, and then the value. The id is a prefix of the value's hash. For a
# prevote or precommit it is a prefix of the value, to match the finalized value, and zeros for nil.
VOTE_HASH_SIZE: Final = 8
# Follows the decision in a finalized value. Then comes the hash of its execution results, unless pruned.
RESULTS_SEPARATOR: Final = b" with results "
# The argument of a FINALIZE record has the JSON type of the decision, and shifted, that of its results.
# Text from a log, a pattern or a whole response is UNTYPED.
UNTYPED, STRING, NON_STRING = range(3)
RESULTS_TYPE_SHIFT: Final = 2
_POSITION: Final = struct.Struct("<BIQ")

# Flags. A segment with SYN, FIN or data has a sequence number of its own.
SYN, FIN, RST, DATAGRAM, PROBE = 1, 2, 4, 8, 16
# Stands for the FIN or RST of each connection of a dead process.
EXIT: Final = 32
# Passes between the operators of two nodes (runtimes/native/operator.py), and reaches no socket.
OPERATOR: Final = 64
# Flags, source and destination port, source and destination endpoint, sequence number, next expected
# sequence number, and how many bytes the sender's application has read.
SEGMENT_HEADER: Final = struct.Struct("<BHHQQIIQ")
DATA_OFFSET: Final = BODY_OFFSET + SEGMENT_HEADER.size


class StartPayload(Struct, omit_defaults=True):
    """The JSON payload of START. `nodes` has the template variables of each node, `host` among them.

    A plug-in leaves `revision` unset. Only the replay of an earlier revision's recording sets it.
    """

    heights: int
    nodes: list[dict[str, str]]
    triggers: tuple[EventTrigger, ...] = ()
    variant: int = 0
    revision: Revision | None = None
    sync_us: int = 0
    cpu_count: int = 1
    # The nodes that are no initial members.
    joining: tuple[int, ...] = ()

    def get_revision(self) -> Revision:
        """Return the revision with which the nodes run."""
        return CURRENT_REVISION if self.revision is None else self.revision


def decode_revision(genesis: bytes) -> Revision:
    """Return the revision of a run with `genesis`. A plug-in's own format has the current one."""
    try:
        return json.decode(genesis, type=StartPayload).get_revision()
    except (DecodeError, UnicodeDecodeError):
        return CURRENT_REVISION


def encode_message(message_type: int, height: int, round_number: int, body: bytes) -> bytes:
    """Return `body` after a checksum and the position by which rules select it."""
    message = _POSITION.pack(message_type, round_number, height) + body
    return zlib.crc32(message).to_bytes(TYPE_OFFSET, "little") + message


def compute_block_id(value: bytes) -> bytes:
    """Return the id of the block that a log line names as `value`."""
    return hashlib.sha256(value).digest()[:VOTE_HASH_SIZE]


def encode_exit(height: int, seed: int, restart_ms: int) -> bytes:
    """Return the EXIT segment of the instance with `seed`. No port listens until the time `restart_ms`."""
    return encode_message(SEGMENT_TYPE, height, 0, SEGMENT_HEADER.pack(EXIT, 0, 0, seed, 0, 0, 0, restart_ms))


def has_valid_checksum(message: bytes) -> bool:
    """Test whether `message` is one that `encode_message` can return."""
    checksum = zlib.crc32(message[TYPE_OFFSET:]).to_bytes(TYPE_OFFSET, "little")
    return len(message) >= BODY_OFFSET and message[:TYPE_OFFSET] == checksum
