"""Checks as text, with or without the descriptions of their bugs."""

from collections.abc import Mapping
from pathlib import Path
from typing import Final

from msgspec import structs

from forkhunt.cluster.admin.reasons import CauseGroup, format_step
from forkhunt.cluster.admin.redaction import HIDDEN_TEXT, redact_reason
from forkhunt.cluster.api import format_report_title
from forkhunt.cluster.check_api import CheckItem, CheckStatus, ItemStatus

_STATUS_TEXTS: Final[dict[ItemStatus, str]] = {
    "new": "new",
    "base": "also in the base",
    "undecided": "similar to a cause of the base",
    "pending": "triage unfinished",
}


def redact_check(status: CheckStatus) -> CheckStatus:
    """Return `status` without any description of a bug."""
    items = [structs.replace(item, summary=HIDDEN_TEXT, locations=()) for item in status.items]
    return structs.replace(status, items=items, reasons=list(map(redact_reason, status.reasons)))


def format_check_progress(status: CheckStatus) -> str:
    """Return one line on how far a check has come."""
    parts = [
        f"{status.budget_cpu_seconds:,.0f}/{status.spec.budget_s:,g} CPU seconds",
        f"{status.scenario_count:,} scenarios ({status.replayed_count:,} replayed)",
        f"{sum(item.status == 'new' for item in status.items)} new causes",
    ]
    if status.finished_at is None:
        tasks = ", ".join(f"{count} {kind}" for kind, count in sorted(status.task_counts.items()))
        parts.append(f"tasks: {tasks}" if tasks else "waiting for a worker")
    return ", ".join(parts)


def format_check_line(status: CheckStatus) -> str:
    """Return the line of `status` in a list."""
    verdict = status.verdict if status.finished_at else "running"
    subject = " ".join(filter(None, [status.actor, status.spec.change, f"({', '.join(status.spec.builds)})"]))
    return f"{status.id}  {verdict:<10}  {subject}: {format_check_progress(status)}"


def format_check(status: CheckStatus, bundles: Mapping[str, Path]) -> str:
    """Return the report on a check, with its verdict last. `bundles` are by item id."""
    name = f" ({status.base_name})" if status.base_name else ""
    lines = [f"{status.id} against {status.spec.base}{name}", format_check_progress(status)]
    for item in status.items:
        lines += [_format_item(item), *(f"  {bundles[key]}" for key in [item.id] if key in bundles)]
    lines.append(f"verdict: {status.verdict}")
    for reason in status.reasons:
        # The next command of a failed check only writes the bundles.
        group = CauseGroup(structs.replace(reason, command=None) if bundles else reason, [])
        lines += [f"  {reason.message}", *(f"    {line}" for line in format_step(group))]
    return "\n".join(lines)


def _format_item(item: CheckItem) -> str:
    title = format_report_title(item.kind, " or ".join(item.clients))
    return f"{item.id} ({title}, {_STATUS_TEXTS[item.status]}): {item.summary}"
