"""Measures each build alone when a work unit was slow, so that the gate can name a slow build."""

from typing import Final

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.model.campaign import MIN_NODES
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.runtimes.descriptions import has_slow_startup
from forkhunt.runtimes.work_clock import WorkBudget

# About five times what an event takes with fast builds.
_SLOW_EVENT_WORK: Final = 15
# About 1% of a slow unit, and enough that the starts of the nodes do not dominate.
_SAMPLE_WORK: Final = 150_000


def measure_builds(counter: RunCounter) -> None:
    """Set `counter.build_work`, from a fault-free run of each build."""
    simulator, unit_work = counter.simulator.origin, counter.compute_cost()
    if unit_work <= _SLOW_EVENT_WORK * (counter.counts["event_count"] + counter.counts["small_event_count"]):
        return
    run_count = counter.counts["scenario_count"] + counter.counts["small_scenario_count"]
    # The samples would take as long as the unit.
    is_costly = counter.compute_startup_cost() > tuning.COSTLY_STARTUP_WORK * run_count
    if is_costly or has_slow_startup(simulator.runtimes.values()):
        return
    for name in simulator.client_names:
        scenario = create_scenario(simulator.protocol, (name,) * MIN_NODES)
        budget = WorkBudget(_SAMPLE_WORK)
        event_count = simulator.run(scenario, work_limit=budget.limit).event_count
        counter.build_work[name] = 1000 * budget.spent // max(1, event_count)
