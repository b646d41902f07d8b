"""Replays a bundle, and gathers what the text and the page say about it."""

import re
import shlex
from collections.abc import Sequence
from itertools import groupby
from pathlib import Path
from typing import Any, Final, NamedTuple

from forkhunt.explain.crashes import explain_crashes
from forkhunt.explain.daemons import get_descriptions
from forkhunt.explain.difference import (
    Comparison,
    DecodedDeviation,
    find_difference,
    find_report_difference,
    move_difference,
)
from forkhunt.explain.faulty_step import FaultyStep, find_faulty_step
from forkhunt.explain.focus import Focus, choose_focus, find_rarest_event
from forkhunt.explain.liveness import explain_liveness
from forkhunt.explain.node_view import format_logged_votes, format_node_view
from forkhunt.explain.outcome import convert_result, format_divergence, format_result
from forkhunt.explain.replay import format_report_message
from forkhunt.explain.rules import format_cluster, format_rules
from forkhunt.explain.steps import RecordDecoder
from forkhunt.explain.timeline import TimelineEvent, TimelineRecorder
from forkhunt.explain.wording import (
    convert_cause,
    convert_deviation,
    format_behavior,
    format_evidence,
    format_minority_behavior,
    format_violation,
)
from forkhunt.model import abi
from forkhunt.model.formatter import format_nodes
from forkhunt.model.scenario_codec import format_scenario
from forkhunt.model.text import escape_line
from forkhunt.model.violation import FINALIZE_QUORUM, Violation
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.history import MessageHistory
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.releases import are_all_comparable
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage.detection.reports import run_report_scenario
from forkhunt.triage.replay.opened_bundle import OpenBundle

_MAX_LINE_LENGTH: Final = 320
_HEIGHT: Final = re.compile(r"\bheight (\d{1,20})\b")


class TextSection(NamedTuple):
    """One screen has room for `line_limit` of the `lines`: the first ones, or with `keeps_end` the last."""

    title: str
    lines: Sequence[str]
    line_limit: int = 12
    keeps_end: bool = False

    def select_lines(self, limit: int) -> list[str]:
        """Return at most `limit` of the lines, and a note on any others."""
        if len(self.lines) <= limit + 1:
            return list(self.lines)
        note = f"({len(self.lines) - limit} {'earlier' if self.keeps_end else 'more'} lines: see --json)"
        return [note, *self.lines[-limit:]] if self.keeps_end else [*self.lines[:limit], note]


class Explanation(NamedTuple):
    """`events` are those at the heights of `focus`. `report_message` describes this run of a report."""

    decoder: RecordDecoder
    result: RunResult
    divergence: Divergence | None
    difference: DecodedDeviation | None
    sections: list[TextSection]
    events: Sequence[TimelineEvent]
    focus: Focus
    report_message: str
    suspects: Sequence[str]


def explain_bundle(opened: OpenBundle, path: Path) -> Explanation:
    """Explain the scenario of `opened`, which was read from `path`."""
    bundle, protocol, _, scenario = opened
    simulator, decoder = create_simulator(protocol, bundle.builds), RecordDecoder(protocol, scenario)
    execution: list[str] = []

    def observe_execution(run: Run, result: RunResult) -> RunResult:
        if divergence := _select_divergence(opened, result):
            execution.extend(_explain_execution(run, decoder, divergence))
        return result

    result = simulator.run(scenario, observers=[observe_execution])
    divergence = _select_divergence(opened, result)
    difference, report_message = None, ""
    suspects = bundle.cause.clients if bundle.cause else bundle.report.named_clients if bundle.report else ()
    if divergence is not None:
        difference = find_difference(simulator, decoder, divergence, suspects)
    if report := bundle.report:
        report_result = run_report_scenario(simulator, scenario, report) if report.needs_shadows else result
        report_message = format_report_message(scenario, report_result, report)
        difference = difference or find_report_difference(simulator, decoder, report, report_result)

    focus = choose_focus(simulator, opened, result, divergence, difference and difference.deviation)
    if faulty := focus.fault and find_faulty_step(simulator, decoder, focus.fault):
        focus = focus._replace(time_ms=faulty.step.time_ms, faulty_step=faulty)
        difference = difference and move_difference(simulator, decoder, difference, faulty)
    node, time_ms, heights, *_ = focus
    step_index = faulty.step.step_index if faulty else None
    descriptions = get_descriptions(simulator)
    recorder = TimelineRecorder(decoder, heights, node, time_ms, descriptions, step_index)
    simulator.run(scenario, on_step=recorder.record_step)
    events = [event for event in recorder.events if time_ms is None or event.time_ms <= time_ms]
    if faulty and (faulty.output or faulty.step.has_failed):
        events = [event for event in events if event.step_index <= faulty.step.step_index]
    node_events = [event for event in events if event.node == node]
    # The cause of a stall or a failure is in the last log lines, whether or not a pattern matches them.
    has_wrong_output = bool(divergence or difference or focus.fault) and not isinstance(
        focus.fault, ClientFailure
    )
    outcome = (
        format_divergence(divergence, protocol) if divergence else format_result(result, scenario, protocol)
    )
    adjective = "Minimal" if opened.is_minimized else "Original"
    sections = [
        _format_heading(opened, report_message),
        TextSection(outcome[0], [line.removeprefix("  ") for line in outcome[1:]], 40)
        if divergence
        else TextSection("Outcome:", "\n".join(outcome).split("\n"), 40),
        _format_separate_divergence(opened, path, result),
        _format_fault(focus, decoder),
        TextSection("Why it did not finish:", explain_liveness(simulator, scenario, result), 8),
        TextSection(
            f"{adjective} scenario (h is height, r is round):",
            format_cluster(decoder.formatter, descriptions)
            + format_rules(decoder.formatter, result.fired_rules),
            14,
        ),
        TextSection("Crashes:", explain_crashes(simulator, scenario, result, node), 16),
        _format_difference(difference) if difference else _format_no_difference(simulator, divergence),
        TextSection("The block that they executed differently:", execution),
        # The votes say nothing about a difference in execution.
        TextSection(
            f"What node {node} saw and did:",
            []
            if execution
            else format_node_view(node_events, decoder, recorder.weights, heights, step_index),
            12,
            keeps_end=True,
        ),
        TextSection(
            "Votes that the nodes logged until then:", format_logged_votes(events), 12, keeps_end=True
        ),
        TextSection(
            f"Log of node {node}, votes and events only:", list(recorder.event_log), 12, keeps_end=True
        )
        if has_wrong_output and recorder.event_log
        else TextSection(f"Log of node {node}:", list(recorder.log), 4, keeps_end=True),
        _format_commands(opened, path, focus, events if has_wrong_output else []),
    ]
    sections = [section for index, section in enumerate(sections) if section.lines or index == 0]
    return Explanation(
        decoder, result, divergence, difference, sections, recorder.events, focus, report_message, suspects
    )


def _select_divergence(opened: OpenBundle, result: RunResult) -> Divergence | None:
    """Return the divergence of a finding, or that of a report about different values."""
    if opened.reproduction is not None:
        return result.get_divergence(opened.reproduction.height)
    report = opened.bundle.report
    is_about_values = report is not None and report.kind in ("value_difference", "self_disagreement")
    return next(iter(result.divergences), None) if is_about_values else None


def convert_explanation(opened: OpenBundle, explanation: Explanation) -> dict[str, Any]:
    """Return the JSON object for `explanation` (docs/commands.md)."""
    bundle, report = opened.bundle, opened.bundle.report
    return convert_result(explanation.result, explanation.divergence) | {
        "finding_id": bundle.finding_id,
        "labels": bundle.labels,
        "cause": bundle.cause and convert_cause(bundle.cause),
        "locations": bundle.cause.locations if bundle.cause else (),
        "report": report
        and {"kind": report.kind, "client": report.client, "message": explanation.report_message},
        "minimized": opened.is_minimized,
        "scenario": format_scenario(opened.scenario),
        "deviation": explanation.difference and convert_deviation(explanation.difference.deviation),
        "sections": [{"title": section.title, "lines": section.lines} for section in explanation.sections],
    }


def format_explanation(explanation: Explanation) -> str:
    """Return one screen of text."""

    def format_line(line: str) -> str:
        if len(line) > _MAX_LINE_LENGTH:
            line = _omit_other_heights(line, explanation.focus.heights)
        return escape_line(line[:_MAX_LINE_LENGTH]) + ("... (see --json)" if line[_MAX_LINE_LENGTH:] else "")

    paragraphs = (
        [section.title, *section.select_lines(section.line_limit)] for section in explanation.sections
    )
    return "\n\n".join("\n  ".join(map(format_line, lines)) for lines in paragraphs)


def _omit_other_heights(line: str, heights: range) -> str:
    """Shorten a list, such as the commits of a batch, to its first and last items and those at `heights`."""

    def is_omitted(item: str) -> bool:
        match = _HEIGHT.search(item)
        return match is not None and int(match[1]) not in heights

    first, *items = line.split("; ")
    parts = [first]
    for omits_group, group in groupby(items[:-1], is_omitted):
        group_items = list(group)
        parts += [f"({len(group_items)} more: see --json)"] if omits_group else group_items
    return "; ".join(parts + items[-1:])


def find_last_event_count(focus: Focus, events: Sequence[TimelineEvent]) -> int | None:
    """Return the event count after the faulty step, or else after the node's last of `events`."""
    if focus.faulty_step is not None:
        return focus.faulty_step.step.event_count
    return next((event.event_count for event in reversed(events) if event.node == focus.node), None)


def _format_commands(
    opened: OpenBundle, path: Path, focus: Focus, events: Sequence[TimelineEvent]
) -> TextSection:
    """The commands stop at the faulty step or else the node's last event, and at its rarest logged event."""
    node = focus.node
    replay = f"forkhunt replay {shlex.quote(str(path))}{' --minimized' * opened.is_minimized}"
    event_count = find_last_event_count(focus, events)
    stop_option = f" --stop-at {event_count}" if event_count else ""
    commands = {"inspect:": f"--log {node}{stop_option} --trace trace.jsonl"}
    if rarest := find_rarest_event(events, node):
        commands[f"at {rarest.name}:"] = f"--log {node} --stop-at {rarest.event_count}"
    commands["test a fix:"] = "--builds CAMPAIGN"
    return TextSection("Next:", [f"{label:12} {replay} {options}" for label, options in commands.items()])


def _format_separate_divergence(opened: OpenBundle, path: Path, result: RunResult) -> TextSection:
    """A bundle has no list of findings, so only an analysis can name the cause of another symptom."""
    report = opened.bundle.report
    if report is None or not result.divergences or report.kind in ("nondeterminism", "self_disagreement"):
        return TextSection("", [])
    return TextSection(
        "A campaign lists this divergence as a finding, apart from the report. To name its cause:",
        [f"forkhunt minimize {shlex.quote(str(path))} --divergence --output finding.bundle"],
    )


def _explain_execution(run: Run, decoder: RecordDecoder, divergence: Divergence) -> list[str]:
    if list_symptoms(run.protocol, divergence)[0].is_fork:
        return []
    sides = divergence.sides
    labels = [", ".join(side.clients) for side in sides]
    if len(set(labels)) < len(labels):
        labels = [format_nodes(side.nodes) for side in sides]
    values = {label: (side.value, side.detail) for label, side in zip(labels, sides, strict=True)}
    return decoder.formatter.explain_execution(MessageHistory(run.memory), divergence.height, values)


def _format_fault(focus: Focus, decoder: RecordDecoder) -> TextSection:
    match fault := focus.fault:
        case Violation():
            rule, lines = _describe_violation(fault, focus.faulty_step, decoder)
        case Finalization():
            rule = "A node finalizes one value at each height."
            value = decoder.formatter.format_value(fault.value)
            lines = [f"It finalized {value} at height {fault.height}, where it had finalized another value."]
        case _:
            return TextSection("", [])
    return TextSection(f"Node {fault.node} ({fault.client}) broke this rule: {rule}", lines)


def _describe_violation(
    violation: Violation, faulty: FaultyStep | None, decoder: RecordDecoder
) -> tuple[str, list[str]]:
    """Return the text of the rule that the faulty step broke, and the lines about that step."""
    rule, lines = violation.rule, [f"{format_violation(violation)}."]
    if violation.context:
        lines.append(f"Circumstances: {'; '.join(violation.context)}.")
    if faulty is not None and faulty.output is not None:
        step = faulty.step
        action = f"At {step.time_ms} ms it {decoder.format_record(step.node, faulty.output)}"
        if faulty.replaces_vote:
            rule = FINALIZE_QUORUM if faulty.output[0] == abi.FINALIZE else rule
            lines = [f"{action}. That has a quorum only with a vote of its own, which it never cast."]
        elif faulty.is_lost:
            resend = f" It sends that at {faulty.resend_time_ms} ms, after its restart."
            action = f"At {step.time_ms} ms it {decoder.format_ending(step)}."
            lines.insert(0, action + resend * (faulty.resend_time_ms is not None))
        elif step.step_index != violation.step_index:
            lines.insert(0, f"{action}. Its step at {violation.time_ms} ms shows that this broke the rule.")
    return decoder.protocol.rule_descriptions.get(rule, rule), lines


def _format_heading(opened: OpenBundle, report_message: str) -> TextSection:
    bundle = opened.bundle
    labels = [f"Found in {bundle.labels.format_text()}."] if bundle.labels else []
    if bundle.report is not None:
        # The outcome has the rest of a failure's message.
        return TextSection(
            f"Report ({bundle.report.kind}): {report_message.partition(chr(10))[0]}",
            [*labels, *(format_evidence(bundle.report.cause) if bundle.report.cause else [])],
        )
    if bundle.cause is None:
        return TextSection(
            "This bundle is not minimized; `forkhunt minimize` shrinks it and names its cause.", []
        )
    return TextSection(
        f"{bundle.finding_id or bundle.cause.signature}: {bundle.cause.summary}",
        [*labels, *format_evidence(bundle.cause)],
    )


def _format_difference(difference: DecodedDeviation) -> TextSection:
    deviation = difference.deviation
    lines = [
        line
        for comparison in (difference.state, difference.output)
        if comparison
        for line in _format_comparison(comparison)
    ]
    clients, other_clients = ", ".join(deviation.clients), ", ".join(deviation.other_clients)
    summary = f"{clients} {format_behavior(deviation.behavior)}; {other_clients} would not."
    if len(deviation.clients) > len(deviation.other_clients):
        summary = f"unlike {clients}, {other_clients} {format_minority_behavior(deviation.behavior)}."
    title = (
        f"First difference, with the inputs of node {deviation.node} ({deviation.client}) fed to each build:"
    )
    return TextSection(title, lines if difference.output else [f"At {deviation.time_ms} ms, {summary}"])


def _format_comparison(comparison: Comparison) -> list[str]:
    width = max(map(len, comparison.reactions))
    return [
        f"At {comparison.time_ms} ms it {comparison.input}. Then:",
        *(f"  {clients:{width}}  {reaction}" for clients, reaction in comparison.reactions.items()),
    ]


def _format_no_difference(simulator: Simulator, divergence: Divergence | None) -> TextSection:
    is_compared = divergence is not None and are_all_comparable(simulator)
    line = "None found: no build voted or finalized alone while the builds could be compared."
    return TextSection("First difference:", [line] * is_compared)
