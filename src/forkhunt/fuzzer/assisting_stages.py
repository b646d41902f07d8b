"""The stages that run next to the campaign's own scenarios: small clusters, deep states and operands."""

from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.baselines import BASELINES
from forkhunt.fuzzer.corpus import Pool
from forkhunt.fuzzer.deep_search import DeepSearch
from forkhunt.fuzzer.loop import ClusterStage, Stage
from forkhunt.fuzzer.operands import OperandStage
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.search import Search
from forkhunt.model.work import ExploreRequest, SearchOptions

# One deep run would take most of a shorter unit.
_MIN_EVENT_BUDGET: Final = 200_000
_MIN_SCENARIO_LIMIT: Final = 4


class _CheckpointStage(ClusterStage):
    """Runs the continuations of a checkpoint in one iteration, since any other run discards it."""

    search: DeepSearch

    def run_iteration(self) -> None:
        self.search.choose_continuations()
        super().run_iteration()
        while self.search.continuations and not self._counter.new_hits:
            super().run_iteration()


def _can_solve_operands(request: ExploreRequest, counter: RunCounter, main: ClusterStage) -> bool:
    has_variables = counter.simulator.protocol.has_variables
    return has_variables and request.options.strategy == "guided" and main.search.corpus.is_started


def create_assisting_stages(
    request: ExploreRequest, counter: RunCounter, main: ClusterStage
) -> dict[Stage, float]:
    """Return stages that share the corpus of `main`, with their weights relative to it."""
    simulator, options = counter.simulator, request.options
    # A native height is a hundred times slower, so a deep run would outlast its unit.
    if options.strategy in BASELINES or any(build.runtime == "native" for build in simulator.builds.values()):
        return {}
    if request.event_budget < _MIN_EVENT_BUDGET or 0 < (request.scenario_limit or 0) < _MIN_SCENARIO_LIMIT:
        return {}

    def create_stage(search_type: type[Search], stage_options: SearchOptions, pool: Pool) -> ClusterStage:
        seed = main.search.random.getrandbits(63)
        search = search_type(simulator, seed, stage_options, main.search.corpus, request.known, pool)
        is_small = stage_options is not options
        # The campaign's own counters must hold only what was executed.
        stage_type = _CheckpointStage if is_small and search_type is DeepSearch else ClusterStage
        return stage_type(request, counter, search, is_small=is_small)

    stages: dict[Stage, float] = {create_stage(DeepSearch, options, Pool.DEEP_STATES): tuning.DEEP_WEIGHT}
    # A small cluster has a node of every build, and one more that can be Byzantine.
    node_counts = tuple(max(count, len(simulator.client_names) + 1) for count in tuning.SMALL_NODE_COUNTS)
    if max(node_counts) < min(options.node_counts):
        small = structs.replace(
            options, node_counts=node_counts, node_count_weights=tuning.SMALL_NODE_COUNT_WEIGHTS
        )
        stages[create_stage(Search, small, Pool.SMALL_CLUSTERS)] = tuning.SMALL_WEIGHT
        stages[create_stage(DeepSearch, small, Pool.DEEP_STATES)] = tuning.SMALL_DEEP_WEIGHT
    if _can_solve_operands(request, counter, main):
        stages[OperandStage(counter, main.search.corpus, main.search.random.getrandbits(63))] = (
            tuning.OPERAND_WEIGHT
        )
    return {stage: weight for stage, weight in stages.items() if weight}
