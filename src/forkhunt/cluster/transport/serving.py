"""What every node's program shares: the event loop, mutual TLS, roles, and request limits."""

import asyncio
import gc
import logging
import signal
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Coroutine, Sequence
from contextlib import asynccontextmanager, suppress
from functools import lru_cache, partial
from ssl import SSLContext
from types import ModuleType
from typing import Any, Final, NamedTuple, TypeVar

import msgspec
import uvloop
from aiohttp import web
from aiohttp.abc import AbstractAccessLogger

from forkhunt.cluster.config import Role
from forkhunt.cluster.transport.acceptor import accept_connections
from forkhunt.cluster.transport.errors import ErrorReply, RequestError, WriteRefusedError
from forkhunt.cluster.transport.request_metrics import RequestMetrics
from forkhunt.files.atomic_file import is_disk_full
from forkhunt.model.errors import InputError, UnavailableError

T = TypeVar("T")

REQUESTS_PER_SECOND: Final = 2000
REQUEST_BURST: Final = 4000
METRICS_KEY: Final = web.AppKey("metrics", RequestMetrics)
_ROUTE_KEY: Final = web.RequestKey("route", tuple[RequestMetrics, str])

_logger = logging.getLogger(__name__)


class Identity(NamedTuple):
    """The subject of a peer's certificate. `client` limits a reader to that client's findings."""

    name: str
    role: str
    client: str | None


class Call(NamedTuple):
    """An authenticated request."""

    request: web.Request
    identity: Identity
    codec: ModuleType
    # For a reply that is a value to encode.
    reply_headers: dict[str, str]

    async def read_body(self, body_type: type[T]) -> T:
        """Return the decoded and validated body."""
        max_size = self.request.client_max_size
        if (self.request.content_length or 0) > max_size:
            raise RequestError(413, f"the request exceeds the limit of {max_size} bytes")
        try:
            body: T = self.codec.decode(await self.request.read(), type=body_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise RequestError(400, f"invalid request body: {error}") from None
        return body

    def read_query(self, query_type: type[T]) -> T:
        """Return the validated query parameters."""
        try:
            return msgspec.convert(dict(self.request.query), query_type, strict=False)
        except msgspec.ValidationError as error:
            raise RequestError(400, f"invalid query: {error}") from None


class Route(NamedTuple):
    """`handler` returns a response, or a value to encode. `max_upload_size` limits a body that it streams."""

    method: str
    path: str
    roles: Collection[Role]
    handler: Callable[[Call], Awaitable[object]]
    max_upload_size: int | None = None


class TokenBucket:
    """Admits `rate` events a second on average, and `burst` at once."""

    def __init__(self, rate: float, burst: float):
        self._rate = rate
        self._burst = self._tokens = burst
        self._updated_at = time.monotonic()

    def take_token(self) -> bool:
        """Return whether one more event is within the limit."""
        now = time.monotonic()
        self._tokens = min(self._burst, self._tokens + (now - self._updated_at) * self._rate)
        self._updated_at = now
        if self._tokens < 1:
            return False
        self._tokens -= 1
        return True


class _MetricsLogger(AbstractAccessLogger):
    """aiohttp calls an access logger once it has written a reply, so a transfer's time counts too."""

    def log(self, request: web.BaseRequest, response: web.StreamResponse, time: float) -> None:
        # A request that does not parse has no route. Any other path would add a series for each typo.
        if isinstance(request, web.Request) and _ROUTE_KEY in request:
            metrics, route = request[_ROUTE_KEY]
            metrics.record_request(route, request, response.content_length or 0, time)


class _Connection(web.RequestHandler):
    """Also answers with an error object where no middleware runs, as for a header that does not parse."""

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        default = super().handle_error(request, status, exc, message)
        response = _create_error_response(status, message or default.reason)
        response.force_close()
        return response


@asynccontextmanager
async def serve_routes(
    routes: Sequence[Route],
    listener: socket.socket,
    tls: SSLContext,
    codec: ModuleType,
    max_body_size: int,
    metrics: RequestMetrics | None = None,
) -> AsyncIterator[None]:
    """Serve `routes` on `listener` for the duration of the block. Listeners can share their `metrics`."""

    @lru_cache(maxsize=1 << 16)
    def get_bucket(name: str, host: str | None) -> TokenBucket:
        return TokenBucket(REQUESTS_PER_SECOND, REQUEST_BURST)

    def create_handler(route: Route) -> Callable[[web.Request], Awaitable[web.StreamResponse]]:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            template = request.match_info.route.resource
            assert template is not None
            request[_ROUTE_KEY] = request.app[METRICS_KEY], f"{route.method} {template.canonical}"
            identity = _get_identity(request)
            # Traffic between servers is exempt: it is a consequence of requests that were admitted.
            is_server = identity.role in ("coordinator", "storage")
            if not is_server and not get_bucket(identity.name, request.remote).take_token():
                raise RequestError(429, f"more than {REQUESTS_PER_SECOND} requests a second")
            if identity.role not in route.roles:
                roles = " or ".join(sorted(route.roles))
                message = (
                    f"role {identity.role} cannot {route.method} {request.path}, which needs the role {roles}"
                )
                raise RequestError(403, message)
            if route.max_upload_size and (request.content_length or 0) > route.max_upload_size:
                raise RequestError(413, f"the request exceeds the limit of {route.max_upload_size} bytes")
            reply = await route.handler(call := Call(request, identity, codec, {}))
            if isinstance(reply, web.StreamResponse):
                return reply
            content_type = "application/json" if codec is msgspec.json else "application/msgpack"
            return web.Response(
                body=codec.encode(reply), content_type=content_type, headers=call.reply_headers
            )

        return handle_request

    application = web.Application(client_max_size=max_body_size, middlewares=[convert_errors])
    application[METRICS_KEY] = metrics or RequestMetrics()
    for route in routes:
        application.router.add_route(route.method, route.path, create_handler(route))
    # Nothing is acknowledged before it is durable, so shutdown need not wait for open requests.
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.01)
    await runner.setup()
    try:
        assert runner.server is not None
        create_protocol = partial(
            _Connection,
            runner.server,
            loop=asyncio.get_running_loop(),
            access_log_class=_MetricsLogger,
        )
        async with accept_connections(listener, create_protocol, tls):
            yield
    finally:
        await runner.cleanup()


def run_until_stopped(main: Coroutine[Any, Any, None]) -> None:
    """Run `main` until it returns, or SIGTERM or SIGINT cancels it."""

    async def run_main() -> None:
        task = asyncio.create_task(main)
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    # A full collection stalls a coordinator for as long as it takes to visit its whole state.
    gc.set_threshold(20_000, 20, 100)
    uvloop.run(run_main())


def _get_identity(request: web.Request) -> Identity:
    certificate = request.get_extra_info("peercert")
    if not certificate:
        raise UnavailableError("the connection is closed")
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    return Identity(subject["commonName"], subject["organizationalUnitName"], subject.get("organizationName"))


@web.middleware
async def convert_errors(
    request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
) -> web.StreamResponse:
    """Turn the expected exceptions of `handler` into error replies."""
    try:
        return await handler(request)
    except RequestError as error:
        status, message = error.status, str(error)
    except InputError as error:
        status, message = 400, str(error)
    except web.RequestPayloadError as error:
        status, message = 400, f"invalid request body: {error}"
    except web.HTTPError as error:
        status, message = error.status, error.text or error.reason
    except WriteRefusedError as error:
        status, message = 507, str(error)
    except (UnavailableError, ConnectionError) as error:
        status, message = 503, str(error)
    except OSError as error:
        _logger.error("%s %s: %s", request.method, request.path, error)
        status, message = 507 if is_disk_full(error) else 503, str(error)
    return _create_error_response(status, message)


def _create_error_response(status: int, message: str) -> web.Response:
    return web.Response(
        status=status, body=msgspec.json.encode(ErrorReply(message)), content_type="application/json"
    )
