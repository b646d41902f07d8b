"""Plans a round in which a minority precommits a block that the others then abandon.

The minority is as large as the others can spare, and is chosen to look like a quorum to a client that
counts wrongly: by earlier powers, by signers, or by truncated powers. One observer of each client learns of
its precommits live, from its buffer, after a restart, or at the end of a catch-up batch. No stake share is
needed, because an observer that finalizes the block forks by itself.
"""

from collections.abc import Sequence
from random import Random
from typing import Final

from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes, take_tightly, take_within
from forkhunt.model.scenario import Drop, Match, Nodes, Scenario, add_rules
from forkhunt.protocols.bft import tuning
from forkhunt.protocols.bft.forgery import BlockChoice, ForgedBlocks
from forkhunt.protocols.bft.forgery_generation import choose_weighted, generate_batches, generate_late_entry
from forkhunt.protocols.bft.interface import BftInterface
from forkhunt.protocols.bft.round_rules import RoundRules

_BLOCK: Final = BlockChoice(0)


def _order_lockers(
    random: Random, nodes: list[int], weights: Sequence[int], earlier: Sequence[int]
) -> list[int]:
    """Return `nodes`, with those first that some wrong count overrates the most."""
    if weights != earlier:
        counts = earlier
    else:
        counts = random.choice(([1] * len(weights), [weight % (1 << 32) for weight in weights]))
    return sorted(nodes, key=lambda node: weights[node] / (counts[node] + 0.5))


def _add_observations(random: Random, protocol: BftInterface, output: RoundRules, observers: Nodes) -> None:
    """Choose how `observers` enter the height, and send them the short certificate in the next round."""
    height, has_batches = output.height, "blocks" in protocol.message_types
    entry, lag = choose_weighted(random, tuning.OBSERVER_ENTRY_WEIGHTS) if height > 1 else "on_time", 0
    if entry == "by_batch" and has_batches:
        lag = min(height - 1, max(1, random.choice(tuning.EARLIER_COMMIT_COUNTS)))
        missed = (Match(earlier) for earlier in range(height - lag, height + 1))
        duration_ms = (1 + lag) * protocol.round_ms
        output.rules += [Drop(at=at, receivers=observers, duration_ms=duration_ms) for at in missed]
    elif entry == "after_round":
        at = Match(height - 1, type="precommit")
        output.rules.append(Drop(at=at, receivers=observers, duration_ms=tuning.FIRST_ROUND_MS))
    elif entry == "during_round":
        output.rules.append(generate_late_entry(random, height, observers))
    if has_batches:
        batch = ForgedBlocks(round=0, block=_BLOCK, earlier_count=lag)
        for variant in (batch, *generate_batches(random, protocol, batch)):
            output.add_forgery(Match(height, 1), observers, variant)


def plan_minority_commit(random: Random, protocol: BftInterface, scenario: Scenario, height: int) -> Scenario:
    """Return `scenario`, which has Byzantine nodes, with such a round as the first of `height`."""
    weights = protocol.predict_weights(scenario, height)
    quorum = protocol.get_quorum(sum(weights))
    spare_weight = sum(weights) - quorum
    honest = shuffle_nodes(random, get_honest_nodes(scenario))
    lightest = {
        scenario.clients[node]: node for node in sorted(honest, key=weights.__getitem__, reverse=True)
    }
    observers = sort_nodes(take_within(shuffle_nodes(random, lightest.values()), weights, spare_weight // 2))
    candidates = [node for node in honest if node not in observers]
    order = _order_lockers(random, candidates, weights, protocol.predict_weights(scenario, height - 2))
    lockers = take_within(order, weights, spare_weight - sum(weights[node] for node in observers))
    if not observers or not lockers:
        return scenario
    # The Byzantine prevotes complete the quorum of `voters`, but only for the lockers and the observers.
    voters = take_tightly(order, weights, quorum - sum(weights[node] for node in scenario.byzantine))
    informed, nodes = {*lockers, *observers}, set(range(len(weights)))
    output = RoundRules(random, protocol, height)
    output.add_drop("proposal", sort_nodes(nodes - informed.union(voters)))
    output.add_drop("prevote", None, scenario.byzantine)
    output.add_drop("prevote", sort_nodes(nodes - informed), sort_nodes(informed))
    output.add_votes("prevote", informed, _BLOCK)
    output.add_votes("prevote", nodes - informed, None)
    output.add_drop("precommit", observers, scenario.byzantine)
    output.add_votes("precommit", observers, _BLOCK)
    _add_observations(random, protocol, output, observers)
    return add_rules(scenario, output.rules)
