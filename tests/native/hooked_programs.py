"""Runs the programs that have a send function or a race, with their symbols, from a campaign file."""

from collections import defaultdict
from pathlib import Path

from program_builds import PROGRAMS, build_program

from forkhunt.files.loading import load_campaign
from forkhunt.files.native.archive import pack_executable
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.work import ExploreRequest
from forkhunt.simulator.simulator import create_simulator

_GO = 'go build -C "$SOURCE" -trimpath -buildvcs=false -o "$OUTPUT"'
# By language: the suffix of the source, the build script and its toolchain.
_BUILDS = {
    "c": (
        ".c",
        '"$PYTHON" -m ziglang cc -target x86_64-linux-musl -O1 -g -fPIE -pie "$SOURCE" -o "$OUTPUT"',
        "zig",
    ),
    "go": ("_go", f"{_GO} -ldflags='-s -w'", "go"),
    "rust": (
        ".rs",
        'rustc --edition 2021 -C linker=x86_64-conda-linux-gnu-gcc "$SOURCE" -o "$OUTPUT"',
        "rust",
    ),
}
CAMPAIGN = """\
version = 1
protocol = "bft-daemon"
scenarios = 1
builds.a = { path = "build", runtime = "native" }
builds.b = { path = "build", runtime = "native", daemon.environment.BUILD = "b" }
search = { node_counts = [4], node_count_weights = [1], heights = 3 }

[daemon]
arguments = ["$index", "$node_count"]
log.finalized = 'height=(?P<height>\\d+) value=(?P<value>\\w+)'
"""


class RecordingCounter(RunCounter):
    """`runs` has each scenario with its result."""

    def __init__(self, simulator) -> None:
        super().__init__(simulator)
        self.runs = []

    def add_run(self, scenario, result, **options):
        self.runs.append((scenario, result))
        return super().add_run(scenario, result, **options)


class HookedCluster:
    """`settings` continues the table [daemon]. After `run`, `logs` has the lines of each node."""

    def __init__(self, directory: Path, name: str, language: str, settings: str = "") -> None:
        suffix, script, toolchain = _BUILDS[language]
        directory.mkdir(exist_ok=True)
        (directory / "build").write_bytes(
            pack_executable(build_program(PROGRAMS / (name + suffix), script, toolchain))
        )
        self.campaign_path = directory / "campaign.toml"
        self.campaign_path.write_text(CAMPAIGN + settings)
        self.campaign, self.builds = load_campaign(self.campaign_path)
        self.simulator = create_simulator(load_protocol(self.campaign.protocol), self.builds)

    def run(self, *rules, **fields):
        fields = {"heights": 3, "byzantine": (3,)} | fields
        self.scenario = create_scenario(self.simulator.protocol, ("a",) * 4, rules=rules, **fields)
        self.logs = defaultdict(list)
        return self.simulator.run(
            self.scenario, on_step=lambda step: self.logs[step.node].extend(step.log.decode().splitlines())
        )

    def create_unit(self, seed: int, corpus=()) -> SearchUnit:
        request = ExploreRequest(seed, 10**9, options=self.campaign.search, corpus=tuple(corpus))
        return SearchUnit(request, RecordingCounter(self.simulator))
