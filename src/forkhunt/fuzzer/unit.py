"""What the stages of one work unit share."""

from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.clock_skews import limit_skews, verify_catch_up
from forkhunt.fuzzer.code_corpus import CodeCorpus
from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.limit_growth import compute_max_loop_work, list_limit_scales
from forkhunt.fuzzer.run_costs import compute_run_limit, has_costly_startup
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.model.dictionary import DictionaryRandom
from forkhunt.model.limits import MAX_TESTED_SKEW_MS
from forkhunt.model.scenario import Rule, Scenario, Submit
from forkhunt.model.upgrades import format_upgrade
from forkhunt.model.work import AuditSample, ExploreRequest, FeedbackSources, SearchOptions
from forkhunt.observers.constants import load_dictionary
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.probing import has_no_reports
from forkhunt.runtimes.descriptions import get_description
from forkhunt.runtimes.interface import CatchUpError, ClockSkewError
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.releases import group_releases
from forkhunt.simulator.result import RunResult

_MAX_UPGRADE_ATTEMPTS: Final = 4


class Trial(NamedTuple):
    """A scenario that ran, and its result."""

    scenario: Scenario
    result: RunResult


class SearchUnit:
    """`feedback` has the sources that the request's strategy and settings both allow."""

    def __init__(self, request: ExploreRequest, counter: RunCounter) -> None:
        self.request, self.counter, self.simulator = request, counter, counter.simulator
        counter.can_postpone_stalls = not request.is_check
        self.corpus = Corpus(self.simulator, request.corpus)
        self.is_guided = request.options.strategy == "guided"
        sources = structs.astuple(request.options.feedback)
        self.feedback = FeedbackSources(*(is_enabled and self.is_guided for is_enabled in sources))
        self.code_corpus = CodeCorpus(self.simulator, self.corpus, request.options)
        self.max_loop_work = compute_max_loop_work(request.remaining_work)
        self.limit_scales = list_limit_scales(request.earlier_work, self.max_loop_work)
        self.audit_sample: AuditSample | None = None
        # The least work that an event took in any run, which is how slow the builds are. 0 before the first.
        self.work_per_event = 0.0

    def create_random(self, stage_name: str) -> DictionaryRandom:
        """Return the random source of one stage, with the dictionary."""
        has_dictionary = self.feedback.dictionary and self.corpus.is_started
        constants = load_dictionary(self.simulator) if has_dictionary else ()
        return DictionaryRandom(f"{stage_name} {self.request.seed}", constants)

    def create_generator(self, stage_name: str, options: SearchOptions) -> Generator:
        """Return the generator of one stage."""
        random, releases = self.create_random(stage_name), group_releases(self.simulator)
        descriptions = list(filter(None, map(get_description, self.simulator.origin.runtimes.values())))
        generator = Generator(
            random, self.simulator.protocol, tuple(releases), options, releases, descriptions
        )
        if has_costly_startup(self.simulator, self.request.options):
            generator.cluster_use_count = tuning.SHARED_CLUSTER_USE_COUNT
        return generator

    def run_upgrades(self) -> None:
        """Run each declared upgrade once. The gate needs that, and a short search can miss a pair."""
        generator = self.create_generator("upgrades", self.request.options)
        for upgrade in self.request.options.upgrades:
            # The chosen node can skip the height of its crash, or be no member of the cluster.
            for _ in range(_MAX_UPGRADE_ATTEMPTS):
                scenario = generator.generate_upgrade(upgrade)
                trial = self.run_scenario(scenario, has_shadows=self.feedback.shadows)
                self.counter.add_run(*trial, is_unique=False, is_small=True)
                if self.counter.upgrade_counts[format_upgrade(upgrade)]:
                    break

    def run_scenario(
        self, scenario: Scenario, *, has_shadows: bool = False, collects_features: bool = False
    ) -> Trial:
        """Run `scenario`, or the prefix of it that its work limit allows or that has all its divergences.

        A result with anything to report is that of a replay, plus the deviations that shadows showed.
        """
        try:
            return self._run_within_limit(scenario, has_shadows, collects_features)
        except ClockSkewError as error:
            # So small a skew cannot excuse a busy loop.
            reduced = limit_skews(scenario, MAX_TESTED_SKEW_MS)
            self.counter.add_unfired_rules(set(scenario.rules) - set(reduced.rules))
            trial = self._run_within_limit(reduced, has_shadows, collects_features)
            if trial.result.failures or trial.result.divergences:
                return trial
            # Otherwise an endless loop that only a large skew causes would leave no trace.
            if not isinstance(error, CatchUpError):
                raise
            verify_catch_up(self.simulator, scenario)
            return trial

    def _run_within_limit(self, scenario: Scenario, has_shadows: bool, collects_features: bool) -> Trial:
        budget = WorkBudget(compute_run_limit(self.simulator, self.request.options, scenario))
        nodes = range(len(scenario.clients) * has_shadows)
        result = run_with_shadows(
            self.simulator, scenario, nodes, collects_features=collects_features, work_limit=budget.limit
        )
        if result.shortened_scenario:
            # Triage would repeat the wait, which takes seconds, in each of its runs.
            return self._run_within_limit(result.shortened_scenario, has_shadows, collects_features)
        work_per_event = budget.spent / max(1, result.event_count)
        self.work_per_event = min(work_per_event, self.work_per_event or work_per_event)
        is_stopped = result.ending == "stopped"
        if result.divergences and (hit := self._shorten_hit(scenario, result)):
            return hit
        if is_stopped and not result.divergences:
            # Each further node of a looping build would use up its fuel, and show nothing new.
            return Trial(scenario, result) if result.failures else self._finish_prefix(scenario, result)
        if is_stopped or (has_shadows and not has_no_reports(result)):
            result = self.simulator.run(scenario).add_deviations(result)._replace(features=result.features)
        return Trial(scenario, result)

    def _shorten_hit(self, scenario: Scenario, result: RunResult) -> Trial | None:
        """Cut a long run off after its last divergence, since triage repeats a hit hundreds of times."""
        heights = [divergence.height for divergence in result.divergences]
        if result.ending != "stopped" and scenario.heights <= max(
            2 * max(heights), self.request.options.heights
        ):
            return None
        rules = tuple(rule for rule in scenario.rules if (rule.at.height or 0) <= max(heights) + 1)
        prefix = structs.replace(scenario, heights=max(heights), rules=rules)
        prefix_result = self.simulator.run(prefix)
        is_equivalent = [divergence.height for divergence in prefix_result.divergences] == heights
        return Trial(prefix, prefix_result) if is_equivalent else None

    def _finish_prefix(self, scenario: Scenario, stopped: RunResult) -> Trial:
        """Run the rules that fired for one more height, to the end, which tells slowness from a livelock.

        If no fault has fired, the rules of that height stay too. The others count as unfired.
        """
        heights = min(scenario.heights, 1 + max(stopped.finalized_heights.values(), default=0))
        has_fault = any(not isinstance(scenario.rules[index], Submit) for index in stopped.fired_rules)
        rules, omitted_rules = list[Rule](), list[Rule]()
        for index, rule in enumerate(scenario.rules):
            is_kept = index in stopped.fired_rules or (not has_fault and (rule.at.height or 0) <= heights)
            (rules if is_kept else omitted_rules).append(rule)
        prefix = structs.replace(scenario, heights=heights, rules=tuple(rules))
        self.counter.add_unfired_rules(omitted_rules)
        return Trial(prefix, self.simulator.run(prefix))
