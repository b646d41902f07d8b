"""A halt that all daemons share blocks if it outlasts every fault, unless the description allows it."""

import subprocess
from pathlib import Path

import pytest

from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.model.scenario import Match, Scenario, Skew
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario

pytestmark = pytest.mark.slow


CAMPAIGN = """\
version = 1
protocol = "daemon"
builds.old = { path = "old", runtime = "native" }
builds.new = { path = "new", runtime = "native" }
[daemon]
directories = ["/data"]
log.finalized = 'finalized height=(?P<height>\\d+) value=(?P<value>\\w+)'
"""
SKEW = Skew(at=Match(time_ms=250), nodes=(0, 1), offset_ms=-86_400_000)


@pytest.mark.parametrize(
    ("macros", "description", "expected"),
    [
        (["-DHALTS"], "", ("new", "old")),
        (["-DSTORES_HALT"], "", ("new", "old")),
        (["-DHALTS"], "allow_stalls = true", ()),
        ([], "", ()),
        (["-DSLEEPS"], "", ()),
    ],
    ids=["halt", "stored_halt", "allowed", "waits_for_its_clock", "sleeps_for_the_skew"],
)
def test_halt_after_a_clock_skew_blocks_if_it_outlasts_the_skew(tmp_path, macros, description, expected):
    source = Path(__file__).with_name("fixes") / "clock_wait.c"
    for release, name in enumerate(("old", "new")):
        command = ["gcc", "-O1", "-static", f"-DRELEASE={release}", *macros, source, "-o", tmp_path / name]
        subprocess.run(command, check=True)
    (tmp_path / "campaign.toml").write_text(CAMPAIGN + description)
    engine = create_engine("daemon", load_campaign(tmp_path / "campaign.toml")[1])
    scenario = Scenario(
        version=1, protocol="daemon", clients=("new", "old"), stakes=(1, 1), rules=(SKEW,), crash_model="ext4"
    )
    (report,) = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert (report.kind, report.culprits, report.is_blocking) == ("stall", expected, bool(expected))


def test_halt_is_confirmed_in_a_cluster_of_the_same_size(tmp_path):
    """A description can be valid for only some sizes: a NATS stream has at most five replicas."""
    source = Path(__file__).with_name("fixes") / "clock_wait.c"
    for release, name in enumerate(("old", "new")):
        subprocess.run(["gcc", "-static", f"-DRELEASE={release}", source, "-o", tmp_path / name], check=True)
    (tmp_path / "campaign.toml").write_text(CAMPAIGN.replace("finalized height", "never logged"))
    engine = create_engine("daemon", load_campaign(tmp_path / "campaign.toml")[1])
    scenario = Scenario(
        version=1, protocol="daemon", clients=("new", "old", "old"), stakes=(1,) * 3, crash_model="ext4"
    )
    (report,) = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert report.is_blocking
    assert decode_scenario(report.scenario, engine.simulator.protocol).clients == scenario.clients
