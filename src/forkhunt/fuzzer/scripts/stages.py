"""Creates the script stages of a work unit."""

from collections.abc import Callable, Iterable, Mapping
from functools import partial

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.scheduler import Stage
from forkhunt.fuzzer.scripts.search import ScriptSearch
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.finding import Cause
from forkhunt.model.scripts import Scripting
from forkhunt.observers.probing import OPERAND_PROBES, ProbedSimulator
from forkhunt.runtimes.interface import Runtime

# Returns the builds with those of the causes switched off that can be, or None if none can.
RepairFunction = Callable[[Iterable[Cause]], Mapping[str, Runtime] | None]


def create_script_stages(unit: SearchUnit, repair_builds: RepairFunction) -> dict[str, Stage]:
    """Return the stages, if the plug-in and the builds allow them."""
    simulator, random = unit.simulator.origin, unit.create_random("scripts")
    runtimes = simulator.runtimes.values()
    is_supported = all(runtime.snapshots and runtime.has_protocol_timers for runtime in runtimes)
    if not is_supported or not isinstance(simulator.protocol, Scripting):
        return {}
    # An intervention can be wrong in states that triage did not try, so some units use the unchanged builds.
    repaired = None if random.random() < tuning.RARE_PROBABILITY else repair_builds(unit.request.known)
    search = ScriptSearch(
        random, unit.counter, simulator.copy_with_runtimes(repaired or {}), unit.corpus, unit.limit_scales
    )
    stages = {
        "single_node": Stage(search.explore_node),
        "lift": Stage(search.seek_fork, compute_factor=search.compute_lift_factor),
    }
    if (
        unit.corpus.is_started
        and unit.request.options.stages.counters
        and ProbedSimulator(simulator, OPERAND_PROBES).runtimes
    ):
        stages["counters"] = Stage(partial(search.explore_counters, unit.max_loop_work))
    return stages
