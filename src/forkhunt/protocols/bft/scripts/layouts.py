"""Stakes and roles. A layout gives the subject the position among the quorums that a fork may need."""

from collections.abc import Callable, Mapping, Sequence
from enum import IntEnum
from random import Random
from typing import Final, NamedTuple

from forkhunt.model.scenario import MAX_NODES, MAX_UINT64, Nodes
from forkhunt.model.scripts import Field

# Observers have no stake. They are there in every execution, so that lifting does not change the genesis.
OBSERVER_COUNT: Final = 2


class Layout(IntEnum):
    """DRAWN keeps the stakes of the setup. Every other one gives the coalition the whole fault budget."""

    DRAWN = 0
    # Any two of the subject and two helpers complete a quorum.
    SMALL_SUBJECT = 1
    # The subject is in every quorum.
    PIVOTAL_SUBJECT = 2
    # One helper completes a quorum.
    PIVOTAL_HELPER = 3
    # The subject just misses a quorum with the coalition, and a helper does not need it.
    NEAR_QUORUM = 4
    # A small total, at which the thresholds round differently.
    SMALL_TOTAL = 5


# Percentages of the subject, the coalition and the helpers.
_PERCENTAGES: Final = {
    Layout.SMALL_SUBJECT: (1, 33, 33, 33),
    Layout.PIVOTAL_SUBJECT: (34, 33, 33),
    Layout.PIVOTAL_HELPER: (1, 33, 66),
    Layout.NEAR_QUORUM: (33, 33, 34),
}
STAKE_FIELDS: Final = {
    "node_count": Field("count", MAX_NODES, 3),
    "stake_style": Field("choice", 3, 10),
    "scale": Field("integer", weight=2),
    "role_seed": Field("index", 1 << 30, 50),
    "layout": Field("choice", max(Layout), 0),
}


class Roles(NamedTuple):
    """`order` lists the nodes other than `subject`: the candidates for the coalition first."""

    stakes: Nodes
    subject: int
    order: Nodes
    observers: Nodes


def _draw_stakes(random: Random, style: int, count: int) -> list[int]:
    if style == 1:
        return [random.randint(1, 4) for _ in range(count)]
    if style == 2:
        return [max(1, 1000 // rank) for rank in random.sample(range(1, count + 1), count)]
    return [random.randint(1, 100) if style else 10 for _ in range(count)]


def _draw_small_total(random: Random) -> list[int]:
    total = random.randint(4, 31)
    coalition = (total - 1) // 3
    cuts = sorted(random.randint(0, total - coalition - 1) for _ in range(2))
    subject = total - coalition - cuts[1]
    return [subject, coalition, cuts[1] - cuts[0], cuts[0]]


def assign_roles(fields: Mapping[str, int]) -> Roles:
    """Return the stakes and roles that the fields of a setup describe."""
    random, layout = Random(fields.get("role_seed", 0)), Layout(fields.get("layout", 0))
    node_count = min(max(fields.get("node_count", 4), 4 if layout else 2) + OBSERVER_COUNT, MAX_NODES)
    nodes = random.sample(range(node_count), node_count)
    members = nodes[OBSERVER_COUNT:]
    amounts = _draw_stakes(random, fields.get("stake_style", 0), len(members))
    scale = min(fields.get("scale", 1), MAX_UINT64 // sum(amounts))
    amounts = [amount * scale for amount in amounts]
    if layout == Layout.SMALL_TOTAL:
        amounts = [amount * min(scale, MAX_UINT64 >> 5) for amount in _draw_small_total(random)]
    elif layout:
        # The other members stay validators, with too little stake to move a threshold.
        rest = [1] * (len(members) - 4)
        unit = max((sum(amounts) - len(members)) // 100, 4 * len(rest) + 1)
        amounts = [percentage * unit for percentage in (*_PERCENTAGES[layout], 0)[:4]] + rest
    stakes = dict(zip(members, amounts, strict=False))
    order = (*members[1:], *nodes[:OBSERVER_COUNT])
    return Roles(
        tuple(stakes.get(node, 0) for node in range(node_count)), members[0], order, order[-OBSERVER_COUNT:]
    )


def choose_coalition(roles: Roles, weights: Sequence[int], get_fault_limit: Callable[[int], int]) -> Nodes:
    """Return the first nodes in `roles.order` that fit the fault budget."""
    remaining, coalition = get_fault_limit(sum(weights)), []
    for node in roles.order[:-OBSERVER_COUNT]:
        if weights[node] <= remaining and roles.stakes[node]:
            remaining -= weights[node]
            coalition.append(node)
    return tuple(coalition)
