"""The plug-in's entry point."""

from collections.abc import Iterator, Sequence
from random import Random

from msgspec import structs

from forkhunt.model.protocol import Adversary, HeaderLayout, History, Message, PayloadFeatures, Protocol
from forkhunt.model.scenario import Forge, Match, Nodes, Rule, Scenario, replace_rule
from forkhunt.protocols.nerova.attack import forgeries, schedule
from forkhunt.protocols.nerova.attack.adversary import Coalition, has_forged_signature
from forkhunt.protocols.nerova.describe import evidence
from forkhunt.protocols.nerova.describe.features import describe_payloads
from forkhunt.protocols.nerova.describe.formatter import NerovaFormatter
from forkhunt.protocols.nerova.generate import stake_shifts
from forkhunt.protocols.nerova.generate.genesis import generate_genesis
from forkhunt.protocols.nerova.generate.mutation import mutate_payloads, renumber_payloads
from forkhunt.protocols.nerova.generate.transactions import generate_transactions
from forkhunt.protocols.nerova.inputs import genesis
from forkhunt.protocols.nerova.inputs.forgery import BlockChoice, Forgery
from forkhunt.protocols.nerova.ledger import transactions
from forkhunt.protocols.nerova.shrink.simplification import simplify_payloads
from forkhunt.protocols.nerova.wire import codec
from forkhunt.protocols.nerova.wire.daemon import NerovaDaemon


def _list_forge_rules(scenario: Scenario) -> list[tuple[int, Forge]]:
    return [(index, rule) for index, rule in enumerate(scenario.rules) if isinstance(rule, Forge)]


class Nerova(Protocol):
    """The stand-in protocol of spec/protocol.md."""

    name = "nerova"
    version = 1
    message_types = evidence.MESSAGE_TYPES
    header_layout = HeaderLayout(0, 1, 9, 14, (codec.PREVOTE, codec.PRECOMMIT))
    round_steps = ("proposal", "prevote", "precommit")
    genesis_type = genesis.Genesis
    transaction_type = transactions.Transaction
    forgery_type = Forgery
    daemon = NerovaDaemon()
    has_comparable_outputs = True

    def get_fault_limit(self, total_weight: int) -> int:
        return (total_weight - 1) // 3

    def get_quorum(self, total_weight: int) -> int:
        return 2 * total_weight // 3 + 1

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        return genesis.get_initial_weights(scenario)

    def encode_genesis(self, scenario: Scenario) -> bytes:
        return genesis.encode_genesis(scenario)

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        return transactions.encode_transactions(scenario)

    def create_adversary(self, scenario: Scenario, history: History) -> Adversary:
        return Coalition(scenario, history).forge_messages

    def has_forged_signature(self, scenario: Scenario, history: History, data: bytes) -> bool:
        return has_forged_signature(scenario, history, data)

    def describe_equivocation(self, first: Message, second: Message) -> str | None:
        if {len(first.data), len(second.data)} != {codec.VOTE_SIZE}:
            return None
        votes = [codec.decode_vote(message.data) for message in (first, second)]
        if votes[0].signer != votes[1].signer:
            return None
        values = " and ".join("nil" if vote.block_id == codec.NIL else vote.block_id.hex() for vote in votes)
        return f"{'prevote' if first.type == codec.PREVOTE else 'precommit'} for {values}"

    def describe_value_difference(self, expected: tuple[bytes, bytes], actual: tuple[bytes, bytes]) -> str:
        return evidence.describe_value_difference(expected, actual)

    def describe_message(self, data: bytes) -> str:
        return evidence.describe_message(data)

    def describe_state(self, code: int) -> str:
        return "while locked" if code // 4 % 3 else ""

    def create_formatter(self, scenario: Scenario) -> NerovaFormatter:
        return NerovaFormatter(self, scenario)

    def generate_genesis(self, random: Random, scenario: Scenario) -> genesis.Genesis:
        return generate_genesis(random, scenario)

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        rules = generate_transactions(random, scenario)
        scenario = structs.replace(scenario, rules=(*scenario.rules, *rules))
        return self._carry_forged_transactions(stake_shifts.add_stake_shift_at_random(random, scenario))

    def generate_forgery(self, random: Random, scenario: Scenario) -> Scenario:
        return forgeries.generate_forgery(random, scenario)

    def generate_schedule(self, random: Random, scenario: Scenario) -> Scenario:
        return schedule.generate_schedule(random, scenario) if scenario.byzantine else scenario

    def replace_schedules(self, random: Random, scenario: Scenario) -> Scenario:
        cleared = structs.replace(genesis.get_genesis(scenario), proposers=())
        scenario = structs.replace(scenario, genesis=cleared)
        return schedule.plan_heights(random, scenario, [scenario.heights]) if scenario.byzantine else scenario

    def choose_leader(self, scenario: Scenario, height: int, round_number: int, nodes: Nodes) -> Scenario:
        return forgeries.add_rules(scenario, [], [genesis.ProposerChoice(height, round_number, nodes)])

    def generate_small_mutation(self, random: Random, at: Match, receivers: Nodes) -> list[Rule]:
        return [Forge(at=at, receivers=receivers, forgery=forgeries.generate_small_mutation(random, at))]

    def mutate_payloads(self, random: Random, scenario: Scenario) -> Scenario:
        forge_rules = _list_forge_rules(scenario)
        if random.random() * len(scenario.rules) < len(forge_rules):
            index, rule = random.choice(forge_rules)
            forgery = forgeries.mutate_forgery(random, rule.forgery)
            return replace_rule(scenario, index, structs.replace(rule, forgery=forgery))
        return self._carry_forged_transactions(mutate_payloads(random, scenario))

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        yield from simplify_payloads(scenario)
        yield from forgeries.simplify_forgeries(scenario)

    def describe_payloads(self, scenario: Scenario) -> PayloadFeatures:
        features = describe_payloads(scenario)
        forged = {
            index: forgeries.describe_forgery(rule.forgery) for index, rule in _list_forge_rules(scenario)
        }
        return features._replace(by_rule=features.by_rule | forged)

    def renumber_payloads(self, scenario: Scenario, new_indexes: Sequence[int]) -> Scenario:
        return renumber_payloads(scenario, new_indexes)

    def shift_payloads(self, scenario: Scenario, height_offset: int) -> Scenario:
        if scenario.genesis is None:
            return scenario
        proposers = tuple(
            structs.replace(choice, height=choice.height + height_offset)
            for choice in scenario.genesis.proposers
            if choice.height + height_offset >= 1
        )
        return structs.replace(scenario, genesis=structs.replace(scenario.genesis, proposers=proposers))

    def _carry_forged_transactions(self, scenario: Scenario) -> Scenario:
        """Add a Byzantine proposal at each height that has forged transactions and no chosen proposer."""
        if not scenario.byzantine:
            return scenario
        planned = {choice.height for choice in genesis.get_genesis(scenario).proposers}
        for height in transactions.get_forged_heights(scenario):
            if height not in planned:
                scenario = forgeries.replace_proposal(scenario, height, BlockChoice(variant=1))
        return scenario
