"""Groups the reports of `forkhunt run` for display. Waivers and verdicts do not depend on it."""

import re
from collections.abc import Iterable
from typing import Final

from forkhunt.cluster.api import ReportSummary

# Each caller of a daemon's failing code prepends its own context. A runtime error has no such chain.
_INNERMOST_ERROR: Final = re.compile(
    r": (?:logged a failure|exited with status \d+: panic): (?!.*runtime error)(?:.*: )?(.+)"
)


def group_reports(reports: Iterable[ReportSummary]) -> list[list[ReportSummary]]:
    """Group `reports` by cause, and daemons' failures by innermost error. Merged reports come last."""
    by_id = {report.id: report for report in reports}
    groups: dict[str, list[ReportSummary]] = {}
    for report in sorted(by_id.values(), key=lambda report: report.merged_into in by_id):
        target = by_id.get(report.merged_into or "", report)
        error = _INNERMOST_ERROR.search(target.key) if target.kind == "client_failure" else None
        groups.setdefault(error[1] if error else target.id, []).append(report)
    return list(groups.values())
