"""A coordinator's CPU time for each operation, against the age of a campaign and the history before it.

Usage: python benchmarks/fleet_costs.py [--ages 1 8 32 72 | --histories 0 9 18 27 --hours 72]

It runs the real policy, recorder, reducer and gate without I/O, so a busy machine changes the figures little.
"""

import argparse
import gc
import json
import time
import tracemalloc
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import TypeVar

import fleet_results as results
import msgspec
from fleet_store import History, add_store_options, create_history

from forkhunt.cluster import records, tasks
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.worker.results import SampleThinner

T = TypeVar("T")

ROUND_COUNT = 300
# 500 a day, with 27 releases a year.
CHECKS_PER_RELEASE = 6760


class Costs:
    """The mean CPU time of each operation."""

    def __init__(self) -> None:
        self._seconds, self._counts = Counter(), Counter()

    def measure_call(self, name: str, function: Callable[..., T], *arguments: object) -> T:
        started_at = time.process_time()
        result = function(*arguments)
        self._seconds[name] += time.process_time() - started_at
        self._counts[name] += 1
        return result

    def compute_means(self) -> dict[str, float]:
        return {f"{name}, ms": 1000 * self._seconds[name] / count for name, count in self._counts.items()}


def measure_search(history: History, arguments: argparse.Namespace, costs: Costs) -> None:
    """Every worker holds a unit. In each round one submits it and polls, and a reader gets the verdict."""
    workers = [f"machine-{index}/0" for index in range(arguments.agents)]
    size, thinner = arguments.executors, SampleThinner()
    for worker in workers:
        history.poll_tasks(worker, size, 0)
    held = {worker: history.poll_tasks(worker, size, size) for worker in workers}
    campaign = history.state.campaigns[results.BUGGY_SPEC.get_id()]
    for worker in workers[-ROUND_COUNT:]:
        for assignment in held[worker]:
            if isinstance(task := assignment.task, tasks.ExploreTask):
                outcome, seconds = results.simulate_unit(task, assignment.limits, has_bug=True)
                outcome = thinner.thin_samples(task.build_set, outcome)
                costs.measure_call("Result", history.submit_outcome, worker, task, outcome, seconds)
        costs.measure_call("Pass", history.poll_tasks, worker, size, size)
        costs.measure_call("Verdict", gate.evaluate_gate, history.state, campaign)
        costs.measure_call("Status", history.get_status, campaign.id)


def measure_age(arguments: argparse.Namespace) -> dict[str, float]:
    history, costs = create_history(arguments), Costs()
    # The log is no part of a coordinator's memory, so the collector must not visit it.
    gc.freeze()
    measure_search(history, arguments, costs)
    data = checkpoint.compress_checkpoint(
        costs.measure_call("Encoding", msgspec.msgpack.encode, history.state)
    )
    costs.measure_call("Loading", checkpoint.decode_checkpoint, data)
    tracemalloc.start()
    state = checkpoint.decode_checkpoint(data)
    state_size = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    del state
    history.save_record(records.CampaignClosed(results.BUGGY_SPEC.get_id(), "stopped", 0.0))
    campaign = history.state.campaigns[history.start_release("next")]
    builds = history.get_builds(campaign.id)
    for _ in range(ROUND_COUNT // 10):
        costs.measure_call("Next release's verdict", gate.evaluate_gate, history.state, campaign)
    scenario_count = reruns.count_open_scenarios(history.state, builds) + len(
        builds.get_tasks(tasks.RerunTask)
    )
    owed_s = len(builds.rechecks) * results.RECHECK_SECONDS + scenario_count * results.RERUN_SECONDS_PER_HIT
    return costs.compute_means() | {
        "State, MiB": state_size >> 20,
        "Next release's checks, core-seconds": owed_s,
    }


def print_results(label: str, ages: list[float], rows: list[dict[str, float]]) -> None:
    """Print a Markdown table, and a Mermaid chart of each cost."""
    print(f"| {label} |", " | ".join(rows[0]), "|\n" + "|---" * (len(rows[0]) + 1) + "|")
    for age, row in zip(ages, rows, strict=True):
        print(f"| {age:g} |", " | ".join(f"{value:,.{2 * (value < 10)}f}" for value in row.values()), "|")
    for name in rows[0]:
        values = [round(row[name], 2) for row in rows]
        print(f"\n```mermaid\nxychart-beta\n    x-axis {label} {json.dumps([f'{age:g}' for age in ages])}")
        print(f"    y-axis {json.dumps(name)} 0 --> {1.2 * max(values):.2f}\n    line {values}\n```")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ages", type=float, nargs="+", default=(1, 8, 32, 72), help="in hours")
    parser.add_argument(
        "--histories", type=int, nargs="+", help="vary the earlier releases instead, in hour --hours"
    )
    parser.add_argument("--jobs", type=int, default=1)
    add_store_options(parser)
    arguments = parser.parse_args()
    changes = [{"hours": hours} for hours in arguments.ages]
    if arguments.histories:
        changes = [{"releases": count, "checks": count * CHECKS_PER_RELEASE} for count in arguments.histories]
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as executor:
        rows = list(
            executor.map(measure_age, [argparse.Namespace(**vars(arguments) | item) for item in changes])
        )
    print_results("Releases" if arguments.histories else "Hour", arguments.histories or arguments.ages, rows)
