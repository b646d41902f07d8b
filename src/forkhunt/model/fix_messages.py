"""The wording of the result of a test of a fix. Only codes are stored, so these texts can change."""

from collections import defaultdict
from typing import Final

from msgspec import structs

from forkhunt.model.fixes import DETAIL_FIELDS, EvidenceKind, FixEvidence, FixReason, FixReasonCode
from forkhunt.model.formatter import format_indexes

_REASONS: Final[dict[FixReasonCode, str]] = {
    "same_cause": "with seed = {seed}, the scenario or a variant of it still shows the bug",
    "divergence": "with seed = {seed}, these builds diverge at height {height}",
    "blocking_report": "with seed = {seed}, these builds have a blocking {kind} report on {clients}",
    "rejected": "the plug-in rejects a stored scenario, or its run exceeds the simulator's limits",
    "unreproduced": "on this version of forkhunt, the old builds do not show the bug either",
    "unchanged_culprit": "{clients} has the file of the faulty build",
    "no_successor": "no build belongs to the client {clients}; set `client` in the campaign file",
    "shadow_dispute": "on the inputs of the old run, {clients} fails or disagrees with other builds",
    "substitution": "{clients} still shows a problem among the old builds",
    "repeated_output": "on the inputs of the old run, {clients} still does what the suspected build did",
    "same_symptom": "with seed = {seed}, these builds still show a {kind}",
    "tie": "nothing shows which of {clients} was faulty, and these builds can all have its bug",
    "missing_sanitizer": "the report needs a sanitized variant, which {clients} lacks",
    "missed_nodes": "the run no longer gets as far on the nodes {nodes}",
    "missed_rules": "the rules with the indexes {rules} fire only on the old builds",
    "missed_transactions": "{clients} accepts none of the transactions that the old build accepted",
    "missed_request": "only the old builds have the event {event}, so a rule or a check no longer works",
    "missed_votes": "no log line of {clients} matches the pattern that showed the violation",
    "missed_values": "these builds do not report the value that differed at height {height}",
    "log_failure": "only `log.failure` showed the bug, and a release can reword that line",
    "weak_evidence": (
        "the bug is gone from these runs, but it depends on timing, which a release can shift: the old "
        "builds show it in only {hit_count} of {run_count} runs with other seeds and clocks"
    ),
    "ambiguous_hits": (
        "the old builds show the symptom in {hit_count} of {run_count} runs with other seeds and clocks, and "
        "the new builds in none, but those can be hits of another bug, and the release has other timing"
    ),
    "untested_trigger": (
        "{clients} still has a condition that the bug needed, and no run of the new builds gave it the "
        "result that it had in the old run"
    ),
    "untested_constant": (
        "{clients} shows the bug again with the old value of a constant, and no run shows that its new "
        "value is the correct one"
    ),
    "untested_guard": (
        "{clients} repeats the old failure if a new condition has its other result, and no run of the new "
        "builds gave it that result"
    ),
    "work_limit": "the runs of these builds are too expensive for the budget of the test",
    "step_error": "with seed = {seed}, a variant ends with an error that blames no client",
    "unverified_successor": "without the builds that keep the bug, {clients} is inconclusive ({codes})",
    "missing_change": "an earlier fix was accepted, but {clients} lacks part of the code that it changed",
    "timeout": "the test did not finish within {timeout}",
}
_EVIDENCE: Final[dict[EvidenceKind, str]] = {
    "shadows": (
        "on the inputs of node {node}, the old builds differ at {time_ms} ms; every new build reaches that "
        "step, and all agree there, in {run_count} trials with other random numbers and clocks"
    ),
    "timing_independent": (
        "the old builds show the bug in {hit_count} of {run_count} runs with other seeds and clocks, and the "
        "new builds in none"
    ),
    "masked_hits": (
        "the old builds show this cause in {hit_count} of {run_count} variants, and the new builds in none"
    ),
    "same_events": (
        "the new builds repeat the old run up to its faulty step; the old builds show the bug in {hit_count} "
        "of {run_count} variants, and the new builds in none"
    ),
    "accepted": "it was fixed or closed in an earlier release, and has not returned",
}


def format_fix_reason(reason: FixReason) -> str:
    """Return a clause that describes `reason`."""
    fields = {
        key: format_indexes(value) if isinstance(value, tuple) else value for key, value in reason.fields
    }
    fields["clients"] = " and ".join(reason.clients) or "all builds"
    # A stored reason can lack a field that a later wording uses.
    text = _REASONS[reason.code].format_map(defaultdict(lambda: "?", fields))
    return ": ".join([text, *(str(fields[key]) for key in DETAIL_FIELDS if key in fields)])


def format_fix_evidence(evidence: FixEvidence) -> str:
    """Return a clause that describes `evidence`."""
    return _EVIDENCE[evidence.kind].format_map(structs.asdict(evidence))
