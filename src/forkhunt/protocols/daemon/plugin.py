"""The entry points: `daemon` for crash-tolerant protocols, and `bft-daemon` for Byzantine ones."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from random import Random
from types import UnionType
from typing import Annotated, Final

import msgspec
from msgspec import Meta, structs

from forkhunt.model import segment
from forkhunt.model.description import MAX_VARIANTS
from forkhunt.model.events import get_trigger
from forkhunt.model.formatter import Formatter
from forkhunt.model.liveness import MAX_FAULT_FREE_LATENCY_MS, has_wrong_clocks
from forkhunt.model.membership import list_joining_nodes
from forkhunt.model.messages import MessageCodec
from forkhunt.model.protocol import (
    OTHER_DECISION,
    HeaderLayout,
    History,
    PayloadFeatures,
    Protocol,
    SectorLayout,
    StalledState,
)
from forkhunt.model.request_records import encode_request
from forkhunt.model.requests import Request, get_request
from forkhunt.model.scenario import Count, Match, Record, Rule, Scenario, Submit, add_rules
from forkhunt.model.violation import LOST_WRITE, REJECTED_BLOCK, StepLog, Violation
from forkhunt.protocols.bft.liveness import can_stay_stalled
from forkhunt.protocols.bft.monitor.monitor import (
    ALL_RULES,
    MonitorOptions,
    check_logged_votes,
    find_early_output,
)
from forkhunt.protocols.bft.monitor.state import RULE_DESCRIPTIONS
from forkhunt.protocols.daemon.early_votes import list_voter_delays
from forkhunt.protocols.daemon.formatter import DaemonFormatter, format_text
from forkhunt.protocols.daemon.leaders import find_second_leader
from forkhunt.protocols.daemon.protobuf import ProtobufCodec
from forkhunt.protocols.daemon.simplification import (
    describe_node_rules,
    simplify_node_rules,
    simplify_requests,
)

# Few keys, so that transactions overwrite each other and their order matters.
_KEY_COUNT: Final = 4
_MAX_TRANSACTION_COUNT: Final = 8
# A Go daemon costs up to half as much again on several CPUs.
_CPU_COUNTS: Final = (1, 1, 1, 1, 2, 4)
# The native runtime stores this many bytes before a file's content.
_FILE_HEADER_SIZE: Final = 17
# Stakes can be up to 2^64-1, and real software accepts much less.
_MAX_TOTAL_WEIGHT: Final = 1 << 48
# A daemon has no last round.
_ROUND_LIMIT: Final = 1 << 32
_TYPE_NAMES: Final = {
    segment.SEGMENT_TYPE: "segment",
    **{code: f"log.votes[{index}]" for index, code in enumerate(segment.VOTE_TYPES)},
    segment.PREVOTE_TYPE: "prevote",
    segment.PRECOMMIT_TYPE: "precommit",
    segment.LEADER_TYPE: "leader",
    segment.ACCEPTED_TYPE: "log.accepted",
    segment.REJECTED_TYPE: "log.rejected",
    segment.EVIDENCE_TYPE: "evidence",
}
_TYPE_CODES: Final = {name: code for code, name in _TYPE_NAMES.items()}


def _format_vote_value(vote: bytes) -> str:
    return format_text(vote[segment.BODY_OFFSET + segment.VOTE_HASH_SIZE :])


class DaemonGenesis(Record):
    """`variant` is an index into the description's `variants`, modulo their number.

    A sync takes `sync_us` microseconds. With 0, each instance draws a short time. Each node has
    `cpu_count` CPUs.
    """

    variant: Count = 0
    sync_us: Annotated[int, Meta(ge=0, le=10_000_000)] = 0
    cpu_count: Annotated[int, Meta(ge=1, le=32)] = 1


class DescribedProtocol(Protocol):
    """Its messages are the segments of opaque streams. Every node has one vote, and none is Byzantine."""

    name = "daemon"
    message_types = {"segment": segment.SEGMENT_TYPE}
    header_layout = HeaderLayout(
        segment.TYPE_OFFSET,
        segment.HEIGHT_OFFSET,
        segment.ROUND_OFFSET,
        segment.BODY_OFFSET,
        (*segment.VOTE_TYPES, segment.PREVOTE_TYPE, segment.PRECOMMIT_TYPE),
    )
    # Production software relies on atomic sectors, and calls a partly written one corruption.
    sector_layout = SectorLayout(512, _FILE_HEADER_SIZE)
    has_connections = True
    has_member_changes = True
    rule_descriptions = RULE_DESCRIPTIONS | {
        "single_leader": "A term has at most one leader.",
        REJECTED_BLOCK: "No honest node rejects as invalid a block that an honest node accepts.",
        LOST_WRITE: "A node that has caught up has every acknowledged write that no later request replaced.",
    }
    monitor_options = MonitorOptions()
    has_file_system = True
    message_codecs: Mapping[str, Callable[[str], MessageCodec]] = {"protobuf": ProtobufCodec}
    genesis_type = DaemonGenesis
    transaction_type: type[str] | UnionType = str | Request

    def get_fault_limit(self, total_weight: int) -> int:
        return 0

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        return (1,) * len(scenario.clients)

    def is_stall_allowed(self, scenario: Scenario, state: StalledState) -> bool:
        return scenario.network.max_delay_ms > MAX_FAULT_FREE_LATENCY_MS or has_wrong_clocks(scenario)

    def create_variables(self, index: int) -> dict[str, str]:
        """Return the template variables of node `index`, other than its stake. A subclass can add some."""
        return {"index": str(index), "number": str(index + 1), "host": f"10.0.0.{index + 1}"}

    def list_node_variables(self, scenario: Scenario) -> list[dict[str, str]]:
        """Return the template variables of each node. A subclass can add some that depend on `scenario`."""
        weights = enumerate(self.get_initial_weights(scenario))
        return [self.create_variables(index) | {"stake": str(weight)} for index, weight in weights]

    def list_proposers(self, scenario: Scenario, height: int, round_count: int) -> list[int]:
        """Return the proposer of each of the first rounds of `height`, if a subclass knows the order."""
        return []

    def encode_genesis(self, scenario: Scenario) -> bytes:
        nodes = self.list_node_variables(scenario)
        triggers = dict.fromkeys(filter(None, (get_trigger(rule.at) for rule in scenario.rules)))
        genesis = scenario.genesis or DaemonGenesis()
        payload = segment.StartPayload(scenario.heights, nodes, tuple(triggers), genesis.variant)
        payload.sync_us, payload.joining = genesis.sync_us, list_joining_nodes(scenario)
        payload.cpu_count = genesis.cpu_count
        return msgspec.json.encode(payload)

    def generate_genesis(self, random: Random, scenario: Scenario) -> DaemonGenesis:
        cpu_count = Random(scenario.seed).choice(_CPU_COUNTS)
        return DaemonGenesis(random.randrange(MAX_VARIANTS), cpu_count=cpu_count)

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        # Each attempt costs a run, and few descriptions have more variants than these.
        for variant in range(min(scenario.genesis.variant if scenario.genesis else 0, 4)):
            yield structs.replace(scenario, genesis=structs.replace(scenario.genesis, variant=variant))
        if scenario.genesis and scenario.genesis.sync_us:
            yield structs.replace(scenario, genesis=structs.replace(scenario.genesis, sync_us=0))
        for cpu_count in range(1, min(scenario.genesis.cpu_count if scenario.genesis else 1, 3)):
            yield structs.replace(scenario, genesis=structs.replace(scenario.genesis, cpu_count=cpu_count))
        yield from simplify_requests(scenario)
        yield from simplify_node_rules(scenario)

    def describe_payloads(self, scenario: Scenario) -> PayloadFeatures:
        requests = enumerate(map(get_request, scenario.rules))
        by_rule = {index: frozenset({f"request {item.request}"}) for index, item in requests if item}
        return PayloadFeatures(frozenset(), by_rule | describe_node_rules(scenario))

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        transactions = (rule.transaction for rule in scenario.rules if isinstance(rule, Submit))
        return [item.encode() if isinstance(item, str) else encode_request(item) for item in transactions]

    def has_forged_signature(self, scenario: Scenario, history: History, data: bytes) -> bool:
        return segment.has_valid_checksum(data)

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        rules = [
            Submit(
                at=Match(random.randint(1, scenario.heights)),
                node=random.randrange(len(scenario.clients)),
                transaction=f"k{random.randrange(_KEY_COUNT)}={random.getrandbits(32):08x}",
            )
            for _ in range(random.randint(1, _MAX_TRANSACTION_COUNT))
        ]
        return add_rules(scenario, rules)

    def find_violations(self, scenario: Scenario, log: StepLog) -> Sequence[Violation]:
        votes = check_logged_votes(self, scenario, log, self.monitor_options, _TYPE_CODES, _format_vote_value)
        # A second vote names the faulty node, and a second leader is only its effect.
        return votes or find_second_leader(scenario, log)

    def list_confirming_faults(self, scenario: Scenario, log: StepLog) -> Sequence[Rule]:
        if not self.monitor_options.has_late_logs:
            return ()
        check = find_early_output(self, scenario, log, self.monitor_options, _TYPE_CODES)
        return () if check is None else list_voter_delays(scenario, check)

    def describe_message(self, data: bytes) -> str:
        return _TYPE_NAMES.get(data[segment.TYPE_OFFSET] if segment.has_valid_checksum(data) else 0, "reset")

    def describe_value_difference(self, expected: tuple[bytes, bytes], actual: tuple[bytes, bytes]) -> str:
        left, right = (value.rpartition(segment.RESULTS_SEPARATOR)[0] for value, _ in (expected, actual))
        return "different execution results" if left and left == right else OTHER_DECISION

    def create_formatter(self, scenario: Scenario) -> Formatter:
        return DaemonFormatter(self, scenario)


class DescribedBftProtocol(DescribedProtocol):
    """Nodes have stakes, and less than a third of the stake can be Byzantine."""

    name = "bft-daemon"
    # The fault budget and the rules on quorums assume the initial stakes.
    has_member_changes = False
    # CometBFT 0.38 and Tendermint Core release a lock on any other quorum.
    monitor_options = MonitorOptions(ALL_RULES, unlocks_on_any_quorum=True, has_late_logs=True)

    def get_fault_limit(self, total_weight: int) -> int:
        return (total_weight - 1) // 3

    def is_stall_allowed(self, scenario: Scenario, state: StalledState) -> bool:
        return super().is_stall_allowed(scenario, state) or can_stay_stalled(scenario, state, _ROUND_LIMIT)

    def get_quorum(self, total_weight: int) -> int:
        return 2 * total_weight // 3 + 1

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        divisor = -(-sum(scenario.stakes) // _MAX_TOTAL_WEIGHT)
        return [-(-stake // divisor) for stake in scenario.stakes]
