"""Gate latency, server CPU and failover time, under simulated workers that speak the real protocol.

Usage: python benchmarks/cluster_fleet.py --agents 1000 [--hours 1] [--build-mb 100] [--directory DIR]

With --remote, DIR configures servers that already run on other machines, on what `fleet_store.py` wrote.
"""

import argparse
import asyncio
import hashlib
import multiprocessing
import os
import random
import shutil
import signal
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import msgspec
import uvloop
from fleet_agents import EXECUTORS_PER_AGENT, read_parts, run_agents
from fleet_figures import compute_overlap_s, format_coverage_delay, format_latencies
from fleet_results import FIXED_BUILD
from fleet_store import SMALL_BUILDS, add_store_options, create_spec, write_store

from forkhunt.cluster import api
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.launcher import LocalCluster, initialize_cluster
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host import processes
from forkhunt.cluster.transport import peers
from forkhunt.model.build import Build
from forkhunt.model.errors import UnavailableError

AGENT_PROCESS_COUNT = 8
LARGE_BUILD_COUNT = 5
# They are opened before the measurement. A query's latency includes its wait for one.
GATE_CONNECTION_COUNT = 32
QUERIES_PER_SECOND = 200


async def measure_gate(cluster: Cluster, campaign: str, index: int, seconds: float) -> str:
    refusals, connections = [], asyncio.Semaphore(GATE_CONNECTION_COUNT)

    async def query_gate() -> float:
        started_at = time.monotonic()
        try:
            async with connections, coordinator.open_request("GET", f"/v1/gate/{campaign}") as response:
                msgspec.json.decode(await response.read(), type=api.Verdict)
        except UnavailableError as error:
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


def measure_steady_state(
    cluster: Cluster, servers: dict[str, int], campaign: str, arguments: argparse.Namespace
) -> None:
    cpu_before = {name: processes.get_cpu_seconds(pid) for name, pid in servers.items()}
    start = time.monotonic()
    for index in (2, 0):
        latencies = uvloop.run(measure_gate(cluster, campaign, index, arguments.seconds / 2))
        print(f"gate on coordinator-{index}: {latencies}")
    end = time.monotonic()
    for name, pid in servers.items():
        resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        cores = (processes.get_cpu_seconds(pid) - cpu_before[name]) / (end - start)
        print(
            f"{name}: {cores:.2f} cores, {resident_pages * os.sysconf('SC_PAGESIZE') >> 20} MiB,",
            f"{count_read_bytes(pid) / 1e9:.1f} GB read since its start",
        )
    parts = read_parts(cluster.directory)
    busy_s = sum(compute_overlap_s(part, start, end) for part in parts)
    print(f"busy executors: {busy_s / (end - start) / arguments.agents / EXECUTORS_PER_AGENT:.1%}")
    first_start = min(part.start for part in parts)
    busy_s = sum(compute_overlap_s(part, first_start, end) for part in parts)
    share = busy_s / (end - first_start) / arguments.agents / EXECUTORS_PER_AGENT
    print(f"the same in all {end - first_start:.0f} s since the first search: {share:.1%}")
    print(f"new coverage is in use everywhere {format_coverage_delay(parts, start, end)}")


def measure_recheck(
    cluster: Cluster, client: ClusterClient, builds: dict[str, Build], seconds: float
) -> None:
    """Time the recheck of `builds`, which lack the bug, and then the regeneration of the omitted hits."""
    spec = msgspec.structs.replace(create_spec([item.digest for item in builds.values()]), duration_s=seconds)
    started_at, campaign = time.monotonic(), client.start_campaign(spec, builds).id
    while any(finding.status != "fixed" for finding in client.list_findings(campaign)):
        time.sleep(1)
    print(f"all findings are fixed on the next release after {time.monotonic() - started_at:.0f} s")
    while (status := client.get_campaign(campaign)).task_counts.keys() - {"rerun"} or not status.close_reason:
        time.sleep(1)
    print(f"gate during the regeneration: {uvloop.run(measure_gate(cluster, campaign, 2, 2 * seconds))}")
    for verdict in (status.verdict, client.get_verdict(campaign)):
        print(verdict.verdict, [reason.message for reason in verdict.reasons])


def measure_start(cluster: Cluster, campaign: str, agent_count: int) -> None:
    started_at, directory = time.monotonic(), cluster.directory
    while (count := len({part.agent for part in read_parts(directory)})) < agent_count:
        print(f"{count} agents search after {time.monotonic() - started_at:.0f} s")
        print(f"gate on coordinator-2: {uvloop.run(measure_gate(cluster, campaign, 2, 10))}")
    first_starts = {part.agent: part.start for part in reversed(read_parts(directory))}
    print(f"every agent searches after {max(first_starts.values()) - started_at:.1f} s")
    last_download_at = max(path.stat().st_mtime for path in directory.glob("agents/*/builds"))
    download_s = last_download_at - time.time() + time.monotonic() - started_at
    print(f"every agent has its builds after {download_s:.1f} s")


def start_servers(directory: Path, arguments: argparse.Namespace, stack: ExitStack) -> LocalCluster:
    initialize_cluster(directory)
    # The preloaded records are of a campaign on the small builds.
    if not arguments.build_mb:
        write_store(directory / "storage-0", arguments)
        for index in (1, 2):
            shutil.copytree(directory / "storage-0", directory / f"storage-{index}")
    local = LocalCluster(directory, is_detached=False)
    stack.callback(local.stop_nodes)
    local.start_nodes()
    print(f"all servers are ready after {wait_until_ready(local):.1f} s")
    return local


def run_benchmark(directory: Path, arguments: argparse.Namespace, stack: ExitStack) -> None:
    local = None if arguments.remote else start_servers(directory, arguments, stack)
    large_builds = [random.randbytes(int(arguments.build_mb * 1e6)) for _ in range(LARGE_BUILD_COUNT)]
    builds = write_builds(directory, large_builds if arguments.build_mb else SMALL_BUILDS)
    del large_builds
    fixed_builds = write_builds(directory / "fixed", (FIXED_BUILD, *SMALL_BUILDS[1:]))
    originals = {build.digest: build.path for build in (*builds.values(), *fixed_builds.values())}
    client = ClusterClient(cluster := Cluster(directory), "admin")
    campaign = client.start_campaign(create_spec([item.digest for item in builds.values()]), builds).id
    for start in range(AGENT_PROCESS_COUNT):
        indexes = range(start, arguments.agents, AGENT_PROCESS_COUNT)
        process = multiprocessing.Process(target=run_agents, args=(directory, indexes, originals, arguments))
        process.start()
        stack.callback(process.kill)
    measure_start(cluster, campaign, arguments.agents)
    time.sleep(arguments.seconds / 4)
    servers = {node.name: local.get_process_id(node) for node in local.get_nodes()[:6]} if local else {}
    measure_steady_state(cluster, servers, campaign, arguments)
    if local:
        print(f"first verdict after a fault: {measure_failover(local, client, campaign)}")
    if not arguments.build_mb:
        client.stop_campaign(campaign)
        measure_recheck(cluster, client, fixed_builds, arguments.seconds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=1000)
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
