"""`forkhunt check` and `forkhunt checks`."""

import math
import operator
import signal
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import typer
from msgspec import structs

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cli.progress import set_activity
from forkhunt.cluster.admin import checks
from forkhunt.cluster.admin.check_text import (
    format_check,
    format_check_line,
    format_check_progress,
    redact_check,
)
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.gate import find_campaign, is_campaign_id
from forkhunt.cluster.api import MAX_PAGE_LENGTH
from forkhunt.cluster.check_api import CHECK_EXIT_CODES, MAX_CHANGE_LENGTH, CheckSpec, CheckStatus
from forkhunt.cluster.host.processes import get_core_count
from forkhunt.cluster.worker.jobs import DEFAULT_ENGINE
from forkhunt.files.replacements import parse_replacements
from forkhunt.model.campaign import parse_duration
from forkhunt.model.errors import InputError, UnavailableError

PROGRESS_INTERVAL_S: Final = 2.0

app = typer.Typer()

CheckArgument = Annotated[str, typer.Argument(metavar="CHECK", help="The id of a check.")]
BundleOption = Annotated[
    Path | None,
    typer.Option("--bundle-dir", metavar="DIR", help="Write a bundle of each new cause. It shows the bug."),
]


def run_check(
    base: Annotated[str, typer.Option(metavar="CAMPAIGN", help="A campaign id, or a campaign file.")],
    build_arguments: Annotated[
        list[str],
        typer.Option("--build", metavar="NAME=FILE", help="Replaces the base's build NAME. Repeatable."),
    ],
    budget: Annotated[str, typer.Option(metavar="DURATION", help="CPU time for the search, as in 10m.")],
    fails_fast: Annotated[bool, typer.Option("--fail-fast", help="End at the first new cause.")] = False,
    change: Annotated[
        str | None,
        typer.Option(
            envvar="FORKHUNT_CHANGE",
            metavar="NAME",
            help="Names the pull request. Its earlier unfinished checks are cancelled.",
        ),
    ] = None,
    timeout: Annotated[
        str | None, typer.Option(metavar="DURATION", help="Cancel the check after this time, as in 30m.")
    ] = None,
    bundle_directory: BundleOption = None,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    job_count: options.JobsOption = None,
    engine: options.EngineOption = DEFAULT_ENGINE,
    shows_details: output.DetailsOption = False,
    as_json: output.JsonOption = False,
) -> None:
    """Search changed builds for causes that a campaign lacks, and wait for the verdict.

    Exits with 0 (passed), 1 (failed), 3 (incomplete) or 4 (unavailable). An interrupt cancels the check.
    If --cluster is the directory of a stopped local cluster, that runs meanwhile, with --jobs and --engine.
    """
    timeout_s = math.inf if timeout is None else parse_duration(timeout)
    change = (change or "").strip() or None
    if len(change or "") > MAX_CHANGE_LENGTH:
        raise InputError(f"--change has more than {MAX_CHANGE_LENGTH} characters")
    spec = CheckSpec(base, {}, parse_duration(budget), fails_fast, change)
    builds, check_id = parse_replacements(build_arguments), checks.create_check_id()
    # A CI system cancels a job with SIGTERM, and a shell starts a background job with SIGINT ignored.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    with ExitStack() as stack:
        call: Callable[[Callable[[], Any]], Any] = operator.call
        if not coordinators and checks.has_stopped_local_cluster(directory):
            output.print_progress(f"starting the cluster in {directory}")
            local = checks.run_local_cluster(directory, job_count or get_core_count(), engine, check_id)
            call = stack.enter_context(local).call_when_available
        client = options.create_client(directory, identity, coordinators)
        if not is_campaign_id(base):
            spec = structs.replace(spec, base=call(partial(find_campaign, client, base)).id)
        try:
            output.print_progress(f"{check_id}: uploading {', '.join(builds)}")
            status = call(partial(checks.start_check, client, check_id, spec, builds))
            get_status = partial(call, partial(client.get_check, check_id))
            status = checks.wait_for_verdict(get_status, status, timeout_s, _ProgressPrinter().print_status)
        except KeyboardInterrupt:
            with suppress(InputError, UnavailableError):
                client.cancel_check(check_id)
            raise
        if status.verdict == "incomplete" and status.finished_at is None:
            output.print_progress(f"timed out after {timeout_s:g} s")
        status = checks.cancel_check(client, status)
        _print_check(client, status, bundle_directory, shows_details, as_json)
    raise typer.Exit(CHECK_EXIT_CODES[status.verdict])


@app.command("list")
@options.pass_client
def list_checks(
    client: ClusterClient,
    limit: Annotated[int, typer.Option(min=1, max=MAX_PAGE_LENGTH, help="How many finished checks.")] = 50,
    as_json: output.JsonOption = False,
) -> None:
    """List the running checks and the latest finished ones, oldest first."""
    statuses = [_select_details(status, shows_details=False) for status in client.list_checks(limit)]
    output.print_result(
        {"checks": statuses}, "\n".join(map(format_check_line, statuses)) or "no checks", as_json
    )


@app.command("show")
@options.pass_client
def show_check(
    check: CheckArgument,
    client: ClusterClient,
    bundle_directory: BundleOption = None,
    shows_details: output.DetailsOption = False,
    as_json: output.JsonOption = False,
) -> None:
    """Print a check's progress, causes and verdict."""
    _print_check(client, client.get_check(check), bundle_directory, shows_details, as_json)


@app.command("cancel")
@options.pass_client
def cancel_check(check: CheckArgument, client: ClusterClient, as_json: output.JsonOption = False) -> None:
    """End a check now. It is `incomplete`, unless it has already found a new cause."""
    _print_check(client, client.cancel_check(check), None, False, as_json)


class _ProgressPrinter:
    def __init__(self) -> None:
        self._last_line, self._printed_at = "", -math.inf

    def print_status(self, status: CheckStatus) -> None:
        is_unavailable = status.verdict == "unavailable"
        line = (
            f"unavailable: {status.reasons[0].message}" if is_unavailable else format_check_progress(status)
        )
        set_activity(line)
        if line != self._last_line and time.monotonic() >= self._printed_at + PROGRESS_INTERVAL_S:
            self._last_line, self._printed_at = line, time.monotonic()
            output.print_progress(line)


def _select_details(status: CheckStatus, shows_details: bool) -> CheckStatus:
    return status if shows_details or sys.stdout.isatty() else redact_check(status)


def _print_check(
    client: ClusterClient,
    status: CheckStatus,
    bundle_directory: Path | None,
    shows_details: bool,
    as_json: bool,
) -> None:
    bundles = {} if bundle_directory is None else checks.export_bundles(client, status, bundle_directory)
    status = _select_details(status, shows_details)
    output.print_result(
        msgspec.to_builtins(status) | {"bundles": bundles}, format_check(status, bundles), as_json
    )
