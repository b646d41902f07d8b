"""A vote shortly before its quorum, and a quorum with a late log, give the same lines."""

import pytest
from scripted_runtime import ScriptedRuntime, encode_finalization, encode_timer

from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi, segment
from forkhunt.model.scenario import Network, Scenario
from forkhunt.simulator.publication import listen_to_runs
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.sink import ObservationSink

BLOCK = b"a" * 8
LOG_TIMER, FINALIZE_TIMER = range(2)


def log_vote(vote_type):
    return abi.encode_record(
        abi.SEND, segment.NO_RECEIVER, segment.encode_message(vote_type, 1, 0, BLOCK * 2)
    )


def send_segment(receiver):
    return abi.encode_record(abi.SEND, receiver, segment.encode_message(segment.SEGMENT_TYPE, 1, 0, b""))


def create_script(lead_ms, *, is_faulty):
    """Node 0 proposes. Node 1 prevotes at once, and nodes 2 and 3 log their prevotes after `lead_ms`.

    If node 0 `is_faulty`, it needs only one prevote. Otherwise nodes 2 and 3 send theirs before the lines.
    """
    voters = []

    def run_step(item):
        if item.kind == abi.START:
            voters.clear()
            proposal = [log_vote(segment.PREVOTE_TYPE), send_segment(abi.BROADCAST)]
            return [encode_timer(FINALIZE_TIMER, 8000), *proposal * (item.node == 0)]
        if item.kind == abi.TIMER and item.argument == FINALIZE_TIMER:
            return [encode_finalization(1, b"x")]
        if item.kind == abi.TIMER:
            return [log_vote(segment.PREVOTE_TYPE), *[send_segment(0)] * is_faulty]
        if item.node == 0:
            voters.append(item.argument)
            return [log_vote(segment.PRECOMMIT_TYPE)] * (len(voters) == (1 if is_faulty else 2))
        if item.node == 1:
            return [log_vote(segment.PREVOTE_TYPE), send_segment(0)]
        return [encode_timer(LOG_TIMER, lead_ms), *[send_segment(0)] * (not is_faulty)]

    return run_step


@pytest.mark.parametrize("lead_ms", [15, 100, 500, 900])
@pytest.mark.parametrize("is_faulty", [True, False])
def test_precommit_within_a_second_before_its_quorum_is_reported_unless_the_log_is_late(lead_ms, is_faulty):
    runtime = ScriptedRuntime(create_script(lead_ms, is_faulty=is_faulty))
    simulator = Simulator(load_protocol("bft-daemon"), {"a": runtime})
    scenario = Scenario(
        version=1,
        protocol="bft-daemon",
        clients=("a",) * 4,
        stakes=(1,) * 4,
        heights=1,
        network=Network(10, 0, 1),
    )
    result, sink = simulator.run(scenario), ObservationSink(simulator)
    assert (result.violations, bool(result.confirming_faults)) == ((), True)
    with listen_to_runs(sink.add_observation), sink.triage_run(simulator, scenario, result):
        sink.finish()
    reports = [(item.report.kind, item.report.is_blocking) for item in sink.reports]
    assert reports == [("violation", True)] * is_faulty
