"""The stake that a fork needs from the faulty client."""

from collections.abc import Container

from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario


def compute_stake_share(protocol: Protocol, scenario: Scenario, clients: Container[str]) -> float:
    """Return the share of the initial voting power that honest nodes of `clients` hold."""
    weights = protocol.get_initial_weights(scenario)
    nodes = (
        node
        for node, name in enumerate(scenario.clients)
        if name in clients and node not in scenario.byzantine
    )
    return sum(weights[node] for node in nodes) / sum(weights)
