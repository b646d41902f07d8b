"""The options of commands that talk to a cluster."""

import inspect
import os
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Annotated, Any, Final, get_args

import typer

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.reasons import locate_steps
from forkhunt.cluster.api import Verdict, is_http_url
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.transport.read_tokens import get_token_path
from forkhunt.model.campaign import MAX_SEED
from forkhunt.model.errors import InputError
from forkhunt.model.work import Strategy

Command = Callable[..., None]

DEFAULT_DIRECTORY: Final = Path("forkhunt-data")

ClusterOption = Annotated[
    Path,
    typer.Option(
        "--cluster",
        "--data-dir",
        envvar="FORKHUNT_CLUSTER",
        metavar="DIR",
        help="The directory with cluster.json and tls/.",
    ),
]
IdentityOption = Annotated[
    str | None,
    typer.Option(
        "--identity",
        envvar="FORKHUNT_IDENTITY",
        metavar="NAME",
        help="Authenticate with tls/NAME.pem. [default: admin if present, else reader]",
    ),
]
CoordinatorsOption = Annotated[
    list[str] | None,
    typer.Option("--coordinator", metavar="HOST:PORT", help="Overrides cluster.json. Repeat for each."),
]
JobsOption = Annotated[
    int | None, typer.Option("--jobs", min=1, max=4096, help="Executor processes. [default: one per core]")
]
EngineOption = Annotated[
    str,
    typer.Option("--engine", metavar="MODULE:FUNCTION", help="The factory of the engine that runs tasks."),
]
CampaignFileArgument = Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml", help="The campaign file.")]
DurationOption = Annotated[
    str | None, typer.Option("--duration", help="How long to search, as in 90s or 72h.")
]
ScenariosOption = Annotated[
    int | None, typer.Option("--scenarios", min=1, max=MAX_SEED, help="How many scenarios to generate.")
]
CoreHoursOption = Annotated[
    float | None, typer.Option("--core-hours", help="How much CPU time to search, on any size of fleet.")
]
SeedOption = Annotated[
    int | None, typer.Option("--seed", min=0, max=MAX_SEED, help="The seed of the search.")
]
NameOption = Annotated[
    str | None, typer.Option("--name", help="What lists and reports call the campaign, as in v2.1-rc1.")
]
StrategyOption = Annotated[
    str | None, typer.Option("--strategy", metavar="NAME", help=f"One of {', '.join(get_args(Strategy))}.")
]


def adapt_steps(verdict: Verdict, directory: Path) -> Verdict:
    """Return `verdict` with the commands and links for a user of the cluster in `directory`."""
    url = os.environ.get("FORKHUNT_DASHBOARD_URL")
    if url and not is_http_url(url):
        raise InputError(f"FORKHUNT_DASHBOARD_URL is {url!r}; expected an HTTP or HTTPS URL")
    is_implied = directory == Path(os.environ.get("FORKHUNT_CLUSTER") or DEFAULT_DIRECTORY)
    return locate_steps(verdict, None if is_implied else directory, url)


def choose_identity(cluster: Cluster, identity: str | None) -> str:
    """Return `identity`, or the default one."""
    return identity or ("admin" if cluster.get_identity_path("admin").exists() else "reader")


def create_client(
    directory: ClusterOption = DEFAULT_DIRECTORY,
    identity: IdentityOption = None,
    coordinators: CoordinatorsOption = None,
) -> ClusterClient:
    """Return a client for the cluster in `directory`."""
    cluster = Cluster(directory, coordinators=coordinators or ())
    return ClusterClient(cluster, choose_identity(cluster, identity), get_token_path(cluster))


def expand_parameter(name: str, factory: Callable[..., object]) -> Callable[[Command], Command]:
    """Give a command the options of `factory`, whose result it receives as `name`. typer has no groups."""
    shared = inspect.signature(factory).parameters

    def decorate_command(command: Command) -> Command:
        @wraps(command)
        def run_command(**arguments: Any) -> None:
            value = factory(**{key: arguments.pop(key) for key in shared})
            command(**arguments, **{name: value})

        parameters = [
            item.replace(kind=item.KEYWORD_ONLY)
            for parameter in inspect.signature(command).parameters.values()
            for item in (shared.values() if parameter.name == name else [parameter])
        ]
        run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
        run_command.__annotations__ = {item.name: item.annotation for item in parameters}
        return run_command

    return decorate_command


pass_client: Final = expand_parameter("client", create_client)
