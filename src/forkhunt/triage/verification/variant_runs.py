"""Tests whether the current builds faced the input with which a timing variant diverged on the old ones.

Without comparable outputs, a run can also pass because a fault never fired, or a value was never reported.
"""

from collections import defaultdict
from collections.abc import Collection, Hashable

import numpy as np
from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.segment import RESULTS_SEPARATOR
from forkhunt.observers.symptoms import is_fork
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.run import Run

# By node and height of a daemon's report, whether it has execution results.
_Reports = dict[tuple[int, int], bool]


def _has_results(value: bytes) -> bool:
    _, separator, results = value.rpartition(RESULTS_SEPARATOR)
    return bool(separator and results)


def copy_triggers(variant: Scenario, original: Scenario, retargeted: Scenario) -> Scenario:
    """Return the timing `variant` of `original`, with the triggers in which `retargeted` differs."""
    rules = list(variant.rules)
    for index, (old, new) in enumerate(zip(original.rules, retargeted.rules, strict=True)):
        if old.at != new.at:
            rules[index] = structs.replace(
                rules[index], at=structs.replace(new.at, time_ms=rules[index].at.time_ms)
            )
    return structs.replace(variant, rules=tuple(rules))


class VariantRuns:
    """The runs of one variant on the current builds. `expected_rules` fired in the finding's own run."""

    def __init__(self, protocol: Protocol, expected_rules: Collection[int]) -> None:
        self._protocol, self._expected_rules = protocol, expected_rules
        self._runs: defaultdict[Hashable, list[tuple[frozenset[int], _Reports]]] = defaultdict(list)

    def observe_run(self, successors: Hashable, run: Run, result: RunResult) -> RunResult:
        """Add a run in which the builds `successors` have the roles of the suspects."""
        reports = _Reports()
        if self._protocol.has_connections:
            records = run.memory.get_records()
            for index in np.flatnonzero(records["kind"] == abi.FINALIZE):
                report = decode_finalization(int(records[index]["node"]), "", read_payload(records[index]))
                key = report.node, report.height
                reports[key] = reports.get(key, False) or _has_results(report.value)
        self._runs[successors].append((result.fired_rules, reports))
        return result

    def covers_hit(self, hit: Hit) -> bool:
        """Test whether each successor had a run with the faults of the old `hit`, and its values."""
        expected_rules = hit.result.fired_rules.intersection(self._expected_rules)
        return self._protocol.has_comparable_outputs or all(
            any(
                expected_rules <= fired_rules and self._has_values(reports, hit)
                for fired_rules, reports in runs
            )
            for runs in self._runs.values()
        )

    def _has_values(self, reports: _Reports, hit: Hit) -> bool:
        """Test whether a node of each side of `hit` reports the part of the value that differed there."""
        # A run ends at `heights`, although nodes can go on while others lag.
        height, is_forking = (
            min(hit.divergence.height, hit.scenario.heights),
            is_fork(self._protocol, hit.divergence),
        )
        for side in hit.divergence.sides if self._protocol.has_connections else ():
            needs_results = not is_forking and _has_results(side.value)
            keys = ((node, height) for node in side.nodes if (node, height) in reports)
            if not any(reports[key] or not needs_results for key in keys):
                return False
        return True
