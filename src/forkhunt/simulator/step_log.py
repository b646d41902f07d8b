"""Reads the kernel's log of steps, for the rule monitor of a plug-in."""

import ctypes
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from forkhunt.model import abi
from forkhunt.model.violation import LoggedStep
from forkhunt.runtimes.compilation import compile_entry
from forkhunt.simulator.entries import select_record
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import STATES_TYPE, Table, read_payload
from forkhunt.simulator.run import Run
from forkhunt.simulator.state import NONE, KernelStates


@compile_entry(STATES_TYPE)
def _select_injected_messages(states: KernelStates) -> int:
    state, count = states[0], 0
    for index in range(state.record_count):
        record = state.records[index]
        if record.kind == abi.SEND and record.input_type == NONE:
            count = select_record(state, count, record, index)
    return count


class KernelStepLog:
    """The `StepLog` of a run. A compiled monitor reads `memory` directly."""

    def __init__(self, run: Run, fork_heights: Iterable[int]) -> None:
        self.memory, self.client_names = run.memory, run.client_names
        self.honest_nodes = frozenset(range(len(run.scenario.clients))) - run.faulty_nodes
        self.fork_heights = frozenset(fork_heights)
        self._disks = run.state.disks

    def read_steps(self, node: int, first_step: int = 0, end_step: int | None = None) -> list[LoggedStep]:
        """Return the steps of `node` whose indexes are from `first_step` to below `end_step`."""
        steps = self.memory.steps[: self.memory["logged_step_count"]][first_step:end_step]
        return [
            self._read_step(first_step + index) for index in np.flatnonzero(steps["node"] == node).tolist()
        ]

    def list_earlier_clients(self, step_index: int) -> tuple[str, ...]:
        """Return the other builds that the node of that step ran before it."""
        earlier_steps, step = self.memory.steps[:step_index], self.memory.steps[step_index]
        clients = np.unique(earlier_steps["client"][earlier_steps["node"] == step["node"]])
        return tuple(self.client_names[client] for client in clients if client != step["client"])

    def list_sends(self, message_type: int) -> list[tuple[LoggedStep, bytes]]:
        """Return each message of that type that a node sent, with its step, in time order."""
        records, steps = self.memory.get_records(), self.memory.steps[: self.memory["logged_step_count"]]
        is_sent = (records["kind"] == abi.SEND) & (records["input_type"] != NONE)
        is_selected = (records["type"] == message_type) & (records["node"] < self.memory["instance_count"])
        indexes = np.flatnonzero(is_sent & is_selected)
        step_indexes = np.searchsorted(steps["record_end"], indexes, side="right").tolist()
        return [
            (self._read_step(step_index), read_payload(records[index]))
            for step_index, index in zip(step_indexes, indexes, strict=True)
            if step_index < len(steps)
        ]

    def list_recoveries(self) -> list[tuple[LoggedStep, Mapping[int, bytes]]]:
        """Return one late restart of each client's honest nodes: its first step, and its files by id."""
        # A run keeps only the disk of each node's last crash.
        nodes = sorted(
            self.honest_nodes & self._disks.keys(), key=lambda node: (self._disks[node].first_record, node)
        )
        steps, recoveries = self.memory.steps[: self.memory["logged_step_count"]], []
        for node in {self.memory.nodes["client"][node]: node for node in nodes}.values():
            crash = self._disks[node]
            first_step = bisect_left(steps["first_record"], crash.first_record)
            indexes = first_step + np.flatnonzero(steps["node"][first_step:] == node)
            later_steps = (self._read_step(int(index)) for index in indexes)
            if step := next((step for step in later_steps if step.is_start), None):
                recoveries.append((step, crash.disk.files))
        return recoveries

    def list_injected_messages(self) -> list[bytes]:
        """Return the messages that rules injected, in time order."""
        count = _select_injected_messages(self.memory.states)
        return [payload.tobytes() for _, _, payload in self.memory.read_selection(count)]

    def select_violations(self, rows: Table) -> Iterator[np.void]:
        """Yield those of `rows` that `RunResult.violations` lists, in its order.

        A row has the fields `step_index`, `rule`, `height` and `round_number`.
        """
        rows = rows[np.lexsort((rows["round_number"], rows["height"], rows["step_index"]))]
        clients = self.memory.steps["client"][rows["step_index"]].tolist()
        seen: set[tuple[int, ...]] = set()
        for index, (rule, height) in enumerate(rows[["rule", "height"]].tolist()):
            key = clients[index], rule
            if key not in seen or (height in self.fork_heights and (*key, height) not in seen):
                seen |= {key, (*key, height)}
                yield rows[index]

    def _read_step(self, index: int) -> LoggedStep:
        memory = self.memory
        time_ms, input_end, first_record, record_end, node, client_index, _ = memory.steps[index].tolist()
        client = self.client_names[client_index]
        first_input = memory.steps["input_end"][index - 1] if index else 0
        inputs = _read_records(memory.records[memory.inputs[first_input:input_end]])
        outputs = _read_records(memory.records[first_record:record_end])
        reports = (decode_finalization(node, client, data) for kind, data in outputs if kind == abi.FINALIZE)
        return LoggedStep(
            step_index=index,
            time_ms=time_ms,
            node=node,
            client=client,
            is_start=any(kind == abi.START for kind, _ in inputs),
            received=[data for kind, data in inputs if kind == abi.SEND],
            sent=[data for kind, data in outputs if kind == abi.SEND],
            finalized=[(report.height, report.value) for report in reports],
        )


def _read_records(records: Table) -> list[tuple[int, bytes]]:
    columns = (records[name].tolist() for name in ("kind", "address", "header"))
    return [
        (kind, ctypes.string_at(address, header >> 32))
        for kind, address, header in zip(*columns, strict=True)
    ]
