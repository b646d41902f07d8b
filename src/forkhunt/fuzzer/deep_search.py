"""The search through deep states.

A scenario joins the corpus if it runs some block of a build about twice as often as any scenario before. That
marks loops over long lists, full tables, and rare events that pile up. Its mutants go on from its end.
"""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.deep_generator import (
    generate_continuations,
    generate_deep_scenario,
    mutate_deep_scenario,
)
from forkhunt.fuzzer.high_water import HighWaterMarks
from forkhunt.fuzzer.search import Search
from forkhunt.model.scenario import Scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.probing import ProbedSimulator, is_uneventful
from forkhunt.runtimes.wasm.probes import Probes
from forkhunt.simulator.result import RunResult


def _can_be_parent(scenario: Scenario) -> bool:
    # A mutant could take Byzantine nodes past the fault budget, and a large cluster wins by size alone.
    return not scenario.byzantine and len(scenario.clients) <= tuning.MAX_DEEP_PARENT_NODE_COUNT


class DeepSearch(Search):
    """Draws long scenarios."""

    # In heights and rules, so that a few huge mutants do not take the time of many new scenarios.
    _mutant_size = _total_size = 0
    # The scenarios that go on from the checkpoint of one parent, and its height.
    continuations: Sequence[Scenario] = ()
    _checkpoint_height = 0

    @cached_property
    def _probed(self) -> ProbedSimulator:
        return ProbedSimulator(self._simulator, Probes.BLOCKS)

    @cached_property
    def _marks(self) -> dict[str, HighWaterMarks]:
        return {
            name: HighWaterMarks(self.corpus, self._pool, runtime.build, len(runtime.tables.block_counts))
            for name, runtime in self._probed.runtimes.items()
        }

    def choose_continuations(self) -> None:
        """Sometimes set `continuations`, which the next calls of `choose_scenario` return."""
        if (
            not self._is_guided
            or self._target
            or self.continuations
            or self.random.random() >= tuning.CONTINUATION_PROBABILITY
        ):
            return
        # A restart reads the whole history again, so a checkpoint saves little of a very long one.
        if (parent := self._choose_parent()) and parent.heights <= tuning.MAX_CHECKPOINT_HEIGHT:
            self.continuations = generate_continuations(self._generator, parent)
            self._checkpoint_height = parent.heights
            self._count_size(parent, is_mutant=True)

    def _choose_parent(self) -> Scenario | None:
        # A unit starts with new scenarios, since it may end before it could make up for a huge mutant.
        if not self._is_guided or self._mutant_size >= tuning.DEEP_MUTANT_SHARE * self._total_size:
            return None
        node_counts = self._generator.options.node_counts
        if min(node_counts) > tuning.MAX_DEEP_PARENT_NODE_COUNT:
            return None
        parent = self.corpus.choose_record_holder(self.random, self._pool)
        if parent is None or len(parent.clients) not in node_counts:
            return None
        self._parent_seeds.add(parent.seed)
        return parent

    def _count_size(self, scenario: Scenario, *, is_mutant: bool) -> None:
        size = scenario.heights + len(scenario.rules)
        self._total_size += size
        self._mutant_size += size * is_mutant

    def run_scenario(self, scenario: Scenario) -> RunResult:
        if self._checkpoint_height:
            return self._simulator.resume(scenario, [self._checkpoint_height])
        return super().run_scenario(scenario)

    def _draw_scenario(self, node_count: int) -> Scenario:
        if self.continuations:
            scenario, *self.continuations = self.continuations
            return scenario
        self._checkpoint_height = 0
        if node_count > tuning.MAX_DEEP_PARENT_NODE_COUNT:
            node_count = min(self._generator.choose_node_count() for _ in range(tuning.DEEP_SIZE_DRAW_COUNT))
        max_heights = tuning.MAX_DEEP_LINK_HEIGHTS // node_count**2
        if parent := self._choose_parent():
            scenario = mutate_deep_scenario(self._generator, parent, max_heights)
        else:
            scenario = generate_deep_scenario(self._generator, node_count, max_heights)
        self._count_size(scenario, is_mutant=parent is not None)
        return scenario

    def _choose_shadows(self, scenario: Scenario) -> bool:
        return self.random.random() < tuning.DEEP_SHADOW_PROBABILITY

    def _run_with_feedback(self, scenario: Scenario, *, has_shadows: bool) -> RunResult:
        if has_shadows:
            return run_with_shadows(self._simulator, scenario)
        # Mutants are the likeliest to raise a mark.
        is_probed = not self.is_unique(scenario) or self.random.random() < tuning.DEEP_PROBE_PROBABILITY
        if not (_can_be_parent(scenario) and is_probed and self.corpus.is_started):
            return self._simulator.run(scenario)
        result = self._probed.run(scenario)
        if is_uneventful(result):
            features = []
            for name, runtime in self._probed.runtimes.items():
                counts = runtime.tables.block_counts / scenario.clients.count(name)
                levels = np.ceil(np.log2(counts + 1)).astype(np.int64)
                features += self._marks[name].raise_levels(levels)
            self.corpus.add_scenario(scenario, features)
        return result
