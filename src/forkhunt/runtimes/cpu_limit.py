"""Keeps the native runtime's limit of CPU time, which depends on the host, from deciding a finding."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Final, TypeVar

from forkhunt.runtimes.interface import HostLimitError

# A finding replays on hosts whose speeds differ by up to this factor.
MARGIN_FACTOR: Final = 10

Result = TypeVar("Result")


class CpuLimit:
    """The runtime multiplies its limit by `factor`, and counts its timeouts in `timeout_count`."""

    factor = 1
    timeout_count = 0
    # Multiplies the limits of calls too, for the processes that start meanwhile.
    step_factor = 1

    @contextmanager
    def raise_step_limits(self) -> Iterator[None]:
        """Within the block, a step has `MARGIN_FACTOR` times its limits. No such run can be replayed."""
        self.step_factor = MARGIN_FACTOR
        try:
            yield
        finally:
            self.step_factor = 1

    def run_with_margin(self, run: Callable[[], Result], accepts_timeout: Callable[[Result], bool]) -> Result:
        """Return the result of `run`. After a timeout that is not accepted, use a higher limit."""
        timeout_count = self.timeout_count
        try:
            result = run()
            if self.timeout_count == timeout_count or accepts_timeout(result):
                return result
        except HostLimitError:
            if self.timeout_count == timeout_count:
                raise
        self.factor = MARGIN_FACTOR
        try:
            return run()
        finally:
            self.factor = 1


CPU_LIMIT: Final = CpuLimit()
