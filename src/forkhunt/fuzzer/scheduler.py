"""Divides the budget of a work unit between the stages, by the work clock.

See journal/decisions/scheduler.md.
"""

import math
from collections.abc import Callable, Mapping
from contextlib import nullcontext
from typing import Final, NamedTuple

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.run_costs import compute_overrun_limit
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.model.work import ExploreRequest
from forkhunt.runtimes.work_clock import WorkBudget

# The stages that run clusters of the campaign's sizes. All others only assist.
_LARGE_STAGES: Final = ("large", "large_deep", "daemon")


class Stage(NamedTuple):
    """One way to search. `run_iteration` does the least useful work, and adds its runs to the counter.

    `compute_factor` multiplies its weight, and the additional work is outside the assisting stages' share.
    """

    run_iteration: Callable[[], None]
    is_ready: Callable[[], bool] = lambda: True
    has_costly_hits: bool = False
    compute_factor: Callable[[], float] = lambda: 1


class StageScheduler:
    """The budget counts from its construction."""

    def __init__(self, request: ExploreRequest, counter: RunCounter) -> None:
        self._request, self._counter = request, counter
        self._budget = WorkBudget(request.event_budget)
        self._iteration_count = 0

    @property
    def progress(self) -> float:
        """The share of the budget or, with the next run, of the scenario limit that is spent."""
        scenario_count = self._counter.counts["scenario_count"] + 1
        scenario_share = scenario_count / (self._request.scenario_limit or math.inf)
        return max(scenario_share, self._budget.spent / max(1, self._budget.limit))

    def run_stages(self, stages: Mapping[str, Stage]) -> None:
        """Always run the stage that is furthest below its weight. The keys are fields of `StageWeights`.

        While the assisting stages have more than their share, only the others run, even beyond the budget.
        """
        weights = {name: weight for name in stages if (weight := getattr(self._request.options.stages, name))}
        work = dict.fromkeys(weights, 0.0)
        while not self._has_reached_limit():
            large_work = sum(work.get(name, 0) for name in _LARGE_STAGES)
            is_behind = large_work < tuning.MIN_LARGE_SHARE * sum(work.values())
            # With slow builds, the first stages would otherwise use up every unit.
            if (
                self._budget.is_spent
                and self._iteration_count >= tuning.MIN_ITERATION_COUNT
                and not is_behind
            ):
                return
            eligible = (
                name
                for name in work
                if (name in _LARGE_STAGES or not is_behind) and self._can_run(stages[name])
            )
            name, start_work = min(eligible, key=lambda name: work[name] / weights[name]), self._budget.spent
            factor = stages[name].compute_factor()
            # Time that the meter leaves out counts toward the kind of the task.
            with nullcontext() if name in _LARGE_STAGES else self._counter.cpu_meter.measure(name):
                stages[name].run_iteration()
            work[name] += max(1, self._budget.spent - start_work) / factor
            self._iteration_count += 1

    def _can_run(self, stage: Stage) -> bool:
        return (not stage.has_costly_hits or self.progress >= tuning.CHEAP_HIT_SHARE) and stage.is_ready()

    def _has_reached_limit(self) -> bool:
        request, counter = self._request, self._counter
        return (
            counter.counts["scenario_count"]
            >= (math.inf if request.scenario_limit is None else request.scenario_limit)
            or len(counter.new_hits) >= request.candidate_limit
            or self._budget.spent
            >= request.event_budget
            + compute_overrun_limit(
                counter.simulator, request.options, has_report=counter.has_blocking_report()
            )
        )
