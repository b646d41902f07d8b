"""Groups the reports of `forkhunt run` for display. Waivers and verdicts do not depend on it."""

from collections.abc import Iterable

from forkhunt.cluster.api import ReportSummary
from forkhunt.model.failures import find_innermost_error


def group_reports(reports: Iterable[ReportSummary]) -> list[list[ReportSummary]]:
    """Group `reports` by cause, and daemons' failures by innermost error. Merged reports come last."""
    by_id = {report.id: report for report in reports}
    groups: dict[str, list[ReportSummary]] = {}
    for report in sorted(by_id.values(), key=lambda report: report.merged_into in by_id):
        target = by_id.get(report.merged_into or "", report)
        error = find_innermost_error(target.key) if target.kind == "client_failure" else None
        groups.setdefault(error or target.id, []).append(report)
    return list(groups.values())
