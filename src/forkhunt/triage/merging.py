"""Shrinks a cluster by merging nodes.

Deleting a node moves every quorum threshold, and usually loses the divergence. Handing its stake to
a node that every rule treats alike keeps all the quorum arithmetic.
"""

from collections.abc import Collection, Hashable, Iterator, Sequence
from typing import Any

from msgspec import structs

from forkhunt.model.groups import sort_nodes
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Nodes, Rule, Scenario, Submit

_NODE_FIELDS = ("receivers", "nodes")


def _list_groups(scenario: Scenario) -> Iterator[Nodes]:
    yield scenario.twins
    for rule in scenario.rules:
        if not isinstance(rule, Submit):
            groups = (rule.at.senders, *(getattr(rule, name, None) for name in _NODE_FIELDS))
            yield from (group for group in groups if group is not None)


def classify_nodes(scenario: Scenario) -> list[tuple[Hashable, ...]]:
    """Return each node's role, client and rule memberships. Nodes of one class can merge exactly."""
    groups = [frozenset(group) for group in dict.fromkeys(_list_groups(scenario))]
    return [
        (True, None, ())
        if node in scenario.byzantine
        and not scenario.twins
        and all(g >= {*scenario.byzantine} for g in groups if node in g)
        else (node in scenario.byzantine, client, tuple(node in group for group in groups))
        for node, client in enumerate(scenario.clients)
    ]


def _choose_absorbers(scenario: Scenario, kept: Sequence[int]) -> list[int]:
    """Return, for each node, the most similar of the `kept` nodes."""
    classes = classify_nodes(scenario)
    absorbers = []
    for node, node_class in enumerate(classes):
        candidates = (
            other for size in (3, 2, 1, 0) for other in kept if classes[other][:size] == node_class[:size]
        )
        absorbers.append(node if node in kept else next(candidates))
    return absorbers


def merge_nodes(
    protocol: Protocol, scenario: Scenario, kept: Collection[int], *, moves_stake: bool
) -> Scenario | None:
    """Return `scenario` with only the nodes `kept`, or None if that leaves no stake."""
    order = sorted(kept)
    positions = {node: index for index, node in enumerate(order)}
    new_indexes = [positions[absorber] for absorber in _choose_absorbers(scenario, order)]
    stakes = [0] * len(order)
    for node, weight in enumerate(protocol.get_initial_weights(scenario)):
        # A node without voting power must not add any to the node that absorbs it.
        stakes[new_indexes[node]] += scenario.stakes[node] if node in positions else weight * moves_stake
    if not any(stakes):
        return None
    twins = [node for node in scenario.twins if node in positions]
    instances = positions | {
        len(scenario.clients) + scenario.twins.index(node): len(order) + index
        for index, node in enumerate(twins)
    }

    def renumber_group(group: Nodes | None) -> Any:
        return None if group is None else sort_nodes(instances[node] for node in group if node in instances)

    def renumber_rule(rule: Rule) -> Rule | None:
        senders = renumber_group(rule.at.senders)
        changes = {name: renumber_group(getattr(rule, name)) for name in _NODE_FIELDS if hasattr(rule, name)}
        if isinstance(rule, Submit):
            changes["node"] = instances.get(rule.node, new_indexes[rule.node % len(new_indexes)])
            senders = (changes["node"],) if senders == () else senders
        if senders == () or () in changes.values():
            return None
        return structs.replace(rule, at=structs.replace(rule.at, senders=senders), **changes)

    renumbered = protocol.renumber_payloads(scenario, new_indexes)
    return structs.replace(
        renumbered,
        clients=tuple(scenario.clients[node] for node in order),
        stakes=tuple(stakes),
        byzantine=renumber_group(scenario.byzantine),
        twins=tuple(positions[node] for node in twins),
        rules=tuple(filter(None, map(renumber_rule, renumbered.rules))),
    )
