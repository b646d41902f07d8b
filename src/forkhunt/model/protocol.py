"""The plug-in interface: everything that the harness knows about a protocol."""

import typing
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from random import Random
from types import MappingProxyType, UnionType
from typing import Any, Final, Generic, NamedTuple, TypeVar, cast

from msgspec import structs

from forkhunt.model.daemon import Daemon
from forkhunt.model.errors import InputError
from forkhunt.model.formatter import Formatter
from forkhunt.model.liveness import has_wrong_clocks
from forkhunt.model.messages import Fields, MessageCodec
from forkhunt.model.scenario import MAX_HEIGHTS, Match, Network, Nodes, Rule, Scenario
from forkhunt.model.violation import NodeReplay, StepLog, Violation

GenesisT = TypeVar("GenesisT")
TransactionT = TypeVar("TransactionT")
ForgeryT = TypeVar("ForgeryT")

# How two finalized values differ when the nodes decided differently, rather than executed differently.
OTHER_DECISION: Final = "another block"
# Joins the actual and the expected part of a difference. Differences that share a part are related.
INSTEAD_OF: Final = " instead of "


class MessageHeader(NamedTuple):
    """`type` is None if the message ends before it. Missing bytes of the other fields count as zeros."""

    type: int | None
    height: int
    round: int


class HeaderLayout(NamedTuple):
    """Byte offsets of a message's `u8` type, `u64` height and `u32` round, all little-endian.

    Messages of `vote_types` carry at `value_offset` the first 8 bytes of the value that they vote
    for, or zeros for none. Coverage and the rule monitor use that.
    """

    type_offset: int
    height_offset: int
    round_offset: int
    value_offset: int = 0
    vote_types: tuple[int, ...] = ()

    @property
    def size(self) -> int:
        """The length of the shortest message that has a type, a height and a round."""
        return max(self.type_offset + 1, self.height_offset + 8, self.round_offset + 4)

    def decode_header(self, message: bytes) -> MessageHeader:
        """Return the header of `message`, of any length. `store_message` is the compiled form."""
        return MessageHeader(
            message[self.type_offset] if self.type_offset < len(message) else None,
            int.from_bytes(message[self.height_offset :][:8], "little"),
            int.from_bytes(message[self.round_offset :][:4], "little"),
        )


class SectorLayout(NamedTuple):
    """A power loss tears a write only at file positions that are `offset` plus a multiple of `size`."""

    size: int = 1
    offset: int = 0


class Message(NamedTuple):
    """A message on the simulated network. `sender` is a node index."""

    sender: int
    type: int
    height: int
    round: int
    data: bytes


class History(typing.Protocol):
    """What the adversary has observed so far: every message sent, its own included."""

    def find_messages(self, message_type: int, height: int) -> list[Message]:
        """Return the messages of one type and height, in send order."""


# Takes a forgery and the message that triggered it. Returns (Byzantine sender, message) pairs.
Adversary = Callable[[Any, Message], list[tuple[int, bytes]]]


class PayloadFeatures(NamedTuple):
    """How a scenario's payloads differ from the simplest ones, free of indexes, heights and values.

    `by_rule` is keyed by index into `Scenario.rules`. The exception is `defaults`: features of the
    simplest transaction, which a trigger names only if it would otherwise match every transaction.
    """

    header: frozenset[str]
    by_rule: dict[int, frozenset[str]]
    defaults: frozenset[str] = frozenset()


class Variable(NamedTuple):
    """A number in a scenario, from 0 to `limit`. `assign` returns the scenario with another value."""

    value: int
    limit: int
    assign: Callable[[int], Scenario]


class StalledState(NamedTuple):
    """The last finalized height and the reported round of each honest node at the end of a stall or lag.

    `weights` has the voting power of every node at the height after the highest of `heights`.
    The messages that rules injected at that height can affect at most `injected_round_count` rounds.
    `applied_heights` has the height that each node reported last, which a crash can have lowered.
    `values` has the value of each height that some node has reported.
    """

    heights: Mapping[int, int]
    rounds: Mapping[int, int]
    weights: Sequence[int]
    injected_round_count: int = 0
    applied_heights: Mapping[int, int] = MappingProxyType({})
    values: Mapping[int, bytes] = MappingProxyType({})


class Wire(ABC):
    """The one required role of a plug-in: what a run needs (docs/adding-a-protocol.md).

    A plug-in adds the optional roles below as further base classes. Every method of every role is a pure
    function of its arguments.
    """

    name: str
    # Names for the type codes in message headers. Codes are below 256.
    message_types: Mapping[str, int]
    header_layout: HeaderLayout
    # Rises whenever an existing scenario would encode or forge other bytes.
    version: int = 1
    # The message types of one round, in order. Empty means all of `message_types`.
    round_steps: tuple[str, ...] = ()
    # None if the protocol has no native clients.
    daemon: Daemon | None = None
    # Whether every client is a native daemon with ordinary files. Its default crash model is then "ext4".
    has_file_system: bool = False
    # Applies to the "weak" crash model.
    sector_layout: SectorLayout = SectorLayout()
    # Whether its messages are the segments of TCP connections, which a rule can reset.
    has_connections: bool = False
    # Whether the rules `join` and `leave` apply.
    has_member_changes: bool = False
    # Whether correct clients produce equal bytes from equal inputs, which randomized timeouts rule out.
    # Only then does triage attribute a divergence by feeding one node's inputs to the other builds.
    has_comparable_outputs: bool = False
    # Whether clients rely on signatures, which `has_forged_signature` checks, and not on who sent a message.
    # Only then can a rule inject bytes in the name of an honest node.
    has_signatures: bool = False

    @abstractmethod
    def get_fault_limit(self, total_weight: int) -> int:
        """Return the highest Byzantine weight that the protocol tolerates."""

    @abstractmethod
    def encode_genesis(self, scenario: Scenario) -> bytes:
        """Return the payload of the START record."""

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        """Return each node's voting power at height 1."""
        return scenario.stakes

    def get_quorum(self, total_weight: int) -> int:
        """Return the lowest weight of which any two groups share more than the fault limit."""
        return (total_weight + self.get_fault_limit(total_weight)) // 2 + 1

    def is_stall_allowed(self, scenario: Scenario, state: StalledState) -> bool:
        """Test whether correct clients can stay in `state` forever. Otherwise a lasting stall blocks.

        All faults of `scenario` have ended, and its faulty nodes were within the fault limit at every height.
        By default, only a slow network or a wrong clock is an excuse. Triage then tries the stall without it.
        """
        return scenario.network.max_delay_ms > Network().max_delay_ms or has_wrong_clocks(scenario)

    def has_forged_signature(self, scenario: Scenario, history: History, data: bytes) -> bool:
        """Test whether the corrupt or injected `data` would pass for something that no honest node sent.

        A scenario's author can compute signatures and checksums. Such a message is not delivered.
        """
        return False


class Workload(Generic[GenesisT, TransactionT]):
    """Genesis options and transactions. The two types are those of a scenario's payloads, for msgspec."""

    genesis_type: type[GenesisT] | UnionType | None = None
    transaction_type: type[TransactionT] | UnionType | None = None
    # Whether the plug-in defines `list_variables`.
    has_variables: bool = False

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        """Return the transaction of each `Submit` rule, in rule order."""
        raise InputError(f"protocol {scenario.protocol!r} has no transactions, so a rule cannot submit one")

    def generate_genesis(self, random: Random, scenario: Scenario) -> GenesisT | None:
        """Return a genesis for the nodes of `scenario`."""
        return None

    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario`, which has its genesis, with transactions."""
        return scenario

    def generate_history_genesis(self, random: Random, scenario: Scenario) -> GenesisT | None:
        """Return a genesis for a long run."""
        return self.generate_genesis(random, scenario)

    def generate_history(self, random: Random, scenario: Scenario, first_height: int) -> Scenario:
        """Return `scenario` with many transactions from `first_height` on, which build up a deep state."""
        return self.generate_transactions(random, scenario) if first_height == 1 else scenario

    def generate_short_workload(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario` with a genesis and a few transactions, whose variables the search solves for."""
        genesis = self.generate_genesis(random, scenario)
        return self.generate_transactions(random, structs.replace(scenario, genesis=genesis))

    def list_variables(self, random: Random, scenario: Scenario) -> list[Variable]:
        """Return numbers in the genesis and the transactions of `scenario` that clients compute with."""
        return []

    def mutate_payloads(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario` with a small change to its genesis, transactions or forgeries."""
        return scenario


class Forgeries(Generic[ForgeryT]):
    """The adversary's messages. `forgery_type` is the type of `Forge.forgery`, for msgspec."""

    forgery_type: type[ForgeryT] | UnionType | None = None

    def validate_forgeries(self, scenario: Scenario) -> None:
        """Raise `InputError` for a mistake in the forgeries of a scenario file."""

    def create_adversary(
        self, scenario: Scenario, history: History
    ) -> Callable[[ForgeryT, Message], list[tuple[int, bytes]]]:
        """Return the function that builds this run's forged messages."""
        raise InputError(f"protocol {scenario.protocol!r} has no forgeries, so a rule cannot forge messages")

    def generate_forgery(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario`, which has Byzantine nodes, with one more forgery."""
        return scenario

    def generate_small_mutation(self, random: Random, at: Match, receivers: Nodes) -> list[Rule]:
        """Return rules that send `receivers` the Byzantine messages `at`, with one field slightly off."""
        return []


class SafetyRules:
    """The rule monitor: judges each honest node by what it received, sent and finalized."""

    # By rule name: one sentence on what it requires, for `explain`.
    rule_descriptions: Mapping[str, str] = {}

    def find_violations(self, scenario: Scenario, log: StepLog) -> Sequence[Violation]:
        """Return the first violation of each client and rule, and also at each fork height, in time order.

        It is called after every run. A violation forbids `clean`, so a correct build must never have one.
        """
        return ()

    def list_confirming_faults(self, scenario: Scenario, log: StepLog) -> Sequence[Rule]:
        """Return alternative faults, with which a run of daemons can show a violation that `log` suggests."""
        return ()

    def judge_blocks(self, log: StepLog, rejections: Sequence[Violation]) -> Sequence[Violation]:
        """Return the violations of block validity in a run of described daemons.

        `rejections` name both builds, and have the block's id as their `value`. A plug-in with a reference
        model replaces those that the model decides.
        """
        return rejections

    def reduce_violation(
        self, scenario: Scenario, violation: Violation, replay_node: NodeReplay
    ) -> Violation:
        """Return `violation` without the conditions that its node does not need in order to repeat it."""
        return violation


class Schedules:
    """Faults that aim at the protocol's rounds and quorums."""

    # The search's rare long runs have at most this many heights, unless the campaign's own runs do.
    max_long_heights: int = MAX_HEIGHTS
    # A stalled cluster gets this much more time before triage takes its stall for a lasting one.
    recovery_timeout_ms: int = 60_000

    def generate_schedule(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario` with coordinated faults that aim at the protocol's quorum boundaries."""
        return scenario

    def adapt_scenario(self, random: Random, scenario: Scenario) -> Scenario:
        """Return the generated `scenario` as the search runs it, if the general faults miss this protocol."""
        return scenario

    def replace_schedules(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario`, whose only rules are transactions, with a schedule at its last height."""
        return self.generate_schedule(random, scenario)

    def choose_leader(self, scenario: Scenario, height: int, round_number: int, nodes: Nodes) -> Scenario:
        """Return `scenario` with one of `nodes` leading that round, if the protocol allows a choice."""
        return scenario


class MessageEditing:
    """What the `edit` rules of described daemons need (docs/daemon-messages.md)."""

    # By the `encoding` of a description. Each takes its `schema`, and raises ValueError for an invalid one.
    message_codecs: Mapping[str, Callable[[str], MessageCodec]] = {}
    # The keys of a description's `signing` table, if `sign_message` is defined.
    signing_keys: tuple[str, ...] = ()

    def sign_message(
        self, channel: str, original: Fields, edited: Fields, signing: Mapping[str, str]
    ) -> Fields:
        """Return a copy of `edited` in which the sender's own signatures fit again. It has no other key."""
        return edited


class Shrinking:
    """What the minimizer needs in order to change payloads."""

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        """Yield variants with strictly simpler payloads, the largest simplifications first."""
        return iter(())

    def renumber_payloads(self, scenario: Scenario, new_indexes: Sequence[int]) -> Scenario:
        """Rewrite node references in payloads: node `i` becomes `new_indexes[i]`, several to one."""
        return scenario

    def shift_payloads(self, scenario: Scenario, height_offset: int) -> Scenario:
        """Add `height_offset` to the heights that payloads name, and drop what falls below height 1."""
        return scenario

    def parse_number(self, text: str) -> int | None:
        """Return the integer that the string `text` of a transaction stands for, if it is one."""
        return None

    def shift_rounds(self, scenario: Scenario, round_offset: int) -> Scenario:
        """Add the positive `round_offset` to the rounds of the proposers that `scenario` chooses."""
        return scenario


class Formatting(Wire):
    """Labels for observations, and decoding for people."""

    def describe_value_difference(self, expected: tuple[bytes, bytes], actual: tuple[bytes, bytes]) -> str:
        """Classify how two (finalized value, detail) pairs differ, without quoting either."""
        return OTHER_DECISION

    def describe_message(self, data: bytes) -> str:
        """Classify a message without its height, round, signer or values."""
        type_field = data[self.header_layout.type_offset :][:1]
        return next((name for name, code in self.message_types.items() if code in type_field), "junk")

    def describe_state(self, code: int) -> str:
        """Name the part of a STATE code that restricts votes, such as a lock, or return ""."""
        return ""

    def describe_payloads(self, scenario: Scenario) -> PayloadFeatures:
        """Return the features from which triggers and signatures are built."""
        return PayloadFeatures(frozenset(), {})

    def create_formatter(self, scenario: Scenario) -> Formatter:
        """Return what decodes the messages, transactions and values of `scenario` for people."""
        return Formatter(cast("Protocol", self), scenario)  # Loading has added the other roles.


class Protocol(
    Workload[Any, Any], Forgeries[Any], SafetyRules, Schedules, MessageEditing, Shrinking, Formatting
):
    """All roles, with their defaults. A loaded plug-in has the default of whatever it lacks."""
