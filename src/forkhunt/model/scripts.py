"""Scripts: operations on one node, relative to the state that it reports (docs/stages.md).

A plug-in with the `Scripting` role defines the operations as a grammar, and interprets them on a `Harness`.
The fuzzer generates, mutates and minimizes scripts from the grammar alone.
"""

import typing
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from random import Random
from typing import Any, Final, Literal, NamedTuple, Self

from msgspec import Struct

from forkhunt.model.scenario import Crash, Nodes, Scenario

# The one kind that every grammar has: it runs its children `count` times.
LOOP: Final = "loop"

# "choice": from 1 to `limit`. "index": the same, but only a name for something, such as a block or a seed.
# "count": from 2 to `limit`, of every magnitude. "offset": mostly small, of either sign. "integer": a `u64`.
# "edit": an argument of `apply_edit`.
Domain = Literal["choice", "index", "count", "offset", "integer", "edit"]


class Item(Struct, frozen=True, array_like=True):
    """An operation, or a part of one. A field that is absent has its plainest value."""

    kind: str
    fields: dict[str, int] = {}
    children: tuple["Item", ...] = ()


class Script(Struct, frozen=True, array_like=True):
    """`hints` come from an earlier execution, and help the next one to stay within the fault budget."""

    setup: Item
    operations: tuple[Item, ...]
    hints: tuple[Item, ...] = ()


class Field(NamedTuple):
    """`weight` scales the share of scripts that set the field."""

    domain: Domain
    limit: int = 1
    weight: float = 1.0


class Kind(NamedTuple):
    """The fields of an item, and the weights of its optional children by kind."""

    fields: Mapping[str, Field]
    children: Mapping[str, float] = {}


Grammar = Mapping[str, Kind]


def apply_edit(data: bytes, edit: int) -> bytes:
    """Return `data` cut, extended or with one byte changed, as the bits of `edit` select."""
    if not edit or not data:
        return data
    offset, byte = (edit >> 11) % len(data), edit >> 3 & 0xFF
    match edit & 7:
        case 0:
            return data[:offset]
        case 1:
            return data + bytes([byte])
        case 2:
            return data[:offset] + bytes([byte]) + data[offset:]
        case 3 | 4:
            return data[:offset] + bytes([byte]) + data[offset + 1 :]
    return data[:offset] + bytes([data[offset] ^ 1 << (byte & 7)]) + data[offset + 1 :]


class Sampler(typing.Protocol):
    """Creates items. Each script enables its own subset of the optional fields and children."""

    random: Random

    def create_item(self, kind: str, *children: Item, **fields: int) -> Item:
        """Return an item with at least `children` and the nonzero `fields`."""

    def mutate_item(self, item: Item) -> Item:
        """Return `item` with one field redrawn or removed, or one more child, enabled or not."""


class NodeState(typing.Protocol):
    """A node's last STATE report."""

    height: int
    round: int
    state_code: int


class Harness(typing.Protocol):
    """Honest nodes that receive only what an interpreter delivers. Their timers run on one clock."""

    def get_state(self, node: int) -> NodeState:
        """Return the state of `node`, which later calls update in place."""

    def deliver_messages(self, nodes: Sequence[int], messages: Sequence[bytes]) -> None:
        """Hand `messages` to each of `nodes`."""

    def submit_transactions(self, node: int, transactions: Sequence[tuple[Any, bytes]]) -> None:
        """Submit each (transaction of a `Submit` rule, its encoding)."""

    def wait_for_timer(self, nodes: Sequence[int], timers: range) -> bool:
        """Advance the clock until one of `timers` has expired at each node. Return False if none runs."""

    def advance_clock(self, duration_ms: int) -> None:
        """Let time pass."""

    def crash_node(self, rule: Crash) -> None:
        """Apply `rule` to its one node: at once, or with `at.senders` at the output that it selects."""

    def skew_clock(self, node: int, offset_ms: int) -> None:
        """Move the wall clock of `node`."""

    def add_cost(self, event_count: int) -> None:
        """Charge the interpreter's own work. It raises when the execution is over its budget."""


class Cast(NamedTuple):
    """The roles in one execution. The harness signs for `scenario.byzantine`.

    Operations act on `subject`. The `observers` are honest nodes that only receive decisions. `order` lists
    all nodes as operations refer to them, so that a script keeps its meaning under other stakes.
    """

    scenario: Scenario
    subject: int
    observers: Nodes
    order: Nodes


class Interpreter(ABC):
    """Executes the operations of one script."""

    @abstractmethod
    def apply_operation(self, operation: Item) -> None:
        """Execute `operation`."""

    @abstractmethod
    def observe_message(self, node: int, data: bytes) -> None:
        """Take note of a message that an honest node sent for the first time."""

    @abstractmethod
    def observe_finalization(self, height: int, value: bytes, weights: Nodes, detail: bytes) -> None:
        """Take note of the first finalization of `height`."""

    @abstractmethod
    def copy_state(self, harness: Harness) -> Self:
        """Return an independent interpreter that continues on `harness`."""

    @abstractmethod
    def complete_fork(self) -> int:
        """Try to get two values finalized for one height. Return a score that rises toward that."""

    @abstractmethod
    def list_hints(self) -> tuple[Item, ...]:
        """Return the `Script.hints` that would have helped this execution."""

    def create_transplant(self) -> Scenario | None:
        """Return a scenario without forgeries that executes the transactions decided so far."""
        return None


class Scripting(ABC):
    """The optional role that enables the single-node and lifting stages."""

    script_grammar: Grammar

    @abstractmethod
    def generate_setup(self, sampler: Sampler) -> Item:
        """Return the item from which `create_cast` derives stakes and a genesis."""

    @abstractmethod
    def generate_operations(self, sampler: Sampler) -> list[Item]:
        """Return a few operations that make sense in any state."""

    @abstractmethod
    def generate_continuation(self, sampler: Sampler) -> list[Item]:
        """Return operations that test a node's state before the next height resets it."""

    @abstractmethod
    def generate_loop_body(self, sampler: Sampler) -> list[Item]:
        """Return operations whose repetition makes a node's history or one of its tables grow."""

    @abstractmethod
    def adapt_script(self, sampler: Sampler, script: Script, *, is_minimal_stake: bool) -> Script:
        """Return a variant of `script` that may fork within the fault budget.

        With `is_minimal_stake`, its subject has little stake.
        """

    @abstractmethod
    def create_cast(self, script: Script, *, is_within_budget: bool) -> Cast:
        """Return the roles. Unless `is_within_budget`, every node but the subject is Byzantine."""

    @abstractmethod
    def create_interpreter(self, script: Script, cast: Cast, harness: Harness) -> Interpreter:
        """Return the interpreter of a new execution."""
