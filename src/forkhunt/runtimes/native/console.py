"""A node's standard output and error: reports become records, and the rest is its log."""

import re
from collections.abc import Callable, Iterable
from functools import partial
from typing import Final

from forkhunt.model.abi import OUTBOX_CAPACITY, SEND
from forkhunt.model.daemon import Daemon
from forkhunt.model.events import CURRENT_HEIGHT, EVENT_HEADER, REQUEST_EVENT, EventTrigger
from forkhunt.model.failures import FATAL_LINE, LOGGED_FAILURE
from forkhunt.model.revision import CURRENT_REVISION, Revision
from forkhunt.model.segment import NO_RECEIVER
from forkhunt.runtimes.native.errors import ClientError, LimitError
from forkhunt.runtimes.native.linux.streams import Sink
from forkhunt.runtimes.native.literals import find_required_literals
from forkhunt.runtimes.native.outbox import Outbox

_LOG_CAPACITY: Final = 1 << 16
_EXCERPT_LINE_COUNT: Final = 32
# Enough for an error message with its stack trace.
_LAST_LINE_COUNT: Final = 20
_EXCERPT_LINE_LENGTH: Final = 300
_NOT_PRINTABLE: Final = re.compile(rb"[^ -~]")
_PANIC: Final = re.compile(r"panic|fatal error|Assertion")
_FAILURE_HINT: Final = re.compile(_PANIC.pattern.encode())
# Numbers other than those of a source position, which follow a colon.
_VALUE: Final = re.compile(r"(?<![:\w])(0x[0-9a-f]+|\d+)")


def _decode_line(line: bytes | bytearray) -> str:
    return _NOT_PRINTABLE.sub(b"?", line.expandtabs(4)[:_EXCERPT_LINE_LENGTH]).decode()


def _find_failure_lines(lines: list[str]) -> tuple[int, int]:
    """Return the indexes of the first panic message and of the fatal line, or for each the line count."""
    panic_index = next((index for index, line in enumerate(lines) if _PANIC.search(line)), len(lines))
    fatal_indexes = (index for index, line in enumerate(lines) if FATAL_LINE.search(line))
    return panic_index, max(fatal_indexes, default=panic_index)


class Console:
    """Keeps the last `_LOG_CAPACITY` bytes of the log, and the lines of a failure in the current step."""

    def __init__(self, daemon: Daemon, outbox: Outbox, revision: Revision = CURRENT_REVISION) -> None:
        self._daemon = daemon
        self._keeps_failure_lines = revision >= Revision.KEPT_FAILURE_LINES
        self._outbox = outbox
        failure, applied = daemon.log_patterns.failure, daemon.log_patterns.applied
        self._failure_pattern = None if failure is None else re.compile(failure.encode())
        self._applied_pattern = None if applied is None else re.compile(applied.encode())
        self.on_applied: Callable[[], None] = lambda: None
        self._log = bytearray()
        # A line without one of these is only logged. With None, every line is matched.
        self._literals: list[bytes] | None = None
        # How much of the log's end the current step wrote.
        self.step_log_size = 0

    def select_patterns(self, patterns: Iterable[str]) -> None:
        """Match only the lines that one of `patterns` can match. They must cover `parse_report`."""
        self._literals = sorted(
            {literal for pattern in patterns for literal in find_required_literals(pattern)}
        )

    def create_sinks(self) -> tuple[Sink, Sink]:
        """Return the standard output and the standard error of a new process."""
        write_error = (
            partial(self._split_lines, bytearray()) if self._daemon.logs_reports else self.append_log
        )
        return partial(self._split_lines, bytearray()), write_error

    def _split_lines(self, partial_line: bytearray, data: bytes) -> None:
        # Most writes are one whole line.
        if self._literals is not None and not partial_line and data.endswith(b"\n"):
            for literal in self._literals:
                if literal in data:
                    break
            else:
                self.append_log(data)
                return
        *lines, rest = data.split(b"\n")
        for line in lines:
            self._take_line(bytes(partial_line) + line)
            partial_line.clear()
        partial_line += rest
        if len(partial_line) > OUTBOX_CAPACITY:
            raise LimitError(f"wrote a line of more than {OUTBOX_CAPACITY} bytes")

    def _take_line(self, line: bytes) -> None:
        if self._failure_pattern is not None and (match := self._failure_pattern.search(line)):
            self._log[:] = line + b"\n"
            self.step_log_size = len(self._log)
            raise ClientError(
                f"{LOGGED_FAILURE}: {_VALUE.sub('N', ' '.join(_decode_line(match[0]).split()))}"
            )
        try:
            text = line.removesuffix(b"\r")
            report = self._daemon.parse_report(text)
            events = () if self._outbox.events is None else self._outbox.events.match_line(text)
        except ValueError as error:
            self.append_log(line + b"\n")
            raise ClientError(f"malformed report: {error}") from error
        if report is None or self._daemon.logs_reports:
            self.append_log(line + b"\n")
        if report is not None:
            kind, payload = report
            self._outbox.add_record(kind, NO_RECEIVER if kind == SEND else 0, payload)
        self._outbox.add_events(events)
        if self._applied_pattern is not None and self._applied_pattern.search(text):
            self.on_applied()

    def append_log(self, data: bytes) -> None:
        """Add `data` to the log without matching it."""
        self._log += data
        self.step_log_size += len(data)
        if not self._keeps_failure_lines:
            self.step_log_size = min(self.step_log_size, _LOG_CAPACITY)
        elif self.step_log_size > 2 * _LOG_CAPACITY:
            self._shorten_step_log()
        del self._log[: -max(_LOG_CAPACITY, self.step_log_size)]

    def _shorten_step_log(self) -> None:
        """Keep the step's last bytes, and the lines of its failure: a dump of all threads can follow them."""
        log = self.get_step_log()
        tail_start = log.find(b"\n", -_LOG_CAPACITY) + 1 or -_LOG_CAPACITY
        head, tail = log[:tail_start], log[tail_start:]
        lines = []
        if _FAILURE_HINT.search(head):
            lines = log.splitlines()
            panic_index, fatal_index = _find_failure_lines(list(map(_decode_line, lines)))
            indexes = {panic_index, *range(fatal_index, fatal_index + _EXCERPT_LINE_COUNT)}
            lines = [line for index, line in enumerate(lines[: len(head.splitlines())]) if index in indexes]
        self._log[:] = b"".join(line[:_EXCERPT_LINE_LENGTH] + b"\n" for line in lines) + tail
        self.step_log_size = len(self._log)

    def add_request_event(self, name: str, detail: str) -> None:
        """Log what the harness sent or got, as the event `name`."""
        self.append_log(f"forkhunt: {name}: {detail}\n".encode())
        header = EVENT_HEADER.pack(EventTrigger(event=name).compute_code(), CURRENT_HEIGHT, 0)
        self._outbox.add_events([(REQUEST_EVENT, header + f"{name} {detail}".encode())])

    def take_log(self) -> bytes:
        """Return and clear the log."""
        log = bytes(self._log[-_LOG_CAPACITY:])
        self._log.clear()
        return log

    def get_step_log(self) -> bytes:
        """Return what the current step has logged."""
        return bytes(self._log[max(0, len(self._log) - self.step_log_size) :])

    def _split_step_log(self) -> tuple[list[str], str | None, int]:
        """Return the step's lines, any panic message, and the index of the fatal line or the line count."""
        lines = [_decode_line(line) for line in self.get_step_log().strip().splitlines()]
        panic_index, fatal_index = _find_failure_lines(lines)
        return lines, lines[panic_index] if panic_index < len(lines) else None, fatal_index

    def get_fatal_text(self) -> str:
        """Return the step's log from the fatal line on, or without such a line, its end."""
        lines, _, fatal_index = self._split_step_log()
        return "\n".join(lines[fatal_index:] or lines[-_LAST_LINE_COUNT:])

    def describe_failure(self, message: str) -> str:
        """Return `message` with any panic in its first line, and then the log around the fatal line."""
        (cause, *details), (lines, panic, fatal_index) = message.split("\n"), self._split_step_log()
        # Every Go panic exits with status 2, so the cause alone would merge unrelated reports.
        if panic:
            cause += f": {_VALUE.sub('N', panic)}"
        start = max(0, min(fatal_index, len(lines) - _EXCERPT_LINE_COUNT))
        excerpt = (f"log: {line}" for line in lines[start : start + _EXCERPT_LINE_COUNT])
        return "\n".join([cause, *details, *excerpt])
