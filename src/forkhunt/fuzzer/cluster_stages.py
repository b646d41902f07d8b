"""The stages that run whole clusters: on ordinary scenarios with their mutants, and deep ones."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.baselines import BASELINES
from forkhunt.fuzzer.code_search import CodeSearch
from forkhunt.fuzzer.corpus import Pool
from forkhunt.fuzzer.daemon_generator import DaemonGenerator
from forkhunt.fuzzer.deep_generator import generate_deep_scenario
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients
from forkhunt.fuzzer.lags import extend_lag
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.fuzzer.steering import choose_retry
from forkhunt.fuzzer.unit import SearchUnit, Trial
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import AuditSample
from forkhunt.observers.daemon_states import list_event_names
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.runtimes.work_clock import charge_work
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION

_GENERATION_WORK: Final = 800
_RULE_GENERATION_WORK: Final = 40

RunListener = Callable[[Scenario, RunResult], None]


class ClusterStage(ABC):
    """Its runs count as small scenarios if `generator` has other options than the campaign."""

    def __init__(self, unit: SearchUnit, generator: Generator, on_run: RunListener | None = None) -> None:
        self._unit, self._generator, self._random, self._on_run = unit, generator, generator.random, on_run
        self._is_small = generator.options != unit.request.options
        # Another unit can repeat a mutant that has kept the seed of its parent.
        self._parent_seeds: set[int] = set()
        self._retry: Scenario | None = None

    def run_iteration(self) -> None:
        """Run one scenario."""
        unit, scenario = self._unit, self._retry or self.draw_scenario()
        scenario = unit.simulator.protocol.adapt_scenario(self._random, scenario)
        charge_work(_GENERATION_WORK + _RULE_GENERATION_WORK * len(scenario.rules))
        # Shadows change the trace digest, so the unit's audit sample has none.
        has_shadows = (
            unit.feedback.shadows
            and unit.audit_sample is not None
            and self._random.random() < self._get_shadow_probability(scenario)
        )
        ran_scenario, result = self._run_scenario(scenario, has_shadows=has_shadows)
        if unit.audit_sample is None and result.ending != "stopped":
            versions = SIMULATOR_VERSION, unit.counter.simulator.protocol.version
            unit.audit_sample = AuditSample(
                encode_scenario(ran_scenario), result.trace_digest, result.step_digests, versions
            )
        causes = unit.counter.add_run(
            ran_scenario, result, is_unique=scenario.seed not in self._parent_seeds, is_small=self._is_small
        )
        self._retry = (
            choose_retry(self._random, scenario, causes[0], result.divergences[0].height) if causes else None
        )
        if self._on_run:
            self._on_run(ran_scenario, result)

    @abstractmethod
    def draw_scenario(self) -> Scenario:
        """Return the next scenario."""

    @abstractmethod
    def _get_shadow_probability(self, scenario: Scenario) -> float: ...

    def _run_scenario(self, scenario: Scenario, *, has_shadows: bool) -> Trial:
        return self._unit.run_scenario(scenario, has_shadows=has_shadows)


class OrdinaryStage(ClusterStage):
    """Runs scenarios of the campaign's length, and keeps those that reach new protocol states as parents."""

    @property
    def _pool(self) -> Pool:
        return Pool.SMALL_CLUSTERS if self._is_small else Pool.CLUSTERS

    def draw_scenario(self) -> Scenario:
        # The size is drawn before the parent, so the corpus cannot skew it.
        unit, generator, node_count = self._unit, self._generator, self._generator.choose_node_count()
        if generate_baseline := BASELINES.get(generator.options.strategy):
            return generate_baseline(generator, node_count)
        is_mutant = unit.feedback.protocol_states and self._random.random() < tuning.MUTATION_PROBABILITY
        if is_mutant and (parent := unit.corpus.choose_parent(self._random, self._pool, node_count)):
            self._parent_seeds.add(parent.seed)
            keeps_timing = self._random.random() < tuning.USUAL_PROBABILITY
            return Mutator(generator).mutate(parent, keeps_timing=keeps_timing)
        return generator.generate_scenario(node_count)

    def _get_shadow_probability(self, scenario: Scenario) -> float:
        options, names = self._generator.options, self._generator.names
        max_node_count = max(len(names), min(options.node_counts), *tuning.SMALL_NODE_COUNT_WEIGHTS)
        is_cheap = scenario.heights <= options.heights and len(scenario.clients) <= max_node_count
        # Shadows double the cost of a run.
        return tuning.USUAL_PROBABILITY * is_cheap

    def _run_scenario(self, scenario: Scenario, *, has_shadows: bool) -> Trial:
        # Beyond MUTANT_RULE_LIMIT, mutation only deletes rules, so such a scenario is no useful parent.
        can_be_parent = self._unit.feedback.protocol_states and len(scenario.rules) < tuning.MUTANT_RULE_LIMIT
        trial = self._unit.run_scenario(scenario, has_shadows=has_shadows, collects_features=can_be_parent)
        self._unit.corpus.add_scenario(trial.scenario, self._pool.tag_features(trial.result.features))
        self._unit.code_corpus.add_run(*trial)
        return trial


class DeepStage(ClusterStage):
    """Runs long histories, with faults that take many steps."""

    def draw_scenario(self) -> Scenario:
        # The cost of a height grows with the square of the size, so the smallest of three is taken.
        node_count = min(self._generator.choose_node_count() for _ in range(3))
        height_event_count, limits = 2 * node_count**2, tuning.DEEP_EVENT_LIMIT_WEIGHTS
        [event_limit] = self._random.choices(list(limits), list(limits.values()))
        event_limit = max(event_limit, tuning.MIN_DEEP_HEIGHT_LIMIT * height_event_count)
        scale = self._draw_limit_scale()
        raised_limit = min(tuning.MAX_RAISED_EVENT_COUNT, tuning.MAX_RAISED_HEIGHTS * height_event_count)
        event_limit = max(event_limit, min(scale * event_limit, raised_limit))
        # Slow builds get fewer heights, so that a run with shadows and restarts still reaches its end.
        affordable_count = tuning.MAX_RUN_WORK / 4 / max(1, self._unit.work_per_event)
        max_heights = int(min(event_limit, affordable_count)) // height_event_count
        return generate_deep_scenario(self._generator, node_count, max_heights, scale)

    def _draw_limit_scale(self) -> int:
        if not (scales := self._unit.limit_scales):
            return 1
        weights = [tuning.RAISED_LIMIT_WEIGHT / scale for scale in scales]
        return self._random.choices([1, *scales], [1, *weights])[0]

    def _get_shadow_probability(self, scenario: Scenario) -> float:
        return tuning.OCCASIONAL_PROBABILITY if self._is_small else tuning.RARE_PROBABILITY


class SanitizerStage:
    """Runs the scenarios of `sources` with most nodes on a build's sanitized variant."""

    def __init__(self, unit: SearchUnit, sources: Sequence[ClusterStage]) -> None:
        self._unit, self._sources, self._random = unit, sources, unit.create_random("sanitizer clients")
        runtimes = unit.simulator.runtimes
        self.client_names = [
            name for name in runtimes if select_sanitized_runtime(runtimes[name]) is not runtimes[name]
        ]

    def run_iteration(self) -> None:
        """Run one scenario."""
        unit, random, simulator = self._unit, self._random, self._unit.simulator.origin
        scenario = random.choice(self._sources).draw_scenario()
        scenario = assign_clients(
            random, scenario, simulator.client_names, random.choice(self.client_names), 1.0
        )
        sanitized = structs.replace(scenario, sanitized=True)
        result = simulator.run(sanitized, work_limit=tuning.MAX_RUN_WORK)
        # Triage needs the code of the builds themselves. The observation sink has seen any trap.
        if result.divergences or (result.ending != "finished" and not result.failures):
            unit.counter.add_run(*unit.run_scenario(scenario), is_unique=False, is_small=True)
        else:
            unit.counter.add_run(sanitized, result, is_unique=False, is_small=True)


class DaemonStage(ClusterStage):
    """Runs described daemons, in series: of new scenarios, and of extensions of a parent with rare code."""

    _is_guided_series = False
    # It extends a run that lagged, and interrupts the series. It is not followed up itself.
    _follow_up: Scenario | None = None

    @cached_property
    def _series(self) -> DaemonGenerator:
        return DaemonGenerator(self._generator, list_event_names(self._unit.simulator))

    @cached_property
    def _code_search(self) -> CodeSearch:
        return CodeSearch(self._generator, self._unit.code_corpus)

    def draw_scenario(self) -> Scenario:
        if self._follow_up:
            return self._follow_up
        if self._code_search.has_extensions:
            return self._code_search.generate_extension()
        self._is_guided_series = not self._series.has_extensions and self._prefers_parent()
        if not self._is_guided_series:
            return self._series.generate_scenario()
        parent = self._code_search.start_series()
        self._parent_seeds.add(parent.seed)
        return parent

    def _prefers_parent(self) -> bool:
        """In a small corpus, nothing is rare yet, and nearly every new scenario has new code."""
        unit = self._unit
        count = len(unit.code_corpus.parents) * unit.feedback.coverage
        share = tuning.GUIDED_SERIES_SHARE * count / (count + tuning.HALF_SHARE_PARENT_COUNT)
        return count > 0 and self._random.random() < share

    def _get_shadow_probability(self, scenario: Scenario) -> float:
        return 0

    def _run_scenario(self, scenario: Scenario, *, has_shadows: bool) -> Trial:
        trial = super()._run_scenario(scenario, has_shadows=has_shadows)
        is_new = self._unit.code_corpus.add_run(*trial)
        self._follow_up = None if self._follow_up else extend_lag(self._generator, *trial)
        if self._is_guided_series:
            self._code_search.add_run(*trial, is_new=is_new)
        elif is_new and self._prefers_parent():
            # Its steps are still cached, and it need not run again as a parent.
            self._is_guided_series = True
            self._code_search.start_extensions(*trial)
            self._series.end_series()
        else:
            self._series.add_run(*trial)
        return trial
