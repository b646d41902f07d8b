"""Turns the kernel state at the end of a run into a `RunResult`."""

import numpy as np

from forkhunt.model import abi
from forkhunt.model.scenario import MAX_UINT64
from forkhunt.simulator import state
from forkhunt.simulator.deviations import find_deviations
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.oracle import Judgement, judge_finalizations
from forkhunt.simulator.result import Ending, RunResult
from forkhunt.simulator.run import Run


def judge_run(run: Run) -> Judgement:
    """Judge the finalizations of `run` so far."""
    memory = run.memory
    conflict_height = memory["conflict_height"]
    if conflict_height == state.HEIGHT_CAPACITY:
        return Judgement()
    records = memory.get_records()
    is_report = (records["kind"] == abi.FINALIZE) & (records["node"] < memory["instance_count"])
    is_needed = is_report & (records["height"] >= conflict_height)
    # All reports of a lower height are equal, and one of them is enough to follow the fault budget.
    agreed = memory.heights[1:conflict_height]
    is_needed[agreed["record"][agreed["clients"] != 0]] = True
    finalizations = [
        decode_finalization(int(record["node"]), run.client_names[record["client"]], read_payload(record))
        for record in records[is_needed]
    ]
    weights = run.protocol.get_initial_weights(run.scenario)
    return judge_finalizations(finalizations, weights, run.faulty_nodes, run.protocol.get_fault_limit)


def summarize_run(run: Run, reason: int) -> RunResult:
    """Return the result of `run`, which the kernel ended for `reason`."""
    memory = run.memory
    nodes = memory.nodes[: memory["instance_count"]]
    if reason == state.EXHAUSTED:
        run.add_failure(int(nodes["output_size"].argmax()), "output exceeds the capacity of a run")
    is_counted = (nodes["is_honest"] != 0) & (nodes["status"] != state.FAILED)
    heights = dict(
        zip(np.flatnonzero(is_counted).tolist(), nodes["finalized_height"][is_counted].tolist(), strict=True)
    )
    ending: Ending = "stopped" if reason == state.STOPPED else "finished"
    if reason != state.STOPPED and min(heights.values(), default=0) < run.scenario.heights:
        ending = "lag" if max(heights.values(), default=0) >= run.scenario.heights else "stall"
    rows = memory.rows[: memory["row_count"]]
    masks = [
        mask
        for mask in memory.heights["clients"][1 : memory["highest_height"] + 1].tolist()
        if mask & mask - 1
    ]
    judgement = judge_run(run)
    return RunResult(
        ending=ending,
        divergences=judgement.divergences,
        contradictions=judgement.contradictions,
        failures=tuple(run.failures),
        finalized_heights=heights,
        trace_digest=f"{memory['digest'] & MAX_UINT64:016x}",
        event_count=memory["event_count"],
        delivery_count=memory["delivery_count"],
        duration_ms=memory["now"],
        fired_rules=frozenset(rows["rule_index"][rows["end_time"] != state.NONE].tolist()),
        compared_counts={
            name: sum(mask >> index & 1 for mask in masks) for index, name in enumerate(run.client_names)
        },
        step_digests=memory.step_digests[: memory["step_count"]].tobytes(),
        new_features=tuple(memory.new_features[: memory["feature_count"]].tolist()),
        deviations=find_deviations(memory, run.protocol, run.client_names) if memory["has_shadows"] else (),
    )
