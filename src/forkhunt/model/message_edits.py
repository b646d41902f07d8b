"""Applies an `Edit` rule to the fields of a decoded message, whatever its encoding is."""

from collections.abc import Iterator, Sequence
from itertools import cycle, islice
from typing import Final, Literal

from forkhunt.model.documents import FieldError, KeyPath
from forkhunt.model.messages import Fields, MessageCodec, MessageHook, Value
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Edit, EditOperation

Kind = Literal["integer", "bytes", "list", "message"]

_KINDS: Final[dict[type, Kind]] = {int: "integer", bytes: "bytes", list: "list", dict: "message"}
_GENERAL_OPERATIONS: Final[tuple[EditOperation, ...]] = ("keep", "drop", "clear", "borrow")
OPERATIONS_BY_KIND: Final[dict[Kind, tuple[EditOperation, ...]]] = {
    "integer": (*_GENERAL_OPERATIONS, "set", "add", "flip"),
    "bytes": (*_GENERAL_OPERATIONS, "add", "flip", "resize"),
    "list": (*_GENERAL_OPERATIONS, "add", "resize"),
    "message": _GENERAL_OPERATIONS,
}
_MAX_BYTE_COUNT: Final = 1 << 20
_MAX_ITEM_COUNT: Final = 1 << 12


def create_codec(protocol: Protocol, hook: MessageHook) -> MessageCodec:
    """Return the codec of a description. Raise `FieldError` for its encoding, schema or a channel's type."""
    path: KeyPath = ("daemon", "messages")
    if (create := protocol.message_codecs.get(hook.encoding)) is None:
        expected = ", ".join(protocol.message_codecs) or "none"
        raise FieldError((*path, "encoding"), f"unknown encoding {hook.encoding!r}; expected {expected}")
    if hook.signing and set(hook.signing) != set(protocol.signing_keys):
        expected = ", ".join(protocol.signing_keys) or "none"
        raise FieldError((*path, "signing"), f"expected the keys of protocol {protocol.name!r}: {expected}")
    key: KeyPath = ("schema",)
    try:
        codec = create(hook.schema)
        for name, channel in hook.channels.items():
            key = ("channels", name, "type")
            codec.create_example(channel.type)
    except ValueError as error:
        raise FieldError((*path, *key), str(error)) from None
    return codec


def split_path(path: str) -> list[str]:
    """Return the field names and list selectors of `path`. The empty path is the whole message."""
    return path.split(".") if path else []


def _select_keys(value: Value, selector: str) -> Sequence[str | int]:
    if isinstance(value, dict):
        return [selector] if selector in value else []
    if not isinstance(value, list) or not value:
        return []
    if selector == "*":
        return range(len(value))
    return [int(selector) % len(value)] if selector.removeprefix("-").isdecimal() else []


def _get_child(value: Value, key: str | int) -> Value:
    return value[key]  # type: ignore[index]


def select_values(value: Value, selectors: Sequence[str]) -> list[Value]:
    """Return the parts of `value` at a split path. It has none if a field is absent or a list is empty."""
    values = [value]
    for selector in selectors:
        values = [_get_child(item, key) for item in values for key in _select_keys(item, selector)]
    return values


def list_fields(value: Value, prefix: str = "") -> Iterator[tuple[str, Kind]]:
    """Yield the path and kind of each part of `value`. The first item of a list stands for all."""
    if isinstance(value, list):
        value = {"0": value[0]} if value else {}
    for key, child in value.items() if isinstance(value, dict) else ():
        # A codec keeps unknown fields under the empty name.
        if key:
            yield prefix + key, _KINDS[type(child)]
            yield from list_fields(child, f"{prefix}{key}.")


def _change_value(value: Value, edit: Edit, borrowed: Value | None) -> Value | None:
    """Return the new value, or None to remove it."""
    match edit.operation, value:
        case "clear", _:
            return None if isinstance(value, dict) else type(value)()
        case "borrow", _ if borrowed is not None:
            return borrowed
        case "set", int():
            return edit.value
        case "add", int():
            return value + edit.value
        case "flip", int():
            return value ^ 1 << edit.value % 64
        case "flip", bytes() if value:
            number = int.from_bytes(value, "little") ^ 1 << edit.value % (8 * len(value))
            return number.to_bytes(len(value), "little")
        case "add" | "resize", bytes() | list():
            length = max(0, edit.value + len(value) * (edit.operation == "add"))
            if isinstance(value, bytes):
                return value[:length].ljust(min(length, _MAX_BYTE_COUNT), b"\0")
            return list(islice(cycle(value), min(length, max(len(value), _MAX_ITEM_COUNT))))
    return value


def _edit_value(value: Value, selectors: Sequence[str], edit: Edit, borrowed: Value | None) -> Value | None:
    if not selectors:
        return _change_value(value, edit, borrowed)
    changes = {
        key: _edit_value(_get_child(value, key), selectors[1:], edit, borrowed)
        for key in _select_keys(value, selectors[0])
    }
    if isinstance(value, dict):
        return {key: new for key, item in value.items() if (new := changes.get(key, item)) is not None}
    if isinstance(value, list):
        return [new for key, item in enumerate(value) if (new := changes.get(key, item)) is not None]
    return value


def apply_edit(fields: Fields, edit: Edit, borrowed: Value | None = None) -> Fields:
    """Return a changed copy of `fields`. `borrowed` is the value for the operation `borrow`, if any."""
    edited = _edit_value(fields, split_path(edit.path), edit, borrowed)
    return edited if isinstance(edited, dict) else {}


def validate_edit(edit: Edit, hook: MessageHook, codec: MessageCodec, path: KeyPath) -> None:
    """Raise `FieldError` unless the rule at `path` can apply to a message of `hook`."""
    if edit.channel not in hook.channels:
        expected = ", ".join(hook.channels)
        raise FieldError((*path, "channel"), f"unknown channel {edit.channel!r}; expected {expected}")
    if edit.receivers is not None and not hook.has_receivers:
        raise FieldError((*path, "receivers"), "daemon.messages.parameters has neither 'socket' nor 'node'")
    value: Value = codec.create_example(hook.channels[edit.channel].type)
    for selector in split_path(edit.path):
        if not selector or not (values := select_values(value, [selector])):
            choices = (
                value if isinstance(value, dict) else ("an index", "*") if isinstance(value, list) else ()
            )
            expected = ", ".join(choices) or "the end of the path"
            raise FieldError(
                (*path, "path"), f"unknown field {selector!r} in {edit.path!r}; expected {expected}"
            )
        value = values[0]
    if edit.operation not in (operations := OPERATIONS_BY_KIND[kind := _KINDS[type(value)]]):
        problem = f"{edit.operation!r} does not apply to {edit.path!r}, of the kind {kind}"
        raise FieldError((*path, "operation"), f"{problem}; expected {', '.join(operations)}")
