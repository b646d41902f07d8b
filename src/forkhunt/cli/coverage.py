"""`forkhunt coverage`: what a campaign never executed."""

from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cluster.admin.coverage import create_reports, find_last_campaign, serve_stopped_cluster
from forkhunt.cluster.admin.coverage_report import (
    format_lcov,
    format_report,
)
from forkhunt.cluster.admin.evidence_text import format_changes
from forkhunt.cluster.admin.gate import find_campaign
from forkhunt.cluster.config import CONFIG_NAME
from forkhunt.model.errors import InputError


def report_coverage(
    campaign: Annotated[
        str,
        typer.Argument(
            metavar="CAMPAIGN",
            help="A campaign id, a campaign file, or a data directory for its last campaign.",
        ),
    ],
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    lcov_path: Annotated[
        Path | None, typer.Option("--lcov", metavar="FILE", help="Write one LCOV tracefile for all builds.")
    ] = None,
    lcov_directory: Annotated[
        Path | None, typer.Option("--lcov-dir", metavar="DIR", help="Write CLIENT.info for each build.")
    ] = None,
    file_patterns: Annotated[
        list[str] | None,
        typer.Option(
            "--files", metavar="PATTERN", help="Only the source files that match, such as '*/mvcc/*'."
        ),
    ] = None,
    as_json: output.JsonOption = False,
) -> None:
    """List, for each build, the functions and lines that the campaign was never seen to execute."""
    is_directory = (Path(campaign) / CONFIG_NAME).is_file()
    directory = Path(campaign) if is_directory else directory
    with serve_stopped_cluster(directory, is_remote=bool(coordinators)):
        client = options.create_client(directory, identity, coordinators)
        status = find_last_campaign(client, directory) if is_directory else find_campaign(client, campaign)
        coverage = client.get_coverage(status.id)
        reports = create_reports(client, status, coverage)
    if file_patterns:
        reports = {name: report and report.select_files(file_patterns) for name, report in reports.items()}
        if any(reports.values()) and not any(report and report.code for report in reports.values()):
            raise InputError(f"no source file matches --files {' or '.join(map(repr, file_patterns))}")
    if lcov_directory:
        lcov_directory.mkdir(parents=True, exist_ok=True)
        for name in filter(reports.get, reports):
            (lcov_directory / f"{name}.info").write_text(format_lcov({name: reports[name]}), encoding="utf-8")
    if lcov_path:
        lcov_path.parent.mkdir(parents=True, exist_ok=True)
        lcov_path.write_text(format_lcov(reports), encoding="utf-8")
    result = {
        "campaign": status.id,
        "scenario_count": coverage.scenario_count,
        "builds": {name: report and report.describe_json() for name, report in reports.items()},
        "unavailable_reasons": coverage.unavailable_reasons,
        "changes": coverage.changes,
    }
    text = format_report(status.id, coverage.scenario_count, reports, coverage.unavailable_reasons)
    changes = [f"changes of {name}: {format_changes(item, None)}" for name, item in coverage.changes.items()]
    output.print_result(result, "\n\n".join([text, *changes]), as_json)
