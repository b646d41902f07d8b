"""Turns the kernel state at the end of a run into a `RunResult`."""

import ctypes
from collections import defaultdict
from collections.abc import Collection, Mapping
from itertools import compress
from operator import itemgetter
from typing import Final

import numpy as np

from forkhunt.model import abi
from forkhunt.model.protocol import OTHER_DECISION, StalledState
from forkhunt.model.scenario import MAX_UINT64
from forkhunt.model.segment import RESULTS_SEPARATOR
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator import state
from forkhunt.simulator.daemon_events import (
    read_accepting_nodes,
    read_code_steps,
    read_daemon_events,
    read_start_times,
)
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.kernel import STALL_TIMEOUT_MS
from forkhunt.simulator.lost_writes import find_lost_write, select_members
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.oracle import FaultModel, Finalization, Judgement, Wipe, judge_finalizations
from forkhunt.simulator.rejected_blocks import find_rejected_block
from forkhunt.simulator.result import Ending, RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.step_log import KernelStepLog
from forkhunt.simulator.value_types import find_type_conflicts

# Far beyond any run of the search. At 64 nodes, a height has about 130 of the 8 million records.
_LONG_RUN_MS: Final = 3_600_000
_LONG_RUN_HEIGHTS: Final = 20_000
_FLOOD_FACTOR: Final = 10


def _list_finalizations(run: Run, conflict_height: int) -> list[tuple[int, Finalization]]:
    """Return (record index, finalization) pairs. No two reports below `conflict_height` differ."""
    memory = run.memory
    records = memory.get_records()
    is_report = (records["kind"] == abi.FINALIZE) & (records["node"] < memory["instance_count"])
    is_needed = is_report & (records["height"] >= conflict_height)
    # One report of each lower height is enough to follow the fault budget.
    agreed = memory.heights[1:conflict_height]
    indexes = np.where(agreed["clients"] != 0, agreed["record"], agreed["any_record"])
    is_needed[indexes[indexes != state.NONE]] = True
    reports = [
        (index, decode_finalization(int(row["node"]), run.client_names[row["client"]], read_payload(row)))
        for index, row in zip(np.flatnonzero(is_needed).tolist(), records[is_needed], strict=True)
    ]
    if not run.protocol.has_connections:
        return reports
    typed_values = find_type_conflicts(memory)
    return _fill_pruned_results(
        [
            (index, report._replace(value=value))
            for index, report in reports
            if (value := typed_values.get(index, report.value)) is not None
        ]
    )


def _fill_pruned_results(reports: list[tuple[int, Finalization]]) -> list[tuple[int, Finalization]]:
    """Give a decision without execution results those of its other reports. If they differ, omit it."""
    complete_values: defaultdict[tuple[int, bytes], set[bytes]] = defaultdict(set)
    for _, report in reports:
        decision, separator, results = report.value.rpartition(RESULTS_SEPARATOR)
        if separator and results:
            complete_values[report.height, decision + separator].add(report.value)
    return [
        (index, report._replace(value=min(values)))
        for index, report in reports
        if len(values := complete_values.get((report.height, report.value), {report.value})) == 1
    ]


def _create_fault_model(run: Run) -> FaultModel:
    def is_same_decision(left: Finalization, right: Finalization) -> bool:
        pairs = (left.value, left.detail), (right.value, right.detail)
        return run.protocol.describe_value_difference(*pairs) != OTHER_DECISION

    identities = [*range(len(run.scenario.clients)), *run.scenario.twins]
    return FaultModel(
        identities=identities,
        honest_nodes=frozenset(identities) - run.faulty_nodes,
        byzantine_nodes=[index for index, node in enumerate(identities) if node in run.scenario.byzantine],
        get_fault_limit=run.protocol.get_fault_limit,
        is_same_decision=is_same_decision,
    )


def judge_run(run: Run) -> Judgement:
    """Judge the finalizations of `run` so far."""
    # The kernel compares only the text of values.
    indexes = list(find_type_conflicts(run.memory)) if run.protocol.has_connections else []
    conflict_height = min(
        [run.memory["any_conflict_height"], *run.memory.records["height"][indexes].tolist()]
    )
    if conflict_height == state.HEIGHT_CAPACITY:
        return Judgement()
    # A wipe precedes the record whose index it has, and the sort is stable.
    events: list[tuple[int, Finalization | Wipe]] = [(index, Wipe(node)) for index, node in run.state.wipes]
    events += _list_finalizations(run, conflict_height)
    events.sort(key=itemgetter(0))
    weights = run.protocol.get_initial_weights(run.scenario)
    return judge_finalizations((event for _, event in events), weights, _create_fault_model(run))


def has_honest_fork(run: Run) -> bool:
    """Test whether honest nodes disagree although all of `run.faulty_nodes` fit the fault budget.

    Only that ends a run early. After any other conflict, a lagging node can still add a divergence.
    """
    conflict_height = run.memory["conflict_height"]
    if conflict_height == state.HEIGHT_CAPACITY:
        return False
    model = _create_fault_model(run)._replace(
        byzantine_nodes=run.faulty_nodes, is_same_decision=lambda _left, _right: False
    )
    reports = [
        item for _, item in _list_finalizations(run, conflict_height) if item.node in model.honest_nodes
    ]
    return bool(
        judge_finalizations(reports, run.protocol.get_initial_weights(run.scenario), model).divergences
    )


def _list_compared_clients(run: Run) -> list[int]:
    """Return a mask of the clients for each height at which several had a value. An empty value is none."""
    heights = run.memory.heights[1 : run.memory["highest_height"] + 1]
    if run.protocol.has_connections:
        heights = heights.copy()
        heights["clients"] &= np.array(
            _list_clients_with_results(run, len(heights)), heights["clients"].dtype
        )
    heights = heights[heights["clients"] & heights["clients"] - 1 != 0]
    addresses = run.memory.records["address"][heights["record"]].tolist()
    headers = (ctypes.string_at(address, abi.FINALIZE_HEADER.size) for address in addresses)
    value_sizes = (abi.FINALIZE_HEADER.unpack(header)[1] for header in headers)
    return list(compress(heights["clients"].tolist(), value_sizes))


def _list_clients_with_results(run: Run, height_count: int) -> list[int]:
    """Return, for each height from 1, a mask of the daemons with a value whose results are not pruned."""
    records, masks = run.memory.get_records(), [0] * height_count
    for row in records[(records["kind"] == abi.FINALIZE) & (records["node"] < run.memory["instance_count"])]:
        report = decode_finalization(int(row["node"]), run.client_names[row["client"]], read_payload(row))
        if 0 < report.height <= height_count and not report.value.endswith(RESULTS_SEPARATOR):
            masks[report.height - 1] |= 1 << int(row["client"])
    return masks


def _find_flooding_node(run: Run) -> int | None:
    """Return the node or shadow that has used up the capacity of `run`, unless correct clients can have."""
    memory = run.memory
    if memory["now"] >= _LONG_RUN_MS or memory["highest_height"] >= _LONG_RUN_HEIGHTS:
        return None
    if not memory["has_shadows"]:
        return int(memory.nodes["output_size"][: memory["instance_count"]].argmax())
    # Shadows multiply the output, so only one that exceeds its node is to blame. A plain run shows the rest.
    records = memory.get_records()
    sizes = np.bincount(
        records["node"], abi.RECORD_HEADER.size + (records["header"] >> 32), len(memory.nodes)
    )
    index = int(sizes.argmax())
    nodes = (node for node in range(memory["instance_count"]) if index in run.get_shadows(node))
    return index if sizes[index] > _FLOOD_FACTOR * sizes[next(nodes, index)] else None


def _get_last_round(run: Run, nodes: Collection[int]) -> int:
    """Return the highest round in the messages that `nodes` sent since their last finalization."""
    records = run.memory.get_records()
    is_sent = (records["kind"] == abi.SEND) & (records["input_type"] != state.NONE)
    is_late = (records["time"] >= run.memory["progress_time"]) & np.isin(records["node"], [*nodes])
    return int(records["round_number"][is_sent & is_late].max(initial=0))


def _count_quiet_rounds(run: Run, heights: Mapping[int, int]) -> int:
    """Return how far the round of the messages after the lowest of `heights` rose in the final timeout."""
    records = run.memory.get_records()
    is_sent = (records["kind"] == abi.SEND) & (records["input_type"] != state.NONE)
    is_honest = np.isin(records["node"], [*heights])
    sent = records[is_sent & is_honest & (records["height"] == min(heights.values(), default=0) + 1)]
    earlier = sent[sent["time"] <= run.memory["now"] - STALL_TIMEOUT_MS]
    return int(sent["round_number"].max(initial=0) - earlier["round_number"].max(initial=0))


def _count_injected_rounds(run: Run, height: int) -> int:
    """A message of a round's steps affects that round. Any other can hold a vote for each header size."""
    records, protocol = run.memory.get_records(), run.protocol
    is_injected = (records["kind"] == abi.SEND) & (records["input_type"] == state.NONE)
    injected = records[is_injected & (records["height"] == height)]
    is_step = np.isin(injected["type"], [protocol.message_types[name] for name in protocol.round_steps])
    vote_counts = (injected["header"][~is_step] >> 32) // protocol.header_layout.size
    return len(np.unique(injected["round_number"][is_step])) + int(vote_counts.sum())


def _read_vote_rounds(run: Run, heights: Mapping[int, int]) -> dict[int, int]:
    """Return the round of each node's last vote above its height. A described daemon reports no state."""
    records = run.memory.get_records()
    is_sent = (records["kind"] == abi.SEND) & (records["input_type"] != state.NONE)
    votes = records[is_sent & np.isin(records["type"], run.protocol.header_layout.vote_types)]
    return {
        node: round_number
        for node, height, round_number in votes[["node", "height", "round_number"]].tolist()
        if node in heights and not 0 < height <= heights[node]
    }


def _read_stalled_state(run: Run, heights: Mapping[int, int]) -> StalledState | None:
    """Return None if values differ, or the faulty nodes exceed the fault limit at some height."""
    memory, protocol = run.memory, run.protocol
    if memory["any_conflict_height"] < state.HEIGHT_CAPACITY or not heights:
        return None
    reports = [report for _, report in _list_finalizations(run, memory["highest_any_height"] + 1)]
    changes = {0: tuple(protocol.get_initial_weights(run.scenario))}
    changes |= {report.height: report.weights for report in reports if report.weights}
    for weights in set(changes.values()):
        faulty_weight = sum(weight for node, weight in enumerate(weights) if node in run.faulty_nodes)
        if faulty_weight > max(0, protocol.get_fault_limit(sum(weights))):
            return None
    highest_height = max(heights.values())
    rounds = {node: memory.nodes["round_number"].item(node) for node in heights}
    if protocol.has_connections:
        rounds |= _read_vote_rounds(run, heights)
    weights = changes[max(key for key in changes if key <= highest_height)]
    records = memory.get_records()
    finalizations = records[(records["kind"] == abi.FINALIZE) & np.isin(records["node"], [*heights])]
    return StalledState(
        heights,
        rounds,
        weights,
        _count_injected_rounds(run, highest_height + 1),
        applied_heights=dict(finalizations[["node", "height"]].tolist()),
        values={report.height: report.value for report in reports},
    )


def must_recover(run: Run) -> bool:
    """Test whether the daemons of `run` would get a blocking report if they stayed without a leader."""
    descriptions = (get_description(run.runtimes[name]) for name in run.client_names)
    if run.faulty_nodes or any(item and item.allow_stalls for item in descriptions):
        return False
    heights = {node: run.memory.nodes["finalized_height"].item(node) for node in select_members(run)}
    stalled = _read_stalled_state(run, heights)
    return stalled is not None and not run.protocol.is_stall_allowed(run.scenario, stalled)


def _has_pending_restart(run: Run, nodes: Collection[int]) -> bool:
    """Test whether one of `nodes` is down, or still within the grace period of a stop."""
    memory = run.memory
    if any(memory.statuses[node] == state.DOWN for node in nodes):
        return True
    rows = memory.rows[: memory["row_count"]]
    is_pending = (rows["action"] == state.CRASH) & (rows["amount"] > 0) & (rows["end_time"] > memory["now"])
    masks = rows[is_pending][["targets_low", "targets_high"]].tolist()
    return any(mask[node >> 6] >> (node & 63) & 1 for mask in masks for node in nodes)


def summarize_run(run: Run, reason: int) -> RunResult:
    """Return the result of `run`, which the kernel ended for `reason`."""
    memory = run.memory
    nodes = memory.nodes[: memory["instance_count"]]
    is_truncated = memory["logged_step_count"] < memory["step_count"]
    if reason == state.EXHAUSTED:
        if (node := _find_flooding_node(run)) is not None:
            run.add_failure(node, "output exceeds the capacity of a run")
        if node is None or memory["has_shadows"]:
            reason, is_truncated = state.STOPPED, True
    is_counted = (nodes["is_honest"] != 0) & (nodes["is_absent"] == 0) & (nodes["status"] != state.FAILED)
    heights = dict(
        zip(np.flatnonzero(is_counted).tolist(), nodes["finalized_height"][is_counted].tolist(), strict=True)
    )
    ending: Ending = "stopped" if reason == state.STOPPED else "finished"
    if reason != state.STOPPED and min(heights.values(), default=0) < run.scenario.heights:
        ending = "lag" if max(heights.values(), default=0) >= run.scenario.heights else "stall"
    rejections = find_rejected_block(run) if run.protocol.has_connections else []
    if rejections and ending in ("lag", "stall"):
        ending = "rejection"
    rows = memory.rows[: memory["row_count"]]
    masks = _list_compared_clients(run)
    judgement = judge_run(run)
    fork_heights = [fork.height for fork in (*judgement.divergences, *judgement.over_budget_forks)]
    log = KernelStepLog(run, fork_heights + [report.height for report in judgement.contradictions])
    # A fork loses the writes of one side, and its finding says more.
    has_checks = run.protocol.has_connections and not judgement.divergences
    lost_writes = find_lost_write(run, must_recover) if has_checks else []
    block_violations = run.protocol.judge_blocks(log, rejections) if run.protocol.has_connections else ()
    violations = (*run.protocol.find_violations(run.scenario, log), *lost_writes, *block_violations)
    is_undecided = run.protocol.has_connections and not violations
    return RunResult(
        ending=ending,
        divergences=judgement.divergences,
        contradictions=judgement.contradictions,
        failures=tuple(run.state.failures),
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
        features=tuple(memory.new_features[: memory["feature_count"]].tolist()),
        violations=violations,
        confirming_faults=tuple(
            run.protocol.list_confirming_faults(run.scenario, log) if is_undecided else ()
        ),
        output_size=int(nodes["output_size"].sum()),
        over_budget_forks=judgement.over_budget_forks,
        is_truncated=is_truncated,
        last_round=_get_last_round(run, heights) if ending in ("lag", "stall") else 0,
        quiet_round_count=_count_quiet_rounds(run, heights) if ending in ("lag", "stall") else 0,
        stalled_state=_read_stalled_state(run, heights) if ending in ("lag", "stall") else None,
        has_pending_restart=ending == "finished" and _has_pending_restart(run, heights),
        events=read_daemon_events(memory) if run.protocol.has_connections else (),
        code_steps=read_code_steps(memory, run.client_names) if run.protocol.has_connections else (),
        accepting_nodes=read_accepting_nodes(memory) if run.protocol.has_connections else frozenset(),
        rule_start_times=read_start_times(memory) if run.protocol.has_connections else {},
        faulty_finalized_heights={
            node: int(nodes["finalized_height"][node])
            for node in sorted(run.faulty_nodes - heights.keys())
            if nodes["status"][node] != state.FAILED
        },
    )
