"""`forkhunt gate`. Release scripts call it often, so it imports little."""

import math
import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cli.report_files import truncate_reports
from forkhunt.cluster.admin.gate import query_verdict
from forkhunt.cluster.admin.redaction import redact_verdict
from forkhunt.cluster.admin.text import format_verdict
from forkhunt.cluster.api import EXIT_CODES
from forkhunt.model.campaign import parse_duration


def query_gate(
    campaign: Annotated[str, typer.Argument(metavar="CAMPAIGN", help="A campaign id, or a campaign file.")],
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    waits: Annotated[
        bool, typer.Option("--wait", help="Wait until the verdict is blocked, or no work is left.")
    ] = False,
    timeout: Annotated[
        str | None,
        typer.Option(metavar="DURATION", help="Implies --wait, and ends it after this time, as in 73h."),
    ] = None,
    junit_path: Annotated[
        Path | None, typer.Option("--junit", metavar="FILE", help="Write a JUnit XML report.")
    ] = None,
    markdown_path: Annotated[
        Path | None, typer.Option("--markdown", metavar="FILE", help="Write a Markdown report.")
    ] = None,
    shows_details: output.DetailsOption = False,
    as_json: output.JsonOption = False,
) -> None:
    """Print the verdict, and exit with 0 (clean), 1 (blocked), 3 (incomplete) or 4 (unavailable)."""
    truncate_reports(filter(None, (junit_path, markdown_path)))
    timeout_s = parse_duration(timeout) if timeout is not None else math.inf if waits else 0.0
    client = options.create_client(directory, identity, coordinators)
    verdict = query_verdict(
        client,
        campaign,
        timeout_s,
        junit_path,
        markdown_path,
        output.print_progress,
        writes_details=shows_details,
        locate_steps=partial(options.adapt_steps, directory=directory),
    )
    if not (shows_details or sys.stdout.isatty()):
        verdict = redact_verdict(verdict)
    output.print_result(verdict, format_verdict(verdict), as_json)
    raise typer.Exit(EXIT_CODES[verdict.verdict])
