"""Generates whole scenarios by swarm testing: each enables only some kinds of input."""

from collections.abc import Mapping, Sequence
from random import Random
from types import MappingProxyType
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.faults import FaultGenerator, add_twins
from forkhunt.fuzzer.header import assign_clients, choose_byzantine, create_cluster
from forkhunt.fuzzer.request_generator import RequestGenerator
from forkhunt.model.description import Description
from forkhunt.model.groups import shuffle_nodes
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Crash, Match, Scenario, add_rules
from forkhunt.model.upgrades import Upgrade, restrict_upgrades
from forkhunt.model.work import SearchOptions

_UPGRADE_HEIGHT: Final = 3


class Generator:
    """Draws scenarios for one campaign. `names` are its clients, and `releases` their other builds."""

    def __init__(
        self,
        random: Random,
        protocol: Protocol,
        names: Sequence[str],
        options: SearchOptions,
        releases: Mapping[str, Sequence[str]] = MappingProxyType({}),
        descriptions: Sequence[Description] = (),
    ) -> None:
        self.random, self.protocol, self.names, self.options = random, protocol, names, options
        self._releases = releases
        # This many consecutive scenarios of one size share their nodes, and so the start-up of those.
        self.cluster_use_count = 1
        self._shared_headers: dict[int, list[Scenario]] = {}
        self.requests = RequestGenerator(random, descriptions)
        has_tables = bool(descriptions) and all(description.membership for description in descriptions)
        self.has_membership = has_tables and protocol.has_member_changes

    def choose_node_count(self) -> int:
        """Draw from the campaign's distribution, with room for every build."""
        return max(
            len(self.names), self.random.choices(self.options.node_counts, self.options.node_count_weights)[0]
        )

    def create_fault_generator(self, scenario: Scenario) -> FaultGenerator:
        """Return a source of single rules for `scenario`."""
        return FaultGenerator(self.random, self.protocol, scenario, self.options.upgrades)

    def generate_header(self, node_count: int, *, has_byzantine: bool, suspect: str | None) -> Scenario:
        """Return a scenario without rules."""
        random, protocol, heights = self.random, self.protocol, self.options.heights
        # Unlike a deep scenario, such a long run has all the faults and forgeries of a short one.
        if node_count <= min(self.options.node_counts) and random.random() < tuning.RARE_PROBABILITY:
            heights = min(heights << random.randint(1, 5), max(heights, protocol.max_long_heights))
        scenario = create_cluster(random, protocol, node_count, heights)
        scenario = structs.replace(scenario, genesis=protocol.generate_genesis(random, scenario))
        if has_byzantine:
            scenario = choose_byzantine(random, protocol, scenario, len(self.names))
        return self.mix_releases(assign_clients(random, scenario, self.names, suspect))

    def list_releases(self, name: str) -> Sequence[str]:
        """Return all builds of the client that has the build `name`."""
        clients = ((main, *self._releases.get(main, ())) for main in self.names)
        return next(builds for builds in clients if name in builds)

    def mix_releases(self, scenario: Scenario) -> Scenario:
        """Sometimes give nodes other releases of their clients."""
        if not any(self._releases.values()) or self.random.random() >= tuning.OCCASIONAL_PROBABILITY:
            return scenario
        clients = tuple(
            self.random.choice((name, *self._releases.get(name, ()))) for name in scenario.clients
        )
        return structs.replace(scenario, clients=clients)

    def generate_upgrade(self, upgrade: Upgrade) -> Scenario:
        """Return a short scenario of the smallest size, whose only fault is `upgrade`."""
        random, protocol = self.random, self.protocol
        node_count = max(len(self.names), min(self.options.node_counts))
        scenario = create_cluster(random, protocol, node_count, _UPGRADE_HEIGHT + 2)
        scenario = structs.replace(scenario, genesis=protocol.generate_genesis(random, scenario))
        scenario = protocol.generate_transactions(random, assign_clients(random, scenario, self.names, None))
        return self.add_upgrade(scenario, upgrade, _UPGRADE_HEIGHT)

    def add_upgrade(self, scenario: Scenario, upgrade: Upgrade, height: int) -> Scenario:
        """Restart a node from the source of `upgrade` into its target, after it has stored `height`."""
        (old, new), clients = upgrade, list(scenario.clients)
        releases = self.list_releases(old)
        nodes = [
            node for node in shuffle_nodes(self.random, range(len(clients))) if clients[node] in releases
        ]
        node = min(nodes, key=lambda node: clients[node] != old)
        clients[node] = old
        crash = Crash(at=Match(height, type="finalize"), nodes=(node,), down_ms=1, client=new)
        return add_rules(structs.replace(scenario, clients=tuple(clients)), [crash])

    def add_faults(self, scenario: Scenario, count: int) -> Scenario:
        """Add `count` faults of a few kinds."""
        faults = self.create_fault_generator(scenario)
        kinds = self.random.sample(faults.kinds, self.random.randint(1, 4))
        rules = [self.random.choice(kinds)() for _ in range(count)]
        return restrict_upgrades(add_rules(scenario, rules), self.options.upgrades)

    def add_schedule(self, scenario: Scenario) -> Scenario:
        """Add the plug-in's coordinated faults, or general ones where it has none."""
        scheduled = self.protocol.generate_schedule(self.random, scenario)
        # A plug-in's schedules reflect what its author expected, so a few are replaced by general ones.
        if scheduled is not scenario and self.random.random() >= tuning.RARE_PROBABILITY:
            return scheduled
        rules = self.create_fault_generator(scenario).generate_interruption()
        return add_rules(scenario, rules)

    def _take_header(self, node_count: int) -> Scenario:
        random, headers = self.random, self._shared_headers.setdefault(node_count, [])
        if not headers:
            # A voting bug forks only if its client has most of the stake, and other bugs need an even mix.
            suspect = random.choice(self.names) if random.random() < tuning.EVEN_PROBABILITY else None
            has_byzantine = random.random() < tuning.USUAL_PROBABILITY
            header = self.generate_header(node_count, has_byzantine=has_byzantine, suspect=suspect)
            headers += [header] * self.cluster_use_count
        return headers.pop()

    def generate_scenario(self, node_count: int) -> Scenario:
        """Return a new scenario."""
        random, protocol, scenario = self.random, self.protocol, self._take_header(node_count)
        # A long run always has transactions, since empty blocks hardly change the state.
        if random.random() < tuning.USUAL_PROBABILITY or scenario.heights > self.options.heights:
            scenario = protocol.generate_transactions(random, scenario)
        if self.requests.has_requests and random.random() < tuning.USUAL_PROBABILITY:
            scenario = self.requests.add_workload(scenario)
        has_schedules = random.random() < tuning.EVEN_PROBABILITY
        # Unrelated forgeries often derail a schedule.
        if scenario.byzantine and random.random() < (
            tuning.OCCASIONAL_PROBABILITY if has_schedules else tuning.USUAL_PROBABILITY
        ):
            for _ in range(random.randint(1, 4)):
                scenario = protocol.generate_forgery(random, scenario)
        for _ in range(random.randint(1, 2) if has_schedules else 0):
            scenario = self.add_schedule(scenario)
        if scenario.byzantine and not has_schedules and random.random() < tuning.OCCASIONAL_PROBABILITY:
            scenario = add_twins(random, protocol, scenario)
        if not has_schedules and random.random() < tuning.EVEN_PROBABILITY:
            restarts = self.create_fault_generator(scenario).generate_restarts()
            scenario = add_rules(scenario, restarts)
        return self.add_faults(scenario, random.randint(0, 2) if has_schedules else random.randint(1, 8))
