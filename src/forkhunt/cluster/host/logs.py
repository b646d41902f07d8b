"""The log of a node: one line for each message, on stderr (docs/deployment.md)."""

import json
import logging
import sys
from collections import Counter
from datetime import UTC, datetime
from typing import Final, Literal

from forkhunt.cluster.host.disk import FULL_DIRECTORY_FIELD

LogFormat = Literal["json", "text"]

# Levels start at 0, because Prometheus cannot see the increase that creates a series.
message_counts: Final = Counter(info=0, warning=0, error=0)
_STANDARD_ATTRIBUTES: Final = frozenset({*vars(logging.makeLogRecord({})), "message", "asctime"})


class LineFormatter(logging.Formatter):
    """The `extra` of a logging call becomes fields. Both formats escape newlines and control characters."""

    def __init__(self, log_format: LogFormat, node: str):
        super().__init__()
        self._log_format = log_format
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        level = record.levelname.lower()
        fields = {key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        if self._log_format == "json":
            header = {"time": time, "level": level, "node": self._node, "logger": record.name}
            return json.dumps({**header, "message": record.getMessage(), **fields}, default=str)
        pairs = (f"{key}={json.dumps(value, default=str)}" for key, value in fields.items())
        return " ".join([time, level, record.getMessage().encode("unicode_escape").decode(), *pairs])


def configure_logging(log_format: LogFormat, node: str) -> None:
    """Send the messages and warnings of this process, which runs `node`, to stderr."""
    handler = logging.StreamHandler()
    handler.setFormatter(LineFormatter(log_format, node))
    handler.addFilter(_count_message)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)


def forward_full_disk_reports() -> None:
    """Also write the first directory whose disk is full to stdout: the log may be on that disk."""
    reported = False

    def is_first_report(record: logging.LogRecord) -> bool:
        nonlocal reported
        if reported or not hasattr(record, FULL_DIRECTORY_FIELD):
            return False
        reported = True
        return True

    handler = logging.StreamHandler(sys.stdout)
    handler.setFormatter(LineFormatter("json", ""))
    handler.addFilter(is_first_report)
    logging.getLogger().addHandler(handler)


def find_full_directory(output: bytes) -> str | None:
    """Return the directory that `forward_full_disk_reports` wrote to `output`, if any."""
    if output.startswith(b"{"):
        return str(json.loads(output.splitlines()[0])[FULL_DIRECTORY_FIELD])
    return None


def _count_message(record: logging.LogRecord) -> bool:
    message_counts[record.levelname.lower()] += 1
    return True
