"""Deliveries per second of a campaign on 1 core and on all, beside as many independent processes.

Usage: python benchmarks/scaling.py [--jobs 32] [--duration 45]

A campaign's rates count all of its processes' CPU, and its start and end.
"""

import argparse
import itertools
import multiprocessing
import os
import tempfile
import time
from pathlib import Path

from campaigns import run_campaign
from seeded_bugs import build_bugs, load_simulator

from forkhunt.engine.local import LocalEngine
from forkhunt.model.work import ExploreRequest


def explore_alone(seed: int, duration_s: float) -> tuple[int, float]:
    """Return the deliveries and core-seconds of a search that has no cluster."""
    engine = LocalEngine(load_simulator("clean"))
    corpus = engine.explore(ExploreRequest(seed, 1_000_000)).corpus
    started, delivery_count = time.process_time(), 0
    for unit in itertools.count(1):
        result = engine.explore(ExploreRequest(unit << 32 | seed, 3_000_000, corpus=corpus))
        corpus += result.corpus
        delivery_count += result.statistics.delivery_count
        if time.process_time() - started >= duration_s:
            break
    return delivery_count, time.process_time() - started


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--duration", type=int, default=45)
    arguments = parser.parse_args()
    path = build_bugs("clean", [])
    # Compiling the kernel and the builds happens once per machine, so it is not timed.
    explore_alone(0, 0)
    for job_count in (1, arguments.jobs):
        with multiprocessing.get_context("spawn").Pool(job_count) as pool:
            results = pool.starmap(
                explore_alone, [(seed, arguments.duration / 3) for seed in range(job_count)]
            )
        delivery_count, seconds = map(sum, zip(*results, strict=True))
        print(f"{job_count} independent: {delivery_count / seconds:.0f} deliveries per core-second")
        with tempfile.TemporaryDirectory() as directory:
            report = run_campaign(
                path, Path(directory), "--jobs", job_count, "--duration", f"{arguments.duration}s"
            )
        seconds, explore_seconds = report["cpu_seconds"], report["cpu_seconds_by_kind"]["explore"]
        print(
            f"campaign on {job_count}: {report['scenario_count'] / seconds:.1f} scenarios,",
            f"{report['height_count'] / seconds:.0f} heights and",
            f"{report['delivery_count'] / seconds:.0f} deliveries per core-second;",
            f"{explore_seconds / seconds:.0%} of CPU in the search,",
            f"{seconds / report['wall_seconds'] / job_count:.0%} of the cores busy",
        )


if __name__ == "__main__":
    main()
