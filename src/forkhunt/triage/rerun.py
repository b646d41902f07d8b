"""Runs scenarios of earlier builds on the current ones, and searches around them."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import count
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import RerunRequest, SearchOptions
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.binding import bind_scenario, list_bindings
from forkhunt.triage.unit_result import UnitResultBuilder

# A search starts with this many runs that change only the seed, since a rebuild can just move a race.
_RESEEDED_RUN_COUNT: Final = 64


def generate_neighbors(
    simulator: Simulator, parents: Sequence[Scenario], seed: int
) -> Iterator[tuple[int | None, Scenario]]:
    """Yield variants of `parents` forever, each with the index of its parent if only the seed differs."""
    random = Random(seed)
    # Variants of the smallest forms are the cheapest, and have the least to break.
    weights = [1 / (len(parent.clients) ** 2 * parent.heights) for parent in parents]
    mutator = Mutator(Generator(random, simulator.protocol, simulator.client_names, SearchOptions()))
    for run_index in count():
        index = random.choices(range(len(parents)), weights)[0]
        if run_index < _RESEEDED_RUN_COUNT:
            yield index, structs.replace(parents[index], seed=run_index)
        else:
            yield None, mutator.mutate(parents[index])


def rerun_scenarios(
    simulator: Simulator, digests: Mapping[str, str], request: RerunRequest
) -> UnitResultBuilder:
    """Run the scenarios of `request` under each binding to the `digests` of `simulator`."""
    bindings = list_bindings(request.digests, digests)
    decoded = (decode_scenario(data, simulator.protocol) for data in request.scenarios)
    parents = list(dict.fromkeys(bind_scenario(each, binding) for each in decoded for binding in bindings))
    tally = UnitResultBuilder(simulator, request.known, request.known_reports)
    for scenario in parents:
        tally.run_scenario(scenario, has_shadows=request.has_shadows)
    cost_limit = tally.compute_cost() + request.event_budget
    neighbors = generate_neighbors(simulator, parents, request.seed)
    while tally.compute_cost() < cost_limit and not tally.candidates:
        tally.run_scenario(next(neighbors)[1], has_shadows=request.has_shadows)
    return tally
