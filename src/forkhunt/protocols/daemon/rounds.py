"""Plans the rounds of one height for daemons that log Tendermint votes (journal/decisions/daemon-search.md).

Streams are opaque and nodes relay votes, so a rule cannot withhold one vote. It can only cut a group off
at a logged one. Two groups each form a quorum with the same pivot nodes, and take turns to reach them.
"""

from random import Random
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes, take_until
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    Crash,
    Delay,
    DiskFault,
    Drop,
    Match,
    Nodes,
    Partition,
    Rule,
    Scenario,
    Submit,
    add_rules,
)
from forkhunt.protocols.daemon.plugin import DescribedProtocol

# `time_scale` makes the timeout of a proposal about 500 ms. A group that is cut off this long prevotes nil.
_PROPOSAL_CUT_MS: Final = (700, 900)
# Long enough for the others to reach the next round's votes, and for them to decide, after a restart too.
_ROUND_CUT_MS: Final = (1200, 3000)
_DECISION_CUT_MS: Final = (4000, 7000)
# Daemons batch their sends. With this delay, a node's vote has left before it can cast the next one.
_STEP_DELAY_MS: Final = (40, 80)
# A daemon keeps one connection for each identity, so the first one decides which twin it hears.
_TWIN_DIAL_MS: Final = 1500


class _Groups(NamedTuple):
    """Each of `sides` has a quorum with `pivots`. The second has the twins."""

    sides: tuple[Nodes, Nodes]
    pivots: Nodes


def _draw_groups(random: Random, protocol: Protocol, scenario: Scenario) -> _Groups:
    weights, honest = (
        protocol.get_initial_weights(scenario),
        shuffle_nodes(random, get_honest_nodes(scenario)),
    )
    needed = protocol.get_quorum(sum(weights)) - sum(weights[node] for node in scenario.twins)
    first = set(take_until(honest, weights, needed))
    pivots = first.intersection(take_until(reversed(honest), weights, needed))
    twins = range(len(weights), len(weights) + len(scenario.twins))
    sides = sort_nodes([*first - pivots, *scenario.twins]), sort_nodes([*set(honest) - first, *twins])
    return _Groups(sides, sort_nodes(pivots))


def _choose_groups(random: Random, protocol: Protocol, scenario: Scenario, round_count: int) -> _Groups:
    """Prefer groups in which the side that has the pivots also has the proposer, round after round."""
    proposers = []
    if isinstance(protocol, DescribedProtocol):
        proposers = protocol.list_proposers(scenario, scenario.heights, round_count + 2)

    def match_proposers(groups: _Groups) -> list[bool]:
        # After round 0, a pivot would propose the block that it is locked on.
        return [
            node
            in (
                *groups.sides[min(index, round_count) % 2],
                *scenario.twins,
                *(() if index else groups.pivots),
            )
            for index, node in enumerate(proposers)
        ]

    draws = (_draw_groups(random, protocol, scenario) for _ in range(random.choice((1, 12, 12, 12))))
    return max(draws, key=match_proposers)


def _move_suspect(scenario: Scenario, pivots: Nodes) -> Scenario:
    """Permute the clients of the honest nodes so that `pivots` have the most frequent one."""
    nodes = sorted(get_honest_nodes(scenario), key=lambda node: node not in pivots)
    names = sorted((scenario.clients[node] for node in nodes), key=scenario.clients.count, reverse=True)
    clients = dict(enumerate(scenario.clients)) | dict(zip(nodes, names, strict=True))
    return structs.replace(scenario, clients=tuple(clients.values()))


def _separate_twins(scenario: Scenario, groups: _Groups) -> list[Rule]:
    """Connect the pivots to the first side's instance of a Byzantine node, unless the second needs them."""
    first, second = groups.sides
    twins = tuple(node for node in second if node >= len(scenario.clients))
    if twins == second:
        second += groups.pivots
    else:
        first += groups.pivots
    return [
        Drop(at=Match(senders=senders), receivers=sort_nodes(receivers), duration_ms=_TWIN_DIAL_MS)
        for senders, receivers in ((twins, first), (scenario.twins, second))
        if senders
    ]


def _cut_off(random: Random, at: Match, side: Nodes, pivots: Nodes, duration_ms: int) -> Rule:
    """Return a rule that lets only one of `side` and `pivots` see a quorum for the vote `at`."""
    if at.event == "prevote":
        # The proposer votes before its proposal has left, so the cut waits for the second prevote.
        at = structs.replace(at, senders=sort_nodes(side + pivots), skip=1)
        partition = Partition(at=at, nodes=side, duration_ms=duration_ms)
        return structs.replace(partition, direction=random.choice(("outbound", "outbound", "inbound")))
    if random.random() < 0.5:
        return Drop(at=structs.replace(at, senders=side), receivers=pivots, duration_ms=duration_ms)
    at = structs.replace(at, senders=random.choice((pivots, None)))
    return Partition(at=at, nodes=side, direction="outbound", duration_ms=duration_ms)


def _exclude_from_round(random: Random, at: Match, groups: _Groups, duration_ms: int) -> list[Rule]:
    """Return rules that make the second side prevote and precommit nil in the round that `at` starts.

    It gets the pivots' messages after its timeout, so the votes that it asks for come after the round.
    """
    (side, excluded), pivots = groups
    delay_ms = random.randint(*_PROPOSAL_CUT_MS)
    # A node can relay the first proposal before it starts round 0 itself.
    start = at if at.round else Match(at.height)
    delay = Delay(at=structs.replace(start, senders=pivots), receivers=excluded, delay_ms=delay_ms)
    return [
        structs.replace(delay, duration_ms=delay_ms),
        Drop(at=structs.replace(start, senders=side), receivers=excluded, duration_ms=duration_ms),
    ]


def _generate_crash(random: Random, vote: Match, pivots: Nodes) -> Crash:
    """Crash the pivots before their `vote` leaves, at a later sync, or in the next round."""
    next_round = structs.replace(vote, round=(vote.round or 0) + 1, event="round")
    sync = Match(vote.height, type="before_sync", path="*", skip=random.randrange(3, 12))
    disk: DiskFault = random.choice(("lose", "lose", "tear", "cache"))
    return Crash(at=random.choice((vote, sync, next_round, next_round)), nodes=pivots, down_ms=300, disk=disk)


def plan_rounds(random: Random, protocol: Protocol, scenario: Scenario) -> Scenario:
    """Return `scenario` with twins, and with rounds at its last height in which few nodes lock or decide."""
    scenario = structs.replace(scenario, twins=scenario.byzantine)
    round_count = random.choice((0, 1, 1, 1, 1, 2, 2, 2, 3))
    height, groups = scenario.heights, _choose_groups(random, protocol, scenario, round_count)
    (side, other_side), pivots = groups
    rules = _separate_twins(scenario, groups)
    # With equal transactions, both twins would propose the same block.
    rules += [Submit(at=Match(height), node=node, transaction=f"twin={node}") for node in scenario.twins]
    if not round_count:
        # One part is just short of a quorum, and the other has one or is short too.
        nodes = sort_nodes([*side, *pivots[: random.randint(0, len(pivots))]]) or pivots
        at = Match(height, event="round")
        rules.append(Partition(at=at, nodes=nodes, duration_ms=random.randint(*_DECISION_CUT_MS)))
    for round_number in range(round_count):
        is_last = round_number == round_count - 1
        at = Match(height, round_number, event="round")
        # A cut at the precommit lets `side` decide, which leaves little to later rounds.
        vote = structs.replace(at, event="precommit" if is_last or not random.randrange(5) else "prevote")
        duration_ms = random.randint(*_DECISION_CUT_MS if is_last else _ROUND_CUT_MS)
        rules.append(Delay(at=at, delay_ms=random.randint(*_STEP_DELAY_MS), duration_ms=_PROPOSAL_CUT_MS[0]))
        if side:
            rules.append(_cut_off(random, vote, side, pivots, duration_ms))
        if other_side:
            rules += _exclude_from_round(random, at, _Groups((side, other_side), pivots), duration_ms)
        if random.random() < 0.5 / round_count:
            rules.append(_generate_crash(random, vote, pivots))
        side, other_side = other_side, side
    return add_rules(_move_suspect(scenario, pivots), rules)
