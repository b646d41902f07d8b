"""`forkhunt gate`. Release scripts call it often, so it imports little."""

from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cli.cluster_text import format_verdict
from forkhunt.cluster.api import EXIT_CODES, Reason, Verdict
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
    from forkhunt.cli.campaign_spec import load_spec  # It loads the protocol's plug-in, which is slow.

    spec, _ = load_spec(path)
    matches = [
        status
        for status in client.list_campaigns()
        if (status.spec.build_set, status.spec.gate) == (spec.build_set, spec.gate)
    ]
    if not matches:
        message = f"no campaign has run with the builds and gate options of {path}"
        return Verdict("incomplete", reasons=[Reason("open", message)])
    return max(matches, key=lambda status: (status.spec == spec, status.started_at)).verdict
