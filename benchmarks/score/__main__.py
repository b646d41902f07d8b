"""Plants each set of bugs, runs a real campaign on it, and prints the last step that each bug reached.

A bug is saved if the minimized form of a listed finding diverges with that bug alone. A directory holds
NAME/bug.patch, and optionally index.json: [{"name": NAME, "functions": [the patched functions]}].

The set `real`, or a directory of NAME/bug.toml and NAME/fix.patch, has public bugs of released daemons.
Each of those gets a trial of its own, which ends once the bug is saved. So does each bug in a directory of
NAME/prysm.patch and NAME/lodestar.patch.
"""

import argparse
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from math import inf
from pathlib import Path
from typing import Final

import msgspec

from benchmarks.campaigns import run_campaign
from benchmarks.score.bug_sets import SET_NAMES, load_bug_set
from benchmarks.score.builds import SetBuilds
from benchmarks.score.ethereum import (
    PlantedBug,
    PlantedTrial,
    find_planted_bugs,
    format_planted_table,
    run_planted_trial,
)
from benchmarks.score.real.bugs import RealBug, find_real_bugs
from benchmarks.score.real.reporting import format_real_table, format_real_trial
from benchmarks.score.real.trial import RealTrial, TrialSettings, run_trial
from benchmarks.score.reporting import format_table, format_trial
from benchmarks.score.scoring import TrialScore, score_trial
from benchmarks.score.settings import add_search_settings

# Leaves time for start-up, the servers and the last triage, since all CPU counts.
_DURATION_SHARE: Final = 0.93


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sets", nargs="*", default=SET_NAMES, help=f"{', '.join(SET_NAMES)}, or a directory")
    parser.add_argument("--core-hours", type=float, default=2, help="of a trial; a draw gets a quarter")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="one trial for each")
    parser.add_argument("--parallel-trials", type=int, default=1, help="of real bugs, each with --jobs")
    parser.add_argument("--timeout", type=float, default=inf, help="of a real bug's trial, in wall seconds")
    parser.add_argument("--bugs", nargs="+", metavar="NAME", help="only these real or Ethereum bugs")
    parser.add_argument("--forkhunt", type=Path, help="another checkout's executable, to run the campaigns")
    parser.add_argument("--search", default="", metavar="TOML", help="search settings: 'stages.lift = 0'")
    parser.add_argument("--keep-unpatched", action="store_true", help="as for `forkhunt clients build`")
    parser.add_argument("--builds-dir", type=Path, default=Path("build/score/builds"))
    parser.add_argument("--output-dir", type=Path, default=Path("build/score/trials"))
    parser.add_argument(
        "--steps",
        nargs="+",
        choices=["build", "run", "print"],
        default=["build", "run", "print"],
        help="each step can run on another machine, with a copy of the directories",
    )
    parser.add_argument("--verbose", action="store_true", help="list the findings too")
    return parser.parse_args()


def _run_trial(builds: SetBuilds, seed: int, directory: Path, arguments: argparse.Namespace) -> TrialScore:
    core_seconds = arguments.core_hours * 3600 * builds.bug_set.cpu_share
    duration_s = int(_DURATION_SHARE * core_seconds / arguments.jobs)
    options = "--jobs", arguments.jobs, "--duration", f"{duration_s}s", "--seed", seed
    shutil.rmtree(directory, ignore_errors=True)
    campaign_path = add_search_settings(builds.get_campaign_path(builds.bug_set.bugs), arguments.search)
    report = run_campaign(campaign_path, directory, *options, executable=arguments.forkhunt)
    return score_trial(builds, seed, duration_s, report, directory, arguments.jobs)


def _score_real_bugs(bugs: list[RealBug], arguments: argparse.Namespace) -> None:
    if arguments.keep_unpatched:
        raise SystemExit("--keep-unpatched applies only to sets of planted bugs")
    if unknown := set(arguments.bugs or ()) - {bug.name for bug in bugs}:
        raise SystemExit(f"unknown bug {min(unknown)!r}; expected {', '.join(bug.name for bug in bugs)}")
    budget_s = arguments.core_hours * 3600
    settings = TrialSettings(
        arguments.builds_dir,
        budget_s,
        arguments.jobs,
        arguments.forkhunt,
        arguments.search,
        arguments.timeout,
    )
    bugs = [bug for bug in bugs if not arguments.bugs or bug.name in arguments.bugs]
    for bug in bugs if "build" in arguments.steps else ():
        bug.build_releases(arguments.builds_dir)

    def score_bug(bug: RealBug, seed: int) -> RealTrial | None:
        score_path = arguments.output_dir / f"{bug.name}-{seed}.json"
        if "run" in arguments.steps:
            trial = run_trial(bug, seed, score_path.with_suffix(""), settings)
            score_path.write_bytes(msgspec.json.encode(trial))
        if "print" not in arguments.steps:
            return None
        trial = msgspec.json.decode(score_path.read_bytes(), type=RealTrial)
        print(format_real_trial(trial), flush=True)
        return trial

    with ThreadPoolExecutor(arguments.parallel_trials) as pool:
        futures = [pool.submit(score_bug, bug, seed) for seed in arguments.seeds for bug in bugs]
    trials = [trial for future in futures if (trial := future.result())]
    if trials:
        print(f"\n{format_real_table(trials)}\n")


def _score_ethereum_bugs(bugs: list[PlantedBug], arguments: argparse.Namespace) -> None:
    if unknown := set(arguments.bugs or ()) - {bug.name for bug in bugs}:
        raise SystemExit(f"unknown bug {min(unknown)!r}; expected {', '.join(bug.name for bug in bugs)}")
    settings = TrialSettings(
        arguments.builds_dir,
        arguments.core_hours * 3600,
        arguments.jobs,
        arguments.forkhunt,
        arguments.search,
    )
    trials = []
    for bug in (bug for bug in bugs if not arguments.bugs or bug.name in arguments.bugs):
        if "build" in arguments.steps:
            bug.build_clients(arguments.builds_dir)
        for seed in arguments.seeds:
            score_path = arguments.output_dir / f"{bug.name}-{seed}.json"
            if "run" in arguments.steps:
                trial = run_planted_trial(bug, seed, score_path.with_suffix(""), settings)
                score_path.write_bytes(msgspec.json.encode(trial))
            if "print" in arguments.steps:
                trials.append(msgspec.json.decode(score_path.read_bytes(), type=PlantedTrial))
    if trials:
        print(format_planted_table(trials), end="\n\n")


def main() -> None:
    """Run the benchmark."""
    arguments, trials = _parse_arguments(), []
    for name in arguments.sets:
        if ethereum_bugs := find_planted_bugs(name):
            _score_ethereum_bugs(ethereum_bugs, arguments)
            continue
        if real_bugs := find_real_bugs(name):
            _score_real_bugs(real_bugs, arguments)
            continue
        for seed in arguments.seeds:
            builds = SetBuilds(load_bug_set(name, seed), arguments.builds_dir, arguments.keep_unpatched)
            score_path = arguments.output_dir / f"{builds.bug_set.name}-{seed}.json"
            if "build" in arguments.steps:
                builds.build_all()
            if "run" in arguments.steps:
                score = _run_trial(builds, seed, score_path.with_suffix(""), arguments)
                score_path.write_bytes(msgspec.json.encode(score))
            if "print" in arguments.steps:
                trials.append(msgspec.json.decode(score_path.read_bytes(), type=TrialScore))
                print(format_trial(trials[-1], lists_findings=arguments.verbose), end="\n\n", flush=True)
    if trials:
        print(format_table(trials))


if __name__ == "__main__":
    main()
