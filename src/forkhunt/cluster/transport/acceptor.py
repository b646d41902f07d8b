"""Accepts TLS connections at a pace that leaves the event loop to the requests of existing ones."""

import asyncio
import logging
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from ssl import SSLContext
from typing import Any, Final

from forkhunt.cluster.transport.peers import cancel_futures, discard_outcome

LISTEN_BACKLOG: Final = 8192
ACCEPT_RETRY_DELAY_S: Final = 0.1

_logger = logging.getLogger(__name__)


@asynccontextmanager
async def accept_connections(
    listener: socket.socket, create_protocol: Callable[[], asyncio.Protocol], tls: SSLContext
) -> AsyncIterator[None]:
    """Accept connections for the duration of the block, and then close `listener`.

    The event loop's own server accepts a whole backlog at once. When a fleet connects, one iteration then
    takes seconds, every request times out, and the retries sustain the overload (journal/decisions/fleet.md).
    """
    loop = asyncio.get_running_loop()
    handshakes: set[asyncio.Task[Any]] = set()

    def accept_connection() -> None:
        """The loop calls this once per iteration while the kernel's backlog is not empty."""
        try:
            connection, _ = listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError as error:
            _logger.error("cannot accept a connection: %s", error)
            loop.remove_reader(listener)
            loop.call_later(ACCEPT_RETRY_DELAY_S, start_accepting)
            return
        task = asyncio.create_task(loop.connect_accepted_socket(create_protocol, connection, ssl=tls))
        handshakes.add(task)
        task.add_done_callback(handshakes.discard)
        task.add_done_callback(discard_outcome)
        # A task that is cancelled before its first step has not passed the socket to a transport.
        task.add_done_callback(lambda _: connection.close() if task.cancelled() else None)

    def start_accepting() -> None:
        if listener.fileno() >= 0:
            loop.add_reader(listener, accept_connection)

    with listener:
        listener.setblocking(False)
        listener.listen(LISTEN_BACKLOG)
        start_accepting()
        try:
            yield
        finally:
            loop.remove_reader(listener)
            cancel_futures(handshakes)
