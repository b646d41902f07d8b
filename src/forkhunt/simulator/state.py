"""The kernel's whole state: one flat record, shared by compiled code and Python."""

import typing
from collections.abc import Sequence
from typing import Annotated, Final

import numpy as np

from forkhunt.model import abi
from forkhunt.model.campaign import MAX_BUILDS
from forkhunt.model.scenario import MAX_ATOMS, MAX_HEIGHTS, MAX_INSTANCES
from forkhunt.model.settings import MAX_MESSAGE_SIZE
from forkhunt.runtimes.record_types import create_record_type

NONE: Final = -1
MAX_SHADOWS: Final = MAX_BUILDS - 1
WHEEL_SIZE: Final = 1 << 10
EVENT_CAPACITY: Final = 1 << 22
RECORD_CAPACITY: Final = 1 << 23
ARENA_CAPACITY: Final = 1 << 32
ROW_CAPACITY: Final = 2 * MAX_ATOMS
HEIGHT_CAPACITY: Final = 2 * MAX_HEIGHTS
STEP_DIGEST_CAPACITY: Final = 1 << 16
FEATURE_CAPACITY: Final = 1 << 18
# The log of a run that exceeds either of these ends early. numpy limits the whole state to 2 GiB.
STEP_CAPACITY: Final = 1 << 23
INPUT_CAPACITY: Final = 1 << 26

# Node status.
DOWN, RUNNING, FAILED = range(3)
# Event kinds. An INPUT is a record that does not count as a delivery.
DELIVERY, INPUT, TIMER, WAKE, TRIGGER, RESTART, KILL = range(7)
# Rule actions. Those up to DUPLICATE act on each selected message; the others fire once.
DROP, HOLD, DELAY, REORDER, DUPLICATE, PARTITION, PAUSE, SKEW, SUBMIT = range(9)
ISOLATE, EXPIRE, JOIN, LEAVE, CRASH, INJECT = range(9, 15)
# The action of a row that starts a network rule at an event.
START_RULE: Final = 32
# Type codes of outputs that are not messages, in the order of OUTPUT_TYPES.
FINALIZE_TYPE, WRITE_TYPE, SYNC_TYPE = range(256, 259)
# Input types that are not messages are this plus the record kind.
INPUT_TYPE_BASE: Final = 256
# A row's height when a time, not an output, triggers it.
TIMED: Final = -2
# Requests for Python: work that is too rare to compile.
CRASH_REQUEST, RESTART_REQUEST, INJECT_REQUEST, FAILURE_REQUEST = range(4)
# Why `run_kernel` returned.
INTERRUPTED, FINISHED, TIMED_OUT, EXHAUSTED, STOPPED, IDLE = range(6)
# Why a node failed.
STEP_FAILURE, MALFORMED_OUTPUT, OVERSIZED_FILES = range(3)


# The classes below declare numpy record types, which `create_record_type` derives. None is instantiated.
class Queue(typing.Protocol):
    """A linked list of events: a slot of the wheel, or a node's."""

    queue_head: int
    queue_tail: int


class Node:
    """A node, a twin or a shadow. Routing reads only the first fields, which fit in one cache line."""

    identity: int
    finalized_height: int
    status: int
    queue_head: int
    queue_tail: int
    is_ready: int
    paused_until: int
    shadow_count: int
    isolated_until: int
    context: int
    inbox_address: int
    step_address: int
    outbox_address: int
    outbox_length: int
    # With the records that a crash cut off.
    complete_outbox_length: int
    client: int
    is_honest: int
    # It has not joined yet, or it is leaving, so the run does not wait for it.
    is_absent: int
    # The input of its `join` or `leave` rule, which each later instance gets again, or 0.
    change_record: int
    keeps_disk: int
    first_shadow: int
    skew_ms: int
    has_restarted: int
    crash_count: int
    output_size: int
    height: int
    round_number: int
    state_code: int
    # When a shadow first ended a step in another state than its node, or 0.
    state_difference_ms: int
    state_difference_height: int
    timer_generations: Annotated[list[int], abi.TIMER_COUNT]
    # 0 for a timer that is not running, or that no isolation holds.
    timer_deadlines: Annotated[list[int], abi.TIMER_COUNT]


class Event:
    time: int
    argument: Annotated[int, np.int32]
    node: Annotated[int, np.int16]
    kind: Annotated[int, np.int16]


class StoredRecord:
    """An input or output. `header` is the record header with which a node receives it.

    `input_type` is that of the input which caused it (NONE: injected). `digest` is set only with shadows.
    An EVENT has its node's count of crashes in `state_code`.
    """

    header: int
    address: int
    node: int
    client: int
    state_code: int
    has_restarted: int
    kind: int
    type: int
    height: int
    round_number: int
    time: int
    input_type: int
    digest: int


class Step:
    """One call of a node's client. Its inputs start where those of the previous step end."""

    time: int
    input_end: Annotated[int, np.int32]
    first_record: Annotated[int, np.int32]
    record_end: Annotated[int, np.int32]
    node: Annotated[int, np.int16]
    client: Annotated[int, np.int8]
    has_crashed: Annotated[int, np.int8]


class Row:
    """A compiled rule. Node sets are two 64-bit masks. `end_time` is NONE until the row starts."""

    height: int
    round_number: int
    type: int
    senders_low: int
    senders_high: int
    time_ms: int
    skip: int
    restart_count: int
    action: int
    targets_low: int
    targets_high: int
    duration_ms: int
    amount: int
    address: int
    rule_index: int
    end_time: int


class Request:
    kind: int
    argument: int
    detail: int


class SelectedRecord:
    """A record that Python asked for. Its payload is a range of the arena."""

    argument: int
    detail: int
    start: int
    end: int


class Height:
    """The first honest finalization, a mask of the clients with one, and the first by any node."""

    record: int
    clients: int
    any_record: int


class KernelState:
    """A checkpoint copies everything before `nodes` as one block."""

    now: int
    seed: int
    latency_ms: int
    jitter_ms: int
    batch_ms: int
    time_scale: int
    timer_slack_ms: int
    message_size: int
    target_height: int
    instance_count: int
    type_offset: int
    height_offset: int
    round_offset: int
    value_offset: int
    header_size: int
    vote_types: int
    progress_time: int
    quiet_time: int
    highest_round: int
    round_change_count: int
    unfinished_count: int
    # The nodes have finished or timed out, and only the final queries and checks remain.
    is_in_final_phase: int
    conflict_height: int
    ignores_conflict: int
    highest_output_height: int
    highest_height: int
    any_conflict_height: int
    highest_any_height: int
    digest: int
    step_count: int
    logged_step_count: int
    input_count: int
    event_count: int
    delivery_count: int
    is_exhausted: int
    event_top: int
    free_chunk: int
    chunk_count: int
    record_count: int
    arena_address: int
    arena_size: int
    ready_head: int
    ready_tail: int
    row_count: int
    timed_row_count: int
    partition_count: int
    matched_count: int
    request_count: int
    stop_event_count: int
    stop_height: int
    stop_ticks: int
    ticks_address: int
    stops_when_idle: int
    is_single_stepping: int
    scratch_address: int
    last_node: int
    inbox_length: int
    input_type: int
    has_shadows: int
    # The clocks of all shadows are this far ahead of their nodes'.
    shadow_skew_ms: int
    # They run at 2 to this power times the rate of their nodes'.
    shadow_rate_exponent: int
    collects_features: int
    feature_count: int
    ready: Annotated[list[int], MAX_INSTANCES]
    wheel: Annotated[list[Queue], WHEEL_SIZE + 1]
    nodes: Annotated[list[Node], MAX_INSTANCES * (1 + MAX_SHADOWS)]
    # Where a step stores its outbox address, then a copy of its inbox.
    scratch: Annotated[list[Annotated[int, np.uint8]], 8 + 2 * MAX_MESSAGE_SIZE]
    partitions: Annotated[list[Annotated[int, np.int32]], ROW_CAPACITY]
    matched: Annotated[list[Annotated[int, np.int32]], ROW_CAPACITY]
    requests: Annotated[list[Request], ROW_CAPACITY]
    rows: Annotated[list[Row], ROW_CAPACITY]
    heights: Annotated[list[Height], HEIGHT_CAPACITY]
    events: Annotated[list[Event], EVENT_CAPACITY]
    records: Annotated[list[StoredRecord], RECORD_CAPACITY]
    steps: Annotated[list[Step], STEP_CAPACITY]
    # The record of each input, other than timers.
    inputs: Annotated[list[Annotated[int, np.int32]], INPUT_CAPACITY]
    selection: Annotated[list[SelectedRecord], RECORD_CAPACITY]
    step_digests: Annotated[list[Annotated[int, np.uint16]], STEP_DIGEST_CAPACITY]
    seen_features: Annotated[list[Annotated[int, np.uint8]], FEATURE_CAPACITY]
    new_features: Annotated[list[Annotated[int, np.int32]], FEATURE_CAPACITY]


# An array of one record, as Python passes the state to compiled code.
KernelStates = Sequence[KernelState]
STATE: Final = create_record_type(KernelState)
