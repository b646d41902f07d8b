"""The harness's HTTP client inside a node: queries finalized values and submits transactions.

It is on the node's own host, so no network rule affects it, and it pauses and restarts with the node.
"""

import base64
import errno
import http.client
import io
import re
from collections import deque
from collections.abc import Callable
from string import Template
from typing import Any, Final

import msgspec

from forkhunt.model import abi
from forkhunt.model.daemon import Address, Launch
from forkhunt.model.description import Query, Request, ResultsQuery
from forkhunt.model.errors import InputError
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.described import encode_finalization
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.linux.sockets import Link, Socket
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS, SECOND_NS, Scheduler

_QUERY_TIMEOUT_NS: Final = 5 * SECOND_NS
# How often a transaction retries while its port does not listen.
_RETRY_INTERVAL_NS: Final = 100 * MILLISECOND_NS
_CLIENT_ADDRESS: Final = Address("127.0.0.1", 60000)
_MAX_RESPONSE_SIZE: Final = 1 << 24
_LOGGED_BODY_SIZE: Final = 200
# After a `log.applied` line, the daemon gets this long to finish its syncs. It is within the same step.
_APPLY_DELAY_NS: Final = MILLISECOND_NS // 2


class _Call(Link):
    """One request on its own connection. `on_end` runs when the daemon closes that."""

    def __init__(self, listener: Socket, request: bytes, on_end: Callable[["_Call"], None]) -> None:
        self._response, self._on_end = bytearray(), on_end
        self._socket = socket = Socket(sink=self._take_bytes)
        socket.link, socket.remote_address = self, _CLIENT_ADDRESS
        socket.local_address = Address(_CLIENT_ADDRESS.host, listener.local_address.port)
        socket.unread += request
        listener.add_to_backlog(socket)

    def _take_bytes(self, data: bytes) -> None:
        self._response += data
        if len(self._response) > _MAX_RESPONSE_SIZE:
            raise ClientError(f"malformed report: an HTTP response exceeds {_MAX_RESPONSE_SIZE} bytes")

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

    def read_response(self) -> tuple[int, bytes]:
        """Return the status and the body. The status of an incomplete response is 0."""
        response = http.client.HTTPResponse(self)  # type: ignore[arg-type]
        try:
            response.begin()
            return response.status, response.read()
        except (http.client.HTTPException, ConnectionError):
            return 0, b""


def _select_value(body: bytes, field: str | None) -> bytes | None:
    """Return the `field` of the JSON `body`, in a canonical form. None means that it is absent or null."""
    if field is None:
        return body
    try:
        value: Any = msgspec.json.decode(body)
        for key in field.split("."):
            value = value[int(key) if isinstance(value, list) else key]
    except msgspec.DecodeError:
        raise ClientError("malformed report: the response to the query is not JSON") from None
    except (LookupError, TypeError, ValueError):
        return None
    if value is None:
        return None
    return value.encode() if isinstance(value, str) else msgspec.json.encode(value, order="sorted")


class RpcClient:
    """Queries each height from 1, so that a restarted node's whole history is compared again."""

    def __init__(
        self,
        launch: Launch,
        index: int,
        outbox: Outbox,
        console: Console,
        scheduler: Scheduler,
        find_listener: Callable[[int], Socket | None],
    ) -> None:
        self._launch, self._index, self._outbox, self._find_listener = launch, index, outbox, find_listener
        self._deadlines, self._get_time = scheduler.deadlines, scheduler.get_time
        self._console = console
        self._last_errors: dict[str, str] = {}
        self._submission = launch.rpc.submit
        self._transactions: deque[bytes] = deque()
        self._call: _Call | None = None
        self._generated_call: _Call | None = None
        self._height = 1
        # The value at `_height`, while its results are being queried.
        self._value: bytes | None = None
        self._has_applied = False
        if launch.rpc.query is not None:
            self._query: Query = launch.rpc.query
            self._deadlines[self._send_query] = 0
            console.on_applied = self._handle_applied
        if self._submission is not None and self._submission.interval_ms is not None:
            self._workload_interval_ns = self._submission.interval_ms * MILLISECOND_NS
            self._deadlines[self._generate_transaction] = 0

    def _send(self, request: Request, on_end: Callable[[_Call], None], **variables: str) -> _Call | None:
        """Return the call, or None if the port does not listen."""
        if (listener := self._find_listener(request.port)) is None:
            key = "submit" if request is self._submission else "query"
            self._log_error(key, f"port {request.port} does not listen")
            return None
        body = Template(request.body or "").substitute(self._launch.rpc.variables, **variables).encode()
        method = request.method or ("GET" if request.body is None else "POST")
        lines = [
            f"{method} {Template(request.path).substitute(self._launch.rpc.variables, **variables)} HTTP/1.1",
            f"Host: {_CLIENT_ADDRESS.host}:{request.port}",
            "Connection: close",
            f"Content-Type: {'application/json' if body.startswith(b'{') else 'text/plain'}",
            f"Content-Length: {len(body)}\r\n\r\n",
        ]
        return _Call(listener, "\r\n".join(lines).encode() + body, on_end)

    def _send_query(self) -> None:
        if (call := self._call) is not None:
            self._call = None
            call.cancel()
        # A node that skips the last height must report a later one, which the others then need too.
        if self._height > self._launch.heights and self._query.skip is None:
            del self._deadlines[self._send_query]
            return
        self._has_applied = False
        self._call = self._send(self._get_request(), self._finish_query, height=str(self._height))
        delay_ns = _QUERY_TIMEOUT_NS if self._call else self._query.interval_ms * MILLISECOND_NS
        self._deadlines[self._send_query] = self._get_time() + delay_ns

    def _finish_query(self, call: _Call) -> None:
        if call is not self._call:
            return
        self._call = None
        delay_ns = self._take_response(*call.read_response())
        self._deadlines[self._send_query] = self._get_time() + (0 if self._has_applied else delay_ns)

    def _get_request(self) -> Query | ResultsQuery:
        return self._query if self._value is None else self._query.results or self._query

    def _take_response(self, status: int, body: bytes) -> int:
        """Advance the query by a response. Return the delay of the next request in nanoseconds."""
        if self._query.skip is not None and re.search(self._query.skip.encode(), body):
            self._height, self._value = self._height + 1, None
            # A pattern that matches every response must not keep the step from ending.
            return MILLISECOND_NS
        value = _select_value(body, self._get_request().field) if status == http.HTTPStatus.OK else None
        if value is None:
            self._log_response("query", status, body)
            return self._query.interval_ms * MILLISECOND_NS
        if self._value is None and not value.strip():
            raise InputError(f"daemon.query: the value is empty in the response {body[:_LOGGED_BODY_SIZE]!r}")
        if self._value is None and self._query.results is not None:
            self._value = value
        else:
            parts = (value,) if self._value is None else (self._value, value)
            self._outbox.add_record(abi.FINALIZE, 0, encode_finalization(self._height, *parts))
            self._height, self._value = self._height + 1, None
        return 0

    def _log_error(self, key: str, error: str) -> None:
        """Add `error` to the node's log, unless it repeats the last one of the request `key`."""
        if self._last_errors.get(key) != error:
            self._last_errors[key] = error
            self._console.append_log(f"forkhunt: {key}: {error}\n".encode())

    def _log_response(self, key: str, status: int, body: bytes) -> None:
        self._log_error(key, f"status {status}, {body[:_LOGGED_BODY_SIZE]!r}" if status else "no response")

    def _finish_submission(self, call: _Call) -> None:
        status, body = call.read_response()
        if status != http.HTTPStatus.OK:
            self._log_response("submit", status, body)

    def _handle_applied(self) -> None:
        self._has_applied = True
        if self._call is None and self._send_query in self._deadlines:
            self._deadlines[self._send_query] = self._get_time() + _APPLY_DELAY_NS

    def submit_transaction(self, transaction: bytes) -> None:
        """Submit `transaction` as soon as the daemon listens. The response is ignored."""
        if self._submission is not None:
            self._transactions.append(transaction)
            self._deadlines[self._send_transactions] = 0

    def _send_transaction(self, transaction: bytes) -> _Call | None:
        assert self._submission is not None
        variables = {
            "transaction": transaction.decode(errors="replace"),
            "transaction_hex": transaction.hex(),
            "transaction_base64": base64.b64encode(transaction).decode(),
        }
        return self._send(self._submission, self._finish_submission, **variables)

    def _send_transactions(self) -> None:
        del self._deadlines[self._send_transactions]
        while self._transactions and self._send_transaction(self._transactions[0]):
            self._transactions.popleft()
        if self._transactions:
            self._deadlines[self._send_transactions] = self._get_time() + _RETRY_INTERVAL_NS

    def _generate_transaction(self) -> None:
        """Each interval of the run belongs to one node, in turn. Its request times out when it ends."""
        index, node_count = self._index, len(self._launch.addresses)
        interval = self._get_time() // self._workload_interval_ns
        if self._generated_call is not None:
            # Requests would pile up during an election, and their heights would pass too fast for any rule.
            self._generated_call.cancel()
        is_own = interval > 0 and interval % node_count == index
        transaction = f"w{interval}=n{index}".encode()
        self._generated_call = self._send_transaction(transaction) if is_own else None
        next_interval = interval + 1 + (0 if is_own else (index - interval - 1) % node_count)
        self._deadlines[self._generate_transaction] = next_interval * self._workload_interval_ns
