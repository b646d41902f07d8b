"""Raft allows a halt only if the configurations that its nodes have applied can explain it."""

import pytest

from forkhunt.files.plugins import load_protocol
from forkhunt.model.protocol import StalledState
from forkhunt.model.scenario import Scenario, Submit
from forkhunt.protocols.raft.commands import Change, Joint, Propose, encode_command
from forkhunt.protocols.raft.genesis import RaftGenesis

LAST_HEIGHT = 9
REMOVAL = Change(1, "absent")


def is_allowed(entries, applied_heights, *, rounds=None, **options):
    """`entries` are at the heights from 2 on."""
    count = len(applied_heights)
    scenario = Scenario(
        version=1,
        protocol="raft",
        heights=LAST_HEIGHT,
        clients=("a",) * count,
        stakes=(1,) * count,
        genesis=RaftGenesis(**options),
        rules=tuple(Submit(transaction=entry) for entry in entries),
    )
    term = (2).to_bytes(8, "little")
    values = dict.fromkeys(range(1, LAST_HEIGHT + 1), term + b"\x00")
    values |= {height: term + encode_command(entry, scenario, "") for height, entry in enumerate(entries, 2)}
    heights = dict(enumerate(applied_heights))
    state = StalledState(heights, dict(enumerate(rounds or (0,) * count)), (1,) * count, 0, heights, values)
    return load_protocol("raft").is_stall_allowed(scenario, state)


@pytest.mark.parametrize(
    ("entries", "applied_heights", "expected"),
    [
        ([Propose()], (1, 2), False),
        ([REMOVAL], (2, 2), False),
        ([REMOVAL], (2, 3), False),
        # Node 0 needs the vote of node 1, which can have a longer log and cannot campaign.
        ([REMOVAL], (1, 2), True),
        ([Change(1, "learner")], (1, 2), True),
        ([REMOVAL], (2, 1), False),
        ([REMOVAL], (1, 2, 1), False),
        ([Change(2, "absent"), REMOVAL], (2, 3, 3), True),
        ([Change(0, "absent"), REMOVAL], (3, 3), False),
        ([Joint(((1, "absent"),))], (1, 2), False),
        ([Joint(((1, "absent"),)), Joint()], (2, 3), True),
        ([Joint(((1, "absent"),)), Joint()], (3, 2), False),
    ],
)
def test_halt_is_allowed_only_if_no_voter_may_be_electable(entries, applied_heights, expected):
    assert is_allowed(entries, applied_heights) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the state has no node's last entry")
def test_halt_is_forbidden_if_the_voter_that_missed_a_removal_has_the_longest_log():
    assert not is_allowed([REMOVAL], (1, 2))


def test_halt_is_allowed_if_removed_nodes_can_disrupt_every_election():
    """Nodes 4 and 5 need the votes of removed nodes, and their requests reset the timer of node 0."""
    entries = [Joint(tuple((node, "absent") for node in range(1, 6))), Joint()]
    assert is_allowed(entries, (3, 3, 3, 3, 1, 1))


@pytest.mark.parametrize(
    ("learner_round", "options", "expected"), [(1, {}, True), (0, {}, False), (1, {"pre_vote": True}, False)]
)
def test_learner_of_a_higher_term_may_lag_unless_it_answers_the_leader(learner_round, options, expected):
    entries, rounds = [Change(1, "learner")], (0, learner_round)
    assert is_allowed(entries, (LAST_HEIGHT, 2), rounds=rounds, **options) == expected
