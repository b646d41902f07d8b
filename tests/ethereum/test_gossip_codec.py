"""The codec and the signatures of gossip, checked with the specification's own types."""

import cramjam
import pytest

from forkhunt.files.plugins import load_protocol
from forkhunt.model.message_edits import apply_edit, list_fields
from forkhunt.model.scenario import Edit
from forkhunt.protocols.ethereum import gossip
from forkhunt.protocols.ethereum.reference import load_specification

CODEC = gossip.GossipCodec("")
SIGNING = {"first_validator": "0", "last_validator": "3"}


def edit_fields(fields, path, operation, value=0):
    return apply_edit(fields, Edit(nodes=(), channel="", path=path, operation=operation, value=value))


def decode_view(message_type, fields):
    data = bytes(cramjam.snappy.decompress_raw(CODEC.encode(message_type, fields)))
    return getattr(load_specification("electra"), message_type).decode_bytes(data)


def sign_attestation(path, operation, value):
    original = CODEC.create_example("SingleAttestation")
    edited = edit_fields(original, path, operation, value)
    return load_protocol("ethereum").sign_message("attestation", original, edited, SIGNING)


def has_signature_of(validator_index, fields):
    spec, view = load_specification("electra"), decode_view("SingleAttestation", fields)
    domain = spec.compute_domain(
        spec.DOMAIN_BEACON_ATTESTER, gossip._ELECTRA_VERSION, gossip._VALIDATORS_ROOT
    )
    public_key = spec.bls.SkToPk(gossip.derive_secret_key(validator_index))
    return spec.bls.Verify(public_key, spec.compute_signing_root(view.data, domain), view.signature)


@pytest.mark.parametrize("message_type", [item.message_type for item in gossip._SIGNATURES.values()])
def test_each_field_survives_an_edit_and_the_encoding(message_type):
    fields = CODEC.create_example(message_type)
    for index, (path, kind) in enumerate(list_fields(fields)):
        if kind == "integer":
            fields = edit_fields(fields, path, "set", index)
    assert CODEC.decode(message_type, CODEC.encode(message_type, fields)) == fields


def test_an_edit_can_make_a_malformed_message():
    fields = edit_fields(CODEC.create_example("SignedBeaconBlock"), "message.body.attestations", "resize", 9)
    with pytest.raises(ValueError, match="not a SignedBeaconBlock"):
        CODEC.decode("SignedBeaconBlock", CODEC.encode("SignedBeaconBlock", fields))


def test_integers_wrap_around_and_missing_fields_are_zero():
    view = decode_view("SingleAttestation", {"attester_index": -1})
    assert (view.attester_index, view.data.slot) == (2**64 - 1, 0)


def test_an_unknown_type_is_refused():
    with pytest.raises(ValueError, match="'process_block' is not a container"):
        CODEC.create_example("process_block")


def test_the_first_key_is_the_published_interop_key():
    assert gossip.derive_secret_key(0) == 0x25295F0D1D592A90B333E26E85149708208E9F8E8BC18F6C77BD62F8AD7A6866


def test_a_node_signs_only_with_its_own_keys():
    assert has_signature_of(0, sign_attestation("data.slot", "add", 1))
    assert has_signature_of(3, sign_attestation("attester_index", "set", 3))
    assert has_signature_of(0, sign_attestation("attester_index", "set", 4))
    assert sign_attestation("signature", "flip", 0)["signature"] == b"\1" + bytes(95)


def test_an_edited_block_cannot_have_the_state_root_of_another():
    original = CODEC.create_example("SignedBeaconBlock")
    blocks = (edit_fields(original, "message.body.graffiti", "flip", bit) for bit in (0, 1))
    signed = [gossip.sign_message("block", original, block, range(1)) for block in blocks]
    assert len({block["message"]["state_root"] for block in (original, *signed)}) == 3
