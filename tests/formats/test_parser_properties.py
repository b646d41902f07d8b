"""Seeded property tests: a parser returns a value or raises its own error, whatever the input."""

import json
import tomllib
from contextlib import suppress

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.explain.rules import format_cluster, format_rules
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario, format_scenario
from forkhunt.protocols.nerova.wire import codec, ledger_codec
from forkhunt.runtimes.wasm.binary import read_function_names

pytestmark = pytest.mark.slow


SETTINGS = settings(
    max_examples=300,
    deadline=None,
    derandomize=True,
    database=None,
    suppress_health_check=[HealthCheck.function_scoped_fixture, HealthCheck.too_slow],
)
BUGS = [
    "lock-lost-on-restart",
    "closed-account-revived",
    "catch-up-tip-unchecked",
    "transaction-trailing-bytes",
]
SCENARIOS = [(CLIENTS_DIRECTORY / "bugs" / name / "witness.toml").read_text() for name in BUGS]
SCENARIOS.append((CLIENTS_DIRECTORY / "raft" / "releases" / "transfer.toml").read_text())
CAMPAIGN = """\
version = 1
protocol = "nerova"
duration = "1d 12h"
builds = { go = { path = "a.wasm" }, c = { path = "a.wasm", runtime = "wasm" } }
search = { node_counts = [4, 64], node_count_weights = [1, 2], heights = 3, upgrades = [["go", "c"]] }
gate = { min_fired_faults = 1, blocking_reports = ["stall"] }
"""
BOUNDARIES = [-1, 0, 1, 3, 4, 63, 64, 128, 256, 2**31 - 1, 2**31, 2**32, 2**63 - 1, 2**63, 2**64, 10**30]
WORDS = [
    "",
    "\0",
    "\ud800",
    "a" * 5000,
    "9" * 5000,
    "2^99999",
    "max+1",
    "node:64",
    "0x",
    "\u0663s",
    "GO",
    "junk",
]
JSON_VALUES = st.recursive(
    st.sampled_from([None, True, 1.5, float("inf"), *BOUNDARIES, *WORDS]) | st.text(max_size=8),
    lambda items: st.lists(items, max_size=3) | st.dictionaries(st.sampled_from(WORDS), items, max_size=2),
    max_leaves=3,
)


@st.composite
def edit_bytes(draw, samples: list[bytes]) -> bytes:
    """Return one of `samples` with up to three short ranges replaced."""
    data = draw(st.sampled_from(samples))
    for _ in range(draw(st.integers(0, 3))):
        offset = draw(st.integers(0, len(data)))
        data = (
            data[:offset]
            + draw(st.binary(max_size=3))
            + data[offset + draw(st.sampled_from([0, 1, 2, 1 << 20])) :]
        )
    return data


def list_slots(value: object) -> list[tuple[dict | list, object]]:
    keys = value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ()
    return [slot for key in keys for slot in [(value, key), *list_slots(value[key])]]


@st.composite
def edit_document(draw, documents: list[dict]) -> dict:
    """Return a copy of one of `documents` with one value replaced or removed."""
    document = json.loads(json.dumps(draw(st.sampled_from(documents))))
    container, key = draw(st.sampled_from(list_slots(document)))
    if draw(st.integers(0, 7)) == 0:
        del container[key]
    else:
        container[key] = draw(JSON_VALUES)
    return document


def encode_documents(texts: list[str]) -> st.SearchStrategy[bytes]:
    documents = edit_document(list(map(tomllib.loads, texts)))
    return documents.map(lambda document: json.dumps(document, indent=1).encode()) | edit_bytes(
        [text.encode() for text in texts]
    )


@SETTINGS
@given(content=encode_documents(SCENARIOS))
def test_scenario_file_is_refused_or_round_trips_and_can_be_described(tmp_path, content):
    (tmp_path / "scenario").write_bytes(content)
    try:
        scenario = load_scenario(tmp_path / "scenario")
    except InputError as error:
        assert str(error).startswith(str(tmp_path / "scenario"))
        return
    protocol = load_protocol(scenario.protocol)
    assert decode_scenario(encode_scenario(scenario), protocol) == scenario
    (tmp_path / "scenario").write_text(format_scenario(scenario))
    assert load_scenario(tmp_path / "scenario") == scenario
    with suppress(InputError):
        protocol.encode_genesis(scenario)
        assert format_cluster(protocol.create_formatter(scenario), {})
        assert len(format_rules(protocol.create_formatter(scenario), ())) == len(scenario.rules)


@SETTINGS
@given(content=encode_documents([CAMPAIGN]))
def test_campaign_file_is_refused_or_loaded(tmp_path, content):
    (tmp_path / "a.wasm").write_bytes(b"\0asm\1\0\0\0")
    (tmp_path / "campaign").write_bytes(content)
    try:
        load_campaign(tmp_path / "campaign")
    except InputError as error:
        assert str(error).startswith(str(tmp_path / "campaign"))


@pytest.mark.parametrize("path", [("heights",), ("rules", 0, "at", "height"), ("rules", 5, "nodes", 0)])
def test_json_error_names_the_line(tmp_path, path):
    document = container = tomllib.loads(SCENARIOS[0])
    for key in path[:-1]:
        container = container[key]
    container[path[-1]] = 'w"r,o[ng'
    text = json.dumps(document, indent=1)
    (tmp_path / "scenario.json").write_text(text)
    line_number = text[: text.index("r,o[ng")].count("\n") + 1
    with pytest.raises(InputError, match=rf"scenario\.json:{line_number}: "):
        load_scenario(tmp_path / "scenario.json")


VOTE = codec.encode_vote(codec.WireVote(codec.PRECOMMIT, 1, 0, 0, b"b" * 16), 1)
TRANSACTION = ledger_codec.encode_wire_transaction(
    ledger_codec.WireTransaction(
        b"a", 1, 300, 2, b"m", (ledger_codec.WireStep(ledger_codec.BOND, b"b", 2**64 - 1),)
    )
)
BLOCK = codec.encode_block(codec.Block(1, b"p" * 16, 5, b"a", codec.Certificate(0, (VOTE,)), (TRANSACTION,)))
PROPOSAL = codec.encode_proposal(codec.WireProposal(1, 1, 0, 0, (VOTE,), BLOCK), 1)
BLOCKS = codec.encode_blocks(codec.Blocks(1, (codec.WireCommit(BLOCK, codec.Certificate(0, (VOTE, VOTE))),)))
GOSSIP = codec.encode_header(codec.TRANSACTION, 1, 0) + codec.encode_bytes(TRANSACTION)
RAFT_APPEND = bytes(4) + b"\x03" + bytes(12) + bytes.fromhex("080328013005 3a021001 4004")


@pytest.mark.parametrize(
    ("sample", "decode", "encode"),
    [
        (TRANSACTION, ledger_codec.decode_wire_transaction, ledger_codec.encode_wire_transaction),
        (BLOCK, codec.decode_block, codec.encode_block),
        (BLOCKS, codec.decode_blocks, codec.encode_blocks),
        (
            PROPOSAL,
            codec.decode_proposal,
            lambda proposal: (
                codec.encode_proposal(proposal, 1)[:-8] + codec.encode_uint64(proposal.signature)
            ),
        ),
    ],
    ids=["transaction", "block", "blocks", "proposal"],
)
@SETTINGS
@given(data=st.data())
def test_decoder_accepts_only_canonical_encodings(sample, decode, encode, data):
    content = data.draw(edit_bytes([sample]))
    with suppress(codec.MalformedError):
        assert encode(decode(content)) == content


@pytest.mark.parametrize("text", [SCENARIOS[0], SCENARIOS[-1]], ids=["nerova", "raft"])
def test_formatter_describes_any_bytes_in_printable_ascii(tmp_path, text):
    (tmp_path / "scenario").write_text(text)
    scenario = load_scenario(tmp_path / "scenario")
    formatter = load_protocol(scenario.protocol).create_formatter(scenario)

    @SETTINGS
    @given(edit_bytes([VOTE, PROPOSAL, BLOCKS, GOSSIP, TRANSACTION, RAFT_APPEND]), st.integers(0, 2**32 - 1))
    def check_bytes(data: bytes, code: int) -> None:
        texts = [
            formatter.format_message(0, data),
            formatter.format_transaction(data),
            formatter.format_value(data),
        ]
        for description in [*texts, formatter.format_state(code), formatter.format_timer(code % 16)]:
            assert description.isascii() and description.isprintable()

    check_bytes()
    if scenario.protocol == "raft":
        assert formatter.format_message(0, RAFT_APPEND) == "append (log term 1, index 5, commit 4, entries 1)"


@SETTINGS
@given(edit_bytes([b"\4name\0\2\1m\1\x09\2\0\2ab\1\2cd"]))
def test_any_name_section_is_read(section):
    """Validation skips custom sections, so this is the one part of a module that arrives unchecked."""
    assert isinstance(read_function_names(section), dict)
