"""A verdict as JUnit XML and as Markdown."""

import re
from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple
from xml.etree import ElementTree

from forkhunt.cluster.admin.evidence_text import format_changes, format_search
from forkhunt.cluster.admin.reasons import CauseGroup, format_reason, format_step, group_causes
from forkhunt.cluster.admin.redaction import redact_finding, redact_report, redact_verdict
from forkhunt.cluster.admin.text import (
    format_coverage,
    format_finding,
    format_progress,
    format_verdict,
    list_notices,
)
from forkhunt.cluster.api import CampaignStatus, Finding, ReportSummary, Verdict, format_report_title
from forkhunt.model.text import escape_text

_BACKTICKS: Final = re.compile("`+")
_REPORT_COLUMNS: Final = ("Report", "Kind", "Client", "Message")


class GateReport(NamedTuple):
    """`findings` reproduce on the builds. All but `verdict` can be missing."""

    verdict: Verdict
    status: CampaignStatus | None = None
    findings: Sequence[Finding] = ()
    reports: Sequence[ReportSummary] = ()
    fixed_findings: Sequence[Finding] = ()

    def redact_details(self) -> "GateReport":
        """Return this report without any description of a bug."""
        return self._replace(
            verdict=redact_verdict(self.verdict),
            findings=list(map(redact_finding, self.findings)),
            fixed_findings=list(map(redact_finding, self.fixed_findings)),
            reports=list(map(redact_report, self.reports)),
        )


def format_junit(report: GateReport) -> str:
    """Return a suite in which the case `verdict` passes only for `clean`, and findings fail, one a cause."""
    verdict = report.verdict
    suite = ElementTree.Element("testsuite", name=verdict.campaign or "forkhunt")
    properties = ElementTree.SubElement(suite, "properties")
    values = {"name": verdict.labels.name} | {f"build.{key}": item for key, item in verdict.builds.items()}
    values |= {f"revision.{key}": item for key, item in verdict.labels.revisions.items()}
    for name, value in values.items():
        if value:
            ElementTree.SubElement(properties, "property", name=escape_text(name), value=escape_text(value))

    def add_case(group: str, name: str, result: str | None, message: str, details: str) -> None:
        case = ElementTree.SubElement(suite, "testcase", classname=f"forkhunt.{group}", name=name)
        attributes = {"message": escape_text(message)} if result else {}
        # XML 1.0 cannot represent most control characters, even as references.
        ElementTree.SubElement(case, result or "system-out", attributes).text = escape_text(details)

    # CI systems count a skipped case as a pass, so a missing verdict is an error.
    result = {"clean": None, "blocked": "failure"}.get(verdict.verdict, "error")
    add_case("gate", "verdict", result, verdict.verdict, format_verdict(verdict))
    reasons = [*verdict.reasons, *verdict.blockers]
    steps = {group.reason.item: format_step(group) for group in group_causes(reasons)}
    repeated_ids = {reason.item for reason in reasons if reason.same_cause_as}
    for finding in (item for item in report.findings if item.id not in repeated_ids):
        details = "\n".join([format_finding(finding), *steps.get(finding.id, ())])
        add_case("findings", finding.id, "failure", finding.summary, details)
    for item in (item for item in report.reports if item.id not in repeated_ids):
        message = f"{format_report_title(item.kind, item.client)}: a report, not a finding"
        add_case(
            f"reports.{item.kind}",
            item.id,
            "skipped",
            message,
            "\n".join([item.message, *steps.get(item.id, ())]),
        )
    for waiver in verdict.waivers:
        add_case(
            "waivers", escape_text(waiver.subject), "skipped", f"waived by {waiver.actor}", waiver.reason
        )
    for closure in verdict.closures:
        add_case("closures", closure.subject, "skipped", f"closed by {closure.actor}", closure.reason)

    root = ElementTree.Element("testsuites", name="forkhunt")
    root.append(suite)
    paths = {"tests": "testcase", "failures": "*/failure", "errors": "*/error", "skipped": "*/skipped"}
    for attribute, path in paths.items():
        # Jenkins's junit-10.xsd allows `skipped` on a suite, but not on the root.
        for element in (suite,) if attribute == "skipped" else (root, suite):
            element.set(attribute, str(len(suite.findall(path))))
    ElementTree.indent(root)
    return f'<?xml version="1.0" encoding="UTF-8"?>\n{ElementTree.tostring(root, encoding="unicode")}\n'


def format_markdown(report: GateReport) -> str:
    """Return a summary in GitHub Flavored Markdown."""
    verdict, status = report.verdict, report.status
    blocks = [f"# Release gate: {verdict.verdict}"]
    if status:
        name = f" ({_format_code(verdict.labels.name)})" if verdict.labels.name else ""
        blocks.append(f"Campaign `{status.id}`{name}, {format_progress(status)}.")
    if groups := group_causes(verdict.blockers or verdict.reasons):
        blocks += ["## Who must do what", "\n".join(map(_format_cause, groups))]
    blocks += _format_table(
        f"Divergences ({len(report.findings):,} of {verdict.finding_count:,})",
        ["Finding", "Clients", "Summary", "Height", "Hits", "Minimized atoms"],
        (
            [
                item.id,
                ", ".join(item.clients),
                item.summary,
                item.height,
                item.hit_count,
                item.minimized_atom_count,
            ]
            for item in report.findings
        ),
    )
    blocking_reports = [item for item in report.reports if item.forbids_clean]
    blocks += _format_table(
        "Fixed findings",
        ["Finding", "Clients", "Summary"],
        ([item.id, ", ".join(item.clients), item.summary] for item in report.fixed_findings),
    )
    if verdict.tickets:
        # `is_http_url` admits no character that ends an automatic link.
        blocks += ["## Tickets", "\n".join(f"- `{item}`: <{url}>" for item, url in verdict.tickets.items())]
    other_reports = [item for item in report.reports if not item.forbids_clean]
    other_count = sum(verdict.report_counts.values()) - len(blocking_reports)
    blocks += _format_table(
        f"Reports that do not block ({len(other_reports):,} of {other_count:,})",
        _REPORT_COLUMNS,
        map(_list_report_cells, other_reports),
    )
    if verdict.search and verdict.search.scenario_count:
        blocks += ["## Search", f"{format_search(verdict.search)}."]
    blocks += _format_table(
        "Changes",
        ["Build", "Changed functions"],
        ([name, format_changes(changes, None)] for name, changes in verdict.changes.items()),
    )
    blocks += _format_table(
        "Coverage",
        ["Build", "Executed"],
        ([name, format_coverage(summary)] for name, summary in verdict.coverage.items()),
    )
    blocks += _format_table("States reached", ["State", "Scenarios"], sorted(verdict.state_counts.items()))
    blocks += _format_table("Not covered by the verdict", ["Runs", "Count"], list_notices(verdict))
    blocks += _format_table(
        "Waivers"
        if verdict.waiver_count <= len(verdict.waivers)
        else f"Latest of {verdict.waiver_count:,} waivers",
        ["Subject", "Admin", "Reason"],
        ([item.subject, item.actor, item.reason] for item in verdict.waivers),
    )
    blocks += _format_table(
        "Closures"
        if verdict.closure_count <= len(verdict.closures)
        else f"Latest of {verdict.closure_count:,} closures",
        ["Item", "Clients", "Admin", "Reason"],
        ([item.subject, ", ".join(item.clients), item.actor, item.reason] for item in verdict.closures),
    )
    blocks += _format_table(
        "Builds",
        ["Client", "SHA-256", "Revision"],
        ([name, digest, verdict.labels.revisions.get(name, "")] for name, digest in verdict.builds.items()),
    )
    if status:
        fired_counts = sorted(status.statistics.get_fault_counts().items(), key=lambda item: -item[1])
        blocks += _format_table("Faults that fired", ["Action", "Count"], fired_counts)
        unfired_counts = sorted(status.statistics.unfired_counts.items(), key=lambda item: -item[1])
        blocks += _format_table("Faults that did not fire", ["Action", "Count"], unfired_counts)
    return "\n\n".join(blocks) + "\n"


def _format_cause(group: CauseGroup) -> str:
    """Return a list item. Actions are fixed texts, and `is_http_url` admits nothing that ends a link."""
    reason = group.reason
    values = {
        "Same cause": _format_code(group.format_items()),
        "Owner": reason.owner and f"{_format_code(reason.owner)}, to {reason.action}",
        "Next": _format_code(reason.command or ""),
        "Or waive": _format_code(reason.waiver_command or ""),
        "Link": reason.link and f"<{reason.link}>",
    }
    lines = (f"  - {label}: {value}" for label, value in values.items() if value)
    return "\n".join([f"- {_format_code(format_reason(reason))}", *lines])


def _list_report_cells(report: ReportSummary) -> list[str]:
    return [report.id, report.kind, report.client or " or ".join(report.suspects), report.message]


def _format_table(title: str, columns: Sequence[str], rows: Iterable[Sequence[str | int]]) -> list[str]:
    lines = [[*map(_format_cell, row)] for row in rows]
    table = "\n".join(f"| {' | '.join(cells)} |" for cells in [columns, ["---"] * len(columns), *lines])
    return [f"## {title}", table] if lines else []


def _format_cell(value: str | int) -> str:
    if isinstance(value, int):
        return f"{value:,}"
    # Renderers disagree on whether a pipe after an escaped backslash ends the cell.
    return _format_code(value).replace("\\|", "\\ |").replace("|", "\\|")


def _format_code(value: str) -> str:
    """Text becomes a code span: backslash escapes would not stop automatic links and mentions."""
    text = " ".join(escape_text(value).split())
    fence = "`" * (1 + max(map(len, _BACKTICKS.findall(text)), default=0))
    padding = " " if "`" in text else ""
    return f"{fence}{padding}{text}{padding}{fence}" if text else ""
