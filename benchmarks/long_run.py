"""Time and memory of one long 64-node run that diverges at its end, alone and as `forkhunt replay`.

Usage: python benchmarks/long_run.py [--events 2000000 20000000] [--repeats 3]
"""

import argparse
import json
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from measurement import format_range, measure_command

from forkhunt.builder.build import build_clients
from forkhunt.simulator.simulator import create_simulator
from forkhunt.triage.replay.opened_bundle import open_bundle

NODE_COUNT = 64
# A proposal and two rounds of votes.
EVENTS_PER_HEIGHT = (2 * NODE_COUNT + 1) * (NODE_COUNT - 1)
BUG = "expiry-signed"
FORKHUNT = (sys.executable, "-m", "forkhunt")


def write_bundle(directory: Path, campaign_path: Path, clients: list[str], event_count: int) -> Path:
    """Return a bundle whose transaction for `BUG` is submitted near the last height."""
    heights = -(-event_count // EVENTS_PER_HEIGHT) + 3
    rule = {"action": "submit", "at": {"height": heights - 3}, "transaction": {"expiry": "2^63"}}
    scenario = {
        "version": 1,
        "protocol": "nerova",
        "heights": heights,
        "clients": [clients[node % len(clients)] for node in range(NODE_COUNT)],
        "stakes": [10] * NODE_COUNT,
        "rules": [rule | {"node": node} for node in range(NODE_COUNT)],
    }
    scenario_path, bundle_path = directory / "scenario.json", directory / f"{event_count}.bundle"
    scenario_path.write_text(json.dumps(scenario))
    output = measure_command([*FORKHUNT, "simulate", campaign_path, scenario_path, "--output", bundle_path])
    print(output.stdout.splitlines()[0])
    return bundle_path


def time_run(bundle_path: Path) -> None:
    """Print the seconds of the bundle's run, after a run of one step has loaded the compiled code."""
    opened = open_bundle(bundle_path, prefers_minimized=False)
    simulator = create_simulator(opened.protocol, opened.bundle.builds)
    simulator.run(opened.scenario, stop_event_count=1)
    started_at = time.perf_counter()
    simulator.run(opened.scenario)
    print(time.perf_counter() - started_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, nargs="+", default=[2_000_000, 20_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--time-run", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.time_run:
        time_run(arguments.time_run)
        return
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        result = build_clients(directory, bugs=[BUG])
        bundles = [
            write_bundle(directory, result.campaign_path, list(result.builds), count)
            for count in arguments.events
        ]
        runs = defaultdict(list)
        for _ in range(arguments.repeats):
            for bundle in bundles:
                alone = measure_command([sys.executable, __file__, "--time-run", bundle])
                runs[bundle].append(
                    (float(alone.stdout), measure_command([*FORKHUNT, "replay", bundle, "--json"]))
                )
    for pairs in runs.values():
        run_seconds, replays = zip(*pairs, strict=True)
        event_count = json.loads(replays[0].stdout)["event_count"]
        peak_mib = max(replay.peak_mib for replay in replays)
        print(f"{event_count:,} events")
        print(f"  the run alone: {format_range(run_seconds)} s")
        print(f"  per event: {format_range([1e9 * seconds / event_count for seconds in run_seconds], 0)} ns")
        print(f"  forkhunt replay: {format_range([replay.wall_seconds for replay in replays])} s")
        print(f"  peak memory: {peak_mib:.0f} MiB, {peak_mib * 2**20 / event_count:.0f} bytes per event")


if __name__ == "__main__":
    main()
