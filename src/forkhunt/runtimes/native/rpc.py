"""The harness's client inside a node: queries finalized values and submits transactions.

It is on the node's own host, so no network rule affects it, and it pauses and restarts with the node.
"""

import re
import zlib
from collections import deque
from collections.abc import Callable
from hashlib import sha256
from typing import Final

import msgspec

from forkhunt.model import abi
from forkhunt.model.daemon import Launch
from forkhunt.model.description import Query, ResultsQuery
from forkhunt.model.events import (
    ACCEPTANCE_EVENT,
    CURRENT_HEIGHT,
    EVENT_HEADER,
    FIELD_HASH_BITS,
    FIELD_HASH_MASK,
    NO_TRIGGER,
    QUERY_END_EVENT,
    QUERY_START_EVENT,
)
from forkhunt.model.requests import DaemonRequest
from forkhunt.model.revision import Revision
from forkhunt.model.segment import RESULTS_TYPE_SHIFT, UNTYPED
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.described import encode_finalization
from forkhunt.runtimes.native.last_height import LastHeight
from forkhunt.runtimes.native.logins import LoginSession
from forkhunt.runtimes.native.lost_heights import LostHeights
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.requests import LOGGED_BODY_SIZE, Call, RequestSender, Response
from forkhunt.runtimes.native.responses import select_value
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS, SECOND_NS, ThreadScheduler

_QUERY_TIMEOUT_NS: Final = 5 * SECOND_NS
# After the final query has skipped a height, it retries the next one for this long.
_NEXT_HEIGHT_RETRY_NS: Final = SECOND_NS
# How often a transaction retries while its port does not listen.
_RETRY_INTERVAL_NS: Final = 100 * MILLISECOND_NS
# After a `log.applied` line, the daemon gets this long to finish its syncs. It is within the same step.
_APPLY_DELAY_NS: Final = MILLISECOND_NS // 2


class RpcClient:
    """Queries each height from 1 after each start, and again at the end of the run."""

    def __init__(
        self,
        launch: Launch,
        last_height: LastHeight,
        index: int,
        outbox: Outbox,
        console: Console,
        scheduler: ThreadScheduler,
        sender: RequestSender,
    ) -> None:
        self._launch, self._index, self._outbox, self._sender = launch, index, outbox, sender
        self._deadlines, self._get_time = scheduler.deadlines, scheduler.get_time
        self._sessions = [
            LoginSession(name, login, sender, scheduler, console) for name, login in launch.rpc.logins.items()
        ]
        self._console, self._last_height = console, last_height
        self._last_errors: dict[str, str] = {}
        self._submission = launch.rpc.submit
        self._transactions: deque[bytes] = deque()
        self._call: Call | None = None
        self._generated_call: Call | None = None
        self._height = 1
        # The value at `_height`, while its results are being queried.
        self._value: bytes | None = None
        self._value_type = UNTYPED
        self._has_applied = False
        # By height, the hash of the payload and the types that this instance has reported.
        self._reported: dict[int, tuple[bytes, int]] = {}
        # Set by the final query: the highest height that had an answer before it.
        self._answered_height: int | None = None
        self._retry_end_ns = 0
        # The first height that the final query skipped without an answer, and whether it has returned there.
        self._unanswered_height: int | None = None
        self._is_retrying = False
        self._call_timeout_ns = _QUERY_TIMEOUT_NS
        self._lost_heights = LostHeights(launch.rpc.query is not None and launch.rpc.query.skip is not None)
        if launch.rpc.query is not None:
            self._query: Query = launch.rpc.query
            self._deadlines[self._send_query] = 0
            console.on_applied = self._handle_applied
            fields = self._query.field, self._query.results and self._query.results.field
            first, second = (zlib.crc32(msgspec.json.encode(field)) & FIELD_HASH_MASK for field in fields)
            self._add_event(QUERY_START_EVENT, first | second << FIELD_HASH_BITS)
        if self._submission is not None and self._submission.interval_ms is not None:
            self._workload_interval_ns = self._submission.interval_ms * MILLISECOND_NS
            self._deadlines[self._generate_transaction] = 0

    def _send(self, request: DaemonRequest, on_end: Callable[[Call], None], **values: bytes) -> Call | None:
        """Return the call, or None if the node cannot take it yet."""
        key = "submit" if request is self._submission else "query"
        try:
            call = self._sender.start_call(request, values, on_end)
        except ValueError as error:
            raise StepError(f"daemon.{key}: {error}") from None
        if call is None and request.port is not None:
            self._log_error(key, f"port {request.port} does not listen")
        return call

    def _add_event(self, event: int, round_number: int = 0) -> None:
        self._outbox.add_events([(event, EVENT_HEADER.pack(NO_TRIGGER, CURRENT_HEIGHT, round_number))])

    def _cancel_query(self) -> None:
        if (call := self._call) is not None:
            self._call = None
            call.cancel()

    def start_final_query(self) -> None:
        """Ask once more for each answered height, and report those whose value has changed."""
        if self._answered_height is not None:
            self._retry_unanswered_heights()
        elif self._launch.rpc.query is not None:
            self._cancel_query()
            self._answered_height, self._height, self._value = self._height - 1, 1, None
            self._retry_end_ns = self._get_time() + _QUERY_TIMEOUT_NS
            self._deadlines[self._send_query] = 0

    def _retry_unanswered_heights(self) -> None:
        """Query from the first height without an answer, and skip none. The kernel decides for how long."""
        assert self._unanswered_height is not None
        self._log_error("query", f"height {self._unanswered_height} was finalized, and has no answer now")
        self._height, self._value, self._answered_height = self._unanswered_height, None, None
        self._is_retrying, self._deadlines[self._send_query] = True, 0

    def _skip_unanswered_height(self) -> None:
        self._unanswered_height = self._unanswered_height or self._height
        self._skip_height()

    def _has_stopped_retrying(self) -> bool:
        """Test whether the final query has had no answer for so long that it skips the current height."""
        return self._answered_height is not None and self._get_time() >= self._retry_end_ns

    def _send_query(self) -> None:
        if self._call is not None and self._has_stopped_retrying():
            self._skip_unanswered_height()
        elif self._call is not None and self._is_retrying:
            self._call_timeout_ns *= 2  # A slow answer is still one.
        self._cancel_query()
        # A node that skips the last height must report a later one, which the others then need too.
        stops_at_last = self._query.skip is None or self._is_retrying
        is_complete = stops_at_last and self._last_height.limit_height(self._height) < self._height
        if self._answered_height is not None and self._height > self._answered_height:
            self._unanswered_height = self._unanswered_height or self._height
            if (probe := self._lost_heights.select_probe()) is None:
                is_reported = self._launch.revision >= Revision.UNANSWERED_HEIGHTS
                self._add_event(QUERY_END_EVENT, self._unanswered_height if is_reported else 0)
                is_complete = True
            else:
                self._height = self._answered_height = probe.height
                self._retry_end_ns = self._get_time() + (_QUERY_TIMEOUT_NS if probe.retries else 0)
                is_complete = False
        if is_complete:
            del self._deadlines[self._send_query]
            return
        self._has_applied = False
        self._call = self._send(self._get_request(), self._finish_query, height=b"%d" % self._height)
        if self._call is None and self._has_stopped_retrying():
            self._skip_unanswered_height()
        delay_ns = self._call_timeout_ns if self._call else self._query.interval_ms * MILLISECOND_NS
        self._deadlines[self._send_query] = self._get_time() + delay_ns

    def _advance_height(self, payload: bytes | None, results_type: int = UNTYPED) -> None:
        """Report the FINALIZE `payload` of the current height if it is new, and go to the next height."""
        if payload is not None:
            types = self._value_type | results_type << RESULTS_TYPE_SHIFT
            if self._reported.get(self._height) != (key := (sha256(payload).digest(), types)):
                self._reported[self._height] = key
                self._outbox.add_record(abi.FINALIZE, types, payload)
        self._height, self._value = self._height + 1, None
        if self._is_retrying:
            self._add_event(QUERY_END_EVENT, self._height)

    def _finish_query(self, call: Call) -> None:
        if call is not self._call:
            return
        self._call = None
        delay_ns = self._take_response(call.read_response())
        self._deadlines[self._send_query] = self._get_time() + (0 if self._has_applied else delay_ns)

    def _get_request(self) -> Query | ResultsQuery:
        return self._query if self._value is None else self._query.results or self._query

    def _take_response(self, response: Response) -> int:
        """Advance the query by a response. Return the delay of the next request in nanoseconds."""
        body, request = response.body, self._get_request()
        if self._query.skip is not None and re.search(self._query.skip.encode(), body):
            self._retry_end_ns = self._get_time() + _QUERY_TIMEOUT_NS
            if self._answered_height is not None and self._value is not None:
                self._lost_heights.add_answer(self._height)  # Only its results are pruned.
            self._skip_height()
            # A pattern that matches every response must not keep the step from ending.
            return MILLISECOND_NS
        # Many command-line clients print nothing for a missing key, and still succeed.
        has_answer = response.is_success and (body or not request.command)
        revision, value, value_type = self._launch.revision, None, UNTYPED
        if has_answer:
            value, value_type = select_value(body, request.field, revision)
        if request.pattern is not None or revision < Revision.VALUE_TYPES:
            value_type = UNTYPED
        if value is not None and request.pattern is not None:
            value = match["value"] if (match := re.search(request.pattern.encode(), value)) else None
        if value is None:
            self._handle_failure("query", response)
            if self._has_stopped_retrying():
                if self._height in self._reported and revision >= Revision.LOST_HEIGHTS:
                    self._lost_heights.add_error(self._height)
                self._skip_unanswered_height()
                return 0
            return self._query.interval_ms * MILLISECOND_NS
        self._retry_end_ns = self._get_time() + _QUERY_TIMEOUT_NS
        if self._answered_height is not None and (self._value is not None or self._query.results is None):
            self._lost_heights.add_answer(self._height)
        if self._value is None and not value.strip():
            raise StepError(f"daemon.query: the value is empty in the response {body[:LOGGED_BODY_SIZE]!r}")
        if self._value is not None:
            self._advance_height(encode_finalization(self._height, self._value, value), value_type)
            return 0
        self._value, self._value_type = value, value_type
        if self._query.results is None:
            self._advance_height(encode_finalization(self._height, value))
        return 0

    def _skip_height(self) -> None:
        """Go to the next height. A value without its results is still compared."""
        self._retry_end_ns = max(self._retry_end_ns, self._get_time() + _NEXT_HEIGHT_RETRY_NS)
        value = self._value
        self._advance_height(value and encode_finalization(self._height, value, has_pruned_results=True))

    def _handle_failure(self, key: str, response: Response) -> None:
        self._log_error(key, response.summary)
        for session in self._sessions:
            session.handle_failure(response)

    def _log_error(self, key: str, error: str) -> None:
        """Add `error` to the node's log, unless it repeats the last one of the request `key`."""
        if self._last_errors.get(key) != error:
            self._last_errors[key] = error
            self._console.append_log(f"forkhunt: {key}: {error}\n".encode())

    def _finish_submission(self, call: Call) -> None:
        if not (response := call.read_response()).is_success:
            self._handle_failure("submit", response)
        else:
            self._add_event(ACCEPTANCE_EVENT)

    def _handle_applied(self) -> None:
        self._has_applied = True
        if self._call is None and self._send_query in self._deadlines:
            self._deadlines[self._send_query] = self._get_time() + _APPLY_DELAY_NS

    def submit_transaction(self, transaction: bytes) -> None:
        """Submit `transaction` as soon as the daemon listens. The response is ignored."""
        if self._submission is not None:
            self._transactions.append(transaction)
            self._deadlines[self._send_transactions] = 0

    def _send_transaction(self, transaction: bytes) -> Call | None:
        assert self._submission is not None
        return self._send(self._submission, self._finish_submission, transaction=transaction)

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
