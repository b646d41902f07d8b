"""What an operator does on a node: graceful stops, and joining or leaving (docs/daemon-operations.md).

A joining or leaving node asks the others in turn, through the simulated network, until one confirms the
change. Each attempt starts from the list of members, so a lost reply or a crash only repeats it.
"""

import re
import signal
from collections.abc import Callable, Collection
from string import Template
from typing import Final

from forkhunt.model.daemon import Launch
from forkhunt.model.events import (
    ABSENCE_EVENT,
    CURRENT_HEIGHT,
    EVENT_HEADER,
    JOIN_INPUT,
    LEAVE_INPUT,
    NO_TRIGGER,
    SHUTDOWN_EVENT,
    STOP_INPUT,
)
from forkhunt.model.failures import FATAL_LINE
from forkhunt.model.member_requests import CHANGE_NAMES, Membership
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.errors import ClientError, ExitError, LimitError, SignalError
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.process_group import ProcessGroup
from forkhunt.runtimes.native.requests import RequestSender
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS
from forkhunt.runtimes.native.sponsor import Sponsor

# The first byte of a message is the index of a change to ask for, or this. The members follow it.
_CONFIRMATION: Final = len(CHANGE_NAMES)
# A cluster can refuse a node for good, as when its release is too old.
_MAX_REFUSAL_COUNT: Final = 4


class Operator:
    """The operator of one instance. After a restart, the kernel repeats the node's `join` or `leave`."""

    def __init__(
        self,
        launch: Launch,
        index: int,
        has_new_disk: bool,
        processes: ProcessGroup,
        sender: RequestSender,
        send_message: Callable[[int, bytes], None],
        outbox: Outbox,
        console: Console,
    ) -> None:
        self._variables, self._index, self._has_new_disk = launch.node_variables, index, has_new_disk
        self._processes, self._scheduler = processes, processes.daemon.scheduler
        self._send_message, self._outbox, self._console = send_message, outbox, console
        self._node_count = len(launch.addresses)
        self._change: str | None = None
        self._last_peer, self._refusal_count = index, 0
        self._is_stopping = False
        self._sponsor: Sponsor | None = None
        if self._variables is not None and (membership := self._variables.description.membership):
            self._sponsor = Sponsor(
                membership, self._variables, index, sender, self._scheduler, console, self._send_confirmation
            )
        processes.accept_exit = self._accept_exit

    def _get_membership(self) -> Membership:
        if self._variables is None or self._variables.description.membership is None:
            raise StepError("a join or leave rule needs the table daemon.membership in every build")
        return self._variables.description.membership

    def take_input(self, payload: bytes) -> bool:
        """Do what the SUBMIT `payload` asks for. Return False if it is not for the operator."""
        if payload == STOP_INPUT:
            self._stop_daemon()
        elif payload not in (JOIN_INPUT, LEAVE_INPUT):
            return False
        elif self._change is None:
            self._change = "join" if payload == JOIN_INPUT else "leave"
            self._scheduler.deadlines[self._ask_next_peer] = 0
            # A node that has data can be needed for the quorum that would confirm it.
            if (self._get_membership().starts_first or not self._has_new_disk) and self._change == "join":
                self._start_daemon(None)
        return True

    def take_message(self, peer: int, data: bytes) -> None:
        """Serve the request of the operator of `peer`, or take its confirmation."""
        if data[0] != _CONFIRMATION:
            self._get_membership()
            assert self._sponsor is not None
            self._sponsor.serve_node(peer, CHANGE_NAMES[data[0]])
        elif self._scheduler.deadlines.pop(self._ask_next_peer, None) is not None:
            self._log_line(f"node {peer} confirms the {self._change}; the members are {list(data[1:])}")
            if self._change == "leave":
                self._stop_daemon()
            elif self._processes.server is None and not self._is_stopping:
                self._start_daemon(data[1:])

    def _add_event(self, event: int) -> None:
        self._outbox.add_events([(event, EVENT_HEADER.pack(NO_TRIGGER, CURRENT_HEIGHT, 0))])

    def _log_line(self, text: str) -> None:
        self._console.append_log(f"forkhunt: operator: {text}\n".encode())

    def _send_confirmation(self, node: int, members: list[int]) -> None:
        self._send_message(node, bytes([_CONFIRMATION, *members]))

    def _ask_next_peer(self) -> None:
        assert self._change is not None
        self._last_peer = (self._last_peer + 1) % self._node_count
        if self._last_peer == self._index:
            self._last_peer = (self._index + 1) % self._node_count
        self._send_message(self._last_peer, bytes([CHANGE_NAMES.index(self._change)]))
        self._schedule_request()

    def _schedule_request(self) -> None:
        interval_ns = self._get_membership().interval_ms * MILLISECOND_NS
        self._scheduler.deadlines[self._ask_next_peer] = self._scheduler.get_time() + interval_ns

    def _start_daemon(self, members: Collection[int] | None) -> None:
        assert self._variables is not None
        description, variables = self._variables.description, self._variables.create(self._index, members)

        def expand(text: str) -> str:
            return Template(text).substitute(variables)

        environment = {expand(name): expand(text) for name, text in description.environment.items()}
        arguments = list(map(expand, description.arguments))
        self._processes.start_server(arguments, environment, *self._console.create_sinks())

    def _stop_daemon(self) -> None:
        self._is_stopping = True
        if self._processes.server is not None:
            self._log_line("sends SIGTERM")
            self._add_event(SHUTDOWN_EVENT)
            self._processes.server.send_signal(signal.SIGTERM)

    def _is_refusal(self, error: ClientError) -> bool:
        if self._change is None or isinstance(error, LimitError):
            return False
        pattern = self._get_membership().refusal
        return pattern is not None and re.search(pattern.encode(), self._console.get_step_log()) is not None

    def _accept_exit(self, error: ClientError) -> bool:
        """Return whether the daemon may end with `error`. A joining daemon then gets another attempt."""
        status = error.status if isinstance(error, ExitError) else None
        is_terminated = isinstance(error, SignalError) and error.number == signal.SIGTERM
        # Go and Rust exit with a status after a panic, where C dies from a signal.
        if status and FATAL_LINE.search(self._console.get_fatal_text()) and not self._is_refusal(error):
            return False
        if self._is_stopping and (status is not None or is_terminated):
            self._log_line(f"the daemon {error}")
            return True
        if not (self._is_refusal(error) or (self._change == "leave" and status == 0)):
            return False
        self._log_line(f"the daemon is no member: {error}")
        if self._change == "join":
            self._refusal_count += 1
            if self._refusal_count < _MAX_REFUSAL_COUNT:
                self._schedule_request()
            else:
                self._log_line(f"gives up after {self._refusal_count} attempts to join")
                self._scheduler.deadlines.pop(self._ask_next_peer, None)
                self._add_event(ABSENCE_EVENT)
        return True
