"""A Byzantine proposer's false justification must not keep CometBFT from accepting the true one."""

from pathlib import Path

import pytest

from forkhunt.files.loading import load_scenario

pytestmark = pytest.mark.slow


SCENARIO = Path(__file__).parent / "scenarios/false-justification.json"


def test_correct_builds_finish_after_a_false_justification(build_clients, load_engine):
    simulator = load_engine(build_clients(protocol="tendermint")).simulator
    result = simulator.run(load_scenario(SCENARIO))
    assert (result.ending, result.violations, result.fired_rules) == ("finished", (), {0, 1, 2, 3})
