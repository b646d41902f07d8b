"""A shadow can fail in the step in which its node crashes."""

from pathlib import Path

from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Match, Scenario

PATCH = Path(__file__).parents[1] / "triage/patches/trap-at-height-2.patch"


def test_run_continues_if_a_shadow_fails_while_its_node_crashes(build_clients, load_engine):
    simulator = load_engine(build_clients(patches=[PATCH])).simulator
    crash = Crash(at=Match(2, type="finalize"), nodes=(0,), down_ms=1)
    scenario = Scenario(
        version=SCENARIO_VERSION, protocol="nerova", clients=("rust",) * 4, stakes=(1,) * 4, rules=(crash,)
    )
    result = simulator.run(scenario, shadows={0: ["c", "go"]})
    assert (result.ending, result.failures) == ("finished", ())
