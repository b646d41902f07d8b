"""Words the replay of a bundle, and the result of a fix check."""

from typing import Any, Final

from forkhunt.explain.outcome import convert_result, format_result
from forkhunt.explain.steps import RecordDecoder
from forkhunt.explain.wording import add_report_message
from forkhunt.model.finding import Report
from forkhunt.model.formatter import format_indexes, format_nodes
from forkhunt.model.inheritance import UNREPRODUCED_FINDING, UNREPRODUCED_REPORT
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION
from forkhunt.triage.detection.reports import ObservedReport, find_report_evidence
from forkhunt.triage.replay.opened_bundle import OpenBundle
from forkhunt.triage.verification.fix_verification import FixCheck, FixReason, FixReasonKind
from forkhunt.triage.verification.replay import Replay
from forkhunt.triage.verification.report_fixes import Doubt

_REASONS: Final[dict[FixReasonKind, str]] = {
    "same_cause": "with seed = {seed}, a variant of the scenario still diverges",
    "other_cause": "with seed = {seed}, these builds diverge at height {height}",
    "divergence": "these builds diverge at height {height}",
    "stall": "{clients} stalls where another build finishes ({ending})",
    "unfinished": "the run does not finish on these builds either ({ending})",
    "missed_nodes": "the run no longer gets as far on {nodes}",
    "missed_rules": "rules {rules} fire only on the old builds",
    "missed_upgrade": "the scenario restarts a node into another build, and these builds have no such pair",
    "failed_upgrade": "{clients} still shows the bug after a restart on the files of the old release",
    "unreproduced": UNREPRODUCED_FINDING,
    "unreproduced_report": UNREPRODUCED_REPORT,
    "repeated_output": "on the inputs of the old run, {clients} still does what the faulty build did",
    "disputed_output": "on the inputs of the old run, {clients} fails or still disagrees with the others",
    "uncontested_output": "the builds that contradicted the suspect were removed instead of fixed",
    "rejected_transactions": "{clients} accepts none of the transactions that the old build did",
    "missed_events": "a rule waits for a log line or a file operation that only the old builds have",
    "missed_votes": "no line of {clients} matches the log pattern that showed the violation",
    "reworded_failure": "{clients} logs a line like that of the failure, which log.failure does not match",
    "stalled_variant": "with other timing, {clients} still stalls",
    "rare_timing": "other timings rarely show the bug on the old builds, so these can only have moved it",
    "uncovered_hits": "where the old builds diverge, these do not get the same faults or report that value",
    "unchanged_suspect": "the finding names {clients}, whose build is unchanged",
    "unchanged_reported_client": "the report names {clients}, whose build is unchanged",
    "removed_suspect": "one suspect is unchanged, and another was removed instead of fixed",
    "missing_sanitizer": "the report needs a sanitized variant, which the new build lacks",
    "rejected": "the plug-in rejects a scenario of the report, or its upgrade has no pair of builds",
}


def format_report_message(scenario: Scenario, result: RunResult, report: Report) -> str:
    """Describe `report` as `result`, a run of `scenario`, shows it. Otherwise return its `message`."""
    evidence = find_report_evidence(scenario, result, report)
    return (report if evidence is None else add_report_message(ObservedReport(report, evidence))).message


def format_report_doubt(report: Report, doubt: Doubt) -> str:
    """Describe why `report` is not shown to be fixed."""
    return f"{report.kind} ({report.key}): {_REASONS[doubt.kind].format(clients=' and '.join(doubt.clients))}"


def format_fix_reasons(check: FixCheck) -> list[str]:
    """Describe each reason why `check` does not show a fix."""
    lines = []
    for reason in check.reasons:
        if isinstance(reason, FixReason):
            fields = reason._asdict() | {
                "clients": " and ".join(reason.clients),
                "seed": check.diverging_seed,
            }
            fields |= {"nodes": format_nodes(check.missed_nodes), "rules": format_indexes(check.missed_rules)}
            lines.append(_REASONS[reason.kind].format_map(fields))
        elif isinstance(reason, ClientFailure):
            lines.append(f"{reason.client} fails on node {reason.node}: {reason.message.splitlines()[0]}")
        else:
            lines.append(add_report_message(reason).message)
    return lines


def describe_replay(opened: OpenBundle, replay: Replay) -> tuple[dict[str, Any], list[str]]:
    """Return the JSON object (docs/commands.md) and the lines for `replay`."""
    result, replay_count, reproduced_count, is_own_builds, check = replay
    output = convert_result(
        result, result.get_divergence(opened.reproduction.height) if opened.reproduction else None
    )
    output |= {
        "replay_count": replay_count,
        "reproduced_count": reproduced_count,
        "own_builds": is_own_builds,
    }
    lines = format_result(result, opened.scenario, opened.protocol)
    if result.ending != "stopped":
        lines.append(f"Reproduced in {reproduced_count} of {replay_count} replays.")
    elif is_own_builds and opened.reproduction and not output["diverged"]:
        height = opened.reproduction.height
        lines.append(f"The divergence at height {height} comes later; the run reaches it without --stop-at.")
    recorded = opened.reproduction or opened.bundle.report
    is_missed = is_own_builds and not reproduced_count and result.ending != "stopped"
    if is_missed and recorded is not None and recorded.simulator_version != SIMULATOR_VERSION:
        lines.append(
            f"The bundle is from simulator version {recorded.simulator_version or 1}, and this is version "
            f"{SIMULATOR_VERSION}. A corrected system call can remove a false result or shift a real one; "
            "the release that saved the bundle still replays it."
        )
    if opened.scenario.crash_model == "weak":
        lines.append('The scenario has crash_model = "weak"; `forkhunt explain` says whether that is needed.')
    if check is None:
        return output, lines
    evidence = None
    if faulty := check.evidence:
        decoder = RecordDecoder(opened.protocol, opened.scenario)
        action = decoder.format_record(faulty.node, (faulty.kind, 0, faulty.payload))
        position = f"at {faulty.time_ms} ms on node {faulty.node}"
        evidence = f"{position}, the bundle's {faulty.client} {action}; the new build does not."
    if check.reasons:
        lines += [f"Inconclusive: {reason}." for reason in format_fix_reasons(check)]
    elif evidence is not None:
        lines.append(f"Fixed. The scenario reached the state that mattered: {evidence}")
    else:
        lines.append("Fixed. Neither the scenario nor its variants show the bug on these builds.")
    if result.divergences:
        lines.append(f"These builds diverge at another height: {result.divergences[0].height}.")
    output |= {
        "reached_state": not check.reasons,
        "evidence": evidence,
        "diverging_seed": check.diverging_seed,
    }
    return output | {"missed_rules": check.missed_rules, "missed_nodes": check.missed_nodes}, lines
