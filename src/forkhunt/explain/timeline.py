"""The events of a run at the heights that matter, in order."""

import re
from collections import deque
from collections.abc import Mapping
from math import inf
from typing import Final, Literal, NamedTuple

from forkhunt.explain.daemons import select_event_lines
from forkhunt.explain.steps import RecordDecoder, format_log_lines
from forkhunt.model import abi
from forkhunt.model.description import Description
from forkhunt.model.events import LOG_EVENT, REQUEST_EVENT
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.trace import TraceStep

# A stalled cluster resends for as long as the run lasts, so only the latest events are kept.
_MAX_EVENT_COUNT: Final = 400_000
_MAX_LOG_LINES: Final = 200
# These lines also give a logged vote, which has their position.
_VOTE_EVENT: Final = re.compile(r"(prevote|precommit|leader|vote\d)\b")

EventKind = Literal["receive", "send", "timer", "submit", "log", "finalize", "crash", "fail", "restart"]


class TimelineEvent(NamedTuple):
    """What `node` saw or did. `text` decodes `payload`.

    `peer` is the sender of a received message, and the receiver of a sent one or `abi.BROADCAST`. A
    message `is_injected` if a rule forged or corrupted it. A `log` event with a `payload` is a daemon's vote.
    """

    time_ms: int
    event_count: int
    node: int
    kind: EventKind
    text: str = ""
    peer: int = -1
    payload: bytes = b""
    is_injected: bool = False
    step_index: int = 0

    @property
    def name(self) -> str:
        """The key in `log.events` of a daemon's event, or else empty."""
        return self.text.partition(" ")[0] if self.kind == "log" and not self.payload else ""


class TimelineRecorder:
    """Collects the events of each node that is working on one of `heights`, and messages for those.

    `weights` are the voting powers at the last of the heights, and `log` is the end of the log, both as
    `focus_node` has them at `end_time_ms`. A daemon's segments and timers are opaque, so they are omitted.
    `event_log` has only the lines that match an event or a vote in the client's entry of `descriptions`.
    """

    def __init__(
        self,
        decoder: RecordDecoder,
        heights: range,
        focus_node: int,
        end_time_ms: int | None = None,
        descriptions: Mapping[str, Description] | None = None,
        faulty_step_index: int | None = None,
    ) -> None:
        self._faulty_step_index = faulty_step_index
        self._descriptions = descriptions or {}
        self._end_time_ms = inf if end_time_ms is None else end_time_ms
        self.decoder, self.heights, self.focus_node = decoder, heights, focus_node
        self.events: deque[TimelineEvent] = deque(maxlen=_MAX_EVENT_COUNT)
        self.weights = tuple(decoder.protocol.get_initial_weights(decoder.formatter.scenario))
        self.log: deque[str] = deque(maxlen=_MAX_LOG_LINES)
        self.event_log: deque[str] = deque(maxlen=_MAX_LOG_LINES)
        self._finalized_heights: dict[int, int] = {}

    def record_step(self, step: TraceStep) -> None:
        """Append the events of `step`."""
        node, decoder = step.node, self.decoder
        is_restart = node in self._finalized_heights
        # The faulty step is shown whole, whatever the heights of its records are.
        is_faulty = step.step_index == self._faulty_step_index
        is_working = self._finalized_heights.setdefault(node, 0) + 1 in self.heights or is_faulty
        if node == self.focus_node and is_working and step.time_ms <= self._end_time_ms:
            self.log += format_log_lines(step)
            if description := self._descriptions.get(step.client):
                event_lines = select_event_lines(step, description)
                self.event_log += format_log_lines(step._replace(log=event_lines))

        def add_event(
            kind: EventKind, text: str, peer: int = -1, payload: bytes = b"", is_injected: bool = False
        ) -> None:
            fields = node, kind, text, peer, payload, is_injected
            self.events.append(TimelineEvent(step.time_ms, step.event_count, *fields, step.step_index))

        for record in (*step.inputs, *step.outputs):
            kind, argument, payload = record
            if decoder.is_logged_vote(record):
                if is_working or decoder.get_position(kind, payload)[0] in self.heights:
                    add_event("log", decoder.format_content(node, record), -1, payload)
            elif kind == abi.EVENT:
                text = decoder.format_content(node, record).strip()
                if is_working and argument in (LOG_EVENT, REQUEST_EVENT) and not _VOTE_EVENT.match(text):
                    add_event("log", text)
            elif kind in (abi.MESSAGE, abi.SEND) and not decoder.protocol.has_connections:
                height, _ = decoder.get_position(kind, payload)
                if not is_working and height not in self.heights:
                    continue
                is_injected = record in step.forged_inputs
                is_catching_up = not decoder.is_vote(payload) and height < self.heights.stop
                if height in self.heights or is_injected or is_catching_up or is_faulty:
                    text = decoder.format_content(node, record)
                    add_event("send" if kind == abi.SEND else "receive", text, argument, payload, is_injected)
            elif kind == abi.FINALIZE:
                report = decode_finalization(node, step.client, payload)
                self._finalized_heights[node] = max(report.height, self._finalized_heights[node])
                if report.height in self.heights or is_faulty:
                    add_event("finalize", decoder.format_record(node, record), -1, payload)
                if node == self.focus_node and report.height < self.heights[-1]:
                    self.weights = report.weights or self.weights
            elif is_working and kind == abi.SUBMIT:
                add_event("submit", decoder.format_record(node, record))
            elif is_working and kind == abi.TIMER and not decoder.protocol.has_connections:
                add_event("timer", decoder.format_record(node, record))
            elif is_working and kind == abi.START and is_restart:
                add_event("restart", f"restarts as {step.client}")
        if (step.has_crashed or step.has_failed) and is_working:
            add_event("fail" if step.has_failed else "crash", decoder.format_ending(step))
