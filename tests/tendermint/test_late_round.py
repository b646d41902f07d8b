"""After a script of many rounds, the timeouts of correct builds exceed that of the simulator."""

import lzma
from pathlib import Path

import pytest

from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.triage.detection.stall_attribution import attribute_stall
from forkhunt.triage.detection.stalls import is_stalled

pytestmark = pytest.mark.slow


SCENARIO = Path(__file__).parent / "scenarios/late-round.json.xz"


def test_slow_mixed_cluster_in_a_late_round_names_no_build(build_clients, load_engine):
    simulator = load_engine(build_clients(protocol="tendermint")).simulator
    scenario = decode_scenario(lzma.decompress(SCENARIO.read_bytes()), simulator.protocol)
    result = simulator.run(scenario)
    assert is_stalled(result)
    assert attribute_stall(simulator, scenario, result)[:2] == ("protocol", ())
