"""One request of the harness to a daemon: an HTTP call, or a command that runs on the node."""

import errno
import http.client
import io
from collections.abc import Callable, Sequence
from typing import Final, NamedTuple

from forkhunt.model.daemon import Address
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.linux.sockets import Link, Socket
from forkhunt.runtimes.native.process_group import ProcessGroup

_CLIENT_ADDRESS: Final = Address("127.0.0.1", 60000)
_MAX_RESPONSE_SIZE: Final = 1 << 24
LOGGED_BODY_SIZE: Final = 200


class Response(NamedTuple):
    """`summary` describes it for the node's log."""

    is_success: bool
    body: bytes
    summary: str


class _Output(bytearray):
    def append_bytes(self, data: bytes) -> None:
        self.extend(data)
        if len(self) > _MAX_RESPONSE_SIZE:
            raise ClientError(f"malformed report: a response exceeds {_MAX_RESPONSE_SIZE} bytes")


class HttpCall(Link):
    """One request on its own connection. `on_end` runs when the daemon closes that."""

    def __init__(
        self, listener: Socket, method: str, path: str, body: bytes, on_end: Callable[["Call"], None]
    ) -> None:
        self._response, self._on_end = _Output(), on_end
        self._socket = socket = Socket(sink=self._response.append_bytes)
        socket.link, socket.remote_address = self, _CLIENT_ADDRESS
        socket.local_address = Address(_CLIENT_ADDRESS.host, listener.local_address.port)
        lines = [
            f"{method} {path} HTTP/1.1",
            f"Host: {_CLIENT_ADDRESS.host}:{listener.local_address.port}",
            "Connection: close",
            f"Content-Type: {'application/json' if body.startswith(b'{') else 'text/plain'}",
            f"Content-Length: {len(body)}\r\n\r\n",
        ]
        socket.unread += "\r\n".join(lines).encode() + body
        listener.add_to_backlog(socket)

    def close_output(self) -> None:
        self._socket.is_input_closed = True
        self._on_end(self)

    close = close_output

    def cancel(self) -> None:
        """Reset the connection, with any part of the request that the daemon has not read."""
        self._socket.unread.clear()
        self._socket.fail(errno.ECONNRESET)

    def makefile(self, _mode: str) -> io.BytesIO:
        """Return the response, as the socket that `HTTPResponse` reads."""
        return io.BytesIO(self._response)

    def read_response(self) -> Response:
        """Return the response. Only a complete one with status 200 is a success."""
        response = http.client.HTTPResponse(self)  # type: ignore[arg-type]
        try:
            response.begin()
            status, body = response.status, response.read()
        except (http.client.HTTPException, ConnectionError, OverflowError):
            return Response(False, b"", "no response")
        return Response(status == http.HTTPStatus.OK, body, f"status {status}, {body[:LOGGED_BODY_SIZE]!r}")


class CommandCall:
    """One run of `command`. `on_end` runs when it exits."""

    def __init__(
        self, processes: ProcessGroup, command: Sequence[str], on_end: Callable[["Call"], None]
    ) -> None:
        self._processes, self._on_end = processes, on_end
        self._output, self._errors = _Output(), _Output()
        self._process = processes.start_command(
            command, self._output.append_bytes, self._errors.append_bytes, self._handle_exit
        )

    def _handle_exit(self, status: int) -> None:
        self._status = status
        self._on_end(self)

    def cancel(self) -> None:
        """Kill the command."""
        self._processes.kill_command(self._process)

    def read_response(self) -> Response:
        """Return the standard output after exit status 0, and both streams after any other."""
        text = bytes(self._errors + self._output).strip()
        summary = f"exit status {self._status}, {text[:LOGGED_BODY_SIZE]!r}"
        return Response(not self._status, text if self._status else bytes(self._output).strip(), summary)


Call = HttpCall | CommandCall
