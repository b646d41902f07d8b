"""Measures how little stake the faulty build needs for a fork."""

from msgspec import structs

from forkhunt.model.finding import Cause
from forkhunt.observers.symptoms import find_similar_divergence
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import list_fork_violations
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.substitution import replace_client


def add_stake_share(simulator: Simulator, minimal: Hit, cause: Cause) -> Cause:
    """Return `cause`, if it is a fork's, with the stake of the honest nodes that must run its clients."""
    if not cause.is_fork or not cause.culprits:
        return cause
    scenario = minimal.scenario
    weights = simulator.protocol.get_initial_weights(scenario)
    honest = (node for node in range(len(weights)) if node not in scenario.byzantine)
    nodes = sorted(
        (node for node in honest if scenario.clients[node] in cause.clients), key=weights.__getitem__
    )
    substitutes = [name for name in simulator.client_names if name not in cause.clients]
    for node in take_within_work(reversed(nodes), tuning.MAX_SEARCH_WORK):
        for variant in (replace_client(scenario, {node}, name) for name in substitutes):
            result = simulator.run(variant)
            divergence = find_similar_divergence(simulator.protocol, result, minimal.divergence)
            violations = (
                list_fork_violations(simulator, Hit(variant, result, divergence)) if divergence else []
            )
            # A substitute's own bug must not be what keeps the fork.
            if violations and all(violation.client in cause.clients for violation in violations):
                scenario = variant
                break
    stake = sum(weights[node] for node in nodes if scenario.clients[node] in cause.clients)
    return structs.replace(cause, stake_share=round(stake / max(1, sum(weights)), 4))
