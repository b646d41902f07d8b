"""The single-node and lifting stages, which share their part of a work unit by the leads that wait."""

import time
from collections.abc import Callable, Iterable, Mapping
from random import Random
from typing import Final

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.lifting.stage import ATTEMPT_COST, LiftingStage
from forkhunt.fuzzer.loop import ClusterStage, Stage
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.single_node.execution import get_scripting
from forkhunt.fuzzer.single_node.leads import LeadStore
from forkhunt.fuzzer.single_node.stage import SingleNodeStage
from forkhunt.model.behavior import Deviation
from forkhunt.model.finding import Cause
from forkhunt.model.scripts import Scripting
from forkhunt.model.work import ExploreRequest
from forkhunt.runtimes.interface import Runtime

# Relative to the clusters of the campaign's sizes, which must keep half of the CPU. Costs only estimate CPU
# time, so the two sum to less than 1.
_SCRIPT_RATIO, _SMALL_CLUSTER_RATIO = 0.6, 0.25
# Lifting gets this part while new leads wait, and half as much at this backlog.
_MAX_LIFTING_PART: Final = 0.55
_HALF_BACKLOG: Final = 0.5
# One iteration would take most of a shorter unit.
_MIN_EVENT_BUDGET: Final = 200_000
# An intervention can be wrong in states that triage did not try, so some units do without.
_REPAIR_PROBABILITY: Final = 0.9

# Returns the builds with those of the causes switched off that can be, or None if none can.
RepairFunction = Callable[[Iterable[Cause]], Mapping[str, Runtime] | None]


class ScriptStages:
    """A `Stage`. `cpu_seconds`, by the stages' names, is a measurement and decides nothing."""

    is_small = True

    def __init__(
        self,
        request: ExploreRequest,
        counter: RunCounter,
        scripting: Scripting,
        repair_builds: RepairFunction,
    ) -> None:
        random, self._counter = Random(f"scripts {request.seed}"), counter
        self.store = LeadStore(counter.simulator.digests, scripting.script_grammar, request.corpus)
        repaired = repair_builds(request.known) if random.random() < _REPAIR_PROBABILITY else None
        self._single_node = SingleNodeStage(random, counter, self.store, repaired)
        self._lifting = LiftingStage(random, counter, self.store, repaired)
        self.cpu_seconds = dict.fromkeys((self._single_node.name, self._lifting.name), 0.0)
        # Lifting earns its part of what both stages spend. Without a debt, every unit would start with it.
        self._lifting_credit = -random.random() * ATTEMPT_COST

    def add_deviations(self, deviations: Iterable[Deviation]) -> None:
        """Take the deviations of a cluster run as leads."""
        self._lifting.add_deviations(deviations)

    def run_iteration(self) -> None:
        """Run one iteration of either stage."""
        backlog = self._lifting.compute_backlog()
        stage = self._lifting if self._lifting_credit > 0 else self._single_node
        cost, started_at = self._counter.compute_cost(), time.process_time()
        stage.run_iteration()
        self.cpu_seconds[stage.name] += time.process_time() - started_at
        part = _MAX_LIFTING_PART * backlog / (backlog + _HALF_BACKLOG)
        self._lifting_credit += (part - (stage is self._lifting)) * (self._counter.compute_cost() - cost)


def create_script_stages(
    request: ExploreRequest, counter: RunCounter, repair_builds: RepairFunction
) -> ScriptStages | None:
    """Return the stages, if the strategy, the plug-in and the builds allow them."""
    is_allowed = request.options.strategy == "guided" and request.event_budget >= _MIN_EVENT_BUDGET
    scripting = get_scripting(counter.simulator) if is_allowed and tuning.USES_SCRIPTS else None
    return ScriptStages(request, counter, scripting, repair_builds) if scripting else None


def add_script_stages(weights: dict[Stage, float], scripts: ScriptStages) -> None:
    """Add `scripts` to the cluster stages in `weights`, and connect them to the deviations of those."""
    small_weight = sum(weight for stage, weight in weights.items() if stage.is_small)
    large_weight = sum(weights.values()) - small_weight
    for stage in weights:
        if isinstance(stage, ClusterStage):
            stage.on_deviations = scripts.add_deviations
        if stage.is_small:
            weights[stage] *= large_weight * _SMALL_CLUSTER_RATIO / small_weight
    weights[scripts] = large_weight * (_SCRIPT_RATIO + _SMALL_CLUSTER_RATIO * (not small_weight))
