"""Asynchronous requests from one node to another."""

import asyncio
import random
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import asynccontextmanager
from functools import partial
from types import ModuleType
from typing import Any, Final, TypeVar

import aiohttp
import msgspec

from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import RequestError, create_error
from forkhunt.model.errors import UnavailableError

T = TypeVar("T")

DEFAULT_TIMEOUT_S: Final = 3.0
TRANSFER_TIMEOUT_S: Final = 30.0
# A TLS handshake costs a server as much as dozens of requests, so idle connections are kept.
KEEPALIVE_S: Final = 1800.0
# Without a limit, a slow server gets more and more handshakes.
WORKER_CONNECTIONS_PER_SERVER: Final = 2
MAX_SILENCE_S: Final = 60.0
# In bytes a second. The kernel hides the progress of an upload, so its timeout depends on its size.
MIN_UPLOAD_RATE: Final = 128 << 10
MAX_ERROR_SIZE: Final = 1 << 20
FIRST_RETRY_DELAY_S: Final = 0.02


class Peer:
    """A server whose certificate must name `server_name`. `codec` is msgspec.json or msgspec.msgpack."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        address: Endpoint | Callable[[], Endpoint],
        server_name: str,
        codec: ModuleType,
    ):
        self._session = session
        self._get_address = address if callable(address) else lambda: address
        self._server_name = server_name
        self._codec = codec

    @property
    def _address(self) -> Endpoint:
        return self._get_address()

    @asynccontextmanager
    async def open_request(
        self, method: str, path: str, data: Any = None, timeout_s: float | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Yield a successful response. Without `timeout_s`, it can take any time while data arrives."""
        timeout = aiohttp.ClientTimeout(timeout_s, connect=MAX_SILENCE_S, sock_read=MAX_SILENCE_S)
        try:
            async with self._session.request(
                method,
                f"https://{self._address}{path}",
                data=data,
                server_hostname=self._server_name,
                timeout=timeout,
                allow_redirects=False,
            ) as response:
                if response.status != 200:
                    raise create_error(response.status, await _read_error(response), self._address)
                yield response
        except (aiohttp.ClientError, TimeoutError) as error:
            raise UnavailableError(f"{self._address}: {str(error) or 'timed out'}") from None

    async def post(
        self, path: str, body: object, reply_type: type[T], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> T:
        """Send `body` and return the decoded reply. `timeout_s` does not count the time of a transfer."""
        data, chunks = self._codec.encode(body), []
        try:
            async with (
                asyncio.timeout(timeout_s + len(data) / MIN_UPLOAD_RATE) as timeout,
                self.open_request("POST", path, aiohttp.BytesPayload(data)) as response,
            ):
                async for chunk in response.content.iter_any():
                    chunks.append(chunk)
                    if not timeout.expired():
                        timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
        except TimeoutError:
            raise UnavailableError(f"{self._address}: timed out") from None
        try:
            reply: T = self._codec.decode(b"".join(chunks), type=reply_type)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            # One node's damage must not end the processes that talk to it.
            raise UnavailableError(f"{self._address}: invalid reply: {error}") from None
        return reply

    async def download_blob(self, digest: str, store: BlobStore) -> None:
        """Copy a build from this server into `store`."""
        async with self.open_request("GET", f"/v1/builds/{digest}") as response:
            await store.write_blob(digest, response.content.iter_any())


async def _read_error(response: aiohttp.ClientResponse) -> bytes:
    try:
        return await response.content.readexactly(MAX_ERROR_SIZE)
    except asyncio.IncompleteReadError as error:
        return error.partial


def create_session(
    cluster: Cluster, identity: str, worker_connection_limit: int = WORKER_CONNECTIONS_PER_SERVER
) -> aiohttp.ClientSession:
    """Return a connection pool that authenticates as `identity`. The limit is for each server."""
    connector = aiohttp.TCPConnector(
        ssl=cluster.create_tls_context(identity),
        limit=0,
        limit_per_host=worker_connection_limit if identity == "worker" else 0,
        keepalive_timeout=KEEPALIVE_S,
        socket_factory=_create_socket,
    )
    return aiohttp.ClientSession(connector=connector)


def _create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """aiohttp's `sock_read` starts only after the body is sent, so the kernel times out a stalled upload."""
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * MAX_SILENCE_S))
    return connection


def connect_storage(session: aiohttp.ClientSession, cluster: Cluster) -> list[Peer]:
    """Return the storage nodes, by index."""
    return [
        Peer(session, partial(cluster.get_address, "storage", index), f"storage-{index}", msgspec.msgpack)
        for index in range(len(cluster.storage))
    ]


def connect_coordinators(session: aiohttp.ClientSession, cluster: Cluster) -> list[Peer]:
    """Return the coordinators, by index."""
    return [
        Peer(session, partial(cluster.get_address, "coordinator", index), "coordinator", msgspec.json)
        for index in range(len(cluster.coordinators))
    ]


async def call_with_retries(call: Callable[[], Awaitable[T]], max_delay_s: float) -> T:
    """Repeat `call`, with exponential backoff, until it does not raise `UnavailableError`."""
    delay_s = FIRST_RETRY_DELAY_S
    while True:
        try:
            return await call()
        except UnavailableError:
            await asyncio.sleep(delay_s * random.uniform(0.5, 1))
            delay_s = min(2 * delay_s, max_delay_s)


async def call_hedged(peers: Sequence[Peer], call: Callable[[Peer], Awaitable[T]], delay_s: float) -> T:
    """Return the first success. The next peer is tried after each failure, and after each `delay_s`."""
    remaining = list(peers)
    running: set[asyncio.Future[T]] = set()
    errors: list[BaseException] = []
    try:
        while remaining or running:
            if remaining:
                running.add(asyncio.ensure_future(call(remaining.pop(0))))
            done, running = await asyncio.wait(
                running, timeout=delay_s if remaining else None, return_when=asyncio.FIRST_COMPLETED
            )
            errors += [error for future in done if (error := future.exception())]
            for future in done:
                if not isinstance(future.exception(), UnavailableError | RequestError):
                    return future.result()
    finally:
        cancel_futures(running)
    # A rejection is final only if no peer was unavailable: that peer may have what the others lack.
    raise next((error for error in errors if isinstance(error, UnavailableError)), errors[0])


def cancel_futures(futures: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel `futures` and discard their outcomes."""
    for future in futures:
        future.cancel()
        future.add_done_callback(discard_outcome)


def discard_outcome(future: asyncio.Future[Any]) -> None:
    """Keep asyncio from logging the exception of a finished `future` that nothing awaits."""
    if not future.cancelled():
        future.exception()
