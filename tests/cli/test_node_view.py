"""The tally in `explain` is the one that the node has."""

import re

import pytest

from forkhunt.explain.node_view import format_node_view
from forkhunt.explain.steps import RecordDecoder
from forkhunt.explain.timeline import TimelineEvent
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Scenario
from forkhunt.protocols.bft.codec import Vote
from forkhunt.protocols.tendermint.codec import HEADER, MESSAGE_TYPES, TendermintCodec

SCENARIO = Scenario(version=1, protocol="tendermint", clients=("a",) * 4, stakes=(1, 2, 4, 8))


def sign_prevote(signer, block=b"a" * 8):
    unsigned = TendermintCodec().encode_vote(Vote("prevote", 1, 0, signer, block))
    return unsigned + TendermintCodec().compute_signature(unsigned, signer)


@pytest.mark.parametrize(
    ("earlier", "expected"),
    [
        ([("send", sign_prevote(0))], 9),
        ([("receive", HEADER.pack(MESSAGE_TYPES["votes"], 1, 0, 1) + sign_prevote(2))], 12),
        ([("receive", sign_prevote(1)[:-1] + b"?")], 8),
        ([("receive", sign_prevote(1, None)), ("receive", sign_prevote(1))], 8),
    ],
    ids=["own", "relayed", "bad signature", "second vote"],
)
def test_power_so_far(earlier, expected):
    messages = [*earlier, ("receive", sign_prevote(3))]
    events = [
        TimelineEvent(0, 0, 0, kind, data.hex(), data[HEADER.size - 1], data) for kind, data in messages
    ]
    decoder = RecordDecoder(load_protocol("tendermint"), SCENARIO)
    lines = format_node_view(events, decoder, SCENARIO.stakes, range(1, 2))
    assert re.findall(r"power so far (\d+)/15", lines[-1]) == [str(expected)]


def test_tally_of_several_arrivals_has_the_time_of_the_last():
    events = [
        TimelineEvent(time_ms, 0, 0, "receive", "a prevote", signer, sign_prevote(signer))
        for time_ms, signer in ((4000, 1), (4080, 2))
    ]
    decoder = RecordDecoder(load_protocol("tendermint"), SCENARIO)
    assert format_node_view(events, decoder, SCENARIO.stakes, range(1, 2)) == [
        "  4000 ms  receives a prevote from nodes 1-2, until 4080 ms (power so far 6/15)"
    ]
