"""Root causes saved by a real campaign, with many seeded bugs planted at once.

Usage: python benchmarks/bugs_together.py --core-hours 2 --trials 3

A finding counts for a bug if its minimized form diverges with that bug alone. A form that needs two
bugs at once counts for those of the blamed client whose removal makes it agree.
"""

import argparse
import os
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from campaigns import run_campaign
from seeded_bugs import Bug, build_bugs, get_campaign_path, list_sufficient_bugs, load_simulator, select_bugs

from forkhunt.files.bundle import read_bundle
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario

# Leaves room for start-up, the servers and the last triage, since all CPU counts.
SEARCH_SHARE = 0.93
UNEXPLAINED = "(no bug of the blamed client)"


def list_necessary_bugs(scenario: Scenario, height: int, bugs: list[Bug], clients: list[str]) -> list[str]:
    """Return the bugs of `clients` without which, all others planted, `scenario` agrees at `height`."""
    suspects = [bug.name for bug in bugs if set(bug.clients) & set(clients)]
    return [
        name
        for name in suspects
        if not load_simulator(f"without-{name}").run(scenario).get_divergence(height)
    ]


def print_trial(report: dict, bugs: list[Bug], *, is_verbose: bool) -> None:
    findings_by_bug, proven_alone, mixed_count = defaultdict(list), set(), 0
    for finding in report["findings"]:
        minimized = read_bundle(Path(finding["bundle"])).minimized
        scenario = decode_scenario(minimized.scenario, load_protocol("nerova"))
        names = list_sufficient_bugs(scenario, minimized.height, bugs)
        necessary = list_necessary_bugs(scenario, minimized.height, bugs, finding["clients"])
        # Other bugs may make the same scenario diverge too, without being what this run hit.
        decisive = [name for name in names if name in necessary] or names
        proven_alone.update(decisive)
        names = decisive or necessary
        mixed_count += len(names) > 1
        for name in names or [UNEXPLAINED]:
            findings_by_bug[name].append(finding)
    for name in [*(bug.name for bug in bugs), UNEXPLAINED]:
        findings = findings_by_bug[name]
        first = min((finding["first_hit_cpu_seconds"] or 0 for finding in findings), default=None)
        print(
            f"{name:40} {len(findings)} findings", "" if first is None else f"first hit at {first:.0f} core-s"
        )
        for finding in findings if is_verbose else ():
            counts = f"x{finding['hit_count']} {finding['minimized_atom_count']} atoms"
            print(f"    {finding['id']} {counts}: {finding['summary']}")
    found = [bug for bug in bugs if findings_by_bug[bug.name]]
    held_out_counts = [sum(bug.is_held_out for bug in group) for group in (found, bugs)]
    by_kind = {kind: round(seconds) for kind, seconds in report["cpu_seconds_by_kind"].items()}
    print(
        f"saved {len(found)} of {len(bugs)} bugs ({held_out_counts[0]} of {held_out_counts[1]} held out;",
        f"{len(proven_alone)} by a form that needs no other bug)",
        f"in {report['cpu_seconds'] / 3600:.2f} core-hours and {report['scenario_count']} scenarios;",
        f"{len(report['findings']) / max(1, len(found)):.2f} findings per cause;",
        f"{mixed_count} findings with two causes; CPU {by_kind}",
        flush=True,
    )


def build_variants(bugs: list[Bug]) -> Path:
    """Build each bug alone, all but each, and all. Return the campaign file of the last."""
    names = [bug.name for bug in bugs]
    variants = {name: [name] for name in names}
    variants |= {f"without-{name}": [other for other in names if other != name] for name in names}
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(build_bugs, variants, variants.values()))
    return build_bugs("together", names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", default="all")
    parser.add_argument("--core-hours", type=float, default=2)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="directory in which to keep the campaigns' data")
    parser.add_argument("--prebuilt", action="store_true", help="use the builds of an earlier invocation")
    parser.add_argument("--verbose", action="store_true")
    arguments = parser.parse_args()
    bugs = select_bugs(arguments.bugs)
    path = get_campaign_path("together") if arguments.prebuilt else build_variants(bugs)
    duration = f"{int(SEARCH_SHARE * arguments.core_hours * 3600 / arguments.jobs)}s"
    with tempfile.TemporaryDirectory() as temporary:
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.trials):
            directory = (arguments.keep or Path(temporary)) / f"trial-{seed}"
            report = run_campaign(
                path, directory, "--jobs", arguments.jobs, "--duration", duration, "--seed", seed
            )
            print_trial(report, bugs, is_verbose=arguments.verbose)


if __name__ == "__main__":
    main()
