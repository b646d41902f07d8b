"""Refuses what an unset shell variable leaves on a command line, since the parser would accept it."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any

from typer.core import TyperGroup, TyperOption

from forkhunt.model.errors import InputError


def check_values(command: Any, arguments: Sequence[str]) -> None:
    """An empty path would be the current directory, and a missing one the name of the next option."""
    for argument in arguments:
        if isinstance(command, TyperGroup):
            command = command.commands.get(argument, command)
    options = {name: item for item in command.params if isinstance(item, TyperOption) for name in item.opts}
    for previous, argument in pairwise(("forkhunt", *arguments)):
        if not argument:
            raise InputError(f"the argument after {previous!r} is empty")
        if argument.endswith("=") and argument[:-1] in options:
            raise InputError(f"the value of {argument[:-1]} is empty")
        if previous in options and not options[previous].is_flag and argument.partition("=")[0] in options:
            raise InputError(f"{previous} needs a value, but the option {argument} follows it")
