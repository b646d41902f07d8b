"""Verdicts, campaigns and findings as text."""

from datetime import UTC, datetime, timedelta

from msgspec import structs

from forkhunt.cluster.admin.evidence_text import list_evidence_lines
from forkhunt.cluster.admin.reasons import format_reasons
from forkhunt.cluster.api import (
    CampaignStatus,
    CoverageSummary,
    Decision,
    EarlierReport,
    Finding,
    ReportSummary,
    Verdict,
    format_report_title,
)


def format_closure(closure: Decision) -> str:
    """Return one line on a closure."""
    clients = f" ({', '.join(closure.clients)})" if closure.clients else ""
    return f"closed by {closure.actor}: {closure.subject}{clients}: {closure.reason}"


def format_earlier_report(report: EarlierReport) -> str:
    """Return a line on a report of other builds, and one for each reason why its fix is inconclusive."""
    title = format_report_title(report.kind, " or ".join(report.clients))
    summary = report.message.partition("\n")[0]
    notes = [*report.inconclusive_reasons, *[f"ticket {report.ticket}"] * bool(report.ticket)]
    return "\n  ".join([f"{report.id} ({title}, {report.status}): {summary}", *notes])


def list_notices(verdict: Verdict) -> list[tuple[str, int]]:
    """Return the description and the count of each kind of run that the verdict does not cover."""
    counts = {
        "forks beyond the fault budget, which are no findings": verdict.over_budget_fork_count,
        "hits that were not kept for reruns": verdict.dropped_hit_count,
    }
    return [(description, count) for description, count in counts.items() if count]


def format_report(report: ReportSummary) -> str:
    """Return one line on a report."""
    title = format_report_title(report.kind, report.client or " or ".join(report.suspects))
    notes = [title, *["waived" if report.is_waived else "blocking"] * report.is_blocking]
    notes += [f"same cause as {report.merged_into}"] if report.merged_into else []
    notes += [f"in {location.function}" for location in report.locations[:1] if location.confidence == "high"]
    notes += [f"ticket {report.ticket}"] if report.ticket else []
    summary = report.message.partition("\n")[0]  # `explain` shows the backtrace.
    return f"{report.id} ({', '.join(notes)}): {summary}"


def format_coverage(summary: CoverageSummary) -> str:
    """Return one line on a build's coverage. A share is rounded down, so that 100% means all."""
    if not summary.function_count and not summary.line_count:
        return "no probes: all of the build's code was taken for its language's library"
    counts = {
        "lines": (summary.executed_line_count, summary.line_count),
        "functions": (summary.executed_function_count, summary.function_count),
    }
    shares = [
        f"{1000 * executed // total / 10}% of {total:,} {unit}"
        for unit, (executed, total) in counts.items()
        if total
    ]
    return ", ".join(
        [*shares, "still reaching new code" if summary.is_growing else "no new code in the second half"]
    )


def format_verdict(verdict: Verdict, *, lists_items: bool = True, lists_steps: bool = True) -> str:
    """Return the verdict's name on the first line, and what lies behind it on the others.

    `lists_items` adds the blockers and the counts of all reports, and `lists_steps` who must do what.
    """
    lines: list[str] = [verdict.verdict]
    lines += [f"  campaign: {text}" for text in [verdict.labels.format_text()] if text]
    lines += format_reasons(verdict, lists_blockers=lists_items, lists_steps=lists_steps)
    if lists_items:
        lines += [f"  {kind} reports: {count}" for kind, count in sorted(verdict.report_counts.items())]
    lines += [f"  ticket of {item}: {url}" for item, url in verdict.tickets.items()]
    lines += [f"  {line}" for line in list_evidence_lines(verdict) if verdict.verdict != "blocked"]
    lines += [f"  {description}: {count:,}" for description, count in list_notices(verdict)]
    lines += [
        f"  slow build: {name} takes {factor:,} times as long for an event as the other builds"
        for name, factor in verdict.slow_builds.items()
    ]
    if states := ", ".join(f"{state} {count:,}" for state, count in sorted(verdict.state_counts.items())):
        lines.append(f"  scenarios by state reached: {states}")
    lines += [f"  coverage of {name}: {format_coverage(item)}" for name, item in verdict.coverage.items()]
    lines += [f"  waived by {waiver.actor}: {waiver.subject}: {waiver.reason}" for waiver in verdict.waivers]
    if verdict.waiver_count > len(verdict.waivers):
        lines.append(
            f"  earlier waivers that are not listed: {verdict.waiver_count - len(verdict.waivers):,}"
        )
    lines += [f"  {format_closure(closure)}" for closure in verdict.closures]
    if count := verdict.closure_count - len(verdict.closures):
        lines.append(f"  earlier closures that are not listed: {count:,}")
    return "\n".join(lines)


def format_progress(status: CampaignStatus) -> str:
    """Return one line on how far a campaign has come."""
    spec = status.spec
    elapsed = f"{status.elapsed_s:.0f}" + (f"/{spec.duration_s:g}" if spec.duration_s else "")
    scenarios = f"{status.statistics.scenario_count:,}" + (
        f"/{spec.scenario_limit:,}" if spec.scenario_limit else ""
    )
    if spec.core_hours:
        scenarios = f"{status.search_cpu_seconds / 3600:,.2f}/{spec.core_hours:,.10g} core-hours, {scenarios}"
    tasks = ", ".join(f"{count} {kind}" for kind, count in sorted(status.task_counts.items()))
    state = "running" if status.close_reason is None else "finished" if status.is_settled else "finishing"
    return (
        f"{state}: {elapsed} s, {scenarios} scenarios, {status.verdict.finding_count} findings, "
        f"tasks: {tasks or 'none'}"
    )


def format_activity(status: CampaignStatus) -> str:
    """Return a line on what an unsettled campaign is doing and how long it has left."""
    estimate = f"; about {timedelta(seconds=round(status.remaining_s))} left" if status.remaining_s else ""
    return status.activity + estimate


def format_campaign_line(status: CampaignStatus) -> str:
    """Return the line of a campaign in a list."""
    start = datetime.fromtimestamp(status.started_at, UTC)
    columns = (
        status.id,
        f"{status.verdict.verdict:<10}",
        f"{start:%Y-%m-%d %H:%M}Z",
        status.spec.build_set.protocol,
    )
    return "  ".join(filter(None, [*columns, status.spec.labels.format_text(), format_progress(status)]))


def format_finding(finding: Finding) -> str:
    """Return two lines on a finding."""
    details = [
        f"clients {(' or ' if finding.is_tie else ', ').join(finding.clients) or 'unknown'}",
        f"height {finding.height}",
        f"{finding.hit_count:,} hits",
        f"{finding.atom_count} atoms, minimized to {finding.minimized_atom_count}",
    ]
    details += [] if finding.stake_share is None else [f"{finding.stake_share:.0%} of the stake"]
    details += [f"merged into {finding.merged_into}"] if finding.merged_into else []
    labels = structs.replace(
        finding.labels,
        revisions={key: value for key, value in finding.labels.revisions.items() if key in finding.clients},
    )
    details += [f"in {labels.format_text()}"] if labels.format_text() else []
    details += finding.inconclusive_reasons
    details += [f"ticket {finding.ticket}"] if finding.ticket else []
    status = f" ({finding.status})" if finding.status else ""
    return f"{finding.id}{status}: {finding.summary}\n  {'; '.join(details)}"
