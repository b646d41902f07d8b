"""`forkhunt explain`: one screen about a bundle."""

from __future__ import annotations

from collections import Counter
from typing import TYPE_CHECKING, Any, Final

import msgspec

from forkhunt.cli.bundles import BundleArgument, OpenBundle, open_bundle
from forkhunt.cli.outcome import convert_result, format_divergence, format_nodes, format_result
from forkhunt.cli.output import JsonOption, print_result
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario, format_scenario
from forkhunt.model.toml_writer import format_pairs, format_value

if TYPE_CHECKING:
    from forkhunt.simulator.oracle import Divergence
    from forkhunt.simulator.simulator import Simulator
    from forkhunt.simulator.trace import Step

_MAX_RULE_LINES: Final = 12
_MAX_INPUT_LINES: Final = 5


def run_explain(bundle_path: BundleArgument, as_json: JsonOption = False) -> None:
    """Show who finalized what, the steps that led there, and where the clients first behaved differently."""
    from forkhunt.simulator.simulator import create_simulator

    opened = open_bundle(bundle_path, prefers_minimized=True)
    bundle, protocol, reproduction, scenario = opened
    simulator = create_simulator(protocol, bundle.builds)
    result = simulator.run(scenario)
    divergence = result.get_divergence(reproduction.height) if reproduction else None
    deviation = _find_deviation(simulator, scenario, divergence) if divergence else None

    sections = [_format_heading(opened)]
    sections.append(
        format_divergence(divergence, protocol) if divergence else format_result(result, scenario, protocol)
    )
    sections.append(_format_scenario_summary(scenario, is_minimized=bundle.minimized is not None))
    if divergence and protocol.has_comparable_outputs:
        sections.append(_format_deviation(deviation, is_minimized=bundle.minimized is not None))
    elif divergence:
        option = "--minimized " * (bundle.minimized is not None)
        sections.append([f"To see every step: forkhunt replay BUNDLE {option}--trace -"])
    report = bundle.report
    output = convert_result(result, divergence) | {
        "finding_id": bundle.finding_id,
        "cause": bundle.cause,
        "report": report and {"kind": report.kind, "client": report.client, "message": report.message},
        "minimized": bundle.minimized is not None,
        "scenario": format_scenario(scenario),
        "deviation": deviation,
    }
    print_result(output, "\n\n".join("\n".join(lines) for lines in sections if lines), as_json)


def _format_heading(opened: OpenBundle) -> list[str]:
    bundle = opened.bundle
    if bundle.report is not None:
        return [f"Report ({bundle.report.kind}): {bundle.report.message}"]
    if bundle.cause is None:
        return ["This bundle is not minimized; `forkhunt minimize` shrinks it and names its cause."]
    return [
        f"Finding {bundle.finding_id or bundle.cause.signature}: {bundle.cause.summary}",
        f"  Suspected clients: {', '.join(bundle.cause.clients) or 'unattributed'}",
        f"  Trigger: {', '.join(bundle.cause.trigger) or 'none needed'}",
    ]


def _format_scenario_summary(scenario: Scenario, *, is_minimized: bool) -> list[str]:
    nodes_by_client: dict[str, list[int]] = {}
    for node, client in enumerate(scenario.clients):
        nodes_by_client.setdefault(client, []).append(node)
    lines = [
        f"{'Minimal' if is_minimized else 'Original'} scenario:",
        "  " + "; ".join(f"{client}: {format_nodes(nodes)}" for client, nodes in nodes_by_client.items()),
    ]
    document = msgspec.json.decode(encode_scenario(scenario))
    header = {
        key: document[key]
        for key in ("stakes", "byzantine", "twins", "network", "genesis")
        if document.get(key)
    }
    lines += [f"  {line}" for line in format_pairs(header)]
    for index, rule in enumerate(document.get("rules", ())[:_MAX_RULE_LINES]):
        action = rule.pop("action")
        lines.append(
            f"  {index}. {action} " + " ".join(f"{key}={format_value(value)}" for key, value in rule.items())
        )
    if len(scenario.rules) > _MAX_RULE_LINES:
        lines.append(f"  and {len(scenario.rules) - _MAX_RULE_LINES} more rules, which --json shows")
    return lines


def _find_deviation(
    simulator: Simulator, scenario: Scenario, divergence: Divergence
) -> dict[str, Any] | None:
    """Return the causal deviation, with the steps of its node at that time as evidence."""
    from forkhunt.cli.steps import convert_step
    from forkhunt.triage.attribution import find_causal_deviation

    deviation = find_causal_deviation(simulator, scenario, divergence)
    if deviation is None:
        return None
    steps: list[dict[str, Any]] = []

    def collect_step(step: Step) -> None:
        if (step.node, step.time_ms) == (deviation.node, deviation.time_ms):
            steps.append(convert_step(step, simulator.protocol))

    simulator.run(scenario, on_step=collect_step)
    return deviation._asdict() | {"steps": steps}


def _format_deviation(deviation: dict[str, Any] | None, *, is_minimized: bool) -> list[str]:
    if deviation is None:
        return [
            "No deviation: given equal inputs, all builds produced equal outputs, so they may share the bug."
        ]
    lines = [
        "First deviation: node {node} at {time_ms} ms, height {height}, round {round}".format(**deviation),
        f"  Given the same inputs, {', '.join(deviation['clients'])} {deviation['behavior']}; "
        f"{', '.join(deviation['other_clients'])} would not.",
    ]
    inputs = Counter(_describe_input(record) for step in deviation["steps"] for record in step["inputs"])
    lines += [f"  Input: {text}" + f" (x{count})" * (count > 1) for text, count in inputs.items()][
        :_MAX_INPUT_LINES
    ]
    if deviation["steps"]:
        options = f"--log {deviation['node']} --stop-at {deviation['steps'][-1]['event_count']} --trace -"
        lines.append(f"  To inspect it: forkhunt replay BUNDLE {'--minimized ' * is_minimized}{options}")
    return lines


def _describe_input(record: dict[str, Any]) -> str:
    if record["kind"] == "message":
        return "{message} for height {height}, round {round}".format(**record)
    return f"timer {record['timer']}" if record["kind"] == "timer" else str(record["kind"])
