"""Chooses the next scenario, and keeps those that reached new coverage."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import Final

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.baselines import BASELINES
from forkhunt.fuzzer.corpus import Corpus, Pool
from forkhunt.fuzzer.escalation import BurstTarget, create_target, generate_burst
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.behavior import Deviation
from forkhunt.model.dictionary import DictionaryRandom
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario
from forkhunt.model.work import SearchOptions
from forkhunt.observers.constants import load_dictionary
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# Low, because the features saturate early, and mutants then find no more bugs than new scenarios.
_MUTATION_PROBABILITY: Final = 0.1
# Most mutants reach their parent's state, and the others try another timing of it.
_KEPT_TIMING_PROBABILITY: Final = 0.75
# Shadows double the cost of a run, so only short runs of the smallest clusters get them.
_SHADOW_PROBABILITY: Final = 0.7
# Each kind of deviation gets this many bursts in a campaign, and then a few: a corpus outlives its builds.
_MAX_BURSTS: Final = 8
_LATE_BURST_PROBABILITY: Final = 0.03
# A burst ends after this many divergences with other causes.
_MAX_MASKED_COUNT: Final = 6
# Bursts pause while they have more than this share of a unit's events.
_MAX_BURST_EVENT_SHARE: Final = 0.5


class Search:
    """One stage's search. It is a pure function of its arguments."""

    def __init__(
        self,
        simulator: Simulator,
        seed: int,
        options: SearchOptions,
        corpus: Corpus,
        known_causes: Sequence[Cause] = (),
        pool: Pool = Pool.CLUSTERS,
    ) -> None:
        self._simulator, self._strategy = simulator, options.strategy
        self.corpus, self._pool = corpus, pool
        # A burst's features are no high-water marks, and its scenario can be of any kind.
        self._burst_pool = Pool.BURSTS if pool == Pool.DEEP_STATES else pool
        self._is_guided = options.strategy == "guided"
        has_dictionary = self._is_guided and corpus.is_started and tuning.USES_DICTIONARY
        self.random = DictionaryRandom(seed, load_dictionary(simulator) if has_dictionary else ())
        self._generator = Generator(self.random, simulator.protocol, simulator.client_names, options)
        self._mutator = Mutator(self._generator)
        # A burst for the behavior of such a cause could only find it again.
        self._unconditional_causes = [cause for cause in known_causes if not cause.trigger]
        self._target: BurstTarget | None = None
        self._parent_seeds: set[int] = set()
        self._masked_count = 0
        self._burst: Iterator[Scenario] = iter(())
        self._event_count = self._burst_event_count = 0
        names = simulator.client_names
        has_shadows = self._is_guided and simulator.protocol.has_comparable_outputs and len(names) > 1
        shadow_node_count = max(len(names), min(options.node_counts), *tuning.SMALL_NODE_COUNTS)
        self._shadow_node_count = shadow_node_count if has_shadows else 0

    def choose_scenario(self) -> Scenario:
        """Return the next scenario. The size is drawn before the parent, so the corpus cannot skew it."""
        if (scenario := next(self._burst, None)) is not None:
            return scenario
        self._target = None
        return self._draw_scenario(self._generator.choose_node_count())

    def is_unique(self, scenario: Scenario) -> bool:
        """Test whether no other unit can repeat `scenario`, which this search chose."""
        return scenario.seed not in self._parent_seeds

    def _draw_scenario(self, node_count: int) -> Scenario:
        if self._strategy in BASELINES:
            return BASELINES[self._strategy](self._generator, node_count)
        is_mutant = self._is_guided and self.random.random() < _MUTATION_PROBABILITY
        if is_mutant and (parent := self.corpus.choose_parent(self.random, self._pool, node_count)):
            self._parent_seeds.add(parent.seed)
            return self._mutator.mutate(parent, keeps_timing=self.random.random() < _KEPT_TIMING_PROBABILITY)
        return self._generator.generate_scenario(node_count)

    def _choose_shadows(self, scenario: Scenario) -> bool:
        is_short = scenario.heights <= self._generator.options.heights
        return is_short and self.random.random() < _SHADOW_PROBABILITY

    def _run_with_feedback(self, scenario: Scenario, *, has_shadows: bool) -> RunResult:
        """Run `scenario`, and add it to the corpus if it reached new coverage."""
        run = partial(run_with_shadows, self._simulator) if has_shadows else self._simulator.run
        result = run(scenario, collects_features=True)
        self.corpus.add_scenario(scenario, self._pool.tag_features(result.features))
        return result

    def run_scenario(self, scenario: Scenario) -> RunResult:
        """Run `scenario`, learn from it, and follow its deviations."""
        has_feedback = self._is_guided and self._target is None
        # The first run of a unit is its audit sample, whose trace digest shadows would change.
        has_shadows = (
            has_feedback
            and self._event_count > 0
            and len(scenario.clients) <= self._shadow_node_count
            and self._choose_shadows(scenario)
        )
        if has_feedback:
            result = self._run_with_feedback(scenario, has_shadows=has_shadows)
        else:
            result = self._simulator.run(scenario)
        deviations = result.deviations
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
        if deviations and not result.divergences:
            self._start_burst(scenario, deviations)
        return result

    def record_divergence(self, cause: Cause | None) -> None:
        """End the burst if `cause` is unknown or its target's own, or after too many other causes."""
        if self._target is None:
            return
        if cause is None or self._target.is_explained_by(cause):
            # Mark all of the target's bursts as spent, for later work units too.
            self._record_bursts(self._target, range(_MAX_BURSTS))
            self._burst = iter(())
        self._masked_count += 1
        if self._masked_count >= _MAX_MASKED_COUNT:
            self._burst = iter(())

    def _record_bursts(self, target: BurstTarget, burst_indexes: Iterable[int]) -> None:
        self.corpus.add_scenario(
            target.scenario, self._burst_pool.tag_features(map(target.compute_feature, burst_indexes))
        )

    def _count_bursts(self, target: BurstTarget) -> int:
        features = self._burst_pool.tag_features(map(target.compute_feature, range(_MAX_BURSTS)))
        return len(self.corpus.features.intersection(features))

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
            self._record_bursts(target, [burst_count])
        elif self.random.random() >= _LATE_BURST_PROBABILITY:
            return
        self._masked_count = 0
        self._target, self._burst = target, generate_burst(self._generator, self._mutator, target)
