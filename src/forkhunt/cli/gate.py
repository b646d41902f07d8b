"""`forkhunt gate`. Release scripts call it often, so it imports little."""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cli.cluster_text import format_progress, format_verdict
from forkhunt.cluster.api import EXIT_CODES, BuildReference, CampaignStatus, Reason, Verdict
from forkhunt.cluster.client import ClusterClient
from forkhunt.model.campaign import parse_duration
from forkhunt.model.errors import InputError, UnavailableError

POLL_INTERVAL_S: Final = 1.0
PROGRESS_INTERVAL_S: Final = 60.0
MAX_LISTED_REPORTS: Final = 100

# A verdict alone, if there is no campaign to describe or nothing needs its status.
Reply = Verdict | CampaignStatus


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
    as_json: output.JsonOption = False,
) -> None:
    """Print the verdict, and exit with 0 (clean), 1 (blocked), 3 (incomplete) or 4 (unavailable)."""
    report_paths = [path for path in (junit_path, markdown_path) if path]
    for path in report_paths:
        # A bad path fails before the wait, and an error cannot leave an earlier `clean` report behind.
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"")
    timeout_s = parse_duration(timeout) if timeout is not None else math.inf if waits else 0.0
    client = options.create_client(directory, identity, coordinators)
    query: Callable[[], Reply]
    if campaign.startswith("campaign-") and not Path(campaign).is_file():
        query = partial(client.get_campaign if timeout_s or report_paths else client.get_verdict, campaign)
    elif Path(campaign).exists():
        query = _create_file_query(client, Path(campaign))
    else:
        raise InputError(
            f"{campaign!r} is neither a campaign id nor an existing file; see `forkhunt campaign list`"
        )
    reply = _wait_for_reply(query, timeout_s) if timeout_s else _send_query(query)
    if report_paths:
        _write_reports(client, reply, junit_path, markdown_path)
    verdict = _get_verdict(reply)
    output.print_result(verdict, format_verdict(verdict), as_json)
    raise typer.Exit(EXIT_CODES[verdict.verdict])


def _get_verdict(reply: Reply) -> Verdict:
    return reply if isinstance(reply, Verdict) else reply.verdict


def _send_query(query: Callable[[], Reply]) -> Reply:
    try:
        return query()
    except UnavailableError as error:
        return Verdict("unavailable", reasons=[Reason("unavailable", str(error))])


def _wait_for_reply(query: Callable[[], Reply], timeout_s: float) -> Reply:
    """Return the first reply that no remaining work can change, or the latest one after `timeout_s`."""
    next_progress_at = time.monotonic()
    deadline = next_progress_at + timeout_s
    while True:
        reply = _send_query(query)
        if isinstance(reply, CampaignStatus) and (reply.is_settled or reply.verdict.verdict != "incomplete"):
            return reply
        now = time.monotonic()
        if now >= deadline:
            output.print_progress(f"timed out after {timeout_s:g} s")
            return reply
        if now >= next_progress_at:
            next_progress_at = now + PROGRESS_INTERVAL_S
            output.print_progress(
                format_verdict(reply) if isinstance(reply, Verdict) else format_progress(reply)
            )
        time.sleep(min(POLL_INTERVAL_S, deadline - now))


def _write_reports(
    client: ClusterClient, reply: Reply, junit_path: Path | None, markdown_path: Path | None
) -> None:
    from forkhunt.cli.gate_reports import GateReport, format_junit, format_markdown

    report = GateReport(_get_verdict(reply))
    if isinstance(reply, CampaignStatus):
        report = report._replace(status=reply)
        # An outage after the verdict costs only the details.
        with suppress(UnavailableError):
            if reply.verdict.verdict == "blocked":
                report = report._replace(findings=client.list_reproducing_findings(reply.id))
            report = report._replace(reports=client.list_reports(reply.id)[:MAX_LISTED_REPORTS])
    for path, format_report in ((junit_path, format_junit), (markdown_path, format_markdown)):
        if path:
            path.write_text(format_report(report), encoding="utf-8")


def _create_file_query(client: ClusterClient, path: Path) -> Callable[[], Reply]:
    """Return the query for the file's campaign, or for the latest with the same builds and gate options."""
    from forkhunt.cli.files import load_campaign

    # A verdict is for the digests of the builds, under any version of the plug-in, which is slow to load.
    campaign, builds = load_campaign(path, validates_protocol=False)
    references = {name: BuildReference(build.digest, build.runtime) for name, build in builds.items()}
    file_options = (campaign.duration_s, campaign.scenarios, campaign.seed, campaign.search)

    def get_priority(status: CampaignStatus) -> tuple[bool, float]:
        spec = status.spec
        options = (spec.duration_s, spec.scenario_limit, spec.seed, spec.search)
        return options == file_options, status.started_at

    def find_campaign() -> Reply:
        matches = [
            status
            for status in client.list_campaigns()
            if (status.spec.build_set.protocol, status.spec.build_set.builds, status.spec.gate)
            == (campaign.protocol, references, campaign.gate)
        ]
        if not matches:
            load_campaign(path)  # Reports a misspelled protocol.
            message = f"no campaign has run with the builds and gate options of {path}"
            return Verdict("incomplete", reasons=[Reason("open", message)])
        return max(matches, key=get_priority)

    return find_campaign
