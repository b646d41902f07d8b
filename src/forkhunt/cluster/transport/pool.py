"""Blocking requests to one server, for programs that cannot afford to import aiohttp."""

from functools import partial
from ssl import SSLContext
from typing import Any, Final

import urllib3
from urllib3.exceptions import HTTPError, ProtocolError, SSLError

from forkhunt.cluster.config import Address
from forkhunt.cluster.transport.errors import create_error
from forkhunt.model.errors import UnavailableError

# Requests that queue during an outage share connections afterwards, instead of each paying for a handshake.
MAX_CONNECTIONS: Final = 8


class ConnectionPool:
    """Keeps connections open to the server whose certificate names `server_name`."""

    def __init__(self, tls: SSLContext, address: Address, server_name: str):
        self._address = address
        self._pool = urllib3.HTTPSConnectionPool(
            *address, maxsize=MAX_CONNECTIONS, block=True, ssl_context=tls, server_hostname=server_name
        )

    def send_request(self, method: str, path: str, body: bytes | None, timeout_s: float) -> bytes:
        """Return the body of a successful reply. The request must be idempotent. Thread-safe."""
        options: dict[str, Any] = {
            "retries": False,
            "redirect": False,
            "timeout": timeout_s,
            "pool_timeout": timeout_s,
        }
        send = partial(self._pool.urlopen, method, path, body, **options)
        try:
            try:
                response = send()
            except (ProtocolError, SSLError) as error:
                if isinstance(error.__context__, TimeoutError):
                    raise
                # The server may have restarted while the connection was idle. urllib3 now opens a new one.
                response = send()
        except HTTPError as error:
            cause = error.__cause__ or error.__context__ or error
            raise UnavailableError(f"{self._address}: {str(cause) or 'timed out'}") from None
        if response.status != 200:
            raise create_error(response.status, response.data, self._address)
        return response.data
