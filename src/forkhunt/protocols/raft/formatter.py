"""Decodes messages and commands for `forkhunt explain` and traces."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from typing import Final

from forkhunt.model.formatter import Formatter, format_payload
from forkhunt.protocols.raft import commands

# The checksum, type, height and round come before the protobuf `Message`.
_ENVELOPE_SIZE: Final = 17
# By protobuf field number.
_SCALAR_NAMES: Final = {4: "term", 5: "log term", 6: "index", 8: "commit", 10: "reject", 11: "reject hint"}
_ENTRIES_FIELD: Final = 7
_VARINT, _LENGTH_DELIMITED = 0, 2


class RaftFormatter(Formatter):
    """Shows the fields that both libraries have."""

    def format_message(self, sender: int, data: bytes) -> str:
        name = super().format_message(sender, data)
        try:
            fields = list(_read_fields(iter(data[_ENVELOPE_SIZE:])))
        except ValueError:
            return f"malformed {name}"
        parts = [
            f"{_SCALAR_NAMES[number]} {value}"
            for number, value in fields
            if value and number in _SCALAR_NAMES
        ]
        if entry_count := Counter(number for number, _ in fields)[_ENTRIES_FIELD]:
            parts.append(f"entries {entry_count}")
        return f"{name} ({', '.join(parts)})" if parts else name

    def format_transaction(self, data: bytes) -> str:
        return self._commands.get(data) or super().format_transaction(data)

    @cached_property
    def _commands(self) -> dict[bytes, str]:
        texts = [format_payload(rule.transaction) for _, rule in commands.list_submit_rules(self.scenario)]
        return dict(zip(self.protocol.encode_transactions(self.scenario), texts, strict=True))


def _read_varint(stream: Iterator[int], first_byte: int | None) -> int:
    value, byte = 0, first_byte
    for shift in range(0, 70, 7):
        if byte is None:
            break
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
        byte = next(stream, None)
    raise ValueError("a varint is truncated or too long")


def _read_fields(stream: Iterator[int]) -> Iterator[tuple[int, int]]:
    """Yield the number of each top-level field, with its value or its length."""
    for byte in stream:
        number, wire_type = divmod(_read_varint(stream, byte), 8)
        if wire_type not in (_VARINT, _LENGTH_DELIMITED):
            raise ValueError(f"wire type {wire_type} is not used")
        value = _read_varint(stream, next(stream, None))
        if wire_type == _LENGTH_DELIMITED and any(next(stream, None) is None for _ in range(value)):
            raise ValueError(f"field {number} is truncated")
        yield number, value
