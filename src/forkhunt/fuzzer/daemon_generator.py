"""Generates series of scenarios for described daemons, each of which extends the previous one."""

from collections.abc import Collection
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.event_faults import EventFaultGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients, choose_byzantine, create_cluster
from forkhunt.fuzzer.operations import add_member_changes, add_rolling_restart
from forkhunt.fuzzer.outages import add_outage
from forkhunt.model.scenario import Scenario
from forkhunt.protocols.daemon.rounds import plan_rounds
from forkhunt.simulator.result import RunResult

# A run of one node costs a quarter of an ordinary one.
_SINGLE_NODE_PROBABILITY: Final = 0.3
_RESTARTED_QUORUM_PROBABILITY: Final = 0.3


class DaemonGenerator:
    """`event_names` are the events that the descriptions of all builds have."""

    def __init__(self, generator: Generator, event_names: Collection[str]) -> None:
        self._generator, self._random, self._protocol = generator, generator.random, generator.protocol
        self._has_rounds = {"round", "prevote", "precommit"} <= set(event_names)
        self._faults: EventFaultGenerator | None = None
        self._first_faults: EventFaultGenerator
        self._remaining_count = 0
        # Of the current series.
        self._has_workload = self._is_single_node = False

    @property
    def has_extensions(self) -> bool:
        """Whether the current series goes on."""
        return self._faults is not None and self._remaining_count > 0

    def end_series(self) -> None:
        """Make the next scenario the first of a new series."""
        self._remaining_count = 0

    def add_run(self, scenario: Scenario, result: RunResult) -> None:
        """Make `scenario` the one to extend, unless it stalled, failed or forked: so would its extensions."""
        if result.events and result.ending == "finished" and not (result.divergences or result.failures):
            faults = EventFaultGenerator(self._random, self._protocol, scenario, result)
            if self._faults is None:
                self._first_faults = faults
            self._faults = faults

    def generate_scenario(self) -> Scenario:
        """Return the next scenario of the current series, or the first of a new one."""
        random = self._random
        if self._faults is None or not self._remaining_count:
            self._faults = None
            return self._start_series()
        self._remaining_count -= 1
        requests = self._generator.requests
        if self._has_workload and (self._is_single_node or random.random() < tuning.EVEN_PROBABILITY):
            if random.random() < tuning.OCCASIONAL_PROBABILITY:
                return self._faults.add_requests(requests)
            if random.random() < tuning.EVEN_PROBABILITY:
                return self._first_faults.add_restart_cycles(requests)
            # Earlier faults make requests fail and runs longer, so half of these have none of them.
            faults = random.choice((self._faults, self._first_faults))
            if random.random() < (
                tuning.EVEN_PROBABILITY if self._is_single_node else tuning.OCCASIONAL_PROBABILITY
            ):
                return faults.add_power_loss_at_reply(requests)
            return faults.add_request_crash()
        if self._has_rounds and random.random() < tuning.EVEN_PROBABILITY:
            return self._faults.add_earlier_crash()
        # Planned rounds already change the quorum.
        if random.randrange(6) < (5 if self._has_rounds else 2):
            return self._faults.add_crash()
        if random.random() < 2 / 3:
            return self._faults.add_rotation(requests)
        return self._faults.add_quorum_change()

    def _start_series(self) -> Scenario:
        random, generator, protocol = self._random, self._generator, self._protocol
        requests = generator.requests
        # Requests shift the timing that planned rounds need, so those keep half of the series.
        workload_probability = tuning.EVEN_PROBABILITY if self._has_rounds else tuning.USUAL_PROBABILITY
        self._has_workload = requests.has_requests and random.random() < workload_probability
        self._is_single_node = (
            self._has_workload and requests.allows_single_node and random.random() < _SINGLE_NODE_PROBABILITY
        )
        if self._is_single_node:
            return self._start_single_node()
        # An upgrade replaces the plan, and starts a longer series.
        upgrade_probability = tuning.OCCASIONAL_PROBABILITY if self._has_rounds else tuning.EVEN_PROBABILITY
        has_upgrade = bool(generator.options.upgrades) and random.random() < upgrade_probability
        has_plan = self._has_rounds and not (has_upgrade or self._has_workload) and random.randrange(10) > 0
        self._remaining_count = random.choice((0, 0, 0, 1, 2)) if has_plan else random.randint(3, 7)
        node_count = min(generator.choose_node_count() for _ in range(2))
        # At the first heights, nodes are still connecting.
        height = random.choices((1, 2, 3, 4), (1, 2, 5, 4))[0]
        scenario = create_cluster(random, protocol, node_count, height if has_plan else height + 2)
        scenario = structs.replace(scenario, genesis=protocol.generate_genesis(random, scenario))
        if random.random() < tuning.USUAL_PROBABILITY:
            # A third of a small total rounds down, which changes whether a node waits for its peers.
            scenario = structs.replace(scenario, stakes=(random.choice((1, 10)),) * node_count)
        if has_plan and random.random() >= tuning.OCCASIONAL_PROBABILITY:
            scenario = choose_byzantine(random, protocol, scenario, len(generator.names))
        scenario = assign_clients(random, scenario, generator.names, random.choice(generator.names), 1.0)
        scenario = protocol.generate_transactions(random, generator.mix_releases(scenario))
        if has_plan:
            return plan_rounds(random, protocol, scenario)
        if self._has_workload:
            scenario = requests.add_workload(scenario)
        scenario = self._add_operations(scenario, height, has_upgrade=has_upgrade)
        if self._has_workload and random.random() < tuning.EVEN_PROBABILITY:
            return scenario
        restarts_quorum = random.random() < _RESTARTED_QUORUM_PROBABILITY
        return add_outage(random, protocol, scenario, height + 1, restarts_quorum=restarts_quorum)

    def _add_operations(self, scenario: Scenario, height: int, *, has_upgrade: bool) -> Scenario:
        """Add what an operator does from `height` on: often nothing, unless there is an upgrade to test."""
        random, generator = self._random, self._generator
        upgrade = random.choice(generator.options.upgrades) if has_upgrade else None
        if random.random() < (tuning.EVEN_PROBABILITY if upgrade else tuning.RARE_PROBABILITY):
            scenario = add_rolling_restart(generator, scenario, height, upgrade)
        elif upgrade:
            scenario = generator.add_upgrade(scenario, upgrade, height)
        if generator.has_membership and random.random() < tuning.OCCASIONAL_PROBABILITY:
            scenario = add_member_changes(random, scenario, height)
        return scenario

    def _start_single_node(self) -> Scenario:
        """A single node is its own quorum, so no other node's disk can make up for a late sync."""
        random, protocol = self._random, self._protocol
        self._remaining_count = random.randint(3, 7)
        scenario = create_cluster(random, protocol, 1, 3)
        scenario = structs.replace(scenario, clients=(random.choice(self._generator.names),), stakes=(1,))
        scenario = structs.replace(scenario, genesis=protocol.generate_genesis(random, scenario))
        return self._generator.requests.add_workload(scenario)
