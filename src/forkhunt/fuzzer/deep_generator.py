"""Generates deep scenarios: long histories, with faults that take many steps."""

from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.deep_faults import DeepFaultGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients, choose_byzantine, create_cluster
from forkhunt.model.dictionary import draw_size
from forkhunt.model.groups import shuffle_nodes
from forkhunt.model.scenario import MAX_UINT64, Crash, Match, Network, Scenario, Skew, Submit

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


def _add_episodes(
    generator: Generator, scenario: Scenario, first_height: int, episode_count: int
) -> Scenario:
    faults = DeepFaultGenerator(generator.random, generator.protocol, scenario, first_height)
    episodes = generator.random.choices(faults.kinds, k=episode_count)
    rules = [rule for generate_episode in episodes for rule in generate_episode()]
    return structs.replace(scenario, rules=(*scenario.rules, *rules))


def add_deep_rules(generator: Generator, scenario: Scenario, first_height: int) -> Scenario:
    """Add transactions and faults to the heights from `first_height` on."""
    random, protocol = generator.random, generator.protocol
    if random.random() < tuning.HISTORY_PROBABILITY:
        scenario = protocol.generate_history(random, scenario, first_height)
    return _add_episodes(generator, scenario, first_height, random.choice(tuning.EPISODE_COUNTS))


def generate_deep_scenario(generator: Generator, node_count: int, max_heights: int) -> Scenario:
    """Return a new scenario with at least the campaign's heights, and usually at most `max_heights`."""
    random, protocol, names = generator.random, generator.protocol, generator.names
    heights = max(generator.options.heights, draw_size(random, tuning.MIN_DEEP_HEIGHTS, max_heights))
    scenario = create_cluster(random, protocol, node_count, heights + _TAIL_HEIGHTS)
    # Transactions meet their predicted state only while every height takes one round.
    scenario = structs.replace(scenario, network=Network())
    has_byzantine = random.random() < tuning.DEEP_BYZANTINE_PROBABILITY
    if not has_byzantine:
        scenario = assign_clients(random, scenario, names, None)
        if node_count > len(names) and random.random() < tuning.LIGHT_CLIENT_PROBABILITY:
            scenario = _lighten_one_node_per_client(generator, scenario)
    scenario = structs.replace(scenario, genesis=protocol.generate_history_genesis(random, scenario))
    if has_byzantine:
        scenario = choose_byzantine(random, protocol, scenario, len(names))
        scenario = assign_clients(random, scenario, names, random.choice([None, *names]))
    scenario = add_deep_rules(generator, scenario, 1)
    for _ in range(random.choice((0, 2, 8)) if scenario.byzantine else 0):
        scenario = protocol.generate_forgery(random, scenario)
    if scenario.byzantine and random.random() < tuning.SCHEDULE_PROBABILITY:
        scenario = generator.add_schedule(scenario)
    return generator.add_faults(scenario, random.choice((0, 0, 0, 2, 8)))


def _repeat_rules(random: Random, scenario: Scenario, max_heights: int) -> Scenario:
    """Append a copy of some heights with their rules, which doubles whatever they count."""
    heights = sorted(rule.at.height for rule in scenario.rules if rule.at.height) or [scenario.heights]
    start, end = sorted(random.choices(heights, k=2)) if random.random() < 0.3 else (heights[0], heights[-1])
    end, offset = min(end, start + max_heights), scenario.heights - start
    copies = [
        structs.replace(rule, at=structs.replace(rule.at, height=rule.at.height + offset))
        for rule in scenario.rules
        if rule.at.height and start <= rule.at.height <= end
    ]
    return structs.replace(scenario, heights=end + offset + _TAIL_HEIGHTS, rules=(*scenario.rules, *copies))


def mutate_deep_scenario(generator: Generator, parent: Scenario, max_heights: int) -> Scenario:
    """Return `parent` with more heights, or with other faults. It keeps its seed, and so its timing."""
    random, draw = generator.random, generator.random.random()
    can_grow = parent.heights < 2 * max_heights and len(parent.rules) < tuning.MAX_DEEP_RULE_COUNT
    if can_grow and draw < 0.5:
        return _repeat_rules(random, parent, max_heights)
    if can_grow and draw < 0.8:
        heights = parent.heights + draw_size(
            random, tuning.MIN_DEEP_HEIGHTS, max(tuning.MIN_DEEP_HEIGHTS, parent.heights)
        )
        return add_deep_rules(generator, structs.replace(parent, heights=heights), parent.heights + 1)
    # A skew can decide every timestamp.
    kept = tuple(rule for rule in parent.rules if isinstance(rule, Submit | Skew))
    return _add_episodes(generator, structs.replace(parent, rules=kept), 1, random.randint(1, 4))


def generate_continuations(generator: Generator, parent: Scenario) -> list[Scenario]:
    """Return scenarios that equal `parent` up to its last height, and so can share a checkpoint there."""
    # The first nodes are already at the next height when the checkpoint is saved.
    first_height = parent.heights + 3
    heights = first_height + tuning.CONTINUATION_HEIGHTS
    # A run keeps only the disks that a rule can crash. This rule never fires.
    crash = Crash(at=Match(2 * heights, type="finalize"), nodes=tuple(range(len(parent.clients))))
    base = structs.replace(parent, heights=heights, rules=(*parent.rules, crash))
    return [add_deep_rules(generator, base, first_height) for _ in range(tuning.CONTINUATION_COUNT)]
