"""The text of behaviors, causes and reports. No id, key or comparison depends on it."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import zip_longest
from typing import TYPE_CHECKING, Any, Final

import msgspec
from msgspec import structs

from forkhunt.model.behavior import Behavior, BehaviorKind, Deviation, ValueDifference
from forkhunt.model.blame import Blame, BlameBasis, format_clients
from forkhunt.model.evidence import CauseLocation
from forkhunt.model.finding import Cause, Report
from forkhunt.model.formatter import format_nodes
from forkhunt.model.requests import get_request
from forkhunt.model.scenario import Scenario
from forkhunt.model.symptom import StallReason
from forkhunt.model.triggers import Trigger
from forkhunt.model.violation import (
    BLOCK_VALIDITY,
    EQUIVOCATION,
    FORK_CHOICE,
    LOST_WRITE,
    NO_HEIGHT,
    REJECTED_BLOCK,
    Violation,
)
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import ClientFailure, SelfDisagreement

if TYPE_CHECKING:
    from forkhunt.simulator.trace import TraceStep
    from forkhunt.triage.detection.reports import ObservedReport
    from forkhunt.triage.detection.stalls import Stall

MAX_DETAIL_LENGTH: Final = 80
_SHOWN_TEXT_LENGTH: Final = 64
_SHOWN_VALUE_SIZE: Final = 32
_SHOWN_REQUEST_LENGTH: Final = 200
_SHOWN_REQUEST_COUNT: Final = 3
_ACTIONS_WITHOUT_ROUND: Final = {
    BLOCK_VALIDITY: "disagrees with the reference model about a block",
    FORK_CHOICE: "disagrees with the reference model about the fork choice",
    LOST_WRITE: "has lost an acknowledged write",
    REJECTED_BLOCK: "rejects an accepted block",
}
_PREDICATES: Final[dict[BehaviorKind, str]] = {
    "different_value": "finalizes {}",
    "unjustified_value": "finalizes without evidence on {}",
    "different_message": "sends a different {}",
    "unjustified_message": "sends an unjustified {}",
    "fork": "forks",
    "mixed_fork": "forks",
}
_BLAME_REASONS: Final[dict[BlameBasis, str]] = {
    "broken_rule": "it breaks a safety rule",
    "reference_model": "its value differs from that of the reference model",
    "contradiction": "it finalizes two values for one height",
    "failure": "it fails",
    "substitution": "a cluster of only that build has the problem",
}
_STALL_REASONS: Final[dict[StallReason, str]] = {
    "protocol": "no build is shown to be at fault: ",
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
    """Describe `cause` in one line. Only its last part, a function or the conditions, can be shortened."""
    predicate = (
        format_behavior(cause.behavior) if cause.is_fork else f"computes {format_labels(cause.behavior)}"
    )
    # The conditions of a daemon's cause are surer than its locations.
    is_located = cause.locations and not cause.traced_lines
    if cause.broken_rule and cause.behavior.kind == "fork":
        rule = cause.broken_rule
        # The conditions in the suffix include that of the variant.
        predicate = format_broken_rule(rule.rule, rule.variant * bool(is_located or not rule.context))
    if cause.evidence and cause.evidence.kind == "storage":
        predicate = "writes its files differently, and diverges after a restart"
    conditions = cause.broken_rule.context if cause.broken_rule else format_trigger(cause.trigger)
    detail = cause.locations[0].function if is_located else "; ".join(conditions)
    suffix = f" ({_shorten_text(detail, MAX_DETAIL_LENGTH)})" if detail else ""
    statement = f"{format_clients(cause.clients, cause.blame) or 'every build'}: {predicate}"
    return statement + suffix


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


def format_blame(blame: Blame) -> str:
    """Say which builds are at fault, and why."""
    names = format_clients(blame.clients, blame.basis)
    if blame.basis == "undecided":
        return f"the evidence does not tell whether {names} is at fault"
    return f"{'each of ' * (len(blame.clients) > 1)}{names} is at fault: {_BLAME_REASONS[blame.basis]}"


def format_evidence(cause: Cause) -> list[str]:
    """Return lines on the blame and the locations of `cause`, and on the stake that a fork needed."""
    lines = [format_blame(Blame(cause.blame, cause.clients))] if cause.blame else []
    lines += map(format_location, cause.locations)
    if cause.stake_share is not None:
        names = " and ".join(cause.clients)
        lines.append(
            f"The fork needs {names} on honest nodes with at most {cause.stake_share:.0%} of the stake."
        )
    return lines


def convert_cause(cause: Cause) -> dict[str, Any]:
    """Return the JSON object for `cause`, whose `deviation` and `trigger` are text."""
    deviation = format_behavior(cause.behavior) if cause.is_fork else format_labels(cause.behavior)
    fields: dict[str, Any] = msgspec.to_builtins(structs.replace(cause, evidence=None, traced_lines=()))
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
    action = f"{format_broken_rule(violation.rule, violation.variant)} {height} round {violation.round}"
    action = _ACTIONS_WITHOUT_ROUND.get(violation.rule, action)
    others = " or ".join(violation.other_suspects)
    return (
        f"{violation.client} {action} on node {violation.node}, at {violation.time_ms} ms: {violation.detail}"
    ) + f" (the fault can also be in {others})" * bool(others)


def convert_violation(violation: Violation) -> dict[str, Any]:
    """Return the JSON object for `violation`."""
    return structs.asdict(violation) | {"value": violation.value.hex()}


def _abbreviate_values(values: Sequence[bytes]) -> list[str]:
    """Return `values` as text or else in hexadecimal, with long ones cut to where they first differ."""
    offset = next((index for index, column in enumerate(zip_longest(*values)) if len(set(column)) > 1), 0)
    is_text = all(map(_is_text, values))
    size = _SHOWN_TEXT_LENGTH if is_text else _SHOWN_VALUE_SIZE
    start = offset - offset % size
    end = start + size
    decode = (lambda part: repr(part.decode())) if is_text else bytes.hex
    return ["..." * (start > 0) + decode(value[start:end]) + "..." * (len(value) > end) for value in values]


def _is_text(value: bytes) -> bool:
    return value.isascii() and value.decode().strip().isprintable()


def format_side_values(divergence: Divergence, *, is_daemon: bool) -> list[str]:
    """Return the value of each side of `divergence`, abbreviated."""
    details = [side.detail for side in divergence.sides]
    # A daemon's long value is compared by its hash, and its detail has the text.
    shows_details = is_daemon and len(set(details)) == len(details)
    return _abbreviate_values(details if shows_details else [side.value for side in divergence.sides])


def format_stored_values(values: Sequence[str]) -> list[str]:
    """Return the hexadecimal `values` of a `Reproduction` in full, and as quoted text if all are text."""
    decoded = list(map(bytes.fromhex, values))
    return [repr(value.decode()) for value in decoded] if all(map(_is_text, decoded)) else list(values)


def _format_requests(scenario: Scenario, described: Sequence[tuple[str, str]]) -> str:
    """Name the requests of `scenario`, and then those of `described` that no rule sends."""
    texts = {key: f" ({_shorten_text(text, _SHOWN_REQUEST_LENGTH)})" for key, text in described}
    sent = []
    for request in filter(None, map(get_request, scenario.rules)):
        settings = "".join(f", {name} = {value!r}" for name, value in request.variables.items())
        sent.append(f"{request.request}{texts.get(f'requests.{request.request}', '')}{settings}")
    sent = list(dict.fromkeys(sent))
    if omitted_count := len(sent[_SHOWN_REQUEST_COUNT:]):
        sent[_SHOWN_REQUEST_COUNT:] = [f"{omitted_count} more"]
    sent += ["submit" + texts["submit"]] if "submit" in texts else []
    query = f" The values are replies to query{texts['query']}." if "query" in texts else ""
    return f" Requests: {'; '.join(sent)}." * bool(sent) + query


def format_self_disagreement(evidence: SelfDisagreement, requests: Sequence[tuple[str, str]]) -> str:
    """Describe `evidence` and its possible causes. `requests` are as in `Report`."""
    divergence = evidence.divergences[0]
    values = zip(format_side_values(divergence, is_daemon=True), divergence.sides, strict=True)
    return (
        f"{evidence.client} disagrees with itself at height {divergence.height}, without faults: "
        f"{' and '.join(f'{value} on {format_nodes(side.nodes)}' for value, side in values)}."
        f"{_format_requests(evidence.scenario, requests)} This is a bug of the daemon, unless the described "
        "value includes something that correct nodes need not share, such as a local time"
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
            # The report is about the minority, so its message starts with that.
            message = f"{suspect} differs from {' and '.join(clients)} at height {evidence.height}: "
            message += f"on the same inputs, it {format_minority_behavior(evidence.behavior)}"
            message += f", like {' and '.join(others)}" if others else ""
        case Deviation(client=client, behavior=behavior, height=height, other_clients=other_clients):
            message = f"{client} {format_behavior(behavior)} at height {height}; "
            message += f"on the same inputs, {' and '.join(other_clients)} would not"
        case SelfDisagreement():
            message = format_self_disagreement(evidence, report.requests)
        case ValueDifference(node=node, height=height, clients=clients, other_clients=other_clients):
            message = f"{' and '.join(clients)} finalized {format_labels(evidence.behavior)} at height "
            message += f"{height} on node {node}, unlike {' and '.join(other_clients)}; "
            message += "no scenario shows this as a divergence yet"
        case Divergence(height=height, sides=sides):
            groups = (f"{format_nodes(side.nodes)} ({', '.join(side.clients)})" for side in sides)
            message = f"{' and '.join(groups)} finalized different values at height {height}"
        case _:
            message = _format_stall(evidence)
    # A violation, a failure or a contradiction is its own evidence.
    is_comparison = report.kind in ("deviation", "value_difference", "stall", "lag")
    if report.suspects or (report.blame and is_comparison):
        message += f"; {format_blame(Blame(report.blame or 'undecided', report.named_clients))}"
    return structs.replace(report, message=message)


def _format_stall(stall: Stall) -> str:
    if stall.result.over_budget_forks:
        return "nodes stopped after a fork beyond the fault budget"
    heights = stall.result.finalized_heights
    lowest = min(heights.values(), default=0)
    clients = sorted({stall.scenario.clients[node] for node, height in heights.items() if height == lowest})
    reason = _STALL_REASONS[stall.reason]
    if (
        stall.reason == "specific"
        and len(stall.suspects) == 1
        and stall.blame in ("substitution", "undecided")
    ):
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
