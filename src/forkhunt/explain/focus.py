"""Chooses the node whose view of a run is the evidence."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from forkhunt.explain.faulty_step import Evidence, FaultyStep
from forkhunt.explain.timeline import TimelineEvent
from forkhunt.model import abi
from forkhunt.model.behavior import Deviation
from forkhunt.model.violation import NO_HEIGHT, Violation
from forkhunt.observers.symptoms import is_fork
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import get_crashing_nodes
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage.detection.reports import identify_violation
from forkhunt.triage.replay.opened_bundle import OpenBundle


class Focus(NamedTuple):
    """An explanation shows what `node` saw and did at `heights`, up to `time_ms`.

    `fault` is what the node did wrong, and `faulty_step` where it did so.
    """

    node: int
    time_ms: int | None
    heights: range
    fault: Evidence | None = None
    faulty_step: FaultyStep | None = None


def choose_focus(
    simulator: Simulator,
    opened: OpenBundle,
    result: RunResult,
    divergence: Divergence | None,
    deviation: Deviation | None,
) -> Focus:
    """Prefer a node that broke a rule, then one that deviated, then one that contradicted itself."""
    report = opened.bundle.report
    kind, last_height = report and report.kind, divergence.height if divergence else 0
    if violation := _find_violation(opened, result, divergence):
        first_height = height = violation.height
        if height == NO_HEIGHT:
            height = _find_working_height(simulator, opened, violation.node, violation.time_ms)
            first_height = max(1, min(height, last_height or height) - 1)
        heights = range(first_height, max(height, last_height) + 1)
        return Focus(violation.node, violation.time_ms, heights, violation)
    if deviation is not None:
        heights = range(deviation.height, max(deviation.height, last_height) + 1)
        return Focus(deviation.node, deviation.time_ms, heights, deviation)
    for second in result.contradictions:
        if kind == "self_contradiction" or second.height <= last_height:
            reports = _list_finalizations(simulator, opened, second.node)
            time_ms = next((time_ms for time_ms, finalization in reports if finalization == second), None)
            # The second value comes after a restart, which can be at any later height.
            height = _find_working_height(simulator, opened, second.node, time_ms)
            return Focus(second.node, time_ms, range(second.height, max(height, second.height) + 1), second)
    if divergence is not None:
        crashing_nodes = get_crashing_nodes(opened.scenario)
        *_, node = min(
            (len(side.nodes), node not in crashing_nodes, node)
            for side in divergence.sides
            for node in side.nodes
        )
        return Focus(node, None, range(max(1, last_height - 1), last_height + 1))
    if result.failures and (kind in ("client_failure", "slow_step") or not result.finalized_heights):
        named = (failure for failure in result.failures if report and failure.client == report.client)
        failure = next(named, result.failures[0])
        height = _find_working_height(simulator, opened, failure.node, None)
        return Focus(failure.node, failure.time_ms, range(height, height + 1), failure)
    return _choose_slowest_node(opened, result)


def find_rarest_event(events: Sequence[TimelineEvent], node: int) -> TimelineEvent | None:
    """Return the daemon event of `node` whose name is the least frequent in `events`, and then the latest."""
    counts = Counter(event.name for event in events)
    candidates = (event for event in reversed(events) if event.name and event.node == node)
    return min(candidates, key=lambda event: counts[event.name], default=None)


def _find_violation(opened: OpenBundle, result: RunResult, divergence: Divergence | None) -> Violation | None:
    cause, report = opened.bundle.cause, opened.bundle.report
    if divergence is not None and is_fork(opened.protocol, divergence):
        violations, suspects = result.list_violations(divergence.height), cause.clients if cause else ()
        rule = cause and cause.broken_rule and cause.broken_rule.rule
        return min(
            violations,
            key=lambda violation: (violation.client not in suspects, violation.rule != rule),
            default=None,
        )
    for violation in result.violations:
        identity = identify_violation(violation)
        if report and (identity.kind, identity.key) == (report.kind, report.key):
            return violation
    return None


def _choose_slowest_node(opened: OpenBundle, result: RunResult) -> Focus:
    """Prefer a node of the client that the report names, even if others are further behind."""
    report, clients = opened.bundle.report, opened.scenario.clients
    suspects = report.named_clients if report else ()
    ranks = (
        (clients[node] not in suspects, height, node) for node, height in result.finalized_heights.items()
    )
    _, height, node = min(ranks, default=(False, 0, 0))
    first_height = min(result.finalized_heights.values(), default=0) + 1
    return Focus(node, None, range(first_height, height + 2))


def _list_finalizations(
    simulator: Simulator, opened: OpenBundle, node: int
) -> list[tuple[int, Finalization]]:
    finalizations = []

    def collect_finalizations(step: TraceStep) -> None:
        for kind, _, payload in step.outputs:
            if kind == abi.FINALIZE:
                finalizations.append((step.time_ms, decode_finalization(node, step.client, payload)))

    simulator.run(opened.scenario, on_step=collect_finalizations, traced_node=node)
    return finalizations


def _find_working_height(simulator: Simulator, opened: OpenBundle, node: int, time_ms: int | None) -> int:
    """Return the height after the highest that `node` had finalized at `time_ms`, or at the end."""
    reports = _list_finalizations(simulator, opened, node)
    return 1 + max(
        (report.height for time, report in reports if time_ms is None or time <= time_ms), default=0
    )
