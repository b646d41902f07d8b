"""The daemon description of a loaded build."""

from collections.abc import Iterable

from forkhunt.model.description import Description
from forkhunt.model.limits import DEFAULT_STEP_SECONDS
from forkhunt.runtimes.interface import Runtime


def get_description(runtime: Runtime) -> Description | None:
    """Return the description that `runtime` runs its build by, if any."""
    return getattr(getattr(runtime, "daemon", None), "description", None)


def has_slow_startup(runtimes: Iterable[Runtime]) -> bool:
    """Test whether a description raises `limits.startup_seconds`."""
    descriptions = filter(None, map(get_description, runtimes))
    return any(description.limits.startup_seconds > DEFAULT_STEP_SECONDS for description in descriptions)


def allows_single_node(runtimes: Iterable[Runtime]) -> bool:
    """Test whether every description sets `single_node`."""
    return all(description.single_node for description in filter(None, map(get_description, runtimes)))
