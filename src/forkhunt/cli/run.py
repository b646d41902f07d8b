"""`forkhunt run`."""

import math
import shlex
import shutil
import signal
import sys
import time
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Annotated, Any, Final

import typer
from msgspec import structs

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cli.progress import set_activity
from forkhunt.cli.report_groups import group_reports
from forkhunt.cli.run_display import format_summary, format_totals, show_progress_bar
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.admin.local_run import CampaignResult, run_campaign
from forkhunt.cluster.admin.redaction import redact_finding, redact_report, redact_status
from forkhunt.cluster.admin.text import (
    format_finding,
    format_progress,
    format_report,
    format_verdict,
)
from forkhunt.cluster.api import EXIT_CODES, CampaignStatus, Finding, format_report_title
from forkhunt.cluster.host.processes import get_core_count
from forkhunt.cluster.worker.jobs import DEFAULT_ENGINE
from forkhunt.model.errors import InputError

PROGRESS_INTERVAL_S: Final = 2.0
WAIT_NOTE_DELAY_S: Final = 30.0
STARTUP_NOTE_DELAY_S: Final = 10.0
STARTUP_NOTE: Final = (
    "no result yet: the executors load the builds, and with an empty cache they compile the simulator, "
    "which can take a minute; the campaign's duration starts after that"
)
_REPORT_HEADINGS: Final = {
    True: "Reports that forbid `clean` until they are fixed or waived:",
    False: "Reports that do not block:",
}


def run_campaign_file(
    path: options.CampaignFileArgument,
    directory: Annotated[
        Path, typer.Option("--data-dir", metavar="DIR", help="Holds the cluster's data and the bundles.")
    ],
    job_count: options.JobsOption = None,
    duration: options.DurationOption = None,
    scenario_count: options.ScenariosOption = None,
    core_hours: options.CoreHoursOption = None,
    seed: options.SeedOption = None,
    strategy: options.StrategyOption = None,
    name: options.NameOption = None,
    engine: options.EngineOption = DEFAULT_ENGINE,
    shows_details: output.DetailsOption = False,
    as_json: output.JsonOption = False,
) -> None:
    """Start a local cluster, run the campaign, finish its triage, and exit with the verdict.

    The same command on the same directory resumes the campaign. Other builds or options start a new
    campaign, which first rechecks the earlier findings.
    """
    # A shell starts a background job with SIGINT ignored.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    result = run_with_progress(
        path,
        directory,
        job_count,
        duration,
        scenario_count,
        seed,
        strategy,
        engine,
        core_hours=core_hours,
        name=name,
        shows_details=shows_details,
    )
    if sys.stdout.isatty():
        text = format_summary(result, shutil.get_terminal_size())
    else:
        text = format_result(result if shows_details else redact_result(result))
    # The bundles are all that a team needs for a finding.
    if result.status.verdict.verdict == "incomplete":
        command = shlex.join(["forkhunt", "cluster", "up", "--cluster", str(directory)])
        output.print_progress(f"The next steps need the cluster, which has stopped. Start it with: {command}")
    output.print_result(describe_result(result), text, as_json)
    raise typer.Exit(EXIT_CODES[result.status.verdict.verdict])


def run_with_progress(
    path: Path,
    directory: Path,
    job_count: int | None = None,
    duration: str | None = None,
    scenario_count: int | None = None,
    seed: int | None = None,
    strategy: str | None = None,
    engine: str = DEFAULT_ENGINE,
    *,
    core_hours: float | None = None,
    name: str | None = None,
    shows_details: bool = False,
) -> CampaignResult:
    """Run the campaign file at `path` on a local cluster, with progress on stderr."""
    spec, builds = load_spec(path, duration, scenario_count, seed, strategy, core_hours, name)
    if (spec.duration_s, spec.scenario_limit, spec.core_hours) == (None, None, None):
        raise InputError(
            f"{path} sets neither duration nor scenarios; give --duration, --scenarios or --core-hours"
        )
    job_count = job_count or get_core_count()
    output.print_progress(f"{spec.get_id()}: {', '.join(builds)} on {job_count} executors")
    printer = ProgressPrinter(shows_details=shows_details)
    with show_progress_bar() if sys.stderr.isatty() else nullcontext(printer.print_status) as report_progress:
        result = run_campaign(spec, builds, directory, job_count, report_progress, engine)
    verdict = options.adapt_steps(result.status.verdict, directory)
    return result._replace(status=structs.replace(result.status, verdict=verdict))


def redact_result(result: CampaignResult) -> CampaignResult:
    """Return `result` without any description of a bug."""
    return result._replace(
        status=redact_status(result.status),
        findings=list(map(redact_finding, result.findings)),
        reports=list(map(redact_report, result.reports)),
    )


class ProgressPrinter:
    """Prints a campaign's progress on stderr, when it changes. cli/progress.py repeats it."""

    def __init__(
        self, get_time: Callable[[], float] = time.monotonic, *, shows_details: bool = False
    ) -> None:
        self._shows_details = shows_details
        self._get_time = get_time
        self._printed_at = get_time()
        self._startup_note_at = self._printed_at + STARTUP_NOTE_DELAY_S
        self._last_line = ""
        self._elapsed_s, self._advanced_at = 0.0, self._printed_at

    def print_status(self, status: CampaignStatus, new_findings: list[Finding]) -> None:
        """Print each of `new_findings`, and `status` if a line is due."""
        for finding in new_findings:
            text = finding.summary if self._shows_details else ", ".join(finding.clients) or "every build"
            output.print_progress(f"saved {finding.id}: {text}")
        now, line = self._get_time(), format_progress(status)
        if status.elapsed_s != self._elapsed_s:
            self._elapsed_s, self._advanced_at = status.elapsed_s, now
        set_activity(line + _describe_wait(status, now - self._advanced_at))
        if (line != self._last_line and now >= self._printed_at + PROGRESS_INTERVAL_S) or status.is_settled:
            self._printed_at, self._last_line = now, line
            output.print_progress(line)
        if status.is_settled:
            set_activity("writing the bundles, and stopping the cluster")
        if now >= self._startup_note_at:
            self._startup_note_at = math.inf
            if not status.cpu_seconds and not status.is_settled:
                output.print_progress(STARTUP_NOTE)


def _describe_wait(status: CampaignStatus, unchanged_s: float) -> str:
    """Return a suffix that explains a long `unchanged_s`, the time since `status.elapsed_s` advanced."""
    if unchanged_s < WAIT_NOTE_DELAY_S or not status.elapsed_s or status.close_reason is not None:
        return ""
    return f" (in progress for {unchanged_s:.0f} s; only completed work is counted)"


def describe_result(result: CampaignResult) -> dict[str, Any]:
    """Return the JSON object of `forkhunt run`."""
    status = result.status
    return {
        **structs.asdict(status.statistics),
        # Its `over_budget_fork_count` covers every campaign on the builds.
        **structs.asdict(status.verdict),
        "cpu_seconds": round(result.cpu_seconds, 2),
        "wall_seconds": round(result.wall_seconds, 2),
        "cpu_seconds_by_kind": {kind: round(seconds, 2) for kind, seconds in status.cpu_seconds.items()},
        "findings": [{**structs.asdict(item), "bundle": result.bundles[item.id]} for item in result.findings],
        "reports": [{**structs.asdict(item), "bundle": result.bundles[item.id]} for item in result.reports],
    }


def format_result(result: CampaignResult) -> str:
    """Return the readable report, which ends with the verdict."""
    lines = format_totals(result)
    for finding in result.findings:
        lines += ["", format_finding(finding), f"  {result.bundles[finding.id]}"]
        lines += [
            f"  {format_report(report)}" for report in result.reports if report.merged_into == finding.id
        ]
    finding_ids = {finding.id for finding in result.findings}
    unlinked = [report for report in result.reports if report.merged_into not in finding_ids]
    for forbids_clean, heading in _REPORT_HEADINGS.items():
        if reports := [report for report in unlinked if report.forbids_clean == forbids_clean]:
            lines += ["", heading]
            for first, *others in group_reports(reports):
                lines += [format_report(first), f"  {result.bundles[first.id]}"]
                lines += [
                    f"  same {'cause' if report.merged_into == first.id else 'error'}: {report.id} "
                    f"({format_report_title(report.kind, report.client)})"
                    for report in others
                ]
    verdict = result.status.verdict
    text = format_verdict(verdict, lists_items=False, lists_steps=verdict.verdict != "blocked")
    return "\n".join([*lines, "", f"verdict: {text}"])
