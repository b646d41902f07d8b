"""What the event kernel needs from a runtime."""

import typing
from collections.abc import Callable, Hashable, Mapping
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, Final

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario, Suspend
from forkhunt.model.settings import ExecutionOptions

if TYPE_CHECKING:
    from forkhunt.runtimes.debug_info.block_lines import BlockLines
    from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes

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


class SuspensionWaitError(HostLimitError):
    """A thread ran without a call until a suspended one resumed. The host has chosen that instant."""

    # For how long each suspension had lasted when the loop started, by its rule without trigger and nodes.
    elapsed_ms: Mapping[Suspend, int] = MappingProxyType({})


class SnapshotError(Exception):
    """An instance cannot be saved in its current state, or the host has destroyed a snapshot."""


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

    def stop(self) -> None:
        """Release the instance. It is not used again."""


class Snapshots(typing.Protocol):
    """Copies the instances of one runtime. Both methods can raise SnapshotError."""

    # Whether runs share their equal steps without checkpoints.
    caches_steps: bool

    def save(self, instance: Any) -> object:
        """Return the state of `instance`, between two of its steps."""

    def restore(self, snapshot: object) -> Instance:
        """Return a new instance that continues exactly as the saved one would."""


class Coverage(Hashable, typing.Protocol):
    """Counters in the code of a build, for the search's feedback. Those of equal builds are equal."""

    def create_probed_runtime(self, probes: "Probes", fuel_limit: int | None = None) -> "ProbedRuntime":
        """Return a runtime with the same outputs, whose instances count. It can raise InputError."""

    def load_block_lines(self) -> "BlockLines":
        """Return the source lines of each counted block."""

    def list_constants(self) -> list[int]:
        """Return the distinct values that the code compares with."""


class Interventions(typing.Protocol):
    """Variants of a build that behave differently, for the experiments of triage."""

    def create_switched_runtime(self, fuel_limit: int) -> "ProbedRuntime":
        """Return a runtime whose switches invert comparisons, and skip stores and calls."""

    def load_with_more_fuel(self, fuel_factor: int) -> "Runtime":
        """Return a runtime whose steps get `fuel_factor` times the fuel."""

    def is_out_of_fuel(self, failure_message: str) -> bool:
        """Test whether a failure is a step that exceeded the fuel of this runtime."""


class Runtime(typing.Protocol):
    """One loaded build. It and its instances advance the work clock (work_clock.py).

    `snapshots`, `coverage` and `interventions` are None if the runtime lacks that capability.
    """

    execution: ExecutionOptions
    # Whether a TIMER record names one timeout of the protocol, so that a shadow's expires with its node's.
    has_protocol_timers: bool

    @property
    def snapshots(self) -> Snapshots | None: ...

    @property
    def coverage(self) -> Coverage | None: ...

    @property
    def interventions(self) -> Interventions | None: ...

    def start(self, seed: int) -> Instance:
        """Return a new instance whose randomness is a function of the 63-bit `seed`.

        A client that fails while it initializes fails its first step instead of raising here.
        """


def select_coverage(runtimes: Mapping[str, Runtime]) -> dict[str, Coverage]:
    """Return the `coverage` of each of `runtimes` that has one, by client name."""
    return {name: runtime.coverage for name, runtime in runtimes.items() if runtime.coverage is not None}


class RuntimeWrapper:
    """Implements `Runtime` with the settings of `runtime`, and the instances of `start_instance`."""

    snapshots = coverage = interventions = None

    def __init__(self, runtime: Runtime, start_instance: Callable[[int], Instance]) -> None:
        self.execution, self.has_protocol_timers = runtime.execution, runtime.has_protocol_timers
        # By this, the sink of a recheck tells the runs of the old builds from those of the current ones.
        self.build = getattr(runtime, "build", None)
        self._start_instance = start_instance

    def start(self, seed: int) -> Instance:
        return self._start_instance(seed)
