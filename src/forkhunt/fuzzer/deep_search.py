"""The search through deep states.

A scenario joins the corpus if it runs some block of a build far more often than any scenario before. That
marks loops over long lists, full tables, and rare events that pile up. Its mutants go on from its end.
"""

from functools import cached_property

import numpy as np

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.deep_generator import generate_deep_scenario, mutate_deep_scenario
from forkhunt.fuzzer.high_water import HighWaterMarks
from forkhunt.fuzzer.search import Search
from forkhunt.model.scenario import Scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.probing import ProbedSimulator, is_uneventful
from forkhunt.runtimes.wasm.probes import Probes
from forkhunt.simulator.result import RunResult


class DeepSearch(Search):
    """Draws long scenarios."""

    # In heights and rules, so that a few huge mutants do not take the time of many new scenarios.
    _mutant_size = _total_size = 0

    @cached_property
    def _probed(self) -> ProbedSimulator:
        return ProbedSimulator(self._simulator, Probes.BLOCKS)

    @cached_property
    def _marks(self) -> dict[str, HighWaterMarks]:
        return {
            name: HighWaterMarks(self.corpus, self._pool, runtime.build, len(runtime.tables.block_counts))
            for name, runtime in self._probed.runtimes.items()
        }

    def _draw_scenario(self, node_count: int) -> Scenario:
        max_heights, parent = tuning.MAX_DEEP_LINK_HEIGHTS // node_count**2, None
        # Most units end before they could make up for a huge first mutant.
        if self._is_guided and self._mutant_size < tuning.DEEP_MUTANT_SHARE * self._total_size:
            parent = self.corpus.choose_parent(self.random, self._pool, node_count)
        if parent:
            scenario = mutate_deep_scenario(self._generator, parent, max_heights)
            self._mutant_size += scenario.heights + len(scenario.rules)
        else:
            scenario = generate_deep_scenario(self._generator, node_count, max_heights)
        self._total_size += scenario.heights + len(scenario.rules)
        return scenario

    def _choose_shadows(self, scenario: Scenario) -> bool:
        return self.random.random() < tuning.DEEP_SHADOW_PROBABILITY

    def _run_with_feedback(self, scenario: Scenario, *, has_shadows: bool) -> RunResult:
        if has_shadows:
            return run_with_shadows(self._simulator, scenario)
        # A mutant could take Byzantine nodes past the fault budget, and a large cluster wins by size alone.
        is_parent = not scenario.byzantine and len(scenario.clients) <= tuning.MAX_DEEP_PARENT_NODE_COUNT
        if not (
            is_parent and self.corpus.is_started and self.random.random() < tuning.DEEP_PROBE_PROBABILITY
        ):
            return self._simulator.run(scenario)
        result = self._probed.run(scenario)
        if is_uneventful(result):
            features = []
            for name, runtime in self._probed.runtimes.items():
                counts = runtime.tables.block_counts / scenario.clients.count(name)
                levels = np.ceil(np.log2(counts + 1) / tuning.HIGH_WATER_BIT_COUNT).astype(np.int64)
                features += self._marks[name].raise_levels(levels)
            self.corpus.add_scenario(scenario, features)
        return result
