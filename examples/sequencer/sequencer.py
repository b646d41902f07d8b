"""The plug-in of docs/adding-a-protocol.md, and a variant with transactions."""

import struct
from random import Random

from msgspec import structs

from forkhunt.model.protocol import HeaderLayout, Protocol
from forkhunt.model.scenario import Match, Record, Scenario, Submit


class Sequencer(Protocol):
    name = "sequencer"
    message_types = {"request": 1, "value": 2}
    header_layout = HeaderLayout(type_offset=0, round_offset=4, height_offset=8)

    def get_fault_limit(self, total_weight: int) -> int:
        return 0  # No node may be Byzantine.

    def encode_genesis(self, scenario: Scenario) -> bytes:
        return struct.pack("<Q", scenario.heights)


class Payment(Record):
    amount: int = 0


class Payments(Sequencer):
    transaction_type = Payment

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        at = Match(height=random.randint(1, scenario.heights), type="finalize")
        rule = Submit(at=at, node=0, transaction=Payment(random.getrandbits(64)))
        return structs.replace(scenario, rules=(*scenario.rules, rule))

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        rules = [rule for rule in scenario.rules if isinstance(rule, Submit)]
        return [struct.pack("<Q", rule.transaction.amount) for rule in rules]
