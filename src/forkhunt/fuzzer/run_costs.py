"""Work limits from a measured run, for daemons whose one run costs more than the fixed limits allow."""

from functools import partial
from itertools import cycle, islice
from pathlib import Path
from random import Random
from typing import NamedTuple
from weakref import WeakKeyDictionary

from forkhunt.files.cache import get_cache_directory
from forkhunt.fuzzer import tuning
from forkhunt.model.identity import hash_keys
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.runtimes.analysis_cache import load_value
from forkhunt.runtimes.descriptions import has_slow_startup
from forkhunt.runtimes.source_digest import compute_source_digest
from forkhunt.runtimes.work_clock import exclude_work, read_startup_work, read_work
from forkhunt.simulator.simulator import Simulator


class _RunCost(NamedTuple):
    """The `work` of a run of `node_count` nodes, of which their start-up took `startup_work`."""

    node_count: int
    work: int
    startup_work: int


# By node count and heights.
_COSTS: WeakKeyDictionary[Simulator, dict[tuple[int, int], _RunCost]] = WeakKeyDictionary()


def _measure_scenario(simulator: Simulator, scenario: Scenario) -> _RunCost:
    with exclude_work():
        work, startup_work = read_work(), read_startup_work()
        simulator.run(scenario)
        return _RunCost(len(scenario.clients), read_work() - work, read_startup_work() - startup_work)


def _measure_run(simulator: Simulator, options: SearchOptions) -> _RunCost:
    """Return the cost of the smallest cluster of `options`, with every build and without faults."""
    protocol, names = simulator.protocol, simulator.client_names
    node_count = max(len(names), min(options.node_counts))
    if not protocol.has_connections:
        return _RunCost(node_count, 0, 0)
    costs, key = _COSTS.setdefault(simulator, {}), (node_count, options.heights)
    if key not in costs:
        scenario = create_scenario(protocol, tuple(islice(cycle(names), node_count)), heights=options.heights)
        scenario = protocol.generate_transactions(Random(0), scenario)
        measure = partial(_measure_scenario, simulator, scenario)
        if simulator.digests and has_slow_startup(simulator.runtimes.values()):
            # Such a run takes a minute, so only one executor of a machine makes it.
            inputs = encode_scenario(scenario).hex(), protocol.encode_genesis(scenario).hex()
            name = hash_keys(
                sorted(simulator.digests.items()), inputs, compute_source_digest(Path(__file__).parent)
            )
            costs[key] = load_value(get_cache_directory("blocks") / f"{name}.cost", _RunCost, measure)
        else:
            costs[key] = measure()
    return costs[key]


def compute_run_limit(simulator: Simulator, options: SearchOptions, scenario: Scenario) -> int:
    """Return the work that `scenario` may take besides start-up."""
    cost = _measure_run(simulator.origin, options)
    # Messages grow with the square of the size.
    size_factor = max(1, len(scenario.clients) / cost.node_count) ** 2
    return max(
        tuning.MAX_RUN_WORK, int(tuning.RUN_WORK_FACTOR * size_factor * (cost.work - cost.startup_work))
    )


def has_costly_startup(simulator: Simulator, options: SearchOptions) -> bool:
    """Test whether the scenarios of a unit should share the start-up of their nodes."""
    # The work clock counts calls, and so misses most of a start-up that computes.
    return (
        has_slow_startup(simulator.origin.runtimes.values())
        or _measure_run(simulator.origin, options).startup_work >= tuning.COSTLY_STARTUP_WORK
    )


def compute_overrun_limit(simulator: Simulator, options: SearchOptions, *, has_report: bool) -> int:
    """Return the work by which a unit may exceed its budget, so that it gets beyond its first stage.

    Only the runs of one unit share a start-up, or form a series. One that `has_report` must deliver it soon.
    """
    is_long = not has_report and has_costly_startup(simulator, options)
    run_count = tuning.SHARED_STARTUP_RUN_COUNT if is_long else tuning.MIN_OVERRUN_RUN_COUNT
    factor = tuning.SERIES_OVERRUN_FACTOR if simulator.protocol.has_connections and not has_report else 1
    return max(factor * tuning.MAX_OVERRUN_WORK, run_count * _measure_run(simulator.origin, options).work)
