"""Tests whether a run of the new builds faced what made an old run show its bug.

A run of a daemon can also pass because a fault never fired, a transaction was refused, a log line was
reworded, or a value was never reported.
"""

import re
import zlib
from collections.abc import Collection
from typing import Final, NamedTuple

import numpy as np

from forkhunt.model import abi
from forkhunt.model.events import CHECK_PREFIX, REPLY_PREFIX
from forkhunt.model.fixes import FixReason
from forkhunt.model.node_rules import list_effects
from forkhunt.model.protocol import Protocol
from forkhunt.model.requests import get_request
from forkhunt.model.scenario import Scenario
from forkhunt.model.segment import RESULTS_SEPARATOR
from forkhunt.model.violation import LOST_WRITE, Violation
from forkhunt.observers.symptoms import is_fork
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage.detection.reports import ReportEvidence

# The log patterns that the rule monitor reads.
_VOTE_EVENT: Final = re.compile(r"prevote|precommit|leader|vote\d+")


class ObservedRun(NamedTuple):
    """A run. `values` has when a node first reported each value, by node and height.

    Each of `outputs` is the time, the node and the checksum of a write or a message.
    """

    scenario: Scenario
    result: RunResult
    values: dict[tuple[int, int], dict[bytes, int]]
    outputs: set[tuple[int, int, int]]


class OldHit(NamedTuple):
    """A run of the old builds, and the `evidence` of the item in it. None stands for the whole run."""

    scenario: Scenario
    result: RunResult
    evidence: ReportEvidence | None


def observe_run(simulator: Simulator, scenario: Scenario, *, has_outputs: bool = False) -> ObservedRun:
    """Run `scenario`. `has_outputs` makes it slower, since no step can then come from the cache."""
    values: dict[tuple[int, int], dict[bytes, int]] = {}
    outputs: set[tuple[int, int, int]] = set()

    def read_values(run: Run, result: RunResult) -> RunResult:
        records = run.memory.get_records()
        for index in np.flatnonzero(records["kind"] == abi.FINALIZE):
            report = decode_finalization(int(records[index]["node"]), "", read_payload(records[index]))
            values.setdefault((report.node, report.height), {}).setdefault(
                report.value, int(records[index]["time"])
            )
        return result

    def read_outputs(step: TraceStep) -> None:
        payloads = (payload for kind, _, payload in step.outputs if kind in (abi.SEND, abi.WRITE))
        outputs.update((step.time_ms, step.node, zlib.crc32(payload)) for payload in payloads)

    result = simulator.run(scenario, observers=[read_values], on_step=read_outputs if has_outputs else None)
    return ObservedRun(scenario, result, values, outputs)


def _has_results(value: bytes) -> bool:
    _, separator, results = value.rpartition(RESULTS_SEPARATOR)
    return bool(separator and results)


def _has_values(protocol: Protocol, divergence: Divergence, height: int, new: ObservedRun) -> bool:
    """Test whether a node of each side reports the part of the value that differed in `divergence`."""
    is_forking = is_fork(protocol, divergence)
    return all(
        any(
            is_forking or _has_results(value) or not _has_results(side.value)
            for node in side.nodes
            for value in new.values.get((node, height), ())
        )
        for side in divergence.sides
    )


def _has_votes(old: OldHit, violation: Violation, new: ObservedRun) -> bool:
    """Test whether the node of `violation` still logs the votes that showed it."""
    step = violation.node, violation.time_ms
    names = {item.name for item in old.result.events if (item.node, item.time_ms) == step}
    logged = {item.name for item in new.result.events if item.node == violation.node}
    return all(name in logged for name in names if _VOTE_EVENT.fullmatch(name))


def _find_missed_request(old: OldHit, new: ObservedRun) -> str | None:
    """Return an event that only `old` has: a rule's reply or effect, or the check of its lost write."""
    requests = filter(None, map(get_request, old.scenario.rules))
    replies = {REPLY_PREFIX + request.request for request in requests}
    has_loss = isinstance(old.evidence, Violation) and old.evidence.rule == LOST_WRITE
    names = {
        event.name
        for event in old.result.events
        if event.name in replies or (has_loss and event.name.startswith(CHECK_PREFIX))
    }
    # A missing reply explains a missing check, and sorts after it.
    missed = names - {event.name for event in new.result.events}
    return max(missed | (list_effects(old.result.events) - list_effects(new.result.events)), default=None)


def _list_expected_heights(protocol: Protocol, old: OldHit) -> dict[int, int]:
    """Return, by node, the height that it must reach to be past the bug."""
    # A run ends at `heights`, although nodes can go on while others lag.
    limit = old.scenario.heights
    match old.evidence:
        case Divergence(height=height, sides=sides):
            failed = {failure.node for failure in old.result.failures}
            return {node: min(height, limit) for side in sides for node in side.nodes if node not in failed}
        case ClientFailure(node=node) if protocol.has_connections:
            return {node: min(max(old.result.finalized_heights.values(), default=1), limit)}
    return {}


def list_missed_inputs(
    protocol: Protocol, old: OldHit, new: ObservedRun, rule_indexes: Collection[int], clients: tuple[str, ...]
) -> list[FixReason]:
    """Return what `old` had and `new` lacks. Only `rule_indexes` must fire. `clients` are for messages."""
    reasons = []
    heights = {**new.result.faulty_finalized_heights, **new.result.finalized_heights}
    expected_heights = _list_expected_heights(protocol, old)
    if missed := sorted(node for node, height in expected_heights.items() if heights.get(node, 0) < height):
        reasons.append(FixReason("missed_nodes", fields=(("nodes", tuple(missed)),)))
    if not protocol.has_connections:
        return reasons
    if rules := sorted(old.result.fired_rules.intersection(rule_indexes) - new.result.fired_rules):
        reasons.append(FixReason("missed_rules", fields=(("rules", tuple(rules)),)))
    old_clients = {old.scenario.clients[node] for node in old.result.accepting_nodes}
    if old_clients - {old.scenario.clients[node] for node in new.result.accepting_nodes}:
        reasons.append(FixReason("missed_transactions", clients))
    if event := _find_missed_request(old, new):
        reasons.append(FixReason("missed_request", clients, fields=(("event", event),)))
    if isinstance(old.evidence, Violation) and not _has_votes(old, old.evidence, new):
        reasons.append(FixReason("missed_votes", clients))
    if isinstance(old.evidence, Divergence) and not missed:
        height = min(old.evidence.height, old.scenario.heights)
        # A node that installs a snapshot can skip the height at which the run may end.
        if not any(_has_values(protocol, old.evidence, item, new) for item in (height, old.evidence.height)):
            reasons.append(FixReason("missed_values", fields=(("height", height),)))
    return reasons
