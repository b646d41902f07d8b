"""Sends the requests of a scenario's rules concurrently, and reads acknowledged writes back."""

import re
from collections import ChainMap
from collections.abc import Callable, Generator, Mapping
from functools import partial
from hashlib import sha256
from typing import Final, NamedTuple, TypeVar

import msgspec
from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.daemon import Launch
from forkhunt.model.events import (
    ACCEPTANCE_EVENT,
    CHECK_PREFIX,
    CURRENT_HEIGHT,
    ERROR_PREFIX,
    EVENT_HEADER,
    NO_TRIGGER,
    NOTE_EVENT,
    REPLY_PREFIX,
    REQUEST_PREFIX,
    REQUESTS_END_EVENT,
)
from forkhunt.model.request_records import (
    FINISH_REQUESTS_INPUT,
    Acknowledged,
    Checked,
    ReadBack,
    Rejected,
    RequestNote,
    Sent,
    decode_request_input,
    encode_read_back,
)
from forkhunt.model.requests import (
    MAX_VALUE_SIZE,
    UNIQUE_SIZE,
    Request,
    list_check_texts,
    list_rule_variables,
    select_used_names,
)
from forkhunt.model.templates import expand_template
from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.requests import Call, RequestSender, Response
from forkhunt.runtimes.native.responses import select_capture
from forkhunt.runtimes.native.scheduler import MILLISECOND_NS, SECOND_NS, ThreadScheduler

_RETRY_INTERVAL_NS: Final = 100 * MILLISECOND_NS
# How long a node gets to show the marker. One that takes longer is lagging.
_CATCH_UP_TIMEOUT_NS: Final = 3 * SECOND_NS
# A node can serve a partial state while it installs a snapshot, so a loss must last this long.
_CONFIRMATION_DELAY_NS: Final = SECOND_NS
_SHOWN_VALUE_SIZE: Final = 24

ResultT = TypeVar("ResultT")
# Yields the time at which to continue. The end of its call continues it earlier.
Routine = Generator[int, None, ResultT]
Values = ChainMap[str, bytes]


class _Reply(NamedTuple):
    is_success: bool
    body: bytes
    summary: str


class _Task:
    """Runs one routine on the deadlines of `scheduler`."""

    def __init__(self, scheduler: ThreadScheduler) -> None:
        self._deadlines, self._get_time = scheduler.deadlines, scheduler.get_time
        self._routine: Routine[None] | None = None
        self.call: Call | None = None
        self.response: Response | None = None

    def start(self, create_routine: Callable[[], Routine[None]], delay_ns: int | None = None) -> None:
        """A generator cannot be copied, so it exists only from the end of `delay_ns` until it returns."""
        self._create_routine, self._delay_ns = create_routine, delay_ns
        self._deadlines[self._resume] = 0

    def _resume(self) -> None:
        if self._delay_ns is not None:
            self._deadlines[self._resume], self._delay_ns = self._get_time() + self._delay_ns, None
            return
        self._routine = self._routine or self._create_routine()
        if (time_ns := next(self._routine, None)) is None:
            del self._deadlines[self._resume]
            self._routine = None
        else:
            self._deadlines[self._resume] = time_ns

    def finish_call(self, call: Call) -> None:
        """Continue at once, so that the reply's event precedes the daemon's later outputs."""
        if call is self.call:
            self.call, self.response = None, call.read_response()
            self._resume()


def _format_value(value: bytes) -> str:
    text = repr(value[:_SHOWN_VALUE_SIZE]).removeprefix("b")
    return text + f"... ({len(value)} bytes)" * (len(value) > _SHOWN_VALUE_SIZE)


def _describe_error(error: KeyError | ValueError | TimeoutError) -> str:
    """Return why a request could not be sent."""
    return (
        f"no reply on this node has captured ${error.args[0]}" if isinstance(error, KeyError) else str(error)
    )


class Workload:
    """The request templates of one instance. It forgets its requests and captured values in a crash."""

    def __init__(
        self,
        launch: Launch,
        seed: int,
        sender: RequestSender,
        scheduler: ThreadScheduler,
        outbox: Outbox,
        console: Console,
    ) -> None:
        self._templates, self._variables = launch.rpc.requests, launch.rpc.request_variables
        self._seed, self._sender, self._scheduler = seed, sender, scheduler
        self._outbox, self._console = outbox, console
        # The latest value of each capture.
        self._captured: dict[str, bytes] = {}
        self._read_backs: list[ReadBack] = []
        self._pending_count = self._unique_count = 0

    def take_input(self, payload: bytes) -> bool:
        """Start what the SUBMIT `payload` asks for. Return False if it is not about requests."""
        task = _Task(self._scheduler)
        if payload == FINISH_REQUESTS_INPUT:
            task.start(partial(self._finish_requests, task, self._read_backs))
            self._read_backs = []
        elif isinstance(item := decode_request_input(payload), Request):
            self._pending_count += 1
            task.start(partial(self._run_request, task, item), item.delay_ms * MILLISECOND_NS)
        elif item is not None:
            self._read_backs.append(item)
        else:
            return False
        return True

    def _add_event(self, event: int, text: bytes = b"", code: int = NO_TRIGGER) -> None:
        self._outbox.add_events([(event, EVENT_HEADER.pack(code, CURRENT_HEIGHT, 0) + text)])

    def _add_note(self, note: RequestNote) -> None:
        self._add_event(NOTE_EVENT, msgspec.json.encode(note))

    def _add_request_event(self, name: str, detail: str) -> None:
        self._console.add_request_event(name, detail)

    def _create_unique_text(self) -> str:
        self._unique_count += 1
        return sha256(b"%d %d" % (self._seed, self._unique_count)).hexdigest()[:UNIQUE_SIZE]

    def _run_request(self, task: _Task, request: Request) -> Routine[None]:
        if request.request in self._templates:
            values, settings = self._create_values(request)
            for name in (*self._templates[request.request].before, request.request):
                if (failure := (yield from self._send_template(task, name, values, settings))) is not None:
                    self._add_request_event(ERROR_PREFIX + name, failure)
                    if name != request.request:
                        self._add_request_event(ERROR_PREFIX + request.request, f"before {name}: {failure}")
                    break
        else:
            self._add_request_event(ERROR_PREFIX + request.request, "this build's description lacks it")
        self._pending_count -= 1

    def _create_values(self, request: Request) -> tuple[Values, dict[str, str | int]]:
        """Return the values that are known in advance, and the rule's setting of each variable."""
        values, settings = ChainMap({}, self._captured, self._sender.node_values), {}
        for name in list_rule_variables(self._templates, self._variables, request.request):
            variable = self._variables[name]
            settings[name] = setting = request.variables.get(name, variable.get_default())
            if variable.unique:
                # The description can have changed since the rule was written.
                size = min(setting, MAX_VALUE_SIZE) if isinstance(setting, int) else 0
                values[name] = self._create_unique_text().ljust(size, "x").encode()
            elif variable.offset_from is None:
                values[name] = str(setting).encode()
        return values, settings

    def _add_offsets(self, values: Values, settings: Mapping[str, str | int]) -> None:
        for name, offset in settings.items():
            base = self._variables[name].offset_from
            if base is not None and base in values:
                values[name] = b"%d" % (int(values[base]) + int(offset))

    def _send_template(
        self, task: _Task, name: str, values: Values, settings: Mapping[str, str | int]
    ) -> Routine[str | None]:
        """Send one template of a rule, with its events and notes. Return why it failed, or None."""
        template, request_id = self._templates[name], self._create_unique_text()
        try:
            self._add_offsets(values, settings)
            # Concurrent replies must not change the values between the request and its check.
            values.update({**self._captured, **values.maps[0]})
            keys = [expand_template(text, values).decode("latin-1") for text in template.keys or ()]
            end_ns = yield from self._start_call(task, name, values)
        except (KeyError, ValueError, TimeoutError) as error:
            return _describe_error(error)
        shown = " ".join(f"{item}={_format_value(values[item])}" for item in settings if item in values)
        # Until the reply, the template's own captures have the values of another request.
        needs_reply = select_used_names(list_check_texts(self._templates, name), template.captures)
        read_back = b"" if needs_reply else self._encode_check(request_id, name, values)
        self._add_note(Sent(request_id, Request(name, dict(settings)), keys, read_back))
        self._add_request_event(REQUEST_PREFIX + name, shown)
        reply = yield from self._wait_for_reply(task, name, values, end_ns)
        if not reply.is_success:
            if template.rejected and reply.body and re.search(template.rejected.encode(), reply.body):
                self._add_note(Rejected(request_id))
            return reply.summary
        self._add_note(Acknowledged(request_id, name, shown, self._encode_check(request_id, name, values)))
        self._add_event(ACCEPTANCE_EVENT)
        self._add_request_event(REPLY_PREFIX + name, reply.summary)
        return None

    def _encode_check(self, request_id: str, name: str, values: Values) -> bytes:
        """Return the input that reads a request back. It is empty without a check, or if it is too large."""
        if self._templates[name].check is None:
            return b""
        names = select_used_names(list_check_texts(self._templates, name), values.maps[0])
        read_back = encode_read_back(ReadBack(request_id, name, {item: values[item] for item in names}))
        return read_back if len(read_back) <= abi.PAYLOAD_CAPACITY else b""

    def _start_call(self, task: _Task, name: str, values: Values) -> Routine[int]:
        """Send template `name` as soon as the node can take it. Return the time of its timeout."""
        template, get_time = self._templates[name], self._scheduler.get_time
        end_ns = get_time() + template.timeout_ms * MILLISECOND_NS
        yield 0  # The previous reply can have resumed this within a system call of the daemon.
        while (call := self._sender.start_call(template, values, task.finish_call)) is None:
            if get_time() >= end_ns:
                cause = f"port {template.port} does not listen" if template.port else "too many commands run"
                raise TimeoutError(cause)
            yield get_time() + _RETRY_INTERVAL_NS
        task.call, task.response = call, None
        return end_ns

    def _wait_for_reply(self, task: _Task, name: str, values: Values, end_ns: int) -> Routine[_Reply]:
        """Return the reply to the call of `task`, and add its captures to `values`."""
        template = self._templates[name]
        yield end_ns
        if (call := task.call) is not None:
            task.call = None
            call.cancel()
        if (response := task.response) is None:
            return _Reply(False, b"", f"no reply within {template.timeout_ms} ms")
        body, summary = response.body, response.summary
        if not (response.is_success or 200 <= response.status < 300):
            return _Reply(False, body, summary)
        if template.success is not None and not re.search(template.success.encode(), body):
            return _Reply(False, body, f"the pattern success does not match: {summary}")
        captured = {}
        for key, capture in template.captures.items():
            if (value := select_capture(body, capture.field, capture.pattern)) is None:
                return _Reply(False, body, f"captures.{key} selects nothing: {summary}")
            captured[key] = value
        values.update(captured)
        self._captured.update(captured)
        return _Reply(True, body, summary)

    def _finish_requests(self, task: _Task, read_backs: list[ReadBack]) -> Routine[None]:
        while self._pending_count:
            yield self._scheduler.get_time() + _RETRY_INTERVAL_NS
        if read_backs and read_backs[0].is_marker:
            yield from self._read_after_marker(task, read_backs[0], read_backs[1:])
        else:
            for write in read_backs:
                checked = yield from self._read_alternatives(task, write)
                is_missing = checked.outcome == "lost"
                self._add_check(write, structs.replace(checked, outcome="missing") if is_missing else checked)
        self._add_event(REQUESTS_END_EVENT)

    def _read_after_marker(self, task: _Task, marker: ReadBack, writes: list[ReadBack]) -> Routine[None]:
        """Read `writes` up to the first loss. `marker` started after they had succeeded."""
        if not (yield from self._wait_for_marker(task, marker)):
            return
        for write in writes:
            if (checked := (yield from self._read_alternatives(task, write))).outcome == "lost":
                yield self._scheduler.get_time() + _CONFIRMATION_DELAY_NS
                if not (yield from self._wait_for_marker(task, marker)):
                    return
                checked = yield from self._read_alternatives(task, write)
            self._add_check(write, checked)
            if checked.outcome == "lost":
                return

    def _add_check(self, write: ReadBack, checked: Checked) -> None:
        self._add_note(checked)
        if checked.outcome != "unknown":
            self._add_request_event(CHECK_PREFIX + write.request, f"{checked.outcome}: {checked.reply}")

    def _wait_for_marker(self, task: _Task, marker: ReadBack) -> Routine[bool]:
        """Return whether this node shows `marker` in time. Without it, the node can be merely lagging."""
        end_ns = self._scheduler.get_time() + _CATCH_UP_TIMEOUT_NS
        while (checked := (yield from self._read_write(task, marker))).outcome != "present":
            if self._scheduler.get_time() >= end_ns:
                self._add_note(Checked(marker.request_id, "unknown", checked.reply))
                return False
            yield self._scheduler.get_time() + _RETRY_INTERVAL_NS
        self._add_note(checked)
        return True

    def _read_alternatives(self, task: _Task, write: ReadBack) -> Routine[Checked]:
        """Return "lost" only if this node shows neither `write` nor a request that can have replaced it."""
        checked = yield from self._read_write(task, write)
        for alternative in write.alternatives if checked.outcome == "lost" else ():
            if (other := (yield from self._read_write(task, alternative))).outcome != "lost":
                return Checked(write.request_id, other.outcome, other.reply)
        return structs.replace(checked, alternative_ids=tuple(item.request_id for item in write.alternatives))

    def _read_write(self, task: _Task, write: ReadBack) -> Routine[Checked]:
        """Return what this node's reply says about `write`."""
        template, create_result = self._templates.get(write.request), partial(Checked, write.request_id)
        if template is None or (check := template.check) is None:
            return create_result("unknown", "this build's description has no such check")
        values = ChainMap(dict(write.values), self._sender.node_values)
        try:
            expected = expand_template(check.expected, values, re.escape)
            for name in (*self._templates[check.request].before, check.request):
                end_ns = yield from self._start_call(task, name, values)
                reply = yield from self._wait_for_reply(task, name, values, end_ns)
                if not reply.is_success and name != check.request:
                    return create_result("unknown", reply.summary)
        except (KeyError, ValueError, TimeoutError) as error:
            return create_result("unknown", _describe_error(error))
        if check.skip is not None and re.search(check.skip.encode(), reply.body):
            return create_result("unknown", reply.summary)
        if reply.is_success:
            return create_result("present" if re.search(expected, reply.body) else "lost", reply.summary)
        is_missing = check.missing is not None and re.search(check.missing.encode(), reply.body)
        return create_result("lost" if is_missing else "unknown", reply.summary)
