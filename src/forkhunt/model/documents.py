"""Conversion of parsed TOML and JSON documents to typed records, with errors that name the key."""

import re
from collections.abc import Collection
from functools import cache
from typing import Any, Final

import msgspec
from msgspec import inspect

from forkhunt.model.errors import InputError

KeyPath = tuple[str | int, ...]

_get_type_info: Final = cache(inspect.type_info)

# msgspec's errors have no attributes: the key path is only in their text.
_LOCATION: Final = re.compile(r" - at (?:`key` in )?`\$(.*)`$")
_PATH_ELEMENT: Final = re.compile(r"\.([^.\[]+)|\[(\d+)\]")
_UNKNOWN_FIELD: Final = re.compile(r"Object contains unknown field `(.*)`", re.DOTALL)


class FieldError(InputError):
    """The value at `path` in a document is invalid."""

    def __init__(self, path: KeyPath, reason: str) -> None:
        super().__init__(path, reason)
        self.path = path
        self.reason = reason

    def __str__(self) -> str:
        key = "".join(f"[{item}]" if isinstance(item, int) else f".{item}" for item in self.path)
        return f"{key.removeprefix('.')}: {self.reason}" if key else self.reason


def create_field_error(error: msgspec.DecodeError, prefix: KeyPath = ()) -> FieldError:
    """Restate `error`, raised for the value at `prefix`, with the full key path."""
    reason, *location = _LOCATION.split(str(error))
    # msgspec does not name the key of a dict.
    elements = _PATH_ELEMENT.findall("".join(location).replace("[...]", ".*"))
    path = prefix + tuple(key or int(index) for key, index in elements)
    if unknown := _UNKNOWN_FIELD.fullmatch(reason):
        return FieldError((*path, unknown[1]), "unknown key")
    return FieldError(path, reason.replace("Object missing required field", "missing key"))


def convert_value(value: object, value_type: Any, path: KeyPath = ()) -> Any:
    """Convert `value`, found at `path` in a document, to `value_type`."""
    try:
        return msgspec.convert(value, value_type, str_keys=True)
    except msgspec.ValidationError as error:
        raise create_field_error(error, path) from None


def validate_version(version: object, expected: int) -> None:
    """Raise `FieldError` unless a document's `version` is `expected`.

    Call it before conversion: another version can have other keys, and its number is the better error.
    """
    if convert_value(version, int, ("version",)) != expected:
        raise FieldError(("version",), f"version {version} is not supported; expected {expected}")


def fold_case(value: Any, value_type: Any, path: KeyPath = ()) -> Any:
    """Respell the keys, tags and enumerated values in `value` in the letter case of `value_type`."""
    return _fold_case(value, _get_type_info(value_type), path)


def match_case(text: Any, spellings: Any) -> Any:
    """Return the item of `spellings` that differs from `text` only in letter case, or else `text`."""
    if not isinstance(text, str) or text in spellings:
        return text
    return next((item for item in spellings if str(item).casefold() == text.casefold()), text)


def _fold_case(value: Any, info: inspect.Type, path: KeyPath) -> Any:
    match info, value:
        case inspect.Metadata(type=inner), _:
            return _fold_case(value, inner, path)
        case inspect.UnionType(types=members), _:
            for member in [member for member in members if _has_tag(value, member)] or members:
                value = _fold_case(value, member, path)
            tagged = [item for item in members if isinstance(item, inspect.StructType) and item.tag_field]
            if tagged and isinstance(value, dict) and isinstance(value.get(key := tagged[0].tag_field), str):
                _validate_choice(value[key], [member.tag for member in tagged], (*path, str(key)))
        case inspect.LiteralType(values=spellings), str():
            value = match_case(value, spellings)
            _validate_choice(value, spellings, path)
        case inspect.CollectionType(item_type=item_type), list():
            return [_fold_case(item, item_type, (*path, index)) for index, item in enumerate(value)]
        case inspect.DictType(value_type=item_type), dict():
            return {key: _fold_case(item, item_type, (*path, key)) for key, item in value.items()}
        case inspect.StructType() as struct, dict():
            return _fold_struct_case(value, struct, path)
    return value


def _validate_choice(value: str, choices: Collection[object], path: KeyPath) -> None:
    """msgspec would refuse `value` too, but without naming the `choices`."""
    if value not in choices:
        raise FieldError(path, f"unknown value {value!r}; expected {', '.join(map(str, choices))}")


def _has_tag(value: Any, info: inspect.Type) -> bool:
    if not isinstance(info, inspect.StructType) or info.tag_field is None or not isinstance(value, dict):
        return False
    return value.get(info.tag_field) == info.tag


def _fold_struct_case(table: dict[str, Any], info: inspect.StructType, path: KeyPath) -> dict[str, Any]:
    field_types = {field.encode_name: field.type for field in info.fields}
    if info.tag_field is not None:
        tags = [value for key, value in table.items() if key.casefold() == info.tag_field]
        if tags and match_case(tags[0], [info.tag]) != info.tag:
            return table
        field_types[info.tag_field] = inspect.LiteralType((str(info.tag),))
    folded = {}
    for key, value in table.items():
        name = match_case(key, field_types)
        if name in folded:
            raise FieldError((*path, key), "the key occurs twice, in different letter case")
        folded[name] = _fold_case(value, field_types.get(name, inspect.AnyType()), (*path, name))
    return folded
