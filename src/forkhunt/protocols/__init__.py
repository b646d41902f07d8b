"""Protocol plug-ins, loaded from the `forkhunt.protocols` entry-point group."""

from functools import cache
from importlib.metadata import entry_points

from forkhunt.model.errors import InputError
from forkhunt.model.protocol import Protocol


@cache
def load_protocol(name: str) -> Protocol:
    """Return the plug-in registered as `name`."""
    installed = entry_points(group="forkhunt.protocols")
    if name not in installed.names:
        raise InputError(f"unknown protocol {name!r}; installed: {', '.join(sorted(installed.names))}")
    protocol: Protocol = installed[name].load()()
    return protocol
