"""What forkhunt requires of its host. A host that lacks it is refused, so that it never decides a result."""

import platform
from typing import Final

# The default of Linux. Without numba, it holds wasmtime's limit of the native stack and its callers' frames.
MINIMUM_STACK_SIZE: Final = 8 << 20
_SUPPORTED_HOSTS: Final = (("Linux", "x86_64"), ("Linux", "aarch64"))


class HostError(Exception):
    """The host cannot run the command. Unlike an InputError, it says nothing about a build. Exit code 2."""


def check_system() -> None:
    """Raise HostError unless the operating system and the processor are supported."""
    system, machine = platform.system(), platform.machine()
    if (system, machine) not in _SUPPORTED_HOSTS:
        raise HostError(
            f"forkhunt needs Linux on x86_64 or aarch64, and this host is {system} on {machine}; "
            "use a Linux container or virtual machine"
        )


def check_resource_limits() -> None:
    """Raise HostError if a client could reach a limit of this process before a limit of its own."""
    import resource  # Absent on Windows, where `check_system` must still run.

    # An instance reserves 8 GiB of address space, and a scenario decides the number of instances.
    for kind, name, option in (
        (resource.RLIMIT_AS, "address space", "-v"),
        (resource.RLIMIT_DATA, "data segment", "-d"),
    ):
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            raise HostError(
                f"the {name} is limited to {limit >> 10} KiB, and clients reserve far more than they use; "
                f"set `ulimit {option} unlimited`, and limit memory with a cgroup"
            )
    limit = resource.getrlimit(resource.RLIMIT_STACK)[0]
    if limit != resource.RLIM_INFINITY and limit < MINIMUM_STACK_SIZE:
        raise HostError(
            f"the stack is limited to {limit >> 10} KiB, which a client could overflow; "
            f"set `ulimit -s {MINIMUM_STACK_SIZE >> 10}` or more"
        )
