"""Empties the report files of `forkhunt gate`, so that no error leaves an earlier `clean` in them."""

from collections.abc import Sequence
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from typing import Final

from forkhunt.files.atomic_file import PRIVATE_MODE

_OPTIONS: Final = ("--junit", "--markdown")


def truncate_reports(arguments: Sequence[str]) -> None:
    """Read `arguments` without the parser, which can fail before it calls back for any option."""
    names = [value for option, value in pairwise(arguments) if option in _OPTIONS]
    pairs = (argument.partition("=") for argument in arguments)
    names += [value for option, _, value in pairs if option in _OPTIONS and value]
    # The stack runs every callback, also after one has failed.
    with ExitStack() as stack:
        for name in names:
            stack.callback(_truncate_file, Path(name))


def _truncate_file(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch(PRIVATE_MODE)
    path.write_bytes(b"")
    # /dev/stdout is a link, and another user's file keeps its mode.
    if path.is_file() and not path.is_symlink():
        with suppress(PermissionError):
            path.chmod(PRIVATE_MODE)
