"""Core-seconds until the search meets each condition of patches/canaries.patch or combinations.patch.

A canary stands for a bug that needs a value, a capacity, a history, a restart or a late round. It only
writes to the log, so one search measures all of them. A miss counts as the cap.

Usage: python benchmarks/canaries.py --variants guided,unguided,no-dictionary
"""

import argparse
import itertools
import json
import multiprocessing
import re
import time
from collections import defaultdict
from pathlib import Path

from bugs_alone import Times, iterate_units, print_table, select_variant
from seeded_bugs import BUILDS_DIRECTORY, load_simulator

from forkhunt.builder.build import build_clients
from forkhunt.engine.local import LocalEngine
from forkhunt.runtimes.wasm.runtime import WasmInstance

PATCHES_DIRECTORY = Path(__file__).parent / "patches"


def run_trial(trial: tuple[str, str, int, float]) -> dict[str, float]:
    label, variant, seed, cap = trial
    units = iterate_units(LocalEngine(load_simulator(label)), select_variant(variant), seed)
    first_times, started, stop_instance = {}, time.process_time(), WasmInstance.stop

    def read_log_and_stop(instance: WasmInstance) -> None:
        for name in instance.read_log().decode().split():
            first_times.setdefault(name, time.process_time() - started)
        stop_instance(instance)

    WasmInstance.stop = read_log_and_stop
    while time.process_time() - started < cap:
        assert not next(units).candidates
    return first_times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--patch", default="canaries", choices=["canaries", "combinations"])
    parser.add_argument("--variants", default="guided,unguided")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--cap", type=float, default=120.0)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--output", type=Path, help="also write every trial's time to this JSON file")
    arguments = parser.parse_args()
    patch_path = PATCHES_DIRECTORY / f"{arguments.patch}.patch"
    build_clients(BUILDS_DIRECTORY / arguments.patch, patches=[patch_path])
    names, cap = sorted(re.findall(r'CANARY\("([^"]+)"', patch_path.read_text())), arguments.cap
    trials = list(
        itertools.product(
            [arguments.patch], arguments.variants.split(","), range(1, arguments.trials + 1), [cap]
        )
    )
    times: Times = defaultdict(lambda: defaultdict(list))
    with multiprocessing.get_context("spawn").Pool(arguments.jobs, maxtasksperchild=1) as pool:
        for (_, variant, _, _), first_times in zip(trials, pool.imap(run_trial, trials), strict=True):
            for name in names:
                times[name][variant].append(min(first_times.get(name, cap), cap))
    if arguments.output:
        arguments.output.write_text(json.dumps(times))
    print_table(times, cap)


if __name__ == "__main__":
    main()
