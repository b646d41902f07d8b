"""The text of behaviors, causes and reports. No id, key or comparison depends on it."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Final

import msgspec
from msgspec import structs

from forkhunt.model.behavior import Behavior, BehaviorKind, Deviation, ValueDifference
from forkhunt.model.evidence import CauseLocation
from forkhunt.model.finding import Cause, Report
from forkhunt.model.formatter import format_nodes
from forkhunt.model.triggers import Trigger
from forkhunt.model.violation import EQUIVOCATION, NO_HEIGHT, Violation
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import ClientFailure, SelfDisagreement

if TYPE_CHECKING:
    from forkhunt.simulator.trace import TraceStep
    from forkhunt.triage.detection.reports import ObservedReport
    from forkhunt.triage.detection.stalls import Stall, StallReason

MAX_SUMMARY_LENGTH: Final = 100
_PREDICATES: Final[dict[BehaviorKind, str]] = {
    "different_value": "finalizes {}",
    "unjustified_value": "finalizes without evidence on {}",
    "different_message": "sends a different {}",
    "unjustified_message": "sends an unjustified {}",
    "fork": "forks",
    "mixed_fork": "agrees in a cluster of its own, but a mixed cluster forks",
}
_STALL_REASONS: Final[dict[StallReason, str]] = {
    "protocol": "",
    "specific": "whether the cluster finishes depends on its builds: ",
    "halt": "every build halts without any fault: ",
    "incompatible": "each build finishes alone, but together they halt without any fault: ",
    "data_loss": "the cluster never recovers from a power loss, unless unsynced writes survive it: ",
    "unrecovered": "the cluster never recovers from faults that have ended: ",
}


def format_labels(behavior: Behavior) -> str:
    """Return the plug-in's labels in `behavior`."""
    return " instead of ".join(filter(None, (behavior.label, behavior.expected_label)))


def format_behavior(behavior: Behavior) -> str:
    """Describe `behavior` as a predicate whose subject is a client."""
    predicate = _PREDICATES[behavior.kind].format(format_labels(behavior))
    return f"{predicate} after a restart" if behavior.is_after_restart else predicate


def format_minority_behavior(behavior: Behavior) -> str:
    """Describe, as a predicate, a client that lacks the output which `behavior` classifies."""
    match behavior.kind:
        case "different_value" if behavior.expected_label:
            return f"finalizes {behavior.expected_label} instead of {behavior.label}"
        case "unjustified_value":
            return f"omits their finalization on {behavior.label}"
        case "unjustified_message":
            return f"omits their {behavior.label}"
        case "different_message":
            return f"sends another message than their {behavior.label}"
    return format_behavior(behavior)


def format_trigger(trigger: Trigger) -> list[str]:
    """Describe each header feature and each rule of `trigger`."""
    return sorted([*(f"genesis: {feature}" for feature in trigger.header), *map(" & ".join, trigger.rules)])


def format_summary(cause: Cause) -> str:
    """Describe `cause` in one line of at most `MAX_SUMMARY_LENGTH` characters."""
    predicate = (
        format_behavior(cause.behavior) if cause.is_fork else f"computes {format_labels(cause.behavior)}"
    )
    if cause.broken_rule and cause.behavior.kind == "fork":
        rule = cause.broken_rule
        # The conditions in the suffix include that of the variant.
        predicate = format_broken_rule(rule.rule, rule.variant * bool(cause.locations or not rule.context))
    if cause.evidence and cause.evidence.kind == "storage":
        predicate = "writes its files differently, and diverges after a restart"
    conditions = cause.broken_rule.context if cause.broken_rule else format_trigger(cause.trigger)
    detail = cause.locations[0].function if cause.locations else "; ".join(conditions)
    suffix = f" ({_shorten_text(detail, MAX_SUMMARY_LENGTH // 2)})" if detail else ""
    statement = f"{' and '.join(cause.clients) or 'every build'}: {predicate}"
    return _shorten_text(statement, MAX_SUMMARY_LENGTH - len(suffix)) + suffix


def _shorten_text(text: str, length: int) -> str:
    return text if len(text) <= length else f"{text[: length - 3]}..."


def add_summary(cause: Cause) -> Cause:
    """Return `cause` with a summary, unless it has that of a known cause."""
    return structs.replace(cause, summary=cause.summary or format_summary(cause))


def format_location(location: CauseLocation) -> str:
    """Describe `location` and how sure it is."""
    position = ":".join(str(part) for part in (location.file, location.line) if part)
    note = "does what the suspect does not; " * location.is_reference + f"{location.confidence} confidence"
    return f"{location.client}: {location.function}{f' at {position}' if position else ''} ({note})"


def format_evidence(cause: Cause) -> list[str]:
    """Return a line for each location of `cause`, and for a fork one on the stake that it needed."""
    lines = list(map(format_location, cause.locations))
    if cause.stake_share is not None:
        names = " and ".join(cause.clients)
        lines.append(
            f"Honest nodes of {names} hold {cause.stake_share:.0%} of the stake in the minimized fork."
        )
    return lines


def convert_cause(cause: Cause) -> dict[str, Any]:
    """Return the JSON object for `cause`, whose `deviation` and `trigger` are text."""
    deviation = format_behavior(cause.behavior) if cause.is_fork else format_labels(cause.behavior)
    fields: dict[str, Any] = msgspec.to_builtins(structs.replace(cause, evidence=None))
    return fields | {"deviation": deviation, "trigger": format_trigger(cause.trigger)}


def convert_deviation(deviation: Deviation) -> dict[str, Any]:
    """Return the JSON object for `deviation`."""
    text = {"behavior": format_behavior(deviation.behavior), "payload": deviation.payload.hex()}
    return deviation._asdict() | text


def format_broken_rule(rule: str, variant: str) -> str:
    """Describe the rule and the variant of a violation, as a predicate whose subject is a client."""
    predicate = "signs two votes" if rule == EQUIVOCATION else f"breaks the {rule.replace('_', ' ')} rule"
    return f"{predicate} {variant}".rstrip()


def format_violation(violation: Violation) -> str:
    """Say which node broke which rule, and how."""
    height = f"at height {violation.height}," if violation.height != NO_HEIGHT else "in"
    others = " or ".join(violation.other_suspects)
    return (
        f"{violation.client} {format_broken_rule(violation.rule, violation.variant)} {height} round "
        f"{violation.round} on node {violation.node}, at {violation.time_ms} ms: {violation.detail}"
    ) + f" (the fault can also be in {others})" * bool(others)


def convert_violation(violation: Violation) -> dict[str, Any]:
    """Return the JSON object for `violation`."""
    return structs.asdict(violation) | {"value": violation.value.hex()}


def format_self_disagreement(evidence: SelfDisagreement) -> str:
    """Describe `evidence`, and its two possible causes."""
    return (
        f"{evidence.client} disagrees with itself at height {evidence.divergences[0].height}, "
        "without faults: the described value is no function of the height, or the build is nondeterministic"
    )


def add_report_message(observed: ObservedReport) -> Report:
    """Return the report of `observed`, with a message that describes its evidence."""
    report, evidence = observed
    match evidence:
        case ClientFailure(node, client, time_ms, failure):
            message = f"{client} failed on node {node} at {time_ms} ms: {failure}"
        case Violation():
            message = format_violation(evidence)
        case Finalization(node, client, height):
            message = f"{client} finalized two values at height {height} on node {node}"
        case Deviation(clients=clients, other_clients=(suspect, *others)) if len(clients) > 1 + len(others):
            # The report names the minority, so its message starts with that.
            message = f"{suspect} differs from {' and '.join(clients)} at height {evidence.height}: "
            message += f"on the same inputs, it {format_minority_behavior(evidence.behavior)}"
            message += f", like {' and '.join(others)}" if others else ""
        case Deviation(client=client, behavior=behavior, height=height, other_clients=other_clients):
            message = f"{client} {format_behavior(behavior)} at height {height}; "
            message += f"on the same inputs, {' and '.join(other_clients)} would not"
        case SelfDisagreement():
            message = format_self_disagreement(evidence)
        case ValueDifference(node=node, height=height, clients=clients, other_clients=other_clients):
            message = f"{' and '.join(clients)} finalized {format_labels(evidence.behavior)} at height "
            message += f"{height} on node {node}, unlike {' and '.join(other_clients)}; "
            message += "no scenario shows this as a divergence yet"
        case Divergence(height=height, sides=sides):
            groups = (f"{format_nodes(side.nodes)} ({', '.join(side.clients)})" for side in sides)
            message = f"{' and '.join(groups)} finalized different values at height {height}"
        case _:
            message = _format_stall(evidence)
    if report.suspects:
        message += f"; the evidence does not tell whether {' or '.join(report.suspects)} is at fault"
    return structs.replace(report, message=message)


def _format_stall(stall: Stall) -> str:
    if stall.result.over_budget_forks:
        return "nodes stopped after a fork beyond the fault budget"
    heights = stall.result.finalized_heights
    lowest = min(heights.values(), default=0)
    clients = sorted({stall.scenario.clients[node] for node, height in heights.items() if height == lowest})
    reason = _STALL_REASONS[stall.reason]
    if stall.reason == "specific" and len(stall.suspects) == 1:
        reason = f"{stall.suspects[0]} stalls where another build finishes: "
    position = f"height {lowest} of {stall.scenario.heights}"
    return f"{reason}nodes of {', '.join(clients) or 'no client'} stopped at {position}"


def format_nondeterminism(clients: tuple[str, ...], step: TraceStep | None) -> str:
    """Describe two runs of a scenario with `clients` that first differ at `step`."""
    if step is None:
        names = ", ".join(sorted(set(clients)))
        return f"the recorded run of {names} differs from its replay, and no single step was identified"
    return (
        f"two runs first differ at event {step.event_count} ({step.time_ms} ms), "
        f"in a step of node {step.node}, which runs {step.client}"
    )
