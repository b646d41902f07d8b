"""A failure that needs the stakes of a Byzantine quorum, but none of its messages, is no designed stop."""

import struct

import pytest
from scripted_runtime import ScriptedRuntime, encode_finalization
from test_masked_evidence import MALFORMED_RECORD

from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.usefixtures("disable_rule_monitor")


@pytest.mark.parametrize("byzantine", [(), (1,), (1, 2)])
def test_overflow_of_the_total_power_is_reported_beside_a_byzantine_quorum(byzantine):
    def run_step(item):
        has_overflow = item.kind == abi.START and sum(struct.unpack("<16x3Q", item.payload)) >= 1 << 32
        return [MALFORMED_RECORD if has_overflow and item.node == 0 else encode_finalization(1, b"v")]

    simulator = Simulator(load_protocol("tendermint"), {"a": ScriptedRuntime(run_step)})
    scenario = Scenario(
        version=1,
        protocol="tendermint",
        heights=1,
        clients=("a",) * 3,
        stakes=(1, 1 << 32, 1),
        byzantine=byzantine,
    )
    with observe_task(simulator) as builder:
        assert simulator.run(scenario).failures
    assert [report.kind for report, _ in builder.sink.reports] == ["client_failure"]
