"""Core-seconds until a strategy first hits each seeded bug, planted alone. A miss counts as the cap.

Usage: python benchmarks/bugs_alone.py --bugs schedule --strategies guided,unguided,random,twins,byzzfuzz
"""

import argparse
import gc
import itertools
import json
import multiprocessing
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import get_args

from msgspec import structs
from seeded_bugs import BUILDS_DIRECTORY, build_bugs, load_simulator, select_bugs

from forkhunt.builder.build import build_clients
from forkhunt.engine.local import LocalEngine
from forkhunt.model.work import (
    ExploreRequest,
    ExploreResult,
    FeedbackSources,
    SearchOptions,
    StageWeights,
    Strategy,
)
from forkhunt.runtimes.work_clock import WORK_PER_SECOND

UNIT_EVENT_COUNT = 3_000_000
Times = dict[str, dict[str, list[float]]]


def select_variant(variant: str) -> SearchOptions:
    """Return the options of a strategy, or of changes that `+` joins: `no-NAME` or `STAGE=WEIGHT`."""
    if variant in get_args(Strategy):
        return SearchOptions(variant)
    stages, feedback = {}, {}
    for change in variant.split("+"):
        name, _, weight = change.removeprefix("no-").partition("=")
        if name in FeedbackSources.__struct_fields__:
            feedback[name] = False
        else:
            stages[name] = int(weight or 0)
    return SearchOptions(stages=StageWeights(**stages), feedback=FeedbackSources(**feedback))


def iterate_units(
    engine: LocalEngine, options: SearchOptions, seed: int, first_unit: int = 0
) -> Iterator[ExploreResult]:
    """Search as one worker does, carrying the corpus along, with the limits after `first_unit` units."""
    # Loading compiled code is no part of a strategy's cost.
    warm_up = ExploreRequest(0, UNIT_EVENT_COUNT // 4, candidate_limit=100)
    engine.explore(structs.replace(warm_up, corpus=engine.explore(warm_up).corpus))
    gc.freeze()  # As in an executor.
    gc.set_threshold(50_000)

    def run_units() -> Iterator[ExploreResult]:
        corpus = ()
        for unit in itertools.count():
            # The first unit has no corpus, and so no probes. A campaign's first units are short too.
            budget = UNIT_EVENT_COUNT if unit else UNIT_EVENT_COUNT // 10
            request = ExploreRequest(seed << 32 | unit, budget, None, 1, options, corpus)
            earlier_work = (first_unit + unit) * UNIT_EVENT_COUNT
            result = engine.explore(structs.replace(request, earlier_work=earlier_work))
            corpus += result.corpus
            yield result

    return run_units()


def run_trial(trial: tuple[str, str, int, float, float]) -> tuple[str, str, float]:
    name, strategy, seed, cap, age_hours = trial
    first_unit = int(3600 * age_hours * WORK_PER_SECOND / UNIT_EVENT_COUNT)
    units = iterate_units(LocalEngine(load_simulator(name)), select_variant(strategy), seed, first_unit)
    started = time.process_time()
    while not next(units).candidates and time.process_time() - started < cap:
        pass
    return name, strategy, min(time.process_time() - started, cap)


def print_table(times: Times, cap: float) -> None:
    strategies = list(next(iter(times.values())))
    medians = {
        name: {key: statistics.median(values) for key, values in row.items()} for name, row in times.items()
    }
    print(f"{'median core-seconds (misses)':40}", *(f"{strategy:>12}" for strategy in strategies))
    for name, row in times.items():
        print(f"{name:40}", *(f"{medians[name][key]:7.2f} ({row[key].count(cap):2})" for key in strategies))
    means = {key: statistics.geometric_mean(row[key] for row in medians.values()) for key in strategies}
    print(f"{'geometric mean':40}", *(f"{means[key]:7.2f}     " for key in strategies))
    for key in strategies[1:]:
        both = [
            row[key] / row[strategies[0]]
            for row in medians.values()
            if max(row[key], row[strategies[0]]) < cap
        ]
        shared = (
            f"{statistics.geometric_mean(both):.1f} on the {len(both)} bugs that both find"
            if both
            else "none shared"
        )
        print(f"{key} / {strategies[0]}: {means[key] / means[strategies[0]]:.1f}; {shared}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", default="all")
    parser.add_argument("--patches", type=Path, nargs="+", default=[], help="measure these instead of --bugs")
    parser.add_argument("--strategies", default="guided")
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--cap", type=float, default=60.0)
    parser.add_argument("--age", type=float, default=0.0, help="use the limits after so many core-hours")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--prebuilt", action="store_true", help="use the builds of an earlier invocation")
    parser.add_argument("--output", type=Path, help="also write every trial's time to this JSON file")
    arguments = parser.parse_args()
    names, strategies = [bug.name for bug in select_bugs(arguments.bugs)], arguments.strategies.split(",")
    names = [] if arguments.patches else names
    with ThreadPoolExecutor(4) as builders:
        list(builders.map(lambda name: build_bugs(name, [name]), [] if arguments.prebuilt else names))
    patches = {path.parent.name if path.stem == "bug" else path.stem: path for path in arguments.patches}
    for name, path in () if arguments.prebuilt else patches.items():
        build_clients(BUILDS_DIRECTORY / name, patches=[path])
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.trials)
    times: Times = defaultdict(lambda: defaultdict(list))
    trials = itertools.product([*names, *patches], strategies, seeds, [arguments.cap], [arguments.age])
    with multiprocessing.get_context("spawn").Pool(arguments.jobs, maxtasksperchild=40) as pool:
        for name, strategy, seconds in pool.imap(run_trial, trials):
            times[name][strategy].append(seconds)
    if arguments.output:
        arguments.output.write_text(json.dumps(times))
    print_table(times, arguments.cap)


if __name__ == "__main__":
    main()
