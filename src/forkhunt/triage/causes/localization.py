"""Ranks the functions that can hold the fault behind a difference."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from difflib import SequenceMatcher
from functools import lru_cache
from itertools import pairwise
from typing import Final, Literal

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from forkhunt.model.evidence import CauseLocation, Intervention
from forkhunt.runtimes.wasm.locations import Location
from forkhunt.triage import tuning
from forkhunt.triage.causes.baseline import Baseline
from forkhunt.triage.causes.differences import Difference
from forkhunt.triage.causes.interventions import SearchResult
from forkhunt.triage.causes.replays import BuildReplayer, list_unchanged_functions

# Weights, which were chosen on labelled hits
# (journal/decisions/signatures.md). An exact intervention weighs 1.
_BROKEN_COUNT_SCALE: Final = 8
_CALLER_WEIGHT: Final = 0.7
_FEATURE_WEIGHT: Final = 0.3
_INFLUENCE_WEIGHT: Final = 0.02
# For a site that does not run in the differing step, and again if its switch does not change the output.
_UNRELATED_WEIGHT: Final = 0.4
_NAME_WEIGHT: Final = 0.6
# A function's further evidence adds this share of its weight, so that size alone does not win.
_REPETITION_WEIGHT: Final = 0.1

_Scores = Iterator[tuple[Location, float]]


@lru_cache(maxsize=8)
def _count_callers(replayer: BuildReplayer) -> dict[str, int]:
    """Return the number of source lines at which each function is inlined."""
    callers = defaultdict(set)
    for frames in set(replayer.frames):
        for callee, caller in pairwise(frames):
            callers[callee.function].add(caller)
    return {function: len(lines) for function, lines in callers.items()}


def _score_frames(replayer: BuildReplayer, switches: Sequence[int], weight: float) -> _Scores:
    """One copy of a widely used function points to its caller: the other copies behave."""
    chains = {replayer.frames[switch] for switch in switches}
    if len(chains) > 1:
        yield replayer.frames[switches[0]][0], weight
        return
    for frame in chains.pop():
        caller_count = _count_callers(replayer).get(frame.function, 1)
        yield frame, weight / caller_count**0.5
        weight *= _CALLER_WEIGHT ** (1 / caller_count)


def _weigh_intervention(intervention: Intervention) -> float:
    return 1 / (1 + intervention.broken_count / _BROKEN_COUNT_SCALE)


def _measure_name_similarity(left: str, right: str) -> float:
    first, second = (re.split(r"::|\.", name)[-1].replace("_", "").lower() for name in (left, right))
    return SequenceMatcher(None, first, second).ratio()


def _score_counterparts(
    replayers: Mapping[str, BuildReplayer],
    baseline: Baseline,
    suspect: str,
    intervention: Intervention,
    executed: NDArray[np.intp],
) -> _Scores:
    """Score the suspect's code whose name and counts on the passing traces are like the reference's."""
    reference, switch = replayers[intervention.client], intervention.switches[0]
    # The frame that matters can be a caller of the innermost one.
    names = [frame.function for frame in reference.frames[switch][:2]]
    site_switches = [index for index, site in enumerate(reference.sites) if site is reference.sites[switch]]
    expected = baseline.get_counts(reference.client, suspect, site_switches).sum(axis=0, dtype=np.int32)
    counts = baseline.get_counts(suspect, suspect, executed).astype(np.int32)
    agreements = 1 - np.abs(counts - expected).sum(axis=1) / (counts.sum(axis=1) + expected.sum() + 1)
    best: dict[str, tuple[float, Location]] = {}
    for index in np.argsort(agreements):
        for frame in replayers[suspect].frames[executed[index]][:2]:
            best[frame.function] = agreements[index], frame
    for agreement, frame in best.values():
        name_similarity = max(_measure_name_similarity(frame.function, name) for name in names)
        # Counts that are only close mean little.
        similarity = (1 - _NAME_WEIGHT) * agreement**4 + _NAME_WEIGHT * name_similarity
        yield frame._replace(line=None), _weigh_intervention(intervention) * similarity**3


def _rank_functions(*sources: _Scores) -> list[tuple[float, Location]]:
    """Add up the scores that each of `sources` gives a function. Its line is that of the highest."""
    totals: defaultdict[str, float] = defaultdict(float)
    best: dict[str, tuple[float, Location]] = {}
    for source in sources:
        by_function = defaultdict(list)
        for frame, score in dict(sorted(source, key=lambda pair: pair[1])).items():
            by_function[frame.function].append(score)
            if score > best.get(frame.function, (-1.0,))[0]:
                best[frame.function] = score, frame
        for function, scores in by_function.items():
            first, *others = sorted(scores, reverse=True)
            totals[function] += first + _REPETITION_WEIGHT * sum(others[:3])
    return sorted(
        ((totals[name], frame) for name, (_, frame) in best.items()),
        key=lambda pair: (-pair[0], pair[1].function),
    )


def _get_confidence(
    interventions: Sequence[Intervention], replayer: BuildReplayer, function: str
) -> Literal["high", "medium", "low"]:
    inside = [
        intervention
        for intervention in interventions
        if any(frame.function == function for frame in replayer.frames[intervention.switches[0]])
    ]
    if any(intervention.is_exact for intervention in inside):
        return "high"
    return (
        "medium"
        if any(intervention.broken_count <= tuning.MAX_BROKEN_COUNT for intervention in inside)
        else "low"
    )


def rank_locations(
    replayers: Mapping[str, BuildReplayer],
    baseline: Baseline,
    difference: Difference,
    search: SearchResult,
    features: Sequence[tuple[int, int]],
) -> tuple[CauseLocation, ...]:
    """Return the suspect's likeliest functions. If a reference has the best intervention, it comes third."""
    suspect, interventions, step = difference.client, search.interventions, difference.step
    before, during = replayers[suspect].count_executions(
        difference.trace, [step, step + 1], difference.get_switches(suspect)
    )
    executed, influential = np.flatnonzero(before | during), set(search.influential)

    def score_interventions(client: str) -> _Scores:
        for intervention in interventions:
            if intervention.client == client:
                yield from _score_frames(
                    replayers[client], intervention.switches, _weigh_intervention(intervention)
                )

    def score_features() -> _Scores:
        for switch, weight in features:
            factor = (1 if switch in influential else _UNRELATED_WEIGHT) * (
                1 if during[switch] else _UNRELATED_WEIGHT
            )
            if difference.kind == "storage":
                # The builds agree on their outputs, so rare code tends to produce the data, not to write it.
                factor *= _UNRELATED_WEIGHT
            yield from _score_frames(
                replayers[suspect], (switch,), _FEATURE_WEIGHT * factor * weight / tuning.MAX_FEATURE_WEIGHT
            )

    def score_influence() -> _Scores:
        # Code that runs in every step is seldom what makes this one differ.
        for switch in search.influential:
            share = int(during[switch] != 0) / (1 + int(before[switch])) / (1 + np.log1p(during[switch]))
            yield from _score_frames(replayers[suspect], (switch,), _INFLUENCE_WEIGHT * share)

    def create_location(client: str, frame: Location) -> CauseLocation:
        in_client = [intervention for intervention in interventions if intervention.client == client]
        confidence = _get_confidence(in_client, replayers[client], frame.function)
        return CauseLocation(client, frame.function, frame.file, frame.line, confidence, client != suspect)

    sources = [score_interventions(suspect), score_features(), score_influence()]
    # The copies of a line have no one caller, so the interventions at single sites stand for them.
    by_chain: dict[object, Intervention] = {}
    for intervention in interventions:
        chains = {replayers[intervention.client].frames[switch] for switch in intervention.switches}
        if intervention.client != suspect and len(chains) == 1:
            by_chain.setdefault(chains.pop(), intervention)
    references = list(by_chain.values())[: tuning.MAX_LOCATION_COUNT]
    sources.append(
        pair
        for intervention in references
        for pair in _score_counterparts(replayers, baseline, suspect, intervention, executed)
    )
    # A function that the reference has unchanged cannot be what differs, whatever its score.
    unchanged = list_unchanged_functions(replayers[suspect], replayers[difference.references[0]])
    sources.append((replayers[suspect].frames[switch][0]._replace(line=None), 0.0) for switch in executed)
    ranked = sorted(_rank_functions(*sources), key=lambda pair: pair[1].function in unchanged)[
        : tuning.MAX_LOCATION_COUNT
    ]
    locations = [create_location(suspect, frame) for _, frame in ranked]
    # The callers of a wrong function, and the code that uses its result, have exact interventions too.
    for index in [index for index, location in enumerate(locations) if location.confidence == "high"][1:]:
        locations[index] = structs.replace(locations[index], confidence="medium")
    if (
        interventions
        and (client := interventions[0].client) != suspect
        and interventions[0].broken_count <= tuning.MAX_BROKEN_COUNT
    ):
        locations.insert(2, create_location(client, _rank_functions(score_interventions(client))[0][1]))
    return tuple(locations)
