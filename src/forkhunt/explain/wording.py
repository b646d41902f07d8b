"""The text of behaviors, causes and reports. No id, key or comparison depends on it."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Final

import msgspec
from msgspec import structs

from forkhunt.model.behavior import Behavior, BehaviorKind, Deviation
from forkhunt.model.finding import Cause, Report
from forkhunt.model.triggers import Trigger
from forkhunt.simulator.oracle import Finalization
from forkhunt.simulator.result import ClientFailure, Equivocation

if TYPE_CHECKING:
    from forkhunt.simulator.trace import TraceStep
    from forkhunt.triage.reports import ObservedReport

_PREDICATES: Final[dict[BehaviorKind, str]] = {
    "different_value": "finalizes {}",
    "unjustified_value": "finalizes without evidence on {}",
    "different_message": "sends a different {}",
    "unjustified_message": "sends an unjustified {}",
    "fork": "forks",
    "mixed_fork": "agrees with itself here, but a mixed cluster forks",
}


def format_labels(behavior: Behavior) -> str:
    """Return the plug-in's labels in `behavior`."""
    return " instead of ".join(filter(None, (behavior.label, behavior.expected_label)))


def format_behavior(behavior: Behavior) -> str:
    """Describe `behavior` as a predicate whose subject is a client."""
    predicate = _PREDICATES[behavior.kind].format(format_labels(behavior))
    return f"{predicate} after a restart" if behavior.is_after_restart else predicate


def format_trigger(trigger: Trigger) -> list[str]:
    """Describe each header feature and each rule of `trigger`."""
    return sorted([*(f"genesis: {feature}" for feature in trigger.header), *map(" & ".join, trigger.rules)])


def format_summary(cause: Cause) -> str:
    """Describe `cause` in one line."""
    predicate = (
        format_behavior(cause.behavior) if cause.is_fork else f"computes {format_labels(cause.behavior)}"
    )
    conditions = f", given: {'; '.join(format_trigger(cause.trigger))}" if cause.trigger else ""
    return f"{' and '.join(cause.clients) or 'every build'} {predicate}{conditions}"


def convert_cause(cause: Cause) -> dict[str, Any]:
    """Return the JSON object for `cause`, whose `deviation` and `trigger` are text."""
    deviation = format_behavior(cause.behavior) if cause.is_fork else format_labels(cause.behavior)
    fields: dict[str, Any] = msgspec.to_builtins(cause)
    return fields | {"deviation": deviation, "trigger": format_trigger(cause.trigger)}


def convert_deviation(deviation: Deviation) -> dict[str, Any]:
    """Return the JSON object for `deviation`."""
    text = {"behavior": format_behavior(deviation.behavior), "payload": deviation.payload.hex()}
    return deviation._asdict() | text


def format_equivocation(equivocation: Equivocation) -> str:
    """Say which node signed what."""
    node, client, height, round_number, time_ms, votes = equivocation
    position = f"height {height}, round {round_number}"
    return f"{client} signed two votes at {position} on node {node}, the second at {time_ms} ms: {votes}"


def add_report_message(observed: ObservedReport) -> Report:
    """Return the report of `observed`, with a message that describes its evidence."""
    report, evidence = observed
    match evidence:
        case ClientFailure(node, client, time_ms, failure):
            message = f"{client} failed on node {node} at {time_ms} ms: {failure}"
        case Equivocation():
            message = format_equivocation(evidence)
        case Finalization(node, client, height):
            message = f"{client} finalized two values at height {height} on node {node}"
        case Deviation(client=client, behavior=behavior, height=height, other_clients=other_clients):
            message = f"{client} {format_behavior(behavior)} at height {height}; "
            message += f"on the same inputs, {' and '.join(other_clients)} would not"
        case _ if evidence.is_after_fork:
            message = "nodes stopped after a fork beyond the fault budget"
        case _:
            message = f"{report.client} stalls where another build finishes: " if report.client else ""
            message += f"nodes of {', '.join(evidence.clients) or 'no client'} stopped at height "
            message += f"{evidence.height} of {evidence.target_height}"
    return structs.replace(report, message=message)


def format_nondeterminism(clients: tuple[str, ...], step: TraceStep | None) -> str:
    """Describe two runs of a scenario with `clients` that first differ at `step`."""
    if step is None:
        names = ", ".join(sorted(set(clients)))
        return f"the recorded run of {names} differs from its replay, and no single step was identified"
    return (
        f"two runs first differ at event {step.event_count} ({step.time_ms} ms), "
        f"in a step of node {step.node}, which runs {step.client}"
    )
