"""Node groups chosen by stake. Coin flips almost never land on a quorum boundary at 64 nodes."""

from collections.abc import Iterable, Sequence
from random import Random

from forkhunt.model.scenario import Nodes, Scenario


def take_until(order: Iterable[int], weights: Sequence[int], threshold: int) -> list[int]:
    """Return the shortest prefix of `order` whose weight reaches `threshold`, or all of it."""
    group = []
    for node in order:
        if threshold <= 0:
            break
        group.append(node)
        threshold -= weights[node]
    return group


def take_within(order: Iterable[int], weights: Sequence[int], limit: int) -> list[int]:
    """Return each node of `order` that still fits within the total weight `limit`."""
    group = []
    for node in order:
        if weights[node] <= limit:
            group.append(node)
            limit -= weights[node]
    return group


def take_tightly(order: Sequence[int], weights: Sequence[int], threshold: int) -> list[int]:
    """Return early nodes of `order` whose weight exceeds `threshold` by as little as a greedy fill allows."""
    group = take_within((node for node in order if weights[node]), weights, threshold)
    others = [node for node in order if weights[node] and node not in group]
    if others and sum(weights[node] for node in group) < threshold:
        group.append(min(others, key=weights.__getitem__))
    return group


def shuffle_nodes(random: Random, nodes: Iterable[int]) -> list[int]:
    """Return `nodes` in random order."""
    return sorted(nodes, key=lambda _node: random.random())


def sort_nodes(nodes: Iterable[int]) -> Nodes:
    """Return the canonical form of a node set."""
    return tuple(sorted(set(nodes)))


def get_honest_nodes(scenario: Scenario) -> list[int]:
    """Return the nodes that are not Byzantine."""
    return sorted(set(range(len(scenario.clients))).difference(scenario.byzantine))
