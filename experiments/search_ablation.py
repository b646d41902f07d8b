"""Core-seconds per first hit with each source of feedback alone (journal/search.md).

Usage: PYTHONPATH=benchmarks python experiments/search_ablation.py --bugs tuned --budget 40

It uses the builds of benchmarks/bugs_alone.py. A search restarts, with an empty corpus, after each hit.
"""

import argparse
import itertools
import multiprocessing
import os
import statistics
import time
import zlib

import numpy as np
from seeded_bugs import get_campaign_path, select_bugs

from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer import search
from forkhunt.model.work import ExploreRequest
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.state import FEATURE_CAPACITY

MAX_HIT_COUNT = 25
# (mutation share, shadow share, whether edges replace protocol states)
VARIANTS = {
    "none": (0, 0, False),
    "states": (0.3, 0, False),
    "edges": (0.3, 0, True),
    "deviations": (0, search._SHADOW_PROBABILITY, False),
    "default": (search._MUTATION_PROBABILITY, search._SHADOW_PROBABILITY, False),
}


class EdgeSimulator(Simulator):
    """Reports the builds' new basic blocks as features."""

    def run(self, scenario, *, collects_features=False, **options):
        result = super().run(scenario, **options)
        features = []
        for name, runtime in self.runtimes.items():
            edges = np.flatnonzero(runtime.tables.block_counts) + zlib.crc32(name.encode())
            runtime.clear_counters()
            edges %= FEATURE_CAPACITY
            features += edges.tolist()
        return result._replace(features=tuple(features) if collects_features else ())


def measure_variant(trial):
    name, variant, budget, seed = trial
    search._MUTATION_PROBABILITY, search._SHADOW_PROBABILITY, has_edges = VARIANTS[variant]
    builds = load_campaign(get_campaign_path(name))[1]
    runtimes = {
        client: ProbedRuntime(build, Probes.BLOCKS) if has_edges else load_runtime(build)
        for client, build in builds.items()
    }
    engine = LocalEngine((EdgeSimulator if has_edges else Simulator)(load_protocol("nerova"), runtimes))
    engine.explore(ExploreRequest(seed=0, event_budget=1))
    started, hit_count, corpus = time.process_time(), 0, ()
    for unit in itertools.count():
        result = engine.explore(ExploreRequest(seed << 32 | unit, 1_000_000, None, 1, corpus=corpus))
        hit_count += bool(result.candidates)
        corpus = () if result.candidates else corpus + result.corpus
        elapsed = time.process_time() - started
        if elapsed > budget or hit_count == MAX_HIT_COUNT:
            break
    return elapsed / max(hit_count, 0.5)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", default="tuned")
    parser.add_argument("--variants", default=",".join(VARIANTS))
    parser.add_argument("--budget", type=float, default=40)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    bugs, variants = select_bugs(arguments.bugs), arguments.variants.split(",")
    trials = [(bug.name, variant, arguments.budget, arguments.seed) for bug in bugs for variant in variants]
    with multiprocessing.get_context("spawn").Pool(arguments.jobs, maxtasksperchild=1) as pool:
        rows = np.reshape(pool.map(measure_variant, trials, 1), (len(bugs), len(variants)))
    print(f"{'':40}", *(f"{variant:>10}" for variant in variants))
    for bug, row in zip(bugs, rows, strict=True):
        print(f"{bug.name:40}", *(f"{seconds:10.2f}" for seconds in row))
    for label, is_selected in (("schedule-dependent", True), ("others", False)):
        selected = rows[[bug.is_schedule_dependent == is_selected for bug in bugs]]
        if len(selected):
            print(f"{label:40}", *(f"{statistics.geometric_mean(column):10.2f}" for column in selected.T))


if __name__ == "__main__":
    main()
