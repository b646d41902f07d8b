"""The resources that a daemon's description allows each of its processes (docs/native.md)."""

from typing import Annotated, Final

from msgspec import Meta

from forkhunt.model.scenario import Record

DEFAULT_MEMORY_MIB: Final = 2048
DEFAULT_CACHE_MIB: Final = 1024
DEFAULT_STEP_SECONDS: Final = 5
# A process starts up in this much of its own clock. Computation takes no simulated time.
STARTUP_MS: Final = 1000
# If a wall clock is further ahead, the work of catching up with it can exceed any limit of a step.
MAX_TESTED_SKEW_MS: Final = 60_000

StepSeconds = Annotated[int, Meta(ge=DEFAULT_STEP_SECONDS, le=3600)]


class Limits(Record):
    """`step_seconds` limits the CPU time of a step, and in proportion its calls.

    `startup_seconds` does so during start-up, if it is higher. Only with `memory_mib` is it the daemon's
    failure to need more memory, and only with `step_seconds` to need slightly more CPU time: the defaults are
    the simulator's limits. A daemon that `catches_up` does work in proportion to a jump of its wall clock.
    `cache_mib` limits the step cache of each executor.
    `resident_mib` is the memory that a run reserves for all processes of one node.
    `work_factor` multiplies the work of its steps, which counts their calls and not their computation.
    """

    memory_mib: Annotated[int, Meta(ge=16, le=1 << 20)] | None = None
    step_seconds: StepSeconds | None = None
    startup_seconds: StepSeconds = DEFAULT_STEP_SECONDS
    catches_up: bool = False
    cache_mib: Annotated[int, Meta(ge=0, le=1 << 20)] = DEFAULT_CACHE_MIB
    resident_mib: Annotated[int, Meta(ge=1, le=1 << 20)] = 64
    work_factor: Annotated[int, Meta(ge=1, le=100)] = 1

    def get_memory_size(self) -> int:
        """Return the limit in bytes."""
        return (self.memory_mib or DEFAULT_MEMORY_MIB) << 20

    def get_step_seconds(self, *, is_starting: bool) -> int:
        """Return the limit of one step."""
        step_seconds = self.step_seconds or DEFAULT_STEP_SECONDS
        return max(self.startup_seconds, step_seconds) if is_starting else step_seconds
