"""Restarts into another build. A build can read only some builds' files, so no variant may add a pair."""

from collections import defaultdict
from collections.abc import Container, Iterable

from msgspec import structs

from forkhunt.model.scenario import Crash, Scenario

# The client names of a node before and after a restart.
Upgrade = tuple[str, str]


def _list_node_upgrades(first_client: str, targets: set[str]) -> set[Upgrade]:
    """Rules can fire in any order."""
    return {(old, new) for old in (first_client, *targets) for new in targets if old != new}


def list_upgrades(scenario: Scenario) -> set[Upgrade]:
    """Return the upgrades that a run of `scenario` can have."""
    targets = defaultdict[int, set[str]](set)
    for rule in scenario.rules:
        if isinstance(rule, Crash) and rule.client:
            for node in rule.nodes:
                targets[node].add(rule.client)
    clients = _list_first_clients(scenario)
    return {upgrade for node in targets for upgrade in _list_node_upgrades(clients[node], targets[node])}


def restrict_upgrades(scenario: Scenario, allowed: Container[Upgrade]) -> Scenario:
    """Return `scenario` with a plain restart instead of each one that needs an upgrade outside `allowed`."""
    clients, rules = _list_first_clients(scenario), list(scenario.rules)
    targets = defaultdict[int, set[str]](set)
    for index, rule in enumerate(rules):
        if isinstance(rule, Crash) and rule.client:
            extended = {node: targets[node] | {rule.client} for node in rule.nodes}
            upgrades = (
                item for node in extended for item in _list_node_upgrades(clients[node], extended[node])
            )
            if all(upgrade in allowed for upgrade in upgrades):
                targets.update(extended)
            else:
                rules[index] = structs.replace(rule, client=None)
    return structs.replace(scenario, rules=tuple(rules))


def replace_first_clients(scenario: Scenario, clients: Iterable[str]) -> Scenario:
    """Return `scenario` whose nodes start with `clients`, without any upgrade that it did not have."""
    return restrict_upgrades(structs.replace(scenario, clients=tuple(clients)), list_upgrades(scenario))


def _list_first_clients(scenario: Scenario) -> tuple[str, ...]:
    return *scenario.clients, *(scenario.clients[node] for node in scenario.twins)
