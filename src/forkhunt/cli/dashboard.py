"""`forkhunt dashboard`."""

from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cluster.admin.launcher import LOCAL_HOST, create_listener
from forkhunt.cluster.config import Address, Cluster


def open_dashboard(
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    port: Annotated[int, typer.Option(min=0, max=65535, help="The local port. 0 takes a free one.")] = 0,
    as_json: output.JsonOption = False,
) -> None:
    """Print a private, read-only URL of the dashboard, and serve it on this machine until Ctrl-C."""
    from forkhunt.cluster.transport.serving import run_until_stopped
    from forkhunt.web.proxy import serve_proxy

    cluster = Cluster(directory, coordinators=coordinators or ())
    identity = options.choose_identity(cluster, identity)
    with create_listener(Address(LOCAL_HOST, port)) as listener:
        run_until_stopped(
            serve_proxy(
                cluster, identity, listener, lambda url: output.print_result({"url": url}, url, as_json)
            )
        )
