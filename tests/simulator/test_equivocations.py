import pytest
from scripted_runtime import run_script

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.model import abi
from forkhunt.model.scenario import Corrupt, Match
from forkhunt.protocols.nerova.wire.codec import PRECOMMIT, PREVOTE, Vote, encode_vote

FIRST = Vote(PREVOTE, 1, 0, 0, b"a" * 16)


def list_equivocations(votes, *rules, **fields):
    def send_votes(item):
        if (item.kind, item.node) == (abi.START, 0):
            return [abi.encode_record(abi.SEND, abi.BROADCAST, encode_vote(vote, 0)) for vote in votes]
        return []

    result, _ = run_script(send_votes, *rules, node_count=4, **fields)
    return [
        (each.node, each.height, each.detail) for each in result.violations if each.rule == "equivocation"
    ]


def test_two_values_at_one_position_conflict():
    others = [Vote(PREVOTE, height, 0, 0, b"c" * 16) for height in range(2, 200)]
    votes = [FIRST, *others, Vote(PREVOTE, 1, 0, 0, bytes(16))]
    assert list_equivocations(votes) == [(0, 1, f"prevote for {'61' * 16} and nil")]
    assert list_equivocations(votes, byzantine=(0,)) == []


@pytest.mark.parametrize(
    "second",
    [
        FIRST,
        Vote(PRECOMMIT, 1, 0, 0, b"b" * 16),
        Vote(PREVOTE, 2, 0, 0, b"b" * 16),
        Vote(PREVOTE, 1, 1, 0, b"b" * 16),
        Vote(PREVOTE, 1, 0, 1, b"b" * 16),
    ],
)
def test_other_pairs_do_not_conflict(second):
    assert list_equivocations([FIRST, second]) == []


def test_a_corrupt_copy_is_not_the_senders_vote():
    assert list_equivocations([FIRST], Corrupt(at=Match(type="prevote"), offset=14, insert="00")) == []


def test_a_restart_bug_equivocates(build_clients, load_engine, clean_simulator):
    name = "second-vote-after-restart"
    witness = load_scenario(CLIENTS_DIRECTORY / "bugs" / name / "witness.toml")
    assert load_engine(build_clients([name])).simulator.run(witness).violations
    assert clean_simulator.run(witness).violations == ()
