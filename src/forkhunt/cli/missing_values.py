"""Refuses what an unset shell variable leaves on a command line, since the parser would accept it."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any, Final

from typer.core import TyperGroup, TyperOption

from forkhunt.model.errors import InputError

HELP_OPTIONS: Final = ("-h", "--help")


def check_values(command: Any, arguments: Sequence[str]) -> None:
    """An empty path would be the current directory, and a missing one the name of the next option."""
    for argument in arguments:
        if isinstance(command, TyperGroup):
            command = command.commands.get(argument, command)
    parameters = (*command.params, TyperOption(param_decls=list(HELP_OPTIONS), is_flag=True))
    options = {name: item for item in parameters if isinstance(item, TyperOption) for name in item.opts}
    option, remaining_count = "", 0
    for previous, argument in pairwise(("forkhunt", *arguments)):
        if not argument:
            raise InputError(f"the argument after {previous!r} is empty")
        if argument.endswith("=") and argument[:-1] in options:
            raise InputError(f"the value of {argument[:-1]} is empty")
        name, separator, _ = argument.partition("=")
        if name not in options:
            remaining_count = max(0, remaining_count - 1)
        elif remaining_count:
            raise InputError(f"{option} needs a value, but the option {argument} follows it")
        elif not options[name].is_flag:
            option, remaining_count = name, options[name].nargs - len(separator)
