"""Restarts into another build. A build can read only some builds' files, so no variant may add a pair."""

from collections import defaultdict
from collections.abc import Container, Iterable, Sequence
from itertools import pairwise

from msgspec import structs

from forkhunt.model.scenario import Crash, Match, Scenario

# The client names of a node before and after a restart.
Upgrade = tuple[str, str]


def _group_restarts(scenario: Scenario) -> dict[int, list[Crash]]:
    """Return, by node, the rules that restart it into a named client."""
    restarts = defaultdict[int, list[Crash]](list)
    for rule in scenario.rules:
        if isinstance(rule, Crash) and rule.client:
            for node in rule.nodes:
                restarts[node].append(rule)
    return restarts


def _has_fixed_order(restarts: Sequence[Crash]) -> bool:
    """A node finalizes its heights in order. Any other trigger can fire late or never."""
    heights = {rule.at.height for rule in restarts if rule.at == Match(rule.at.height, type="finalize")}
    return len({rule.client for rule in restarts}) == 1 or len(heights - {None}) == len(restarts)


def _list_consecutive_upgrades(first_client: str, restarts: Sequence[Crash]) -> set[Upgrade]:
    ordered = sorted(restarts, key=lambda rule: (rule.at.height or 0, rule.at.time_ms))
    clients = first_client, *filter(None, (rule.client for rule in ordered))
    return {(old, new) for old, new in pairwise(clients) if old != new}


def _list_node_upgrades(first_client: str, restarts: Sequence[Crash]) -> set[Upgrade]:
    if _has_fixed_order(restarts):
        return _list_consecutive_upgrades(first_client, restarts)
    targets = {rule.client for rule in restarts if rule.client}
    return {(old, new) for old in (first_client, *targets) for new in targets if old != new}


def list_upgrades(scenario: Scenario) -> set[Upgrade]:
    """Return the upgrades that a run of `scenario` can have."""
    clients, restarts = list_first_clients(scenario), _group_restarts(scenario)
    return {item for node in restarts for item in _list_node_upgrades(clients[node], restarts[node])}


def list_intended_upgrades(scenario: Scenario) -> set[Upgrade]:
    """Return the upgrades of a run in which all restarts occur, in the order of their heights and times."""
    clients, restarts = list_first_clients(scenario), _group_restarts(scenario)
    return {item for node in restarts for item in _list_consecutive_upgrades(clients[node], restarts[node])}


def list_fired_upgrades(scenario: Scenario, fired_rules: Container[int]) -> set[Upgrade]:
    """Return the upgrades in a run of `scenario` whose nodes kept their files."""
    rules = tuple(rule for index, rule in enumerate(scenario.rules) if index in fired_rules)
    wiped = {node for rule in rules if isinstance(rule, Crash) and rule.disk == "wipe" for node in rule.nodes}
    clients, restarts = list_first_clients(scenario), _group_restarts(structs.replace(scenario, rules=rules))
    return {
        item
        for node in restarts.keys() - wiped
        for item in _list_consecutive_upgrades(clients[node], restarts[node])
    }


def format_upgrade(upgrade: Upgrade) -> str:
    """Return "OLD to NEW". No client name has a space."""
    return " to ".join(upgrade)


def restrict_upgrades(scenario: Scenario, allowed: Container[Upgrade]) -> Scenario:
    """Return `scenario` with a plain restart instead of each one that needs an upgrade outside `allowed`."""
    if all(upgrade in allowed for upgrade in list_upgrades(scenario)):
        return scenario
    clients, rules = list_first_clients(scenario), list(scenario.rules)
    restarts = defaultdict[int, list[Crash]](list)
    for index, rule in enumerate(rules):
        if isinstance(rule, Crash) and rule.client:
            extended = {node: [*restarts[node], rule] for node in rule.nodes}
            upgrades = (
                item for node in extended for item in _list_node_upgrades(clients[node], extended[node])
            )
            if all(upgrade in allowed for upgrade in upgrades):
                restarts.update(extended)
            else:
                rules[index] = structs.replace(rule, client=None)
    return structs.replace(scenario, rules=tuple(rules))


def remove_added_upgrades(variant: Scenario, original: Scenario) -> Scenario:
    """Return `variant` without the upgrades that `original` did not intend, or has at other triggers."""
    intended = list_intended_upgrades(original)
    is_unchanged = list_intended_upgrades(variant) == intended and _list_triggers(variant) == _list_triggers(
        original
    )
    return variant if is_unchanged else restrict_upgrades(variant, intended)


def _list_triggers(scenario: Scenario) -> list[tuple[Match, str]]:
    return [(rule.at, rule.client) for rule in scenario.rules if isinstance(rule, Crash) and rule.client]


def replace_first_clients(scenario: Scenario, clients: Iterable[str]) -> Scenario:
    """Return `scenario` whose nodes start with `clients`, without any upgrade that it did not have."""
    return remove_added_upgrades(structs.replace(scenario, clients=tuple(clients)), scenario)


def list_first_clients(scenario: Scenario) -> tuple[str, ...]:
    """Return the client with which each node starts. The twins are last."""
    return *scenario.clients, *(scenario.clients[node] for node in scenario.twins)
