"""Writes the stored bundles of the current format and simulator versions. Existing bundles never change.

Usage: python tests/formats/create_bundles.py
"""

import subprocess
import sys
import tempfile
from pathlib import Path
from random import Random

from forkhunt.builder.build import build_clients
from forkhunt.engine.local import create_engine
from forkhunt.files.bundle import BUNDLE_VERSION
from forkhunt.files.loading import load_campaign
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.scenario import get_action
from forkhunt.model.scenario_codec import format_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.simulator.simulator import SIMULATOR_VERSION

# The Go build is left out for its size.
CAMPAIGN = """
version = 1
protocol = "nerova"
duration = "1m"
builds = { rust.path = "rust.wasm", c.path = "c.wasm" }
"""
BUGS = {"execution": "rollback-keeps-account", "fork": "lock-lost-on-restart"}


def write_bundle(bug: str, directory: Path, output: Path) -> None:
    """Store the diverging scenario in which the most kinds of rule fire, so that it pins the most."""
    build_clients(directory, bugs=[bug])
    campaign = directory / "campaign.toml"
    campaign.write_text(CAMPAIGN)
    simulator = create_engine("nerova", load_campaign(campaign)[1]).simulator
    generator = Generator(Random(1), simulator.protocol, simulator.client_names, SearchOptions(heights=6))
    kind_counts = {}
    while len(kind_counts) < 10:
        scenario = generator.add_faults(generator.add_faults(generator.generate_scenario(7), 4), 4)
        result = simulator.run(scenario)
        if result.divergences:
            kind_counts[scenario] = len({get_action(scenario.rules[index]) for index in result.fired_rules})
    (directory / "scenario.toml").write_text(format_scenario(max(kind_counts, key=kind_counts.get)))
    command = [sys.executable, "-m", "forkhunt"]
    subprocess.run(
        [*command, "simulate", campaign, directory / "scenario.toml", "--output", output], check=True
    )
    subprocess.run([*command, "minimize", output, "--output", output], check=True)


if __name__ == "__main__":
    output_directory = Path(__file__).parent / "bundles" / f"simulator-{SIMULATOR_VERSION}"
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, bug_name in BUGS.items():
        output_path = output_directory / f"{name}-format-{BUNDLE_VERSION}.bundle"
        if not output_path.exists():
            with tempfile.TemporaryDirectory() as temporary:
                write_bundle(bug_name, Path(temporary), output_path)
