"""Which builds a finding names if neither a rule nor a reference model decides."""

from functools import partial

import pytest
from scripted_runtime import ScriptedRuntime, encode_finalization, encode_timer, encode_write
from test_masked_evidence import PROTOCOL, create_engine, create_scenario, submit_scenario

from forkhunt.engine.local import LocalEngine
from forkhunt.model import abi
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import can_share_id
from forkhunt.model.scenario import Crash, Match, Scenario
from forkhunt.simulator.simulator import Simulator

pytestmark = pytest.mark.usefixtures("disable_rule_monitor")

FIRST_BLOCK, SECOND_BLOCK = b"1" * 32, b"2" * 32


def analyze_scenario(engine, scenario):
    (candidate,) = submit_scenario(engine, scenario).candidates
    return engine.analyze(candidate, ()).cause


def analyze_pair(old_step, new_step, *rules):
    runtimes = {"old": ScriptedRuntime(old_step), "new": ScriptedRuntime(new_step)}
    for runtime in runtimes.values():
        runtime.has_protocol_timers = False
    scenario = Scenario(
        version=1, protocol="nerova", heights=2, clients=("new", "old", "old"), stakes=(1,) * 3, rules=rules
    )
    return analyze_scenario(LocalEngine(Simulator(PROTOCOL, runtimes)), scenario)


def run_old_step(item):
    """Finalize the first block, and then tell the other nodes."""
    if item.kind == abi.START:
        return [encode_finalization(1, FIRST_BLOCK), encode_timer(0, 100)]
    outputs = [abi.encode_record(abi.SEND, abi.BROADCAST, b"m"), encode_finalization(2, FIRST_BLOCK)]
    return outputs * (item.kind == abi.TIMER)


def test_node_that_contradicts_itself_is_named_although_its_build_does_not_fork_alone():
    def run_new_step(item):
        if item.kind == abi.START:
            return [
                encode_finalization(1, SECOND_BLOCK if item.time_ms else FIRST_BLOCK),
                encode_timer(0, 500),
            ]
        # Only a message of the old build leads to the write at which the node crashes.
        return [
            encode_write(0, 0, b"data") if item.kind == abi.MESSAGE else encode_finalization(2, FIRST_BLOCK)
        ]

    cause = analyze_pair(run_old_step, run_new_step, Crash(at=Match(type="write"), nodes=(0,)))
    assert (cause.culprits, cause.blame) == (("new",), "contradiction")
    assert cause.summary.startswith("new: forks")


def test_fork_that_no_build_is_seen_to_have_alone_names_both_as_suspects():
    def run_new_step(item):
        return [encode_finalization(height, SECOND_BLOCK) for height in (1, 2) if item.kind == abi.START]

    cause = analyze_pair(run_old_step, run_new_step)
    assert (cause.clients, cause.culprits) == (("new", "old"), ())
    assert cause.summary == "new or old: forks"
    # An earlier release stored this finding without any client.
    assert can_share_id(cause, Cause(cause.signature, "", (), cause.behavior, cause.trigger, is_fork=True))


def test_majority_alone_decides_no_finding():
    def run_step(item, result=b"-"):
        return [
            encode_finalization(height, bytes(16) + result) for height in (1, 2) if item.kind == abi.START
        ]

    runtimes = dict.fromkeys("ab", ScriptedRuntime(run_step))
    runtimes["c"] = ScriptedRuntime(partial(run_step, result=b"c"))
    scenario = Scenario(version=1, protocol="nerova", heights=2, clients=("a", "b", "c"), stakes=(1,) * 3)
    cause = analyze_scenario(LocalEngine(Simulator(PROTOCOL, runtimes)), scenario)
    assert (cause.blame, cause.culprits) == ("undecided", ())
    assert "c" in cause.clients[1:]


def test_majority_alone_decides_no_report_which_still_blocks():
    (report,) = submit_scenario(create_engine(), create_scenario("abc", (2, "c vote 2"))).reports
    assert (report.client, report.suspects, report.culprits) == (None, ("a", "b", "c"), ())
    assert (report.symptom.subjects, report.is_blocking) == (("c",), True)
