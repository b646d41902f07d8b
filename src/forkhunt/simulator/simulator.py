"""The simulator's entry point."""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from contextvars import ContextVar
from copy import copy
from functools import partial
from types import MappingProxyType
from typing import Final, Self

from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario, Suspend
from forkhunt.runtimes.interface import Runtime, StepError, SuspensionWaitError
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.step_cache import CacheMismatchError, StepCache, get_step_cache, select_step_cache
from forkhunt.runtimes.work_clock import (
    TICKS_ADDRESS,
    TICKS_PER_WORK,
    charge_work,
    read_clocks,
    read_startup_work,
    read_work,
    refund_work_on_error,
)
from forkhunt.simulator import entries, state
from forkhunt.simulator.admission import admit_run, estimate_run_memory
from forkhunt.simulator.checkpoints import Checkpoint
from forkhunt.simulator.final_query import run_final_queries
from forkhunt.simulator.final_requests import finish_requests
from forkhunt.simulator.memory import KernelMemory
from forkhunt.simulator.publication import PublishedRun, publish_observation
from forkhunt.simulator.rejected_blocks import advance_until_rejection
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import NEVER, AdversaryCall, Run
from forkhunt.simulator.summary import has_honest_fork, judge_run, summarize_run
from forkhunt.simulator.suspension_waits import shorten_suspensions
from forkhunt.simulator.trace import TraceStep, read_step

# Rises whenever an existing scenario could run differently (docs/formats.md).
SIMULATOR_VERSION: Final = 3
MAX_BUILDS: Final = 62
_EVENT_WORK: Final = 0.05
# The kernel holds the GIL, so progress and Ctrl-C wait for the end of a slice. It is 0.2 s of work.
_SLICE_TICKS: Final = 200_000 * TICKS_PER_WORK
_suppresses_errors: Final = ContextVar("suppresses_errors", default=False)

# Returns the result with more observations. It may read the run's memory only during the call.
Observer = Callable[[Run, RunResult], RunResult]


class _Workspace:
    """Buffers and caches that the copies of a simulator share. No result depends on them."""

    def __init__(self) -> None:
        self.memory = KernelMemory()
        self.checkpoints: list[tuple[Checkpoint, list[AdversaryCall]]] = []
        self.executed_event_count = 0


class _RunLimit:
    """The work that a run may take from now. The start-up of its nodes postpones the end."""

    def __init__(self, work_limit: int | None) -> None:
        self._stop_ticks, self._startup_work = compute_stop_ticks(work_limit), read_startup_work()

    def get_stop_ticks(self) -> int:
        return min(NEVER, self._stop_ticks + (read_startup_work() - self._startup_work) * TICKS_PER_WORK)

    def get_slice_end(self) -> int:
        """Return the ticks at which the kernel returns to Python next, even if the run goes on."""
        return min(self.get_stop_ticks(), read_clocks()[0] + _SLICE_TICKS)


class Simulator:
    """Runs scenarios on one set of builds. A result is a pure function of the builds and the arguments."""

    def __init__(
        self, protocol: Protocol, runtimes: Mapping[str, Runtime], builds: Mapping[str, Build] | None = None
    ) -> None:
        """`builds` are those that `runtimes` loaded, if they came from files."""
        if len(runtimes) > MAX_BUILDS:
            raise InputError(f"there are {len(runtimes)} builds; the limit is {MAX_BUILDS}")
        self.protocol, self.builds = protocol, builds or {}
        self.digests = {name: build.digest for name, build in self.builds.items()}
        self.runtimes = dict(sorted(runtimes.items()))
        self.client_names = tuple(self.runtimes)
        self._workspace = _Workspace()
        # Copies keep this, so it is the one with the plug-in itself and the plain runtimes.
        self.origin: Simulator = self

    @property
    def executed_event_count(self) -> int:
        """The events that this simulator and its copies executed, without those that checkpoints saved."""
        return self._workspace.executed_event_count

    def copy_with_protocol(self, protocol: Protocol) -> Self:
        """Return a simulator for `protocol` on the same builds. The two must not run at the same time."""
        simulator = copy(self)
        simulator.protocol = protocol
        return simulator

    def copy_with_runtimes(self, runtimes: Mapping[str, Runtime]) -> Self:
        """Return a simulator in which `runtimes` replace those of their names, as `copy_with_protocol`."""
        simulator = copy(self)
        simulator.runtimes = {**self.runtimes, **runtimes}
        return simulator

    def create_run(self, scenario: Scenario) -> Run:
        """Return a run that has not started. It takes the memory of all earlier ones."""
        self._workspace.checkpoints.clear()
        return Run(self._workspace.memory, self.protocol, self.runtimes, scenario)

    def run(
        self,
        scenario: Scenario,
        *,
        shadows: Mapping[int, Sequence[str]] = MappingProxyType({}),
        shadow_skew_ms: int = 0,
        shadow_rate_exponent: int = 0,
        collects_features: bool = False,
        observers: Sequence[Observer] = (),
        on_step: Callable[[TraceStep], None] | None = None,
        traced_node: int | None = None,
        stop_event_count: int = NEVER,
        work_limit: int | None = None,
    ) -> RunResult:
        """Run `scenario` from the start.

        `shadows` names, by node, the builds that also get its inputs; any entry changes the trace digest.
        With `shadow_skew_ms`, their clocks start that far ahead, and run at `2 ** shadow_rate_exponent` times
        the rate, except for the wall clock in a step that can propose.
        `on_step` streams the steps of `traced_node`, or by default of all nodes.
        The run stops early after the step that reaches `stop_event_count`, or with which its clients and
        faults have taken `work_limit` (runtimes/work_clock.py), besides the start-up of native nodes.
        If a counted loop waits for a suspended thread, the result is that of its `shortened_scenario`.
        """
        memory = self._workspace.memory
        # Such a run can be repeated, and `on_step` must get only the steps of the last attempt.
        held_steps: list[TraceStep] = []
        holds_steps = on_step and any(isinstance(rule, Suspend) for rule in scenario.rules)
        record_step = held_steps.append if holds_steps else on_step

        def run_scenario(run: Run, limit: _RunLimit) -> RunResult:
            run.start(shadows)
            if collects_features:
                memory.seen_features[:] = 0
            memory["collects_features"], memory["shadow_skew_ms"] = collects_features, shadow_skew_ms
            memory["shadow_rate_exponent"] = shadow_rate_exponent
            memory["is_single_stepping"] = on_step is not None
            memory["stop_event_count"], memory["stop_height"] = min(stop_event_count, NEVER), NEVER
            advance = partial(self._advance, run, limit, record_step, traced_node)
            run.deferred_errors = []
            has_connections = self.protocol.has_connections
            reason = advance_until_rejection(run, advance) if has_connections else advance()
            if reason in (state.FINISHED, state.TIMED_OUT) and has_connections:
                stop_reason = finish_requests(run, advance)
                reason = run_final_queries(run, reason, advance) if stop_reason is None else stop_reason
            return _observe_run(run, reason, observers)

        size = estimate_run_memory(self.runtimes, scenario, shadows)
        shortened = scenario
        while True:
            try:
                # A trace needs the log of each step.
                with admit_run(size, shortened, None if on_step else get_step_cache()) as cache:
                    result = self._run_with_cache(run_scenario, shortened, work_limit, cache)
                break
            except SuspensionWaitError as error:
                shortened = shorten_suspensions(shortened, error)
                held_steps.clear()
            finally:
                if on_step:
                    for step in held_steps:
                        on_step(step)
        if shortened is scenario:
            return result
        return result._replace(shortened_scenario=shortened, depends_on_host=True)

    def _run_with_cache(
        self,
        run_scenario: Callable[[Run, _RunLimit], RunResult],
        scenario: Scenario,
        work_limit: int | None,
        cache: StepCache | None,
    ) -> RunResult:
        event_count, limit = self._workspace.executed_event_count, _RunLimit(work_limit)
        try:
            with (
                refund_work_on_error(CacheMismatchError),
                select_step_cache(cache),
                closing(self.create_run(scenario)) as run,
            ):
                return run_scenario(run, limit)
        except CacheMismatchError:
            if cache is None:
                raise
            cache.disable()
            self._workspace.executed_event_count = event_count
        return self._run_with_cache(run_scenario, scenario, work_limit, None)

    def resume(
        self,
        scenario: Scenario,
        checkpoint_heights: Collection[int],
        *,
        observers: Sequence[Observer] = (),
        work_limit: int | None = None,
    ) -> RunResult:
        """Return what `run` would, starting from the latest checkpoint that fits `scenario`.

        It saves a checkpoint when the first node finalizes each of `checkpoint_heights`.
        """
        if not all(
            runtime.snapshots and not runtime.snapshots.caches_steps for runtime in self.runtimes.values()
        ):
            return self.run(scenario, observers=observers, work_limit=work_limit)
        limit = _RunLimit(work_limit)
        memory, checkpoints = self._workspace.memory, self._workspace.checkpoints
        with closing(Run(memory, self.protocol, self.runtimes, scenario)) as run:
            while checkpoints:
                checkpoint, calls = checkpoints[-1]
                if checkpoint.is_usable_for(run) and run.replay_adversary(calls):
                    checkpoint.restore(run)
                    break
                checkpoints.pop()
            else:
                run.start({})
            memory["stop_event_count"], run.deferred_errors = NEVER, []
            while True:
                reached = memory["highest_height"]
                memory["stop_height"] = min((h for h in checkpoint_heights if h > reached), default=NEVER)
                reason = self._advance(run, limit)
                if reason != state.STOPPED or memory["highest_height"] < memory["stop_height"]:
                    return _observe_run(run, reason, observers)
                if not run.deferred_errors:
                    checkpoints.append((Checkpoint(run), run.adversary_calls.copy()))

    def _advance(
        self,
        run: Run,
        limit: _RunLimit,
        on_step: Callable[[TraceStep], None] | None = None,
        traced_node: int | None = None,
    ) -> int:
        memory = run.memory
        memory["ticks_address"], memory["stop_ticks"] = TICKS_ADDRESS, limit.get_slice_end()
        first_event = memory["event_count"]
        reason = state.INTERRUPTED
        while reason == state.INTERRUPTED:
            reason = entries.run_kernel(memory.states)
            if on_step and traced_node in (None, memory["last_node"]) and (step := read_step(run)):
                on_step(step)
            run.serve_requests()
            is_slice_over = reason == state.STOPPED and memory["stop_ticks"] <= read_clocks()[0]
            if is_slice_over and memory["stop_ticks"] < limit.get_stop_ticks():
                # If another limit has stopped the kernel too, it stops again at once.
                memory["stop_ticks"], reason = limit.get_slice_end(), state.INTERRUPTED
            if reason == state.TIMED_OUT and not memory["ignores_conflict"] and not has_honest_fork(run):
                # A conflict of weights only, or outside the fault model, must not shorten the timeout.
                memory["ignores_conflict"] = 1
                reason = state.INTERRUPTED
        self._workspace.executed_event_count += memory["event_count"] - first_event
        charge_work(_EVENT_WORK * (memory["event_count"] - first_event))
        return reason


def compute_stop_ticks(work_limit: int | None) -> int:
    """Return the `stop_ticks` of a run that may take `work_limit` from now."""
    return NEVER if work_limit is None else min(NEVER, (read_work() + work_limit) * TICKS_PER_WORK)


@contextmanager
def suppress_step_errors() -> Iterator[None]:
    """Within the block, a `StepError` stops only its node, also in a run without a divergence."""
    token = _suppresses_errors.set(True)
    try:
        yield
    finally:
        _suppresses_errors.reset(token)


@contextmanager
def suppress_scenario_errors() -> Iterator[None]:
    """End the block at an invalid scenario. A `StepError` propagates, because it must forbid `clean`."""
    try:
        yield
    except InputError as error:
        if isinstance(error, StepError):
            raise


def _observe_run(run: Run, reason: int, observers: Sequence[Observer]) -> RunResult:
    errors = [item.error for item in run.deferred_errors or ()]
    # An error must not hide a divergence, also if the other nodes reach that height later.
    if errors and not (_suppresses_errors.get() or judge_run(run).divergences):
        errors[0].scenario = run.scenario
        raise errors[0]
    result = summarize_run(run, reason)
    if not all(error.is_portable for error in errors):
        result = result._replace(depends_on_host=True)
    for observe in observers:
        result = observe(run, result)
    has_shadows = bool(run.memory["has_shadows"])
    publish_observation(PublishedRun(run.protocol, run.runtimes, run.scenario, result, has_shadows))
    return result


def create_simulator(protocol: Protocol, builds: Mapping[str, Build]) -> Simulator:
    """Load `builds`, by client name. A corrupt one raises InputError."""
    runtimes = {name: load_runtime(build, daemon=protocol.daemon) for name, build in builds.items()}
    return Simulator(protocol, runtimes, builds)
