"""The monitor's whole state: one flat record, shared by compiled code and Python."""

from collections.abc import Sequence
from typing import Annotated, Final

import numpy as np

from forkhunt.model.scenario import MAX_NODES
from forkhunt.model.violation import EQUIVOCATION
from forkhunt.runtimes.record_types import create_record_type
from forkhunt.simulator.state import HEIGHT_CAPACITY, RECORD_CAPACITY

RULE_DESCRIPTIONS: Final = {
    EQUIVOCATION: "A node votes for one value in each type, height and round.",
    "precommit_quorum": "A precommit for a block needs a quorum of prevotes for it in that round.",
    "lock": "After a precommit for a block, a prevote for another needs a quorum for it since that round.",
    "round_order": "A node does not precommit a block once it has prevoted in a later round.",
    "finalize_quorum": "A node finalizes a block only with a quorum of precommits for it in one round.",
}
RULE_NAMES: Final = tuple(RULE_DESCRIPTIONS)
EQUIVOCATION_RULE, PRECOMMIT_QUORUM_RULE, LOCK_RULE, ROUND_ORDER_RULE, FINALIZE_QUORUM_RULE = range(5)
# Where a vote first appeared: in a vote list of its signer, alone from its signer, or in an injected message.
UNSEEN, LISTED, SENT, FORGED = range(4)

# The monitor stops where a table is full. Each is larger than the kernel's step log needs.
TALLY_CAPACITY: Final = 1 << 22
VOTE_CAPACITY: Final = 1 << 24
VIEW_CAPACITY: Final = 1 << 23
CHECK_CAPACITY: Final = 1 << 22
# The tallies of a height are searched linearly. This allows eight for each of 1,024 rounds.
MAX_HEIGHT_TALLIES: Final = 1 << 13

Int32 = Annotated[int, np.int32]
Int8 = Annotated[int, np.int8]


# The classes below declare numpy record types. In each table, index 0 stands for none.
class Tally:
    """The votes of one type, height, round and value. `value` is a hash of the bytes at `value_address`."""

    value: int
    value_address: int
    round_number: int
    height: Int32
    type: Int32
    next_tally: Int32


class NodeVote:
    """One node's part in one tally: the signers that it has received, and its own vote.

    Until the node sends the vote, `record` is 0, and `check` can be that of the output which implies it.
    """

    signers: int
    signature: int
    step_index: Int32
    record: Int32
    check: Int32
    origin: Int8
    is_cast: Int8
    is_after_restart: Int8


class HeightIndex:
    """The list of a height's tallies, newest first, and the start of its views."""

    first_tally: Int32
    tally_count: Int32
    first_view: Int32
    # A logged id can be the start of a longer text, which follows it. Every such text has this many bytes.
    text_size: Int32
    # The powers on which all reports agree, for a node that has none of its own. The count is 0 if unknown.
    weight_count: Int32
    weights_address: int
    # The nodes that log no prevote, and those that log no precommit.
    silent_prevoters: int
    silent_precommitters: int


class View:
    """One node's state at one height. `first_step` finalized the height before."""

    weights_address: int
    finalized_value: int
    weight_count: Int32
    first_step: Int32
    is_finalized: Int8


class NodeState:
    """`check_step` is the step of the node's last stored check.

    A crash voids the logged votes from `first_recent_step` on. That step stays while the last one
    `had_suspension`, and `suspended_count` threads of the node are suspended.
    """

    last_step: int
    first_recent_step: int
    suspended_count: int
    had_suspension: int
    check_step: int
    restart_step: int
    reported_height: int


class Check:
    """The check of one output against one rule. It is stored if it fails, or passes only by inference."""

    step_index: Int32
    node: Int32
    rule: Int32
    height: Int32
    round_number: int
    tally: Int32
    # The signers that the node had, or for an equivocation the tally of its other vote.
    evidence: int
    has_failed: Int8


class MonitorState:
    """With a `vote_size` of 0, votes are logged and not delivered: every node then counts all of them."""

    node_count: int
    honest_nodes: int
    vote_size: int
    signer_offset: int
    value_size: int
    nil_value: int
    prevote_type: int
    precommit_type: int
    unlocks_on_any_quorum: int
    has_changing_weights: int
    has_late_logs: int
    height_count: int
    indexed_record_count: int
    injected_address: int
    implied_address: int
    tally_count: int
    group_count: int
    view_count: int
    check_count: int
    pending_count: int
    is_full: int
    step_index: int
    has_step_crashed: int
    initial_weights: Annotated[list[Annotated[int, np.uint64]], MAX_NODES]
    initial_weights_address: int
    nodes: Annotated[list[NodeState], MAX_NODES]
    heights: Annotated[list[HeightIndex], HEIGHT_CAPACITY + 1]
    # By record: its first group. A group is the signers that one message has for one tally.
    first_groups: Annotated[list[Int32], RECORD_CAPACITY + 1]
    group_tallies: Annotated[list[Int32], VOTE_CAPACITY]
    group_signers: Annotated[list[int], VOTE_CAPACITY]
    tallies: Annotated[list[Tally], TALLY_CAPACITY]
    # The tallies of the current step's votes that are not checked yet.
    pending: Annotated[list[Int32], TALLY_CAPACITY]
    votes: Annotated[list[NodeVote], VOTE_CAPACITY]
    views: Annotated[list[View], VIEW_CAPACITY]
    checks: Annotated[list[Check], CHECK_CAPACITY]


MonitorStates = Sequence[MonitorState]
MONITOR_STATE: Final = create_record_type(MonitorState)
