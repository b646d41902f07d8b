"""Tells a step that is too slow from one that only has much to do, and looks at what follows either.

A correct client's work grows with its state and its inbox, so a scenario can exhaust any fixed fuel limit.
"""

from collections.abc import Callable, Container
from functools import lru_cache
from typing import Any, cast

from forkhunt.model.build import Build
from forkhunt.model.campaign import MAX_BUILDS
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.runtimes.interface import Instance, Runtime
from forkhunt.runtimes.wasm.failure import OUT_OF_FUEL_LINE
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.run import derive_seed
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage import tuning


@lru_cache(maxsize=MAX_BUILDS)
@exclude_work()
def _load_retry_runtime(build: Build) -> WasmRuntime:
    return WasmRuntime(build, fuel_factor=tuning.RETRY_FUEL_FACTOR)


class _RetryRuntime:
    """`runtime`, except that the instances with `seeds` get more fuel."""

    def __init__(self, runtime: WasmRuntime, seeds: Container[int]) -> None:
        self._runtime, self._seeds = runtime, seeds

    def __getattr__(self, name: str) -> Any:
        return getattr(self._runtime, name)

    def start(self, seed: int) -> Instance:
        runtime = _load_retry_runtime(self._runtime.build) if seed in self._seeds else self._runtime
        return runtime.start(seed)


def is_out_of_fuel(simulator: Simulator, failure: ClientFailure) -> bool:
    """Test whether `failure` is a step that exceeded the fuel of its build."""
    runtime = simulator.runtimes[failure.client]
    return isinstance(runtime, WasmRuntime) and failure.message.startswith(
        OUT_OF_FUEL_LINE.format(fuel=runtime.execution.fuel)
    )


def retry_with_fuel(
    simulator: Simulator,
    scenario: Scenario,
    failure: ClientFailure,
    on_step: Callable[[TraceStep], None] | None = None,
) -> RunResult:
    """Run `scenario` with much more fuel on the node of `failure`, which `is_out_of_fuel`."""
    # Only one node gets the fuel, which bounds the cost of an endless loop.
    crash_count = sum(isinstance(rule, Crash) for rule in scenario.rules)
    seeds = {derive_seed(scenario.seed, failure.node, count) for count in range(crash_count + 1)}
    runtime = _RetryRuntime(cast("WasmRuntime", simulator.runtimes[failure.client]), seeds)
    return simulator.copy_with_runtimes({failure.client: cast("Runtime", runtime)}).run(
        scenario, on_step=on_step
    )


def _is_deep(scenario: Scenario, result: RunResult) -> bool:
    node_count = len(scenario.clients)
    return (
        result.output_size >= tuning.DEEP_NODE_OUTPUT_SIZE * node_count
        or result.event_count >= tuning.DEEP_NODE_EVENT_COUNT * node_count
    )


def is_failure_blocking(
    simulator: Simulator, scenario: Scenario, result: RunResult, failure: ClientFailure
) -> bool:
    """Return False only for a step with much work that, with more fuel, ends and shows nothing wrong."""
    if not is_out_of_fuel(simulator, failure):
        return True
    input_counts = [0]

    def count_inputs(step: TraceStep) -> None:
        if (step.node, step.time_ms) == (failure.node, failure.time_ms):
            input_counts.append(len(step.inputs))

    is_deep = _is_deep(scenario, result)
    retry = retry_with_fuel(simulator, scenario, failure, None if is_deep else count_inputs)
    # With this many inputs, the retry had no more than the ordinary limit for each.
    has_much_work = is_deep or max(input_counts) >= tuning.RETRY_FUEL_FACTOR
    has_failed = any(other.node == failure.node for other in retry.failures)
    is_unsafe = bool(retry.contradictions or retry.violations) and not result.divergences
    return has_failed or is_unsafe or not has_much_work
