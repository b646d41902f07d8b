"""The plug-in's entry point."""

from collections.abc import Iterator, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.model.errors import InputError
from forkhunt.model.protocol import HeaderLayout, StalledState
from forkhunt.model.scenario import Nodes, Scenario, add_rules
from forkhunt.model.violation import StepLog, Violation
from forkhunt.protocols.bft.forgery import BlockChoice
from forkhunt.protocols.bft.forgery_generation import replace_proposal
from forkhunt.protocols.bft.interface import ProposerChoice, shift_proposer_rounds
from forkhunt.protocols.bft.liveness import can_stay_stalled
from forkhunt.protocols.bft.monitor.monitor import ALL_RULES, MonitorOptions
from forkhunt.protocols.bft.plugin import BftProtocol
from forkhunt.protocols.nerova.attack.vote_codec import NerovaCodec
from forkhunt.protocols.nerova.describe import evidence
from forkhunt.protocols.nerova.describe.formatter import NerovaFormatter
from forkhunt.protocols.nerova.generate import stake_shifts, variables
from forkhunt.protocols.nerova.generate.genesis import generate_genesis, generate_history_genesis
from forkhunt.protocols.nerova.generate.histories import generate_history
from forkhunt.protocols.nerova.generate.mutation import mutate_payloads, renumber_payloads
from forkhunt.protocols.nerova.generate.transactions import generate_transactions
from forkhunt.protocols.nerova.inputs import genesis
from forkhunt.protocols.nerova.inputs.quantities import evaluate_quantity
from forkhunt.protocols.nerova.inputs.transaction_types import Transaction
from forkhunt.protocols.nerova.ledger import transactions
from forkhunt.protocols.nerova.ledger.prediction import predict_run
from forkhunt.protocols.nerova.ledger.validators import choose_proposer
from forkhunt.protocols.nerova.recovery_rule import find_ignored_snapshots
from forkhunt.protocols.nerova.scripts.role import NerovaScripting
from forkhunt.protocols.nerova.shrink.simplification import simplify_payloads
from forkhunt.protocols.nerova.wire import codec, schema
from forkhunt.protocols.nerova.wire.daemon import NerovaDaemon

# One seed in 3 meets a choice of the Byzantine nodes, so more choices make the seed search slow.
_MAX_STEERED_COUNT: Final = 9


class Nerova(BftProtocol, NerovaScripting):
    """The stand-in protocol of spec/protocol.md."""

    name = "nerova"
    version = 1
    message_types = evidence.MESSAGE_TYPES
    header_layout = HeaderLayout(0, 1, 9, 14, (codec.PREVOTE, codec.PRECOMMIT))
    monitor_options = MonitorOptions(ALL_RULES, has_changing_weights=True)
    genesis_type = genesis.NerovaGenesis
    transaction_type = Transaction
    message_layouts = schema.MESSAGE_LAYOUTS
    block_layout = schema.BLOCK_LAYOUT
    daemon = NerovaDaemon()
    has_comparable_outputs = True
    has_variables = True
    round_timers = range(3)
    start_timer = 3

    get_initial_weights = staticmethod(genesis.get_initial_weights)
    describe_value_difference = staticmethod(evidence.describe_value_difference)
    describe_message = staticmethod(evidence.describe_message)
    generate_genesis = staticmethod(generate_genesis)
    generate_history_genesis = staticmethod(generate_history_genesis)
    generate_short_workload = staticmethod(variables.generate_short_workload)
    list_variables = staticmethod(variables.list_variables)
    renumber_payloads = staticmethod(renumber_payloads)

    def encode_genesis(self, scenario: Scenario) -> bytes:
        return genesis.encode_genesis(scenario)

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        return transactions.encode_transactions(scenario)

    def is_stall_allowed(self, scenario: Scenario, state: StalledState) -> bool:
        return can_stay_stalled(scenario, state, schema.MAX_ROUND)

    def create_codec(self, scenario: Scenario) -> NerovaCodec:
        return NerovaCodec(scenario)

    def get_proposer(self, scenario: Scenario, weights: Sequence[int], height: int, round_number: int) -> int:
        seed = genesis.resolve_genesis(genesis.get_genesis(scenario), scenario.stakes).proposer_seed
        return choose_proposer(seed, weights, height, round_number)

    def predict_weights(self, scenario: Scenario, height: int) -> Sequence[int]:
        blocks = predict_run(scenario).blocks[: max(0, height - 1)]
        return blocks[-1].powers if blocks else genesis.get_initial_weights(scenario)

    def steer_proposers(
        self, scenario: Scenario, weights: Sequence[int], choices: Sequence[ProposerChoice]
    ) -> Scenario:
        options = genesis.get_genesis(scenario)
        seed = genesis.resolve_genesis(options, scenario.stakes).proposer_seed
        if choices := choices[: max(0, _MAX_STEERED_COUNT - len(options.proposers))]:
            seed = genesis.find_proposer_seed(seed, tuple(weights), (*options.proposers, *choices))
        # Earlier choices refer to the initial weights, so they can move the seed once more.
        seed = genesis.resolve_genesis(
            structs.replace(options, proposer_seed=seed), scenario.stakes
        ).proposer_seed
        return structs.replace(scenario, genesis=structs.replace(options, proposer_seed=seed))

    def add_stake_shift(self, random: Random, scenario: Scenario, height: int) -> Scenario:
        return stake_shifts.add_stake_shift(random, scenario, height)

    def find_violations(self, scenario: Scenario, log: StepLog) -> Sequence[Violation]:
        violations = (*super().find_violations(scenario, log), *find_ignored_snapshots(scenario, log))
        return sorted(violations, key=lambda violation: violation.step_index)

    def describe_state(self, code: int) -> str:
        return "while locked" if code // 4 % 3 else ""

    def create_formatter(self, scenario: Scenario) -> NerovaFormatter:
        return NerovaFormatter(self, scenario)

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        scenario = add_rules(scenario, generate_transactions(random, scenario))
        return self._carry_forged_transactions(stake_shifts.add_stake_shift_at_random(random, scenario))

    def generate_history(self, random: Random, scenario: Scenario, first_height: int) -> Scenario:
        rules = generate_history(random, scenario, first_height)
        return self._carry_forged_transactions(add_rules(scenario, rules))

    def replace_schedules(self, random: Random, scenario: Scenario) -> Scenario:
        cleared = structs.replace(genesis.get_genesis(scenario), proposers=())
        return super().replace_schedules(random, structs.replace(scenario, genesis=cleared))

    def choose_leader(self, scenario: Scenario, height: int, round_number: int, nodes: Nodes) -> Scenario:
        options = genesis.get_genesis(scenario)
        proposers = (*options.proposers, ProposerChoice(height, round_number, nodes))
        return structs.replace(scenario, genesis=structs.replace(options, proposers=proposers))

    def mutate_workload(self, random: Random, scenario: Scenario) -> Scenario:
        return self._carry_forged_transactions(mutate_payloads(random, scenario))

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        yield from simplify_payloads(scenario)
        yield from super().simplify_payloads(scenario)

    def parse_number(self, text: str) -> int | None:
        try:
            return evaluate_quantity(text, "quantity")
        except InputError:
            return None

    def shift_payloads(self, scenario: Scenario, height_offset: int) -> Scenario:
        if scenario.genesis is None:
            return scenario
        proposers = tuple(
            structs.replace(choice, height=choice.height + height_offset)
            for choice in scenario.genesis.proposers
            if choice.height + height_offset >= 1
        )
        return structs.replace(scenario, genesis=structs.replace(scenario.genesis, proposers=proposers))

    def shift_rounds(self, scenario: Scenario, round_offset: int) -> Scenario:
        if scenario.genesis is None:
            return scenario
        proposers = shift_proposer_rounds(scenario.genesis.proposers, round_offset)
        return structs.replace(scenario, genesis=structs.replace(scenario.genesis, proposers=proposers))

    def _carry_forged_transactions(self, scenario: Scenario) -> Scenario:
        """Add a Byzantine proposal at each height that has forged transactions and no chosen proposer."""
        if not scenario.byzantine:
            return scenario
        planned = {choice.height for choice in genesis.get_genesis(scenario).proposers}
        for height in transactions.get_forged_heights(scenario):
            if height not in planned:
                scenario = replace_proposal(self, scenario, height, BlockChoice(variant=1))
        return scenario
