"""An item names every daemon that has its bug."""

import pytest
from msgspec import structs
from test_daemon_fixes import PLAIN, load_daemons  # noqa: F401

from forkhunt.engine.local import create_engine
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.triage.detection.stall_attribution import attribute_stall

pytestmark = pytest.mark.slow


# ruff: noqa: F811


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the minimized scenario has only two builds")
def test_both_daemons_with_one_wrong_value_are_suspects(load_daemons):
    bug = "PLAIN_VALUES FAULT=WRONG_VALUE RARE_BUG CONSTANT_BUG"
    first, second = (
        load_daemons("chain_bugs", "PLAIN_VALUES", f"RELEASE={release} {bug}").simulator.builds
        for release in (2, 3)
    )
    engine = create_engine("daemon", {**first, "other": second["new"]})
    scenario = structs.replace(PLAIN, heights=4, clients=("new", "old", "other"), stakes=(1,) * 3)
    [hit] = engine.run_scenarios([encode_scenario(scenario)], ()).candidates
    assert {"new", "other"} <= set(engine.analyze(hit, ()).cause.clients)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a halt is stored under its first build")
def test_halt_of_every_daemon_names_all(load_daemons):
    halt = "STEP_US=4000000000u"
    simulator = load_daemons("chain_bugs", halt, f"RELEASE=2 {halt}").simulator
    assert attribute_stall(simulator, PLAIN, simulator.run(PLAIN)).suspects == ("new", "old")
