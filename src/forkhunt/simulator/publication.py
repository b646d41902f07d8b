"""Hands every run in this process to the listener of the current task, whichever simulator made it.

The listener is ambient, and no argument, so that no stage or check can run a build without it.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Final, NamedTuple

from forkhunt.files.compilation_listener import run_listener
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.interface import Runtime
from forkhunt.simulator.result import RunResult


class PublishedRun(NamedTuple):
    """A run that has ended, and what it ran on."""

    protocol: Protocol
    runtimes: Mapping[str, Runtime]
    scenario: Scenario
    result: RunResult
    has_shadows: bool = False


class PublishedSession(NamedTuple):
    """A scripted run so far. It has a scenario only after an export, which is too slow to do for each."""

    protocol: Protocol
    runtimes: Mapping[str, Runtime]
    export_scenario: Callable[[], Scenario]
    result: RunResult


Observation = PublishedRun | PublishedSession
# It is called while the simulator is busy, so it must not start a run.
Listener = Callable[[Observation], None]

_listener: Final[ContextVar[Listener | None]] = ContextVar("listener", default=None)


@contextmanager
def listen_to_runs(listener: Listener) -> Iterator[None]:
    """Within the block, `listener` gets every observation. A nested block would hide some, so it raises."""
    if _listener.get() is not None:
        raise RuntimeError("the current task already has a listener")
    token = _listener.set(listener)
    try:
        yield
    finally:
        _listener.reset(token)


def publish_observation(observation: Observation) -> None:
    """Pass `observation` to the listener. Outside a task, as in `forkhunt simulate`, there is none."""
    run_listener.get()()
    if listener := _listener.get():
        listener(observation)
