"""Extends a run until each daemon's `query` has read all heights again: a daemon can rewrite or lose one."""

from collections.abc import Callable, Iterable
from itertools import product
from typing import Final

from forkhunt.model import abi
from forkhunt.model.events import FINAL_QUERY_INPUT, QUERY_END_EVENT, QUERY_START_EVENT
from forkhunt.runtimes.compilation import compile_entry
from forkhunt.simulator.events import append_to_node, pack_header, store_record
from forkhunt.simulator.kernel import STALL_TIMEOUT_MS
from forkhunt.simulator.lost_writes import get_quiet_time
from forkhunt.simulator.memory import STATES_TYPE, KernelMemory, Table, get_address
from forkhunt.simulator.run import Run
from forkhunt.simulator.state import (
    FINISHED,
    INPUT,
    NONE,
    RUNNING,
    STOPPED,
    TIMED_OUT,
    KernelStates,
)
from forkhunt.simulator.summary import judge_run

# Two requests, each retried for 5 seconds. A node ends its query sooner unless a rule holds it.
_HEIGHT_TIMEOUT_MS: Final = 10_000


@compile_entry(STATES_TYPE)
def _submit_input(states: KernelStates, node_index: int, address: int, length: int) -> None:
    state = states[0]
    record_index = store_record(state, node_index, abi.SUBMIT, pack_header(abi.SUBMIT, 0, length), address)
    if record_index != NONE:
        append_to_node(state, INPUT, node_index, record_index)


def _select_events(memory: KernelMemory, event: int, first_record: int = 0) -> Table:
    records = memory.get_records()[first_record:]
    events: Table = records[(records["kind"] == abi.EVENT) & (records["header"] >> 16 & 0xFFFF == event)]
    return events


def _find_instances(memory: KernelMemory, event: int, first_record: int) -> set[tuple[int, int]]:
    """Return the node and crash count of each instance that has `event` from `first_record` on."""
    return set(_select_events(memory, event, first_record)[["node", "state_code"]].tolist())


def is_serving(memory: KernelMemory, node: int) -> bool:
    """Test whether `node` runs as a member of the cluster."""
    return bool(memory.statuses[node] == RUNNING and not memory.nodes["is_absent"][node])


def _select_running(memory: KernelMemory, instances: set[tuple[int, int]]) -> set[tuple[int, int]]:
    crash_counts = memory.nodes["crash_count"]
    return {item for item in instances if is_serving(memory, item[0]) and crash_counts[item[0]] == item[1]}


def exchange_inputs(
    run: Run,
    instances: set[tuple[int, int]],
    inputs: Iterable[bytes],
    end_event: int,
    timeout_ms: int,
    advance: Callable[[], int],
) -> int | None:
    """Hand `inputs` to `instances`, and continue `run` until each has `end_event` or has stopped.

    Return the kernel's reason if the run is out of space, or has reached a limit of its caller.
    """
    memory, pending = run.memory, instances
    for payload, (node, _) in product(inputs, sorted(pending)):
        _submit_input(memory.states, node, get_address(payload), len(payload))
    stop_event_count, end_ms = memory["stop_event_count"], memory["now"] + timeout_ms
    memory["unfinished_count"] += 1
    memory["quiet_time"], memory["ignores_conflict"], memory["is_in_final_phase"] = end_ms, 1, 1
    while pending and memory["now"] < end_ms:
        first_record, next_event_count = memory["record_count"], memory["event_count"] + 1
        memory["stop_event_count"] = min(stop_event_count, next_event_count)
        step_reason = advance()
        if step_reason == TIMED_OUT:
            break
        if step_reason != STOPPED or memory["event_count"] < next_event_count:
            return step_reason
        pending = _select_running(memory, pending) - _find_instances(memory, end_event, first_record)
    memory["stop_event_count"] = stop_event_count
    return None


def _find_unanswered_heights(run: Run) -> dict[tuple[int, int], int]:
    """Return the running honest instances that lack a height of the scenario, each with the first one."""
    memory, ends = run.memory, _select_events(run.memory, QUERY_END_EVENT)
    heights = dict(zip(ends[["node", "state_code"]].tolist(), ends["round_number"].tolist(), strict=True))
    return {
        instance: heights[instance]
        for instance in _select_running(memory, set(heights))
        if 0 < heights[instance] <= run.scenario.heights and memory.nodes["is_honest"][instance[0]]
    }


def _get_retry_deadline(memory: KernelMemory) -> int:
    """Return the kernel's stall timeout after the last fault and the last answer."""
    progress_time = _select_events(memory, QUERY_END_EVENT)["time"].max(initial=0)
    delay_ms = memory["latency_ms"] + memory["jitter_ms"] + memory["batch_ms"]
    return int(max(get_quiet_time(memory), progress_time) + STALL_TIMEOUT_MS + 10 * delay_ms)


def _retry_unanswered_heights(run: Run, advance: Callable[[], int]) -> int | None:
    """Wait for the heights without an answer. A node that still lacks one lags from that height on."""
    memory, inputs = run.memory, [FINAL_QUERY_INPUT]
    while heights := _find_unanswered_heights(run):
        timeout_ms, event_count = _get_retry_deadline(memory) - memory["now"], memory["event_count"]
        if inputs:
            timeout_ms = max(timeout_ms, STALL_TIMEOUT_MS)
        stop_reason = exchange_inputs(run, set(heights), inputs, QUERY_END_EVENT, timeout_ms, advance)
        if stop_reason is not None:
            return stop_reason
        if memory["event_count"] == event_count:
            break
        inputs = []
    for (node, _), height in heights.items():
        memory.nodes["finalized_height"][node] = height - 1
    return None


def run_final_queries(run: Run, reason: int, advance: Callable[[], int]) -> int:
    """Continue `run`, which ended for `reason`, with calls of `advance`. Return the reason of its new end."""
    memory = run.memory
    pending = _select_running(memory, _find_instances(memory, QUERY_START_EVENT, 0))
    # A run that has diverged keeps its trace digest, which stored findings have.
    if not pending or judge_run(run).divergences:
        return reason
    timeout_ms = STALL_TIMEOUT_MS + _HEIGHT_TIMEOUT_MS * memory["highest_height"]
    stop_reason = exchange_inputs(run, pending, [FINAL_QUERY_INPUT], QUERY_END_EVENT, timeout_ms, advance)
    if stop_reason is None and reason == FINISHED and not judge_run(run).divergences:
        stop_reason = _retry_unanswered_heights(run, advance)
    return reason if stop_reason is None else stop_reason
