"""Tells a process's owner when the process makes progress, compiles, or waits for another's compilation."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from contextvars import ContextVar
from typing import Final

# Returns the context that surrounds each compilation. Compilations can nest.
compilation_listener: Final[ContextVar[Callable[[], AbstractContextManager[object]]]] = ContextVar(
    "compilation_listener", default=nullcontext
)


# Is called before each run of described daemons, whose tasks can take hours.
progress_listener: Final[ContextVar[Callable[[], None]]] = ContextVar(
    "progress_listener", default=lambda: None
)


# Is called after each run, on any runtime, and after each trial that a pool of processes returns.
run_listener: Final[ContextVar[Callable[[], None]]] = ContextVar("run_listener", default=lambda: None)


def mark_compilation() -> AbstractContextManager[object]:
    """Return the context for a block that compiles code."""
    return compilation_listener.get()()
