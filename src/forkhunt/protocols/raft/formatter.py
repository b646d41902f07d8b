"""Decodes messages and commands for `forkhunt explain` and traces."""

from collections import Counter
from functools import cached_property
from typing import Final

from forkhunt.model.formatter import Formatter, format_payload
from forkhunt.protocols.raft import commands, wire
from forkhunt.simulator.state import NONE

_SCALAR_NAMES: Final = {
    wire.TERM_FIELD: "term",
    wire.LOG_TERM_FIELD: "log term",
    wire.INDEX_FIELD: "index",
    wire.COMMIT_FIELD: "commit",
    wire.REJECT_FIELD: "reject",
    wire.REJECT_HINT_FIELD: "reject hint",
}


class RaftFormatter(Formatter):
    """Shows the fields that both libraries have."""

    def format_message(self, sender: int, data: bytes) -> str:
        name = super().format_message(sender, data)
        fields = [(number, value) for number, value, _ in wire.iterate_fields(data[wire.ENVELOPE_SIZE :])]
        if any(number == NONE for number, _ in fields):
            return f"malformed {name}"
        parts = [
            f"{_SCALAR_NAMES[number]} {value}"
            for number, value in fields
            if value and number in _SCALAR_NAMES
        ]
        if entry_count := Counter(number for number, _ in fields)[wire.ENTRIES_FIELD]:
            parts.append(f"entries {entry_count}")
        return f"{name} ({', '.join(parts)})" if parts else name

    def format_transaction(self, data: bytes) -> str:
        return self._commands.get(data) or super().format_transaction(data)

    @cached_property
    def _commands(self) -> dict[bytes, str]:
        texts = [format_payload(rule.transaction) for _, rule in commands.list_submit_rules(self.scenario)]
        return dict(zip(self.protocol.encode_transactions(self.scenario), texts, strict=True))
