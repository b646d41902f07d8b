"""Gets a node a new credential when its daemon refuses the old one (docs/daemon-requests.md)."""

import re

from forkhunt.model.requests import Login
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.requests import Call, RequestSender, Response
from forkhunt.runtimes.native.responses import select_capture
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS, ThreadScheduler


class LoginSession:
    """Keeps the variable `name` of `sender`. It is empty at first, and after a login that has failed."""

    def __init__(
        self, name: str, login: Login, sender: RequestSender, scheduler: ThreadScheduler, console: Console
    ) -> None:
        self._name, self._login, self._sender = name, login, sender
        self._scheduler, self._console = scheduler, console
        self._call: Call | None = None
        sender.node_values[name] = b""

    def handle_failure(self, response: Response) -> None:
        """Log in if `response` says that the credential has expired, unless a login is under way."""
        if self._call is None and re.search(self._login.expired.encode(), response.body):
            # The daemon can be within a system call.
            self._scheduler.deadlines[self._send_request] = 0

    def _send_request(self) -> None:
        del self._scheduler.deadlines[self._send_request]
        try:
            self._call = self._sender.start_call(self._login, {}, self._take_response)
        except ValueError as error:
            raise StepError(f"daemon.logins.{self._name}: {error}") from None
        if self._call is not None:
            timeout_ns = self._login.timeout_ms * MILLISECOND_NS
            self._scheduler.deadlines[self._cancel_request] = self._scheduler.get_time() + timeout_ns

    def _cancel_request(self) -> None:
        del self._scheduler.deadlines[self._cancel_request]
        call, self._call = self._call, None
        assert call is not None
        call.cancel()

    def _take_response(self, call: Call) -> None:
        if call is not self._call:
            return
        del self._scheduler.deadlines[self._cancel_request]
        self._call, response, login = None, call.read_response(), self._login
        value = select_capture(response.body, login.field, login.pattern) if response.is_success else None
        self._sender.node_values[self._name] = value or b""
        if value is None:
            self._console.append_log(f"forkhunt: logins.{self._name}: {response.summary}\n".encode())
