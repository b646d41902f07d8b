"""`forkhunt gate`. Release scripts call it often, so it imports little."""

from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cli.cluster_text import format_verdict
from forkhunt.cluster.api import EXIT_CODES, BuildReference, CampaignStatus, Reason, Verdict
from forkhunt.cluster.client import ClusterClient
from forkhunt.model.errors import UnavailableError


def query_gate(
    campaign: Annotated[str, typer.Argument(metavar="CAMPAIGN", help="A campaign id, or a campaign file.")],
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    as_json: output.JsonOption = False,
) -> None:
    """Print the verdict, and exit with 0 (clean), 1 (blocked), 3 (incomplete) or 4 (unavailable)."""
    client = options.create_client(directory, identity, coordinators)
    try:
        is_id = campaign.startswith("campaign-") and not Path(campaign).is_file()
        verdict = client.get_verdict(campaign) if is_id else _get_file_verdict(client, Path(campaign))
    except UnavailableError as error:
        verdict = Verdict("unavailable", reasons=[Reason("unavailable", str(error))])
    output.print_result(verdict, format_verdict(verdict), as_json)
    raise typer.Exit(EXIT_CODES[verdict.verdict])


def _get_file_verdict(client: ClusterClient, path: Path) -> Verdict:
    """Return the verdict of the file's campaign, or of the latest with the same builds and gate options."""
    from forkhunt.cli.files import load_campaign

    # A verdict is for the digests of the builds, under any version of the plug-in, which is slow to load.
    campaign, builds = load_campaign(path, validates_protocol=False)
    references = {name: BuildReference(build.digest, build.runtime) for name, build in builds.items()}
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
    file_options = (campaign.duration_s, campaign.scenarios, campaign.seed, campaign.search)

    def get_priority(status: CampaignStatus) -> tuple[bool, float]:
        spec = status.spec
        options = (spec.duration_s, spec.scenario_limit, spec.seed, spec.search)
        return options == file_options, status.started_at

    return max(matches, key=get_priority).verdict
