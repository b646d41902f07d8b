"""A deep stage with feedback, which the search does not use because it showed no gain.

See journal/decisions/search.md.

A small deep scenario becomes a parent if it runs some block of a build about twice as often as any before.
Its mutants repeat its heights with their rules.

Usage: PYTHONPATH=benchmarks python experiments/high_water_marks.py [options of benchmarks/canaries.py]
"""

from typing import ClassVar

import canaries
import numpy as np
from msgspec import structs

from forkhunt.fuzzer import stages
from forkhunt.fuzzer.cluster_stages import DeepStage
from forkhunt.fuzzer.unit import Trial
from forkhunt.model.scenario import Scenario
from forkhunt.observers.probing import ProbedSimulator, has_no_reports
from forkhunt.runtimes.wasm.probes import Probes

MUTATION_PROBABILITY = 0.05
PROBE_PROBABILITY = 0.3
MAX_PARENT_SIZE = 4000


def repeat_heights(parent: Scenario) -> Scenario:
    copies = [
        structs.replace(rule, at=structs.replace(rule.at, height=rule.at.height + parent.heights))
        for rule in parent.rules
        if rule.at.height
    ]
    return structs.replace(parent, heights=2 * parent.heights, rules=(*parent.rules, *copies))


class HighWaterStage(DeepStage):
    """Its state is per process, so it suits only a benchmark with one trial in each."""

    # By client and block: the highest level, and the scenario that reached it.
    marks: ClassVar[dict[tuple[str, int], tuple[int, Scenario]]] = {}

    def draw_scenario(self) -> Scenario:
        if not (self._is_small and self.marks and self._random.random() < MUTATION_PROBABILITY):
            return super().draw_scenario()
        # Most marks belong to the one longest run, so each holder counts once.
        parent = self._random.choice(list({id(holder): holder for _, holder in self.marks.values()}.values()))
        if parent.heights + len(parent.rules) > MAX_PARENT_SIZE:
            return super().draw_scenario()
        self._parent_seeds.add(parent.seed)
        return repeat_heights(parent)

    def _run_scenario(self, scenario: Scenario, *, has_shadows: bool) -> Trial:
        is_probed = scenario.seed in self._parent_seeds or self._random.random() < PROBE_PROBABILITY
        if has_shadows or scenario.byzantine or not (self._is_small and is_probed):
            return super()._run_scenario(scenario, has_shadows=has_shadows)
        simulator = ProbedSimulator(self._unit.simulator, Probes.BLOCKS)
        result = simulator.run(scenario)
        for client, runtime in simulator.runtimes.items() if has_no_reports(result) else ():
            levels = np.ceil(np.log2(runtime.tables.block_counts / scenario.clients.count(client) + 1))
            for block, level in enumerate(levels.astype(int).tolist()):
                if level > self.marks.get((client, block), (0,))[0]:
                    self.marks[client, block] = level, scenario
        return Trial(scenario, result)


stages.DeepStage = HighWaterStage

if __name__ == "__main__":
    canaries.main()
