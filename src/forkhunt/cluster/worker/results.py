"""Reduces what executors return to what a worker submits, whose size must not grow with the hits."""

import random
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

import msgspec
from msgspec import structs

from forkhunt.cluster import tasks
from forkhunt.cluster.api import MAX_BODY_SIZE
from forkhunt.cluster.batches import create_hit_batches, decompress_items, hash_hit_class
from forkhunt.cluster.tasks import Analyzed, Explored, Failed, HitBatch, Outcome, Rechecked, ResultLimits
from forkhunt.model.coverage import merge_coverage
from forkhunt.model.work import CorpusEntry, DuplicateHits, ExploreResult, Observations, Statistics

MAX_THINNED_SAMPLE_COUNT: Final = 2
# A worker sends the nth sample of a class once this number to the power n of its results had that class.
SAMPLE_INTERVAL_FACTOR: Final = 4
_NO_LIMITS: Final = ResultLimits()
_EMPTY_PART: Final = Explored(ExploreResult(Statistics()), is_final=False)


def _pack_hits(
    duplicates: Iterable[DuplicateHits], unclassified: Iterable[bytes] = (), limits: ResultLimits = _NO_LIMITS
) -> tuple[tuple[HitBatch, ...], int]:
    """Return the hits in batches of one cause each, and the number of those that `limits` omit."""
    classes = {"": dict.fromkeys(unclassified, tasks.UNCLASSIFIED)}
    for item in duplicates:
        hit_class = hash_hit_class(item.signature, item.hit_class)
        scenarios = item.ambiguous_scenarios + item.tied_scenarios
        known = classes.setdefault(item.signature, {})
        # A scenario can have hits of several classes, and is kept if any has room.
        is_full = hit_class in limits.full_classes
        known.update({key: hit_class for key in scenarios if not (is_full and key in known)})
    full_classes, omitted_count = set(limits.full_classes), 0
    batches: list[HitBatch] = []
    for signature, hits in classes.items():
        kept = [] if limits.omits_hits else [key for key, item in hits.items() if item not in full_classes]
        batches += create_hit_batches(kept, signature, hits)
        omitted_count += len(hits) - len(kept)
    return tuple(batches), omitted_count


def pack_part(outcome: Explored, limits: ResultLimits) -> Explored:
    """Return `outcome` within `limits`, with its hits compressed or omitted."""
    result = outcome.result
    batches, omitted_count = _pack_hits(result.duplicates, outcome.observations.hit_scenarios, limits)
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
    return structs.replace(
        outcome, result=result, observations=observations, hit_batches=batches, omitted_count=omitted_count
    )


def _limit_corpus(entries: Sequence[CorpusEntry], size: int) -> tuple[CorpusEntry, ...]:
    """Keep the stages' records, and the last scenarios, which are the rarest: `size` bytes on average."""
    kept = []
    for entry in reversed(entries):
        if not entry.scenario or random.random() * len(entry.scenario) < size:
            kept.append(entry)
        size -= len(entry.scenario)
    return tuple(reversed(kept))


def merge_parts(outcomes: Sequence[Explored]) -> Explored:
    """Merge packed `outcomes`, with one duplicate of each class."""
    results = [outcome.result for outcome in outcomes]
    # Two reports with one key can have different causes.
    reports = dict.fromkeys(item for result in results for item in result.reports)
    stage_cpu_seconds: dict[str, float] = {}
    for stage, seconds in (item for outcome in outcomes for item in outcome.stage_cpu_seconds.items()):
        stage_cpu_seconds[stage] = stage_cpu_seconds.get(stage, 0.0) + seconds
    return Explored(
        ExploreResult(
            statistics=tasks.add_statistics(result.statistics for result in results),
            corpus=tuple(entry for result in results for entry in result.corpus),
            duplicates=_merge_duplicates(item for result in results for item in result.duplicates),
            reports=tuple(reports),
            audit_samples=results[0].audit_samples if results else (),
            coverage=merge_coverage(result.coverage for result in results),
            function_hashes={key: data for item in results for key, data in item.function_hashes.items()},
        ),
        hit_batches=tuple(batch for outcome in outcomes for batch in outcome.hit_batches),
        omitted_count=sum(outcome.omitted_count for outcome in outcomes),
        stage_cpu_seconds=stage_cpu_seconds,
        observations=sum((outcome.observations for outcome in outcomes), Observations()),
    )


def get_evidence(outcome: Outcome) -> Explored:
    """Return `outcome` itself, or else its observations as a result that does not end its task."""
    if isinstance(outcome, Explored):
        return outcome
    return structs.replace(_EMPTY_PART, observations=outcome.observations)


def split_outcome(outcome: Outcome) -> Iterator[Outcome]:
    """Yield what to submit for `outcome`, each in one request. Only the last ends the task."""
    if isinstance(outcome, Failed):
        if outcome.observations != Observations():
            yield from split_outcome(get_evidence(outcome))
        yield structs.replace(outcome, observations=Observations())
    elif len(msgspec.json.encode(outcome)) <= MAX_BODY_SIZE:
        yield outcome
    else:
        rest, evidence, batches = _detach_evidence(outcome)
        parts = (
            *(Observations(candidates=(item,)) for item in evidence.candidates),
            *(Observations(reports=(item,)) for item in evidence.reports),
            *(Observations(hit_scenarios=(item,)) for item in evidence.hit_scenarios),
        )
        yield from (structs.replace(_EMPTY_PART, observations=part) for part in parts)
        for batch in batches:
            hits = decompress_items(batch.data)
            classes = dict(zip(hits, batch.hit_classes, strict=True))
            for group in [hits] if len(batch.data) <= MAX_BODY_SIZE else ([hit] for hit in hits):
                pieces = create_hit_batches(group, batch.signature, classes)
                yield structs.replace(_EMPTY_PART, hit_batches=pieces)
        yield rest


def _detach_evidence(outcome: Outcome) -> tuple[Outcome, Observations, tuple[HitBatch, ...]]:
    """Return `outcome` without its lists of scenarios, and the evidence in those. Samples are dropped."""
    evidence, (batches, _) = outcome.observations, _pack_hits(outcome.observations.duplicates)
    others = structs.replace(evidence, candidates=(), duplicates=(), reports=(), hit_scenarios=())
    match outcome:
        case Explored(result=result):
            evidence += Observations(result.candidates, reports=result.reports)
            batches += outcome.hit_batches
            counts = Counter(outcome.unsampled_counts) + _count_hits(result.duplicates)
            result = structs.replace(
                result, corpus=(), candidates=(), duplicates=(), reports=(), audit_samples=()
            )
            outcome = structs.replace(outcome, result=result, hit_batches=(), unsampled_counts=dict(counts))
        case Rechecked(result=recheck):
            # The first candidate stays, since the finding is `inconclusive` until its analysis.
            result = recheck.result
            evidence += Observations(result.candidates[1:], reports=result.reports)
            batches += _pack_hits(result.duplicates)[0]
            duplicates = tuple(
                structs.replace(item, tied_scenarios=(), ambiguous_scenarios=()) for item in result.duplicates
            )
            result = structs.replace(
                result, candidates=result.candidates[:1], duplicates=duplicates, reports=()
            )
            outcome = structs.replace(outcome, result=structs.replace(recheck, result=result))
        case Analyzed(analysis=analysis):
            evidence += Observations(analysis.candidates)
            outcome = structs.replace(outcome, analysis=structs.replace(analysis, candidates=()))
    return structs.replace(outcome, observations=others), evidence, batches


def _count_hits(duplicates: Iterable[DuplicateHits]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for item in duplicates:
        counts[item.signature] += item.hit_count
    return counts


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
        return structs.replace(
            outcome,
            result=structs.replace(outcome.result, duplicates=sampled),
            unsampled_counts=dict(_count_hits(duplicates.values())),
        )
