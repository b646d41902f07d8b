"""Generates schedules: chooses their heights, their kinds of rounds, and the proposers that they need."""

from collections.abc import Mapping, Sequence
from random import Random
from typing import cast

from forkhunt.model.groups import get_honest_nodes, shuffle_nodes
from forkhunt.model.scenario import Drop, Match, Scenario, Submit, add_rules
from forkhunt.protocols.bft import tuning
from forkhunt.protocols.bft.forgery_generation import choose_weighted
from forkhunt.protocols.bft.interface import BftInterface, ProposerChoice
from forkhunt.protocols.bft.minority_commit import plan_minority_commit
from forkhunt.protocols.bft.round_planner import HeightSetting, RoundKind, RoundPlanner


def _draw_rounds(random: Random, count_weights: Sequence[int], weights: Mapping[str, int]) -> list[str]:
    count = random.choices(range(len(count_weights)), count_weights)[0]
    return [choose_weighted(random, weights) for _ in range(count)]


def generate_round_kinds(random: Random) -> list[RoundKind]:
    """Return rounds that leave locks behind, one that decides, and some that contest the decision."""
    deciding = choose_weighted(random, tuning.DECIDING_ROUND_WEIGHTS)
    count_weights = tuning.EARLIER_ROUND_COUNT_WEIGHTS if deciding == "commit" else tuning.SHORT_COUNT_WEIGHTS
    kinds = [*_draw_rounds(random, count_weights, tuning.EARLIER_ROUND_WEIGHTS), deciding]
    if kinds[-1] == "commit":
        kinds += _draw_rounds(random, tuning.LATER_ROUND_COUNT_WEIGHTS, tuning.LATER_ROUND_WEIGHTS)
    if random.random() < tuning.IDLE_RUN_PROBABILITY:
        index = random.randint(0, len(kinds))
        kinds[index:index] = ["idle"] * random.choice(tuning.IDLE_RUN_LENGTHS)
    return cast("list[RoundKind]", [*kinds, "conflicting_proposal"])


def _order_nodes(
    random: Random, scenario: Scenario, weights: Sequence[int], earlier: Sequence[int]
) -> list[int]:
    """Order the honest nodes so that the quorum and the rest differ in client, power or its change."""
    order = shuffle_nodes(random, get_honest_nodes(scenario))
    style, client = choose_weighted(random, tuning.ORDER_WEIGHTS), scenario.clients[random.choice(order)]
    if weights != earlier and random.random() < tuning.SHIFTED_ORDER_PROBABILITY:
        order.sort(key=lambda node: (earlier[node] + 1) / (weights[node] + 1))
    elif style == "heaviest_first":
        order.sort(key=weights.__getitem__, reverse=True)
    elif style != "random":
        order.sort(key=lambda node: scenario.clients[node] == client, reverse=style == "client_first")
    return order


def _steer_proposers(
    protocol: BftInterface, scenario: Scenario, kinds_by_height: Mapping[int, Sequence[RoundKind]]
) -> Scenario:
    """Give the Byzantine nodes as many as possible of the rounds that need them."""
    weights = protocol.predict_weights(scenario, next(iter(kinds_by_height)))
    choices = [
        ProposerChoice(height, round_number, scenario.byzantine)
        for height, kinds in kinds_by_height.items()
        if protocol.predict_weights(scenario, height) == weights
        for round_number, kind in enumerate(kinds)
        if kind in ("split", "conflicting_proposal") or (kind == "commit" and round_number > 0)
    ]
    return protocol.steer_proposers(scenario, weights, choices)


def plan_height(
    random: Random, protocol: BftInterface, scenario: Scenario, height: int, kinds: Sequence[RoundKind]
) -> tuple[Scenario, RoundPlanner]:
    """Return `scenario` with the rounds `kinds` at `height`, and the planner with its expectations."""
    weights = protocol.predict_weights(scenario, height)
    earlier_weights = protocol.predict_weights(scenario, height - 2)
    order = _order_nodes(random, scenario, weights, earlier_weights)
    setting = HeightSetting(height, weights, order, weights != earlier_weights, "split" in kinds)
    planner = RoundPlanner(random, protocol, scenario, setting)
    for kind in kinds:
        for _ in range(1 + tuning.MAX_WAITING_ROUNDS):
            if planner.plan_round(
                kind, protocol.get_proposer(scenario, weights, height, len(planner.rounds))
            ):
                break
    planner.conclude_height()
    # The adversary speaks for the Byzantine nodes, and the decision must not spread by catch-up.
    matches = [Match(height, senders=scenario.byzantine)]
    if "blocks" in protocol.message_types:
        matches.append(Match(height, type="blocks"))
    duration_ms = sum(map(planner.output.get_round_ms, range(len(planner.rounds))))
    drops = [Drop(at=at, duration_ms=duration_ms) for at in matches]
    return add_rules(scenario, [*drops, *planner.output.rules]), planner


def plan_heights(
    random: Random, protocol: BftInterface, scenario: Scenario, heights: Sequence[int]
) -> Scenario:
    """Add a schedule at each of `heights`. `scenario` has Byzantine nodes."""
    kinds_by_height = {height: generate_round_kinds(random) for height in heights}
    scenario = _steer_proposers(protocol, scenario, kinds_by_height)
    proposers: list[ProposerChoice] = []
    for height, kinds in kinds_by_height.items():
        scenario, planner = plan_height(random, protocol, scenario, height, kinds)
        weights = protocol.predict_weights(scenario, height)
        if weights == protocol.get_initial_weights(scenario):
            proposers += (
                ProposerChoice(height, number, planned.proposers)
                for number, planned in enumerate(planner.rounds)
                if planned.proposers
            )
    # The genesis already meets them. They keep the proposers when minimization shrinks the cluster.
    for choice in proposers:
        scenario = protocol.choose_leader(scenario, choice.height, choice.round, choice.nodes)
    return scenario


def _choose_height(random: Random, scenario: Scenario) -> int:
    """Prefer heights soon after a transaction, which may have changed the validator set."""
    submitted = [rule.at.height or 0 for rule in scenario.rules if isinstance(rule, Submit)]
    if submitted and random.random() < tuning.AFTER_TRANSACTION_PROBABILITY:
        return min(random.choice(submitted) + random.randint(1, 4), scenario.heights)
    return random.randint(1, scenario.heights)


def _list_planned_heights(scenario: Scenario) -> set[int | None]:
    drops = (rule.at for rule in scenario.rules if isinstance(rule, Drop))
    return {at.height for at in drops if at == Match(at.height, senders=scenario.byzantine)}


def generate_schedule(random: Random, protocol: BftInterface, scenario: Scenario) -> Scenario:
    """Add schedules at some heights, sometimes right after a stake shift. `scenario` has Byzantine nodes."""
    height_count = max(1, tuning.NODE_BUDGET // len(scenario.stakes))
    candidates = [_choose_height(random, scenario) for _ in range(height_count)]
    if scenario.heights > 2 and random.random() < tuning.STAKE_SHIFT_PROBABILITY:
        height = random.randint(1, scenario.heights - 2)
        scenario = protocol.add_stake_shift(random, scenario, height)
        candidates[0] = min(height + random.choice(tuning.STAKE_SHIFT_DELAYS), scenario.heights)
    # The node that decides first starts the next height early, which would fire that height's rules.
    used, heights = _list_planned_heights(scenario), []
    for height in candidates:
        if used.isdisjoint((height - 1, height, height + 1)):
            used.add(height)
            heights.append(height)
    if heights and random.random() < tuning.MINORITY_COMMIT_PROBABILITY:
        scenario = plan_minority_commit(random, protocol, scenario, heights.pop(0))
    return plan_heights(random, protocol, scenario, heights) if heights else scenario
