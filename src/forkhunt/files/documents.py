"""Parsing of TOML and JSON files, with errors that name the file and the line."""

import json
import re
import tomllib
import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from operator import itemgetter
from pathlib import Path
from typing import Any, Final

from forkhunt.model.documents import FieldError, KeyPath, convert_value
from forkhunt.model.errors import InputError

MAX_NESTING_DEPTH: Final = 32

_MAX_QUOTE_LENGTH: Final = 100
_NESTING_MESSAGE: Final = f"values are nested deeper than the limit of {MAX_NESTING_DEPTH} levels"
_KEY_PART: Final = r"""(?:[\w-]++|"[^"\n]*+"|'[^'\n]*+')"""
_DOTTED_KEY: Final = rf"{_KEY_PART}(?:[ \t]*\.[ \t]*{_KEY_PART})*+"
_STATEMENT: Final = re.compile(rf"\s*(?:(\[\[?)\s*({_DOTTED_KEY})\s*\]|({_DOTTED_KEY})\s*=)")
_SURROGATE: Final = re.compile(r"[\ud800-\udfff]")
_JSON_TOKEN: Final = re.compile(r'"(?:[^"\\]++|\\.)*+"|[\w.+-]++|\S')
# tomllib needs quadratic time and memory for a dotted key, so long ones are refused before parsing.
_DEEP_KEY: Final = re.compile(rf"(?:\.[ \t]*+{_KEY_PART}[ \t]*+){{{MAX_NESTING_DEPTH}}}")


@contextmanager
def open_document(path: Path, max_size: int) -> Iterator[dict[str, Any]]:
    """Yield the parsed file at `path`, and add its name and line to any `InputError` of the block."""
    text, is_json = "", False
    try:
        text = _read_text(path, max_size)
        # No TOML document starts with a brace.
        is_json = path.suffix.lower() == ".json" or text.lstrip().startswith("{")
        yield _parse_text(text, is_json=is_json)
    except InputError as error:
        positions = _list_json_positions(text) if is_json else _list_toml_positions(text)
        line_number = _find_line_number(positions, error.path) if isinstance(error, FieldError) else None
        location = f"{path}:{line_number}" if line_number else str(path)
        raise InputError(f"{location}: {error}") from None


def _read_text(path: Path, max_size: int) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(max_size + 1)
    except OSError as error:
        raise InputError(f"cannot read the file: {error.strerror}") from None
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise InputError(f"line {line_number} is not UTF-8 text; save the file as UTF-8") from None
    if len(text) > max_size:
        raise InputError(f"the file is larger than the limit of {max_size} characters")
    return text


def _parse_text(text: str, *, is_json: bool) -> dict[str, Any]:
    if not is_json and _DEEP_KEY.search(text):
        raise InputError(_NESTING_MESSAGE)
    try:
        document = json.loads(text, object_pairs_hook=_create_object) if is_json else tomllib.loads(text)
    except RecursionError:
        raise InputError(_NESTING_MESSAGE) from None
    except ValueError as error:
        raise InputError(
            f"invalid {'JSON' if is_json else 'TOML'}: {error}{_quote_line(text, error)}"
        ) from None
    _validate_value(document, ())
    return dict(convert_value(document, dict))


def _quote_line(text: str, error: ValueError) -> str:
    """Quote the line that `error` names, and name a typographic quote or space at its column."""
    if not (position := re.search(r"line (\d+),? column (\d+)(\)| \(char \d+\))$", str(error))):
        return ""
    line = text.split("\n")[int(position[1]) - 1]
    quote, character = f": {line[:_MAX_QUOTE_LENGTH]!a}", line[int(position[2]) - 1 :][:1]
    if character.isascii():
        return quote
    name = unicodedata.name(character, "unnamed").lower()
    return f"{quote}; that column has U+{ord(character):04X} ({name}), where only ASCII is valid"


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    table = dict(pairs)
    if len(table) != len(pairs):
        [(key, _)] = Counter(key for key, _ in pairs).most_common(1)
        raise ValueError(f"key {key!r} occurs twice in one object")
    return table


def _validate_value(value: object, path: KeyPath) -> None:
    """Refuse deep nesting, and what JSON can escape but no encoding can store."""
    if isinstance(value, str) and not value.isascii() and _SURROGATE.search(value):
        raise FieldError(path, f"{value[:_MAX_QUOTE_LENGTH]!a} has half of a surrogate pair")
    if isinstance(value, dict | list):
        if len(path) == MAX_NESTING_DEPTH:
            raise InputError(_NESTING_MESSAGE)
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            _validate_value(key, path)
            _validate_value(item, (*path, key))


def _find_line_number(positions: Iterable[tuple[KeyPath, int]], path: KeyPath) -> int | None:
    """Return the line of the first of `positions` closest to `path`. No parser returns positions."""
    target = tuple(item.casefold() if isinstance(item, str) else item for item in path)
    best_length, best_line_number = 0, None
    for current, line_number in positions:
        length = min(len(current), len(target))
        if length > best_length and current[:length] == target[:length]:
            best_length, best_line_number = length, line_number
    return best_line_number


def _list_toml_positions(text: str) -> Iterator[tuple[KeyPath, int]]:
    """Yield the case-folded key path and the line number of each statement."""
    array_lengths: Counter[KeyPath] = Counter()
    table: KeyPath = ()
    for line_number, line in enumerate(text.split("\n"), start=1):
        if not (statement := _STATEMENT.match(line)):
            continue
        bracket, header, key = statement.groups()
        names = [name.strip("\"'").casefold() for name in re.findall(_KEY_PART, header or key)]
        current = () if bracket else table
        for index, name in enumerate(names, start=1):
            current += (name,)
            if bracket == "[[" and index == len(names):
                array_lengths[current] += 1
            if current in array_lengths:
                current += (array_lengths[current] - 1,)
        if bracket:
            table = current
        yield current, line_number


def _list_json_positions(text: str) -> Iterator[tuple[KeyPath, int]]:
    """Yield the case-folded key path and the line number of each key and array item in valid JSON."""
    path: list[str | int] = []
    previous = ""
    for line_number, line in enumerate(text.split("\n"), start=1):
        for token in map(itemgetter(0), _JSON_TOKEN.finditer(line)):
            if token in ("}", "]"):
                path.pop()
            elif path and previous in ("{", "[", ","):
                last = path[-1]
                path[-1] = last + 1 if isinstance(last, int) else json.loads(token).casefold()
                yield tuple(path), line_number
            if token in ("{", "["):
                path.append("" if token == "{" else -1)
            previous = token
