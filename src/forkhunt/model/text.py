"""Keeps text from users and client builds from controlling a terminal."""

import re
from typing import Final

_NOT_PRINTABLE_ASCII: Final = re.compile(r"[^ -~\n\t]")


def escape_text(text: str) -> str:
    """Replace the characters that a terminal would interpret, except newline and tab, with escapes."""
    return _NOT_PRINTABLE_ASCII.sub(
        lambda match: match[0] if match[0].isprintable() else ascii(match[0])[1:-1], text
    )


def escape_line(text: str) -> str:
    """Like `escape_text`, but also escape newlines, so that `text` cannot pose as several lines."""
    return escape_text(text).replace("\n", "\\n")
