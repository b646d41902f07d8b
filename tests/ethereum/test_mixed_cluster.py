"""Prysm and Lodestar in one cluster. A first run takes minutes to download and build them."""

import re
from pathlib import Path

import pytest

from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.protocols.ethereum.evidence import read_evidence
from forkhunt.protocols.ethereum.validity import judge_run
from forkhunt.simulator.simulator import create_simulator
from forkhunt.simulator.step_log import KernelStepLog

DIRECTORY = Path(__file__).parent
BUGS_DIRECTORY = DIRECTORY.parents[1] / "benchmarks/ethereum_bugs"


@pytest.mark.slow
def test_the_clients_agree_until_a_partition_shows_a_planted_justification_bug(build_clients):
    patch = f"lodestar={BUGS_DIRECTORY / 'low-justification-threshold/lodestar.patch'}"
    directory = build_clients(protocol="ethereum", runtime="native", patches=[patch])
    simulator = create_simulator(load_protocol("ethereum"), load_campaign(directory / "campaign.toml")[1])
    scenario = load_scenario(DIRECTORY / "split.toml")
    log = bytearray()
    result = simulator.run(scenario, on_step=lambda step: log.extend(step.log), traced_node=0)
    assert (result.fired_rules, result.failures) == ({0, 1}, ())
    assert {(item.client, item.other_suspects) for item in result.violations} == {("lodestar", ())}
    details = {violation.rule: violation.detail for violation in result.violations}
    assert "justification_bits[0] is 1 instead of 0" in details["block_validity"]
    assert "its justified epoch is 2, and its blocks give 1" in details["fork_choice"]
    # Node 1 has recovered from its crash, and epochs 1 and 2 precede the partition.
    divergence = result.divergences[0]
    assert divergence.height == 3
    assert {side.nodes: side.clients for side in divergence.sides} == {
        (0, 1): ("prysm",),
        (2,): ("lodestar",),
    }
    finalized_slots = set(map(int, re.findall(rb"finalized epoch \d+ as slot (\d+)", log)))
    proposals = (event for event in result.events if event.name == "proposal")
    proposers = {scenario.clients[event.node] for event in proposals if event.round in finalized_slots}
    assert proposers == {"prysm", "lodestar"}
    assert simulator.run(scenario) == result


def run_unpatched_clients(build_clients, scenario_name):
    """Return the result of a run without any report, and the last states that Prysm and Lodestar logged."""
    directory = build_clients(protocol="ethereum", runtime="native")
    simulator = create_simulator(load_protocol("ethereum"), load_campaign(directory / "campaign.toml")[1])
    scenario, states = load_scenario(DIRECTORY / scenario_name), []

    def read_last_states(run, result):
        log = KernelStepLog(run, ())
        compressed = {item.step.node: item.data for item in read_evidence(log) if item.kind == "state"}
        states.extend(judge_run(log).chain.decode_state(compressed[node], range(1000)) for node in (0, 1))
        return result

    result = simulator.run(scenario, observers=[read_last_states])
    assert scenario.clients[:2] == ("prysm", "lodestar")
    assert (result.ending, result.failures, result.violations, result.divergences) == ("finished", (), (), ())
    return result, states


@pytest.mark.slow
def test_each_operation_changes_the_state_of_both_clients(build_clients):
    far_future_epoch = 2**64 - 1
    for state in run_unpatched_clients(build_clients, "workload.toml")[1]:
        reserve, balances = list(state.validators)[64:], list(state.balances)[64:]
        assert reserve[2].exit_epoch < far_future_epoch
        assert (reserve[8].withdrawal_credentials[0], reserve[8].exit_epoch < far_future_epoch) == (1, True)
        assert reserve[3].slashed and reserve[4].slashed
        assert len(reserve) == 12 or 32 * 10**9 in [item.amount for item in state.pending_deposits]
        assert [item.validator_index for item in state.pending_partial_withdrawals] == [65]
        assert reserve[0].withdrawal_credentials[0] == 2
        assert [item.source_index for item in state.pending_consolidations] == [64]
        # A full withdrawal, and a consolidation from the genesis.
        assert balances[6] == balances[7] == 0


@pytest.mark.slow
def test_both_clients_pass_the_fork_and_slash_twins_and_reject_edited_blocks(build_clients):
    result, states = run_unpatched_clients(build_clients, "twins.toml")
    assert any(event.name == "message.edit" for event in result.events)
    for state in states:
        assert state.fork.epoch == 1
        slashed_indexes = {index for index in range(64) if state.validators[index].slashed}
        assert slashed_indexes and slashed_indexes <= set(range(47, 64))
