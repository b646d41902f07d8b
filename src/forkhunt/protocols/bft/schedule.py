"""Generates schedules: chooses their heights, their kinds of rounds, and the proposers that they need."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import cycle
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.model.groups import get_honest_nodes, shuffle_nodes
from forkhunt.model.scenario import Drop, Match, Rule, Scenario, Submit, add_rules
from forkhunt.protocols.bft.interface import BftInterface, ProposerChoice
from forkhunt.protocols.bft.round_planner import RoundKind, RoundPlanner

_MAX_IDLE_ROUNDS: Final = 2
_STAKE_SHIFT_SHARE: Final = 0.3
# A round costs the square of the node count, so a call plans up to this many nodes' worth of heights.
_NODE_BUDGET: Final = 48


def _generate_script(random: Random) -> list[RoundKind]:
    """Return rounds that leave locks behind, one that decides, and one that contests the decision."""
    earlier: tuple[RoundKind, ...] = ("below_quorum", "below_quorum", "below_quorum", "below_quorum", "idle")
    deciding: tuple[RoundKind, ...] = ("commit", "split", "below_quorum", "equivocation")
    script = random.choices(earlier, k=random.choices((0, 1, 2), (5, 3, 2))[0])
    script += random.choices(deciding, (10, 5, 3, 1))
    if script[-1] == "equivocation":
        return script
    if script[-1] == "commit" and random.random() < 0.2:
        script.append("idle")
    return [*script, "conflicting_proposal"]


def _order_nodes(
    random: Random, scenario: Scenario, weights: Sequence[int], earlier: Sequence[int]
) -> list[int]:
    """Order the honest nodes so that the quorum and the rest differ in client, power or its change."""
    order = shuffle_nodes(random, get_honest_nodes(scenario))
    style, client = random.random(), scenario.clients[random.choice(order)]
    if weights != earlier and random.random() < 0.7:
        order.sort(key=lambda node: (earlier[node] + 1) / (weights[node] + 1))
    elif style < 0.5:
        order.sort(key=lambda node: scenario.clients[node] == client, reverse=style < 0.15)
    elif style < 0.65:
        order.sort(key=weights.__getitem__, reverse=True)
    return order


def _steer_proposers(
    protocol: BftInterface, scenario: Scenario, scripts: Mapping[int, Sequence[RoundKind]]
) -> Scenario:
    """Choose a seed that gives the Byzantine nodes as many as possible of the rounds that need them."""
    weights = protocol.predict_weights(scenario, next(iter(scripts)))
    choices = [
        ProposerChoice(height, round_number, scenario.byzantine)
        for height, script in scripts.items()
        if protocol.predict_weights(scenario, height) == weights
        for round_number, kind in enumerate(script)
        if kind in ("split", "equivocation", "conflicting_proposal")
        or (kind == "commit" and round_number > 1)
    ]
    return protocol.steer_proposers(scenario, weights, choices)


def _align_clients(scenario: Scenario, planner: RoundPlanner) -> Scenario:
    """Give the most common client to the minority only: a wrong tally forks against a correct one."""
    counts = Counter(scenario.clients)
    suspect, *others = (name for name, _ in counts.most_common())
    nodes = [*planner.quorum, *sorted(planner.minority, key=scenario.stakes.__getitem__)]
    other_count = max(len(planner.quorum), len(others))
    if not others or other_count >= len(nodes):
        return scenario
    names = dict(zip(nodes[:other_count], cycle(others)))
    return structs.replace(
        scenario, clients=tuple(names.get(node, suspect) for node in range(counts.total()))
    )


def plan_heights(
    random: Random, protocol: BftInterface, scenario: Scenario, heights: Sequence[int]
) -> Scenario:
    """Add a schedule at each of `heights`. `scenario` has Byzantine nodes."""
    scripts = {height: _generate_script(random) for height in heights}
    scenario = _steer_proposers(protocol, scenario, scripts)
    rules: list[Rule] = []
    proposers: list[ProposerChoice] = []
    for height, script in scripts.items():
        weights = protocol.predict_weights(scenario, height)
        earlier_weights = protocol.predict_weights(scenario, height - 2)
        has_shifted = weights != earlier_weights
        order = _order_nodes(random, scenario, weights, earlier_weights)
        planner = RoundPlanner(
            random,
            scenario,
            height,
            weights,
            order,
            quorum_weight=protocol.get_quorum(sum(weights)),
            has_shifted=has_shifted,
        )
        if height == heights[0] and random.random() < (0.6 if has_shifted else 0.15):
            scenario = _align_clients(scenario, planner)
        for kind in script:
            for _ in range(1 + _MAX_IDLE_ROUNDS):
                if planner.plan_round(kind, protocol.get_proposer(scenario, weights, height, planner.round)):
                    break
        duration_ms = sum(
            protocol.round_ms + protocol.round_growth_ms * earlier for earlier in range(planner.round)
        )
        rules += (
            Drop(
                at=Match(height, senders=scenario.byzantine), duration_ms=duration_ms - protocol.round_ms // 2
            ),
        )
        if "blocks" in protocol.message_types:
            rules.append(Drop(at=Match(height, type="blocks"), duration_ms=duration_ms - protocol.round_ms))
        rules += planner.rules
        # The seed already meets them. They keep the proposers when minimization shrinks the cluster.
        proposers += planner.proposers if weights == protocol.get_initial_weights(scenario) else ()
    for choice in proposers:
        scenario = protocol.choose_leader(scenario, choice.height, choice.round, choice.nodes)
    return add_rules(scenario, rules)


def _choose_height(random: Random, scenario: Scenario) -> int:
    """Prefer heights soon after a transaction, which may have changed the validator set."""
    submitted = [rule.at.height or 0 for rule in scenario.rules if isinstance(rule, Submit)]
    if submitted and random.random() < 0.3:
        return min(random.choice(submitted) + random.randint(1, 4), scenario.heights)
    return random.randint(1, scenario.heights)


def generate_schedule(random: Random, protocol: BftInterface, scenario: Scenario) -> Scenario:
    """Add schedules at some heights, sometimes right after a stake shift. `scenario` has Byzantine nodes."""
    candidates = [
        _choose_height(random, scenario) for _ in range(max(1, _NODE_BUDGET // len(scenario.stakes)))
    ]
    if scenario.heights > 2 and random.random() < _STAKE_SHIFT_SHARE:
        height = random.randint(1, scenario.heights - 2)
        scenario = protocol.add_stake_shift(random, scenario, height)
        candidates[0] = min(height + random.choice((1, 2, 2, 2, 2, 3)), scenario.heights)
    # The node that decides first starts the next height early, which would fire that height's rules.
    used = {
        rule.at.height
        for rule in scenario.rules
        if isinstance(rule, Drop) and rule.at == Match(rule.at.height, senders=scenario.byzantine)
    }
    heights = []
    for height in candidates:
        if used.isdisjoint((height - 1, height, height + 1)):
            used.add(height)
            heights.append(height)
    return plan_heights(random, protocol, scenario, heights) if heights else scenario
