"""Times findings of 2 million events on 64 nodes, through the commands that users call.

Usage: python benchmarks/large_hits.py wide [--repeats 3]
       python benchmarks/large_hits.py campaign [--jobs 32]

`wide` minimizes and explains a fork whose Byzantine node has index 56, and whose bug needs an index above 31.
`campaign` submits one hit of each of four bugs, and waits until each is a listed finding.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path
from random import Random

from measurement import format_range, measure_command
from minimize import HEIGHT, MIN_EVENT_COUNT, delay_witness, expand_witness
from msgspec import structs
from seeded_bugs import build_bugs, load_simulator

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.model.scenario import MAX_NODES, Scenario
from forkhunt.model.scenario_codec import format_scenario
from forkhunt.protocols.nerova.inputs.genesis import ProposerChoice, get_genesis

FORKHUNT = (sys.executable, "-m", "forkhunt")
WIDE_BUG = "vote-bitmap-32-bits"
BYZANTINE_NODE = 56
CAMPAIGN_BUGS = ("expiry-signed", "closed-account-revived", "memo-size-cap", "transaction-trailing-bytes")
POLL_INTERVAL_S = 1


def load_witness(bug: str) -> Scenario:
    return load_scenario(CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml")


def write_hit(path: Path, label: str, scenario: Scenario) -> Path:
    result = load_simulator(label).run(scenario)
    assert result.divergences and result.event_count >= MIN_EVENT_COUNT, f"{path.stem} is no large hit"
    path.write_text(format_scenario(scenario))
    return path


def write_wide_hit(directory: Path) -> tuple[Path, Path]:
    """Return the paths of a campaign with `WIDE_BUG`, and of a scenario on 64 nodes that diverges."""
    campaign_path, witness = build_bugs(WIDE_BUG, [WIDE_BUG]), load_witness(WIDE_BUG)
    proposer = ProposerChoice(height=1, round=0, nodes=(BYZANTINE_NODE,))
    scenario = structs.replace(
        witness,
        clients=tuple(("go", "rust", "c")[node % 3] for node in range(MAX_NODES)),
        stakes=(1,) * MAX_NODES,
        byzantine=(BYZANTINE_NODE,),
        genesis=structs.replace(get_genesis(witness), proposers=(proposer,)),
    )
    return campaign_path, write_hit(directory / "wide.toml", WIDE_BUG, delay_witness(scenario, HEIGHT - 1))


def time_wide_finding(directory: Path, repeat_count: int) -> None:
    campaign_path, path = write_wide_hit(directory)
    original, minimized = directory / "original.bundle", directory / "minimized.bundle"
    measure_command([*FORKHUNT, "simulate", campaign_path, path, "--output", original])
    commands = {
        "minimize": ["minimize", original, "--output", minimized],
        "explain, original": ["explain", original],
        "explain, minimized": ["explain", minimized],
    }
    for name, command in commands.items():
        runs = [measure_command([*FORKHUNT, *command]) for _ in range(repeat_count)]
        print(f"{name}: {format_range([run.cpu_seconds for run in runs], 1)} core-seconds")
        if name == "minimize":
            print(runs[0].stdout)


def time_campaign(directory: Path, job_count: int) -> None:
    label, random = "large-hits", Random(1)
    campaign_path, paths = build_bugs(label, CAMPAIGN_BUGS), []
    for bug in CAMPAIGN_BUGS:
        witness = load_witness(bug)
        witness = delay_witness(witness, HEIGHT - load_simulator(label).run(witness).divergences[0].height)
        paths.append(write_hit(directory / f"{bug}.toml", label, expand_witness(random, witness)))

    def call_cluster(*arguments: object) -> str:
        return measure_command([*FORKHUNT, *arguments, "--cluster", directory / "data"]).stdout

    call_cluster("cluster", "up", "--jobs", 0)
    try:
        # The campaign stops before a worker exists, so that no search finds the bugs in smaller scenarios.
        campaign = call_cluster("campaign", "start", campaign_path).strip()
        call_cluster("campaign", "stop", campaign)
        call_cluster("cluster", "up", "--jobs", job_count)
        started_at, listed_count = time.monotonic(), 0
        call_cluster("campaign", "submit", campaign, *paths)
        while listed_count < len(paths):
            time.sleep(POLL_INTERVAL_S)
            findings = json.loads(call_cluster("findings", "list", "--json"))["findings"]
            if len(findings) > listed_count:
                listed_count = len(findings)
                print(f"{listed_count} listed after {time.monotonic() - started_at:.0f} s", flush=True)
        assert all(finding["height"] == HEIGHT for finding in findings), "the search found a bug itself"
        print(json.loads(call_cluster("campaign", "status", campaign, "--json"))["cpu_seconds"])
    finally:
        call_cluster("cluster", "down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=("wide", "campaign"))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if arguments.case == "wide":
            time_wide_finding(Path(directory), arguments.repeats)
        else:
            time_campaign(Path(directory), arguments.jobs)


if __name__ == "__main__":
    main()
