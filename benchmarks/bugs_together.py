"""Root causes saved by a real campaign, with many seeded bugs planted at once.

Usage: python benchmarks/bugs_together.py --core-hours 2 --trials 3

A finding counts for a bug if its minimized form diverges with that bug alone.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from seeded_bugs import Bug, build_bugs, list_sufficient_bugs, select_bugs

from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.protocols import load_protocol
from forkhunt.triage.bundle import read_bundle

# Leaves room for start-up, the servers and the last triage, since all CPU counts.
SEARCH_SHARE = 0.93


def run_campaign(path: Path, directory: Path, job_count: int, core_hours: float, seed: int) -> dict:
    duration = f"{int(SEARCH_SHARE * core_hours * 3600 / job_count)}s"
    options = ["--data-dir", directory, "--jobs", job_count, "--duration", duration, "--seed", seed, "--json"]
    command = [sys.executable, "-m", "forkhunt", "run", *map(str, [path, *options])]
    return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)


def print_trial(report: dict, bugs: list[Bug], *, is_verbose: bool) -> None:
    findings_by_bug, unexplained, mixed_count = defaultdict(list), [], 0
    for finding in report["findings"]:
        minimized = read_bundle(Path(finding["bundle"])).minimized
        scenario = decode_scenario(minimized.scenario, load_protocol("nerova"))
        names = list_sufficient_bugs(scenario, minimized.height, bugs)
        mixed_count += len(names) > 1
        for group in [findings_by_bug[name] for name in names] or [unexplained]:
            group.append(finding)
    for name, findings in [
        *((bug.name, findings_by_bug[bug.name]) for bug in bugs),
        ("(no single bug)", unexplained),
    ]:
        first = min((finding["first_hit_cpu_seconds"] or 0 for finding in findings), default=None)
        print(
            f"{name:40} {len(findings)} findings", "" if first is None else f"first hit at {first:.0f} core-s"
        )
        for finding in findings if is_verbose else ():
            print(
                f"    {finding['id'][8:14]} x{finding['hit_count']} {finding['minimized_atom_count']} atoms: {finding['summary']}"
            )
    found = [bug for bug in bugs if findings_by_bug[bug.name]]
    held_out_counts = [sum(bug.is_held_out for bug in group) for group in (found, bugs)]
    by_kind = {kind: round(seconds) for kind, seconds in report["cpu_seconds_by_kind"].items()}
    print(
        f"saved {len(found)} of {len(bugs)} bugs ({held_out_counts[0]} of {held_out_counts[1]} held out) "
        f"in {report['cpu_seconds'] / 3600:.2f} core-hours and {report['scenario_count']} scenarios; "
        f"{len(report['findings']) / max(1, len(found)):.2f} findings per cause; "
        f"{mixed_count} findings diverge with two bugs, {len(unexplained)} with no single one; CPU {by_kind}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", default="all")
    parser.add_argument("--core-hours", type=float, default=2)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="directory in which to keep the campaigns' data")
    parser.add_argument("--verbose", action="store_true")
    arguments = parser.parse_args()
    bugs = select_bugs(arguments.bugs)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda bug: build_bugs(bug.name, [bug.name]), bugs))
    path = build_bugs("together", [bug.name for bug in bugs])
    with tempfile.TemporaryDirectory() as temporary:
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.trials):
            directory = (arguments.keep or Path(temporary)) / f"trial-{seed}"
            report = run_campaign(path, directory, arguments.jobs, arguments.core_hours, seed)
            print_trial(report, bugs, is_verbose=arguments.verbose)


if __name__ == "__main__":
    main()
