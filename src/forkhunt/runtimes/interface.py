"""What the event kernel needs from a runtime."""

import typing
from collections.abc import Callable
from typing import Final

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.model.settings import ExecutionOptions

STEP_FAILED: Final = -1


class StepError(InputError):
    """A step cannot continue, and no client is to blame. If `is_portable`, every host stops at that point."""

    is_portable = True
    # The scenario of the run that this error has ended.
    scenario: Scenario | None = None


class HostLimitError(StepError):
    """A step has met a limit that another host may not have."""

    is_portable = False


class ClockSkewError(HostLimitError):
    """A step has exceeded its limit while the node's wall clock was far ahead."""


class CatchUpError(ClockSkewError):
    """The daemon's description expects that, with `limits.catches_up`."""


class Instance(typing.Protocol):
    """One running client.

    The kernel writes inbox records at `inbox_address`, then calls the C function at `step_address`:

        int64 step(int64 context, int64 inbox_length, int64 monotonic_ns, int64 wall_ns, int64 *outbox)

    It returns the outbox length and stores the outbox's host address in `*outbox`, or it returns
    `STEP_FAILED` minus the length of the whole records that preceded the failure. The runtime guarantees
    that the range is readable and within the ABI's limit; the kernel validates the records in it.
    """

    context: int
    inbox_address: int
    step_address: int

    def get_failure(self) -> str:
        """Describe the failed step: a line that is equal for equal causes, then any backtrace."""

    def read_log(self) -> bytes:
        """Return and clear the (bounded) text that the client logged."""

    def save(self) -> object:
        """Return a snapshot, taken between steps, for `Runtime.restore`."""

    def stop(self) -> None:
        """Release the instance. It is not used again."""


class Runtime(typing.Protocol):
    """One loaded build. It and its instances advance the work clock (work_clock.py)."""

    execution: ExecutionOptions
    supports_snapshots: bool
    # Whether a TIMER record names one timeout of the protocol, so that a shadow's expires with its node's.
    has_protocol_timers: bool

    def start(self, seed: int) -> Instance:
        """Return a new instance whose randomness is a function of the 63-bit `seed`.

        A client that fails while it initializes fails its first step instead of raising here.
        """

    def restore(self, snapshot: object) -> Instance:
        """Return a new instance that continues exactly as the saved one would."""


class RuntimeWrapper:
    """Implements `Runtime` with the settings of `runtime`, and the instances of `start_instance`."""

    supports_snapshots = False

    def __init__(self, runtime: Runtime, start_instance: Callable[[int], Instance]) -> None:
        self.execution, self.has_protocol_timers = runtime.execution, runtime.has_protocol_timers
        # By this, the sink of a recheck tells the runs of the old builds from those of the current ones.
        self.build = getattr(runtime, "build", None)
        self._start_instance = start_instance

    def start(self, seed: int) -> Instance:
        return self._start_instance(seed)

    def restore(self, snapshot: object) -> Instance:
        raise NotImplementedError("a RuntimeWrapper has no snapshots")
