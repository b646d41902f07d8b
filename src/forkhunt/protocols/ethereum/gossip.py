"""The codec of Electra's gossip, SSZ in snappy's block format, and the signatures of edited messages."""

import hashlib
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Final, NamedTuple

import cramjam

from forkhunt.model.message_edits import apply_edit, select_values, split_path
from forkhunt.model.messages import Fields, Value
from forkhunt.model.scenario import Edit
from forkhunt.protocols.ethereum.reference import load_specification

# As in clients/ethereum/sidecar/chain.go.
_ELECTRA_VERSION: Final = bytes.fromhex("20000094")
_VALIDATORS_ROOT: Final = hashlib.sha256(b"forkhunt").digest()
# The order of the groups of BLS12-381.
_KEY_MODULUS: Final = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
_OFFSET_SIZE: Final = 4


class _Signature(NamedTuple):
    """In a `message_type`, the validator at `signer_path` signs the `signed_field`."""

    message_type: str
    signed_field: str
    signer_path: str
    domain_name: str


# By the channel's name in the recipe.
_SIGNATURES: Final = {
    "block": _Signature("SignedBeaconBlock", "message", "message.proposer_index", "DOMAIN_BEACON_PROPOSER"),
    "attestation": _Signature("SingleAttestation", "data", "attester_index", "DOMAIN_BEACON_ATTESTER"),
    "aggregate": _Signature(
        "SignedAggregateAndProof", "message", "message.aggregator_index", "DOMAIN_AGGREGATE_AND_PROOF"
    ),
    "sync_message": _Signature(
        "SyncCommitteeMessage", "beacon_block_root", "validator_index", "DOMAIN_SYNC_COMMITTEE"
    ),
    "contribution": _Signature(
        "SignedContributionAndProof", "message", "message.aggregator_index", "DOMAIN_CONTRIBUTION_AND_PROOF"
    ),
}


def _get_type(name: str) -> Any:
    ssz_type = getattr(load_specification("electra"), name, None)
    if not hasattr(ssz_type, "fields"):
        raise ValueError(f"{name!r} is not a container of the Electra specification")
    return ssz_type


def _get_item_type(ssz_type: Any) -> Any | None:
    """Return None unless `ssz_type` is a list or a vector of other items than bits or bytes."""
    return (
        ssz_type.element_cls()
        if hasattr(ssz_type, "element_cls") and not issubclass(ssz_type, bytes)
        else None
    )


def _convert_view(view: Any) -> Value:
    """A list of bits stays in its encoding, so that an edit can change its length marker too."""
    if hasattr(view, "fields"):
        return {name: _convert_view(getattr(view, name)) for name in view.fields()}
    if isinstance(view, int):
        return int(view)
    return list(map(_convert_view, view)) if _get_item_type(type(view)) else bytes(view.encode_bytes())


def _create_example(ssz_type: Any) -> Value:
    if hasattr(ssz_type, "fields"):
        return {name: _create_example(field_type) for name, field_type in ssz_type.fields().items()}
    if (item_type := _get_item_type(ssz_type)) and not hasattr(ssz_type, "vector_length"):
        return [_create_example(item_type)]
    return _convert_view(ssz_type.default(None))


def _encode_sequence(items: Sequence[tuple[Any, Value | None]]) -> bytes:
    """Return the encoding of the fields of a container, or the items of a list, each after its type."""
    parts = [(ssz_type.is_fixed_byte_length(), _encode_value(ssz_type, value)) for ssz_type, value in items]
    offset = sum(len(data) if is_fixed else _OFFSET_SIZE for is_fixed, data in parts)
    fixed_part, variable_part = bytearray(), bytearray()
    for is_fixed, data in parts:
        if is_fixed:
            fixed_part += data
        else:
            fixed_part += (offset + len(variable_part)).to_bytes(_OFFSET_SIZE, "little")
            variable_part += data
    return bytes(fixed_part + variable_part)


def _encode_value(ssz_type: Any, value: Value | None) -> bytes:
    """Unlike the specification's encoder, this accepts any length, so that edits can be malformed."""
    match value:
        case dict():
            return _encode_sequence([(item, value.get(name)) for name, item in ssz_type.fields().items()])
        case list():
            return _encode_sequence([(ssz_type.element_cls(), item) for item in value])
        case int():
            size: int = ssz_type.type_byte_length()
            return (value % (1 << 8 * size)).to_bytes(size, "little")
        case bytes():
            return value
    return bytes(ssz_type.default(None).encode_bytes())


class GossipCodec:
    """Implements `MessageCodec`. A type is the name of a container in the specification."""

    def __init__(self, schema: str) -> None:
        if schema:
            raise ValueError("expected no schema, since the types are those of the specification")

    def decode(self, message_type: str, data: bytes) -> Fields:
        ssz_type = _get_type(message_type)
        try:
            view = ssz_type.decode_bytes(bytes(cramjam.snappy.decompress_raw(data)))
        except Exception as error:
            # The SSZ library raises the base class.
            raise ValueError(f"the message is not a {message_type} of Electra") from error
        return {name: _convert_view(getattr(view, name)) for name in view.fields()}

    def encode(self, message_type: str, fields: Fields) -> bytes:
        return bytes(cramjam.snappy.compress_raw(_encode_value(_get_type(message_type), fields)))

    def create_example(self, message_type: str) -> Fields:
        return {name: _create_example(item) for name, item in _get_type(message_type).fields().items()}


def derive_secret_key(validator_index: int) -> int:
    """Return the publicly known "interop" key of a validator."""
    digest = hashlib.sha256(validator_index.to_bytes(32, "little")).digest()
    return int.from_bytes(digest, "little") % _KEY_MODULUS


def _replace_value(fields: Fields, path: str, value: Value) -> Fields:
    return apply_edit(fields, Edit(nodes=(), channel="", path=path, operation="borrow"), value)


def sign_message(channel: str, original: Fields, edited: Fields, own_validators: range) -> Fields:
    """Return `edited` with a new outer signature, unless an edit has changed that or made it malformed.

    The signer is the one that `edited` names if the node has its key, and else that of `original`.
    """
    if (signature := _SIGNATURES.get(channel)) is None or edited.get("signature") != original.get(
        "signature"
    ):
        return edited
    signers = (
        index
        for fields in (edited, original)
        for index in select_values(fields, split_path(signature.signer_path))
    )
    if (signer := next((index for index in signers if index in own_validators), None)) is None:
        return edited
    spec, message_type = load_specification("electra"), _get_type(signature.message_type)
    if channel == "block":
        # Any edit makes the state root wrong. A unique one keeps `log.rejected` from naming the original.
        state_root = hashlib.sha256(_encode_value(message_type, edited)).digest()
        edited = _replace_value(edited, "message.state_root", state_root)
    view = None
    with suppress(Exception):
        view = message_type.decode_bytes(_encode_value(message_type, edited))
    if view is None or not isinstance(signer, int):
        return edited
    domain = spec.compute_domain(getattr(spec, signature.domain_name), _ELECTRA_VERSION, _VALIDATORS_ROOT)
    root = spec.compute_signing_root(getattr(view, signature.signed_field), domain)
    return edited | {"signature": bytes(spec.bls.Sign(derive_secret_key(signer), root))}
