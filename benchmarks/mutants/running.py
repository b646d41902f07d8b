"""Evaluates mutants in parallel."""

import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import Struct

from benchmarks.mutants.building import BASELINE_NAME, PATCH_NAME, BuildCache
from benchmarks.mutants.drawing import Mutant
from benchmarks.mutants.ground_truth import GroundTruth, compute_truth_key, load_ground_truth
from benchmarks.mutants.outcomes import Outcome, run_campaign, run_engine

# "truth" takes only the ground truth.
MODES: Final = ("campaign", "engine", "truth")


class Settings(NamedTuple):
    """`mode` is one of `MODES`. `scenario_count` is that of the ground truth."""

    mode: str
    budget_s: float
    seed: int
    scenario_count: int


class Evaluation(Struct):
    """`outcome` is None in the mode "truth"."""

    mutant: Mutant
    patch: str
    truth_class: str
    truth: GroundTruth
    outcome: Outcome | None


def _measure_outcome(directory: Path, settings: Settings) -> Outcome | None:
    if settings.mode == "truth":
        return None
    run = run_campaign if settings.mode == "campaign" else run_engine
    return run(directory, settings.budget_s, settings.seed)


def _evaluate_mutant(mutant: Mutant, cache: BuildCache, truth_key: str, settings: Settings) -> Evaluation:
    directory = cache.directory / mutant.name
    truth = load_ground_truth(directory, truth_key, settings.scenario_count)
    outcome = _measure_outcome(directory, settings)
    return Evaluation(mutant, str(directory / PATCH_NAME), truth.get_class(), truth, outcome)


def evaluate_baseline(cache: BuildCache, settings: Settings) -> Outcome | None:
    """Return the outcome of the unpatched builds, which is the control."""
    return _measure_outcome(cache.directory / BASELINE_NAME, settings)


def evaluate_mutants(
    mutants: Sequence[Mutant], cache: BuildCache, settings: Settings, job_count: int
) -> Iterator[Evaluation]:
    """Yield the evaluations in order. Each has its own process, whose exit frees the runtimes' pools."""
    truth_key = compute_truth_key(cache.directory / BASELINE_NAME, settings.scenario_count)
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__])

    def evaluate_in_process(mutant: Mutant) -> Evaluation:
        with ProcessPoolExecutor(1, context) as process_executor:
            return process_executor.submit(_evaluate_mutant, mutant, cache, truth_key, settings).result()

    with ThreadPoolExecutor(job_count) as executor:
        yield from executor.map(evaluate_in_process, mutants)
