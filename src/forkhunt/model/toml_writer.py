"""TOML output with inline arrays and tables. Library writers put each array item on its own line."""

import json
import re
from collections.abc import Mapping
from typing import Any, Final

_BARE_KEY: Final = re.compile(r"[A-Za-z0-9_-]+")


def format_pairs(table: Mapping[str, Any]) -> list[str]:
    """Return one `key = value` line for each item of `table`."""
    return [f"{format_key(key)} = {format_value(value)}" for key, value in table.items()]


def format_key(key: str) -> str:
    """Return `key`, quoted if TOML requires it."""
    return key if _BARE_KEY.fullmatch(key) else format_value(key)


def format_value(value: object) -> str:
    """Return `value` on one line."""
    match value:
        case dict():
            return f"{{ {', '.join(format_pairs(value))} }}" if value else "{}"
        case list() | tuple():
            return f"[{', '.join(map(format_value, value))}]"
        case str() | bool() | int() | float():
            # JSON scalars are TOML scalars, except that TOML forbids a literal DEL.
            return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")
    raise TypeError(f"TOML cannot represent {value!r}")
