"""The plug-in's entry point. It gives clients/recipes/ethereum.toml its keys, genesis and faults."""

from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from random import Random
from typing import Annotated, Final

from msgspec import Meta, structs

from forkhunt.model.scenario import MAX_NODES, Count, Scenario, Submit, add_rules
from forkhunt.protocols.daemon.plugin import DaemonGenesis, DescribedBftProtocol
from forkhunt.protocols.ethereum.identities import create_identity
from forkhunt.protocols.ethereum.slots import generate_slot_fault, move_rules_to_slots, waits_for_height

# Each node has a validator.
MIN_VALIDATOR_COUNT: Final = MAX_NODES
MAX_VALIDATOR_COUNT: Final = 1200
# Every validator signs in each epoch, so most scenarios have few.
_VALIDATOR_LIMIT_WEIGHTS: Final = {MIN_VALIDATOR_COUNT: 6, 256: 3, MAX_VALIDATOR_COUNT: 1}
# No node finalizes an earlier epoch by itself.
_FIRST_FINALIZED_EPOCH: Final = 2


class EthereumGenesis(DaemonGenesis):
    """`randao_seed` determines the proposers and committees."""

    validator_count: Annotated[int, Meta(ge=MIN_VALIDATOR_COUNT, le=MAX_VALIDATOR_COUNT)] = (
        MIN_VALIDATOR_COUNT
    )
    randao_seed: Count = 0


class Ethereum(DescribedBftProtocol):
    """A height is an epoch, its value the finalized checkpoint, and a node's weight its validator count."""

    name = "ethereum"
    genesis_type = EthereumGenesis

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        """Give each node one validator, and divide the others in proportion to `scenario.stakes`."""
        shared_count = (scenario.genesis or EthereumGenesis()).validator_count - len(scenario.stakes)
        total_stake = sum(scenario.stakes)
        bounds = [shared_count * stake // total_stake for stake in accumulate(scenario.stakes, initial=0)]
        return [1 + end - start for start, end in pairwise(bounds)]

    def create_variables(self, index: int) -> dict[str, str]:
        return super().create_variables(index) | create_identity(index)

    def list_node_variables(self, scenario: Scenario) -> list[dict[str, str]]:
        genesis = scenario.genesis or EthereumGenesis()
        shared = {"total_stake": str(genesis.validator_count), "randao_seed": str(genesis.randao_seed)}
        bounds = pairwise(accumulate(self.get_initial_weights(scenario), initial=0))
        return [
            variables | shared | {"first_validator": str(start), "last_validator": str(end - 1)}
            for variables, (start, end) in zip(super().list_node_variables(scenario), bounds, strict=True)
        ]

    def generate_genesis(self, random: Random, scenario: Scenario) -> EthereumGenesis:
        [limit] = random.choices(list(_VALIDATOR_LIMIT_WEIGHTS), list(_VALIDATOR_LIMIT_WEIGHTS.values()))
        variant = super().generate_genesis(random, scenario).variant
        return EthereumGenesis(
            variant,
            validator_count=random.randint(MIN_VALIDATOR_COUNT, limit),
            randao_seed=random.getrandbits(16),
        )

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        return scenario

    def generate_schedule(self, random: Random, scenario: Scenario) -> Scenario:
        return add_rules(
            scenario, [generate_slot_fault(random, scenario) for _ in range(random.randint(1, 2))]
        )

    def adapt_scenario(self, random: Random, scenario: Scenario) -> Scenario:
        # Such a scenario is new. One that extends an earlier run must keep that run's faults.
        if any(waits_for_height(rule) and not isinstance(rule, Submit) for rule in scenario.rules):
            scenario = add_rules(scenario, [generate_slot_fault(random, scenario)])
        heights = max(scenario.heights, _FIRST_FINALIZED_EPOCH)
        return move_rules_to_slots(random, structs.replace(scenario, heights=heights))

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        genesis = scenario.genesis or EthereumGenesis()
        if genesis.validator_count > MIN_VALIDATOR_COUNT:
            yield structs.replace(
                scenario, genesis=structs.replace(genesis, validator_count=MIN_VALIDATOR_COUNT)
            )
        yield from super().simplify_payloads(scenario)
