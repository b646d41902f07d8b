"""The real engine, with a second observer that reads the kernel's records of each run as the run closes."""

import os
from itertools import combinations
from pathlib import Path

from forkhunt.engine.local import create_engine
from forkhunt.model import abi
from forkhunt.model.protocol import OTHER_DECISION
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.run import Run
from forkhunt.simulator.summary import judge_run

FACTORY = "watching_engine:create_watched_engine"
PATH_VARIABLE = "WATCHED_DIFFERENCE_PATH"
_close_run = Run.close


def has_different_values(run):
    """Test for a divergence, or for two values of any nodes or shadows that no faulty node explains."""
    records = run.memory.get_records()
    by_height = {}
    for record in records[records["kind"] == abi.FINALIZE]:
        report = decode_finalization(0, "", read_payload(record))
        by_height.setdefault(report.height, {})[report.value] = report.detail
    pairs = (pair for values in by_height.values() for pair in combinations(values.items(), 2))
    labels = (run.protocol.describe_value_difference(*pair) for pair in pairs)
    # After a crash, a shadow can cast another vote than its node, and count it.
    is_comparable = not run.faulty_nodes and not run.state.disks
    return any(label != OTHER_DECISION or is_comparable for label in labels) or bool(
        judge_run(run).divergences
    )


def close_watched_run(run):
    switches = (getattr(runtime, "switch_bytes", None) for runtime in run.runtimes.values())
    is_modified = any(table is not None and table.any() for table in switches)
    if run.instances and not is_modified and has_different_values(run):
        Path(os.environ[PATH_VARIABLE]).touch()
    _close_run(run)


def create_watched_engine(protocol_name, builds):
    Run.close = close_watched_run
    return create_engine(protocol_name, builds)
