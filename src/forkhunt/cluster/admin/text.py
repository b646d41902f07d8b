"""Verdicts, campaigns and findings as text."""

from forkhunt.cluster.api import (
    CampaignStatus,
    CoverageSummary,
    Finding,
    Reason,
    ReportSummary,
    Verdict,
    format_report_title,
)


def format_reason(reason: Reason) -> str:
    """Return the message of `reason`, and in brackets the subject to waive."""
    return reason.message + (f" [{reason.subject}]" if reason.subject else "")


def list_notices(verdict: Verdict) -> list[tuple[str, int]]:
    """Return the description and the count of each kind of run that the verdict does not cover."""
    counts = {
        "forks beyond the fault budget, which are no findings": verdict.over_budget_fork_count,
        "hits of known causes that were not kept for reruns": verdict.dropped_hit_count,
    }
    return [(description, count) for description, count in counts.items() if count]


def format_report(report: ReportSummary) -> str:
    """Return one line on a report."""
    title = format_report_title(report.kind, report.client)
    notes = [title, *["waived" if report.is_waived else "blocking"] * report.is_blocking]
    notes += [f"same cause as {report.merged_into}"] if report.merged_into else []
    notes += [f"in {location.function}" for location in report.locations[:1] if location.confidence == "high"]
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
    return ", ".join([*shares, "still growing" if summary.is_growing else "no longer growing"])


def format_verdict(verdict: Verdict, *, lists_items: bool = True) -> str:
    """Return the verdict's name on the first line, and what lies behind it on the others.

    `lists_items` adds the ids of the findings and the counts of the reports.
    """
    lines: list[str] = [verdict.verdict]
    lines += [f"  {format_reason(reason)}" for reason in verdict.reasons]
    if lists_items:
        lines += [f"  {finding}" for finding in verdict.findings]
        lines += [f"  {kind} reports: {count}" for kind, count in sorted(verdict.report_counts.items())]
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
    return "\n".join(lines)


def format_progress(status: CampaignStatus) -> str:
    """Return one line on how far a campaign has come."""
    spec = status.spec
    elapsed = f"{status.elapsed_s:.0f}" + (f"/{spec.duration_s:g}" if spec.duration_s else "")
    scenarios = f"{status.statistics.scenario_count:,}" + (
        f"/{spec.scenario_limit:,}" if spec.scenario_limit else ""
    )
    tasks = ", ".join(f"{count} {kind}" for kind, count in sorted(status.task_counts.items()))
    state = "running" if status.close_reason is None else "finished" if status.is_settled else "finishing"
    return (
        f"{state}: {elapsed} s, {scenarios} scenarios, {status.verdict.finding_count} findings, "
        f"tasks: {tasks or 'none'}"
    )


def format_finding(finding: Finding) -> str:
    """Return two lines on a finding."""
    details = [
        f"clients {', '.join(finding.clients) or 'unknown'}",
        f"height {finding.height}",
        f"{finding.hit_count:,} hits",
        f"{finding.atom_count} atoms, minimized to {finding.minimized_atom_count}",
    ]
    details += [] if finding.stake_share is None else [f"{finding.stake_share:.0%} of the stake"]
    details += [f"merged into {finding.merged_into}"] if finding.merged_into else []
    details += finding.inconclusive_reasons
    status = f" ({finding.status})" if finding.status else ""
    return f"{finding.id}{status}: {finding.summary}\n  {'; '.join(details)}"
