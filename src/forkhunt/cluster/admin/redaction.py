"""Removes the descriptions of bugs from output that a CI system would log. Ids, clients and counts stay."""

from typing import Final

from msgspec import structs

from forkhunt.cluster.api import CampaignStatus, Decision, Finding, Reason, ReportSummary, Verdict

HIDDEN_TEXT: Final = "hidden without --details"
# The messages of these codes have only ids and counts. Any other code needs a `summary` to be shown.
_PUBLIC_CODES: Final = frozenset(
    (
        "finding", "open", "stopped", "repeated_build", "minimum", "restored", "work", "rejected", "unsaved",
        "omitted_hits", "dropped_hits", "unconfirmed", "unexplained", "unavailable", "retired",
        "cancelled", "concurrent", "undecided",
    )
)  # fmt: skip


def redact_verdict(verdict: Verdict) -> Verdict:
    """Return `verdict` without the messages of reports and failures, and without the reasons of admins."""
    return structs.replace(
        verdict,
        reasons=list(map(redact_reason, verdict.reasons)),
        blockers=list(map(redact_reason, verdict.blockers)),
        waivers=list(map(_redact_decision, verdict.waivers)),
        closures=list(map(_redact_decision, verdict.closures)),
    )


def redact_status(status: CampaignStatus) -> CampaignStatus:
    """Return `status` with a redacted verdict."""
    return structs.replace(status, verdict=redact_verdict(status.verdict))


def redact_finding(finding: Finding) -> Finding:
    """Return `finding` without its description and locations."""
    return structs.replace(finding, summary=HIDDEN_TEXT, locations=(), inconclusive_reasons=())


def redact_report(report: ReportSummary) -> ReportSummary:
    """Return `report` without its description and locations."""
    return structs.replace(report, key="", message=HIDDEN_TEXT, locations=())


def redact_reason(reason: Reason) -> Reason:
    """Return `reason` with a message that describes no bug."""
    fallback = reason.message if reason.code in _PUBLIC_CODES else f"{reason.code}: {HIDDEN_TEXT}"
    return structs.replace(reason, message=reason.summary or fallback)


def _redact_decision(decision: Decision) -> Decision:
    return structs.replace(decision, reason=HIDDEN_TEXT)
