"""The specification's verdicts on what Prysm (node 0) and Lodestar (node 1) logged in real runs.

In the two runs with the reward bug, Lodestar adds 1 Gwei to each reward for a timely target.
"""

import base64
import lzma
import re
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import structs

from forkhunt.files.plugins import load_protocol
from forkhunt.model import segment
from forkhunt.model.violation import BLOCK_VALIDITY, NO_HEIGHT, REJECTED_BLOCK, LoggedStep, Violation
from forkhunt.protocols.ethereum.evidence import read_evidence
from forkhunt.protocols.ethereum.validity import judge_run
from forkhunt.triage.verification.exercise import ObservedRun
from forkhunt.triage.verification.old_run import follows_old_run

pytestmark = pytest.mark.slow


CLIENTS = "prysm", "lodestar"
judge_blocks = load_protocol("ethereum").judge_blocks


class RecordedLog:
    """A `StepLog` with one step for each (node, value of `log.evidence`) in `lines`."""

    def __init__(self, lines, honest_nodes=(0, 1), earlier_clients=()):
        self.lines, self.honest_nodes, self._earlier_clients = lines, frozenset(honest_nodes), earlier_clients

    def list_sends(self, message_type):
        return [
            (
                LoggedStep(index, index, node, CLIENTS[node], False, [], [], []),
                segment.encode_message(message_type, 0, 0, value),
            )
            for index, (node, value) in enumerate(self.lines)
        ]

    def list_earlier_clients(self, step_index):
        return self._earlier_clients


def read_lines(name):
    text = lzma.decompress((Path(__file__).parent / "logs" / f"{name}.log.xz").read_bytes())
    return [(int(node), value) for node, value in re.findall(rb"\[(\d)\] observer: evidence (.+)", text)]


def create_rejection(node, root):
    block_id = segment.compute_block_id(b"0x" + bytes(root).hex().encode())
    return Violation(
        node,
        CLIENTS[node],
        REJECTED_BLOCK,
        NO_HEIGHT,
        0,
        10**6,
        0,
        block_id,
        other_suspects=(CLIENTS[1 - node],),
    )


def get_last_verdict(log, node):
    return [verdict for item, verdict in judge_run(log).acceptances if item.step.node == node][-1]


def test_correct_clients_agree_with_the_specification_across_the_fork():
    log = RecordedLog(read_lines("fork-and-operations"))
    assert judge_blocks(log, []) == []
    run = judge_run(log)
    assert len(run.acceptances) == sum(value.startswith(b"block") for _, value in log.lines) == 62
    assert {state.fork.epoch for state in run.states.values()} == {0, 1}


@pytest.mark.parametrize("root_name", ["block", "state"])
def test_a_client_that_rejects_a_valid_block_is_named_with_its_first_wrong_field(root_name):
    log = RecordedLog(read_lines("reward-bug-rejects"))
    verdict = get_last_verdict(log, 0)
    rejection = create_rejection(1, verdict.root if root_name == "block" else verdict.block.state_root)
    [violation] = judge_blocks(log, [rejection])
    assert (violation.rule, violation.client, violation.other_suspects) == (BLOCK_VALIDITY, "lodestar", ())
    assert violation.detail.endswith("at slot 16, balances[0] is 32000855009 instead of 32000855008")


@pytest.mark.parametrize("is_rejected", [False, True])
def test_a_client_that_accepts_an_invalid_block_is_named_and_the_one_that_rejects_it_is_not(is_rejected):
    log = RecordedLog(read_lines("reward-bug-proposes"))
    [violation] = judge_blocks(log, [create_rejection(0, get_last_verdict(log, 1).root)] * is_rejected)
    assert (violation.rule, violation.client, violation.other_suspects) == (BLOCK_VALIDITY, "lodestar", ())
    assert "of slot 16, which the specification rejects" in violation.detail
    assert violation.detail.endswith("balances[0] is 32000607610 instead of 32000607609")


@pytest.mark.parametrize(("offset_ms", "expected"), [(-1, False), (0, True)])
def test_a_fix_must_repeat_the_old_run_only_until_the_parent_of_the_invalid_block(offset_ms, expected):
    """The sidecar logs a block after the node has sent it, so a fix differs before the violation."""
    log = RecordedLog(read_lines("reward-bug-proposes"))
    [violation] = judge_blocks(log, [])
    *_, parent, block = (item.step for item, _ in judge_run(log).acceptances if item.step.node == 1)
    assert parent.time_ms < block.time_ms == violation.time_ms
    scenario, result = SimpleNamespace(rules=()), SimpleNamespace(events=())
    old, new = (
        ObservedRun(scenario, result, {(1, 1): {b"value": 0}}, {(parent.time_ms + offset_ms, 1, checksum)})
        for checksum in (1, 2)
    )
    assert follows_old_run(violation, None, old, None, new) == expected


def test_a_byzantine_node_can_accept_an_invalid_block():
    assert judge_blocks(RecordedLog(read_lines("reward-bug-proposes"), honest_nodes=[0]), []) == []


def test_an_earlier_build_of_the_node_stays_a_suspect():
    [violation] = judge_blocks(RecordedLog(read_lines("reward-bug-proposes"), earlier_clients=("old",)), [])
    assert violation.other_suspects == ("old",)


@pytest.mark.parametrize("missing_prefix", [b"genesis", b"block"])
def test_a_rejection_names_both_clients_if_evidence_is_missing(missing_prefix):
    lines = read_lines("reward-bug-rejects")
    rejection = create_rejection(1, get_last_verdict(RecordedLog(lines), 0).root)
    first_values = [value for _, value in lines if value.startswith(missing_prefix)][:8]
    log = RecordedLog([line for line in lines if line[1] not in first_values])
    assert list(judge_blocks(log, [rejection])) == [rejection]


def test_a_block_with_a_wrong_signature_is_invalid():
    lines = read_lines("reward-bug-rejects")
    first, second = [
        item.data
        for item in read_evidence(RecordedLog(lines))
        if item.kind == "block" and item.step.node == 0
    ][:2]
    forged = first[:4] + second[4:100] + first[100:]
    [violation] = judge_blocks(
        RecordedLog([*lines, (0, b"block 0 %d %b" % (len(forged), base64.b64encode(forged)))]), []
    )
    assert structs.astuple(violation)[:3] == (0, "prysm", BLOCK_VALIDITY)
    assert "its signature is wrong" in violation.detail


def test_parts_are_joined_and_one_that_a_crash_cut_off_is_dropped():
    parts = [
        (0, b"state 0 6 YWJj"),
        (1, b"state 0 6 eHl6"),
        (0, b"state 3 6 ZGVm"),
        (1, b"block 0 1 YQ=="),
        (1, b"state 3 6 ZGVm"),
        (0, b"block 0 1 !"),
    ]
    items = read_evidence(RecordedLog(parts))
    assert [(item.step.node, item.kind, item.data) for item in items] == [
        (0, "state", b"abcdef"),
        (1, "block", b"a"),
    ]
