"""A loopback server that adds the user's certificate to a browser's reads, and fails over.

It serves the page itself, so the page loads while every coordinator is down. All data needs the token as
the first path segment. A cookie would also go to every other port of the loopback address.
"""

import asyncio
import secrets
import socket
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Final

from aiohttp import web

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer, call_hedged, connect_coordinators, create_session
from forkhunt.cluster.transport.serving import convert_errors
from forkhunt.model.errors import UnavailableError
from forkhunt.web.assets import SECURITY_HEADERS, read_assets, serve_asset
from forkhunt.web.explanations import Explainer

HEDGE_DELAY_S: Final = 0.5
# With the hedge delays, this is below the page's timeout, so the page learns why a read failed.
REQUEST_TIMEOUT_S: Final = 4.5

_ITEM_ROUTE: Final = "{item:(?:finding|report)-[0-9a-f]+}"
# An explanation has inline styles and no script. The page needs its origin to read its height.
_EXPLANATION_POLICY: Final = (
    "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'self'; sandbox allow-same-origin"
)

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


async def serve_proxy(
    cluster: Cluster, identity: str, listener: socket.socket, announce_url: Callable[[str], None]
) -> None:
    """Forward GET requests from `listener` to the coordinators as `identity`, until cancelled."""
    token = secrets.token_urlsafe(24)
    async with create_session(cluster, identity) as session:
        with open_exporter(ClusterClient(cluster, identity)) as exporter:
            # The first coordinator schedules, so reads go to it last.
            coordinators = connect_coordinators(session, cluster)[::-1]
            application = _create_application(token, coordinators, Explainer(exporter))
            # Without cancellation, a request that the browser has abandoned would outlive `session`.
            runner = web.AppRunner(
                application, access_log=None, shutdown_timeout=0.01, handler_cancellation=True
            )
            await runner.setup()
            try:
                await web.SockSite(runner, listener).start()
                announce_url(f"http://{Endpoint(*listener.getsockname())}/{token}/")
                await asyncio.Event().wait()
            finally:
                await runner.cleanup()


def _create_application(token: str, coordinators: Sequence[Peer], explainer: Explainer) -> web.Application:
    assets = read_assets()

    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        given_token = request.raw_path.removeprefix("/").partition("/")[0]
        has_token = given_token.isascii() and secrets.compare_digest(given_token, token)
        if not has_token and request.path not in assets:
            raise RequestError(403, "open the whole URL that `forkhunt dashboard` printed")
        return await handler(request)

    async def get_bundle(request: web.Request) -> web.Response:
        bundle = await explainer.export_bundle(request.match_info["item"], request.query.get("campaign"))
        return web.Response(body=bundle, content_type="application/zip", headers=SECURITY_HEADERS)

    async def explain_item(request: web.Request) -> web.Response:
        digest = await explainer.explain_item(request.match_info["item"], request.query.get("campaign"))
        return web.json_response({"page": f"local/pages/{digest}"}, headers=SECURITY_HEADERS)

    async def get_page(request: web.Request) -> web.Response:
        if (page := explainer.pages.get(request.match_info["digest"])) is None:
            raise RequestError(404, "the explanation is no longer cached; reload the page")
        headers = {**SECURITY_HEADERS, "Content-Security-Policy": _EXPLANATION_POLICY}
        return web.Response(body=page, content_type="text/html", charset="utf-8", headers=headers)

    application = web.Application(middlewares=[convert_errors, check_token])
    handlers: dict[str, Handler] = {path: partial(serve_asset, asset) for path, asset in assets.items()}
    handlers |= {
        "/{token}/": handlers["/"],
        f"/{{token}}/local/{_ITEM_ROUTE}/bundle": get_bundle,
        f"/{{token}}/local/{_ITEM_ROUTE}/explanation": explain_item,
        "/{token}/local/pages/{digest}": get_page,
        "/{token}/{path:.+}": partial(_forward_request, coordinators),
    }
    application.add_routes(web.get(path, handler) for path, handler in handlers.items())
    return application


async def _forward_request(coordinators: Sequence[Peer], request: web.Request) -> web.Response:
    path = "/" + request.raw_path.split("/", 2)[2]
    errors: list[str] = []

    async def read_response(coordinator: Peer) -> web.Response:
        try:
            async with coordinator.open_request("GET", path, None, REQUEST_TIMEOUT_S) as response:
                headers = {**SECURITY_HEADERS, "Content-Type": response.headers["Content-Type"]}
                return web.Response(body=await response.read(), headers=headers)
        except UnavailableError as error:
            errors.append(str(error))
            raise

    try:
        return await call_hedged(coordinators, read_response, HEDGE_DELAY_S)
    except UnavailableError:
        # The first error is that of a stopped coordinator, and the others can name the real cause.
        raise UnavailableError("\n".join(sorted(errors))) from None
