"""The templates and patterns of a daemon's description: their variables, encodings and validation."""

import base64
import json
import re
import urllib.parse
from collections.abc import Callable, Collection, Mapping
from string import Template
from typing import Final

from forkhunt.model.documents import FieldError, KeyPath

# In a request, `$NAME_SUFFIX` is the value of `$NAME` in that encoding. Suffixes apply from left to right.
ENCODINGS: Final[Mapping[str, Callable[[bytes], bytes]]] = {
    "base64": base64.b64encode,
    "hex": lambda data: data.hex().encode(),
    "json": lambda data: json.dumps(data.decode(errors="replace")).encode(),
    "url": lambda data: urllib.parse.quote(data, safe="").encode(),
    "length": lambda data: b"%d" % len(data),
    "int32": lambda data: (int(data) % (1 << 32)).to_bytes(4),
    "int64": lambda data: (int(data) % (1 << 64)).to_bytes(8),
}


def split_encodings(identifier: str, names: Collection[str]) -> tuple[str, list[str]]:
    """Return the variable that `identifier` stands for, and its encodings. It can be none of `names`."""
    encodings: list[str] = []
    while identifier not in names and (parts := identifier.rpartition("_"))[0] and parts[2] in ENCODINGS:
        identifier = parts[0]
        encodings.insert(0, parts[2])
    return identifier, encodings


def list_variable_names(text: str, names: Collection[str]) -> list[str]:
    """Return the variables in the template `text`, without their encodings."""
    return [split_encodings(identifier, names)[0] for identifier in Template(text).get_identifiers()]


def expand_template(
    text: str, values: Mapping[str, bytes], escape: Callable[[bytes], bytes] = bytes
) -> bytes:
    """Return `text` with `escape` of each value. ValueError means that an encoding needs an integer."""
    template, substitutions = Template(text.encode().decode("latin-1")), {}
    for identifier in template.get_identifiers():
        name, encodings = split_encodings(identifier, values)
        value = values[name]
        for encoding in encodings:
            try:
                value = ENCODINGS[encoding](value)
            except ValueError:
                raise ValueError(f"${identifier} needs an integer, got {value[:40]!r}") from None
        substitutions[identifier] = escape(value).decode("latin-1")
    return template.substitute(substitutions).encode("latin-1")


def validate_template(text: str, path: KeyPath, *, allows_null: bool = False) -> None:
    """Raise `FieldError` unless `text` is a well-formed template."""
    if not Template(text).is_valid() or ("\0" in text and not allows_null):
        raise FieldError(path, "expected $name, ${name} or $$ after each $, and no null character")


def validate_pattern(pattern: str | None, required: set[str], optional: set[str], path: KeyPath) -> None:
    """Raise `FieldError` unless `pattern` is None, or has the `required` groups and only `optional` ones."""
    if pattern is None:
        return
    try:
        groups = set(re.compile(pattern.encode()).groupindex)
    except (re.error, OverflowError, RecursionError) as error:
        raise FieldError(path, f"invalid regular expression: {error}") from None
    if missing := required - groups:
        raise FieldError(path, f"the pattern needs the named group (?P<{min(missing)}>...)")
    if unknown := groups - required - optional:
        expected = ", ".join(sorted(required | optional)) or "none"
        raise FieldError(path, f"unknown named group {min(unknown)!r}; expected {expected}")
