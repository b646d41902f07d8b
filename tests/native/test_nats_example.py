"""The documented NATS campaign. A first run takes minutes to download and build the programs."""

import re
import shutil
import tomllib
from pathlib import Path

from forkhunt.builder.toolchains import run_with_toolchain
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Crash, Match, Scenario
from forkhunt.simulator.simulator import create_simulator

DOCS = Path(__file__).parents[2] / "docs"


def test_pattern_compares_the_whole_payload():
    pattern = tomllib.loads((DOCS / "examples/nats.toml").read_text())["daemon"]["query"]["pattern"]
    payloads = ["w5=n1", "w5=n1\r\nstale buffer", "\0\0w5=n1"]
    assert [re.search(pattern, payload)["value"] for payload in payloads] == payloads


def test_stock_nats_keeps_its_stream_in_a_power_loss_of_all_nodes(tmp_path):
    script = re.search(r"```sh\n(.*?)```", (DOCS / "daemon-commands.md").read_text(), re.DOTALL)[1]
    installation = run_with_toolchain("go", script, tmp_path, {}, print)
    assert installation.returncode == 0, installation.stdout
    _, builds = load_campaign(Path(shutil.copy(DOCS / "examples/nats.toml", tmp_path)))
    scenario = Scenario(
        version=1,
        protocol="daemon",
        heights=6,
        clients=(*builds, *builds),
        stakes=(1,) * 4,
        rules=(Crash(at=Match(height=2, type="finalize"), nodes=(0, 1, 2, 3), down_ms=500),),
        crash_model="ext4",
    )
    result = create_simulator(load_protocol("daemon"), builds).run(scenario)
    assert (result.ending, result.divergences, result.failures, result.fired_rules) == (
        "finished",
        (),
        (),
        {0},
    )
    assert result.compared_counts == dict.fromkeys(builds, 6)
