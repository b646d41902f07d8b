"""Decides, by experiment, whether a known cause explains a divergence.

A shared client and symptom is never enough: a rare bug can have both in common with a frequent one.
"""

from collections.abc import Container, Sequence
from typing import NamedTuple

from msgspec import structs

from forkhunt.model.behavior import Deviation
from forkhunt.model.finding import Cause
from forkhunt.model.identity import encode_trigger
from forkhunt.model.scenario import Scenario
from forkhunt.model.triggers import describe_scenario, list_unrelated_rules, match_trigger, remove_rules
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.symptoms import Symptom, are_related, find_symptom, list_symptoms
from forkhunt.simulator.oracle import Divergence, Side
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution import (
    find_joining_clients,
    group_deviations,
    is_causal,
    is_new_deviation,
    list_behaviors,
    truncate_scenario,
)
from forkhunt.triage.minimize.goals import find_same_deviation
from forkhunt.triage.substitution import is_explained


class CauseMatch(NamedTuple):
    """`cause` explains the divergence, or it is None and `remainder` diverges without known triggers.

    With `is_ambiguous`, the evidence fits `cause` but could also fit a cause that needs more.
    """

    cause: Cause | None
    remainder: Scenario
    is_ambiguous: bool = False


def _is_wrong_side(
    simulator: Simulator,
    scenario: Scenario,
    height: int,
    side: Side,
    symptoms: Sequence[Symptom],
    cause: Cause,
) -> bool:
    """Test that no client but those of `cause` would join `side`. If one would, another side is wrong."""
    # A client on another side has already shown that it does not.
    excluded = {name for each in symptoms for name in each.side.clients}.union(cause.clients)
    return not find_joining_clients(simulator, scenario, height, side, excluded)


def _match_execution(
    simulator: Simulator,
    scenario: Scenario,
    height: int,
    symptoms: Sequence[Symptom],
    known_causes: Sequence[Cause],
) -> CauseMatch:
    """Remove, one after another, the triggers of known causes with this client and a related symptom."""
    protocol = simulator.protocol
    features = describe_scenario(protocol, scenario)
    for cause in known_causes:
        # A sufficient trigger has fired for certain, whatever symptom it has here.
        related = (
            each for each in symptoms if cause.is_sufficient or are_related(each.difference, cause.behavior)
        )
        symptom = next((each for each in related if set(each.side.clients) <= set(cause.clients)), None)
        if symptom is None or (indexes := match_trigger(cause.trigger, features)) is None:
            continue
        if not _is_wrong_side(simulator, scenario, height, symptom.side, symptoms, cause):
            continue
        # With no rule to remove, test the converse: that the hit needs no payload either.
        variant = remove_rules(scenario, indexes or list(features.by_rule))
        is_diverging = find_symptom(protocol, simulator.run(variant), height, symptom) is not None
        if is_diverging != bool(indexes):
            return CauseMatch(cause, scenario, is_ambiguous=not cause.is_sufficient)
        if indexes:
            scenario, features = variant, describe_scenario(protocol, variant)
    return CauseMatch(None, scenario)


def _match_deviation(deviation: Deviation, causes: Sequence[Cause]) -> Cause | None:
    if len(deviation.clients) > len(deviation.other_clients):
        return None  # The node's client is on the correct side.
    matches = (
        cause
        for cause in causes
        if cause.clients == (deviation.client,) and cause.behavior in list_behaviors(deviation)
    )
    return next(matches, None)


def _qualify_match(
    simulator: Simulator, scenario: Scenario, deviation: Deviation, cause: Cause
) -> CauseMatch:
    """The match is ambiguous if the deviation needs payloads or crashes that `cause` lacks."""
    variant = remove_rules(
        scenario, list_unrelated_rules(cause.trigger, describe_scenario(simulator.protocol, scenario))
    )
    if variant == scenario:
        return CauseMatch(cause, scenario)
    result = run_with_shadows(simulator, variant, (deviation.node,))
    return CauseMatch(cause, scenario, is_ambiguous=find_same_deviation(result, deviation) is None)


def _sample_nodes(scenario: Scenario, divergence: Divergence) -> set[int]:
    """Return a few nodes of each client on each side."""
    groups = (
        [node for node in side.nodes if scenario.clients[node] == client]
        for side in divergence.sides
        for client in side.clients
    )
    return {node for nodes in groups for node in nodes[: tuning.SAMPLED_NODE_COUNT]}


def _is_decisive_at(deviation: Deviation, height: int) -> bool:
    return deviation.is_decisive and deviation.height == height


def _is_isolated_decision(deviation: Deviation, divergence: Divergence) -> bool:
    """Test whether `deviation` is the decision of a side that only its own client would finalize."""
    has_own_side = any(
        side.clients == (deviation.client,) and deviation.node in side.nodes for side in divergence.sides
    )
    return has_own_side and deviation.is_minority and deviation.behavior.is_finalization


def _match_by_sampling(
    simulator: Simulator,
    scenario: Scenario,
    divergence: Divergence,
    known_causes: Sequence[Cause],
    triggered: Sequence[Cause],
    seen_signatures: Container[str],
) -> CauseMatch | None:
    """Shadow only a few nodes, which is cheap. Return None if that is inconclusive."""
    result = run_with_shadows(simulator, scenario, _sample_nodes(scenario, divergence))
    decisive = [each for each in result.deviations if _is_decisive_at(each, divergence.height)]
    if any(is_new_deviation(each, known_causes) for each in decisive):
        return None
    for deviation, *_ in group_deviations(decisive, divergence.height):
        cause = _match_deviation(deviation, triggered)
        if cause is None:
            continue
        if cause.signature in seen_signatures:
            return CauseMatch(cause, scenario, is_ambiguous=True)
        if _is_isolated_decision(deviation, divergence):
            return _qualify_match(simulator, scenario, deviation, cause)
    return None


def _match_by_substitution(
    simulator: Simulator,
    scenario: Scenario,
    divergence: Divergence,
    known_causes: Sequence[Cause],
    triggered: Sequence[Cause],
) -> CauseMatch:
    """Shadow every node, and test whether the fork disappears when the deviating ones run another client."""
    height, symptom = divergence.height, list_symptoms(simulator.protocol, divergence)[0]
    groups = group_deviations(run_with_shadows(simulator, scenario).deviations, height)
    for group in groups:
        if is_new_deviation(group[0], known_causes) and is_causal(
            simulator, scenario, height, symptom, group
        ):
            return CauseMatch(None, scenario)
    matches = [(group, cause) for group in groups if (cause := _match_deviation(group[0], triggered))]
    for group, cause in matches[: tuning.MAX_TESTED_DEVIATIONS]:
        if is_causal(simulator, scenario, height, symptom, group):
            return _qualify_match(simulator, scenario, group[0], cause)
    for group, cause in matches:
        # A substitute with a bug of its own, or a second known deviation, can keep the fork.
        if _is_decisive_at(group[0], height):
            return CauseMatch(cause, scenario, is_ambiguous=True)
    if any(_is_decisive_at(group[0], height) for group in groups):
        return CauseMatch(None, scenario)
    # All builds vote and decide alike at `height`, so only a cause without a deviation can match.
    plain = (
        cause
        for cause in triggered
        if not cause.clients or (cause.behavior.kind == "fork" and is_explained(simulator, scenario, cause))
    )
    return CauseMatch(next(plain, None), scenario, is_ambiguous=bool(groups))


def _match_fork(
    simulator: Simulator,
    scenario: Scenario,
    divergence: Divergence,
    known_causes: Sequence[Cause],
    seen_signatures: Container[str],
) -> CauseMatch:
    """Find a known deviation that the fork depends on."""
    if not simulator.protocol.has_comparable_outputs:
        return CauseMatch(
            next((cause for cause in known_causes if is_explained(simulator, scenario, cause)), None),
            scenario,
        )
    features = describe_scenario(simulator.protocol, scenario)
    triggered = [cause for cause in known_causes if match_trigger(cause.trigger, features) is not None]
    if not triggered:
        return CauseMatch(None, scenario)
    sampled = _match_by_sampling(simulator, scenario, divergence, known_causes, triggered, seen_signatures)
    return sampled or _match_by_substitution(simulator, scenario, divergence, known_causes, triggered)


def match_known_cause(
    simulator: Simulator,
    scenario: Scenario,
    divergence: Divergence,
    known_causes: Sequence[Cause],
    seen_signatures: Container[str] = (),
) -> CauseMatch:
    """Test the `known_causes` against one divergence of `scenario`.

    A fork with the deviation of a cause in `seen_signatures` is its ambiguous duplicate without more runs.
    """
    symptoms, height = list_symptoms(simulator.protocol, divergence), divergence.height
    # The most specific trigger first: its removal is the narrowest experiment.
    known_causes = sorted(
        (cause for cause in known_causes if cause.is_fork == symptoms[0].is_fork),
        key=lambda cause: -sum(map(len, encode_trigger(cause.trigger))),
    )
    if not known_causes:
        return CauseMatch(None, scenario)
    truncated = truncate_scenario(scenario, height)
    if symptoms[0].is_fork:
        match = _match_fork(simulator, truncated, divergence, known_causes, seen_signatures)
    else:
        match = _match_execution(simulator, truncated, height, symptoms, known_causes)
    return match._replace(remainder=structs.replace(match.remainder, heights=scenario.heights))
