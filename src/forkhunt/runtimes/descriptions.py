"""The daemon description of a loaded build."""

from forkhunt.model.description import Description
from forkhunt.runtimes.interface import Runtime


def get_description(runtime: Runtime) -> Description | None:
    """Return the description that `runtime` runs its build by, if any."""
    return getattr(getattr(runtime, "daemon", None), "description", None)
