"""Checkpoints: a run resumes from one if it differs from the saved run only in later rules."""

from bisect import bisect_left
from operator import itemgetter
from typing import Final

import numpy as np
from msgspec import structs

from forkhunt.runtimes.interface import SnapshotError, Snapshots
from forkhunt.simulator.run import Run, get_crashing_nodes
from forkhunt.simulator.state import STATE

_ROW_TYPE: Final = STATE["rows"].base


def _count_early_rows(run: Run, height: int) -> int:
    return bisect_left(run.rule_table.rows, height, key=itemgetter(0))


def _describe_prefix(run: Run, height: int) -> object:
    """Return everything that decides how `run` goes before its first output at `height`."""
    table, scenario = run.rule_table, run.scenario
    rows = np.array(table.rows[: _count_early_rows(run, height)], _ROW_TYPE)
    rules = [(scenario.rules[index], table.transactions.get(index)) for index in rows["rule_index"].tolist()]
    # These two fields differ between runs that are otherwise equal.
    rows["address"] = rows["rule_index"] = 0
    return structs.replace(scenario, rules=()), run.genesis, run.faulty_nodes, rules, rows.tobytes()


def _get_snapshots(run: Run, node: int) -> Snapshots:
    client = run.client_names[run.memory.nodes["client"].item(node)]
    if (snapshots := run.runtimes[client].snapshots) is None:
        raise SnapshotError(f"the runtime of client {client!r} has no snapshots")
    return snapshots


class Checkpoint:
    """A paused run. Records are append-only, so it is valid until a run starts from an earlier point."""

    def __init__(self, run: Run) -> None:
        memory = run.memory
        self.height = memory["highest_output_height"] + 1
        self._prefix = _describe_prefix(run, self.height)
        self._crashing_nodes = frozenset(
            np.flatnonzero(memory.nodes["keeps_disk"][: memory["instance_count"]]).tolist()
        )
        self._progress = memory.rows[["skip", "end_time"]][: _count_early_rows(run, self.height)].tolist()
        live_parts = (
            memory.header,
            memory.nodes[: run.get_shadows(memory["instance_count"] - 1).stop],
            memory.partitions[: memory["partition_count"]],
            memory.heights[: memory["highest_any_height"] + 1],
            memory.events[: memory["event_top"]],
        )
        self._copies = [(part, part.copy()) for part in live_parts]
        self._snapshots = {
            node: _get_snapshots(run, node).save(instance) for node, instance in run.instances.items()
        }
        self._state = run.state.copy()

    def is_usable_for(self, run: Run) -> bool:
        """Test whether `run`, started from time 0, would reach exactly this state."""
        return get_crashing_nodes(run.scenario) <= self._crashing_nodes and (
            _describe_prefix(run, self.height) == self._prefix
        )

    def restore(self, run: Run) -> None:
        """Put `run`, which has not started, into this state."""
        memory = run.memory
        for part, copy in self._copies:
            part[:] = copy
        run.load_rows()
        if self._progress:
            memory.rows[["skip", "end_time"]][: len(self._progress)] = self._progress
        run.state = self._state.copy()
        for node, snapshot in self._snapshots.items():
            row = memory.nodes[node]
            instance = run.instances[node] = _get_snapshots(run, node).restore(snapshot)
            row["context"], row["step_address"] = instance.context, instance.step_address
            row["inbox_address"] = instance.inbox_address
