"""Stalls that several builds have, that end by themselves, or whose tests are slow."""

import struct

import pytest
from scripted_runtime import encode_finalization, encode_timer
from test_stall_reasons import CRASH, create_store, report_stalls

from forkhunt.model import abi
from forkhunt.model.finding import KnownReport
from forkhunt.model.scenario import Crash, Match, Scenario, Submit
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.triage import tuning
from forkhunt.triage.detection.stall_trials import StallTrials
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.usefixtures("disable_rule_monitor")


def create_client(recovery_ms, weights=(), round_number=0):
    """Return a client that finalizes after 100 ms, or `recovery_ms` after a restart, if that is not None."""

    def run_step(item):
        if item.kind == abi.TIMER:
            return [encode_finalization(1, b"v", weights)]
        delay_ms = recovery_ms if item.time_ms else 100
        message = abi.encode_record(abi.SEND, 63, struct.pack("<BQI", 2, 1, round_number))
        return [encode_timer(0, delay_ms), message] if delay_ms else []

    return run_step


def create_restart(*nodes, down_ms=100):
    return Crash(at=Match(time_ms=50), nodes=nodes, disk="keep", down_ms=down_ms)


def list_named_clients(reports):
    return [report.named_clients for report in reports if report.is_blocking]


@pytest.mark.parametrize("nodes", [(0,), (0, 1, 2)], ids=["lag", "stall"])
def test_halt_of_every_build_after_a_restart_blocks(nodes):
    scripts = dict.fromkeys("ab", create_client(None))
    engine, reports = report_stalls(scripts, ("a", "a", "b"), create_restart(*nodes))
    assert list_named_clients(reports) == [("a", "b")]
    assert "never recovers from faults that have ended" in engine.minimize_report(*reports).minimized_message


@pytest.mark.parametrize(("weights", "expected"), [((1,) * 6, True), ((1, 0) * 3, False), ((), False)])
def test_halt_that_needs_a_transaction_blocks_only_if_the_validators_are_known_to_stay(
    monkeypatch, weights, expected
):
    # This is the rule for a plug-in that allows every stall.
    monkeypatch.setattr(Nerova, "is_stall_allowed", lambda *_: True)
    # The default cluster has twice the three nodes.
    run_client, has_transaction = create_client(100, weights), {}

    def run_step(item):
        has_transaction[item.node] = item.kind == abi.SUBMIT or (item.time_ms and has_transaction[item.node])
        return [] if item.time_ms >= 150 and has_transaction[item.node] else run_client(item)

    rules = Submit(transaction=Transaction(steps=(BatchStep(amount=1),))), create_restart(0)
    _, (report,) = report_stalls(dict.fromkeys("ab", run_step), ("a", "a", "b"), *rules)
    assert report.is_blocking == expected


@pytest.mark.parametrize(("down_ms", "round_number"), [(100, 50), (600_000, 1), (600_000, 50)])
def test_late_recovery_of_one_build_is_a_stall_in_any_round(down_ms, round_number):
    scripts = {name: create_client(20_000 if name == "a" else 100, (), round_number) for name in "abc"}
    _, reports = report_stalls(scripts, ("a",) * 3, create_restart(0, 1, 2, down_ms=down_ms))
    assert list_named_clients(reports) == [("a",)]


def test_each_of_two_stalling_builds_gets_a_report():
    scripts = {name: create_client(None if name in "ab" else 100) for name in "abcde"}
    _, reports = report_stalls(scripts, ("a", "b", "c"), create_restart(0, 1))
    assert list_named_clients(reports) == [("a",), ("b",)]


def test_build_with_a_known_stall_is_still_the_reference_for_the_only_other_one():
    engine, _ = report_stalls({"a": create_client(100), "b": create_client(None)}, ("a", "b", "b"))
    wipe = Crash(at=Match(time_ms=50), nodes=(0, 1, 2), disk="wipe")
    scenario = Scenario(
        version=1, protocol="nerova", heights=1, clients=("a", "b", "b"), stakes=(1,) * 3, rules=(wipe,)
    )
    with observe_task(
        engine.simulator, (), [KnownReport("stall", "specific to a", "a", id="known")]
    ) as builder:
        builder.add_run(scenario, engine.simulator.run(scenario), is_unique=True)
    assert list_named_clients(report for report, _ in builder.sink.reports) == [("b",)]


@pytest.mark.parametrize(
    ("stalling_trial", "expected"), [(tuning.REQUIRED_STALL_COUNT - 1, []), (999, [("a",)])]
)
def test_slow_builds_need_as_many_trials_as_fast_ones(monkeypatch, stalling_trial, expected):
    is_finishing = StallTrials.is_finishing
    monkeypatch.setattr(tuning, "STALL_TEST_WORK", 0)
    # The other builds stall too, but with only one timing.
    monkeypatch.setattr(
        StallTrials,
        "is_finishing",
        lambda test, scenario: scenario.seed != stalling_trial and is_finishing(test, scenario),
    )
    scripts = {"a": create_client(None), "b": create_client(100), "c": create_client(100)}
    _, reports = report_stalls(
        scripts, ("a", "b", "c"), Crash(at=Match(time_ms=50), nodes=(0, 1, 2), disk="wipe")
    )
    assert list_named_clients(reports) == expected


def create_transaction_client(outputs):
    """Return a client that relays a transaction, and then has `outputs` instead of its finalization."""
    run_client, has_transaction = create_client(100), {}

    def run_step(item):
        if item.kind == abi.TIMER and has_transaction[item.node]:
            return outputs
        has_transaction[item.node] = item.kind in (abi.SUBMIT, abi.MESSAGE)
        broadcast = [abi.encode_record(abi.SEND, abi.BROADCAST, b"t")] * (item.kind == abi.SUBMIT)
        return broadcast if has_transaction[item.node] else run_client(item)

    return run_step


@pytest.mark.parametrize("known_reports", [[], [KnownReport("stall", "specific to a", "a", id="known")]])
def test_failure_of_the_only_other_build_does_not_excuse_a_halt(monkeypatch, known_reports):
    monkeypatch.setattr(Nerova, "is_stall_allowed", lambda *_: True)
    scripts = {"a": create_transaction_client([]), "b": create_transaction_client([b"\xff" * 8])}
    engine, _ = report_stalls(scripts, ("a", "a", "b"))
    rule = Submit(transaction=Transaction(steps=(BatchStep(amount=1),)))
    scenario = Scenario(
        version=1, protocol="nerova", heights=1, clients=("a", "a", "b"), stakes=(1,) * 3, rules=(rule,)
    )
    with observe_task(engine.simulator, (), known_reports) as builder:
        builder.add_run(scenario, engine.simulator.run(scenario), is_unique=True)
    reports = {(report.kind, report.client) for report, _ in builder.sink.reports if report.is_blocking}
    assert reports == {("client_failure", "b"), ("stall", "a")}


def create_replaying_client(last_restart_height=None):
    """Return a client that finalizes a height every 100 ms, after 20 s if it has restarted.

    It halts if it restarts at `last_restart_height`.
    """
    heights = {}

    def run_step(item):
        if item.kind == abi.TIMER:
            heights[item.node] += 1
            return [encode_finalization(heights[item.node], b"v"), encode_timer(0, 100)]
        if not item.time_ms:
            heights[item.node] = 0
        is_halted = heights[item.node] == last_restart_height
        return [] if is_halted else [encode_timer(0, 20_000 if item.time_ms else 100)]

    return run_step


@pytest.mark.parametrize(("last_restart_height", "expected"), [(None, []), (11, [("a", "b")])])
def test_cluster_that_meets_further_crashes_while_it_recovers_gets_more_time(last_restart_height, expected):
    crashes = [
        Crash(at=Match(height=height, type="finalize"), nodes=(0,), disk="keep", down_ms=1)
        for height in range(1, 12)
    ]
    scripts = dict.fromkeys("ab", create_replaying_client(last_restart_height))
    _, reports = report_stalls(scripts, ("a", "a", "b"), *crashes, heights=13)
    assert reports
    assert list_named_clients(reports) == expected


@pytest.mark.parametrize(("recovery_ms", "expected"), [(20_000, []), (None, [("a",)])])
def test_slow_recovery_from_the_loss_of_unsynced_writes_is_no_halt(recovery_ms, expected):
    store = create_store(syncs=False)

    def run_step(item):
        outputs = store(item)
        if item.kind == abi.START and not outputs and recovery_ms:
            return [encode_timer(0, recovery_ms)]
        return outputs

    _, reports = report_stalls(dict.fromkeys("ab", run_step), ("a", "a", "b"), CRASH)
    assert reports
    assert list_named_clients(reports) == expected
