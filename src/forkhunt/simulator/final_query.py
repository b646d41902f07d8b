"""Extends a run until each daemon's `query` has read all heights again: a daemon can rewrite one."""

from collections.abc import Callable, Iterable
from itertools import product
from typing import Final

from forkhunt.model import abi
from forkhunt.model.events import FINAL_QUERY_INPUT, QUERY_END_EVENT, QUERY_START_EVENT
from forkhunt.runtimes.compilation import compile_entry
from forkhunt.simulator.events import append_to_node, pack_header, store_record
from forkhunt.simulator.kernel import STALL_TIMEOUT_MS
from forkhunt.simulator.memory import STATES_TYPE, KernelMemory, get_address
from forkhunt.simulator.run import Run
from forkhunt.simulator.state import INPUT, NONE, RUNNING, STOPPED, TIMED_OUT, KernelStates
from forkhunt.simulator.summary import judge_run

# Two requests, each retried for 5 seconds. A node ends its query sooner unless a rule holds it.
_HEIGHT_TIMEOUT_MS: Final = 10_000


@compile_entry(STATES_TYPE)
def _submit_input(states: KernelStates, node_index: int, address: int, length: int) -> None:
    state = states[0]
    record_index = store_record(state, node_index, abi.SUBMIT, pack_header(abi.SUBMIT, 0, length), address)
    if record_index != NONE:
        append_to_node(state, INPUT, node_index, record_index)


def _find_instances(memory: KernelMemory, event: int, first_record: int) -> set[tuple[int, int]]:
    """Return the node and crash count of each instance that has `event` from `first_record` on."""
    records = memory.get_records()[first_record:]
    records = records[(records["kind"] == abi.EVENT) & (records["header"] >> 16 & 0xFFFF == event)]
    return set(records[["node", "state_code"]].tolist())


def _select_running(memory: KernelMemory, instances: set[tuple[int, int]]) -> set[tuple[int, int]]:
    crash_counts = memory.nodes["crash_count"]
    return {
        item for item in instances if memory.statuses[item[0]] == RUNNING and crash_counts[item[0]] == item[1]
    }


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
    memory["quiet_time"], memory["ignores_conflict"] = end_ms, 1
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


def run_final_queries(run: Run, reason: int, advance: Callable[[], int]) -> int:
    """Continue `run`, which ended for `reason`, with calls of `advance`. Return the reason of its new end."""
    memory = run.memory
    pending = _select_running(memory, _find_instances(memory, QUERY_START_EVENT, 0))
    # A run that has diverged keeps its trace digest, which stored findings have.
    if not pending or judge_run(run).divergences:
        return reason
    timeout_ms = STALL_TIMEOUT_MS + _HEIGHT_TIMEOUT_MS * memory["highest_height"]
    stop_reason = exchange_inputs(run, pending, [FINAL_QUERY_INPUT], QUERY_END_EVENT, timeout_ms, advance)
    return reason if stop_reason is None else stop_reason
