"""What the simulator and a node exchange about requests: SUBMIT payloads, and the notes in EVENT records."""

import zlib
from typing import Final, Literal

import msgspec
from msgspec import Struct

from forkhunt.model.requests import Request

# No transaction starts with either, because neither is UTF-8.
_REQUEST_PREFIX: Final = b"\xfe"
_READ_BACK_PREFIX: Final = b"\xfd"
# As a SUBMIT payload, it makes an instance write a REQUESTS_END_EVENT once no request is pending.
FINISH_REQUESTS_INPUT: Final = b"\xfffinish requests"


class ReadBack(Struct):
    """Asks a node for the check of a `request`, with the `values` that its variables had.

    The write is not lost if the node shows one of `alternatives` in its place.
    """

    request_id: str
    request: str
    values: dict[str, bytes]
    alternatives: "tuple[ReadBack, ...]" = ()
    is_marker: bool = False


class Sent(Struct, tag=True):
    """A node has sent a request that can change the keys that match the globs `keys`.

    `read_back` is empty without a check, or if the check needs a capture of the reply.
    """

    request_id: str
    request: Request
    keys: list[str]
    read_back: bytes


class Acknowledged(Struct, tag=True):
    """A `request` has succeeded. `summary` shows its variables, and `read_back` is empty without a check."""

    request_id: str
    request: str
    summary: str
    read_back: bytes


class Rejected(Struct, tag=True):
    """A request has failed without any effect."""

    request_id: str


class Checked(Struct, tag=True):
    """A node has read a write back, and the requests `alternative_ids`, and got `reply` for the write.

    Only a node that has shown a marker can have "lost" it. On any other node, it is "missing".
    """

    request_id: str
    outcome: Literal["present", "lost", "missing", "unknown"]
    reply: str
    alternative_ids: tuple[str, ...] = ()


RequestNote = Sent | Acknowledged | Rejected | Checked


def encode_request(request: Request) -> bytes:
    """Return the SUBMIT payload of a rule that sends `request`."""
    return _REQUEST_PREFIX + msgspec.json.encode(request, order="deterministic")


def encode_read_back(read_back: ReadBack) -> bytes:
    """Return the SUBMIT payload for `read_back`. The padding of large unique values compresses well."""
    return _READ_BACK_PREFIX + zlib.compress(msgspec.msgpack.encode(read_back))


def decode_read_back(payload: bytes) -> ReadBack:
    """Invert `encode_read_back`."""
    return msgspec.msgpack.decode(zlib.decompress(payload[1:]), type=ReadBack)


def decode_request_input(payload: bytes) -> Request | ReadBack | None:
    """Return what the SUBMIT `payload` asks for, or None for any other payload."""
    if payload.startswith(_REQUEST_PREFIX):
        return msgspec.json.decode(payload[1:], type=Request)
    if payload.startswith(_READ_BACK_PREFIX):
        return decode_read_back(payload)
    return None
