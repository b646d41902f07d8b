"""A run that reaches a limit of the simulator blames only a flood, and never passes unchecked."""

import pytest
from scripted_runtime import ScriptedRuntime, encode_finalization, encode_send, encode_timer, run_script

from forkhunt.engine.local import LocalEngine
from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.scenario import Hold, Pause, Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.simulator import state
from forkhunt.simulator.simulator import Simulator

RECEIVERS = tuple(range(1, 64))
HOUR_MS = 3_600_000


def run_sender(interval_ms, *rules):
    """Node 0 broadcasts 1,000 messages in each of 80 intervals, which is more than the events of a run."""

    def run_step(item):
        if item.node:
            return []
        is_last = item.time_ms >= 80 * interval_ms
        return (
            [encode_finalization(1, b"v")]
            if is_last
            else [encode_send() * 1000, encode_timer(0, interval_ms)]
        )

    return run_script(run_step, *rules, node_count=64, byzantine=RECEIVERS)[0]


@pytest.mark.parametrize("rule", [Pause(nodes=RECEIVERS, duration_ms=HOUR_MS), Hold(duration_ms=HOUR_MS)])
def test_retransmissions_during_a_long_fault_are_no_failure(rule):
    result = run_sender(1000, rule)
    assert (result.ending, result.failures) == ("finished", ())


def test_flood_during_a_short_fault_is_a_failure():
    (failure,) = run_sender(1, Pause(nodes=RECEIVERS, duration_ms=500)).failures
    assert (failure.node, failure.message) == (0, "output exceeds the capacity of a run")


@pytest.mark.parametrize(
    ("counter", "capacity", "expected_count"),
    [
        ("input_count", state.INPUT_CAPACITY, 1),
        ("arena_size", state.ARENA_CAPACITY, 1),
        ("arena_size", 1 << 20, 0),
    ],
)
def test_long_run_beyond_a_limit_is_counted_as_rejected_and_blames_nobody(counter, capacity, expected_count):
    def run_step(item):
        if item.kind == abi.START:
            return [encode_timer(0, 10)]
        simulator._workspace.memory[counter] = capacity  # As after millions of steps.
        return [encode_finalization(1, b"v")]

    simulator = Simulator(load_protocol("nerova"), {"a": ScriptedRuntime(run_step)})
    rules = (Pause(nodes=(0,), duration_ms=HOUR_MS),)
    scenario = Scenario(version=1, protocol="nerova", heights=1, clients=("a",), stakes=(1,), rules=rules)
    result = LocalEngine(simulator).run_scenarios([encode_scenario(scenario)], ())
    assert [report.key for report in result.reports if report.kind != "violation"] == []
    assert result.statistics.rejected_scenario_count == expected_count


@pytest.mark.usefixtures("disable_rule_monitor")
@pytest.mark.parametrize(
    ("message_count", "expected"), [(1, []), (1000, ["b: output exceeds the capacity of a run"])]
)
def test_run_that_only_its_shadows_fill_is_counted_as_rejected(message_count, expected):
    def run_node(item):
        return (
            [encode_send(), encode_timer(0, 10)] if item.kind == abi.START else [encode_finalization(1, b"v")]
        )

    def run_shadow(item):
        if item.kind == abi.TIMER and simulator._workspace.memory["has_shadows"]:
            simulator._workspace.memory["arena_size"] = state.ARENA_CAPACITY
        return [encode_send() * (message_count - 1), *run_node(item)]

    runtimes = {"a": ScriptedRuntime(run_node), "b": ScriptedRuntime(run_shadow)}
    simulator = Simulator(load_protocol("nerova"), runtimes)
    scenario = Scenario(version=1, protocol="nerova", heights=1, clients=("a",), stakes=(1,))
    result = LocalEngine(simulator).run_scenarios([encode_scenario(scenario)], ())
    assert ([report.key for report in result.reports], result.statistics.rejected_scenario_count) == (
        expected,
        1,
    )
