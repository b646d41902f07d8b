"""What commands print. Results go to stdout and everything else to stderr."""

import json
import sys
from os import PathLike
from typing import Annotated, Final

import msgspec
import typer

from forkhunt.cli.progress import pause_progress, record_output
from forkhunt.model.text import escape_text

# Exit codes 0, 1, 3 and 4 are the gate's verdicts, so no other error can use them.
EXIT_BAD_INPUT: Final = 2
# The commands that test a build use those of `git bisect run`.
EXIT_TEST_FAILED: Final = 1
EXIT_INCONCLUSIVE: Final = 125
EXIT_UNAVAILABLE: Final = 4
EXIT_INTERNAL_ERROR: Final = 70
EXIT_INTERRUPTED: Final = 130
EXIT_BROKEN_PIPE: Final = 141

DetailsOption = Annotated[
    bool,
    typer.Option(
        "--details", help="Describe bugs outside a terminal too. A CI log then shows how to exploit them."
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object on stdout.")]


def print_json(value: object) -> None:
    """Print `value`, which can contain records and paths, as one line of ASCII JSON."""
    print(_format_json(value), flush=True)


def print_text(text: str) -> None:
    """Print terminal-safe `text` on stdout."""
    print(escape_text(text), flush=True)


def print_result(result: object, text: str, as_json: bool) -> None:
    """Print a command's outcome: the JSON object `result`, or else `text`. Call it once, last."""
    line = _format_json(result) if as_json else escape_text(text)
    with pause_progress():  # A pager can take the text slowly.
        print(line, flush=True)


def print_progress(text: str) -> None:
    """Print terminal-safe `text` on stderr."""
    record_output()
    print(escape_text(text), file=sys.stderr, flush=True)


def print_error(message: str, exit_code: int, as_json: bool) -> None:
    """Print `message` on stderr and, with `as_json`, as the command's JSON object."""
    print_progress(f"error: {message}")
    if as_json:
        print_json({"error": message, "exit_code": exit_code})


def _format_json(value: object) -> str:
    return json.dumps(msgspec.to_builtins(value, enc_hook=_convert_path))


def _convert_path(value: object) -> str:
    if not isinstance(value, PathLike):
        raise TypeError(f"cannot encode {type(value).__name__} as JSON")
    return str(value)
