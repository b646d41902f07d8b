"""The protobuf codec, edits of decoded fields, and CometBFT's messages and signatures."""

import re

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.edit_generation import read_fields
from forkhunt.fuzzer.message_trials import try_messages
from forkhunt.model.message_edits import apply_edit, list_fields
from forkhunt.model.scenario import Edit, Observe
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.protocols.daemon.plugin import DaemonGenesis
from forkhunt.protocols.daemon.protobuf import ProtobufCodec
from forkhunt.simulator.simulator import create_simulator

CODEC = ProtobufCodec("""
syntax = "proto3";
package a.b;
import "other.proto";
option go_package = "example.org/x;y{";
/* message Hidden { */
message Outer {
  message Inner { sint32 offset = 1; Outer parent = 2; }
  enum Kind { FIRST = 0 [(name) = "}"]; SECOND = 1; }
  reserved 20 to 30;
  int32 number = 1;  // A comment; with a semicolon.
  string text = 2 [
    (gogoproto.customname) = "Text",
    (gogoproto.nullable) = false
  ];
  Inner inner = 3;
  repeated int32 numbers = 4;
  repeated .a.c.Item items = 5;
  oneof choice { Kind kind = 6; sfixed32 fixed = 7; }
  map<string, int32> counts = 8;
}
service Api { rpc Call(Outer) returns (Outer); }
package a.c;
message Item { fixed64 value = 1; }
""")
EMPTY = {"number": 0, "text": b"", "numbers": [], "items": [], "counts": []}


@pytest.mark.parametrize(
    ("data", "fields"),
    [
        ("", {}),
        ("089601", {"number": 150}),
        ("08feffffffffffffffff01", {"number": -2}),
        ("120774657374696e67", {"text": b"testing"}),
        ("1a020803", {"inner": {"offset": -2}}),
        ("1a00", {"inner": {"offset": 0}}),
        ("2206038e029ea705", {"numbers": [3, 270, 86942]}),
        ("2a090901000000000000002a00", {"items": [{"value": 1}, {"value": 0}]}),
        ("3000", {"kind": 0}),
        ("3dffffffff", {"fixed": -1}),
        ("0801f80107", {"number": 1, "": bytes.fromhex("f80107")}),
    ],
)
def test_wire_format(data, fields):
    assert CODEC.decode("a.b.Outer", bytes.fromhex(data)) == EMPTY | fields
    assert CODEC.encode("a.b.Outer", EMPTY | fields).hex() == data


@given(st.binary(max_size=40))
def test_any_bytes_decode_to_fields_that_encode_again_or_give_a_value_error(data):
    try:
        fields = CODEC.decode("a.b.Outer", data)
    except ValueError:
        return
    assert CODEC.decode("a.b.Outer", CODEC.encode("a.b.Outer", fields)) == fields


def test_example_of_a_recursive_type_has_every_field():
    fields = dict(list_fields(CODEC.create_example("a.b.Outer")))
    assert (fields["items.0.value"], fields["inner.parent"], fields["numbers"]) == (
        "integer",
        "message",
        "list",
    )


@pytest.mark.parametrize(
    ("schema", "message"),
    [
        ("message A { int32 a = 1 }", "unexpected } after 'int32 a = 1'"),
        ("message A { int32 a; }", "got 'int32 a'"),
        ("message A { int32 a = 1;", "the message A has no closing }"),
        ("message A { int32 a = 1; } message A {}", "defined twice"),
    ],
)
def test_invalid_schema_is_an_error(schema, message):
    with pytest.raises(ValueError, match=re.escape(message)):
        ProtobufCodec(schema)


FIELDS = {"number": 5, "text": b"ab", "items": [{"value": 1}, {"value": 2}]}


@pytest.mark.parametrize(
    ("path", "operation", "value", "change"),
    [
        ("number", "flip", 1, {"number": 7}),
        ("text", "flip", 8, {"text": b"ac"}),
        ("text", "add", 1, {"text": b"ab\0"}),
        ("text", "add", -9, {"text": b""}),
        ("text", "resize", (1 << 63) - 1, {"text": b"ab".ljust(1 << 20, b"\0")}),
        ("items", "resize", 3, {"items": [{"value": 1}, {"value": 2}, {"value": 1}]}),
        ("items.-1", "clear", 0, {"items": [{"value": 1}]}),
        ("items.2.value", "set", 9, {"items": [{"value": 9}, {"value": 2}]}),
        ("items.*.value", "add", 1, {"items": [{"value": 2}, {"value": 3}]}),
        ("inner.offset", "set", 1, {}),
        ("items.first.value", "set", 1, {}),
    ],
    ids=lambda value: repr(value)[:24],
)
def test_edit_changes_only_its_path(path, operation, value, change):
    edit = Edit(nodes=(), channel="", path=path, operation=operation, value=value)
    assert apply_edit(FIELDS, edit) == FIELDS | change


@pytest.fixture(scope="module")
def cometbft(build_clients):
    _, builds = load_campaign(build_clients(protocol="cometbft", runtime="native") / "campaign.toml")
    return create_simulator(load_protocol("cometbft"), builds)


def run_cometbft(simulator, client, *rules):
    """Return the result of a run with vote extensions, and the log of its honest nodes."""
    genesis, logs = DaemonGenesis(variant=1), []
    scenario = create_scenario(
        simulator.protocol, (client,) * 4, 10, heights=5, byzantine=(3,), genesis=genesis, rules=rules
    )
    result = simulator.run(scenario, on_step=lambda step: logs.append(step.log * (step.node != 3)))
    return result, b"".join(logs).decode(errors="replace")


@pytest.mark.slow
def test_description_of_cometbft_reads_the_messages_and_receivers_of_each_release(cometbft):
    try_messages(cometbft, [4])
    for client in cometbft.client_names:
        result, _ = run_cometbft(cometbft, client, Observe(nodes=(3,), subject="messages"))
        fields = read_fields(result.events)
        assert {"state", "data", "vote", "blocksync"} <= {field.channel for field in fields}
        assert not [
            event for event in result.events if event.detail.endswith(" -1") or "unread" in event.name
        ]


@pytest.mark.slow
def test_cometbft_accepts_the_signatures_of_edited_votes_and_proposals(cometbft):
    client = cometbft.client_names[-1]

    def create_edit(channel, path, **fields):
        return Edit(nodes=(3,), channel=channel, path=path, **{"operation": "flip"} | fields)

    _, log = run_cometbft(cometbft, client, create_edit("vote", "vote.vote.block_id.hash", copy_count=1))
    assert "conflicting votes" in log
    # A receiver logs a proposal only after it has verified the signature.
    change = create_edit("data", "proposal.proposal.block_id.hash", operation="resize", value=1)
    _, log = run_cometbft(cometbft, client, change, structs.replace(change, value=32))
    assert re.search(r"received proposal .* \(\w\w0{62}:", log)


@pytest.mark.slow
def test_public_advisory_replays_on_an_affected_release_only(cometbft):
    """https://github.com/cometbft/cometbft/security/advisories/GHSA-p7mv-53f2-4cwj"""
    edit = Edit(nodes=(3,), channel="vote", path="vote.vote.validator_index", operation="add", value=1000)
    results = [run_cometbft(cometbft, "0.38.11", edit)[0] for _ in range(3)]
    assert "nil pointer dereference" in results[0].failures[0].message
    assert len({(result.trace_digest, result.failures) for result in results}) == 1
    assert not run_cometbft(cometbft, "0.38.21", edit)[0].failures
