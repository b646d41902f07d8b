"""What the stages of one work unit share."""

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.model.dictionary import DictionaryRandom
from forkhunt.model.scenario import Scenario
from forkhunt.model.work import AuditSample, ExploreRequest, FeedbackSources, SearchOptions
from forkhunt.observers.constants import load_dictionary
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.probing import has_no_reports
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.releases import group_releases
from forkhunt.simulator.result import RunResult


class SearchUnit:
    """`feedback` has the sources that the request's strategy and settings both allow."""

    def __init__(self, request: ExploreRequest, counter: RunCounter) -> None:
        self.request, self.counter, self.simulator = request, counter, counter.simulator
        self.corpus = Corpus(self.simulator, request.corpus)
        self.is_guided = request.options.strategy == "guided"
        sources = structs.astuple(request.options.feedback)
        self.feedback = FeedbackSources(*(is_enabled and self.is_guided for is_enabled in sources))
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
        return Generator(random, self.simulator.protocol, tuple(releases), options, releases)

    def run_scenario(
        self, scenario: Scenario, *, has_shadows: bool = False, collects_features: bool = False
    ) -> RunResult:
        """Run `scenario` for at most `MAX_RUN_WORK`, unless it has diverged by then.

        A result with anything to report is that of a replay, plus the deviations that shadows showed.
        """
        budget = WorkBudget(tuning.MAX_RUN_WORK)
        nodes = range(len(scenario.clients) * has_shadows)
        result = run_with_shadows(
            self.simulator, scenario, nodes, collects_features=collects_features, work_limit=budget.limit
        )
        work_per_event = budget.spent / max(1, result.event_count)
        self.work_per_event = min(work_per_event, self.work_per_event or work_per_event)
        is_stopped = result.ending == "stopped"
        if result.divergences if is_stopped else has_shadows and not has_no_reports(result):
            return self.simulator.run(scenario)._replace(
                deviations=result.deviations, features=result.features
            )
        return result
