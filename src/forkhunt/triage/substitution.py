"""Attributes forks by substituting clients, for protocols whose outputs shadows cannot compare."""

from collections.abc import Collection

from msgspec import structs

from forkhunt.model.scenario import Crash, Scenario
from forkhunt.model.upgrades import remove_added_upgrades
from forkhunt.simulator.releases import list_comparable_groups
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.budgets import take_within_work


def list_scenario_clients(scenario: Scenario) -> set[str]:
    """Return the clients that the nodes of `scenario` start or restart with."""
    return {
        *scenario.clients,
        *(rule.client for rule in scenario.rules if isinstance(rule, Crash) and rule.client),
    }


def replace_client(scenario: Scenario, nodes: Collection[int], client: str) -> Scenario:
    """Return `scenario` with `nodes` running `client`, after their restarts too."""
    rules = tuple(
        structs.replace(rule, client=None)
        if isinstance(rule, Crash) and set(rule.nodes) <= set(nodes)
        else rule
        for rule in scenario.rules
    )
    clients = tuple(client if node in nodes else name for node, name in enumerate(scenario.clients))
    return remove_added_upgrades(structs.replace(scenario, clients=clients, rules=rules), scenario)


def substitute_client(scenario: Scenario, old: str, new: str) -> Scenario:
    """Return `scenario` with the client `new` wherever it has `old`."""
    rules = tuple(
        structs.replace(rule, client=new) if isinstance(rule, Crash) and rule.client == old else rule
        for rule in scenario.rules
    )
    clients = tuple(new if name == old else name for name in scenario.clients)
    return remove_added_upgrades(structs.replace(scenario, clients=clients, rules=rules), scenario)


def create_uniform_scenario(scenario: Scenario, client: str) -> Scenario:
    """Return `scenario` with every node running `client`."""
    return replace_client(scenario, range(len(scenario.clients)), client)


def is_diverging_alone(simulator: Simulator, scenario: Scenario, client: str, seed_count: int) -> bool:
    """Test whether `scenario` diverges with `client` on every node, with one of `seed_count` seeds."""
    uniform = create_uniform_scenario(scenario, client)
    variants = (structs.replace(uniform, seed=scenario.seed ^ offset) for offset in range(seed_count))
    return any(
        simulator.run(variant).divergences
        for variant in take_within_work(variants, tuning.MIN_MINIMIZATION_WORK)
    )


def find_forking_clients(simulator: Simulator, scenario: Scenario) -> tuple[str, ...]:
    """Return the clients that fork in `scenario` when every node runs them."""
    names = simulator.client_names
    return tuple(
        name
        for name in names
        if is_diverging_alone(simulator, scenario, name, tuning.SUBSTITUTION_SEED_COUNT)
    )


def has_exact_shadows(simulator: Simulator) -> bool:
    """Test whether a shadow deviates only because of a bug. One with its own timers also does without."""
    runtimes = simulator.runtimes.values()
    return bool(list_comparable_groups(simulator)) and all(item.has_protocol_timers for item in runtimes)


def is_faulty_client(simulator: Simulator, scenario: Scenario, client: str) -> bool:
    """Test whether `client`, which deviated, also forks alone in `scenario`. Exact shadows need no test."""
    return has_exact_shadows(simulator) or is_diverging_alone(
        simulator, scenario, client, tuning.SUBSTITUTION_SEED_COUNT
    )
