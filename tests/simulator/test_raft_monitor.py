"""Raft's safety rules, on node 0 of three, whose every input and output a test chooses."""

import pytest
from scripted_runtime import encode_finalization, run_steps

from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Submit
from forkhunt.protocols.raft import wire
from forkhunt.protocols.raft.commands import Change

RESTART = Crash(nodes=(0,), down_ms=5)


def send_message(message_type, sender, receiver, term, **fields):
    fields |= {"receiver": receiver + 1, "term": term}
    pairs = ((getattr(wire, f"{name.upper()}_FIELD") << 3, value) for name, value in fields.items())
    envelope = bytes([0, 0, 0, 0, message_type]).ljust(wire.ENVELOPE_SIZE, b"\0")
    return sender, abi.encode_record(abi.SEND, receiver, envelope + b"".join(map(bytes, pairs)))


def request_vote(candidate, term, index):
    return send_message(wire.VOTE, candidate, 0 if candidate else 1, term, log_term=term - 1, index=index)


def grant_vote(candidate, term):
    return send_message(wire.VOTE_RESPONSE, 0 if candidate else 1, candidate, term)


def apply_entry(index):
    return 0, encode_finalization(index, (1).to_bytes(9, "little"))


ACKNOWLEDGE_5 = [request_vote(1, 2, 1), send_message(wire.APPEND_RESPONSE, 0, 1, 2, index=5)]
FIRST_APPEND = send_message(wire.APPEND, 0, 1, 2, log_term=1, index=3)
LEAD_AFTER_3 = [request_vote(0, 2, 3), grant_vote(0, 2), FIRST_APPEND]


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([grant_vote(1, 2), grant_vote(1, 2), grant_vote(2, 3)], []),
        ([grant_vote(1, 2), grant_vote(2, 2)], ["equivocation"]),
        ([grant_vote(2, 3), RESTART, *ACKNOWLEDGE_5], ["term_order after a restart"]),
        ([*ACKNOWLEDGE_5, request_vote(2, 3, 5), grant_vote(2, 3)], []),
        ([*ACKNOWLEDGE_5, request_vote(2, 3, 4), grant_vote(2, 3)], ["vote_restriction"]),
        ([*ACKNOWLEDGE_5, RESTART, request_vote(0, 3, 4)], ["durability after a restart"]),
        (
            [*ACKNOWLEDGE_5, RESTART, send_message(wire.APPEND_RESPONSE, 0, 1, 2, index=5, reject=1)],
            ["durability after a restart"],
        ),
        # A later leader can replace an entry that is not committed.
        ([*ACKNOWLEDGE_5, send_message(wire.APPEND, 2, 0, 3), RESTART, request_vote(0, 3, 4)], []),
        ([request_vote(0, 2, 3), FIRST_APPEND], ["election_quorum"]),
        ([*(Submit(node=0, transaction=Change(node, "absent")) for node in (1, 2)), FIRST_APPEND], []),
        ([*LEAD_AFTER_3, send_message(wire.APPEND_RESPONSE, 1, 0, 2, index=4), apply_entry(4)], []),
        (
            [*LEAD_AFTER_3, send_message(wire.APPEND_RESPONSE, 1, 0, 2, index=3), apply_entry(3)],
            ["commit_quorum"],
        ),
        ([send_message(wire.APPEND, 1, 0, 2, commit=3), apply_entry(3)], []),
        ([send_message(wire.APPEND, 1, 0, 2, commit=3), apply_entry(4)], ["commit_quorum"]),
        (
            [send_message(wire.APPEND, 1, 0, 1, commit=3), apply_entry(3), RESTART, request_vote(0, 2, 2)],
            ["durability after a restart"],
        ),
    ],
)
def test_rules(steps, expected):
    violations = run_steps(steps, protocol="raft", node_count=3).violations
    assert [f"{item.rule} {item.variant}".strip() for item in violations if item.node == 0] == expected
