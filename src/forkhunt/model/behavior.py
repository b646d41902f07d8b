"""How a build behaves differently from others. `explain/wording.py` has the text for these records."""

from typing import Literal, NamedTuple, Self

from msgspec import structs

from forkhunt.model.protocol import OTHER_DECISION
from forkhunt.model.scenario import Record

# "different": the other builds produce another output at that position. "unjustified": they produce none.
# With "fork", the clients fork in a cluster of their own, and with "mixed_fork" only among others.
BehaviorKind = Literal[
    "different_value", "unjustified_value", "different_message", "unjustified_message", "fork", "mixed_fork"
]


class Behavior(Record):
    """A class of outputs, with no node, height, round or value. Labels are the plug-in's opaque codes.

    `label` classifies the finalized value, the input that caused it, or the message and its sender's state.
    `expected_label` classifies the other builds' value, if the plug-in does.
    """

    kind: BehaviorKind
    label: str = ""
    expected_label: str = ""
    is_after_restart: bool = False

    @property
    def is_finalization(self) -> bool:
        """Whether the output is a finalized value."""
        return self.kind in ("different_value", "unjustified_value")

    @property
    def is_other_decision(self) -> bool:
        """Whether two values come from different decisions, and not from two executions of one."""
        return self.kind == "different_value" and self.label == OTHER_DECISION

    def is_related(self, other: Self) -> bool:
        """Test whether the two share their actual or their expected label."""
        return self.label == other.label or self.expected_label == other.expected_label != ""

    def clear_restart(self) -> Self:
        """Return this behavior without `is_after_restart`, which is often incidental."""
        return structs.replace(self, is_after_restart=False)


class Deviation(NamedTuple):
    """The output `payload` of `node`, which runs `client`. `clients` produce it and `other_clients` do not.

    `is_decisive` marks what can cause a fork: a vote for a value, or a decision. `is_consensus` also covers
    nil votes.
    """

    node: int
    time_ms: int
    height: int
    round: int
    client: str
    clients: tuple[str, ...]
    other_clients: tuple[str, ...]
    behavior: Behavior
    is_decisive: bool
    is_consensus: bool
    payload: bytes

    @property
    def is_execution(self) -> bool:
        """Whether the builds finalize different values for one decision."""
        return self.behavior.kind == "different_value" and not self.behavior.is_other_decision

    @property
    def is_minority(self) -> bool:
        """Whether fewer clients produce the output than do not."""
        return len(self.clients) < len(self.other_clients)


class ValueDifference(NamedTuple):
    """At `height` on `node`, `clients` finalize another value than `other_clients`.

    Unless they had equal inputs, the smaller side is no more suspect than the larger.
    """

    node: int
    height: int
    clients: tuple[str, ...]
    other_clients: tuple[str, ...]
    behavior: Behavior
    has_equal_inputs: bool = True
