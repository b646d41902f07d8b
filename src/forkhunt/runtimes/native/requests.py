"""One request of the harness to a daemon: an HTTP call, an exchange over TCP, or a command on the node."""

import errno
import http.client
import io
import re
import string
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import Final, NamedTuple
from urllib.parse import quote

from forkhunt.model.daemon import Address, RpcPlan
from forkhunt.model.requests import DaemonRequest, RequestTemplate
from forkhunt.model.templates import expand_template
from forkhunt.runtimes.native.errors import LimitError
from forkhunt.runtimes.native.linux.sockets import Link, Socket
from forkhunt.runtimes.native.process_group import ProcessGroup
from forkhunt.runtimes.native.scheduler import ThreadScheduler

_CLIENT_ADDRESS: Final = Address("127.0.0.1", 60000)
_MAX_RESPONSE_SIZE: Final = 1 << 24
LOGGED_BODY_SIZE: Final = 200


class Response(NamedTuple):
    """`summary` describes it for the node's log."""

    is_success: bool
    body: bytes
    summary: str
    # Only for HTTP.
    status: int = 0


class _Output(bytearray):
    def append_bytes(self, data: bytes) -> None:
        self.extend(data)
        if len(self) > _MAX_RESPONSE_SIZE:
            raise LimitError(f"malformed report: a response exceeds {_MAX_RESPONSE_SIZE} bytes")


def _connect_socket(listener: Socket, link: Link, sink: Callable[[bytes], None], data: bytes) -> Socket:
    """Return the daemon's end of a new connection, on which `data` has arrived."""
    socket = Socket(sink=sink)
    socket.link, socket.remote_address = link, _CLIENT_ADDRESS
    socket.local_address = Address(_CLIENT_ADDRESS.host, listener.local_address.port)
    socket.unread += data
    listener.add_to_backlog(socket)
    return socket


def _merge_headers(defaults: Mapping[str, str], headers: Mapping[str, str]) -> dict[str, str]:
    names = {name.lower() for name in headers}
    return {**{name: value for name, value in defaults.items() if name.lower() not in names}, **headers}


def _encode_http_request(
    request: DaemonRequest, values: Mapping[str, bytes], shared_headers: Mapping[str, str]
) -> bytes:
    path, body = (expand_template(text or "", values) for text in (request.path, request.body))
    # A captured value must not end the path or a header. Stored runs have the path of `submit` unquoted.
    if isinstance(request, RequestTemplate):
        path = quote(path, safe=string.punctuation).encode()
    defaults = {
        "Host": f"{_CLIENT_ADDRESS.host}:{request.port}",
        "Connection": "close",
        "Content-Type": "application/json" if body.startswith(b"{") else "text/plain",
        "Content-Length": str(len(body)),
    }
    own_headers = {
        name: quote(expand_template(text, values), safe=string.punctuation + " ")
        for name, text in _merge_headers(shared_headers, request.headers).items()
    }
    # A credential is empty until its login.
    headers = {name: value for name, value in _merge_headers(defaults, own_headers).items() if value}
    method = request.method or ("GET" if request.body is None else "POST")
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return b"%b %b HTTP/1.1\r\n%b\r\n%b" % (method.encode(), path, lines.encode(), body)


class HttpCall(Link):
    """One request on its own connection. `on_end` runs when the daemon closes that."""

    def __init__(self, listener: Socket, data: bytes, on_end: Callable[["Call"], None]) -> None:
        self._response, self._on_end = _Output(), on_end
        self._socket = _connect_socket(listener, self, self._response.append_bytes, data)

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
        summary = f"status {status}, {body[:LOGGED_BODY_SIZE]!r}"
        return Response(status == http.HTTPStatus.OK, body, summary, status)


class TcpCall(Link):
    """The `tcp` steps of `request` on their own connection. `on_end` runs after the last, or at its end."""

    def __init__(
        self,
        listener: Socket,
        request: DaemonRequest,
        values: Mapping[str, bytes],
        scheduler: ThreadScheduler,
        on_end: Callable[["Call"], None],
    ) -> None:
        self._deadlines, self._on_end = scheduler.deadlines, on_end
        self._prefix_size = request.length_prefix
        self._steps: deque[tuple[bytes, str | None]] = deque()
        for step in request.tcp:
            data = expand_template(step.send, values)
            data += bytes.fromhex(expand_template(step.send_hex, values).decode("latin-1"))
            if self._prefix_size and len(data) >> 8 * self._prefix_size:
                raise ValueError(f"a message of {len(data)} bytes exceeds length_prefix")
            prefix = len(data).to_bytes(self._prefix_size) if data and self._prefix_size else b""
            self._steps.append((prefix + data, step.expect))
        self._received, self._unsent = _Output(), bytearray(self._steps[0][0])
        self._body: bytes | None = None
        self._last_message = b""
        self._socket = _connect_socket(listener, self, self._take_bytes, b"")
        self._take_bytes(b"")

    def _match_expected(self, pattern: bytes) -> bytes | None:
        """Consume the input up to the end of the first match, or of its message. Return that body."""
        received, size = self._received, self._prefix_size
        while received:
            end = size + int.from_bytes(received[:size]) if size else len(received)
            if len(received) < end:
                break
            self._last_message = message = bytes(received[size:end])
            match = re.search(pattern, message)
            del received[: end if size else match.end() if match else 0]
            if match:
                return match.groupdict(b"").get("body", message if size else message[: match.end()])
            if not size:
                break
        return None

    def _take_bytes(self, data: bytes) -> None:
        if not self._steps:
            return
        self._received.append_bytes(data)
        while (pattern := self._steps[0][1]) is None or (
            body := self._match_expected(pattern.encode())
        ) is not None:
            self._steps.popleft()
            if not self._steps:
                self._body = body
                self._on_end(self)
                break
            self._unsent += self._steps[0][0]
        # The daemon is within a write, so its socket changes later.
        self._deadlines[self._update_socket] = 0

    def _update_socket(self) -> None:
        del self._deadlines[self._update_socket]
        if not self._steps:
            self._socket.is_input_closed = True
        self._socket.receive(bytes(self._unsent))
        self._unsent.clear()

    def close_output(self) -> None:
        if self._steps:
            self._steps.clear()
            self._on_end(self)

    close = close_output

    def cancel(self) -> None:
        """Reset the connection, with any bytes that the daemon has not read."""
        self._steps.clear()
        self._unsent.clear()
        self._socket.unread.clear()
        self._socket.fail(errno.ECONNRESET)

    def read_response(self) -> Response:
        """Return the reply that the last step expected. The end of the connection before it is a failure."""
        body = self._last_message if self._body is None else self._body
        outcome = "no expected reply" if self._body is None else "reply"
        return Response(self._body is not None, body, f"{outcome}, {body[:LOGGED_BODY_SIZE]!r}")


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


Call = HttpCall | TcpCall | CommandCall


class RequestSender:
    """Starts the calls of one node."""

    def __init__(
        self,
        plan: RpcPlan,
        processes: ProcessGroup,
        find_listener: Callable[[int], Socket | None],
    ) -> None:
        self.node_values = {name: text.encode() for name, text in plan.variables.items()}
        self._headers = plan.headers
        self._processes, self._find_listener = processes, find_listener

    def start_call(
        self, request: DaemonRequest, values: Mapping[str, bytes], on_end: Callable[[Call], None]
    ) -> Call | None:
        """Return the call, or None if the node cannot take it yet. ValueError means an unusable value."""
        values = {**self.node_values, **values}
        if request.port is None:
            command = [
                expand_template(text, values).decode(errors="surrogateescape") for text in request.command
            ]
            return None if self._processes.is_full() else CommandCall(self._processes, command, on_end)
        if (listener := self._find_listener(request.port)) is None:
            return None
        if request.tcp:
            return TcpCall(listener, request, values, self._processes.daemon.scheduler, on_end)
        return HttpCall(listener, _encode_http_request(request, values, self._headers), on_end)
