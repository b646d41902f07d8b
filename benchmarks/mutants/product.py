"""Everything that the benchmark imports from forkhunt, in the benchmark's own terms."""

import hashlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from random import Random
from typing import Final

from forkhunt.builder.build import IneffectivePatchError, build_clients
from forkhunt.engine.local import LocalEngine, create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.runtimes.wasm.binary import encode_module, read_sections
from forkhunt.simulator.simulator import Simulator, create_simulator

__all__ = ["ExploreRequest", "InputError"]

CAMPAIGN_NAME: Final = "campaign.toml"


def write_builds(output_directory: Path, patches: Sequence[Path]) -> dict[str, Path]:
    """Build as `forkhunt clients build --patch` does, and return the builds' paths by client name."""
    try:
        builds = build_clients(output_directory, patches=patches).builds
    except IneffectivePatchError:
        # The compiler has removed the mutation.
        builds = build_clients(output_directory).builds
    return {client: build.path for client, build in builds.items()}


def compute_code_digest(path: Path) -> str:
    """Return a build's digest without its debug information and build id, which any edit can change."""
    return hashlib.sha256(encode_module(read_sections(path.read_bytes()))).hexdigest()


def load_engine(directory: Path) -> LocalEngine:
    """Return the engine of the builds in `directory`."""
    campaign, builds = load_campaign(directory / CAMPAIGN_NAME)
    return create_engine(campaign.protocol, builds)


def load_simulator(directory: Path) -> Simulator:
    """Return the simulator of the builds in `directory`."""
    campaign, builds = load_campaign(directory / CAMPAIGN_NAME)
    return create_simulator(load_protocol(campaign.protocol), builds)


def generate_scenarios(simulator: Simulator, seed: int) -> Iterator[Scenario]:
    """Yield scenarios of a campaign's default sizes, without feedback."""
    generator = Generator(Random(seed), simulator.protocol, simulator.client_names, SearchOptions())
    while True:
        yield generator.generate_scenario(generator.choose_node_count())


def compute_trace_digest(simulator: Simulator, scenario: Scenario) -> str:
    """Run `scenario`, and return the digest of all that happened in it."""
    return simulator.run(scenario).trace_digest


def list_symptoms(simulator: Simulator, scenario: Scenario) -> set[str]:
    """Run `scenario` without shadows, and return those of trap, divergence, stall and lag that it shows."""
    result = simulator.run(scenario)
    symptoms = {"trap"} if result.failures else set()
    # After a divergence, nodes are expected to stop.
    if result.divergences:
        symptoms.add("divergence")
    elif result.ending in ("stall", "lag"):
        symptoms.add(result.ending)
    return symptoms
