"""Measures the CPU time of the parts of a task. It is only reported, and decides nothing."""

import resource
import time
from collections.abc import Iterator
from contextlib import contextmanager


def read_cpu_seconds() -> float:
    """Return the CPU time of this process, and of the native nodes that it has stopped."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


class CpuMeter:
    """`seconds` is by kind. The time of a nested block counts only toward the innermost kind."""

    def __init__(self) -> None:
        self.seconds: dict[str, float] = {}
        self._measured_seconds = 0.0

    @contextmanager
    def measure(self, kind: str) -> Iterator[None]:
        """Count the block toward `kind`."""
        started_at = read_cpu_seconds() - self._measured_seconds
        yield
        seconds = read_cpu_seconds() - self._measured_seconds - started_at
        self.seconds[kind] = self.seconds.get(kind, 0.0) + seconds
        self._measured_seconds += seconds
