"""The plug-in interface: everything that the harness knows about a protocol."""

import typing
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from random import Random
from typing import Any, NamedTuple

from forkhunt.model.daemon import Daemon
from forkhunt.model.scenario import Match, Nodes, Rule, Scenario


class HeaderLayout(NamedTuple):
    """Byte offsets of a message's `u8` type, `u64` height and `u32` round, all little-endian.

    Messages of `vote_types` carry at `value_offset` the first 8 bytes of the value that they vote
    for, or zeros for none. Only coverage uses that.
    """

    type_offset: int
    height_offset: int
    round_offset: int
    value_offset: int = 0
    vote_types: tuple[int, ...] = ()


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

    `by_rule` is keyed by index into `Scenario.rules`.
    """

    header: frozenset[str]
    by_rule: dict[int, frozenset[str]]


class Protocol(ABC):
    """A protocol plug-in. Every method is a pure function of its arguments."""

    name: str
    # Rises whenever an existing scenario would encode or forge other bytes.
    version: int
    # Names for the type codes in message headers. Codes are below 256.
    message_types: Mapping[str, int]
    header_layout: HeaderLayout
    # The message types of one round, in order.
    round_steps: tuple[str, ...]
    # The types of `Scenario.genesis`, `Submit.transaction` and `Forge.forgery`, for msgspec.
    genesis_type: Any
    transaction_type: Any
    forgery_type: Any
    # None if the protocol has no native clients.
    daemon: Daemon | None = None

    @abstractmethod
    def get_fault_limit(self, total_weight: int) -> int:
        """Return the highest Byzantine weight that the protocol tolerates."""

    @abstractmethod
    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        """Return each node's voting power at height 1."""

    @abstractmethod
    def encode_genesis(self, scenario: Scenario) -> bytes:
        """Return the payload of the START record."""

    @abstractmethod
    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        """Return the transaction of each `Submit` rule, in rule order."""

    @abstractmethod
    def create_adversary(self, scenario: Scenario, history: History) -> Adversary:
        """Return the function that builds this run's forged messages."""

    @abstractmethod
    def describe_value_difference(self, expected: tuple[bytes, bytes], actual: tuple[bytes, bytes]) -> str:
        """Classify how two (finalized value, detail) pairs differ, without quoting either."""

    @abstractmethod
    def describe_message(self, data: bytes) -> str:
        """Classify a message without its height, round, signer or values."""

    @abstractmethod
    def generate_genesis(self, random: Random, scenario: Scenario) -> Any:
        """Return a genesis for the nodes of `scenario`."""

    @abstractmethod
    def generate_transactions(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario`, which has its genesis, with transactions."""

    @abstractmethod
    def generate_forgery(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario`, which has Byzantine nodes, with one more forgery."""

    @abstractmethod
    def generate_schedule(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario` with coordinated faults that aim at the protocol's quorum boundaries."""

    @abstractmethod
    def choose_leader(self, scenario: Scenario, height: int, round_number: int, nodes: Nodes) -> Scenario:
        """Return `scenario` with one of `nodes` leading that round, if the protocol allows a choice."""

    @abstractmethod
    def generate_small_mutation(self, random: Random, at: Match, receivers: Nodes) -> list[Rule]:
        """Return rules that send `receivers` the Byzantine messages `at`, with one field slightly off."""

    @abstractmethod
    def mutate_payloads(self, random: Random, scenario: Scenario) -> Scenario:
        """Return `scenario` with a small change to its genesis, transactions or forgeries."""

    @abstractmethod
    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        """Yield variants with strictly simpler payloads, the largest simplifications first."""

    @abstractmethod
    def describe_payloads(self, scenario: Scenario) -> PayloadFeatures:
        """Return the features from which triggers and signatures are built."""

    @abstractmethod
    def renumber_payloads(self, scenario: Scenario, new_indexes: Sequence[int]) -> Scenario:
        """Rewrite node references in payloads: node `i` becomes `new_indexes[i]`, several to one."""
