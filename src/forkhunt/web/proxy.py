"""A loopback server that adds the user's certificate to a browser's reads, and fails over.

The first path segment is a secret. A cookie would also go to every other port of the loopback address.
"""

import asyncio
import secrets
import socket
from collections.abc import Callable
from functools import partial
from typing import Final

from aiohttp import web

from forkhunt.cluster.config import Address, Cluster
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer, call_hedged, connect_coordinators, create_session
from forkhunt.cluster.transport.serving import convert_errors
from forkhunt.web.assets import SECURITY_HEADERS

HEDGE_DELAY_S: Final = 0.5
REQUEST_TIMEOUT_S: Final = 10.0


async def serve_proxy(
    cluster: Cluster, identity: str, listener: socket.socket, announce_url: Callable[[str], None]
) -> None:
    """Forward GET requests from `listener` to the coordinators as `identity`, until cancelled."""
    token = secrets.token_urlsafe(24)
    async with create_session(cluster, identity) as session:
        # The first coordinator schedules, so reads go to it last.
        coordinators = connect_coordinators(session, cluster)[::-1]

        async def forward_request(request: web.Request) -> web.Response:
            given_token, separator, path = request.raw_path.removeprefix("/").partition("/")
            if not separator or not given_token.isascii() or not secrets.compare_digest(given_token, token):
                raise RequestError(403, "open the whole URL that `forkhunt dashboard` printed")
            return await call_hedged(coordinators, partial(_read_response, f"/{path}"), HEDGE_DELAY_S)

        application = web.Application(middlewares=[convert_errors])
        application.router.add_get("/{path:.*}", forward_request)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.01)
        await runner.setup()
        try:
            await web.SockSite(runner, listener).start()
            announce_url(f"http://{Address(*listener.getsockname())}/{token}/")
            await asyncio.Event().wait()
        finally:
            await runner.cleanup()


async def _read_response(path: str, coordinator: Peer) -> web.Response:
    async with coordinator.open_request("GET", path, None, REQUEST_TIMEOUT_S) as response:
        headers = {**SECURITY_HEADERS, "Content-Type": response.headers["Content-Type"]}
        return web.Response(body=await response.read(), headers=headers)
