"""The fuzzing loop: stages that share the event budget of one work unit."""

import math
import typing
from collections.abc import Callable, Mapping, Sequence
from typing import Final

from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.search import Search
from forkhunt.fuzzer.steering import choose_retry
from forkhunt.model.behavior import Deviation
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import AuditSample, ExploreRequest
from forkhunt.runtimes.work_clock import charge_work

# The work of generating a scenario.
_SCENARIO_WORK: Final = 1_300


class Stage(typing.Protocol):
    """One way to search. It adds its runs to the unit's `RunCounter`."""

    # Whether it runs anything other than clusters of the campaign's sizes.
    is_small: bool

    def run_iteration(self) -> None:
        """Do the smallest useful amount of work, which must raise the counter's cost."""


class ClusterStage:
    """Runs whole clusters on generated and mutated scenarios. Its first run is the audit sample."""

    def __init__(
        self,
        request: ExploreRequest,
        counter: RunCounter,
        search: Search | None = None,
        *,
        is_small: bool = False,
    ) -> None:
        """`is_small` says that `search` draws clusters below the campaign's sizes, counted apart."""
        simulator = counter.simulator
        self.search = search or Search(
            simulator, request.seed, request.options, Corpus(simulator, request.corpus), request.known
        )
        self.is_small = is_small
        self.on_deviations: Callable[[Sequence[Deviation]], None] = lambda _deviations: None
        self.audit_samples: tuple[AuditSample, ...] = ()
        self._counter = counter
        self._retry: Scenario | None = None

    def run_iteration(self) -> None:
        """Run one scenario."""
        search = self.search
        scenario = self._retry or search.choose_scenario()
        charge_work(_SCENARIO_WORK)
        result = search.run_scenario(scenario)
        causes = self._counter.add_run(
            scenario, result, is_unique=search.is_unique(scenario), is_small=self.is_small
        )
        self.on_deviations(result.deviations)
        for cause in causes:
            search.record_divergence(cause)
        self._retry = (
            choose_retry(search.random, scenario, causes[0], result.divergences[0].height) if causes else None
        )
        if not self.audit_samples:
            self.audit_samples = (
                AuditSample(encode_scenario(scenario), result.trace_digest, result.step_digests),
            )


def measure_progress(request: ExploreRequest, counter: RunCounter) -> float:
    """Return the share of the event budget or, with the next run, of the scenario limit that is spent."""
    scenario_share = (counter.counts["scenario_count"] + 1) / (request.scenario_limit or math.inf)
    return min(1.0, max(scenario_share, counter.compute_cost() / max(1, request.event_budget)))


def run_stages(weights: Mapping[Stage, float], request: ExploreRequest, counter: RunCounter) -> float:
    """Divide the budget of `request` between stages by their `weights`. Return the share that they spent.

    An iteration of a small stage can overrun the budget. The others then go on until they have had half.
    """
    event_budget = request.event_budget
    costs, small_excess = dict.fromkeys(weights, 0), 0
    while (
        ((cost := counter.compute_cost()) < event_budget or small_excess > 0)
        and (request.scenario_limit is None or counter.counts["scenario_count"] < request.scenario_limit)
        and len(counter.new_hits) < request.candidate_limit
    ):
        eligible = (stage for stage in costs if cost < event_budget or not stage.is_small)
        stage = min(eligible, key=lambda stage: costs[stage] / weights[stage])
        stage.run_iteration()
        costs[stage] += (spent := counter.compute_cost() - cost)
        small_excess += spent if stage.is_small else -spent
    return cost / max(1, event_budget)
