"""Empties the report files of `forkhunt gate`, so that no error leaves an earlier `clean` in them."""

import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from typing import Final

from forkhunt.files.atomic_file import PRIVATE_MODE

_OPTIONS: Final = ("--junit", "--markdown")
_REPORT_START: Final = re.compile(rb'# Release gate: |<\?xml [^>]*>\s*<testsuites name="forkhunt"')
_START_SIZE: Final = 200


def truncate_earlier_reports(arguments: Sequence[str]) -> None:
    """Read `arguments` without the parser, which can fail before it calls back for any option.

    If a value is missing, the next argument can be the campaign file. So only reports are emptied.
    """
    names = [value for option, value in pairwise(arguments) if option in _OPTIONS]
    pairs = (argument.partition("=") for argument in arguments)
    names += [value for option, _, value in pairs if option in _OPTIONS and value]
    _apply_to_all(_truncate_report, map(Path, names))


def truncate_reports(paths: Iterable[Path]) -> None:
    """Leave an empty, private file at each of `paths`."""
    _apply_to_all(_truncate_file, paths)


def _apply_to_all(function: Callable[[Path], None], paths: Iterable[Path]) -> None:
    # The stack runs every callback, also after one has failed.
    with ExitStack() as stack:
        for path in paths:
            stack.callback(function, path)


def _truncate_report(path: Path) -> None:
    if path.is_file():
        with path.open("rb") as file:
            if _REPORT_START.match(file.read(_START_SIZE)):
                _truncate_file(path)


def _truncate_file(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch(PRIVATE_MODE)
    path.write_bytes(b"")
    # /dev/stdout is a link, and another user's file keeps its mode.
    if path.is_file() and not path.is_symlink():
        with suppress(PermissionError):
            path.chmod(PRIVATE_MODE)
