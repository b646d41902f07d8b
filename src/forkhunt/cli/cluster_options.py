"""The options of commands that talk to a cluster."""

from pathlib import Path
from typing import Annotated, Final

import typer

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.config import Cluster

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


def choose_identity(cluster: Cluster, identity: str | None) -> str:
    """Return `identity`, or the default one."""
    return identity or ("admin" if cluster.get_identity_path("admin").exists() else "reader")


def create_client(directory: Path, identity: str | None, coordinators: list[str] | None) -> ClusterClient:
    """Return a client for the cluster in `directory`."""
    cluster = Cluster(directory, coordinators=coordinators or ())
    return ClusterClient(cluster, choose_identity(cluster, identity))
