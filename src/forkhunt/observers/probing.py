"""Runs in which every node is probed, for the search's feedback."""

from contextlib import suppress
from functools import lru_cache
from typing import Final

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.interface import Coverage, select_coverage
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# The solvers share one variant of each build.
OPERAND_PROBES: Final = Probes.OPERANDS | Probes.COMPARISONS


# One entry for each stage's probes, on the current build set and one other.
@lru_cache(maxsize=4)
def _load_runtimes(builds: tuple[tuple[str, Coverage], ...], probes: Probes) -> dict[str, ProbedRuntime]:
    runtimes = {}
    for name, build in builds:
        # Probes can take a function past a limit of wasmtime. That costs only the build's feedback.
        with suppress(InputError):
            runtimes[name] = build.create_probed_runtime(probes)
    return runtimes


class ProbedSimulator:
    """After each run, the tables of `runtimes` hold the sums over all nodes of each client."""

    def __init__(self, simulator: Simulator, probes: Probes) -> None:
        self.runtimes = _load_runtimes(tuple(select_coverage(simulator.runtimes).items()), probes)
        self._ordinary, self._probed = simulator, simulator.copy_with_runtimes(self.runtimes)

    def run(self, scenario: Scenario) -> RunResult:
        """Return what the ordinary simulator would, unless only the probes' extra fuel let a step finish."""
        for runtime in self.runtimes.values():
            runtime.clear_counters()
        result = Simulator.run(self._probed, scenario)
        # Whatever is reported must come from a run that a replay repeats.
        return result if has_no_reports(result) else self._ordinary.run(scenario)


def has_no_reports(result: RunResult) -> bool:
    """Test whether all nodes finished and agreed."""
    symptoms = result.divergences, result.contradictions, result.failures, result.over_budget_forks
    return result.ending == "finished" and not any(symptoms)
