"""Shrinks a cluster by merging nodes.

Deleting a node moves every quorum threshold, and usually loses the divergence. Handing its stake to
a node that every rule treats alike keeps all the quorum arithmetic.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

from msgspec import structs

from forkhunt.model.groups import sort_nodes
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Inject, Nodes, Rule, Scenario, Submit

_NODE_FIELDS = ("receivers", "nodes")


class NodeClass(NamedTuple):
    """Nodes of one class are interchangeable. `memberships` has a bit for each group."""

    is_byzantine: bool
    client: str | None
    memberships: int


def _list_groups(scenario: Scenario) -> Iterator[Nodes]:
    for rule in scenario.rules:
        if not isinstance(rule, Submit):
            groups = (rule.at.senders, *(getattr(rule, name, None) for name in _NODE_FIELDS))
            yield from (group for group in groups if group is not None)


def classify_nodes(scenario: Scenario, groups: Iterable[Nodes] | None = None) -> list[NodeClass]:
    """Classify each node by its role, its client and `groups`, which default to those of the rules."""
    identities = [*range(len(scenario.clients)), *scenario.twins]
    memberships = [int(node in scenario.twins) for node in range(len(scenario.clients))]
    for index, group in enumerate(dict.fromkeys(_list_groups(scenario) if groups is None else groups), 1):
        for instance in group:
            memberships[identities[instance]] |= 1 << 2 * index + (instance >= len(memberships))
    # The adversary does the misbehaving, so a Byzantine node's client matters only if it has a twin.
    controlled = set(scenario.byzantine).difference(scenario.twins)
    return [
        NodeClass(node in scenario.byzantine, None if node in controlled else client, memberships[node])
        for node, client in enumerate(scenario.clients)
    ]


def rank_nodes(protocol: Protocol, scenario: Scenario, classes: Sequence[NodeClass]) -> list[int]:
    """Order the nodes so that every prefix has as many classes as possible, each by its heaviest nodes."""
    weights = protocol.get_initial_weights(scenario)
    counts: Counter[NodeClass] = Counter()
    ranks = {}
    for node in sorted(range(len(classes)), key=lambda node: -weights[node]):
        ranks[node] = counts[classes[node]]
        counts[classes[node]] += 1
    return sorted(ranks, key=ranks.__getitem__)


def _choose_absorbers(classes: Sequence[NodeClass], weights: Sequence[int], kept: Sequence[int]) -> list[int]:
    """Return, for each node, the most similar of the `kept` nodes."""
    loads = {node: weights[node] for node in kept}

    def measure_distance(node_class: NodeClass, other: int) -> tuple[int, ...]:
        is_byzantine, client, memberships = classes[other]
        difference = (memberships ^ node_class.memberships).bit_count() + (client != node_class.client)
        # The lightest of equal nodes, since one that holds a quorum no longer waits for any message.
        return is_byzantine != node_class.is_byzantine, difference, loads[other]

    absorbers = list(range(len(classes)))
    for node, node_class in enumerate(classes):
        if node not in loads:
            absorbers[node] = min(kept, key=partial(measure_distance, node_class))
            loads[absorbers[node]] += weights[node]
    return absorbers


def merge_nodes(
    protocol: Protocol,
    scenario: Scenario,
    kept: Collection[int],
    *,
    moves_stake: bool,
    classes: Sequence[NodeClass] = (),
) -> Scenario | None:
    """Return `scenario` with only the nodes `kept`, or None if that leaves no stake."""
    order, weights = sorted(kept), protocol.get_initial_weights(scenario)
    positions = {node: index for index, node in enumerate(order)}
    absorbers = _choose_absorbers(classes or classify_nodes(scenario), weights, order)
    new_indexes = [positions[absorber] for absorber in absorbers]
    stakes = [0] * len(order)
    for node, weight in enumerate(weights):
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
        if isinstance(rule, Inject):
            changes["sender"] = new_indexes[rule.sender]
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


def remove_twins(protocol: Protocol, scenario: Scenario) -> Scenario | None:
    """Return `scenario` with one instance of each node. Renumbering removes the twins from the rules."""
    single, nodes = structs.replace(scenario, twins=()), range(len(scenario.clients))
    return merge_nodes(protocol, single, nodes, moves_stake=False, classes=classify_nodes(scenario))
