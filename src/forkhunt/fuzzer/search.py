"""Chooses the next scenario, and keeps those that reached new coverage."""

from collections import defaultdict
from collections.abc import Sequence
from functools import lru_cache
from random import Random
from typing import Final

from forkhunt.fuzzer.baselines import BASELINES
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import CorpusEntry, SearchOptions
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.state import FEATURE_CAPACITY

_MUTATION_SHARE: Final = 0.4

# Consecutive work units share nearly all of their corpus.
_decode_entry = lru_cache(maxsize=1 << 14)(decode_scenario)


class Search:
    """One work unit's search. It is a pure function of its arguments."""

    def __init__(
        self, simulator: Simulator, seed: int, options: SearchOptions, corpus: Sequence[CorpusEntry]
    ) -> None:
        self._simulator, self._strategy = simulator, options.strategy
        self.random = Random(seed)
        self._generator = Generator(self.random, simulator.protocol, simulator.client_names, options)
        self._mutator = Mutator(self._generator)
        self._is_guided = options.strategy == "guided"
        self._parents: defaultdict[int, list[Scenario]] = defaultdict(list)
        self.new_entries: list[CorpusEntry] = []
        seen: list[int] = []
        for entry in corpus if self._is_guided else ():
            scenario = _decode_entry(entry.scenario, simulator.protocol)
            # A corpus outlives its campaign, whose clients may have had other names.
            if set(scenario.clients) == set(simulator.client_names):
                self._parents[len(scenario.clients)].append(scenario)
                seen += entry.features
        simulator.reset_features(feature for feature in seen if feature < FEATURE_CAPACITY)

    def choose_scenario(self) -> Scenario:
        """Return the next scenario. The size is drawn first, so the corpus cannot skew the mix."""
        node_count = self._generator.choose_node_count()
        if self._strategy in BASELINES:
            return BASELINES[self._strategy](self._generator, node_count)
        parents = self._parents[node_count]
        if parents and self.random.random() < _MUTATION_SHARE:
            return self._mutator.mutate(self.random.choice(parents))
        return self._generator.generate_scenario(node_count)

    def run_scenario(self, scenario: Scenario) -> RunResult:
        """Run `scenario`, and add it to the corpus if it reached new coverage."""
        result = self._simulator.run(scenario, collects_features=self._is_guided)
        if result.new_features:
            self._parents[len(scenario.clients)].append(scenario)
            self.new_entries.append(CorpusEntry(encode_scenario(scenario), result.new_features))
        return result
