"""Creates the EVENT records of one instance, for its description's patterns and the scenario's triggers."""

import re
from collections.abc import Sequence
from fnmatch import fnmatchcase

from forkhunt.model import abi
from forkhunt.model.description import read_position
from forkhunt.model.events import (
    CURRENT_HEIGHT,
    EVENT_HEADER,
    FILE_EVENT,
    LOG_EVENT,
    NO_TRIGGER,
    TRIGGER_EVENT,
    EventTrigger,
)

_MAX_DETAIL_SIZE = 64
_FILE_EVENT_HEADER = EVENT_HEADER.pack(NO_TRIGGER, CURRENT_HEIGHT, 0)
# The kind and the argument of a record.
_FILE_EVENT_PREFIX = abi.RECORD_HEADER.pack(abi.EVENT, FILE_EVENT, 0)[:4]

# The argument and payload of an EVENT record.
EventRecord = tuple[int, bytes]


class EventMatcher:
    """`patterns` are those of the named events."""

    def __init__(self, patterns: dict[str, str], triggers: Sequence[EventTrigger]) -> None:
        log_triggers = [(EventTrigger(event=name), pattern) for name, pattern in patterns.items()]
        log_triggers += [(trigger, trigger.log) for trigger in triggers if trigger.log is not None]
        self._log_triggers = [
            (re.compile(pattern.encode()).search, trigger.compute_code(), trigger.event)
            for trigger, pattern in log_triggers
        ]

    def match_line(self, line: bytes) -> list[EventRecord]:
        """Return the records for a log line. ValueError means that its height or round is malformed."""
        records = []
        for search, code, name in self._log_triggers:
            if match := search(line):
                header = EVENT_HEADER.pack(code, *read_position(match, CURRENT_HEIGHT))
                if name is None:
                    records.append((TRIGGER_EVENT, header))
                else:
                    value = match.groupdict(b"").get("value", b"")[:_MAX_DETAIL_SIZE]
                    records.append((LOG_EVENT, b"%b%b %b" % (header, name.encode(), value)))
        return records

    def match_file_operation(self, operation: str, path: str) -> list[EventRecord]:
        """Return the records for `operation`, one of FILE_OPERATIONS, on `path`."""
        text = f"{operation} {path}".encode(errors="replace")
        return [(FILE_EVENT, _FILE_EVENT_HEADER + text)]


class FileTriggers:
    """Matches the triggers on files outside the node, whose steps are then equal for any such triggers."""

    def __init__(self, triggers: Sequence[EventTrigger]) -> None:
        self._triggers = [
            (trigger.operation, trigger.path, EVENT_HEADER.pack(trigger.compute_code(), CURRENT_HEIGHT, 0))
            for trigger in triggers
            if trigger.path is not None
        ]

    def add_events(self, outbox: bytes) -> bytes:
        """Return `outbox` with the records of the matching triggers after each file event."""
        if not self._triggers or _FILE_EVENT_PREFIX not in outbox:
            return outbox
        records = []
        for kind, argument, payload in abi.decode_records(outbox):
            records.append(abi.encode_record(kind, argument, payload))
            if kind == abi.EVENT and argument == FILE_EVENT:
                operation, _, path = payload[EVENT_HEADER.size :].decode().partition(" ")
                records += [
                    abi.encode_record(abi.EVENT, TRIGGER_EVENT, header)
                    for selected_operation, glob, header in self._triggers
                    if selected_operation in (None, operation) and fnmatchcase(path, glob)
                ]
        return b"".join(records)
