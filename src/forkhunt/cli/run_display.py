"""The totals of `forkhunt run`, and for a terminal a progress bar and a summary that fits one screen."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from os import terminal_size
from typing import Final

from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TaskProgressColumn, TextColumn
from rich.table import Column

from forkhunt.cli.output import print_progress
from forkhunt.cli.progress import pause_progress
from forkhunt.cli.report_groups import group_reports
from forkhunt.cluster.admin.local_run import CampaignResult, ProgressCallback
from forkhunt.cluster.admin.text import format_verdict
from forkhunt.cluster.api import CampaignStatus, Finding, format_report_title
from forkhunt.model.text import escape_line

_MAX_VERDICT_LINES: Final = 8
_BAR_WIDTH: Final = 16


@contextmanager
def show_progress_bar() -> Iterator[ProgressCallback]:
    """Yield the callback of a bar on stderr, which is erased after the block."""
    text = TextColumn("{task.description}", markup=False, table_column=Column(no_wrap=True, ratio=1))
    columns = SpinnerColumn(), BarColumn(_BAR_WIDTH), TaskProgressColumn(), text
    with (
        pause_progress(),
        Progress(
            *columns, console=Console(stderr=True), transient=True, expand=True, redirect_stdout=False
        ) as progress,
    ):
        task = progress.add_task("starting the cluster", total=1)

        def update_bar(status: CampaignStatus, new_findings: list[Finding]) -> None:
            for finding in new_findings:
                print_progress(f"saved {finding.id}: {finding.summary}")
            parts = [f"{timedelta(seconds=round(status.remaining_s))} left"] if status.remaining_s else []
            parts += [f"{status.verdict.finding_count:,} findings", status.activity]
            parts.append(f"{status.statistics.scenario_count:,} scenarios")
            # At 100%, rich would stop the spinner although triage continues.
            completed = min(status.progress or 0, 1 if status.is_settled else 0.99)
            progress.update(task, completed=completed, description=", ".join(parts))

        yield update_bar


def format_totals(result: CampaignResult) -> list[str]:
    """Return two lines on the work and the reports of a finished run."""
    statistics = result.status.statistics
    # The counters of `statistics` omit small clusters, triage and other campaigns, which give reports too.
    counts = sorted(Counter(report.kind for report in result.reports).items())
    unfired_count = sum(statistics.unfired_counts.values())
    fault_count = unfired_count + sum(statistics.get_fault_counts().values())
    unfired = f"{unfired_count:,} of {fault_count:,} faults unfired, " * bool(unfired_count)
    return [
        f"{statistics.scenario_count:,} scenarios, {unfired}{statistics.delivery_count:,} deliveries, "
        f"{result.wall_seconds:.1f} s, {result.cpu_seconds:.1f} CPU seconds",
        f"Reports on these builds: {', '.join(f'{count:,} {kind}' for kind, count in counts) or 'none'}",
    ]


def format_summary(result: CampaignResult, size: terminal_size) -> str:
    """Return what has to be fixed, and the verdict, in at most `size`."""
    verdict = result.status.verdict
    reproducing = {item.id: item for item in result.findings if item.status == "reproduces"}
    items = [
        (finding.id, finding.summary + " [merged]" * bool(finding.merged_into))
        for finding in sorted(reproducing.values(), key=lambda item: (bool(item.merged_into), item.summary))
    ]
    unlinked = (item for item in result.reports if item.forbids_clean and item.merged_into not in reproducing)
    for report, *others in group_reports(unlinked):
        title = format_report_title(report.kind, report.client) + f" (and {len(others)} similar)" * bool(
            others
        )
        items.append((report.id, f"{title}: {report.message.partition(chr(10))[0]}"))
    other_count = len(result.findings) + len(result.reports) - len(items)
    fixed_count = sum(finding.status == "fixed" for finding in result.findings)
    head = [*format_totals(result), ""]
    tail = [f"Not listed: {other_count:,} ({fixed_count:,} fixed); --json has all."] * bool(other_count)
    # The first command is printed whole, as the last line.
    verdict_text = format_verdict(verdict, lists_items=False, lists_steps=False)
    tail += [
        "",
        *_limit_lines(f"verdict: {verdict_text}".split("\n"), _MAX_VERDICT_LINES),
    ]
    # A command that was cut off would not run, so it is the only line that can wrap.
    command = [escape_line(f"Next: forkhunt explain {result.bundles[key]}") for key, _ in items[:1]]
    command = (
        command or [escape_line(f"Next: {item.command}") for item in verdict.reasons if item.command][:1]
    )
    # One line is for the shell's prompt.
    free_count = (
        size.lines - 1 - len(head) - len(tail) - sum(1 + len(line) // size.columns for line in command)
    )
    lines = [*head, *_limit_lines([f"{key}  {text}" for key, text in items], max(1, free_count)), *tail]
    return "\n".join([*(_shorten_line(escape_line(line), size.columns) for line in lines), *command])


def _limit_lines(lines: list[str], limit: int) -> list[str]:
    if len(lines) <= limit:
        return lines
    return [*lines[: limit - 1], f"  and {len(lines) - limit + 1:,} more; --json has all"]


def _shorten_line(line: str, width: int) -> str:
    return line if len(line) <= width else f"{line[: width - 3]}..."
