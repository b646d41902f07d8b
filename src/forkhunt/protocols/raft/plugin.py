"""The plug-in's entry point."""

import zlib
from collections.abc import Iterator, Sequence
from random import Random

from msgspec import structs

from forkhunt.model.protocol import HeaderLayout, History, PayloadFeatures, Protocol, StalledState
from forkhunt.model.scenario import Scenario, Submit, replace_rule
from forkhunt.model.violation import StepLog, Violation
from forkhunt.protocols.raft import commands, genesis, monitor, safety_rules, wire
from forkhunt.protocols.raft.episodes import Episode
from forkhunt.protocols.raft.formatter import RaftFormatter
from forkhunt.protocols.raft.liveness import can_membership_halt


class Raft(Protocol):
    """Raft with the `MessageType` codes that go.etcd.io/raft and the `raft` crate share."""

    name = "raft"
    message_types = {
        "propose": 2,
        "append": wire.APPEND,
        "append_response": wire.APPEND_RESPONSE,
        "vote": wire.VOTE,
        "vote_response": wire.VOTE_RESPONSE,
        "snapshot": wire.SNAPSHOT,
        "heartbeat": 8,
        "heartbeat_response": 9,
        "transfer_leader": 13,
        "timeout_now": 14,
        "pre_vote": 17,
        "pre_vote_response": 18,
    }
    header_layout = HeaderLayout(type_offset=4, height_offset=5, round_offset=13)
    round_steps = ("vote", "vote_response", "append", "append_response")
    rule_descriptions = safety_rules.RULE_DESCRIPTIONS
    genesis_type = genesis.RaftGenesis
    transaction_type = commands.Command

    def get_fault_limit(self, total_weight: int) -> int:
        return 0

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        # Any node can become a voter, so none may be Byzantine or lose synced data.
        return (1,) * len(scenario.clients)

    def encode_genesis(self, scenario: Scenario) -> bytes:
        return genesis.encode_genesis(scenario)

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        return [
            commands.encode_command(rule.transaction, scenario, f"rules[{index}].transaction")
            for index, rule in commands.list_submit_rules(scenario)
        ]

    def is_stall_allowed(self, scenario: Scenario, state: StalledState) -> bool:
        # Election timeouts do not grow, so a slow network can prevent every election.
        if scenario.network.max_delay_ms > genesis.TICK_MS:
            return True
        submitted = (rule.transaction for _, rule in commands.list_submit_rules(scenario))
        has_change = any(isinstance(command, commands.Change | commands.Joint) for command in submitted)
        return has_change and can_membership_halt(scenario, state)

    def has_forged_signature(self, scenario: Scenario, history: History, data: bytes) -> bool:
        # Raft trusts its peers, so only a message that fails the checksum is within its fault model.
        return data[:4] == zlib.crc32(data[4:]).to_bytes(4, "little")

    def find_violations(self, scenario: Scenario, log: StepLog) -> Sequence[Violation]:
        return monitor.find_violations(scenario, log)

    def create_formatter(self, scenario: Scenario) -> RaftFormatter:
        return RaftFormatter(self, scenario)

    def generate_genesis(self, random: Random, scenario: Scenario) -> genesis.RaftGenesis:
        return genesis.generate_genesis(random, len(scenario.clients))

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        episode = Episode(random, scenario)
        return episode.add_rules(episode.command_actions, random.randint(1, 4))

    def generate_schedule(self, random: Random, scenario: Scenario) -> Scenario:
        episode = Episode(random, scenario)
        return episode.add_rules(episode.command_actions + episode.fault_actions, random.randint(1, 8))

    def mutate_payloads(self, random: Random, scenario: Scenario) -> Scenario:
        style, rules = random.randrange(4), commands.list_submit_rules(scenario)
        if style == 0:
            options = genesis.mutate_genesis(random, genesis.get_genesis(scenario))
            return structs.replace(scenario, genesis=options)
        if style == 1 and rules:
            index, rule = random.choice(rules)
            at = structs.replace(rule.at, height=max(1, (rule.at.height or 0) + random.choice((-1, 1))))
            return replace_rule(scenario, index, structs.replace(rule, at=at))
        episode = Episode(random, scenario)
        return episode.add_rules(episode.command_actions + episode.fault_actions, 1)

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        for options in genesis.simplify_genesis(genesis.get_genesis(scenario)):
            yield structs.replace(scenario, genesis=options)
        for index, rule in commands.list_submit_rules(scenario):
            for command in commands.simplify_command(rule.transaction):
                yield replace_rule(scenario, index, structs.replace(rule, transaction=command))

    def describe_payloads(self, scenario: Scenario) -> PayloadFeatures:
        # Options shift the timing of every run, so minimization cannot tell whether a cause needs one.
        # The same holds for proposals, which only shift log indexes.
        by_rule = {
            index: frozenset({type(rule.transaction).__name__.lower()})
            for index, rule in commands.list_submit_rules(scenario)
            if not isinstance(rule.transaction, commands.Propose)
        }
        return PayloadFeatures(frozenset(), by_rule)

    def renumber_payloads(self, scenario: Scenario, new_indexes: Sequence[int]) -> Scenario:
        rules = tuple(
            structs.replace(rule, transaction=commands.renumber_command(rule.transaction, new_indexes))
            if isinstance(rule, Submit)
            else rule
            for rule in scenario.rules
        )
        options = genesis.renumber_genesis(genesis.get_genesis(scenario), new_indexes)
        return structs.replace(scenario, genesis=options, rules=rules)
