"""The seeded bugs, their builds, and which of them a scenario exposes."""

import tomllib
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

from forkhunt.builder.build import build_clients
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.loader import load_runtime
from forkhunt.simulator.simulator import Simulator

BUILDS_DIRECTORY = Path("build/benchmarks")
SELECTIONS = ("all", "tuned", "held-out", "schedule")


class Bug(NamedTuple):
    name: str
    is_schedule_dependent: bool
    is_held_out: bool
    clients: list[str]


def select_bugs(selection: str) -> list[Bug]:
    """Return the WebAssembly bugs of one of SELECTIONS, or those with the comma-separated names."""
    bugs = []
    for path in sorted(CLIENTS_DIRECTORY.glob("bugs/*/bug.toml")):
        fields = tomllib.loads(path.read_text())
        if fields.get("runtime", "wasm") == "wasm" and not path.parent.name.startswith("native-"):
            bugs.append(
                Bug(path.parent.name, fields["schedule_dependent"], fields["held_out"], fields["clients"])
            )
    groups = {
        "all": bugs,
        "tuned": [bug for bug in bugs if not bug.is_held_out],
        "held-out": [bug for bug in bugs if bug.is_held_out],
        "schedule": [bug for bug in bugs if bug.is_schedule_dependent],
    }
    return groups.get(selection) or [bug for bug in bugs if bug.name in selection.split(",")]


def get_campaign_path(label: str) -> Path:
    return BUILDS_DIRECTORY / label / "campaign.toml"


def build_bugs(label: str, names: Sequence[str]) -> Path:
    """Build the clients with the bugs `names`, and return their campaign file."""
    build_clients(BUILDS_DIRECTORY / label, bugs=names)
    return get_campaign_path(label)


_runtimes: dict[str, Runtime] = {}


def _load_shared_runtime(build: Build) -> Runtime:
    if build.digest not in _runtimes:
        _runtimes[build.digest] = load_runtime(build)
    return _runtimes[build.digest]


@cache
def load_simulator(label: str) -> Simulator:
    builds = load_campaign(get_campaign_path(label))[1]
    runtimes = {name: _load_shared_runtime(build) for name, build in builds.items()}
    return Simulator(load_protocol("nerova"), runtimes, builds)


def list_sufficient_bugs(scenario: Scenario, height: int, bugs: Sequence[Bug]) -> list[str]:
    """Return the bugs that, planted alone, make `scenario` diverge at `height`."""
    return [bug.name for bug in bugs if load_simulator(bug.name).run(scenario).get_divergence(height)]
