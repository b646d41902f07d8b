"""The CPU time of a described daemon's runs. It also runs on releases without a step cache.

    python benchmarks/daemon_speed.py plain CAMPAIGN --nodes 16             10 heights without faults
    python benchmarks/daemon_speed.py branch CAMPAIGN --heights 50          crashes in the last height
    python benchmarks/daemon_speed.py record CAMPAIGN --scenarios FILE      saves the runs of a work unit
    python benchmarks/daemon_speed.py replay CAMPAIGN --scenarios FILE      runs those, in order
    python benchmarks/daemon_speed.py minimize CAMPAIGN --scenarios FILE    analyzes the first that diverges

Alternate two installations, each with its own campaign file. FORKHUNT_STEP_CACHE_MIB=0 disables the cache.
"""

import argparse
import gc
import resource
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from msgspec import structs

from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Match, Scenario, add_rules
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import ExploreRequest
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, is_work_excluded
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage.minimize.goals import DivergenceGoal
from forkhunt.triage.minimize.minimizer import Minimizer

BRANCH_COUNT = 12


def read_cpu_seconds() -> float:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


@contextmanager
def measure_cpu(label: str, count: int = 1) -> Iterator[None]:
    start = read_cpu_seconds()
    yield
    print(f"{label}: {(read_cpu_seconds() - start) / count:.3f} core-seconds", flush=True)


@contextmanager
def use_step_cache(engine: LocalEngine) -> Iterator[None]:
    """The end of the snapshots' processes is within the block."""
    if not hasattr(engine, "step_cache"):
        yield
        return
    from forkhunt.runtimes.step_cache import cache_steps

    with cache_steps(engine.step_cache):
        yield
    print(f"{engine.step_cache.statistics}, {engine.step_cache.measure_size() >> 20} MiB")
    engine.step_cache.clear()


def create_scenario(simulator: Simulator, node_count: int, seed: int, heights: int) -> Scenario:
    return Scenario(
        version=SCENARIO_VERSION,
        protocol=simulator.protocol.name,
        seed=seed,
        heights=heights,
        clients=simulator.client_names[-1:] * node_count,
        stakes=(1,) * node_count,
        crash_model="ext4",
    )


def measure_branches(engine: LocalEngine, parent: Scenario) -> None:
    random = Random(parent.seed)
    with measure_cpu("parent and branches, for each run", BRANCH_COUNT + 1), use_step_cache(engine):
        with measure_cpu("parent"):
            engine.simulator.run(parent)
        with measure_cpu("each branch", BRANCH_COUNT):
            for _ in range(BRANCH_COUNT):
                node = random.randrange(len(parent.clients))
                at = Match(height=parent.heights, senders=(node,), skip=random.randrange(4))
                crash = Crash(at=at, nodes=(node,), down_ms=random.randint(10, 300))
                assert engine.simulator.run(add_rules(parent, [crash])).fired_rules


def record_unit(engine: LocalEngine, request: ExploreRequest, path: Path) -> None:
    scenarios, create_run = [], Simulator.create_run

    def record_run(simulator: Simulator, scenario: Scenario):
        if not is_work_excluded():
            scenarios.append(scenario)
        return create_run(simulator, scenario)

    Simulator.create_run = record_run
    with measure_cpu("unit"), use_step_cache(engine):
        engine.explore(request)
    # A run with coverage can be repeated without it.
    path.write_bytes(b"\n".join(map(encode_scenario, dict.fromkeys(scenarios))))


def measure_minimizer(engine: LocalEngine, scenarios: list[Scenario]) -> None:
    simulator = engine.simulator
    runs = ((scenario, simulator.run(scenario)) for scenario in scenarios)
    scenario, result = next(run for run in runs if run[1].divergences)
    with measure_cpu("minimization"), use_step_cache(engine):
        goal = DivergenceGoal(simulator, Hit(scenario, result, result.divergences[0]), scenario.clients[0])
        (minimizer := Minimizer(goal)).minimize()
    sizes = (f"{len(item.clients)} nodes and {len(item.rules)} rules" for item in (scenario, goal.scenario))
    print(f"{minimizer.run_count} runs, from {' to '.join(sizes)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=("plain", "branch", "record", "replay", "minimize"))
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--scenarios", type=Path)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--heights", type=int, default=10)
    parser.add_argument("--count", type=int, default=1, help="the runs of `plain`")
    parser.add_argument("--seconds", type=int, default=60, help="the work of `record`")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    campaign, builds = load_campaign(options.campaign)
    engine = LocalEngine(simulator := create_simulator(load_protocol(campaign.protocol), builds))
    # Loads the compiled kernel. An executor freezes its objects too.
    simulator.run(create_scenario(simulator, 1, 0, 1), stop_event_count=1)
    gc.collect()
    gc.freeze()
    scenario = create_scenario(simulator, options.nodes, options.seed, options.heights)
    if options.command == "plain":
        with measure_cpu("each run", options.count):
            for index in range(options.count):
                result = simulator.run(structs.replace(scenario, seed=options.seed + index))
                assert (result.ending, result.failures) == ("finished", ())
    elif options.command == "branch":
        measure_branches(engine, scenario)
    elif options.command == "record":
        request = ExploreRequest(options.seed, options.seconds * WORK_PER_SECOND, options=campaign.search)
        record_unit(engine, request, options.scenarios)
    else:
        lines = options.scenarios.read_bytes().splitlines()
        scenarios = [decode_scenario(line, simulator.protocol) for line in lines]
        if options.command == "minimize":
            measure_minimizer(engine, scenarios)
            return
        with measure_cpu(f"each of {len(scenarios)} runs", len(scenarios)), use_step_cache(engine):
            for scenario in scenarios:
                simulator.run(scenario)


if __name__ == "__main__":
    main()
