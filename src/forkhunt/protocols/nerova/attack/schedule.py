"""Generates schedules: chooses their heights, their kinds of rounds, and the proposers that they need."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import cycle
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.model.groups import get_honest_nodes, shuffle_nodes
from forkhunt.model.scenario import Drop, Match, Rule, Scenario, Submit
from forkhunt.protocols.nerova.attack.forgeries import add_rules
from forkhunt.protocols.nerova.attack.round_planner import RoundKind, RoundPlanner
from forkhunt.protocols.nerova.generate.stake_shifts import add_stake_shift
from forkhunt.protocols.nerova.inputs.genesis import (
    ProposerChoice,
    find_proposer_seed,
    get_genesis,
    get_initial_weights,
    resolve_genesis,
)
from forkhunt.protocols.nerova.ledger.prediction import predict_run
from forkhunt.protocols.nerova.ledger.validators import choose_proposer

# A failed round lasts about this long, plus the same for each earlier round (spec section 8.2).
_ROUND_MS: Final = 1000
_ROUND_GROWTH_MS: Final = 400
_MAX_IDLE_ROUNDS: Final = 2
# One seed in 3 meets a choice of the Byzantine nodes, so more choices make the seed search slow.
_MAX_CHOICES: Final = 7
_STAKE_SHIFT_SHARE: Final = 0.3
# A round costs the square of the node count, so a call plans up to this many nodes' worth of heights.
_NODE_BUDGET: Final = 48


def _predict_weights(scenario: Scenario, height: int) -> tuple[int, ...]:
    blocks = predict_run(scenario).blocks[: max(0, height - 1)]
    return blocks[-1].powers if blocks else get_initial_weights(scenario)


def _generate_script(random: Random) -> list[RoundKind]:
    """Return rounds that leave locks behind, one that decides, and one that contests the decision."""
    earlier: tuple[RoundKind, ...] = ("near", "near", "near", "near", "idle")
    deciding: tuple[RoundKind, ...] = ("commit", "split", "near", "decoy")
    script = random.choices(earlier, k=random.choices((0, 1, 2), (5, 3, 2))[0])
    script += random.choices(deciding, (10, 5, 3, 1))
    if script[-1] == "decoy":
        return script
    if script[-1] == "commit" and random.random() < 0.2:
        script.append("idle")
    return [*script, "overturn"]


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


def _fix_proposer_seed(
    scenario: Scenario, scripts: Mapping[int, Sequence[RoundKind]]
) -> tuple[Scenario, int]:
    """Choose a seed that gives the Byzantine nodes as many as possible of the rounds that need them."""
    genesis = get_genesis(scenario)
    weights = _predict_weights(scenario, next(iter(scripts)))
    choices = [
        ProposerChoice(height, round_number, scenario.byzantine)
        for height, script in scripts.items()
        if _predict_weights(scenario, height) == weights
        for round_number, kind in enumerate(script)
        if kind in ("split", "decoy", "overturn") or (kind == "commit" and round_number > 1)
    ]
    seed = resolve_genesis(genesis, scenario.stakes).proposer_seed
    if choices := choices[: max(0, _MAX_CHOICES - len(genesis.proposers))]:
        seed = find_proposer_seed(seed, weights, (*genesis.proposers, *choices))
    # Earlier choices refer to the initial weights, so they can move the seed once more.
    seed = resolve_genesis(structs.replace(genesis, proposer_seed=seed), scenario.stakes).proposer_seed
    return structs.replace(scenario, genesis=structs.replace(genesis, proposer_seed=seed)), seed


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


def plan_heights(random: Random, scenario: Scenario, heights: Sequence[int]) -> Scenario:
    """Add a schedule at each of `heights`. `scenario` has Byzantine nodes."""
    scripts = {height: _generate_script(random) for height in heights}
    scenario, seed = _fix_proposer_seed(scenario, scripts)
    rules: list[Rule] = []
    proposers: list[ProposerChoice] = []
    for height, script in scripts.items():
        weights = _predict_weights(scenario, height)
        earlier_weights = _predict_weights(scenario, height - 2)
        has_shifted = weights != earlier_weights
        order = _order_nodes(random, scenario, weights, earlier_weights)
        planner = RoundPlanner(random, scenario, height, weights, order, has_shifted=has_shifted)
        if height == heights[0] and random.random() < (0.6 if has_shifted else 0.15):
            scenario = _align_clients(scenario, planner)
        for kind in script:
            for _ in range(1 + _MAX_IDLE_ROUNDS):
                if planner.plan_round(kind, choose_proposer(seed, weights, height, planner.round)):
                    break
        duration_ms = sum(_ROUND_MS + _ROUND_GROWTH_MS * earlier for earlier in range(planner.round))
        rules += (
            Drop(at=Match(height, senders=scenario.byzantine), duration_ms=duration_ms - _ROUND_MS // 2),
            Drop(at=Match(height, type="blocks"), duration_ms=duration_ms - _ROUND_MS),
            *planner.rules,
        )
        # The seed already meets them. They keep the proposers when minimization shrinks the cluster.
        proposers += planner.proposers if weights == get_initial_weights(scenario) else ()
    return add_rules(scenario, rules, proposers)


def _choose_height(random: Random, scenario: Scenario) -> int:
    """Prefer heights soon after a transaction, which may have changed the validator set."""
    submitted = [rule.at.height or 0 for rule in scenario.rules if isinstance(rule, Submit)]
    if submitted and random.random() < 0.3:
        return min(random.choice(submitted) + random.randint(1, 4), scenario.heights)
    return random.randint(1, scenario.heights)


def generate_schedule(random: Random, scenario: Scenario) -> Scenario:
    """Add schedules at some heights, sometimes right after a stake shift. `scenario` has Byzantine nodes."""
    candidates = [
        _choose_height(random, scenario) for _ in range(max(1, _NODE_BUDGET // len(scenario.stakes)))
    ]
    if scenario.heights > 2 and random.random() < _STAKE_SHIFT_SHARE:
        height = random.randint(1, scenario.heights - 2)
        scenario = add_stake_shift(random, scenario, height)
        candidates[0] = min(height + random.choice((1, 2, 2, 2, 2, 3)), scenario.heights)
    # The node that decides first starts the next height early, which would fire that height's rules.
    used = {rule.at.height for rule in scenario.rules if isinstance(rule, Drop) and rule.at.type == "blocks"}
    heights = []
    for height in candidates:
        if used.isdisjoint((height - 1, height, height + 1)):
            used.add(height)
            heights.append(height)
    return plan_heights(random, scenario, heights) if heights else scenario
