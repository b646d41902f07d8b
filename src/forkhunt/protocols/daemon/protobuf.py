"""The codec `protobuf`. Its schema is the text of .proto files.

The protobuf library needs `protoc` for such a text, and refuses the out-of-range values that edits are for.
"""

import re
from collections.abc import Iterator
from typing import Final, NamedTuple

from forkhunt.model.messages import Fields, Value

_VARINT, _FIXED64, _BYTES, _FIXED32 = 0, 1, 2, 5
_FIXED_SIZES: Final = {_FIXED64: 8, _FIXED32: 4}
# A floating-point number is the integer of its bits.
_WIRE_TYPES: Final = {
    **dict.fromkeys(("int32", "int64", "uint32", "uint64", "sint32", "sint64", "bool"), _VARINT),
    **dict.fromkeys(("fixed64", "sfixed64", "double"), _FIXED64),
    **dict.fromkeys(("fixed32", "sfixed32", "float"), _FIXED32),
    **dict.fromkeys(("bytes", "string"), _BYTES),
}
_SIGNED_TYPES: Final = ("int32", "int64", "sfixed32", "sfixed64")
_MAX_DEPTH: Final = 32
# Holds the encoding of the fields that the schema lacks.
_UNKNOWN_KEY: Final = ""
# Strings, comments, and then the options of a field.
_IGNORED_TEXTS: Final = (
    re.compile(r'"(?:\\.|[^"\\])*"|//[^\n]*|/\*.*?\*/', re.DOTALL),
    re.compile(r"\[[^]]*]"),
)
_STATEMENT: Final = re.compile(r"([^;{}]*)([;{}])")
_FIELD: Final = re.compile(r"(?:(repeated|optional|required) )?([\w.]+ |map ?<.*> ?)(\w+) ?= ?(\d+)")
_OTHER_STATEMENTS: Final = ("syntax", "edition", "import", "option", "reserved", "extensions")


class _Field(NamedTuple):
    """Only a field that `has_presence` can be absent. Any other has its default value instead."""

    name: str
    type: str
    is_repeated: bool
    has_presence: bool


def encode_varint(value: int) -> bytes:
    """Return the varint of `value` modulo 2^64."""
    value %= 1 << 64
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for index, byte in enumerate(data[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value % (1 << 64), offset + index + 1
    raise ValueError(f"the varint at offset {offset} does not end")


def _read_value(data: bytes, offset: int, wire_type: int) -> tuple[int | bytes, int]:
    if wire_type == _VARINT:
        return _read_varint(data, offset)
    if wire_type != _BYTES and wire_type not in _FIXED_SIZES:
        raise ValueError(f"the wire type {wire_type} before offset {offset} is not supported")
    size, offset = _read_varint(data, offset) if wire_type == _BYTES else (_FIXED_SIZES[wire_type], offset)
    if len(value := data[offset : offset + size]) < size:
        raise ValueError(f"the {size} bytes at offset {offset} exceed the message")
    return value if wire_type == _BYTES else int.from_bytes(value, "little"), offset + size


def _decode_integer(field_type: str, value: int) -> int:
    if field_type.startswith("sint"):
        return value >> 1 ^ -(value & 1)
    bit_count = 32 if field_type == "sfixed32" else 64
    return value - (value >> bit_count - 1 << bit_count) if field_type in _SIGNED_TYPES else value


def _encode_integer(field_type: str, value: int) -> bytes:
    if size := _FIXED_SIZES.get(_WIRE_TYPES[field_type]):
        return (value % (1 << 8 * size)).to_bytes(size, "little")
    return encode_varint(value << 1 ^ -(value < 0) if field_type.startswith("sint") else value)


def _parse_schema(schema: str) -> tuple[dict[str, dict[int, _Field]], set[str]]:
    """Return the fields of each message by its full name, with unresolved types, and the enumerations."""
    for pattern in _IGNORED_TEXTS:
        schema = pattern.sub(" ", schema)
    messages: dict[str, dict[int, _Field]] = {}
    enumerations = set()
    # The keyword of each open block, and the full name of the innermost message or package.
    scopes = [("package", "")]
    for match in _STATEMENT.finditer(schema):
        text, delimiter = " ".join(match[1].split()), match[2]
        (keyword, _, name), (outer_keyword, outer_name) = text.partition(" "), scopes[-1]
        if delimiter == "{":
            full_name = f"{outer_name}.{name}".removeprefix(".")
            scopes.append((keyword, full_name if keyword == "message" else outer_name))
            if keyword == "message" and messages.setdefault(full_name, {}):
                raise ValueError(f"the message {full_name} is defined twice")
            enumerations |= {full_name} if keyword == "enum" else set()
        elif delimiter == "}":
            if len(scopes) == 1 or (text and outer_keyword in ("message", "oneof")):
                raise ValueError(f"unexpected }} after {text!r}")
            scopes.pop()
        elif keyword == outer_keyword == "package":
            scopes = [(keyword, name)]
        elif outer_keyword in ("message", "oneof") and text and keyword not in _OTHER_STATEMENTS:
            if outer_name not in messages or not (field := _FIELD.fullmatch(text)):
                raise ValueError(f"expected a field of a message, such as 'int64 height = 1', got {text!r}")
            label, field_type = ("repeated", "bytes") if "<" in field[2] else (field[1], field[2].strip())
            has_presence = label in ("optional", "required") or outer_keyword == "oneof"
            messages[outer_name][int(field[4])] = _Field(
                field[3], field_type, label == "repeated", has_presence
            )
    if len(scopes) > 1:
        raise ValueError(f"the {' '.join(scopes[-1])} has no closing }}")
    return messages, enumerations


class ProtobufCodec:
    """Implements `MessageCodec`. A message type has its package's name. A map is a list of bytes."""

    def __init__(self, schema: str) -> None:
        messages, enumerations = _parse_schema(schema)

        def resolve_type(scope: str, field: _Field) -> _Field:
            if field.type in _WIRE_TYPES:
                return field
            parts = [] if field.type.startswith(".") else scope.split(".")
            for length in range(len(parts), -1, -1):
                if (name := ".".join([*parts[:length], field.type.removeprefix(".")])) in messages:
                    return field._replace(type=name, has_presence=True)
                if name in enumerations:
                    return field._replace(type="int32")
            raise ValueError(f"the type {field.type} of {scope}.{field.name} is not defined")

        self._messages = {
            name: {number: resolve_type(name, field) for number, field in sorted(fields.items())}
            for name, fields in messages.items()
        }

    def _get_fields(self, message_type: str) -> dict[int, _Field]:
        if message_type not in self._messages:
            raise ValueError(f"unknown message {message_type!r}; the schema has {', '.join(self._messages)}")
        return self._messages[message_type]

    def decode(self, message_type: str, data: bytes, depth: int = 0) -> Fields:
        if depth > _MAX_DEPTH:
            raise ValueError(f"the message is nested more than {_MAX_DEPTH} levels deep")
        schema, offset, unknown = self._get_fields(message_type), 0, b""
        values: dict[int, list[Value]] = {number: [] for number in schema}
        while (start := offset) < len(data):
            tag, offset = _read_varint(data, offset)
            value, offset = _read_value(data, offset, tag & 7)
            if (field := schema.get(tag >> 3)) is None:
                unknown += data[start:offset]
            else:
                values[tag >> 3] += self._decode_items(field, tag & 7, value, depth)
        fields: Fields = {_UNKNOWN_KEY: unknown} if unknown else {}
        for number, field in schema.items():
            if field.is_repeated:
                fields[field.name] = values[number]
            elif values[number]:
                fields[field.name] = values[number][-1]
            elif not field.has_presence:
                fields[field.name] = b"" if _WIRE_TYPES[field.type] == _BYTES else 0
        return fields

    def _decode_items(self, field: _Field, wire_type: int, value: int | bytes, depth: int) -> Iterator[Value]:
        expected_type = _WIRE_TYPES.get(field.type, _BYTES)
        if wire_type == expected_type:
            if isinstance(value, int):
                yield _decode_integer(field.type, value)
            else:
                yield value if field.type in _WIRE_TYPES else self.decode(field.type, value, depth + 1)
        elif field.is_repeated and isinstance(value, bytes):
            offset = 0
            while offset < len(value):
                item, offset = _read_value(value, offset, expected_type)
                yield from self._decode_items(field, expected_type, item, depth)
        else:
            raise ValueError(
                f"the field {field.name} has the wire type {wire_type}; expected {expected_type}"
            )

    def encode(self, message_type: str, fields: Fields) -> bytes:
        parts = []
        for number, field in self._get_fields(message_type).items():
            value = fields.get(field.name)
            if value is None or not (value or field.has_presence):
                continue
            wire_type = _WIRE_TYPES.get(field.type, _BYTES)
            items = [
                self._encode_item(field, item) for item in (value if isinstance(value, list) else [value])
            ]
            if field.is_repeated and wire_type != _BYTES:
                wire_type, items = _BYTES, [b"".join(items)] * bool(items)
            for item in items:
                length = encode_varint(len(item)) if wire_type == _BYTES else b""
                parts += [encode_varint(number << 3 | wire_type), length, item]
        unknown = fields.get(_UNKNOWN_KEY)
        return b"".join([*parts, unknown if isinstance(unknown, bytes) else b""])

    def _encode_item(self, field: _Field, item: Value) -> bytes:
        if isinstance(item, list):
            raise ValueError(f"an item of the field {field.name} is a list")
        if isinstance(item, dict):
            return self.encode(field.type, item)
        return _encode_integer(field.type, item) if isinstance(item, int) else item

    def create_example(self, message_type: str, outer_types: tuple[str, ...] = ()) -> Fields:
        example: Fields = {}
        for field in self._get_fields(message_type).values():
            if field.type in _WIRE_TYPES:
                value: Value = b"" if _WIRE_TYPES[field.type] == _BYTES else 0
            elif field.type in outer_types:
                value = {}
            else:
                value = self.create_example(field.type, (*outer_types, message_type))
            example[field.name] = [value] if field.is_repeated else value
        return example
