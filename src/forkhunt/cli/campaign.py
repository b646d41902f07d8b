"""`forkhunt campaign`."""

import sys
from pathlib import Path
from typing import Annotated

import typer
from msgspec import structs

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cluster.admin import campaigns
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.gate import is_campaign_id
from forkhunt.cluster.admin.redaction import redact_status
from forkhunt.cluster.admin.text import format_activity, format_campaign_line, format_progress, format_verdict
from forkhunt.cluster.api import CampaignStatus
from forkhunt.model.build import Build

app = typer.Typer()

CampaignArgument = Annotated[str, typer.Argument(metavar="CAMPAIGN", help="A campaign id.")]


@app.command("start")
@options.pass_client
def start_campaign(
    campaign: Annotated[
        str, typer.Argument(metavar="CAMPAIGN", help="A campaign file, or the id of a campaign to repeat.")
    ],
    client: ClusterClient,
    duration: options.DurationOption = None,
    scenario_count: options.ScenariosOption = None,
    core_hours: options.CoreHoursOption = None,
    seed: options.SeedOption = None,
    strategy: options.StrategyOption = None,
    name: options.NameOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Upload the builds, start the campaign and print its id. An equal campaign is not started twice."""
    overrides = duration, scenario_count, seed, strategy, core_hours, name
    if is_campaign_id(campaign):
        spec = campaigns.override_spec(client.get_campaign(campaign).spec, *overrides)
        builds: dict[str, Build] = {}
    else:
        spec, builds = campaigns.load_spec(Path(campaign), *overrides)
    status = client.start_campaign(spec, builds)
    if status.close_reason is not None and not status.task_counts:
        output.print_progress("this campaign has already closed; another seed starts a new one")
    output.print_result(_select_details(status), status.id, as_json)


@app.command("submit")
@options.pass_client
def submit_scenarios(
    campaign: CampaignArgument,
    paths: Annotated[list[Path], typer.Argument(metavar="SCENARIO...", help="Scenario files.")],
    client: ClusterClient,
    as_json: output.JsonOption = False,
) -> None:
    """Add scenario files to a campaign, open or closed. If one is invalid, none is added."""
    _print_status(client, campaigns.submit_files(client, campaign, paths), as_json)


@app.command("status")
@options.pass_client
def show_status(
    campaign: CampaignArgument,
    client: ClusterClient,
    shows_details: output.DetailsOption = False,
    as_json: output.JsonOption = False,
) -> None:
    """Print a campaign's progress and verdict."""
    _print_status(client, client.get_campaign(campaign), as_json, shows_details)


@app.command("stop")
@options.pass_client
def stop_campaign(
    campaign: CampaignArgument, client: ClusterClient, as_json: output.JsonOption = False
) -> None:
    """Stop issuing work. Issued work and triage still finish. After an early stop, `clean` needs a waiver."""
    _print_status(client, client.stop_campaign(campaign), as_json)


@app.command("retire")
@options.pass_client
def retire_campaign(
    campaign: CampaignArgument, client: ClusterClient, as_json: output.JsonOption = False
) -> None:
    """Stop testing a campaign's builds against new evidence. They are no longer `clean`; `blocked` stays."""
    _print_status(client, client.retire_campaign(campaign), as_json)


@app.command("revive")
@options.pass_client
def revive_campaign(
    campaign: CampaignArgument, client: ClusterClient, as_json: output.JsonOption = False
) -> None:
    """Test a campaign's builds against the evidence that they have missed, so that they get a verdict."""
    _print_status(client, client.revive_campaign(campaign), as_json)


@app.command("list")
@options.pass_client
def list_campaigns(client: ClusterClient, as_json: output.JsonOption = False) -> None:
    """List the campaigns, oldest first."""
    statuses = list(map(_select_details, client.list_campaigns()))
    lines = map(format_campaign_line, statuses)
    output.print_result({"campaigns": statuses}, "\n".join(lines) or "no campaigns", as_json)


def _select_details(status: CampaignStatus, shows_details: bool = False) -> CampaignStatus:
    return status if shows_details or sys.stdout.isatty() else redact_status(status)


def _print_status(
    client: ClusterClient, status: CampaignStatus, as_json: bool, shows_details: bool = False
) -> None:
    status = _select_details(status, shows_details)
    status = structs.replace(status, verdict=options.adapt_steps(status.verdict, client.directory))
    text = "\n".join(
        [
            status.id,
            format_progress(status),
            *[format_activity(status)] * (not status.is_settled),
            f"verdict: {format_verdict(status.verdict)}",
        ]
    )
    output.print_result(status, text, as_json)
