"""Generates deep scenarios: long histories, with faults that take many steps."""

from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.deep_faults import DeepFaultGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients, choose_byzantine, create_cluster
from forkhunt.model.dictionary import draw_size
from forkhunt.model.groups import shuffle_nodes
from forkhunt.model.scenario import MAX_UINT64, Network, Scenario, add_rules

# What happens at a limit takes a few heights to show.
_TAIL_HEIGHTS: Final = 4


def _lighten_one_node_per_client(generator: Generator, scenario: Scenario) -> Scenario:
    """Let a quorum spare a node of every client at once, so that all of them can lag or restart."""
    random, names = generator.random, generator.names
    order = shuffle_nodes(random, range(len(scenario.stakes)))
    clients, stakes = list(scenario.clients), list(scenario.stakes)
    light_stake = max(1, min(filter(None, stakes)) // 64)
    heavy_stake = light_stake * len(names) * random.choice((3, 8, 20))
    for node in order[len(names) :]:
        stakes[node] = max(stakes[node], heavy_stake)
    for node, name in zip(order, names, strict=False):
        clients[node], stakes[node] = name, light_stake
    if sum(stakes) > MAX_UINT64:
        return scenario
    return structs.replace(scenario, clients=tuple(clients), stakes=tuple(stakes))


def _add_episodes(generator: Generator, scenario: Scenario, limit_scale: int) -> Scenario:
    random = generator.random
    faults = DeepFaultGenerator(random, generator.protocol, scenario, limit_scale)
    episodes = random.choices(faults.kinds, k=random.choice(tuning.EPISODE_COUNTS))
    rules = [rule for generate_episode in episodes for rule in generate_episode()]
    return add_rules(scenario, rules)


def generate_deep_scenario(
    generator: Generator, node_count: int, max_heights: int, limit_scale: int = 1
) -> Scenario:
    """Return a new scenario with at least the campaign's heights, and usually at most `max_heights`."""
    random, protocol, names = generator.random, generator.protocol, generator.names
    # Small sizes are the likeliest, so a raised limit alone would seldom be approached.
    min_heights = max(tuning.MIN_DEEP_HEIGHTS, max_heights // limit_scale * (limit_scale > 1))
    heights = max(generator.options.heights, draw_size(random, min_heights, max_heights))
    scenario = create_cluster(random, protocol, node_count, heights + _TAIL_HEIGHTS)
    # Transactions meet their predicted state only while every height takes one round.
    scenario = structs.replace(scenario, network=Network())
    # Byzantine nodes with power often leave too little of it for the others to lag.
    has_byzantine = random.random() < tuning.OCCASIONAL_PROBABILITY
    if not has_byzantine:
        scenario = assign_clients(random, scenario, names, None)
        if node_count > len(names) and random.random() < tuning.USUAL_PROBABILITY:
            scenario = _lighten_one_node_per_client(generator, scenario)
    scenario = structs.replace(scenario, genesis=protocol.generate_history_genesis(random, scenario))
    if has_byzantine:
        scenario = choose_byzantine(random, protocol, scenario, len(names))
        scenario = assign_clients(random, scenario, names, random.choice([None, *names]))
    scenario = generator.mix_releases(scenario)
    if random.random() >= tuning.RARE_PROBABILITY:
        # A late start fills the last heights, and keeps a frequent bug from ending the comparison early.
        first_height = random.choice(
            (1, 1, 1, max(1, heights - draw_size(random, tuning.MIN_DEEP_HEIGHTS, heights)))
        )
        scenario = protocol.generate_history(random, scenario, first_height)
    scenario = _add_episodes(generator, scenario, limit_scale)
    for _ in range(random.choice((0, 2, 8)) if scenario.byzantine else 0):
        scenario = protocol.generate_forgery(random, scenario)
    if scenario.byzantine and random.random() < tuning.EVEN_PROBABILITY:
        scenario = generator.add_schedule(scenario)
    return generator.add_faults(scenario, random.choice((0, 0, 0, 2, 8)))
