"""Generates a scenario's cluster: stakes, clients, Byzantine nodes and network."""

from collections.abc import Sequence
from random import Random

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes, take_within
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import MAX_UINT64, Network, Scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.upgrades import replace_first_clients


def generate_seed(random: Random) -> int:
    """Return a scenario seed."""
    return random.getrandbits(63)


def generate_stakes(random: Random, node_count: int) -> tuple[int, ...]:
    """Return Zipf, equal or small stakes, sometimes with zeros or scaled up to an integer limit."""
    # Real stakes are Zipf. Equal and small ones put quorums at exact boundaries.
    if random.random() < tuning.EVEN_PROBABILITY:
        scale, exponent = random.choice((100, 10_000, 1_000_000)), random.uniform(0.5, 1.1)
        stakes = [
            max(1, int(scale / (rank + 1) ** exponent)) for rank in shuffle_nodes(random, range(node_count))
        ]
    elif random.random() < tuning.EVEN_PROBABILITY:
        stakes = [random.choice((1, 1, 10, 1000))] * node_count
    else:
        stakes = [random.randint(1, 4) for _ in range(node_count)]
    if random.random() < tuning.OCCASIONAL_PROBABILITY:
        for node in random.sample(range(node_count), random.randint(0, node_count // 4)):
            stakes[node] = 0
    if random.random() < tuning.OCCASIONAL_PROBABILITY:
        total = MAX_UINT64 >> random.choice((0, 0, 0, 1, 1, 2, 10, 24, 31, 32))
        factor = max(1, int(total * random.choice((1, 1, 0.9, 0.7, 0.55))) // (sum(stakes) + 1))
        stakes = [stake * factor for stake in stakes]
    return tuple(stakes)


def assign_clients(
    random: Random, scenario: Scenario, names: Sequence[str], suspect: str | None, share: float | None = None
) -> Scenario:
    """Give every build an honest node, and `suspect`, if any, `share` (by default most) of the others."""
    share = share or random.choice((0.7, 1.0))
    clients = [
        suspect if suspect and random.random() < share else random.choice(names) for _ in scenario.stakes
    ]
    honest = shuffle_nodes(random, get_honest_nodes(scenario))
    if suspect:
        # The lightest nodes with stake first, so that the other builds do not dilute the suspect's power.
        honest.sort(key=lambda node: scenario.stakes[node] or MAX_UINT64)
    else:
        honest.sort(key=lambda node: not scenario.stakes[node])
    for node, name in zip(honest, random.sample(names, len(names)), strict=False):
        clients[node] = name
    return replace_first_clients(scenario, clients)


def choose_byzantine(random: Random, protocol: Protocol, scenario: Scenario, honest_count: int) -> Scenario:
    """Spend the whole fault budget, leaving at least `honest_count` honest nodes."""
    weights = protocol.get_initial_weights(scenario)
    order = sorted(shuffle_nodes(random, range(len(weights))), key=lambda node: not weights[node])
    candidates, limit = order[honest_count:], protocol.get_fault_limit(sum(weights))
    # Ascending weights give the most Byzantine nodes, including those without weight. That exposes a client
    # that counts signers, or stake outside the validator set.
    if limit and random.random() < tuning.OCCASIONAL_PROBABILITY:
        candidates.sort(key=weights.__getitem__)
    else:
        candidates = [node for node in candidates if weights[node]]
    byzantine = take_within(candidates, weights, limit)
    has_weight = any(weights[node] for node in byzantine)
    return structs.replace(scenario, byzantine=sort_nodes(byzantine if has_weight else ()))


def generate_network(random: Random) -> Network:
    """Return latencies that are mostly well below the protocols' usual timeouts."""
    # The default network batches the most deliveries into a step, so it is the cheapest.
    if random.random() >= tuning.OCCASIONAL_PROBABILITY:
        return Network()
    if random.random() < tuning.EVEN_PROBABILITY:
        return Network(random.randint(1, 20), random.randint(0, 20), random.choice((1, 5, 10)))
    return Network(random.randint(1, 80), random.randint(40, 250), random.choice((20, 50)))


def create_cluster(random: Random, protocol: Protocol, node_count: int, heights: int) -> Scenario:
    """Return a scenario with stakes and a network, whose clients are still unnamed."""
    return create_scenario(
        protocol,
        ("",) * node_count,
        seed=generate_seed(random),
        heights=heights,
        stakes=generate_stakes(random, node_count),
        network=generate_network(random),
    )
