"""Signs a node's own votes and proposals again after an edit. Fields are named as in its .proto files."""

import base64
from collections.abc import Mapping
from typing import Any, Final

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from forkhunt.model.message_edits import apply_edit, select_values
from forkhunt.model.messages import Fields
from forkhunt.model.scenario import Edit
from forkhunt.protocols.daemon.protobuf import ProtobufCodec, encode_varint

# proto/tendermint/types/canonical.proto
_CANONICAL_CODEC: Final = ProtobufCodec("""
message Timestamp { int64 seconds = 1; int32 nanos = 2; }
message PartSetHeader { uint32 total = 1; bytes hash = 2; }
message BlockID { bytes hash = 1; PartSetHeader part_set_header = 2; }
message Vote {
    int32 type = 1; sfixed64 height = 2; sfixed64 round = 3; BlockID block_id = 4; Timestamp timestamp = 5;
    string chain_id = 6;
}
message Proposal {
    int32 type = 1; sfixed64 height = 2; sfixed64 round = 3; int64 pol_round = 4; BlockID block_id = 5;
    Timestamp timestamp = 6; string chain_id = 7;
}
message VoteExtension { bytes extension = 1; sfixed64 height = 2; sfixed64 round = 3; string chain_id = 4; }
""")
# The path of each signed message, the name of its signature, and the canonical type that is signed.
_SIGNATURES: Final = (
    (("vote", "vote"), "signature", "Vote"),
    (("vote", "vote"), "extension_signature", "VoteExtension"),
    (("proposal", "proposal"), "signature", "Proposal"),
)
# Go's zero time, which a receiver has for an absent timestamp.
_ZERO_TIME: Final = {"seconds": -62_135_596_800}


def _wrap_int32(value: int) -> int:
    return (value + (1 << 31)) % (1 << 32) - (1 << 31)


def _create_signed_bytes(canonical_type: str, message: Any, chain_id: str) -> bytes:
    """Return the bytes that a receiver verifies, after it has decoded `message`."""
    fields = {"timestamp": _ZERO_TIME, **message, "chain_id": chain_id.encode()}
    fields |= {name: _wrap_int32(fields[name]) for name in ("type", "round", "pol_round") if name in fields}
    block_id = {"part_set_header": {}, **fields.pop("block_id", {})}
    if block_id.get("hash") or any(block_id["part_set_header"].values()):
        fields["block_id"] = block_id
    data = _CANONICAL_CODEC.encode(canonical_type, fields)
    return encode_varint(len(data)) + data


def sign_message(original: Fields, edited: Fields, signing: Mapping[str, str]) -> Fields:
    """Return `edited` with new signatures for those of `original` that the node made, and no edit changed."""
    key = Ed25519PrivateKey.from_private_bytes(base64.b64decode(signing["private_key"])[:32])
    for path, name, canonical_type in _SIGNATURES:
        pairs: Any = zip(select_values(original, path), select_values(edited, path), strict=False)
        for old, new in pairs:
            # Ed25519 is deterministic, so this tells the node's own message from one that it relays.
            own_signature = key.sign(_create_signed_bytes(canonical_type, old, signing["chain_id"]))
            if old.get(name) == new.get(name) == own_signature:
                signature = key.sign(_create_signed_bytes(canonical_type, new, signing["chain_id"]))
                replacement = Edit(nodes=(), channel="", path=".".join((*path, name)), operation="borrow")
                edited = apply_edit(edited, replacement, signature)
    return edited
