"""The rules of protocols/bft/monitor, on a node whose every input and output a test chooses."""

from functools import partial

import pytest
from scripted_runtime import create_step_simulation, encode_finalization, run_script, run_steps

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi, segment
from forkhunt.model.scenario import MAX_UINT64, Corrupt, Crash, Inject, Match, Pause, Scenario
from forkhunt.protocols.bft import codec as bft
from forkhunt.protocols.nerova.wire.codec import PRECOMMIT, PREVOTE, WireVote, encode_vote
from forkhunt.protocols.tendermint.codec import TendermintCodec

FIRST = WireVote(PREVOTE, 1, 0, 0, b"a" * 16)
A, B = b"a" * 8, b"b" * 8
CODEC = TendermintCodec()


def list_equivocations(votes, *rules, **fields):
    def send_votes(item):
        if (item.kind, item.node) == (abi.START, 0):
            return [abi.encode_record(abi.SEND, abi.BROADCAST, encode_vote(vote, 0)) for vote in votes]
        return []

    result, _ = run_script(send_votes, *rules, node_count=4, **fields)
    return [
        (item.node, item.height, item.detail) for item in result.violations if item.rule == "equivocation"
    ]


def test_two_values_at_one_position_conflict():
    others = [WireVote(PREVOTE, height, 0, 0, b"c" * 16) for height in range(2, 200)]
    votes = [FIRST, *others, WireVote(PREVOTE, 1, 0, 0, bytes(16))]
    assert list_equivocations(votes) == [(0, 1, f"prevote for {'61' * 16} and nil")]
    assert list_equivocations(votes, byzantine=(0,)) == []


@pytest.mark.parametrize(
    "second",
    [
        FIRST,
        WireVote(PRECOMMIT, 1, 0, 0, b"b" * 16),
        WireVote(PREVOTE, 2, 0, 0, b"b" * 16),
        WireVote(PREVOTE, 1, 1, 0, b"b" * 16),
        WireVote(PREVOTE, 1, 0, 1, b"b" * 16),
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


def sign_votes(vote_type, round_number, block, signers, *, height=1, codec=CODEC):
    votes = {
        node: codec.encode_vote(bft.Vote(vote_type, height, round_number, node, block)) for node in signers
    }
    return [votes[node] + codec.compute_signature(votes[node], node) for node in signers]


def send_message(node, message, receiver=abi.BROADCAST):
    return node, abi.encode_record(abi.SEND, receiver, message)


def send_votes(vote_type, round_number, block, *signers, **options):
    return list(map(send_message, signers, sign_votes(vote_type, round_number, block, signers, **options)))


send_prevotes, send_precommits = partial(send_votes, "prevote"), partial(send_votes, "precommit")
LOCK_ON_A = [*send_prevotes(0, A, 0, 1, 2), *send_precommits(0, A, 0)]
FINALIZE_A = 0, encode_finalization(1, A)
RESTART = Crash(nodes=(0,), down_ms=5)


def list_violations(*steps, protocol="tendermint", **fields):
    violations = run_steps(steps, protocol=protocol, **{"node_count": 4} | fields).violations
    return [f"{item.rule} {item.variant}".strip() for item in violations if item.node == 0]


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([*LOCK_ON_A, *send_precommits(0, A, 1, 2), FINALIZE_A], []),
        ([*send_prevotes(0, A, 0, 1, 1), *send_precommits(0, A, 0)], ["precommit_quorum"]),
        ([*send_prevotes(0, A, 0, 1, 2), *send_precommits(1, A, 0)], ["precommit_quorum"]),
        (send_precommits(0, None, 0), []),
        ([*LOCK_ON_A, *send_precommits(0, A, 1), *send_precommits(1, A, 2), FINALIZE_A], ["finalize_quorum"]),
        ([*LOCK_ON_A, *send_precommits(0, A, 1), FINALIZE_A, *send_precommits(0, A, 2)], ["finalize_quorum"]),
        ([*LOCK_ON_A, *send_prevotes(1, B, 0)], ["lock"]),
        ([*LOCK_ON_A, RESTART, *send_prevotes(1, B, 0)], ["lock after a restart"]),
        ([*LOCK_ON_A, *send_prevotes(1, None, 0), *send_prevotes(2, A, 0)], []),
        ([*LOCK_ON_A, *send_prevotes(1, B, 1, 2, 3), *send_prevotes(2, B, 0)], []),
        ([*send_prevotes(1, B, 0), *LOCK_ON_A], ["round_order"]),
        # A crash can delay the first send of a logged precommit. Its lock still holds.
        ([*LOCK_ON_A[:3], RESTART, *send_prevotes(1, None, 0), LOCK_ON_A[3]], []),
        ([*LOCK_ON_A[:3], RESTART, *send_prevotes(1, B, 0), LOCK_ON_A[3]], ["lock"]),
        # A node counts its unsent votes, if it could have cast them.
        ([*send_prevotes(0, A, 1, 2), *send_precommits(0, A, 1, 2), FINALIZE_A], []),
        ([*send_precommits(0, A, 1, 2), FINALIZE_A], ["finalize_quorum"]),
        ([*LOCK_ON_A[1:], *send_prevotes(0, None, 0)], ["precommit_quorum"]),
    ],
)
def test_rules(steps, expected):
    assert list_violations(*steps) == expected


def test_the_order_of_outputs_within_a_step_is_free():
    outputs = [*send_prevotes(1, A, 0), FINALIZE_A, *send_precommits(0, A, 0), *send_prevotes(0, A, 0)]
    step = 0, b"".join(record for _, record in outputs)
    assert list_violations(*send_prevotes(0, A, 1, 2), *send_precommits(0, A, 1, 2), step) == []


def test_a_vote_counts_only_for_its_receivers():
    (vote,) = sign_votes("prevote", 0, A, [2])
    assert list_violations(*LOCK_ON_A[:2], send_message(2, vote, 3), LOCK_ON_A[3]) == ["precommit_quorum"]


@pytest.mark.parametrize(
    ("offset", "expected"),
    [(None, []), (9, []), (29, ["finalize_quorum in catch-up"])],
    ids=["intact", "round", "signature"],
)
def test_an_entry_of_a_certificate_counts_if_its_signature_fits(offset, expected):
    votes = [bytearray(vote) for vote in sign_votes("precommit", 0, A, [1, 2, 3])]
    if offset:
        votes[2][offset] ^= 1
    batch = CODEC.encode_commits(1, (bft.Commit(A, 0, tuple(map(bytes, votes))),))
    sends = [send_message(node, bytes(votes[node - 1]), 3) for node in (1, 2)]
    injection = Inject(sender=3, receivers=(0,), data=batch.hex())
    assert list_violations(*sends, injection, FINALIZE_A, byzantine=(3,)) == expected


@pytest.mark.parametrize(("last_byte", "expected"), [(None, []), (b"?", ["precommit_quorum"])])
def test_a_relayed_vote_counts_if_it_is_intact(last_byte, expected):
    own_vote, vote = sign_votes("prevote", 0, A, [1, 2])
    relay = send_message(1, bytes(17) + own_vote + vote[:-1] + (last_byte or vote[-1:]))
    assert list_violations(LOCK_ON_A[0], send_message(2, vote, 1), relay, LOCK_ON_A[3]) == expected


def test_bytes_that_look_like_a_vote_hide_no_overlapping_one():
    # The count and the first entry read as a precommit of node 0 at height 258.
    votes = bytes([3]) + b"".join(sign_votes("prevote", 0, A, [1, 2, 3]))
    sends = [send_message(node, *sign_votes("prevote", 0, A, [node]), 0) for node in (1, 2, 3)]
    relays = send_message(0, votes, 2), send_message(2, votes, 3)
    steps = *send_prevotes(0, A, 1, height=300), *sends, *relays, *send_precommits(0, A, 3)
    assert run_steps(steps, protocol="tendermint", node_count=4).violations == ()


@pytest.mark.parametrize(("surplus", "expected"), [(1, []), (0, ["finalize_quorum"])])
def test_a_quorum_is_exact_in_the_powers_that_the_node_reported(surplus, expected):
    header = Scenario(version=1, protocol="nerova", clients=("a",) * 64, stakes=(1,) * 63 + (1000,))
    send = partial(send_precommits, 0, A + A, codec=load_protocol("nerova").create_codec(header))
    weights = (0, MAX_UINT64 // 3 - surplus, *[0] * 61, MAX_UINT64 // 3 * 2 + surplus)
    steps = (
        *send(63),
        (0, encode_finalization(1, A + A, weights)),
        *send(63, height=2),
        (0, encode_finalization(2, A + A)),
    )
    assert list_violations(*steps, protocol="nerova", node_count=64, stakes=header.stakes) == expected


@pytest.mark.parametrize(
    ("reported_weights", "expected"),
    [
        ([(1, 1, 1, 1)], ["precommit_quorum"]),
        ([(1, 9, 1, 1)], []),
        ([(1, 1, 1, 1), (1, 9, 1, 1)], []),
        ([], []),
    ],
    ids=["no_quorum", "quorum", "conflict", "no_report"],
)
def test_a_node_without_a_report_has_the_powers_on_which_the_others_agree(reported_weights, expected):
    header = Scenario(version=1, protocol="nerova", clients=("a",) * 4, stakes=(1,) * 4)
    options = {"height": 2, "codec": load_protocol("nerova").create_codec(header)}
    votes = *send_prevotes(0, A + A, 0, 1, **options), *send_precommits(0, A + A, 0, **options)
    reports = [(node, encode_finalization(1, A + A, item)) for node, item in enumerate(reported_weights, 1)]
    assert list_violations(*reports, *votes, protocol="nerova") == expected
    assert list_violations(*votes, *reports, protocol="nerova") == expected


def test_the_context_names_the_miscount():
    steps = [*send_prevotes(0, A, 0, 1), *send_prevotes(0, B, 2), *send_precommits(0, A, 0)]
    (violation,) = run_steps(steps, protocol="tendermint", node_count=4).violations
    assert (violation.height, violation.round, violation.value) == (1, 0, A)
    assert violation.context[0] == "prevotes for other values"
    assert violation.detail.endswith("with prevotes of power 2 of 4, where a quorum is 3")


def log_votes(vote_type, round_number, block, *nodes):
    message = segment.encode_message(vote_type, 1, round_number, block * 2 or bytes(8))
    return [send_message(node, message, segment.NO_RECEIVER) for node in nodes]


log_prevotes, log_precommits = (
    partial(log_votes, segment.PREVOTE_TYPE),
    partial(log_votes, segment.PRECOMMIT_TYPE),
)
LOGGED_LOCK = [*log_prevotes(0, A, 0, 1, 2, 3), *log_precommits(0, A, 0)]
IDLE_STEP = 0, b""
EARLY_PRECOMMIT = [*log_prevotes(0, A, 0, 1), *log_precommits(0, A, 0)]
NIL_ROUND = log_prevotes(0, b"", 0, 1, 2, 3)
LATE_PRECOMMIT = [*log_prevotes(1, A, 0, 1), *log_precommits(1, A, 0)]
SEGMENT = send_message(2, segment.encode_message(segment.SEGMENT_TYPE, 1, 0, b""))
CRASH_OF_PEER = Crash(nodes=(2,), down_ms=1)


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([FINALIZE_A], []),
        ([*LOGGED_LOCK, *log_precommits(0, b"", 1, 2, 3), FINALIZE_A], ["finalize_quorum"]),
        ([*LOGGED_LOCK, *log_prevotes(1, B, 0)], ["lock"]),
        ([*LOGGED_LOCK, *log_prevotes(1, b"", 1, 2, 3), *log_prevotes(2, B, 0)], []),
        ([*LOGGED_LOCK, *log_prevotes(1, b"", 0, 1, 2), *log_prevotes(2, B, 0)], ["lock"]),
        ([*LOGGED_LOCK, IDLE_STEP, RESTART, *log_precommits(0, b"", 0), *log_prevotes(1, B, 0)], []),
        (
            [*LOGGED_LOCK, IDLE_STEP, IDLE_STEP, RESTART, *log_precommits(0, b"", 0)],
            ["equivocation after a restart"],
        ),
        ([*log_votes(segment.LEADER_TYPE, 2, b"", 1), *log_votes(segment.LEADER_TYPE, 3, b"", 0, 0)], []),
        (log_votes(segment.LEADER_TYPE, 2, b"", 1, 0), ["single_leader"]),
        ([*EARLY_PRECOMMIT, *log_prevotes(0, A, 2, 3)], []),
        ([*EARLY_PRECOMMIT, *log_prevotes(0, B, 2, 3)], ["precommit_quorum"]),
        ([*LOGGED_LOCK, *log_precommits(0, b"", 3), FINALIZE_A, *log_precommits(0, A, 1, 2)], []),
        # Node 2 can have sent its prevote, and crashed before the log line.
        ([*NIL_ROUND, SEGMENT, CRASH_OF_PEER, *LATE_PRECOMMIT], []),
        ([*NIL_ROUND, CRASH_OF_PEER, *LATE_PRECOMMIT], ["precommit_quorum"]),
        ([*NIL_ROUND, SEGMENT, CRASH_OF_PEER, *LATE_PRECOMMIT, *log_prevotes(1, B, 2)], ["precommit_quorum"]),
        ([*NIL_ROUND, SEGMENT, *LATE_PRECOMMIT, *log_prevotes(2, B, 2)], ["precommit_quorum"]),
    ],
)
def test_rules_on_logged_votes(steps, expected):
    assert list_violations(*steps, protocol="bft-daemon") == expected


@pytest.mark.parametrize("protocol", ["bft-daemon", "cometbft"])
@pytest.mark.parametrize(
    ("client", "later_votes", "expected"),
    [("c", [], []), ("c", log_prevotes(2, B, 2), ["precommit_quorum"]), ("a", [], ["precommit_quorum"])],
    ids=["silent_build", "logging_node", "logging_build"],
)
def test_node_that_restarts_into_a_build_without_vote_lines_counts_for_every_vote(
    protocol, client, later_votes, expected
):
    upgrade = Crash(nodes=(2,), down_ms=1, client=client)
    steps = *NIL_ROUND, upgrade, SEGMENT, *LATE_PRECOMMIT, *later_votes, *[(2, b"")] * 60
    simulator, scenario = create_step_simulation(steps, protocol=protocol, node_count=4)
    simulator = simulator.copy_with_runtimes({"c": simulator.runtimes["b"]})
    result = simulator.run(scenario, stop_event_count=simulator.run(scenario).event_count)
    assert [violation.rule for violation in result.violations] == expected


@pytest.mark.parametrize("protocol", ["bft-daemon", "cometbft"])
def test_upgrade_into_a_build_without_vote_lines_hides_no_violation_of_an_earlier_height(protocol):
    upgrade = (2, encode_finalization(3, A)), Crash(nodes=(2,), down_ms=1, client="c"), SEGMENT
    steps = *NIL_ROUND, *LATE_PRECOMMIT, *upgrade
    simulator, scenario = create_step_simulation(steps, protocol=protocol, node_count=4)
    violations = simulator.copy_with_runtimes({"c": simulator.runtimes["b"]}).run(scenario).violations
    assert [item.rule for item in violations if item.node == 0] == ["precommit_quorum"]


def test_vote_of_cometbft_counts_only_from_its_log_line():
    assert list_violations(*EARLY_PRECOMMIT, *log_prevotes(0, A, 2, 3), protocol="cometbft") == [
        "precommit_quorum"
    ]


def test_message_of_a_daemon_names_the_quorum_that_the_monitor_requires():
    steps = *EARLY_PRECOMMIT, *log_prevotes(0, b"", 2)
    [violation] = run_steps(steps, protocol="bft-daemon", node_count=3, stakes=(10,) * 3).violations
    assert violation.detail.endswith("power 20 of 30, where a quorum is 21")


def test_precommit_long_before_its_quorum_is_reported():
    steps = SEGMENT, *EARLY_PRECOMMIT, *[IDLE_STEP] * 100, *log_prevotes(0, A, 2, 3)
    assert list_violations(*steps, protocol="bft-daemon") == ["precommit_quorum"]


def test_pause_can_delay_the_line_of_a_vote():
    pause = Pause(nodes=(2, 3), duration_ms=1900)
    steps = SEGMENT, *EARLY_PRECOMMIT, pause, *[IDLE_STEP] * 100, *log_prevotes(0, A, 2, 3)
    assert list_violations(*steps, protocol="bft-daemon") == []


@pytest.mark.parametrize(("idle_count", "expected"), [(1, []), (60, ["precommit_quorum"])])
def test_vote_of_the_last_second_can_be_missing_from_the_log(idle_count, expected):
    steps = *NIL_ROUND, SEGMENT, *LATE_PRECOMMIT, *[(2, b"")] * idle_count
    simulator, scenario = create_step_simulation(steps, protocol="bft-daemon", node_count=4)
    result = simulator.run(scenario, stop_event_count=simulator.run(scenario).event_count)
    assert [violation.rule for violation in result.violations] == expected
