"""The CPU time and memory of an Ethereum cluster until its first finalization.

    python benchmarks/ethereum_costs.py CAMPAIGN --nodes 16 --validators 1200

`--runs` selects from `first`, a run that fills the step cache; `shared`, the same nodes with a partition in
slot 0, so that only their start-up is cached; and `repeated`, the first run again without the cache.
"""

import argparse
import time
from pathlib import Path

import psutil
from msgspec import structs

from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Match, Partition, Scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.protocols.ethereum.plugin import EthereumGenesis
from forkhunt.protocols.ethereum.slots import GENESIS_MS, SLOT_MS
from forkhunt.runtimes.step_cache import create_step_cache, select_step_cache
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator, create_simulator

RUN_NAMES = ("first", "shared", "repeated")


def read_cpu_seconds() -> float:
    """Snapshots outlive a run, so this includes the processes that have not ended."""
    process = psutil.Process()
    return sum(sum(member.cpu_times()[:4]) for member in (process, *process.children()))


def measure_run(name: str, simulator: Simulator, scenario: Scenario) -> None:
    sizes = []

    def measure_memory(_run: object, result: RunResult) -> RunResult:
        sizes.extend(child.memory_full_info().pss for child in psutil.Process().children())
        return result

    cpu_s, wall_s = read_cpu_seconds(), time.monotonic()
    result = simulator.run(scenario, observers=[measure_memory])
    print(
        f"{name}: {read_cpu_seconds() - cpu_s:.1f} core-seconds, {time.monotonic() - wall_s:.0f} s, "
        f"{sum(sizes) / 2**30:.1f} GiB, {result.ending}, {len(result.violations)} violations, "
        f"digest {result.trace_digest[:12]}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--lodestar-nodes", type=int, default=4, help="the others run Prysm")
    parser.add_argument("--validators", type=int, default=64)
    parser.add_argument("--runs", nargs="+", choices=RUN_NAMES, default=RUN_NAMES)
    options = parser.parse_args()
    simulator = create_simulator(load_protocol("ethereum"), load_campaign(options.campaign)[1])
    clients = ["lodestar"] * options.lodestar_nodes + ["prysm"] * (options.nodes - options.lodestar_nodes)
    genesis = EthereumGenesis(validator_count=options.validators)
    scenario = create_scenario(simulator.protocol, clients, heights=2, genesis=genesis)
    partition = Partition(at=Match(time_ms=GENESIS_MS), nodes=(0,), duration_ms=SLOT_MS)
    # Loads the compiled kernel.
    simulator.run(create_scenario(simulator.protocol, ["prysm"]), stop_event_count=1)
    cache = create_step_cache(simulator.runtimes.values())
    for name in options.runs:
        if name == "repeated":
            cache.disable()
        with select_step_cache(cache):
            measure_run(name, simulator, structs.replace(scenario, rules=(partition,) * (name == "shared")))
    cache.clear()


if __name__ == "__main__":
    main()
