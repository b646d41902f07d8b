"""Steps an instance from Python, without the event kernel."""

import ctypes
from typing import Final

from forkhunt.runtimes.interface import Instance

_INTEGER: Final = ctypes.c_int64
_STEP_TYPE: Final = ctypes.PYFUNCTYPE(
    _INTEGER, _INTEGER, _INTEGER, _INTEGER, _INTEGER, ctypes.POINTER(_INTEGER)
)


def run_step(instance: Instance, inbox: bytes, monotonic_ns: int, wall_ns: int) -> bytes | None:
    """Return the outbox for `inbox`, which must fit the instance's, or None if the step has failed."""
    ctypes.memmove(instance.inbox_address, inbox, len(inbox))
    outbox = _INTEGER()
    size = _STEP_TYPE(instance.step_address)(instance.context, len(inbox), monotonic_ns, wall_ns, outbox)
    return None if size < 0 else ctypes.string_at(outbox.value, size)
