"""The steps of a run, regenerated on demand."""

import ctypes
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from forkhunt.model import abi
from forkhunt.model.daemon import Daemon
from forkhunt.simulator import state
from forkhunt.simulator.run import Run, TracedCrash

# (kind, argument, payload), as in spec/abi.md.
AbiRecord = tuple[int, int, bytes]


class NodeStart(NamedTuple):
    """A node starts on the ABI files `files`. `daemon` is None for a WebAssembly build."""

    files: Mapping[int, bytes]
    crash: TracedCrash | None
    daemon: Daemon | None
    identity: int
    genesis: bytes


class TraceStep(NamedTuple):
    """One call of a client.

    `outputs` ends where a crash cut the batch, and `lost_outputs` is the rest.
    `event_count` is the run's total after this step.
    `shadow_outputs` has, by client name, what each running shadow of the node made of the same inputs.
    `forged_inputs` are the messages that a rule has injected to the node, even if a client also sent them.
    """

    step_index: int
    event_count: int
    time_ms: int
    node: int
    client: str
    inputs: list[AbiRecord]
    outputs: list[AbiRecord]
    lost_outputs: list[AbiRecord]
    has_crashed: bool
    has_failed: bool
    log: bytes
    shadow_outputs: dict[str, list[AbiRecord]]
    forged_inputs: list[AbiRecord]
    # Only in the first step of an instance.
    start: NodeStart | None = None


def read_step(run: Run) -> TraceStep | None:
    """Return the step that a single-stepping kernel just made, before its requests are served."""
    memory = run.memory
    node = memory["last_node"]
    if node == state.NONE:
        return None
    row = memory.nodes[node]
    inputs = abi.decode_records(memory.scratch[8 : 8 + memory["inbox_length"]].tobytes())
    outputs, has_crashed = _read_outbox(row), bool(row["status"] == state.DOWN)
    return TraceStep(
        step_index=memory["step_count"] - 1,
        event_count=memory["event_count"],
        time_ms=memory["now"],
        node=node,
        client=run.client_names[row["client"]],
        inputs=inputs,
        outputs=outputs,
        lost_outputs=_read_outbox(row, "complete_outbox_length")[len(outputs) :] if has_crashed else [],
        has_crashed=has_crashed,
        has_failed=bool(row["status"] == state.FAILED),
        log=run.instances[node].read_log(),
        shadow_outputs={
            run.client_names[shadow["client"]]: _read_outbox(shadow)
            for shadow in memory.nodes[row["first_shadow"] :][: row["shadow_count"]]
            if shadow["status"] == state.RUNNING
        },
        forged_inputs=[
            record
            for record in inputs
            if record[0] == abi.MESSAGE and run.state.injection_targets.get(record[1:], 0) >> node & 1
        ],
        start=_read_start(run, node) if inputs[0][0] == abi.START else None,
    )


def _read_start(run: Run, node: int) -> NodeStart:
    row = run.memory.nodes[node]
    daemon = getattr(run.runtimes[run.client_names[row["client"]]], "daemon", None)
    files = run.get_crash_state(node).disk.files
    return NodeStart(files, run.state.last_crashes.get(node), daemon, int(row["identity"]), run.genesis)


def _read_outbox(row: np.void, length_field: str = "outbox_length") -> list[AbiRecord]:
    return abi.decode_records(ctypes.string_at(int(row["outbox_address"]), int(row[length_field])))
