"""Reads the events of described daemons from a run's records."""

from collections.abc import Sequence

from forkhunt.model import abi
from forkhunt.model.events import (
    ACCEPTANCE_EVENT,
    CODE_EVENT,
    EVENT_HEADER,
    FILE_EVENT,
    LOG_EVENT,
    REQUEST_EVENT,
    CodeStep,
    DaemonEvent,
)
from forkhunt.simulator.memory import KernelMemory, read_payload
from forkhunt.simulator.state import NONE, START_RULE

_FIELDS = ["header", "address", "time", "node", "state_code", "height", "round_number"]


def read_daemon_events(memory: KernelMemory) -> tuple[DaemonEvent, ...]:
    """Return the named log lines, requests and file operations of the run in `memory`, in time order."""
    records, arena, arena_address = memory.get_records(), memory.arena.data, memory["arena_address"]
    events = []
    for header, address, time_ms, node, restart_count, *position in records[records["kind"] == abi.EVENT][
        _FIELDS
    ].tolist():
        if header >> 16 & 0xFFFF not in (LOG_EVENT, FILE_EVENT, REQUEST_EVENT):
            continue
        start = address - arena_address
        text = str(arena[start + EVENT_HEADER.size : start + (header >> 32)], errors="replace")
        name, _, detail = text.partition(" ")
        is_file_operation = header >> 16 & 0xFFFF == FILE_EVENT
        events.append(DaemonEvent(time_ms, node, restart_count, is_file_operation, name, detail, *position))
    return tuple(events)


def read_code_steps(memory: KernelMemory, client_names: Sequence[str]) -> tuple[CodeStep, ...]:
    """Return the steps of the run in `memory` that hit traced breakpoints, in time order."""
    records = memory.get_records()
    records = records[(records["kind"] == abi.EVENT) & (records["header"] >> 16 & 0xFFFF == CODE_EVENT)]
    positions = records[["time", "node", "state_code", "client"]].tolist()
    return tuple(
        CodeStep(
            time_ms, node, restart_count, client_names[client], read_payload(record)[EVENT_HEADER.size :]
        )
        for record, (time_ms, node, restart_count, client) in zip(records, positions, strict=True)
    )


def read_accepting_nodes(memory: KernelMemory) -> frozenset[int]:
    """Return the nodes whose daemon accepted a transaction."""
    records = memory.get_records()
    events = records[records["kind"] == abi.EVENT]
    return frozenset(events["node"][events["header"] >> 16 & 0xFFFF == ACCEPTANCE_EVENT].tolist())


def read_start_times(memory: KernelMemory) -> dict[int, int]:
    """Return when each rule that fired first did so, by rule index."""
    rows = memory.rows[: memory["row_count"]]
    rows = rows[(rows["end_time"] != NONE) & (rows["action"] != START_RULE)]
    starts = zip(rows["rule_index"].tolist(), (rows["end_time"] - rows["duration_ms"]).tolist(), strict=True)
    return dict(sorted(starts, reverse=True))
