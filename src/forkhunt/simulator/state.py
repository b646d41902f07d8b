"""The kernel's whole state: one flat record, shared by compiled code and Python."""

from typing import Any, Final

import numpy as np

from forkhunt.model import abi
from forkhunt.model.scenario import MAX_ATOMS, MAX_HEIGHTS, MAX_INSTANCES

# numba types a numpy record structurally, which mypy cannot express.
State = Any
Row = Any

NONE: Final = -1
MAX_SHADOWS: Final = 3
WHEEL_SIZE: Final = 1 << 10
EVENT_CAPACITY: Final = 1 << 22
RECORD_CAPACITY: Final = 1 << 23
ARENA_CAPACITY: Final = 1 << 32
ROW_CAPACITY: Final = 2 * MAX_ATOMS
HEIGHT_CAPACITY: Final = 2 * MAX_HEIGHTS
STEP_DIGEST_CAPACITY: Final = 1 << 16
FEATURE_CAPACITY: Final = 1 << 18

# Node status.
DOWN, RUNNING, FAILED = range(3)
# Event kinds. An INPUT is a record that does not count as a delivery.
DELIVERY, INPUT, TIMER, WAKE, TRIGGER, RESTART = range(6)
# Rule actions. Those up to DUPLICATE act on each selected message; the others fire once.
DROP, HOLD, DELAY, REORDER, DUPLICATE, PARTITION, PAUSE, SKEW, SUBMIT, CRASH, INJECT = range(11)
# Type codes of outputs that are not messages, in the order of OUTPUT_TYPES.
FINALIZE_TYPE, WRITE_TYPE, SYNC_TYPE = range(256, 259)
# Input types that are not messages are this plus the record kind.
INPUT_TYPE_BASE: Final = 256
# A row's height when a time, not an output, triggers it.
TIMED: Final = -2
# Requests for Python: work that is too rare to compile.
CRASH_REQUEST, RESTART_REQUEST, INJECT_REQUEST, FAILURE_REQUEST = range(4)
# Why `run_kernel` returned.
INTERRUPTED, FINISHED, TIMED_OUT, EXHAUSTED, STOPPED = range(5)
# Why a node failed.
STEP_FAILURE, MALFORMED_OUTPUT, OVERSIZED_FILES = range(3)


def _define(integers: str, *arrays: tuple[str, Any, int]) -> np.dtype[np.void]:
    fields: list[Any] = [(name, np.int64) for name in integers.split()]
    return np.dtype(fields + [(name, item, (count,)) for name, item, count in arrays], align=True)


# Routing reads only the first fields, which fit in one cache line.
NODE: Final = _define(
    """identity finalized_height status queue_head queue_tail is_ready paused_until shadow_count
    context inbox_address step_address outbox_address outbox_length
    client is_honest keeps_disk first_shadow skew_ms has_restarted output_size
    height round_number state_code""",
    ("timer_generations", np.int64, abi.TIMER_COUNT),
)
EVENT: Final = np.dtype([("time", np.int64), ("subject", np.int32), ("node", np.int16), ("kind", np.int16)])
WHEEL_SLOT: Final = _define("queue_head queue_tail")
# A stored input or output. `header` is the record header with which a node receives it.
# `input_type` is that of the input which caused it (NONE: injected). `digest` is set only with shadows.
RECORD: Final = _define(
    "header address node client state_code has_restarted kind type height round_number time input_type digest"
)
# A compiled rule. Node sets are two 64-bit masks. `end_time` is NONE until the row starts.
ROW: Final = _define(
    """height round_number type senders_low senders_high time_ms skip action targets_low targets_high
    duration_ms amount address rule_index end_time"""
)
REQUEST: Final = _define("kind subject detail")
# A record that Python asked for. Its payload is a range of the arena.
SELECTED: Final = _define("argument detail start end")
# The first honest finalization of a height, a mask of the clients whose honest nodes finalized it,
# and the first finalization by any node.
HEIGHT: Final = _define("record clients any_record")

# Copied whole by a checkpoint.
_SCALARS: Final = """now seed latency_ms jitter_ms batch_ms target_height instance_count
    type_offset height_offset round_offset value_offset header_size vote_types
    progress_time quiet_time highest_round round_change_count
    unfinished_count conflict_height ignores_conflict highest_output_height highest_height
    any_conflict_height highest_any_height
    digest step_count event_count delivery_count is_exhausted
    event_top free_chunk record_count arena_address arena_size ready_head ready_tail
    row_count timed_row_count partition_count matched_count request_count
    stop_event_count stop_height is_single_stepping
    scratch_address last_node inbox_length input_type has_shadows collects_features feature_count"""

STATE: Final = _define(
    _SCALARS,
    ("ready", np.int64, MAX_INSTANCES),
    ("wheel", WHEEL_SLOT, WHEEL_SIZE + 1),
    ("nodes", NODE, MAX_INSTANCES * (1 + MAX_SHADOWS)),
    # Where a step stores its outbox address, then a copy of its inbox.
    ("scratch", np.uint8, 8 + abi.INBOX_CAPACITY),
    ("partitions", np.int32, ROW_CAPACITY),
    ("matched", np.int32, ROW_CAPACITY),
    ("requests", REQUEST, ROW_CAPACITY),
    ("rows", ROW, ROW_CAPACITY),
    ("heights", HEIGHT, HEIGHT_CAPACITY),
    ("events", EVENT, EVENT_CAPACITY),
    ("records", RECORD, RECORD_CAPACITY),
    ("selection", SELECTED, RECORD_CAPACITY),
    ("step_digests", np.uint16, STEP_DIGEST_CAPACITY),
    ("seen_features", np.uint8, FEATURE_CAPACITY),
    ("new_features", np.int32, FEATURE_CAPACITY),
)
