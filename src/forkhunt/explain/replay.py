"""Words the replay of a bundle, and the result of a fix check."""

from typing import Any, Final

from forkhunt.explain.outcome import convert_result, format_result
from forkhunt.explain.wording import add_report_message
from forkhunt.model.finding import Report
from forkhunt.model.fix_messages import format_fix_evidence, format_fix_reason
from forkhunt.model.fixes import FixResult
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION
from forkhunt.triage.detection.reports import ObservedReport, find_report_evidence
from forkhunt.triage.replay.opened_bundle import OpenBundle
from forkhunt.triage.verification.replay import Replay, can_be_other_bug

_NEXT_STEP: Final = (
    "If you know that the bug is fixed, run a campaign on these builds, and accept the fix once with "
    "`forkhunt findings close`."
)


def format_report_message(scenario: Scenario, result: RunResult, report: Report) -> str:
    """Describe `report` as `result`, a run of `scenario`, shows it. Otherwise return its `message`."""
    evidence = find_report_evidence(scenario, result, report)
    return (report if evidence is None else add_report_message(ObservedReport(report, evidence))).message


def describe_replay(opened: OpenBundle, replay: Replay) -> tuple[dict[str, Any], list[str]]:
    """Return the JSON object (docs/commands.md) and the lines for `replay`."""
    result, replay_count, reproduced_count, is_own_builds, _ = replay
    output = convert_result(
        result, result.get_divergence(opened.reproduction.height) if opened.reproduction else None
    )
    output |= {
        "replay_count": replay_count,
        "reproduced_count": reproduced_count,
        "own_builds": is_own_builds,
        "labels": opened.bundle.labels,
    }
    lines = format_result(result, opened.scenario, opened.protocol)
    if opened.bundle.labels:
        lines.insert(0, f"The bundle is from {opened.bundle.labels.format_text()}.")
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
    if result.divergences and not is_own_builds and not reproduced_count:
        lines.append(f"These builds diverge at another height: {result.divergences[0].height}.")
    if can_be_other_bug(opened, replay):
        lines.append("On other builds, this symptom can have another cause.")
    return output, lines


def describe_fix(fix: FixResult) -> tuple[dict[str, Any], list[str]]:
    """Return the keys that the test of a fix adds to the JSON object of `replay`, and its lines."""
    reasons, evidence = (
        list(map(format_fix_reason, fix.reasons)),
        list(map(format_fix_evidence, fix.evidence)),
    )
    fields = {key: value for reason in reversed(fix.reasons) for key, value in reason.fields}
    if fix.status == "fixed":
        lines = [f"Fixed. Evidence: {item}." for item in evidence]
    else:
        lines = [f"{fix.status.capitalize()}: {reason}." for reason in reasons]
    if fix.replay_count:
        lines.append(
            f"Ran on these builds: {fix.replay_count} stored scenarios and {fix.variant_count:,} variants."
        )
    # A bug that a run has shown needs no decision.
    if fix.status == "inconclusive" and "seed" not in fields:
        lines.append(_NEXT_STEP)
    output = {
        "fix": fix.status,
        "reasons": [
            {"code": reason.code, "clients": reason.clients, "message": message, **dict(reason.fields)}
            for reason, message in zip(fix.reasons, reasons, strict=True)
        ],
        "variant_count": fix.variant_count,
        "reached_state": fix.status == "fixed",
        "evidence": "; ".join(evidence) or None,
        "diverging_seed": fields.get("seed"),
        "missed_rules": fields.get("rules", ()),
        "missed_nodes": fields.get("nodes", ()),
    }
    return output, lines
