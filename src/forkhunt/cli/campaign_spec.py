"""Turns a campaign file, and the options that override it, into what a cluster runs."""

from pathlib import Path
from typing import Annotated, get_args

import msgspec
import typer

from forkhunt.cluster.api import BuildReference, BuildSet, CampaignSpec
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.campaign import MAX_SEED, parse_duration
from forkhunt.model.errors import InputError
from forkhunt.model.work import Strategy

CampaignFileArgument = Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml", help="The campaign file.")]
DurationOption = Annotated[
    str | None, typer.Option("--duration", help="How long to search, as in 90s or 72h.")
]
ScenariosOption = Annotated[
    int | None, typer.Option("--scenarios", min=1, max=MAX_SEED, help="How many scenarios to generate.")
]
SeedOption = Annotated[
    int | None, typer.Option("--seed", min=0, max=MAX_SEED, help="The seed of the search.")
]
StrategyOption = Annotated[
    str | None, typer.Option("--strategy", metavar="NAME", help=f"One of {', '.join(get_args(Strategy))}.")
]


def load_spec(
    path: Path,
    duration: str | None = None,
    scenario_count: int | None = None,
    seed: int | None = None,
    strategy: str | None = None,
) -> tuple[CampaignSpec, dict[str, Build]]:
    """Return the campaign at `path` and its builds. Either limit replaces both limits of the file."""
    if duration is not None and scenario_count is not None:
        raise InputError("give either --duration or --scenarios, not both")
    campaign, builds = load_campaign(path, needs_distinct_builds=True)
    search = campaign.search
    if strategy is not None:
        if strategy.lower() not in get_args(Strategy):
            raise InputError(
                f"unknown strategy {strategy!r}: expected one of {', '.join(get_args(Strategy))}"
            )
        search = msgspec.structs.replace(search, strategy=strategy.lower())
    duration_s = None if duration is None else parse_duration(duration)
    if duration_s is None and scenario_count is None:
        duration_s, scenario_count = campaign.duration_s, campaign.scenarios
    build_set = BuildSet(
        campaign.protocol,
        load_protocol(campaign.protocol).version,
        {name: BuildReference(build.digest, build.runtime) for name, build in builds.items()},
    )
    seed = campaign.seed if seed is None else seed
    return CampaignSpec(build_set, duration_s, scenario_count, seed, search, campaign.gate), builds
