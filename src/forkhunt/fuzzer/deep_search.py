"""The search through deep states."""

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.deep_generator import generate_deep_scenario
from forkhunt.fuzzer.search import Search
from forkhunt.model.scenario import Scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.result import RunResult


class DeepSearch(Search):
    """Draws long scenarios."""

    def _draw_scenario(self, node_count: int) -> Scenario:
        return generate_deep_scenario(
            self._generator, node_count, tuning.MAX_DEEP_LINK_HEIGHTS // node_count**2
        )

    def _choose_shadows(self, scenario: Scenario) -> bool:
        return self.random.random() < tuning.DEEP_SHADOW_PROBABILITY

    def _run_with_feedback(self, scenario: Scenario, *, has_shadows: bool) -> RunResult:
        return run_with_shadows(self._simulator, scenario) if has_shadows else self._simulator.run(scenario)
