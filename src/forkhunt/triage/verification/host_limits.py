"""Runs a scenario of an earlier release or a variant, so that a slow host alone does not end it."""

from functools import partial

from forkhunt.fuzzer.clock_skews import limit_skews, verify_catch_up
from forkhunt.model.limits import MAX_TESTED_SKEW_MS
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.interface import CatchUpError
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator


def run_with_host_margin(simulator: Simulator, scenario: Scenario) -> tuple[Scenario, RunResult]:
    """Return the scenario that ran, and its result. As in the search, it has skews that its daemon can take.

    A step that exceeds its CPU time runs again with a margin, so an error is not due to a loaded host.
    """
    try:
        return scenario, CPU_LIMIT.run_with_margin(partial(simulator.run, scenario), lambda _: True)
    except CatchUpError:
        result = simulator.run(reduced := limit_skews(scenario, MAX_TESTED_SKEW_MS))
        if not (result.failures or result.divergences):
            verify_catch_up(simulator, scenario)
        return reduced, result
