"""Protocol plug-ins, loaded from the `forkhunt.protocols` entry-point group."""

from collections.abc import Iterator
from functools import cache
from importlib.metadata import entry_points
from typing import cast

from forkhunt.model.errors import InputError
from forkhunt.model.protocol import Protocol, Wire
from forkhunt.model.scenario import OUTPUT_TYPES


@cache
def load_protocol(name: str) -> Protocol:
    """Return the plug-in registered as `name`. A missing or invalid one raises InputError."""
    installed = entry_points(group="forkhunt.protocols")
    if name not in installed.names:
        raise InputError(f"unknown protocol {name!r}; installed: {', '.join(sorted(installed.names))}")
    label = f"plug-in {installed[name].value}"
    try:
        plugin_class = installed[name].load()
        if not issubclass(plugin_class, Wire):
            raise InputError(f"{label} is not a subclass of forkhunt.model.protocol.Wire")
        protocol = create_protocol(plugin_class)
    except (ImportError, AttributeError, TypeError) as error:
        raise InputError(f"{label} does not load: {type(error).__name__}: {error}") from error
    if problem := next(_list_problems(protocol, name), None):
        raise InputError(f"{label}: {problem}")
    return protocol


def create_protocol(plugin_class: type[Wire]) -> Protocol:
    """Return an instance of `plugin_class`, with the defaults of the roles that it lacks."""
    defaults = {key: getattr(Protocol, key) for key in dir(Protocol) if not hasattr(plugin_class, key)}
    return cast("Protocol", type(plugin_class.__name__, (plugin_class,), defaults)())


def _list_problems(protocol: Protocol, entry_point_name: str) -> Iterator[str]:
    """Yield invalid declarations. Most would not fail a run, but make its fault rules match nothing."""
    for attribute in ("name", "message_types", "header_layout"):
        if not getattr(protocol, attribute, None):
            yield f"{attribute} is missing or empty"
            return
    if protocol.name != entry_point_name:
        yield f"name is {protocol.name!r}, but its entry point is {entry_point_name!r}"
    if (
        hasattr(protocol, "describe_equivocation")
        and type(protocol).find_violations is Protocol.find_violations
    ):
        yield "describe_equivocation is never called; implement find_violations of the SafetyRules role"
    for name, code in protocol.message_types.items():
        if name != name.lower() or name in OUTPUT_TYPES:
            yield f"message type {name!r} must be in lower case, and none of {', '.join(OUTPUT_TYPES)}"
        if code not in range(256):
            yield f"message type {name!r} has the code {code!r}; expected 0 to 255"
    for name in protocol.round_steps:
        if name not in protocol.message_types:
            yield f"round_steps has {name!r}, which is not in message_types"
    layout = protocol.header_layout
    fields = ((layout.type_offset, 1), (layout.height_offset, 8), (layout.round_offset, 4))
    offsets = [offset for start, size in fields for offset in range(start, start + size)]
    if min(offsets) < 0 or len(set(offsets)) < len(offsets):
        yield "header_layout has a negative offset, or its u8 type, u64 height and u32 round overlap"
