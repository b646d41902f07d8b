"""The libp2p test identity of each node. Anyone can derive these keys."""

import base64
import hashlib
from functools import cache
from typing import Final

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

_BASE58_DIGITS: Final = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"


def _encode_key(key: bytes) -> bytes:
    """Return libp2p's protobuf message for a secp256k1 key."""
    return b"\x08\x02\x12" + bytes([len(key)]) + key


def _encode_peer_id(public_key: bytes) -> str:
    """Return the identity multihash of `public_key` in base58, in which its leading zero byte is a "1"."""
    number, digits = int.from_bytes(bytes([len(public_key)]) + public_key), ""
    while number:
        number, digit = divmod(number, len(_BASE58_DIGITS))
        digits = _BASE58_DIGITS[digit] + digits
    return "1" + digits


@cache
def create_identity(index: int) -> dict[str, str]:
    """Return the template variables for the key of node `index`."""
    private_key = hashlib.sha256(b"libp2p node %d" % index).digest()
    point = ec.derive_private_key(int.from_bytes(private_key), ec.SECP256K1()).public_key()
    public_key = _encode_key(point.public_bytes(Encoding.X962, PublicFormat.CompressedPoint))
    return {
        "peer_id": _encode_peer_id(public_key),
        "p2p_key_hex": private_key.hex(),
        "p2p_private_key": base64.b64encode(_encode_key(private_key)).decode(),
        "p2p_public_key": base64.b64encode(public_key).decode(),
    }
