"""A breach of a protocol's safety rules by an honest node, and the log in which a monitor finds it."""

import typing
from collections.abc import Callable, Mapping
from typing import Final, NamedTuple

from msgspec import Struct

EQUIVOCATION: Final = "equivocation"
FINALIZE_QUORUM: Final = "finalize_quorum"
BLOCK_VALIDITY: Final = "block_validity"
FORK_CHOICE: Final = "fork_choice"
LOST_WRITE: Final = "lost_write"
REJECTED_BLOCK: Final = "rejected_block"
# The height of a violation that can affect any height, such as one in an election.
NO_HEIGHT: Final = 0

# Replays a faulty node's inputs up to its violation. It takes a function that rewrites each message, and
# whether to skip the restarts. It returns the sent messages, and the finalized (height, value) pairs.
NodeReplay = Callable[[Callable[[bytes], bytes], bool], tuple[list[bytes], list[tuple[int, bytes]]]]


class Violation(Struct, frozen=True):
    """In step `step_index` of a run, `node` voted for or finalized `value` against `rule`.

    `context` has the conditions in the node's history that a bug could depend on, and `variant` labels the
    main one. Neither names a node, height, round or value. `detail` is for people. The fault can also be in
    one of the `other_suspects`, such as a build that the node ran before a restart. Few violations are
    listed, so a monitor can give all `violating_nodes` of this rule and height, whatever their client.
    `Protocol.reduce_violation` can add `mechanisms`: the alternative faults that its experiments leave, by
    names that are equal for all rules that one bug breaks. `weights` are those of the nodes at `height`.
    """

    node: int
    client: str
    rule: str
    height: int
    round: int
    step_index: int
    time_ms: int
    value: bytes = b""
    variant: str = ""
    context: tuple[str, ...] = ()
    detail: str = ""
    other_suspects: tuple[str, ...] = ()
    violating_nodes: tuple[int, ...] = ()
    mechanisms: tuple[str, ...] = ()
    weights: tuple[int, ...] = ()
    # The type of the faulty vote, if the output is a vote.
    vote_type: str = ""
    # An output of this step has a quorum only with a vote that the node never sent, so that vote was assumed.
    needs_unsent_vote: bool = False
    # If a node logs its fault only later, the time from which that fault can have changed its outputs.
    onset_ms: int | None = None

    def get_key(self) -> tuple[str, str]:
        """Return the part that most hits of one bug share."""
        return self.rule, self.variant


class LoggedStep(NamedTuple):
    """What one call of a client took and produced. `finalized` has (height, value) pairs."""

    step_index: int
    time_ms: int
    node: int
    client: str
    is_start: bool
    received: list[bytes]
    sent: list[bytes]
    finalized: list[tuple[int, bytes]]


class StepLog(typing.Protocol):
    """The steps of a run. It is valid only during the call that gets it."""

    # The nodes that must follow the rules: they are not Byzantine, and lose no synced data.
    honest_nodes: frozenset[int]
    # The heights at which nodes finalized different values.
    fork_heights: frozenset[int]

    def read_steps(self, node: int, first_step: int = 0, end_step: int | None = None) -> list[LoggedStep]:
        """Return the steps of `node` whose indexes are from `first_step` to below `end_step`."""

    def list_sends(self, message_type: int) -> list[tuple[LoggedStep, bytes]]:
        """Return each message of that type that a node sent, with its step, in time order."""

    def list_earlier_clients(self, step_index: int) -> tuple[str, ...]:
        """Return the other builds that the node of that step ran before it."""

    def list_recoveries(self) -> list[tuple[LoggedStep, Mapping[int, bytes]]]:
        """Return one late restart of each client's honest nodes: its first step, and its files by id."""
