"""The single-node and lifting stages."""

from collections.abc import Callable, Iterable, Mapping
from typing import Final

from forkhunt.fuzzer.lifting.stage import LiftingStage
from forkhunt.fuzzer.scheduler import Stage
from forkhunt.fuzzer.single_node.execution import get_scripting
from forkhunt.fuzzer.single_node.leads import LeadStore
from forkhunt.fuzzer.single_node.stage import SingleNodeStage
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.finding import Cause
from forkhunt.runtimes.interface import Runtime

# An intervention can be wrong in states that triage did not try, so some units do without.
_REPAIR_PROBABILITY: Final = 0.9

# Returns the builds with those of the causes switched off that can be, or None if none can.
RepairFunction = Callable[[Iterable[Cause]], Mapping[str, Runtime] | None]


def create_script_stages(unit: SearchUnit, repair_builds: RepairFunction) -> dict[str, Stage]:
    """Return the stages, if the plug-in and the builds allow them."""
    request, counter, random = unit.request, unit.counter, unit.create_random("scripts")
    if not (scripting := get_scripting(unit.simulator)):
        return {}
    store = LeadStore(unit.simulator.digests, scripting.script_grammar, request.corpus)
    store.new_entries = unit.corpus.new_entries
    repaired = repair_builds(request.known) if random.random() < _REPAIR_PROBABILITY else None
    lifting = LiftingStage(random, counter, store, repaired)
    return {
        "single_node": Stage(SingleNodeStage(random, counter, store, repaired).run_iteration),
        "lift": Stage(lifting.run_iteration, lambda: lifting.compute_backlog() > 0),
    }
