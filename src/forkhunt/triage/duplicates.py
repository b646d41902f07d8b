"""Decides, by experiment, whether a known cause explains a divergence.

A shared client and symptom is never enough: a rare bug can have both in common with a frequent one.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import structs

from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution import (
    describe_sides,
    get_symptoms,
    group_deviations,
    is_causal,
    rank_deviations,
    truncate_scenario,
)
from forkhunt.triage.triggers import describe_scenario, match_trigger, remove_rules


class Explanation(NamedTuple):
    """`cause` explains the divergence, or it is None and `remainder` diverges without known triggers."""

    cause: Cause | None
    remainder: Scenario


def _is_still_diverging(simulator: Simulator, scenario: Scenario, divergence: Divergence) -> bool:
    found = simulator.run(scenario).get_divergence(divergence.height)
    protocol = simulator.protocol
    return found is not None and get_symptoms(protocol, found) >= get_symptoms(protocol, divergence)


def _explain_values(
    simulator: Simulator, scenario: Scenario, divergence: Divergence, known: Sequence[Cause]
) -> Explanation:
    """Remove, one after another, the triggers of known causes that finalize this kind of value."""
    sides = describe_sides(simulator.protocol, divergence)
    features = describe_scenario(simulator.protocol, scenario)
    # The most specific trigger first: its removal is the narrowest experiment.
    for cause in sorted(known, key=lambda cause: -sum(map(len, cause.trigger))):
        if not any(
            behavior == cause.deviation and set(cause.clients) <= set(side.clients)
            for side, behavior in sides
        ):
            continue
        indexes = match_trigger(cause.trigger, features)
        if indexes is None:
            continue
        if not indexes:
            # No rule to remove, so test the converse: that the hit needs no payload either.
            if _is_still_diverging(simulator, remove_rules(scenario, list(features.by_rule)), divergence):
                return Explanation(cause, scenario)
            continue
        variant = remove_rules(scenario, indexes)
        if not _is_still_diverging(simulator, variant, divergence):
            return Explanation(cause, scenario)
        scenario, features = variant, describe_scenario(simulator.protocol, variant)
    return Explanation(None, scenario)


def _explain_behavior(
    simulator: Simulator, scenario: Scenario, divergence: Divergence, known: Sequence[Cause]
) -> Cause | None:
    """Find a known deviation whose nodes, given another client, no longer cause the divergence."""
    features = describe_scenario(simulator.protocol, scenario)
    symptoms = get_symptoms(simulator.protocol, divergence)
    known = [
        c for c in known if c.deviation not in symptoms and match_trigger(c.trigger, features) is not None
    ]
    if not known:
        return None
    deviations = simulator.run(scenario, has_shadows=True).deviations
    for alike in group_deviations(rank_deviations(simulator.protocol, divergence, deviations)):
        first = alike[0]
        if first.is_value_difference and first.behavior in symptoms:
            return None
        for cause in known:
            if (cause.clients, cause.deviation) == (first.clients, first.behavior):
                if is_causal(simulator, scenario, divergence.height, alike):
                    return cause
                break
    return None


def explain_divergence(
    simulator: Simulator, scenario: Scenario, divergence: Divergence, known: Sequence[Cause]
) -> Explanation:
    """Test the `known` causes against one divergence of `scenario`."""
    cause, remainder = _explain_values(
        simulator, truncate_scenario(scenario, divergence.height), divergence, known
    )
    cause = cause or _explain_behavior(simulator, remainder, divergence, known)
    return Explanation(cause, structs.replace(remainder, heights=scenario.heights))
