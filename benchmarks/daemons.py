"""Determinism and cost of described daemons, on the builds of a campaign file.

    python benchmarks/daemons.py replay CAMPAIGN --scenario FILE --count 100 --jobs 4    a scenario's digests
    python benchmarks/daemons.py cost CAMPAIGN --nodes 4 --count 5                       10 heights, no faults
    python benchmarks/daemons.py search CAMPAIGN --count 4 --jobs 4 [--ordinary]       what a generator hits

`search` runs one generator for 5 core-minutes with each of `--count` seeds, without triage.
`replay` exits with 1 if digests differ.
"""

import argparse
import multiprocessing
import os
import sys
from collections import Counter
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from random import Random

from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.daemon_generator import DaemonGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.scenario import SCENARIO_VERSION, Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.observers.daemon_states import list_event_names
from forkhunt.simulator.simulator import Simulator, create_simulator

SEARCH_CORE_SECONDS = 300


@cache
def load_simulator(path: Path) -> Simulator:
    campaign, builds = load_campaign(path)
    return create_simulator(load_protocol(campaign.protocol), builds)


def replay_scenario(campaign_path: Path, scenario_path: Path, _index: int) -> str:
    result = load_simulator(campaign_path).run(load_scenario(scenario_path))
    return f"{result.trace_digest} ({result.ending}, {result.event_count} events)"


def check_replays(campaign_path: Path, scenario_path: Path, count: int, job_count: int) -> bool:
    with multiprocessing.get_context("spawn").Pool(job_count) as pool:
        digests = Counter(pool.imap(partial(replay_scenario, campaign_path, scenario_path), range(count)))
    for digest, replay_count in digests.items():
        print(f"{replay_count} of {count} replays: {digest}")
    return len(digests) == 1


def search_scenarios(path: Path, is_ordinary: bool, seed: int) -> Counter[str]:
    """Count the scenarios with each outcome. The first of each is saved beside the campaign file."""
    simulator, options = load_simulator(path), load_campaign(path)[0].search
    generator = Generator(Random(seed), simulator.protocol, simulator.client_names, options)
    series, counts = DaemonGenerator(generator, list_event_names(simulator)), Counter[str]()
    end_s = sum(os.times()[:4]) + SEARCH_CORE_SECONDS
    while sum(os.times()[:4]) < end_s:
        if is_ordinary:
            scenario = generator.generate_scenario(generator.choose_node_count())
        else:
            scenario = series.generate_scenario()
        series.add_run(scenario, result := simulator.run(scenario))
        outcomes = {
            "fork" if result.divergences else "failure" if result.failures else result.ending,
            *(f"{violation.client}: {violation.rule}" for violation in result.violations),
            *(f"{failure.client}: {failure.message.splitlines()[0]}" for failure in result.failures),
        }
        counts["scenarios"] += 1
        if new_outcomes := outcomes - counts.keys() - {"finished"}:
            saved_path = path.with_name(f"hit-{int(is_ordinary)}-{seed}-{counts['scenarios']}.json")
            saved_path.write_bytes(encode_scenario(scenario))
            print(f"{saved_path}: {'; '.join(sorted(new_outcomes))}", file=sys.stderr)
        counts.update(outcomes)
    return counts


def measure_search(path: Path, is_ordinary: bool, seeds: range, job_count: int) -> None:
    with multiprocessing.get_context("spawn").Pool(job_count) as pool:
        counts = sum(pool.imap(partial(search_scenarios, path, is_ordinary), seeds), Counter[str]())
    for outcome, count in counts.most_common():
        print(f"{count:6} {outcome}")


def read_memory_mib() -> float:
    """Return the proportional set size of this process and its children."""
    children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    size_kib = 0
    for pid in ("self", *children):
        # A child that has exited has no memory map.
        with suppress(ProcessLookupError):
            size_kib += int(Path(f"/proc/{pid}/smaps_rollup").read_text().partition("\nPss:")[2].split()[0])
    return size_kib / 1024


def measure_cost(path: Path, node_count: int, count: int) -> None:
    simulator = load_simulator(path)
    clients = (simulator.client_names * node_count)[:node_count]
    create_scenario = partial(Scenario, version=SCENARIO_VERSION, protocol=simulator.protocol.name)
    # Loads the compiled kernel.
    simulator.run(create_scenario(clients=clients[:1], stakes=(1,)), stop_event_count=1)
    sizes_mib: list[float] = []

    def observe_memory(_run, result):
        sizes_mib.append(read_memory_mib())
        return result

    for seed in range(count):
        start = sum(os.times()[:4])
        scenario = create_scenario(seed=seed, clients=clients, stakes=(1,) * node_count, crash_model="ext4")
        result = simulator.run(scenario, observers=[observe_memory])
        seconds = sum(os.times()[:4]) - start
        print(
            f"{node_count} nodes: {seconds:.2f} core-seconds, {sizes_mib[-1]:.0f} MiB at the end; "
            f"{result.ending}, {result.event_count} events, {len(result.failures)} client failures",
            flush=True,
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=("replay", "cost", "search"))
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--scenario", type=Path)
    parser.add_argument("--count", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--ordinary", action="store_true")
    options = parser.parse_args()
    if options.command == "search":
        seeds = range(options.seed, options.seed + options.count)
        measure_search(options.campaign, options.ordinary, seeds, options.jobs)
        return 0
    if options.command == "cost":
        measure_cost(options.campaign, options.nodes, options.count)
        return 0
    if options.scenario is None:
        parser.error("replay needs --scenario")
    return not check_replays(options.campaign, options.scenario, options.count, options.jobs)


if __name__ == "__main__":
    sys.exit(main())
