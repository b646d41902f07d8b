"""Names the cause of a divergence: which clients deviate, how, and on what trigger."""

import hashlib
from collections.abc import Collection, Iterable
from itertools import permutations

from msgspec import structs

from forkhunt.model.finding import Cause
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.simulator.deviations import Deviation, describe_value_behavior
from forkhunt.simulator.oracle import Divergence, Side
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.triggers import create_trigger, describe_scenario

_MAX_SUBSTITUTIONS = 6


def describe_sides(protocol: Protocol, divergence: Divergence) -> list[tuple[Side, str]]:
    """Return how each side's value differs from each other side's, the smallest side first."""
    sides = sorted(divergence.sides, key=lambda side: (len(side.clients), len(side.nodes)))
    return [
        (side, describe_value_behavior(protocol, (other.value, other.detail), (side.value, side.detail)))
        for side, other in permutations(sides, 2)
    ]


def get_symptoms(protocol: Protocol, divergence: Divergence) -> frozenset[str]:
    """Return the ways in which the finalized values differ."""
    return frozenset(behavior for _, behavior in describe_sides(protocol, divergence))


def truncate_scenario(scenario: Scenario, height: int) -> Scenario:
    """End the run soon after `height`. One more height keeps catch-up working as it did."""
    return structs.replace(scenario, heights=min(scenario.heights, height + 1))


def rank_deviations(
    protocol: Protocol, divergence: Divergence, deviations: Iterable[Deviation]
) -> list[Deviation]:
    """Return the deviations that could explain `divergence`, the likeliest first."""
    symptoms = get_symptoms(protocol, divergence)

    def compute_rank(deviation: Deviation) -> tuple[bool, ...]:
        # A node that executed an earlier block differently also finalizes differently from then on.
        is_aftereffect = deviation.is_value_difference and deviation.behavior not in symptoms
        is_majority = len(deviation.clients) > len(deviation.other_clients)
        return deviation.height != divergence.height, is_aftereffect, not deviation.is_decisive, is_majority

    return sorted(
        (deviation for deviation in deviations if deviation.height <= divergence.height), key=compute_rank
    )


def replace_client(scenario: Scenario, nodes: Collection[int], client: str) -> Scenario:
    """Return `scenario` with `nodes` running `client`, after their restarts too."""
    rules = tuple(
        structs.replace(rule, client=None)
        if isinstance(rule, Crash) and set(rule.nodes) <= set(nodes)
        else rule
        for rule in scenario.rules
    )
    clients = tuple(client if node in nodes else name for node, name in enumerate(scenario.clients))
    return structs.replace(scenario, clients=clients, rules=rules)


def is_causal(simulator: Simulator, scenario: Scenario, height: int, alike: Collection[Deviation]) -> bool:
    """Test whether the divergence at `height` disappears once the deviating nodes run another client."""
    other_client = next(iter(alike)).other_clients[0]
    variant = replace_client(scenario, {deviation.node for deviation in alike}, other_client)
    return simulator.run(variant).get_divergence(height) is None


def group_deviations(ranked: Iterable[Deviation]) -> list[list[Deviation]]:
    """Group equal behaviors of equal clients, in order of first appearance."""
    groups: dict[tuple[tuple[str, ...], str], list[Deviation]] = {}
    for deviation in ranked:
        groups.setdefault((deviation.clients, deviation.behavior), []).append(deviation)
    return list(groups.values())


def find_causal_deviation(
    simulator: Simulator, scenario: Scenario, divergence: Divergence
) -> Deviation | None:
    """Replay `scenario` with shadows, and return the deviation that substitution shows to matter."""
    scenario = truncate_scenario(scenario, divergence.height)
    deviations = simulator.run(scenario, has_shadows=True).deviations
    groups = group_deviations(rank_deviations(simulator.protocol, divergence, deviations))
    for alike in groups[:_MAX_SUBSTITUTIONS] if len(groups) > 1 else ():
        if is_causal(simulator, scenario, divergence.height, alike):
            return alike[0]
    return groups[0][0] if groups else None


def derive_cause(simulator: Simulator, scenario: Scenario, divergence: Divergence) -> Cause:
    """Return the cause of `divergence` in the minimized `scenario`."""
    deviation = find_causal_deviation(simulator, scenario, divergence)
    if deviation is None:
        # All builds act alike here, so they share the bug, or the protocol itself is unsafe.
        clients, behavior = tuple[str, ...](), describe_sides(simulator.protocol, divergence)[0][1]
    else:
        clients, behavior = deviation.clients, deviation.behavior
    trigger = create_trigger(describe_scenario(simulator.protocol, scenario))
    signature = hashlib.sha256(repr((clients, behavior, trigger)).encode()).hexdigest()[:16]
    summary = f"{' and '.join(clients) or 'a node'} {behavior}" + (
        f", given: {'; '.join(trigger)}" if trigger else ""
    )
    return Cause(signature, summary, clients, behavior, trigger)
