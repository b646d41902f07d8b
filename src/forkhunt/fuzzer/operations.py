"""Generates what operators do to described daemons: graceful stops, rolling upgrades and member changes."""

from collections.abc import Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.groups import shuffle_nodes
from forkhunt.model.membership import has_valid_changes
from forkhunt.model.scenario import Crash, Join, Leave, Match, Scenario, add_rules
from forkhunt.model.upgrades import Upgrade

# The first two end within a shutdown, and the others after it.
_GRACE_TIMES_MS: Final = (2, 30, 300, 300, 1000)
_CHANGES: Final[Sequence[tuple[type[Join | Leave], ...]]] = (
    *((Join,), (Join,), (Leave,)),
    *((Join, Leave), (Leave, Join), (Join, Join), (Leave, Leave)),
)
# A change takes a few requests and elections, and the run must go on after it.
_CHANGE_HEIGHTS: Final = 4


def make_graceful(random: Random, crash: Crash) -> Crash:
    """Return `crash` as a stop by SIGTERM. In half of the cases, the machine then keeps running."""
    crash = structs.replace(crash, grace_ms=random.choice(_GRACE_TIMES_MS))
    is_process_stop = random.random() < tuning.EVEN_PROBABILITY
    return structs.replace(crash, disk="cache", torn_writes=()) if is_process_stop else crash


def add_rolling_restart(
    generator: Generator, scenario: Scenario, height: int, upgrade: Upgrade | None
) -> Scenario:
    """Stop and restart one node after another, from `height` on. With `upgrade`, only that client's nodes."""
    random, clients = generator.random, list(scenario.clients)
    nodes = shuffle_nodes(random, range(len(clients)))
    if upgrade is not None:
        releases = generator.list_releases(upgrade[0])
        # If the target is a client of its own, one node keeps it, so that every client starts on some node.
        other_nodes = [node for node in nodes if clients[node] == upgrade[1] not in releases]
        nodes = [node for node in nodes if clients[node] in releases or node in other_nodes[1:]]
        for node in nodes:
            clients[node] = upgrade[0]
    # A step of one height restarts a node before the previous one has caught up.
    step, client = random.choice((1, 1, 2)), upgrade and upgrade[1]
    crashes = [
        make_graceful(
            random,
            Crash(at=Match(height + step * index, type="finalize"), nodes=(node,), down_ms=1, client=client),
        )
        for index, node in enumerate(nodes[: tuning.MAX_ROLLING_NODE_COUNT])
    ]
    heights = max(scenario.heights, height + step * len(crashes) + 1)
    return add_rules(structs.replace(scenario, clients=tuple(clients), heights=heights), crashes)


def add_member_changes(random: Random, scenario: Scenario, height: int) -> Scenario:
    """Let up to two nodes join or leave, from `height` on, as far as the size of the cluster allows."""
    for change, node in zip(
        random.choice(_CHANGES), shuffle_nodes(random, range(len(scenario.clients))), strict=False
    ):
        changed = add_rules(scenario, [change(at=Match(height, type="finalize"), nodes=(node,))])
        if has_valid_changes(changed):
            scenario = structs.replace(changed, heights=max(changed.heights, height + _CHANGE_HEIGHTS + 1))
        height += random.choice((0, 1, _CHANGE_HEIGHTS))
    return scenario
