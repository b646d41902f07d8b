"""The encoding of `Reproduction.inputs`: everything that a plug-in contributed to one run.

It is one version byte, then `RunInputs` as MessagePack, compressed with zlib. A larger one is a reference to
that MessagePack (files/recordings.py).
"""

import hashlib
import zlib
from typing import Annotated, Final

import msgspec
from msgspec import Meta, Struct

from forkhunt.files.recordings import REFERENCE_PREFIX, load_recording, store_recording
from forkhunt.model import abi
from forkhunt.model.errors import InputError
from forkhunt.model.revision import Revision
from forkhunt.model.scenario import MAX_INSTANCES

INPUTS_VERSION: Final = 1
# Of a recording without parts and its scenario together. A work result and a bundle's manifest each have
# to hold two such pairs, in base64.
MAX_ENCODED_SIZE: Final = 32 << 20
MAX_DECODED_SIZE: Final = 1 << 28

_DIGEST_SIZE: Final = 8
# A bundle can be edited, and the kernel uses these values without bounds checks.
_Offset = Annotated[int, Meta(ge=0, lt=abi.PAYLOAD_CAPACITY)]
_TypeCode = Annotated[int, Meta(ge=0, lt=256)]
_Sender = Annotated[int, Meta(ge=0, lt=MAX_INSTANCES)]
_Unsigned = Annotated[int, Meta(ge=0)]


class Observation(Struct, frozen=True, array_like=True):
    """A call of `History.find_messages`, with the length and the digest of its result."""

    message_type: _TypeCode
    height: _Unsigned
    message_count: _Unsigned
    digest: bytes


class ForgeryCall(Struct, frozen=True, array_like=True):
    """The adversary returned `messages` for the forgery of the rule at `rule_index`."""

    rule_index: _Unsigned
    trigger_digest: bytes
    observations: tuple[Observation, ...]
    messages: tuple[tuple[_Sender, bytes], ...]


class SignatureCheck(Struct, frozen=True, array_like=True):
    """A call of `Protocol.has_forged_signature`."""

    observations: tuple[Observation, ...]
    is_forged: bool


class RunInputs(Struct, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The declarations of a `Protocol`, and the results of its methods in one run.

    `signature_checks` is keyed by the digest of the corrupt message. `fault_limits` is keyed by the digest
    of the arguments, and `descriptions` by that of the name and the arguments of a `describe_*` method.
    """

    message_types: dict[str, _TypeCode]
    header_layout: tuple[_Offset, _Offset, _Offset, _Offset, tuple[_TypeCode, ...]]
    round_steps: tuple[str, ...]
    has_comparable_outputs: bool
    genesis: bytes
    initial_weights: tuple[_Unsigned, ...]
    transactions: tuple[bytes, ...] = ()
    forgery_calls: list[ForgeryCall] = []
    signature_checks: dict[bytes, list[SignatureCheck]] = {}
    # A limit that MessagePack's 64 bits cannot hold is a decimal string.
    fault_limits: dict[bytes, int | Annotated[str, Meta(pattern="^[0-9]{1,40}$")]] = {}
    descriptions: dict[bytes, str] = {}
    # Of the runtime that made the recording of a daemon's run.
    revision: Revision | None = None
    # Simulator version 2 stored these instead. Only `read_revision` uses them.
    normalizes_numbers: bool = False
    compares_value_types: bool = False
    has_exact_syncs: bool = False
    has_early_keepalive: bool = False
    checks_lost_heights: bool = False
    merges_initial_files: bool = False


def compute_digest(*values: object) -> bytes:
    """Return the digest of `values`. They are encoded as JSON, whose integers have no size limit."""
    return hashlib.blake2b(msgspec.json.encode(values), digest_size=_DIGEST_SIZE).digest()


def encode_inputs(inputs: RunInputs, scenario_size: int = 0) -> bytes:
    """Return the encoding of `inputs`. If with its scenario it exceeds a size limit, return a reference."""
    content = msgspec.msgpack.encode(inputs)
    if len(content) <= MAX_DECODED_SIZE:
        encoded = bytes([INPUTS_VERSION]) + zlib.compress(content)
        if scenario_size + len(encoded) <= MAX_ENCODED_SIZE:
            return encoded
    return store_recording(content)


def _read_content(encoded: bytes) -> bytes:
    if encoded[0] == REFERENCE_PREFIX[0]:
        return load_recording(encoded)
    if encoded[0] != INPUTS_VERSION:
        raise InputError(f"the recorded inputs have version {encoded[0]}; expected 1 or 2")
    decompressor = zlib.decompressobj()
    content = decompressor.decompress(encoded[1:], MAX_DECODED_SIZE + 1)
    if len(content) > MAX_DECODED_SIZE or not decompressor.eof:
        raise InputError(f"the recorded inputs are truncated, or exceed {MAX_DECODED_SIZE} bytes")
    return content


def decode_inputs(encoded: bytes) -> RunInputs:
    """Invert `encode_inputs` for a non-empty `encoded`. Invalid data raises InputError."""
    try:
        return msgspec.msgpack.decode(_read_content(encoded), type=RunInputs)
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the recorded inputs are corrupt: {error}") from None
