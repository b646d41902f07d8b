"""Work limits from a measured run, for daemons whose one run costs more than the fixed limits allow."""

from itertools import cycle, islice
from random import Random
from typing import NamedTuple
from weakref import WeakKeyDictionary

from forkhunt.fuzzer import tuning
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.runtimes.work_clock import exclude_work, read_startup_work, read_work
from forkhunt.simulator.simulator import Simulator


class _RunCost(NamedTuple):
    """The `work` of a run of `node_count` nodes, of which their start-up took `startup_work`."""

    node_count: int
    work: int
    startup_work: int


# By node count and heights.
_COSTS: WeakKeyDictionary[Simulator, dict[tuple[int, int], _RunCost]] = WeakKeyDictionary()


def _measure_run(simulator: Simulator, options: SearchOptions) -> _RunCost:
    """Return the cost of the smallest cluster of `options`, with every build and without faults."""
    protocol, names = simulator.protocol, simulator.client_names
    node_count = max(len(names), min(options.node_counts))
    if not protocol.has_connections:
        return _RunCost(node_count, 0, 0)
    costs, key = _COSTS.setdefault(simulator, {}), (node_count, options.heights)
    if key not in costs:
        scenario = create_scenario(protocol, tuple(islice(cycle(names), node_count)), heights=options.heights)
        with exclude_work():
            work, startup_work = read_work(), read_startup_work()
            simulator.run(protocol.generate_transactions(Random(0), scenario))
            costs[key] = _RunCost(node_count, read_work() - work, read_startup_work() - startup_work)
    return costs[key]


def compute_run_limit(simulator: Simulator, options: SearchOptions, scenario: Scenario) -> int:
    """Return the work that `scenario` may take besides start-up."""
    cost = _measure_run(simulator.origin, options)
    # Messages grow with the square of the size.
    size_factor = max(1, len(scenario.clients) / cost.node_count) ** 2
    return max(
        tuning.MAX_RUN_WORK, int(tuning.RUN_WORK_FACTOR * size_factor * (cost.work - cost.startup_work))
    )


def compute_overrun_limit(simulator: Simulator, options: SearchOptions) -> int:
    """Return the work by which a unit may exceed its budget, so that it gets beyond its first stage."""
    return max(
        tuning.MAX_OVERRUN_WORK, tuning.MIN_OVERRUN_RUN_COUNT * _measure_run(simulator.origin, options).work
    )
