"""`forkhunt dashboard`."""

import socket
from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli import output
from forkhunt.cluster.admin.launcher import LOCAL_HOST, create_listener
from forkhunt.cluster.admin.reasons import DASHBOARD_PORT
from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.model.errors import InputError

# With one port on every machine, a link that is copied from the page works for its recipient.


def open_dashboard(
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    port: Annotated[
        int | None,
        typer.Option(
            min=0, max=65535, help=f"The local port. 0 takes a free one. [default: {DASHBOARD_PORT} if free]"
        ),
    ] = None,
    as_json: output.JsonOption = False,
) -> None:
    """Print a private, read-only URL of the dashboard, and serve it on this machine until Ctrl-C."""
    from forkhunt.cluster.transport.serving import run_until_stopped
    from forkhunt.web.proxy import serve_proxy

    cluster = Cluster(directory, coordinators=coordinators or ())
    identity = options.choose_identity(cluster, identity)
    with _listen_on_port(port) as listener:
        run_until_stopped(
            serve_proxy(
                cluster, identity, listener, lambda url: output.print_result({"url": url}, url, as_json)
            )
        )


def _listen_on_port(port: int | None) -> socket.socket:
    if port is None:
        try:
            return create_listener(Endpoint(LOCAL_HOST, DASHBOARD_PORT))
        except InputError as error:
            output.print_progress(f"{error}; using a free port")
    return create_listener(Endpoint(LOCAL_HOST, port or 0))
