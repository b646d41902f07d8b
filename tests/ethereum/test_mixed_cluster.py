"""Prysm and Lodestar in one cluster. A first run takes minutes to download and build them."""

import re
from pathlib import Path

import pytest

from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.simulator.simulator import create_simulator

DIRECTORY = Path(__file__).parent


@pytest.mark.slow
def test_the_clients_agree_until_a_partition_shows_a_planted_justification_bug(build_clients):
    patch = f"lodestar={DIRECTORY / 'low-justification-threshold.patch'}"
    directory = build_clients(protocol="ethereum", runtime="native", patches=[patch])
    simulator = create_simulator(load_protocol("ethereum"), load_campaign(directory / "campaign.toml")[1])
    scenario = load_scenario(DIRECTORY / "split.toml")
    log = bytearray()
    result = simulator.run(scenario, on_step=lambda step: log.extend(step.log), traced_node=0)
    assert (result.fired_rules, result.failures, result.violations) == ({0, 1}, (), ())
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
