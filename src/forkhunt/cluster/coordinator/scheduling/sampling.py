"""Chooses duplicates for a full analysis, because a rare bug can look like a known one (docs/triage.md)."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.state import BuildState
from forkhunt.cluster.tasks import AnalyzeTask, ConfirmTask, get_kind
from forkhunt.model.finding import Reproduction
from forkhunt.model.work import DuplicateHits


class Sample(NamedTuple):
    """A hit of `hit_class`, which the worker `finder` saw. `rerun_of` is as in `AnalyzeTask`."""

    hit_class: str
    reproduction: Reproduction
    finder: str
    rerun_of: str | None = None


@dataclass
class _ClassPool:
    """The cheapest waiting samples of one class, of `offered_count` in all."""

    is_ambiguous: bool
    distance: int
    offered_count: int = 0
    samples: list[Sample] = field(default_factory=list)


class HitSampler:
    """Holds the waiting samples in memory only: their scenarios are also stored as hits."""

    def __init__(self) -> None:
        self._pools: defaultdict[str, dict[tuple[str, bool], _ClassPool]] = defaultdict(dict)

    def offer_sample(
        self, builds: BuildState, duplicate: DuplicateHits, finder: str, rerun_of: str | None = None
    ) -> None:
        """Let the sample of `duplicate` wait for an analysis."""
        new_pool = _ClassPool(duplicate.hit_class != duplicate.signature, duplicate.distance)
        pool = self._pools[builds.id].setdefault((duplicate.hit_class, duplicate.is_unexplained), new_pool)
        pool.offered_count += 1
        sample = Sample(duplicate.hit_class, duplicate.sample, finder, rerun_of)
        bisect.insort(pool.samples, sample, key=_estimate_cost)
        del pool.samples[tuning.MAX_WAITING_SAMPLES :]

    def take_samples(self, builds: BuildState) -> list[Sample]:
        """Remove and return the samples to analyze now, first of the classes that most recently paid."""
        seconds = builds.cpu_seconds
        triage_seconds = sum(seconds.get(get_kind(kind), 0) for kind in (AnalyzeTask, ConfirmTask))
        load = triage_seconds / (tuning.ANALYSIS_SHARE * sum(seconds.values()) or 1)
        tasks = builds.get_tasks(AnalyzeTask).values()
        running = {task.split for task in tasks if isinstance(task, AnalyzeTask)}
        ready = []
        for (hit_class, is_unexplained), pool in self._pools[builds.id].items():
            if pool.samples and hit_class not in running:
                weight = 1 if pool.is_ambiguous else tuning.EXPLAINED_SAMPLE_WEIGHT
                cost = _estimate_cost(pool.samples[0])
                failed_count = builds.consecutive_duplicate_counts.get(hit_class, 0)
                count = weight * (1 + failed_count * max(1, cost / tuning.CHEAP_SAMPLE_COST))
                if pool.distance:
                    if load < _compute_load_limit(pool.distance, failed_count):
                        ready.append((count / pool.distance, cost, (hit_class, is_unexplained)))
                elif count <= _compute_sample_limit(
                    load, pool.offered_count, cost, is_unexplained=is_unexplained
                ):
                    ready.append((count, cost, (hit_class, is_unexplained)))
        chosen = sorted(ready)[: tuning.MAX_SAMPLES_PER_UNIT]
        return [self._pools[builds.id][key].samples.pop(0) for *_, key in chosen]


def _compute_sample_limit(load: float, offered_count: int, cost: int, *, is_unexplained: bool) -> float:
    """Return how many analyses in a row may find nothing, while triage has `load` times its share."""
    if load >= tuning.MAX_ANALYSIS_LOAD:
        if is_unexplained:
            return tuning.MIN_SAMPLES_PER_CLASS if cost <= tuning.SMALL_SAMPLE_COST else 1
        return int(cost <= tuning.MAX_OVERLOAD_SAMPLE_COST)
    # A long campaign must not analyze a frequent class in proportion to its hits.
    return tuning.MIN_SAMPLES_PER_CLASS * (1 + (math.sqrt(offered_count) if load < 1 else 0))


def _compute_load_limit(distance: int, failed_count: int) -> float:
    """Return the load below which a daemon's hit is analyzed. That takes minutes, so the others wait."""
    return 1 + (tuning.MAX_TRACED_LOAD - 1) * min(1, distance / tuning.NOVEL_DISTANCE) / (
        1 + failed_count / 2
    )


def _estimate_cost(sample: Sample) -> int:
    """A minimization takes about one run for each atom."""
    return sample.reproduction.event_count * (1 + sample.reproduction.atom_count)
