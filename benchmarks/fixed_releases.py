"""Runs a campaign on builds with bugs, and then one on the correct builds in the same data directory.

It exits with 1 unless each second campaign is `clean`, with every finding `fixed`. It also counts the
blocking reports that name only an unpatched client.
"""

import argparse
import shutil
import sys
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.campaigns import run_campaign
from benchmarks.score.bug_sets import Bug, load_bug_set
from benchmarks.score.builds import SetBuilds
from forkhunt.builder.build import build_clients


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sets", nargs="+", help="as for benchmarks.score")
    parser.add_argument("--alone", action="store_true", help="one trial for each bug, not each set")
    parser.add_argument("--duration", default="60s", help="of the first campaign")
    parser.add_argument("--scenarios", type=int, default=20, help="of the second campaign")
    parser.add_argument("--jobs", type=int, default=2, help="executors of each trial")
    parser.add_argument("--parallel-trials", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--forkhunt", type=Path, help="another checkout's executable")
    parser.add_argument("--builds-dir", type=Path, default=Path("build/score/builds"))
    parser.add_argument("--output-dir", type=Path, default=Path("build/fixed-releases"))
    return parser.parse_args()


def _run_trial(builds: SetBuilds, name: str, bugs: Sequence[Bug], arguments: argparse.Namespace) -> bool:
    directory = arguments.output_dir / name
    shutil.rmtree(directory, ignore_errors=True)
    results = []
    for planted, limit in (
        (bugs, ("--duration", arguments.duration)),
        ((), ("--scenarios", arguments.scenarios)),
    ):
        if not (path := builds.get_campaign_path(planted)).exists():
            build_clients(
                path.parent, patches=[bug.patch for bug in planted], protocol=builds.bug_set.protocol
            )
        options = "--jobs", arguments.jobs, "--seed", arguments.seed, *limit
        results.append(run_campaign(path, directory, *options, executable=arguments.forkhunt))
    buggy, fixed = results
    patched, correct = builds.load_builds(bugs), builds.load_builds(())
    unpatched = {client for client in correct if correct[client].digest == patched[client].digest}
    blocking = [report for report in buggy["reports"] if report["is_blocking"]]
    misplaced = [report for report in blocking if report["client"] in unpatched]
    statuses = Counter(finding["status"] for finding in fixed["findings"])
    cpu_seconds = Counter(fixed["cpu_seconds_by_kind"])
    lines = [
        f"{name}: {buggy['verdict']} with {len(blocking)} blocking reports, "
        f"then {fixed['verdict']} with findings {dict(statuses)}; "
        f"reruns {cpu_seconds['rerun']:.0f} s, rechecks {cpu_seconds['recheck']:.0f} s",
        *(f"  names a correct build: {report['message']}" for report in misplaced),
        *(f"  reason: {reason['message']}" for reason in fixed["reasons"]),
    ]
    print("\n".join(lines), flush=True)
    return fixed["verdict"] == "clean" and statuses.keys() <= {"fixed"}


def main() -> None:
    """Run the benchmark."""
    arguments, trials = _parse_arguments(), []
    for bug_set in (load_bug_set(name, arguments.seed) for name in arguments.sets):
        builds = SetBuilds(bug_set, arguments.builds_dir)
        single_bugs = [(builds, f"{bug_set.name}-{bug.name}", [bug]) for bug in bug_set.bugs]
        trials += single_bugs if arguments.alone else [(builds, bug_set.name, bug_set.bugs)]
    with ThreadPoolExecutor(arguments.parallel_trials) as pool:
        outcomes = list(pool.map(lambda trial: _run_trial(*trial, arguments), trials))
    print(f"{sum(outcomes)} of {len(outcomes)} fixes are clean, with every finding fixed")
    sys.exit(0 if all(outcomes) else 1)


if __name__ == "__main__":
    main()
