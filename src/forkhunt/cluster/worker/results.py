"""Reduces what executors return to what a worker submits, whose size must not grow with the hits.

A unit is a pure function, so a digest stands for the hits that it omits (journal/hit-storage.md).
"""

import random
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Final

from msgspec import structs

from forkhunt.cluster import tasks
from forkhunt.cluster.tasks import Explored, HitBatch, ResultLimits
from forkhunt.model.coverage import merge_coverage
from forkhunt.model.work import CorpusEntry, DuplicateHits, ExploreResult, Observations

MAX_THINNED_SAMPLE_COUNT: Final = 2
# A worker sends the nth sample of a class once this number to the power n of its results had that class.
SAMPLE_INTERVAL_FACTOR: Final = 4


def list_hits(outcome: Explored) -> list[bytes]:
    """Return the distinct scenarios that diverged, other than the candidates."""
    duplicates = outcome.result.duplicates
    hits = (hit for item in duplicates for hit in item.ambiguous_scenarios + item.tied_scenarios)
    return list(dict.fromkeys([*hits, *outcome.observations.hit_scenarios]))


def pack_part(outcome: Explored, part: int, limits: ResultLimits) -> Explored:
    """Return `outcome` within `limits`, with its hits compressed or omitted."""
    result, hits = outcome.result, list_hits(outcome)
    result = structs.replace(
        result,
        duplicates=tuple(
            structs.replace(item, tied_scenarios=(), ambiguous_scenarios=()) for item in result.duplicates
        ),
        corpus=result.corpus
        if limits.corpus_size is None
        else _limit_corpus(result.corpus, limits.corpus_size),
        audit_samples=result.audit_samples if limits.has_audit else (),
    )
    observations = structs.replace(outcome.observations, hit_scenarios=())
    outcome = structs.replace(outcome, result=result, observations=observations)
    if limits.omits_hits and hits:
        return structs.replace(
            outcome, omitted_digests={part: tasks.hash_hits(hits)}, omitted_count=len(hits)
        )
    return structs.replace(outcome, hit_batches=tasks.create_hit_batches(hits))


def _limit_corpus(entries: Sequence[CorpusEntry], size: int) -> tuple[CorpusEntry, ...]:
    """Keep the stages' records, and the last scenarios, which are the rarest: `size` bytes on average."""
    kept = []
    for entry in reversed(entries):
        if not entry.scenario or random.random() * len(entry.scenario) < size:
            kept.append(entry)
        size -= len(entry.scenario)
    return tuple(reversed(kept))


def merge_parts(outcomes: Sequence[Explored]) -> Explored:
    """Merge packed `outcomes`, with one duplicate of each class and one report of each key."""
    results = [outcome.result for outcome in outcomes]
    reports = {
        (item.kind, item.key, item.is_attributed): item for result in results for item in result.reports
    }
    stage_cpu_seconds: dict[str, float] = {}
    for stage, seconds in (item for outcome in outcomes for item in outcome.stage_cpu_seconds.items()):
        stage_cpu_seconds[stage] = stage_cpu_seconds.get(stage, 0.0) + seconds
    return Explored(
        ExploreResult(
            statistics=tasks.add_statistics(result.statistics for result in results),
            corpus=tuple(entry for result in results for entry in result.corpus),
            duplicates=_merge_duplicates(item for result in results for item in result.duplicates),
            reports=tuple(reports.values()),
            audit_samples=results[0].audit_samples if results else (),
            coverage=merge_coverage(result.coverage for result in results),
        ),
        hit_batches=tuple(batch for outcome in outcomes for batch in outcome.hit_batches),
        omitted_digests={part: digest for item in outcomes for part, digest in item.omitted_digests.items()},
        omitted_count=sum(outcome.omitted_count for outcome in outcomes),
        stage_cpu_seconds=stage_cpu_seconds,
        observations=sum((outcome.observations for outcome in outcomes), Observations()),
    )


def _merge_duplicates(duplicates: Iterable[DuplicateHits]) -> tuple[DuplicateHits, ...]:
    groups: dict[tuple[str, str], list[DuplicateHits]] = {}
    for item in duplicates:
        groups.setdefault((item.signature, item.hit_class), []).append(item)
    return tuple(
        structs.replace(
            min(group, key=lambda item: item.sample.event_count),
            hit_count=sum(item.hit_count for item in group),
        )
        for group in groups.values()
    )


class SampleThinner:
    """Chooses the samples that a worker sends. Their number grows with the logarithm of a class's hits."""

    def __init__(self) -> None:
        self._result_counts: Counter[tuple[str, str, str]] = Counter()
        self._sample_counts: Counter[tuple[str, str, str]] = Counter()

    def thin_samples(self, build_set: str, outcome: Explored) -> Explored:
        """Return the packed `outcome` with the samples of its rarest classes, and counts of the others."""
        duplicates = {
            (build_set, item.signature, item.hit_class): item
            for item in _merge_duplicates(outcome.result.duplicates)
        }
        self._result_counts.update(duplicates.keys())
        due = (
            key
            for key in duplicates
            if self._result_counts[key] >= SAMPLE_INTERVAL_FACTOR ** self._sample_counts[key]
        )
        # Without the random order of ties, all workers would begin with the same classes.
        by_rarity = sorted(
            due, key=lambda key: (self._result_counts[key], duplicates[key].hit_count, random.random())
        )
        self._sample_counts.update(chosen := by_rarity[:MAX_THINNED_SAMPLE_COUNT])
        sampled = tuple(map(duplicates.pop, chosen))
        counts: Counter[str] = Counter()
        for item in duplicates.values():
            counts[item.signature] += item.hit_count
        # A later release thus reruns some hits of every class at once, however late the class appeared.
        batches: tuple[HitBatch, ...] = tasks.create_hit_batches(
            item.sample.scenario for item in sampled if outcome.omitted_count
        )
        return structs.replace(
            outcome,
            result=structs.replace(outcome.result, duplicates=sampled),
            hit_batches=outcome.hit_batches + batches,
            unsampled_counts=dict(counts),
        )
