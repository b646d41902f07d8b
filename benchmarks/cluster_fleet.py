"""Gate latency, server CPU and failover time, under simulated workers that speak the real protocol.

Usage: python benchmarks/cluster_fleet.py --agents 1000 --findings 100000 --units 1000000
"""

import argparse
import asyncio
import hashlib
import itertools
import multiprocessing
import os
import random
import shutil
import signal
import statistics
import tempfile
import time
from collections.abc import Iterator
from contextlib import AsyncExitStack, closing
from pathlib import Path

import msgspec
import uvloop

from forkhunt.cluster import api, peers, processes, tasks
from forkhunt.cluster.client import ClusterClient
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.coordinator import records
from forkhunt.cluster.launcher import LocalCluster, initialize_cluster
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.messages import Entry
from forkhunt.cluster.worker.agent import Agent
from forkhunt.cluster.worker.link import CoordinatorLink
from forkhunt.cluster.worker.pool import ExecutorPool
from forkhunt.model import work
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause

EXECUTORS_PER_AGENT = 4
AGENTS_PER_PROCESS = 500
EVENTS_PER_SECOND = 1_000_000
QUERIES_PER_SECOND = 200
STATISTICS = work.Statistics(
    100, 100, 3_000_000, node_count_histogram={16: 60, 64: 40}, fired_counts={"drop": 9}
)


class SleepingPool(ExecutorPool):
    async def run_job(self, job, corpus, known):
        async with self._slots:
            seconds = job.task.event_budget / EVENTS_PER_SECOND * random.uniform(0.8, 1.2)
            await asyncio.sleep(seconds)
        entries = (
            (work.CorpusEntry(bytes(2000), (random.getrandbits(62),)),) if random.random() < 0.02 else ()
        )
        return tasks.Explored(work.ExploreResult(STATISTICS, entries)), seconds


def run_agents(directory: Path, indexes: range) -> None:
    async def run_all() -> None:
        cluster = Cluster(directory)
        async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
            for index in indexes:
                session = await stack.enter_async_context(peers.create_session(cluster, "worker"))
                name = f"machine-{index}/0"
                link = CoordinatorLink(peers.connect_coordinators(session, cluster), directory / name, name)
                group.create_task(Agent(name, link, SleepingPool(EXECUTORS_PER_AGENT, ""), None).run_tasks())

    processes.raise_open_file_limit()
    uvloop.run(run_all())


def generate_history(
    spec: api.CampaignSpec, finding_count: int, unit_count: int
) -> Iterator[records.LogRecord]:
    campaign, build_set, empty = spec.get_id(), spec.build_set.get_id(), tasks.Snapshot("")
    yield records.CampaignStarted(campaign, build_set, spec, "admin", 0.0)
    for index in range(finding_count):
        cause = Cause(
            f"signature-{index}", "a summary of about this length " * 3, ("a",), "deviation", ("drop",)
        )
        finding = api.compute_id("finding", index)
        yield records.OccurrenceSaved(
            records.Occurrence(finding, finding, build_set, cause, (1, 0), (1, 0), 3, 9, 2, "worker"), (), 0
        )
    for index in range(unit_count):
        task = tasks.ExploreTask(
            id=f"unit-{index:016}",
            build_set=build_set,
            campaign=campaign,
            seed=0,
            first_part=index,
            part_count=1,
            event_budget=1,
            scenario_limit=None,
            options=spec.search,
            corpus=empty,
            known=empty,
        )
        yield records.UnitIssued(task, 0.0)
        yield records.TaskCompleted(build_set, task.id, "machine-0/0", 1.0, STATISTICS)


async def measure_gate(cluster: Cluster, campaign: str, index: int, seconds: float) -> str:
    async def query_gate() -> float:
        started_at = time.monotonic()
        async with coordinator.open_request("GET", f"/v1/gate/{campaign}") as response:
            msgspec.json.decode(await response.read(), type=api.Verdict)
        return 1000 * (time.monotonic() - started_at)

    async with peers.create_session(cluster, "reader") as session:
        coordinator = peers.connect_coordinators(session, cluster)[index]
        queries = []
        for _ in range(int(seconds * QUERIES_PER_SECOND)):
            queries.append(asyncio.create_task(query_gate()))
            await asyncio.sleep(1 / QUERIES_PER_SECOND)
        return format_latencies(await asyncio.gather(*queries))


def measure_failover(local: LocalCluster, client: ClusterClient, campaign: str) -> str:
    """Time the first verdict after each server is paused, five times, and after it is killed."""
    latencies = []
    for node in local.get_nodes()[:6]:
        for number in [signal.SIGSTOP] * 5 + [signal.SIGKILL]:
            process_id = local.get_process_id(node)
            os.kill(process_id, number)
            started_at = time.monotonic()
            client.get_verdict(campaign)
            latencies.append(1000 * (time.monotonic() - started_at))
            os.kill(process_id, signal.SIGCONT)
            time.sleep(0.5)
        print(f"{node.name} is ready {wait_until_ready(local):.1f} s after its restart")
    return format_latencies(latencies)


def wait_until_ready(local: LocalCluster) -> float:
    started_at = time.monotonic()
    local.wait_until_ready()
    return time.monotonic() - started_at


def format_latencies(latencies: list[float]) -> str:
    cuts = statistics.quantiles(latencies, n=100, method="inclusive")
    return f"p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms, max {max(latencies):.1f} ms of {len(latencies)}"


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    initialize_cluster(directory)
    builds = {}
    for name in "ab":
        builds[name] = Build(hashlib.sha256(name.encode()).hexdigest(), "wasm", directory / name)
        builds[name].path.write_text(name)
    references = {name: api.BuildReference(build.digest, "wasm") for name, build in builds.items()}
    spec = api.CampaignSpec(api.BuildSet("simulated", 1, references))
    history = generate_history(spec, arguments.findings, arguments.units)
    entries = (Entry(1, index, records.encode_entry(record, {})) for index, record in enumerate(history))
    for index in range(3):
        (directory / f"storage-{index}").mkdir()
    with closing(LogStore(directory / "storage-0")) as store:
        while batch := list(itertools.islice(entries, 100_000)):
            store.append_entries(batch)
    for index in (1, 2):
        shutil.copy(directory / "storage-0" / "log.sqlite", directory / f"storage-{index}")

    local = LocalCluster(directory, is_detached=False)
    fleet = [
        multiprocessing.Process(target=run_agents, args=(directory, indexes), daemon=True)
        for start in range(0, arguments.agents, AGENTS_PER_PROCESS)
        for indexes in [range(start, min(start + AGENTS_PER_PROCESS, arguments.agents))]
    ]
    try:
        local.start_nodes()
        print(f"ready without a checkpoint after {wait_until_ready(local):.1f} s")
        client = ClusterClient(local.cluster, "admin")
        campaign = client.start_campaign(spec, builds).id
        for process in fleet:
            process.start()
        time.sleep(arguments.seconds)
        servers = {node.name: local.get_process_id(node) for node in local.get_nodes()[:6]}
        cpu_before = {name: processes.get_cpu_seconds(pid) for name, pid in servers.items()}
        work_before, started_at = sum(client.get_campaign(campaign).cpu_seconds.values()), time.monotonic()
        for index in (2, 0):
            latencies = uvloop.run(measure_gate(local.cluster, campaign, index, arguments.seconds / 2))
            print(f"gate on coordinator-{index}: {latencies}")
        seconds = time.monotonic() - started_at
        work_seconds = sum(client.get_campaign(campaign).cpu_seconds.values()) - work_before
        capacity = seconds * arguments.agents * EXECUTORS_PER_AGENT
        print(f"completed work: {work_seconds / capacity:.0%} of capacity")
        for name, pid in servers.items():
            resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
            cores = (processes.get_cpu_seconds(pid) - cpu_before[name]) / seconds
            print(f"{name}: {cores:.2f} cores, {resident_pages * os.sysconf('SC_PAGESIZE') >> 20} MiB")
        print(f"first verdict after a fault: {measure_failover(local, client, campaign)}")
    finally:
        for process in fleet:
            if process.pid:
                process.kill()
        local.stop_nodes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--findings", type=int, default=100_000, help="saved findings to preload")
    parser.add_argument("--units", type=int, default=0, help="completed units to preload")
    parser.add_argument("--seconds", type=float, default=60, help="of warm-up, and again of measurement")
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory), parser.parse_args())
