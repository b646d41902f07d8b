"""`forkhunt campaign`."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import campaign_spec, output
from forkhunt.cli import cluster_options as options
from forkhunt.cluster.admin.text import format_progress, format_verdict
from forkhunt.cluster.api import MAX_BODY_SIZE, MAX_PAGE_LENGTH, CampaignStatus
from forkhunt.files.loading import load_scenario
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import encode_scenario

app = typer.Typer()

CampaignArgument = Annotated[str, typer.Argument(metavar="CAMPAIGN", help="A campaign id.")]


@app.command("start")
def start_campaign(
    path: campaign_spec.CampaignFileArgument,
    duration: campaign_spec.DurationOption = None,
    scenario_count: campaign_spec.ScenariosOption = None,
    seed: campaign_spec.SeedOption = None,
    strategy: campaign_spec.StrategyOption = None,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Upload the builds, start the campaign and print its id. An equal campaign is not started twice."""
    spec, builds = campaign_spec.load_spec(path, duration, scenario_count, seed, strategy)
    status = options.create_client(directory, identity, coordinators).start_campaign(spec, builds)
    if status.close_reason is not None:
        output.print_progress("this campaign has already closed; another seed starts a new one")
    output.print_result(status, status.id, as_json)


@app.command("submit")
def submit_scenarios(
    campaign: CampaignArgument,
    paths: Annotated[list[Path], typer.Argument(metavar="SCENARIO...", help="Scenario files.")],
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Add scenario files to a campaign, open or closed. If one is invalid, none is added."""
    client = options.create_client(directory, identity, coordinators)
    status = client.get_campaign(campaign)
    build_set = status.spec.build_set
    scenarios = [load_scenario(path, build_set.builds) for path in paths]
    for path, scenario in zip(paths, scenarios, strict=True):
        if scenario.protocol != build_set.protocol:
            raise InputError(f"{path}: expected protocol {build_set.protocol!r}, got {scenario.protocol!r}")
    for batch in _split_batches(map(encode_scenario, scenarios)):
        status = client.submit_scenarios(campaign, batch)
    _print_status(status, as_json)


@app.command("status")
def show_status(
    campaign: CampaignArgument,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Print a campaign's progress and verdict."""
    _print_status(options.create_client(directory, identity, coordinators).get_campaign(campaign), as_json)


@app.command("stop")
def stop_campaign(
    campaign: CampaignArgument,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Stop issuing work. Issued work and triage still finish. After an early stop, `clean` needs a waiver."""
    _print_status(options.create_client(directory, identity, coordinators).stop_campaign(campaign), as_json)


@app.command("list")
def list_campaigns(
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """List the campaigns, oldest first."""
    statuses = options.create_client(directory, identity, coordinators).list_campaigns()
    lines = [f"{status.id}  {status.verdict.verdict:<10}  {format_progress(status)}" for status in statuses]
    output.print_result({"campaigns": statuses}, "\n".join(lines) or "no campaigns", as_json)


def _split_batches(scenarios: Iterable[bytes]) -> Iterator[list[bytes]]:
    """Yield `scenarios` in batches that each fit one request, in which they are base64."""
    batch: list[bytes] = []
    size = 0
    for scenario in scenarios:
        if batch and (len(batch) == MAX_PAGE_LENGTH or size + len(scenario) > MAX_BODY_SIZE // 2):
            yield batch
            batch, size = [], 0
        batch.append(scenario)
        size += len(scenario)
    yield batch


def _print_status(status: CampaignStatus, as_json: bool) -> None:
    text = f"{status.id}\n{format_progress(status)}\nverdict: {format_verdict(status.verdict)}"
    output.print_result(status, text, as_json)
