"""The outcome of one simulated run or one minimization, as JSON and as text."""

from typing import Any

from forkhunt.explain.wording import convert_violation, format_evidence, format_side_values, format_violation
from forkhunt.files.bundle import Bundle
from forkhunt.model.formatter import format_indexes, format_nodes
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario, count_atoms
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.violation import EQUIVOCATION
from forkhunt.observers.symptoms import compare_values
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult


def convert_result(result: RunResult, divergence: Divergence | None = None) -> dict[str, Any]:
    """Return the JSON object for `result`. Its `height` is that of `divergence`, or else of the first."""
    divergence = divergence or next(iter(result.divergences), None)
    return {
        "diverged": divergence is not None,
        "height": divergence.height if divergence else None,
        "event_count": result.event_count,
        "trace_digest": result.trace_digest,
        "delivery_count": result.delivery_count,
        "duration_ms": result.duration_ms,
        "ending": result.ending,
        "finalized_heights": result.finalized_heights,
        "fired_rules": sorted(result.fired_rules),
        "divergences": [convert_divergence(divergence) for divergence in result.divergences],
        "over_budget_forks": [convert_divergence(fork) for fork in result.over_budget_forks],
        "failures": [failure._asdict() for failure in result.failures],
        "violations": list(map(convert_violation, result.violations)),
        "equivocations": [
            convert_violation(violation) | {"votes": violation.detail}
            for violation in result.violations
            if violation.rule == EQUIVOCATION
        ],
        "contradictions": [
            {"node": report.node, "client": report.client, "height": report.height}
            for report in result.contradictions
        ],
    }


def convert_divergence(divergence: Divergence) -> dict[str, Any]:
    """Return the JSON object for `divergence`."""
    sides = [
        side._asdict() | {"value": side.value.hex(), "detail": side.detail.hex()} for side in divergence.sides
    ]
    return {"height": divergence.height, "sides": sides}


def format_result(result: RunResult, scenario: Scenario, protocol: Protocol) -> list[str]:
    """Return the lines that describe `result`."""
    lines = [line for divergence in result.divergences for line in format_divergence(divergence, protocol)]
    if not lines and result.ending != "stopped":
        lines.append("No divergence.")
    diverging_nodes = {
        node for divergence in result.divergences for side in divergence.sides for node in side.nodes
    }
    if labelled := sorted(diverging_nodes.intersection(scenario.byzantine)):
        lines.append(
            f"Byzantine {format_nodes(labelled)} ran an unmodified build, so its execution is compared."
        )
    for fork in result.over_budget_forks:
        lines.append(f"Fork beyond the fault budget at height {fork.height}, which is not a finding:")
        lines += format_divergence(fork, protocol)[1:]
    if result.ending in ("lag", "stall"):
        behind = [node for node, height in result.finalized_heights.items() if height < scenario.heights]
        subject = f"{format_nodes(behind)} did not reach" if behind else "no node reached"
        lines.append(f"{result.ending.capitalize()}: {subject} height {scenario.heights}.")
    lines += [
        f"Self-contradiction: node {report.node} ({report.client}) has two values at height {report.height}."
        for report in result.contradictions
    ]
    lines += [f"Rule violation: {format_violation(violation)}." for violation in result.violations]
    lines += format_failures(result)
    if result.ending == "stopped":
        lines.append(f"Stopped after event {result.event_count}.")
    elif unfired := sorted(set(range(len(scenario.rules))) - result.fired_rules):
        lines.append(f"Rules that never fired, by index: {format_indexes(unfired)}.")
    lines.append(
        f"{result.event_count} events in {result.duration_ms} simulated ms; digest {result.trace_digest}"
    )
    return lines


def format_divergence(divergence: Divergence, protocol: Protocol) -> list[str]:
    """Return the lines that say who finalized what."""
    first = divergence.sides[0]
    lines = [f"Divergence at height {divergence.height}:"]
    values = format_side_values(divergence, is_daemon=protocol.has_connections)
    for side, value in zip(divergence.sides, values, strict=True):
        lines.append(f"  {value}  {', '.join(side.clients)}: {format_nodes(side.nodes)}")
    differences = set()
    for side in divergence.sides[1:]:
        difference = compare_values(protocol, first, side)
        # The order of the sides says nothing about which is right, so each is named with its own label.
        labels = [(difference.expected_label, first), (difference.label, side)]
        differences.update(
            [
                f"{label} on {format_nodes(labeled.nodes)} ({', '.join(labeled.clients)})"
                for label, labeled in labels
            ]
            if difference.expected_label
            else [difference.label]
        )
    return [*lines, f"  Difference: {'; '.join(sorted(differences))}"]


def format_failures(result: RunResult) -> list[str]:
    """Return each distinct client failure once, with its backtrace."""
    groups: dict[tuple[str, str], list[int]] = {}
    for failure in result.failures:
        groups.setdefault((failure.client, failure.message), []).append(failure.node)
    return [
        f"Client failure of {client}, {format_nodes(nodes)}: " + message.rstrip().replace("\n", "\n  ")
        for (client, message), nodes in groups.items()
    ]


def describe_minimization(bundle: Bundle, protocol: Protocol) -> tuple[dict[str, Any], str]:
    """Return the JSON object and the text for the minimized `bundle`."""
    original, minimized, cause, report = bundle.original, bundle.minimized, bundle.cause, bundle.report
    if original and minimized and cause:
        summary, atom_counts = cause.summary, [original.atom_count, minimized.atom_count]
        text = (
            f"{summary}\nHeight {minimized.height}: {original.atom_count} atoms and {original.event_count} "
        )
        text += f"events, minimized to {minimized.atom_count} and {minimized.event_count}."
        text += "".join(f"\n  {line}" for line in format_evidence(cause))
    else:
        assert report and report.minimized_scenario  # `minimize_bundle` guarantees it.
        summary = report.minimized_message.partition("\n")[0]
        scenarios = report.scenario, report.minimized_scenario
        atom_counts = [count_atoms(decode_scenario(encoded, protocol).rules) for encoded in scenarios]
        text = f"Report ({report.kind}): {summary}\n{atom_counts[0]} atoms, minimized to {atom_counts[1]}."
    output = {
        "height": minimized and minimized.height,
        "signature": cause and cause.signature,
        "summary": summary,
        "locations": cause.locations if cause else (),
        "stake_share": cause and cause.stake_share,
    }
    return output | {"atom_count": atom_counts[0], "minimized_atom_count": atom_counts[1]}, text
