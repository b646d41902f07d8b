"""`forkhunt findings`."""

import secrets
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.admin.text import format_earlier_report, format_finding, format_report
from forkhunt.cluster.api import BuildSet, Decision, DecisionAction, DecisionRequest, is_report_id
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.explain.wording import convert_cause, format_evidence, format_stored_values
from forkhunt.files.bundle import BUNDLE_SUFFIX
from forkhunt.model.campaign import Labels
from forkhunt.model.errors import InputError

app = typer.Typer()

FindingArgument = Annotated[str, typer.Argument(metavar="FINDING", help="A finding id.")]
ItemArgument = Annotated[str, typer.Argument(metavar="ID", help="The id of a finding or a report.")]
CampaignOption = Annotated[
    str | None, typer.Option("--campaign", metavar="ID", help="Add what holds on this campaign's builds.")
]
ReasonOption = Annotated[str, typer.Option("--reason", help="Why. It is kept with your name and the time.")]


@app.command("list")
@options.pass_client
def list_findings(
    client: ClusterClient, campaign: CampaignOption = None, as_json: output.JsonOption = False
) -> None:
    """List every saved finding, and the reports of --campaign or else the blocking ones of the latest."""
    findings = list(client.list_findings(campaign))
    reports = [] if campaign is None else client.list_reports(campaign)
    earlier_reports = [] if campaign is None else client.list_earlier_reports(campaign)
    lines = [*map(format_finding, findings), *map(format_report, reports)]
    for status in client.list_latest_campaigns() if campaign is None else ():
        if status.verdict.blocking_reports:
            blocking = [item for item in client.list_reports(status.id) if item.forbids_clean]
            lines += [f"blocking reports of the latest campaign, {status.id}:", *map(format_report, blocking)]
            reports += blocking
    lines += (format_earlier_report(report) for report in earlier_reports if report.status != "fixed")
    result = {"findings": findings, "reports": reports, "earlier_reports": earlier_reports}
    output.print_result(result, "\n".join(lines) or "no findings", as_json)


@app.command("show")
@options.pass_client
def show_finding(
    item: ItemArgument,
    client: ClusterClient,
    campaign: CampaignOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Print a finding's cause, split, builds and history, or a report's message and builds."""
    if is_report_id(item):
        _show_report(client, item, as_json)
        return
    detail = client.get_finding(item, campaign)
    cause = convert_cause(detail.cause)
    split = zip(format_stored_values(detail.minimized.values), detail.minimized.clients, strict=False)
    lines = [
        format_finding(detail.finding),
        *(f"  {line}" for line in format_evidence(detail.cause)),
        f"signature: {detail.cause.signature}",
        f"deviation: {cause['deviation']}",
        f"trigger: {', '.join(cause['trigger']) or 'none'}",
        *(f"finalized by {', '.join(clients)}: {value}" for value, clients in split),
        *_format_builds(detail.build_set, detail.finding.labels),
        f"replayed by: {', '.join(detail.confirmed_by)}",
        *(f"occurrence: {key}{' (shown)' * (key == detail.occurrence)}" for key in detail.occurrences),
        *map(_format_decision, detail.decisions),
    ]
    output.print_result(
        msgspec.to_builtins(detail) | {"cause": cause, "locations": detail.finding.locations},
        "\n".join(lines),
        as_json,
    )


@app.command("export")
@options.pass_client
def export_bundle(
    item: ItemArgument,
    client: ClusterClient,
    path: Annotated[
        Path | None, typer.Option("--output", metavar="BUNDLE", help="[default: ID.bundle]")
    ] = None,
    campaign: Annotated[
        str | None,
        typer.Option(
            metavar="ID",
            help="Take the forms on this campaign's builds. [default: the latest that it blocks]",
        ),
    ] = None,
    occurrence: Annotated[
        str | None, typer.Option(metavar="ID", help="Take these forms instead. `findings show` lists all.")
    ] = None,
    as_json: output.JsonOption = False,
) -> None:
    """Write a bundle, which replays with no cluster."""
    if campaign is None and occurrence is None and not is_report_id(item):
        blocked = (status.id for status in reversed(client.list_campaigns()) if status.verdict.finding_count)
        campaign = next(
            (key for key in blocked if client.get_finding(item, key).finding.status == "reproduces"), None
        )
    path = path or Path(f"{item}{BUNDLE_SUFFIX}")
    with open_exporter(client) as exporter:
        exporter.export_bundle(item, path, campaign, occurrence)
    output.print_result({"id": item, "bundle": path}, str(path), as_json)


@app.command("merge")
@options.pass_client
def merge_findings(
    finding: FindingArgument,
    target: Annotated[str, typer.Argument(metavar="INTO", help="The finding with the same cause.")],
    reason: ReasonOption,
    client: ClusterClient,
    as_json: output.JsonOption = False,
) -> None:
    """Record that two findings have one cause. Both stay listed, and no verdict changes."""
    _make_decisions(client, "merge", [finding], reason, target, as_json)


@app.command("split")
@options.pass_client
def split_findings(
    merge: Annotated[str, typer.Argument(metavar="MERGE", help="The id of a merge, from `findings show`.")],
    reason: ReasonOption,
    client: ClusterClient,
    as_json: output.JsonOption = False,
) -> None:
    """Revoke a merge."""
    _make_decisions(client, "split", [merge], reason, None, as_json)


@app.command("waive")
@options.pass_client
def waive_reason(
    subjects: Annotated[
        list[str], typer.Argument(metavar="SUBJECT...", help="The ids in brackets in a verdict.")
    ],
    campaign: Annotated[str, typer.Option("--campaign", metavar="ID", help="The campaign of that verdict.")],
    reason: ReasonOption,
    client: ClusterClient,
    as_json: output.JsonOption = False,
) -> None:
    """Waive a reason for `incomplete`, on these builds only. A finding that reproduces cannot be waived."""
    _make_decisions(client, "waive", subjects, reason, campaign, as_json)


@app.command("close")
@options.pass_client
def close_items(
    items: Annotated[list[str], typer.Argument(metavar="ID...", help="The finding and reports of one bug.")],
    campaign: Annotated[
        str, typer.Option("--campaign", metavar="ID", help="The campaign on the fixed builds.")
    ],
    reason: ReasonOption,
    client: ClusterClient,
    as_json: output.JsonOption = False,
) -> None:
    """Accept an inconclusive fix, for this and all later releases. If the bug returns, it blocks again."""
    closures = _request_decisions(client, "close", items, reason, campaign)
    output.print_result({"closures": closures}, "\n".join(map(_format_decision, closures)), as_json)


@app.command("blame")
@options.pass_client
def declare_culprit(
    item: ItemArgument,
    culprit: Annotated[
        str, typer.Argument(metavar="BUILD", help="The name of the faulty build, from `findings show`.")
    ],
    reason: ReasonOption,
    client: ClusterClient,
    as_json: output.JsonOption = False,
) -> None:
    """Declare or correct which build is at fault. Its fix is then tested again on all other builds."""
    _make_decisions(client, "blame", [item], reason, culprit, as_json)


@app.command("link")
@options.pass_client
def link_ticket(
    item: ItemArgument,
    url: Annotated[
        str, typer.Argument(metavar="URL", help="It is shown wherever the id is, in CI logs too.")
    ],
    client: ClusterClient,
    as_json: output.JsonOption = False,
) -> None:
    """Link a finding or a report to its ticket, in place of any earlier one."""
    _make_decisions(client, "link", [item], "its ticket", url.strip(), as_json)


@app.command("unlink")
@options.pass_client
def unlink_ticket(item: ItemArgument, client: ClusterClient, as_json: output.JsonOption = False) -> None:
    """Remove the ticket of a finding or a report."""
    _make_decisions(client, "link", [item], "no ticket", None, as_json)


def _show_report(client: ClusterClient, report_id: str, as_json: bool) -> None:
    detail = client.get_report(report_id)
    lines = [
        f"{detail.id} ({detail.report.kind}): {detail.report.message}",
        *_format_builds(detail.build_set, detail.labels),
        *([f"client: {detail.report.client}"] if detail.report.client else []),
        *([f"ticket: {detail.ticket}"] if detail.ticket else []),
    ]
    output.print_result(detail, "\n".join(lines), as_json)


def _format_builds(build_set: BuildSet, labels: Labels) -> list[str]:
    lines = [f"build {labels.format_build(name)}: {build.digest}" for name, build in build_set.builds.items()]
    return [f"campaign: {labels.name}", *lines] if labels.name else lines


def _request_decisions(
    client: ClusterClient, action: DecisionAction, subjects: list[str], reason: str, target: str | None
) -> list[Decision]:
    """Decide on each of `subjects`. If any is refused, the error also names those that were saved."""
    decisions, errors = [], []
    for subject in dict.fromkeys(subjects):
        request = DecisionRequest(f"{action}-{secrets.token_hex(8)}", action, subject, reason, target)
        try:
            decisions.append(client.make_decision(request))
        except RequestError as error:
            errors.append(str(error))
    if errors:
        raise InputError("; ".join([*errors, *(f"{action}d {item.subject}" for item in decisions)]))
    return decisions


def _make_decisions(
    client: ClusterClient,
    action: DecisionAction,
    subjects: list[str],
    reason: str,
    target: str | None,
    as_json: bool,
) -> None:
    decisions = _request_decisions(client, action, subjects, reason, target)
    result = {"decisions": decisions} if len(subjects) > 1 else decisions[0]
    output.print_result(result, "\n".join(map(_format_decision, decisions)), as_json)


def _format_decision(decision: Decision) -> str:
    preposition = {"merge": "into", "blame": "on", "link": "to"}.get(decision.action)
    target = f" {preposition} {decision.target}" if preposition and decision.target else ""
    return (
        f"{decision.id}: {decision.action} {decision.subject}{target}, by {decision.actor}: {decision.reason}"
    )
