"""Gate latency, server CPU and failover time, under simulated workers that speak the real protocol.

Usage: python benchmarks/cluster_fleet.py [--hours 72] [--releases 27 --checks 182500] [--build-mb 100]

With --remote, --directory configures servers that run on other machines, on what `fleet_store.py` wrote.
"""

import argparse
import asyncio
import hashlib
import math
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import uvloop
from fleet_agents import read_parts, run_agents
from fleet_figures import compute_overlap_s, format_coverage_delay, format_latencies
from fleet_results import BUGGY_RELEASE, CLIENT_NAMES, WASM_HEADER, create_builds, create_spec
from fleet_store import RELEASE_HOURS, add_store_options, write_store

from forkhunt.cluster import api
from forkhunt.cluster.admin.client import READ_TIMING, ClusterClient
from forkhunt.cluster.admin.launcher import LocalCluster, initialize_cluster
from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.cluster.host import processes
from forkhunt.cluster.storage.server import CHECKPOINT_NAME
from forkhunt.cluster.transport import peers
from forkhunt.model.build import Build
from forkhunt.model.errors import UnavailableError

AGENTS_PER_PROCESS = 250
STEPS = ("steady", "failover", "restart", "upgrade", "next-release")
# They are opened before the measurement. A query's latency includes its wait for one.
GATE_CONNECTION_COUNT = 32
QUERIES_PER_SECOND = 200


async def measure_gate(cluster: Cluster, campaign: str, index: int, seconds: float) -> str:
    refusals, connections = [], asyncio.Semaphore(GATE_CONNECTION_COUNT)

    async def query_gate() -> float:
        started_at = time.monotonic()
        try:
            async with (
                asyncio.timeout(READ_TIMING[0]),
                connections,
                coordinator.open_request("GET", f"/v1/gate/{campaign}") as response,
            ):
                msgspec.json.decode(await response.read(), type=api.Verdict)
        except (UnavailableError, TimeoutError) as error:
            refusals.append(error)
        return time.monotonic() - started_at

    async with peers.create_session(cluster, "reader") as session:
        coordinator = peers.connect_coordinators(session, cluster)[index]
        await asyncio.gather(*(query_gate() for _ in range(GATE_CONNECTION_COUNT)))
        queries, started_at = [], time.monotonic()
        for number in range(int(seconds * QUERIES_PER_SECOND)):
            await asyncio.sleep(started_at + number / QUERIES_PER_SECOND - time.monotonic())
            queries.append(asyncio.create_task(query_gate()))
        return f"{format_latencies(await asyncio.gather(*queries))}, {len(refusals)} refused"


async def measure_scrape(cluster: Cluster) -> str:
    async with peers.create_session(cluster, "reader") as session:
        started_at = time.monotonic()
        with suppress(UnavailableError):
            async with peers.connect_coordinators(session, cluster)[0].open_request(
                "GET", "/metrics"
            ) as response:
                return f"{len(await response.read()):,} bytes in {time.monotonic() - started_at:.2f} s"
        return "refused"


def measure_failover(local: LocalCluster, client: ClusterClient, campaign: str) -> str:
    """Time the first verdict after each server is paused, five times, and after it is killed."""
    latencies = []
    for node in local.get_nodes()[:6]:
        for number in [signal.SIGSTOP] * 5 + [signal.SIGKILL]:
            process_id = local.get_process_id(node)
            os.kill(process_id, number)
            started_at = time.monotonic()
            client.get_verdict(campaign)
            latencies.append(time.monotonic() - started_at)
            if number == signal.SIGSTOP:
                os.kill(process_id, signal.SIGCONT)
            time.sleep(0.5)
        if node.name.startswith("coordinator"):
            shutil.rmtree(local.cluster.directory / node.name)
        print(f"{node.name} is ready {wait_until_ready(local):.1f} s after its restart")
    return format_latencies(latencies)


def wait_until_ready(local: LocalCluster) -> float:
    started_at = time.monotonic()
    local.wait_until_ready()
    return time.monotonic() - started_at


def write_builds(directory: Path, contents: Sequence[bytes]) -> dict[str, Build]:
    directory.mkdir(exist_ok=True)
    builds = {}
    for index, content in enumerate(contents):
        build = Build(hashlib.sha256(content).hexdigest(), "wasm", directory / f"client{index}")
        build.path.write_bytes(content)
        builds[build.path.name] = build
    return builds


def count_read_bytes(process_id: int) -> int:
    """Return what a process has read from files and sockets: `rchar` of proc_pid_io(5)."""
    return int(Path(f"/proc/{process_id}/io").read_text().split()[1])


def format_memory(process_id: int) -> str:
    """Return `VmRSS` and `VmHWM` of proc_pid_status(5)."""
    fields = dict(line.split(":") for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
    resident, peak = (int(fields[key].split()[0]) >> 10 for key in ("VmRSS", "VmHWM"))
    return f"{resident} MiB (peak {peak})"


def measure_restart(local: LocalCluster) -> None:
    """Start all coordinators at once on empty directories. After an upgrade they read the same checkpoint."""
    coordinators = local.get_nodes()[3:6]
    for node in coordinators:
        os.kill(local.get_process_id(node), signal.SIGKILL)
    time.sleep(1)
    for node in coordinators:
        shutil.rmtree(local.cluster.directory / node.name)
    print(f"all coordinators are ready {wait_until_ready(local):.1f} s after their restart")
    for node in coordinators:
        pid = local.get_process_id(node)
        print(f"{node.name}: {processes.get_cpu_seconds(pid):.1f} CPU seconds, {format_memory(pid)}")


def measure_upgrade(local: LocalCluster) -> None:
    """Without the storage nodes' checkpoints, the coordinators start as a release of another version does."""
    directory, started_at = local.cluster.directory, time.monotonic()

    def delete_checkpoints() -> None:
        for path in directory.glob(f"storage-*/{CHECKPOINT_NAME}"):
            path.unlink()

    delete_checkpoints()
    options = "--prepare", "--index", "0", "--cluster", directory, "--data-dir", directory / "coordinator-0"
    for name in ("the preparation", "its repeat"):
        subprocess.run([sys.executable, "-m", "forkhunt", "coordinator", *options], check=True)
        print(f"{name} ends after {time.monotonic() - started_at:.0f} s")
    for index, node in enumerate(local.get_nodes()[3:6]):
        if index == 0:
            delete_checkpoints()
        os.kill(local.get_process_id(node), signal.SIGKILL)
        time.sleep(1)
        seconds = wait_until_ready(local)
        print(f"{node.name} is ready after {seconds:.1f} s, {format_memory(local.get_process_id(node))}")


def get_run_queue_seconds(process_id: int) -> float:
    """Return how long the main thread was runnable without a core. With much of it, latencies mean little."""
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[1]) / 1e9


def measure_steady_state(
    cluster: Cluster, servers: dict[str, int], campaign: str, arguments: argparse.Namespace
) -> None:
    cpu_before = {name: processes.get_cpu_seconds(pid) for name, pid in servers.items()}
    waits_before = {name: get_run_queue_seconds(pid) for name, pid in servers.items()}
    start = time.monotonic()
    for index in (2, 0):
        latencies = uvloop.run(measure_gate(cluster, campaign, index, arguments.seconds / 2))
        print(f"gate on coordinator-{index}: {latencies}")
    end = time.monotonic()
    cpu_seconds = {name: processes.get_cpu_seconds(pid) - cpu_before[name] for name, pid in servers.items()}
    parts, shares = read_parts(cluster.directory), Counter()
    unit_count = (
        sum(part.kind == "explore" and start < part.end < end for part in parts) / arguments.executors
    )
    for name, pid in servers.items():
        print(
            f"{name}: {cpu_seconds[name] / (end - start):.2f} cores,",
            f"{1000 * cpu_seconds[name] / max(1, unit_count):.1f} ms for each unit, {format_memory(pid)},",
            f"{(get_run_queue_seconds(pid) - waits_before[name]) / (end - start):.0%} runnable but waiting,",
            f"{count_read_bytes(pid) / 1e9:.1f} GB read since its start",
        )
    print(f"/metrics on coordinator-0: {uvloop.run(measure_scrape(cluster))}")
    executor_seconds = (end - start) * arguments.agents * arguments.executors
    for part in parts:
        shares[part.kind] += compute_overlap_s(part, start, end) / executor_seconds
    kinds = ", ".join(f"{kind} {share:.1%}" for kind, share in shares.most_common())
    print(
        f"busy executors: {shares.total():.1%}; {kinds}; unrepeated {shares.total() - shares['repeated']:.1%}"
    )
    if shares["explore"]:
        searches = (part for part in parts if part.kind == "explore")
        print(f"new coverage is in use everywhere {format_coverage_delay(searches, start, end)}")


def measure_next_release(
    cluster: Cluster, client: ClusterClient, seconds: float, executor_count: int
) -> None:
    """Time a campaign on builds without the bugs, and its rechecks and reruns."""
    contents = create_builds("next")
    spec = create_spec(contents, duration_s=seconds)
    started_at = time.monotonic()
    campaign = client.start_campaign(spec, write_builds(cluster.directory / "next", contents)).id
    while (status := client.get_campaign(campaign)).task_counts.get("recheck"):
        time.sleep(0.2)
    print(f"the next release has rechecked all findings after {time.monotonic() - started_at:.0f} s")
    awaited_codes = {"work", "omitted_hits"}
    while not status.close_reason or (
        status.verdict.reasons and all(item.code in awaited_codes for item in status.verdict.reasons)
    ):
        for reason in status.verdict.reasons:
            if reason.code == "omitted_hits" and (subject := reason.subject):
                print(f"it needs a waiver: {reason.message}")
                client.make_decision(api.DecisionRequest(subject, "waive", subject, "a benchmark", campaign))
        time.sleep(0.2)
        status = client.get_campaign(campaign)
    reasons = [reason.message for reason in status.verdict.reasons]
    print(
        f"its {seconds:g} s campaign is {status.verdict.verdict}",
        f"after {time.monotonic() - started_at:.0f} s",
        *reasons,
    )
    check_seconds = {kind: status.cpu_seconds.get(kind, 0.0) for kind in ("recheck", "rerun")}
    total_s = sum(check_seconds.values())
    print(
        *(f"{kind} {value:,.0f} core-seconds," for kind, value in check_seconds.items()),
        f"or {total_s / sum(status.cpu_seconds.values()):.2%} of its CPU,",
        f"and {total_s / (executor_count * 3600 * RELEASE_HOURS):.4%} of {RELEASE_HOURS} hours on this fleet",
    )
    print(f"its gate on coordinator-2: {uvloop.run(measure_gate(cluster, campaign, 2, seconds))}")


def measure_start(cluster: Cluster, campaign: str, arguments: argparse.Namespace) -> None:
    started_at, directory = time.monotonic(), cluster.directory
    while (count := len({part.agent for part in read_parts(directory)})) < arguments.agents:
        print(f"{count} agents work after {time.monotonic() - started_at:.0f} s")
        if time.monotonic() > started_at + arguments.start_timeout_s:
            if count == 0:
                raise TimeoutError(f"no agent has started a task; see {directory / 'agents.log'}")
            return
        latencies = uvloop.run(measure_gate(cluster, campaign, 2, min(10, arguments.seconds)))
        print(f"gate on coordinator-2: {latencies}")
    first_starts = {part.agent: part.start for part in reversed(read_parts(directory))}
    print(f"every agent works after {max(first_starts.values()) - started_at:.1f} s")
    last_download_at = max(path.stat().st_mtime for path in directory.glob("agents/*/builds"))
    download_s = last_download_at - time.time() + time.monotonic() - started_at
    print(f"every agent has its builds after {download_s:.1f} s")


def start_servers(directory: Path, arguments: argparse.Namespace, stack: ExitStack) -> LocalCluster:
    ports = range(arguments.first_port, arguments.first_port + 6) if arguments.first_port else ()
    addresses = [Endpoint("127.0.0.1", port) for port in ports]
    initialize_cluster(directory, addresses[:3], addresses[3:])
    # The preloaded records are of a campaign on the small builds.
    if arguments.store:
        for index in range(3):
            shutil.copytree(arguments.store, directory / f"storage-{index}")
    elif not arguments.build_mb:
        # Another process, because this one forks the agents.
        writer = multiprocessing.Process(target=write_store, args=(directory / "storage-0", arguments))
        writer.start()
        writer.join()
        for index in (1, 2):
            shutil.copytree(directory / "storage-0", directory / f"storage-{index}")
    local = LocalCluster(directory, is_detached=False)
    stack.callback(local.stop_nodes)
    local.start_nodes()
    print(f"all servers are ready after {wait_until_ready(local):.1f} s")
    return local


def run_benchmark(directory: Path, arguments: argparse.Namespace, stack: ExitStack) -> None:
    local = None if arguments.remote else start_servers(directory, arguments, stack)
    contents = create_builds(BUGGY_RELEASE if arguments.has_bug else "correct")
    if arguments.build_mb:
        contents = [WASM_HEADER + random.randbytes(int(arguments.build_mb * 1e6)) for _ in CLIENT_NAMES]
    spec, builds = create_spec(contents), write_builds(directory / "builds", contents)
    del contents
    originals = {build.digest: build.path for build in builds.values()}
    client = ClusterClient(cluster := Cluster(directory), "admin")
    campaign = client.start_campaign(spec, builds).id
    process_count = math.ceil(arguments.agents / AGENTS_PER_PROCESS)
    for start in range(process_count):
        indexes = range(start, arguments.agents, process_count)
        # The workers of an aged campaign have had its builds for hours.
        agent_arguments = directory, indexes, originals, arguments, arguments.hours > 0
        process = multiprocessing.Process(target=run_agents, args=agent_arguments)
        process.start()
        stack.callback(process.kill)
    measure_start(cluster, campaign, arguments)
    if "steady" in arguments.steps:
        time.sleep(arguments.seconds / 2)
        servers = {node.name: local.get_process_id(node) for node in local.get_nodes()[:6]} if local else {}
        measure_steady_state(cluster, servers, campaign, arguments)
    if local and "failover" in arguments.steps:
        print(f"first verdict after a fault: {measure_failover(local, client, campaign)}")
    if local and "restart" in arguments.steps:
        measure_restart(local)
    if local and "upgrade" in arguments.steps:
        measure_upgrade(local)
    if "next-release" in arguments.steps:
        client.stop_campaign(campaign)
        measure_next_release(cluster, client, arguments.seconds, arguments.agents * arguments.executors)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    parser.add_argument("--start-timeout-s", type=float, default=120, help="for every agent to get a task")
    parser.add_argument("--first-port", type=int, help="of the six servers; by default free ones")
    parser.add_argument("--seconds", type=float, default=60, help="of measurement")
    parser.add_argument("--build-mb", type=float, default=0, help="use five builds of this size")
    parser.add_argument("--transfer-seconds", type=float, default=0, help="add this to each download")
    parser.add_argument("--no-peers", action="store_true", help="no agent serves builds")
    parser.add_argument("--directory", type=Path, help="for the cluster; by default a temporary one")
    parser.add_argument("--remote", action="store_true", help="start no servers")
    add_store_options(parser)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory, ExitStack() as stack:
        run_benchmark(arguments.directory or Path(temporary_directory), arguments, stack)
