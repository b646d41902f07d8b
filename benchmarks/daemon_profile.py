"""Where the CPU time of a described daemon's fault-free runs goes.

    python benchmarks/daemon_profile.py CAMPAIGN --nodes 16 --count 3

It splits the time by process and processor mode, and then repeats one run to count and time the calls that
reach the supervisor.
"""

import argparse
import resource
import time
from collections import Counter
from functools import partial
from pathlib import Path

from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import SCENARIO_VERSION, Scenario
from forkhunt.runtimes.native.call_names import CALL_NAMES
from forkhunt.runtimes.native.process import Process
from forkhunt.simulator.simulator import Simulator, create_simulator

PARTS = ("supervisor", "supervisor's kernel", "daemon", "daemon's kernel")
SHOWN_CALL_COUNT = 12


def read_cpu_parts() -> list[float]:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return [seconds for usage in usages for seconds in (usage.ru_utime, usage.ru_stime)]


def create_scenario(simulator: Simulator, node_count: int, seed: int, heights: int = 10) -> Scenario:
    return Scenario(
        version=SCENARIO_VERSION,
        protocol=simulator.protocol.name,
        seed=seed,
        heights=heights,
        clients=simulator.client_names[-1:] * node_count,
        stakes=(1,) * node_count,
        crash_model="ext4",
    )


def print_calls(simulator: Simulator, scenario: Scenario) -> None:
    counts, seconds, initialize = Counter[str](), Counter[str](), Process.__init__

    def time_call(name, handler, *arguments):
        counts[name] += 1
        start = time.perf_counter()
        try:
            return handler(*arguments)
        finally:
            seconds[name] += time.perf_counter() - start

    def initialize_with_timers(process, *arguments):
        initialize(process, *arguments)
        for number, handler in process._handlers.items():
            process._handlers[number] = partial(time_call, CALL_NAMES[number], handler)

    Process.__init__ = initialize_with_timers
    simulator.run(scenario)
    print(f"{counts.total()} calls, {1000 * seconds.total():.0f} ms in their handlers")
    for name, count in counts.most_common(SHOWN_CALL_COUNT):
        print(f"{count:8} {name:16} {1000 * seconds[name]:6.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--count", type=int, default=3)
    options = parser.parse_args()
    campaign, builds = load_campaign(options.campaign)
    simulator = create_simulator(load_protocol(campaign.protocol), builds)
    # Loads the compiled kernel.
    simulator.run(create_scenario(simulator, 1, 0), stop_event_count=1)
    start = read_cpu_parts()
    for seed in range(options.count):
        simulator.run(create_scenario(simulator, options.nodes, seed))
    parts = [(end - first) / options.count for first, end in zip(start, read_cpu_parts(), strict=True)]
    shares = ", ".join(f"{name} {part / sum(parts):.0%}" for name, part in zip(PARTS, parts, strict=True))
    print(f"{sum(parts):.2f} core-seconds for each run: {shares}")
    print_calls(simulator, create_scenario(simulator, options.nodes, 0))


if __name__ == "__main__":
    main()
