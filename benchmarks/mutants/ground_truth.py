"""What a mutant does in plain simulator runs, independently of the search, the triage and the gate."""

import hashlib
from collections import Counter
from itertools import islice
from pathlib import Path
from typing import Final

import msgspec

from benchmarks.mutants import product
from benchmarks.mutants.building import BASELINE_NAME, write_json

MAX_STALL_SHARE: Final = 0.02
# In order of precedence. Mutants of the first two must never be `clean`.
CLASSES: Final = ("trap", "stall", "divergence", "lag", "rare stall or lag", "no symptom")

_SCENARIO_SEED: Final = 0
# Runs that trap or stall are slow, and this many settle the class.
_SUFFICIENT_COUNTS: Final = {"trap": 5, "stall": 20}


class GroundTruth(msgspec.Struct):
    """Each symptom counts only in scenarios where the unpatched builds do not have it."""

    run_count: int
    trap_count: int = 0
    stall_count: int = 0
    lag_count: int = 0
    divergence_count: int = 0

    def get_class(self) -> str:
        """Return the first of `CLASSES` that applies."""
        conditions = (
            self.trap_count,
            self.stall_count > MAX_STALL_SHARE * self.run_count,
            self.divergence_count,
            self.stall_count + self.lag_count > MAX_STALL_SHARE * self.run_count,
            self.stall_count + self.lag_count,
            True,
        )
        return next(name for name, condition in zip(CLASSES, conditions, strict=True) if condition)

    @property
    def must_block(self) -> bool:
        """Whether `clean` is a wrong verdict with any budget."""
        return self.get_class() in CLASSES[:2]


def measure_ground_truth(directory: Path, baseline_directory: Path, scenario_count: int) -> GroundTruth:
    """Run up to `scenario_count` scenarios, which are the same for every mutant."""
    simulator, baseline = product.load_simulator(directory), product.load_simulator(baseline_directory)
    counts: Counter[str] = Counter()
    for scenario in islice(product.generate_scenarios(baseline, _SCENARIO_SEED), scenario_count):
        counts["run"] += 1
        if symptoms := product.list_symptoms(simulator, scenario):
            counts.update(symptoms - product.list_symptoms(baseline, scenario))
        if any(counts[symptom] >= count for symptom, count in _SUFFICIENT_COUNTS.items()):
            break
    return GroundTruth(**{f"{name}_count": count for name, count in counts.items()})


def compute_truth_key(baseline_directory: Path, scenario_count: int) -> str:
    """Return a cache key that changes whenever the unpatched builds run other traces than before."""
    baseline = product.load_simulator(baseline_directory)
    scenarios = islice(product.generate_scenarios(baseline, _SCENARIO_SEED), scenario_count)
    digests = "".join(product.compute_trace_digest(baseline, scenario) for scenario in scenarios)
    return hashlib.sha256(digests.encode()).hexdigest()[:16]


def load_ground_truth(directory: Path, truth_key: str, scenario_count: int) -> GroundTruth:
    """Return the ground truth of the mutant in the cache's `directory`, and measure it if it is absent."""
    path = directory / f"truth-{truth_key}.json"
    if not path.exists():
        write_json(path, measure_ground_truth(directory, directory.with_name(BASELINE_NAME), scenario_count))
    return msgspec.json.decode(path.read_bytes(), type=GroundTruth)
