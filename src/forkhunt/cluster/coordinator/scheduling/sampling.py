"""Chooses duplicates for a full analysis, because a rare bug can look like a known one (docs/triage.md)."""

import bisect
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Final, NamedTuple, get_args

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.state import BuildState
from forkhunt.cluster.tasks import AnalyzeTask, ConfirmTask, ExploreTask, Task, get_kind
from forkhunt.model.finding import Reproduction
from forkhunt.model.work import DuplicateHits

_KINDS_BESIDE_THE_SEARCH: Final = tuple(get_kind(item) for item in get_args(Task) if item is not ExploreTask)


def get_search_seconds(builds: BuildState) -> float:
    """Return the CPU time of the units of `builds`. Each of their stages is a kind of its own."""
    return sum(
        seconds for kind, seconds in builds.cpu_seconds.items() if kind not in _KINDS_BESIDE_THE_SEARCH
    )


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
        # By build set, the samples of WebAssembly and other untraced hits that were taken.
        self._taken_counts: Counter[str] = Counter()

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
        """Remove and return the samples to analyze now, first those that fit no known cause."""
        seconds = builds.cpu_seconds
        triage_seconds = sum(seconds.get(get_kind(kind), 0) for kind in (AnalyzeTask, ConfirmTask))
        share = triage_seconds / (sum(seconds.values()) or 1)
        load = share / tuning.ANALYSIS_SHARE
        # Known bugs add classes without end, so one analysis for each would take most of the CPU.
        growth = tuning.OVERLOAD_SAMPLE_FACTOR * math.sqrt(get_search_seconds(builds))
        allowance = tuning.MIN_OVERLOAD_SAMPLE_COUNT + growth
        can_sample = load < tuning.MAX_ANALYSIS_LOAD or self._taken_counts[builds.id] <= allowance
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
                    if share < _compute_traced_share(pool.distance, failed_count):
                        ready.append((not is_unexplained, count / pool.distance, cost, hit_class))
                elif can_sample and count <= _compute_sample_limit(
                    load, pool.offered_count, cost, is_unexplained=is_unexplained
                ):
                    ready.append((not is_unexplained, count, cost, hit_class))
        chosen = sorted(ready)[: tuning.MAX_SAMPLES_PER_UNIT]
        pools = [
            self._pools[builds.id][hit_class, not is_explained] for is_explained, *_, hit_class in chosen
        ]
        self._taken_counts[builds.id] += sum(not pool.distance for pool in pools)
        return [pool.samples.pop(0) for pool in pools]


def _compute_sample_limit(load: float, offered_count: int, cost: int, *, is_unexplained: bool) -> float:
    """Return how many analyses in a row may find nothing, while triage has `load` times its share."""
    if load >= tuning.MAX_ANALYSIS_LOAD:
        if is_unexplained:
            return tuning.MIN_SAMPLES_PER_CLASS if cost <= tuning.SMALL_SAMPLE_COST else 1
        return int(cost <= tuning.MAX_OVERLOAD_SAMPLE_COST)
    # A long campaign must not analyze a frequent class in proportion to its hits.
    return tuning.MIN_SAMPLES_PER_CLASS * (1 + (math.sqrt(offered_count) if load < 1 else 0))


def _compute_traced_share(distance: int, failed_count: int) -> float:
    """Return the share of triage below which a daemon's hit is analyzed. That takes minutes."""
    novelty = min(1, distance / tuning.NOVEL_DISTANCE) / (1 + failed_count / 2)
    return tuning.MIN_TRACED_SHARE + novelty * (tuning.MAX_TRACED_SHARE - tuning.MIN_TRACED_SHARE)


def _estimate_cost(sample: Sample) -> int:
    """A minimization takes about one run for each atom."""
    return sample.reproduction.event_count * (1 + sample.reproduction.atom_count)
