"""Draws and builds mutants, and compares what they do with what forkhunt concludes.

Usage, in the repository root: python -m benchmarks.mutants --cache-dir DIR [--count 110] [--mode engine]

It exits with 1 if a mutant that traps, or stalls in over 2% of runs, is `clean`, if a campaign gives no
verdict, or if the unpatched builds are not `clean`.
"""

import argparse
import os
import sys
from pathlib import Path

import msgspec

from benchmarks.mutants.building import BuildCache
from benchmarks.mutants.drawing import draw_mutants
from benchmarks.mutants.languages import LANGUAGES
from benchmarks.mutants.reporting import format_evaluation, format_table, list_failures
from benchmarks.mutants.running import MODES, Settings, evaluate_baseline, evaluate_mutants


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache-dir", type=Path, required=True, help="keeps builds and ground truth")
    parser.add_argument("--count", type=int, default=110, help="mutants of each client")
    parser.add_argument("--clients", nargs="+", choices=LANGUAGES, default=list(LANGUAGES))
    parser.add_argument("--only", nargs="+", metavar="NAME", help="evaluate only these of the drawn mutants")
    parser.add_argument("--seed", type=int, default=1, help="of the draw and the campaigns")
    parser.add_argument("--mode", choices=MODES, default="campaign")
    parser.add_argument("--budget", type=float, default=30, help="seconds of search on one core")
    parser.add_argument("--truth-scenarios", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--json", action="store_true", help="print JSON, and the table on stderr")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cache = BuildCache(arguments.cache_dir.absolute())
    mutants = []
    for client in arguments.clients:
        candidates = draw_mutants(client, arguments.seed)
        selection = cache.select_mutants(candidates, arguments.count, arguments.jobs)
        mutants += selection.mutants
        print(
            f"{client}: {len(selection.mutants)} of {len(candidates)} edits; skipped",
            f"{selection.uncompilable_count} that do not compile and {selection.identical_count} identical",
            file=sys.stderr,
        )
    if arguments.only:
        if unknown_names := set(arguments.only) - {mutant.name for mutant in mutants}:
            sys.exit(f"--only names mutants that were not drawn: {', '.join(sorted(unknown_names))}")
        mutants = [mutant for mutant in mutants if mutant.name in arguments.only]
    settings = Settings(arguments.mode, arguments.budget, arguments.seed, arguments.truth_scenarios)
    baseline = evaluate_baseline(cache, settings)
    evaluations = []
    for evaluation in evaluate_mutants(mutants, cache, settings, arguments.jobs):
        evaluations.append(evaluation)
        print(f"{len(evaluations)}/{len(mutants)} {format_evaluation(evaluation)}", file=sys.stderr)
    failures = list(list_failures(evaluations, baseline))
    lines = [format_table(evaluations), *(f"FAILED: {failure}" for failure in failures)]
    print(*lines, sep="\n", file=sys.stderr if arguments.json else sys.stdout)
    if arguments.json:
        result = {**settings._asdict(), "baseline": baseline, "mutants": evaluations, "failures": failures}
        print(msgspec.json.encode(result).decode())
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
