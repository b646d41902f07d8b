"""Tells a step that never ends from one that only has much to do.

A correct client's work grows with its state, so a deep scenario can exhaust any fixed fuel limit.
"""

from functools import lru_cache
from typing import Final

from forkhunt.model.build import Build
from forkhunt.model.campaign import MAX_BUILDS
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.wasm.failure import OUT_OF_FUEL_LINE
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.simulator.result import ClientFailure
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.substitution import replace_client

# No client name has a space.
_RETRY_CLIENT: Final = "with more fuel"


@lru_cache(maxsize=MAX_BUILDS)
def _load_retry_runtime(build: Build) -> WasmRuntime:
    return WasmRuntime(build, fuel_factor=tuning.RETRY_FUEL_FACTOR)


def is_failure_confirmed(simulator: Simulator, scenario: Scenario, failure: ClientFailure) -> bool:
    """Test whether `failure` is not a lack of fuel, or its node also fails with much more fuel."""
    runtime = simulator.runtimes[failure.client]
    if not isinstance(runtime, WasmRuntime):
        return True
    if not failure.message.startswith(OUT_OF_FUEL_LINE.format(fuel=runtime.execution.fuel)):
        return True
    # Only one node gets the fuel, which bounds the cost of an endless loop.
    node = (*range(len(scenario.clients)), *scenario.twins)[failure.node]
    retry_simulator = simulator.copy_with_runtimes({_RETRY_CLIENT: _load_retry_runtime(runtime.build)})
    result = retry_simulator.run(replace_client(scenario, (node,), _RETRY_CLIENT))
    return any(other.node == failure.node for other in result.failures)
