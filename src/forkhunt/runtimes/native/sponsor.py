"""A member's part in another node's join or leave: it lists the members, and requests the change."""

import re
from collections.abc import Callable
from typing import Final

from forkhunt.model.description import NodeVariables
from forkhunt.model.events import ERROR_PREFIX, REPLY_PREFIX, REQUEST_PREFIX
from forkhunt.model.member_requests import Membership
from forkhunt.model.requests import DaemonRequest
from forkhunt.model.templates import expand_template
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.requests import Call, RequestSender, Response
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS, ThreadScheduler

_LIST: Final = "list"


class Sponsor:
    """Serves one node at a time. `confirm` gets that node and the members, once its change is in effect."""

    def __init__(
        self,
        membership: Membership,
        variables: NodeVariables,
        index: int,
        sender: RequestSender,
        scheduler: ThreadScheduler,
        console: Console,
        confirm: Callable[[int, list[int]], None],
    ) -> None:
        self._membership, self._variables, self._index, self._sender = membership, variables, index, sender
        self._scheduler, self._console, self._confirm = scheduler, console, confirm
        self._node, self._change, self._request_name = 0, "", ""
        self._call: Call | None = None
        self._response: Response | None = None
        self._has_requested_change = False

    def serve_node(self, node: int, change: str) -> None:
        """Start the `change` of `node`, unless another is under way. That node asks again until confirmed."""
        if self._finish_request not in self._scheduler.deadlines:
            self._node, self._change, self._has_requested_change = node, change, False
            self._send_request(_LIST, {})

    def _create_values(self, node: int) -> dict[str, bytes]:
        return {name: text.encode() for name, text in self._variables.create(node).items()}

    def _send_request(self, name: str, values: dict[str, bytes]) -> None:
        request: DaemonRequest = getattr(self._membership, name)
        try:
            self._call = self._sender.start_call(request, values, self._take_response)
        except ValueError as error:
            raise StepError(f"daemon.membership.{name}: {error}") from None
        if self._call is not None:
            self._request_name, self._response = name, None
            timeout_ns = self._membership.timeout_ms * MILLISECOND_NS
            self._scheduler.deadlines[self._finish_request] = self._scheduler.get_time() + timeout_ns
            if name != _LIST:
                self._console.add_request_event(REQUEST_PREFIX + name, f"node {self._node}")

    def _take_response(self, call: Call) -> None:
        """The daemon can be within a system call, so the next request waits for the deadline."""
        if call is self._call:
            self._call, self._response = None, call.read_response()
            self._scheduler.deadlines[self._finish_request] = 0

    def _finish_request(self) -> None:
        del self._scheduler.deadlines[self._finish_request]
        if (call := self._call) is not None:
            self._call = None
            call.cancel()
        response = self._response or Response(False, b"", f"no reply within {self._membership.timeout_ms} ms")
        is_success = response.is_success or 200 <= response.status < 300
        if self._request_name != _LIST:
            prefix = REPLY_PREFIX if is_success else ERROR_PREFIX
            self._console.add_request_event(prefix + self._change, f"node {self._node}: {response.summary}")
            if is_success:
                self._send_request(_LIST, {})
        elif is_success:
            self._take_member_list(response)
        else:
            self._console.append_log(f"forkhunt: membership.list: {response.summary}\n".encode())

    def _take_member_list(self, response: Response) -> None:
        matches = {}
        for node in range(len(self._variables.nodes)):
            pattern = expand_template(self._membership.member, self._create_values(node), re.escape)
            if match := re.search(pattern, response.body):
                matches[node] = match
        if self._index not in matches:
            # It has left, or has not joined yet, so its list proves nothing.
            reason = (
                f"membership.member does not match node {self._index} in its own list: {response.summary}"
            )
            self._console.append_log(f"forkhunt: {reason}\n".encode())
        elif (self._node in matches) == (self._change == "join"):
            self._confirm(self._node, list(matches))
        elif not self._has_requested_change:
            self._has_requested_change = True
            groups = matches[self._node].groupdict(b"") if self._node in matches else {}
            self._send_request(self._change, self._create_values(self._node) | groups)
