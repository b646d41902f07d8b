"""Blocking requests to one server, for programs that cannot afford to import aiohttp."""

from collections.abc import Iterable
from functools import partial
from ssl import SSLContext
from typing import Final

import urllib3
from urllib3.exceptions import HTTPError, ProtocolError, SSLError

from forkhunt.cluster.config import Endpoint
from forkhunt.cluster.transport.errors import create_error
from forkhunt.cluster.transport.read_tokens import TOKEN_HEADER, TokenStore
from forkhunt.model.errors import UnavailableError

# More concurrent requests open connections of their own: a queue here would delay each refusal in an outage.
MAX_IDLE_CONNECTIONS: Final = 32


class ConnectionPool:
    """Keeps connections open to the server whose certificate names `server_name`."""

    def __init__(self, tls: SSLContext, address: Endpoint, server_name: str):
        self._address = address
        self._pool = urllib3.HTTPSConnectionPool(
            *address, maxsize=MAX_IDLE_CONNECTIONS, ssl_context=tls, server_hostname=server_name
        )

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | Iterable[bytes] | None,
        timeout_s: float,
        tokens: TokenStore | None = None,
    ) -> bytes:
        """Return the body of a successful reply. The request must be idempotent. Thread-safe."""
        sent_tokens = tokens.get_tokens() if tokens else []
        headers = {TOKEN_HEADER: " ".join(sent_tokens)} if sent_tokens else None
        send = partial(
            self._pool.urlopen, method, path, body, headers, retries=False, redirect=False, timeout=timeout_s
        )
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
        if tokens and (token := response.headers.get(TOKEN_HEADER)):
            tokens.replace_tokens(sent_tokens, token)
        return response.data
