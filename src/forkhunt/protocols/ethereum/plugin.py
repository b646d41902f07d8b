"""The plug-in's entry point. It gives clients/recipes/ethereum.toml its keys, genesis and faults."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate, pairwise
from random import Random
from typing import Annotated, Final

from msgspec import Meta, structs

from forkhunt.model.messages import Fields
from forkhunt.model.scenario import MAX_HEIGHTS, MAX_NODES, Count, Scenario, Submit, add_rules
from forkhunt.model.violation import BLOCK_VALIDITY, FORK_CHOICE, StepLog, Violation
from forkhunt.protocols.daemon.plugin import DaemonGenesis, DescribedBftProtocol
from forkhunt.protocols.ethereum.fork_choice import list_fork_choice_violations
from forkhunt.protocols.ethereum.gossip import GossipCodec, sign_message
from forkhunt.protocols.ethereum.identities import create_identity
from forkhunt.protocols.ethereum.operations import (
    RESERVE_STAKE,
    TRANSACTIONS,
    generate_operations,
    validate_operation,
)
from forkhunt.protocols.ethereum.slots import (
    EPOCH_DURATION_MS,
    FAST_NETWORK,
    generate_slot_fault,
    limit_crashed_stake,
    move_rules_to_slots,
    waits_for_height,
)
from forkhunt.protocols.ethereum.validity import judge_run, list_validity_violations

# Each node has a validator.
MIN_VALIDATOR_COUNT: Final = MAX_NODES
MAX_VALIDATOR_COUNT: Final = 1200
# Every validator signs in each epoch, so most scenarios have few.
_VALIDATOR_LIMIT_WEIGHTS: Final = {MIN_VALIDATOR_COUNT: 16, 256: 3, MAX_VALIDATOR_COUNT: 1}
# Lodestar cannot propose before Electra, so most scenarios start there.
_ELECTRA_EPOCHS: Final = (0, 0, 0, 0, 1, 2)
# No node finalizes an earlier epoch by itself.
_FIRST_FINALIZED_EPOCH: Final = 2


class EthereumGenesis(DaemonGenesis):
    """`randao_seed` determines the proposers and committees. Before `electra_epoch`, the fork is Deneb."""

    validator_count: Annotated[int, Meta(ge=MIN_VALIDATOR_COUNT, le=MAX_VALIDATOR_COUNT)] = (
        MIN_VALIDATOR_COUNT
    )
    randao_seed: Count = 0
    electra_epoch: Annotated[int, Meta(ge=0, le=MAX_HEIGHTS)] = 0


class Ethereum(DescribedBftProtocol):
    """A height is an epoch, its value the finalized checkpoint, and a node's weight its validator count."""

    name = "ethereum"
    genesis_type = EthereumGenesis
    transaction_type = str
    # An exit is then complete, and the sync committee has changed.
    max_long_heights = 8
    # Eight minutes on the clients' clocks.
    recovery_timeout_ms = 20 * EPOCH_DURATION_MS
    message_codecs = {"ssz_snappy": GossipCodec}
    signing_keys = ("first_validator", "last_validator")
    rule_descriptions = DescribedBftProtocol.rule_descriptions | {
        BLOCK_VALIDITY: "A node accepts a block exactly if the state transition of the specification does.",
        FORK_CHOICE: "The checkpoints, weights and head of a node follow from the blocks and votes.",
    }

    def get_fault_limit(self, total_weight: int) -> int:
        """The reserve validators never vote, and the honest nodes need two thirds of all stake."""
        return (total_weight - 2 * RESERVE_STAKE) // 3

    def judge_blocks(self, log: StepLog, rejections: Sequence[Violation]) -> Sequence[Violation]:
        if (run := judge_run(log)) is None:
            return rejections
        violations = *list_validity_violations(log, run, rejections), *list_fork_choice_violations(log, run)
        return sorted(violations, key=lambda violation: violation.step_index)

    def sign_message(
        self, channel: str, original: Fields, edited: Fields, signing: Mapping[str, str]
    ) -> Fields:
        own_validators = range(int(signing["first_validator"]), int(signing["last_validator"]) + 1)
        return sign_message(channel, original, edited, own_validators)

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        for rule in scenario.rules:
            if isinstance(rule, Submit):
                validate_operation(rule.transaction)
        return super().encode_transactions(scenario)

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
        shared = {
            "total_stake": str(genesis.validator_count),
            "randao_seed": str(genesis.randao_seed),
            "electra_epoch": str(genesis.electra_epoch),
        }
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
            electra_epoch=random.choice(_ELECTRA_EPOCHS),
        )

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        return add_rules(scenario, generate_operations(random, scenario))

    def generate_schedule(self, random: Random, scenario: Scenario) -> Scenario:
        return add_rules(
            scenario, [generate_slot_fault(random, scenario) for _ in range(random.randint(1, 2))]
        )

    def adapt_scenario(self, random: Random, scenario: Scenario) -> Scenario:
        # Such a scenario is new. One that extends an earlier run must keep that run's faults.
        if any(map(waits_for_height, scenario.rules)):
            scenario = add_rules(scenario, [generate_slot_fault(random, scenario)])
            scenario = structs.replace(scenario, network=random.choice((scenario.network, FAST_NETWORK)))
        heights = max(scenario.heights, _FIRST_FINALIZED_EPOCH)
        # The general generators also submit transactions of a key-value store.
        rules = tuple(
            rule
            for rule in scenario.rules
            if not isinstance(rule, Submit) or rule.transaction in TRANSACTIONS
        )
        scenario = move_rules_to_slots(random, structs.replace(scenario, heights=heights, rules=rules))
        weights = self.get_initial_weights(scenario)
        return limit_crashed_stake(scenario, weights, self.get_quorum(sum(weights)))

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        genesis = scenario.genesis or EthereumGenesis()
        if genesis.validator_count > MIN_VALIDATOR_COUNT:
            yield structs.replace(
                scenario, genesis=structs.replace(genesis, validator_count=MIN_VALIDATOR_COUNT)
            )
        if genesis.electra_epoch:
            yield structs.replace(scenario, genesis=structs.replace(genesis, electra_epoch=0))
        yield from super().simplify_payloads(scenario)
