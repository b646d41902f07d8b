"""A node's standard output and error: reports become records, and the rest is its log."""

import re
from typing import Final

from forkhunt.model.abi import OUTBOX_CAPACITY
from forkhunt.model.daemon import Daemon
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.outbox import Outbox

_LOG_CAPACITY: Final = 1 << 16
_EXCERPT_LINE_COUNT: Final = 32
_EXCERPT_LINE_LENGTH: Final = 300
_NOT_PRINTABLE: Final = re.compile(rb"[^ -~]")
_PANIC: Final = re.compile(r"panic|fatal error|Assertion")
# Numbers other than those of a source position, which follow a colon.
_VALUE: Final = re.compile(r"(?<![:\w])(0x[0-9a-f]+|\d+)")


class Console:
    """Keeps the last `_LOG_CAPACITY` bytes of the log."""

    def __init__(self, daemon: Daemon, outbox: Outbox) -> None:
        self._daemon = daemon
        self._outbox = outbox
        self._partial_line = bytearray()
        self._log = bytearray()
        # How much of the log's end the current step wrote.
        self.step_log_size = 0

    def write_output(self, data: bytes) -> None:
        """Take bytes of standard output."""
        *lines, rest = data.split(b"\n")
        for line in lines:
            self._take_line(bytes(self._partial_line) + line)
            self._partial_line.clear()
        self._partial_line += rest
        if len(self._partial_line) > OUTBOX_CAPACITY:
            raise ClientError(f"wrote a line of more than {OUTBOX_CAPACITY} bytes")

    def _take_line(self, line: bytes) -> None:
        try:
            report = self._daemon.parse_report(line.removesuffix(b"\r"))
        except ValueError as error:
            self.write_log(line + b"\n")
            raise ClientError(f"malformed report: {error}") from error
        if report is None:
            self.write_log(line + b"\n")
        else:
            self._outbox.add_record(report[0], 0, report[1])

    def write_log(self, data: bytes) -> None:
        """Take bytes of standard error."""
        self._log += data
        del self._log[:-_LOG_CAPACITY]
        self.step_log_size += len(data)

    def take_log(self) -> bytes:
        """Return and clear the log."""
        log = bytes(self._log)
        self._log.clear()
        return log

    def describe_failure(self, cause: str) -> str:
        """Return `cause`, refined by any panic message, and then the first lines that the step logged."""
        step_log = self._log[max(0, len(self._log) - self.step_log_size) :]
        lines = [
            _NOT_PRINTABLE.sub(b"?", line.expandtabs(4)[:_EXCERPT_LINE_LENGTH]).decode()
            for line in step_log.strip().splitlines()[:_EXCERPT_LINE_COUNT]
        ]
        # Every Go panic exits with status 2, so the cause alone would merge unrelated reports.
        if panic := next(filter(_PANIC.search, lines), None):
            cause += f": {_VALUE.sub('N', panic)}"
        return "\n".join([cause, *(f"log: {line}" for line in lines)])
