"""Compares the work clock with CPU time, on the generated scenarios of some campaigns.

Usage: python benchmarks/work_clock.py CAMPAIGN.toml...
"""

import argparse
import os
from pathlib import Path
from random import Random

from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.fuzzer.generator import Generator
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, WorkBudget


def read_cpu_seconds() -> float:
    """Include the processes of native nodes."""
    return sum(os.times()[:4])


def measure_campaign(path: Path, work: int) -> None:
    campaign, builds = load_campaign(path)
    simulator = create_engine(campaign.protocol, builds).simulator
    generator = Generator(Random(1), simulator.protocol, simulator.client_names, campaign.search)
    # The first pass only fills the caches.
    for limit in (work // 4, work):
        budget, started_at, run_count = WorkBudget(limit), read_cpu_seconds(), 0
        while not budget.is_spent:
            scenario = generator.generate_scenario(generator.choose_node_count())
            simulator.run(scenario, work_limit=budget.remaining)
            run_count += 1
    ratio = (read_cpu_seconds() - started_at) * WORK_PER_SECOND / budget.spent
    print(f"{path}: {run_count} runs, {ratio:.2f} CPU seconds for each second of work")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", type=Path, nargs="+")
    parser.add_argument("--seconds", type=int, default=12)
    arguments = parser.parse_args()
    for path in arguments.campaigns:
        measure_campaign(path, arguments.seconds * WORK_PER_SECOND)


if __name__ == "__main__":
    main()
