"""Checks beside a release campaign, overload and mass pre-emption, on the fleet of `cluster_fleet.py`.

Usage: python benchmarks/elastic_fleet.py [--steps checks overload preemption] [--hours 72] [--checks 182500]

Unlike there, a simulated worker takes `--compile-seconds` for each new set of builds.
"""

import argparse
import asyncio
import hashlib
import multiprocessing
import os
import random
import signal
import statistics
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import accumulate
from pathlib import Path

import fleet_agents
import fleet_results
from cluster_fleet import start_servers, write_builds
from fleet_figures import format_latencies
from fleet_store import add_store_options
from msgspec import structs

from forkhunt.cluster import tasks
from forkhunt.cluster.admin import checks
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.launcher import LocalCluster
from forkhunt.cluster.check_api import CheckSpec, CheckStatus, is_check_id
from forkhunt.cluster.host import processes
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.model.build import Build
from forkhunt.model.errors import UnavailableError

STEPS = ("checks", "overload", "preemption")
# The first group survives the pre-emption.
GROUP_COUNT = 5
# By identity: its share of the checks.
TEAM_WEIGHTS = {"team-0": 60, "team-1": 20, "team-2": 10, "team-3": 7, "team-4": 3}
BUDGET_WEIGHTS = {60: 30, 300: 40, 600: 25, 3600: 5}
BUG_SHARE = 0.1
BUGGY_COMMITS = [fleet_results.create_builds(f"buggy commit {index}")[0] for index in range(1000)]
BUGGY_DIGESTS = {hashlib.sha256(content).hexdigest() for content in BUGGY_COMMITS}
QUERY_INTERVAL_S = 0.05
TARGET_BUSY_SHARE = 0.9
MAX_RECOVERY_S = 300
THROTTLE_PERIOD_S = 0.2


class CompilingAgent(fleet_agents.SimulatedAgent):
    compile_seconds = 0.0

    def __init__(self, *arguments: object):
        super().__init__(*arguments)
        self._compiled_at: dict[str, float] = {}
        self._pool.prepare_builds = lambda _, builds: self._compile_builds(builds)

    async def _compile_builds(self, builds: dict) -> None:
        key = builds[fleet_results.CLIENT_NAMES[0]].digest
        await asyncio.sleep(
            self._compiled_at.setdefault(key, time.monotonic() + self.compile_seconds) - time.monotonic()
        )

    async def _fetch_inputs(self, assignment: tasks.Assignment) -> tuple[tasks.Outcome, float]:
        outcome, seconds = await super()._fetch_inputs(assignment)
        await self._compile_builds(builds := assignment.build_set.builds)
        has_bug = builds[fleet_results.CLIENT_NAMES[0]].digest in BUGGY_DIGESTS
        if has_bug and isinstance(assignment.task, tasks.ExploreTask) and not assignment.known.lengths:
            candidates = (fleet_results.create_reproduction(10_000),)
            outcome = structs.replace(outcome, result=structs.replace(outcome.result, candidates=candidates))
        return outcome, seconds

    async def _run_parts(self, assignment: tasks.Assignment) -> fleet_agents.TaskResult | None:
        started_at, result = time.monotonic(), await super()._run_parts(assignment)
        if is_check_id(assignment.task.id):
            with (self._directory.parents[1] / "check-leases.log").open("a") as file:
                print(started_at, time.monotonic(), tasks.count_parts(assignment.task), file=file)
        return result


def run_agents(*arguments: object) -> None:
    """Linux shares a busy core between sessions, and each server has one of its own."""
    processes.exit_with_parent(os.getppid())
    os.setsid()
    fleet_agents.run_agents(*arguments)


def start_agents(
    directory: Path, indexes: range, builds: dict[str, Build], arguments: argparse.Namespace, stack: ExitStack
) -> multiprocessing.Process:
    originals = {build.digest: build.path for build in builds.values()}
    process = multiprocessing.Process(target=run_agents, args=(directory, indexes, originals, arguments))
    process.start()
    stack.callback(process.kill)
    return process


def run_check(
    client: ClusterClient, spec: CheckSpec, content: bytes, directory: Path
) -> tuple[CheckStatus, float]:
    """Return the result, and the seconds from the upload until the client has it."""
    check_id, started_at = checks.create_check_id(), time.monotonic()
    status = checks.start_check(client, check_id, spec, write_builds(directory / check_id, [content]))
    status = checks.wait_for_verdict(lambda: client.get_check(check_id), status, 3600, lambda _: None)
    return status, time.monotonic() - started_at


class GateLoad:
    """Queries the gate as a release script does, through every coordinator, during the block."""

    def __init__(self, client: ClusterClient, campaign: str):
        self._latencies: list[float] = []
        self._refusal_count = 0
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._send_queries, args=(client, campaign))

    def __enter__(self) -> None:
        self._thread.start()

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        self._thread.join()
        print(f"gate: {format_latencies(self._latencies)}, {self._refusal_count} refused")

    def _send_queries(self, client: ClusterClient, campaign: str) -> None:
        while not self._is_stopped.wait(QUERY_INTERVAL_S):
            started_at = time.monotonic()
            try:
                client.get_verdict(campaign)
            except UnavailableError:
                self._refusal_count += 1
            self._latencies.append(time.monotonic() - started_at)


def measure_checks(local: LocalCluster, campaign: str, arguments: argparse.Namespace) -> None:
    """Checks arrive at random. Halfway, the busiest team adds `--burst` at once."""
    directory, generator, futures = local.cluster.directory, random.Random(0), []
    for team in TEAM_WEIGHTS:
        issue_certificate(directory / "tls", team, "checker")
    clients = {team: ClusterClient(local.cluster, team) for team in TEAM_WEIGHTS}
    started_at = time.monotonic()
    with ThreadPoolExecutor(arguments.check_count + arguments.burst) as executor:
        for index in range(arguments.check_count):
            teams = generator.choices(list(TEAM_WEIGHTS), list(TEAM_WEIGHTS.values()))
            for team in teams + ["team-0"] * (arguments.burst if index == arguments.check_count // 2 else 0):
                [budget_s] = generator.choices(list(BUDGET_WEIGHTS), list(BUDGET_WEIGHTS.values()))
                has_bug = generator.random() < BUG_SHARE
                content = fleet_results.create_builds(f"{'buggy ' * has_bug}commit {len(futures)}")[0]
                spec = CheckSpec(campaign, {}, budget_s)
                futures.append((has_bug, executor.submit(run_check, clients[team], spec, content, directory)))
            time.sleep(generator.expovariate(arguments.checks_per_day / 86_400))
    results = [(has_bug, *future.result()) for has_bug, future in futures]
    verdicts = Counter(
        f"{'buggy' if has_bug else 'correct'} {status.verdict}" for has_bug, status, _ in results
    )
    print(f"{len(results)} checks in {time.monotonic() - started_at:.0f} s: {dict(verdicts)}")
    excesses = [seconds - status.spec.budget_s for _, status, seconds in results]
    p95 = statistics.quantiles(excesses, n=20, method="inclusive")[-1]
    print(f"time to the verdict minus the budget: p95 {p95:.0f} s, max {max(excesses):.0f} s")
    for budget_s in BUDGET_WEIGHTS:
        if rows := [
            (item.budget_cpu_seconds, seconds)
            for _, item, seconds in results
            if item.spec.budget_s == budget_s
        ]:
            used, times = zip(*rows, strict=True)
            print(
                f"budget {budget_s} s: {len(rows)} checks use at most {max(used):.0f} s;",
                f"verdict after a median of {statistics.median(times):.0f} s, at most {max(times):.0f} s",
            )
    leases = [
        [*map(float, line.split())] for line in (directory / "check-leases.log").read_text().splitlines()
    ]
    changes = sorted(item for start, end, count in leases for item in ((start, count), (end, -count)))
    peak_count, executor_count = (
        max(accumulate(count for _, count in changes)),
        arguments.agents * arguments.executors,
    )
    print(f"checks hold at most {peak_count:.0f} executors, or {peak_count / executor_count:.1%}")
    shares = list_busy_shares(directory, set(range(arguments.agents)), started_at, arguments.executors)
    print(f"busy executors meanwhile: {statistics.mean(shares):.1%}")


def list_busy_shares(directory: Path, indexes: set[int], start: float, executor_count: int) -> list[float]:
    """Return the busy share of the agents `indexes` in each whole second since `start`."""
    counts = [0] * (int(time.monotonic() - start) + 1)
    for part in fleet_agents.read_parts(directory):
        if part.agent in indexes and part.end > start:
            # Counted at the middle of each second.
            for time_s, change in (part.start, 1), (part.end, -1):
                counts[min(len(counts) - 1, max(0, round(time_s - start)))] += change
    return [count / (len(indexes) * executor_count) for count in accumulate(counts[:-1])]


def wait_until_busy(
    directory: Path, indexes: set[int], start: float, arguments: argparse.Namespace
) -> list[float]:
    """Return `list_busy_shares` once it has met the target for `--seconds`, or after `MAX_RECOVERY_S`."""
    shares, length = [0.0], int(arguments.seconds)
    while len(shares) < MAX_RECOVERY_S and min(shares[-length:]) < TARGET_BUSY_SHARE:
        time.sleep(arguments.seconds)
        shares = list_busy_shares(directory, indexes, start, arguments.executors)
    return shares


def format_recovery(shares: list[float]) -> str:
    last_low = max((index for index, share in enumerate(shares) if share < TARGET_BUSY_SHARE), default=-1)
    recovery = "never" if last_low == len(shares) - 1 else f"from {last_low + 1} s on"
    samples = " ".join(f"{share:.0%}" for share in shares[::5])
    return f"{TARGET_BUSY_SHARE:.0%} busy {recovery}; lowest {min(shares):.0%}; every 5 s: {samples}"


def measure_overload(local: LocalCluster, arguments: argparse.Namespace) -> None:
    """For twice `--seconds`, the coordinators run only for `--overload-share` of the time."""
    directory, indexes = local.cluster.directory, set(range(arguments.agents))
    process_ids, started_at = list(map(local.get_process_id, local.get_nodes()[3:6])), time.monotonic()
    phases = (signal.SIGSTOP, 1 - arguments.overload_share), (signal.SIGCONT, arguments.overload_share)
    while time.monotonic() < started_at + 2 * arguments.seconds:
        for number, share in phases:
            for process_id in process_ids:
                os.kill(process_id, number)
            time.sleep(share * THROTTLE_PERIOD_S)
    ended_at, shares = time.monotonic(), list_busy_shares(directory, indexes, started_at, arguments.executors)
    print(f"in the overload: {format_recovery(shares)}")
    print(f"after it: {format_recovery(wait_until_busy(directory, indexes, ended_at, arguments))}")
    kinds = Counter(part.kind for part in fleet_agents.read_parts(directory) if part.start > started_at)
    print(f"repeated parts since its start: {kinds['repeated'] / kinds.total():.1%}")


def measure_preemption(
    local: LocalCluster,
    groups: list[multiprocessing.Process],
    builds: dict[str, Build],
    arguments: argparse.Namespace,
    stack: ExitStack,
) -> None:
    """The scheduler starts again with the workers, which have new names and empty caches."""
    directory, indexes = local.cluster.directory, set(range(0, arguments.agents, GROUP_COUNT))
    scheduler = next(node for node in local.get_nodes() if node.name == "coordinator-0")
    for process_id in (*(process.pid for process in groups[1:]), local.get_process_id(scheduler)):
        os.kill(process_id, signal.SIGKILL)
    killed_at = time.monotonic()
    time.sleep(arguments.seconds)
    print(
        f"survivors: {format_recovery(list_busy_shares(directory, indexes, killed_at, arguments.executors))}"
    )
    returned_at = time.monotonic()
    local.start_nodes([scheduler])
    for start in range(arguments.agents + 1, arguments.agents + GROUP_COUNT):
        start_agents(
            directory, group := range(start, 2 * arguments.agents, GROUP_COUNT), builds, arguments, stack
        )
        indexes.update(group)
    shares = wait_until_busy(directory, indexes, returned_at, arguments)
    print(f"all, after the return: {format_recovery(shares)}")


def run_benchmark(directory: Path, arguments: argparse.Namespace, stack: ExitStack) -> None:
    fleet_agents.SimulatedAgent, CompilingAgent.compile_seconds = CompilingAgent, arguments.compile_seconds
    local = start_servers(directory, arguments, stack)
    contents = fleet_results.create_builds(fleet_results.BUGGY_RELEASE if arguments.has_bug else "correct")
    builds, client = write_builds(directory / "builds", contents), ClusterClient(local.cluster, "admin")
    campaign = client.start_campaign(fleet_results.create_spec(contents), builds).id
    indexes = (range(start, arguments.agents, GROUP_COUNT) for start in range(GROUP_COUNT))
    groups = [start_agents(directory, group, builds, arguments, stack) for group in indexes]
    shares = wait_until_busy(directory, set(range(arguments.agents)), time.monotonic(), arguments)
    print(f"all, after the start: {format_recovery(shares)}")
    if not all(process.is_alive() for process in groups):
        raise SystemExit("a process of simulated workers has failed")
    if "checks" in arguments.steps:
        with GateLoad(client, campaign):
            measure_checks(local, campaign, arguments)
    for node in local.get_nodes()[3:6]:
        resident_pages = int(Path(f"/proc/{local.get_process_id(node)}/statm").read_text().split()[1])
        print(f"{node.name}: {resident_pages * os.sysconf('SC_PAGESIZE') >> 20} MiB")
    if "overload" in arguments.steps:
        with GateLoad(client, campaign):
            measure_overload(local, arguments)
    if "preemption" in arguments.steps:
        with GateLoad(client, campaign):
            measure_preemption(local, groups, builds, arguments, stack)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--check-count", type=int, default=60, help="of those that arrive one by one")
    parser.add_argument("--checks-per-day", type=float, default=50_000, help="100 times the target")
    parser.add_argument("--burst", type=int, default=40, help="further checks of one team")
    parser.add_argument("--compile-seconds", type=float, default=20)
    parser.add_argument("--transfer-seconds", type=float, default=0, help="add this to each download")
    parser.add_argument("--seconds", type=float, default=30, help="until the pre-empted workers return")
    parser.add_argument("--overload-share", type=float, default=0.2, help="of a core, for each coordinator")
    parser.add_argument("--first-port", type=int, help="of the six servers; by default free ones")
    parser.add_argument("--no-peers", action="store_true", help="no agent serves builds")
    parser.add_argument("--directory", type=Path, help="for the cluster; by default a temporary one")
    parser.set_defaults(build_mb=0)
    add_store_options(parser)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory, ExitStack() as stack:
        run_benchmark(arguments.directory or Path(temporary_directory), arguments, stack)
