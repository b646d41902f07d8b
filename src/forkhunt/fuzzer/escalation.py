"""Turns a deviation that the quorum masked into a fork.

Builds differ on equal inputs far more often than they fork. So a deviation starts a burst of short
scenarios that keep its cluster, give its client nearly all the stake, and attack its height again.
"""

import hashlib
from collections.abc import Iterator
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients, choose_byzantine, generate_seed
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.behavior import Behavior, Deviation
from forkhunt.model.finding import Cause
from forkhunt.model.identity import encode_behavior
from forkhunt.model.scenario import Network, Scenario, Submit
from forkhunt.simulator.state import FEATURE_CAPACITY

# Enough scenarios to try most of a plug-in's schedules, for a fraction of a work unit.
_BURST_SIZE: Final = 32
# One in this many keeps all rules, in case the deviation needs one that no new schedule has.
_FULL_RULES_INTERVAL: Final = 8


class BurstTarget(NamedTuple):
    """In `scenario`, `suspect` was the minority that showed `behavior` at `height`, or did not."""

    scenario: Scenario
    height: int
    suspect: str
    behavior: Behavior

    def is_explained_by(self, cause: Cause) -> bool:
        """Test whether `cause` is this behavior of the suspect."""
        return self.suspect in cause.clients and self.behavior == cause.behavior

    def compute_feature(self, burst_index: int) -> int:
        """Return the corpus feature that records one burst for this suspect and behavior."""
        key = f"{self.suspect}\n{encode_behavior(self.behavior)}\n{burst_index}".encode()
        # The set bit keeps it apart from the simulator's features.
        return int.from_bytes(hashlib.sha256(key).digest()[:7], "little") | FEATURE_CAPACITY


def create_target(generator: Generator, scenario: Scenario, deviation: Deviation) -> BurstTarget:
    """Return the target of `deviation`. Between two equally large sides it draws one."""
    sides = generator.random.sample((deviation.clients, deviation.other_clients), 2)
    suspect = generator.random.choice(min(sides, key=len))
    return BurstTarget(scenario, min(max(deviation.height, 1), scenario.heights), suspect, deviation.behavior)


def generate_burst(generator: Generator, mutator: Mutator, target: BurstTarget) -> Iterator[Scenario]:
    """Yield the scenarios that escalate `target`. Each ends at the height that it attacks."""
    random, protocol, names = generator.random, generator.protocol, generator.names
    for index in range(_BURST_SIZE):
        scenario, height = target.scenario, target.height
        keeps_rules = index % _FULL_RULES_INTERVAL == 0
        if not keeps_rules:
            # Half keep the transactions. The others are cheaper, and enough if the ledger plays no part.
            rules = tuple(rule for rule in scenario.rules if index % 2 and isinstance(rule, Submit))
            height = height if rules else 1
            scenario = structs.replace(scenario, rules=rules, twins=(), network=Network())
            if not scenario.byzantine or not rules:
                scenario = choose_byzantine(random, protocol, scenario, len(names))
        scenario = structs.replace(scenario, heights=height, seed=generate_seed(random))
        if keeps_rules and index:
            scenario = mutator.mutate(scenario)
        scenario = assign_clients(random, scenario, names, target.suspect, 1.0)
        yield scenario if keeps_rules else protocol.replace_schedules(random, scenario)
