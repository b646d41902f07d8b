"""Work units without triage."""

from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.work import ExploreRequest, SearchOptions

SHORT_RUNS = SearchOptions(node_counts=(7,), node_count_weights=(1,), heights=3)


def create_unit(simulator, options=SHORT_RUNS, corpus=(), *, seed=1, work=10**7):
    request = ExploreRequest(seed, work, candidate_limit=1, options=options, corpus=tuple(corpus))
    return SearchUnit(request, RunCounter(simulator))
