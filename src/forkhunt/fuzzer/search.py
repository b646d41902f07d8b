"""Chooses the next scenario, and keeps those that reached new coverage."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache, partial
from random import Random
from typing import Final

from forkhunt.fuzzer.baselines import BASELINES
from forkhunt.fuzzer.escalation import BurstTarget, create_target, generate_burst
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.behavior import Deviation
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_clients, decode_scenario, encode_scenario
from forkhunt.model.work import CorpusEntry, SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# Low, because the features saturate early, and mutants then find no more bugs than new scenarios.
_MUTATION_PROBABILITY: Final = 0.1
# Shadows double the cost of a run, so only short runs of the smallest clusters get them.
_SHADOW_PROBABILITY: Final = 0.7
# Each kind of deviation gets this many bursts in a campaign, and then a few: a corpus outlives its builds.
_MAX_BURSTS: Final = 8
_LATE_BURST_PROBABILITY: Final = 0.03
# A burst ends after this many divergences with other causes.
_MAX_MASKED_COUNT: Final = 6
# Bursts pause while they have more than this share of a unit's events.
_MAX_BURST_EVENT_SHARE: Final = 0.5

# Consecutive work units share nearly all of their corpus.
_decode_clients = lru_cache(maxsize=1 << 14)(decode_clients)


class Search:
    """One work unit's search. It is a pure function of its arguments."""

    def __init__(
        self,
        simulator: Simulator,
        seed: int,
        options: SearchOptions,
        corpus: Sequence[CorpusEntry],
        known_causes: Sequence[Cause] = (),
    ) -> None:
        self._simulator, self._strategy = simulator, options.strategy
        self.random = Random(seed)
        self._generator = Generator(self.random, simulator.protocol, simulator.client_names, options)
        self._mutator = Mutator(self._generator)
        self._is_guided = options.strategy == "guided"
        self._parents: defaultdict[int, list[bytes]] = defaultdict(list)
        self.new_entries: list[CorpusEntry] = []
        self._seen_features: set[int] = set()
        # A burst for the behavior of such a cause could only find it again.
        self._unconditional_causes = [cause for cause in known_causes if not cause.trigger]
        self._target: BurstTarget | None = None
        self._masked_count = 0
        self._burst: Iterator[Scenario] = iter(())
        self._event_count = self._burst_event_count = 0
        names = simulator.client_names
        has_shadows = self._is_guided and simulator.protocol.has_comparable_outputs and len(names) > 1
        self._shadow_node_count = max(len(names), min(options.node_counts)) if has_shadows else 0
        if self._is_guided:
            self._load_corpus(corpus)

    def _load_corpus(self, corpus: Sequence[CorpusEntry]) -> None:
        for entry in corpus:
            clients = _decode_clients(entry.scenario)
            # A corpus outlives its campaign, whose clients may have had other names.
            if set(clients) == set(self._simulator.client_names):
                self._parents[len(clients)].append(entry.scenario)
                self._seen_features.update(entry.features)

    def choose_scenario(self) -> Scenario:
        """Return the next scenario. The size is drawn before the parent, so the corpus cannot skew it."""
        if (scenario := next(self._burst, None)) is not None:
            return scenario
        self._target = None
        node_count = self._generator.choose_node_count()
        if self._strategy in BASELINES:
            return BASELINES[self._strategy](self._generator, node_count)
        parents = self._parents[node_count]
        if parents and self.random.random() < _MUTATION_PROBABILITY:
            return self._mutator.mutate(
                decode_scenario(self.random.choice(parents), self._simulator.protocol)
            )
        return self._generator.generate_scenario(node_count)

    def run_scenario(self, scenario: Scenario) -> RunResult:
        """Run `scenario`, add it to the corpus if it reached new coverage, and follow its deviations."""
        # The first run of a unit is its audit sample, whose trace digest shadows would change.
        has_shadows = (
            self._target is None
            and self._event_count > 0
            and len(scenario.clients) <= self._shadow_node_count
            and scenario.heights <= self._generator.options.heights
            and self.random.random() < _SHADOW_PROBABILITY
        )
        collects_features = self._is_guided and self._target is None
        run = partial(run_with_shadows, self._simulator) if has_shadows else self._simulator.run
        result = run(scenario, collects_features=collects_features)
        features, deviations = result.features, result.deviations
        if has_shadows and (
            result.divergences
            or result.contradictions
            or result.equivocations
            or result.failures
            or result.ending != "finished"
        ):
            # Whatever is reported must come from a run that a replay repeats.
            result = self._simulator.run(scenario)._replace(deviations=deviations)
        self._event_count += result.event_count
        if self._target is not None:
            self._burst_event_count += result.event_count
        elif not self._seen_features.issuperset(features):
            self._add_entry(scenario, features)
            self._parents[len(scenario.clients)].append(self.new_entries[-1].scenario)
        if deviations and not result.divergences:
            self._start_burst(scenario, deviations)
        return result

    def record_divergence(self, cause: Cause | None) -> None:
        """End the burst if `cause` is unknown or its target's own, or after too many other causes."""
        if self._target is None:
            return
        if cause is None or self._target.is_explained_by(cause):
            # Mark all of the target's bursts as spent, for later work units too.
            self._add_entry(self._target.scenario, map(self._target.compute_feature, range(_MAX_BURSTS)))
            self._burst = iter(())
        self._masked_count += 1
        if self._masked_count >= _MAX_MASKED_COUNT:
            self._burst = iter(())

    def _add_entry(self, scenario: Scenario, features: Iterable[int]) -> None:
        if new_features := tuple(feature for feature in features if feature not in self._seen_features):
            self._seen_features.update(new_features)
            self.new_entries.append(CorpusEntry(encode_scenario(scenario), new_features))

    def _count_bursts(self, target: BurstTarget) -> int:
        return sum(target.compute_feature(index) in self._seen_features for index in range(_MAX_BURSTS))

    def _start_burst(self, scenario: Scenario, deviations: Sequence[Deviation]) -> None:
        """Escalate the kind of deviation that has had the fewest bursts."""
        if self._burst_event_count > _MAX_BURST_EVENT_SHARE * self._event_count:
            return
        # A node's later deviations are mostly effects of its first.
        first_deviations = {deviation.node: deviation for deviation in reversed(deviations)}.values()
        targets = [create_target(self._generator, scenario, deviation) for deviation in first_deviations]
        targets = [
            target for target in targets if not any(map(target.is_explained_by, self._unconditional_causes))
        ]
        if not targets:
            return
        target = min(targets, key=self._count_bursts)
        burst_count = self._count_bursts(target)
        if burst_count < _MAX_BURSTS:
            self._add_entry(scenario, [target.compute_feature(burst_count)])
        elif self.random.random() >= _LATE_BURST_PROBABILITY:
            return
        self._masked_count = 0
        self._target, self._burst = target, generate_burst(self._generator, self._mutator, target)
