"""A storage node's restart time, memory and idle CPU against the size of its store, and its append latency.

Usage: python benchmarks/storage_restart.py DIRECTORY [--gigabytes 1] [--builds 0] [--forkhunt PROGRAM]
It needs DIRECTORY's size once, because the other two nodes share the first one's files through hard links.
`--hollow-gigabytes` adds sparse segments, which stand for old ones that a start lists but does not read.
"""

import argparse
import asyncio
import hashlib
import os
import shutil
import statistics
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

from forkhunt.cluster.admin.launcher import initialize_cluster
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host import processes
from forkhunt.cluster.storage import sealing
from forkhunt.cluster.storage.log_store import DATABASE_NAME, LogStore
from forkhunt.cluster.storage.messages import ExchangeReply, ExchangeRequest, PullReply, PullRequest
from forkhunt.cluster.storage.segments import SEGMENTS_NAME, Segment
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport.peers import Peer, connect_storage, create_session
from forkhunt.model.errors import UnavailableError

# The mean size of a unit's records.
ENTRY_SIZE = 840
ENTRIES_PER_SEGMENT = sealing.SEGMENT_SIZE // ENTRY_SIZE
STREAM = 1 << 52
IDLE_S = 10.0


async def write_store(directory: Path, arguments: argparse.Namespace) -> None:
    (directory / "builds").mkdir(parents=True)
    for content in (b"build %d" % index for index in range(arguments.builds)):
        (directory / "builds" / hashlib.sha256(content).hexdigest()).write_bytes(content)
    with closing(LogStore(directory)) as store:
        sealer = sealing.Sealer(store)
        start = int(arguments.hollow_gigabytes * 1e9 / sealing.SEGMENT_SIZE) * ENTRIES_PER_SEGMENT
        store.lengths[STREAM] = start
        for first in range(start, start + int(arguments.gigabytes * 1e9 / ENTRY_SIZE), 2000):
            store.append_entries(
                Entry(STREAM, first + offset, os.urandom(ENTRY_SIZE)) for offset in range(2000)
            )
            if not arguments.is_unsealed:
                await sealer.seal_entries()
        store.set_disk_state("complete")
    for first in range(0, start, ENTRIES_PER_SEGMENT):
        (
            directory / SEGMENTS_NAME / Segment(STREAM, first, first + ENTRIES_PER_SEGMENT).get_file_name()
        ).touch()


def copy_store(source: Path, target: Path) -> None:
    shutil.copytree(source, target, copy_function=os.link, ignore=shutil.ignore_patterns(DATABASE_NAME))
    shutil.copy(source / DATABASE_NAME, target)


def start_node(cluster: Cluster, index: int, program: str) -> subprocess.Popen[bytes]:
    options = [
        "--cluster",
        cluster.directory,
        "--index",
        index,
        "--data-dir",
        cluster.directory / f"storage-{index}",
    ]
    with (cluster.directory / f"storage-{index}.log").open("ab") as log:
        return subprocess.Popen([program, "storage", *map(str, options)], stderr=log)


def get_resident_mib(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20


async def wait_until_ready(node: Peer) -> None:
    while True:
        with suppress(UnavailableError):
            if (await node.post("/v1/pull", PullRequest(build_hashes=[]), PullReply)).is_ready:
                return
        await asyncio.sleep(0.1)


async def measure_appends(node: Peer, megabytes: float) -> str:
    """Append batches of 64 entries, one at a time. That is two thirds of a second of the fleet's records."""
    lengths = (await node.post("/v1/pull", PullRequest(build_hashes=[]), PullReply)).lengths
    stream, latencies_ms, data = max(lengths) + 1, [], os.urandom(ENTRY_SIZE)
    for first in range(0, int(megabytes * 1e6 / ENTRY_SIZE), 64):
        request = ExchangeRequest(
            [Entry(stream, first + offset, data) for offset in range(64)], lengths | {stream: first}
        )
        started_at = time.perf_counter()
        await node.post("/v1/exchange", request, ExchangeReply)
        latencies_ms.append(1000 * (time.perf_counter() - started_at))
    p50, p99 = (statistics.quantiles(latencies_ms, n=100)[index] for index in (49, 98))
    rate = 1000 * megabytes / sum(latencies_ms)
    return f"append: p50 {p50:.1f} ms, p99 {p99:.1f} ms, maximum {max(latencies_ms):.0f} ms, {rate:.1f} MB/s"


async def run_benchmark(arguments: argparse.Namespace) -> None:
    cluster = initialize_cluster(arguments.directory, [], [])
    await write_store(cluster.directory / "storage-0", arguments)
    for index in (1, 2):
        copy_store(cluster.directory / "storage-0", cluster.directory / f"storage-{index}")
    servers = [start_node(cluster, index, arguments.forkhunt) for index in range(3)]
    try:
        async with create_session(cluster, "coordinator") as session:
            nodes = connect_storage(session, cluster)
            await asyncio.gather(*map(wait_until_ready, nodes))
            for _ in range(arguments.restarts):
                servers[0].kill()
                servers[0].wait()
                servers[0], started_at = start_node(cluster, 0, arguments.forkhunt), time.monotonic()
                await wait_until_ready(nodes[0])
                cpu_seconds = processes.get_cpu_seconds(servers[0].pid)
                print(f"restart: {time.monotonic() - started_at:.1f} s, {cpu_seconds:.1f} CPU s", flush=True)
            cpu_seconds = processes.get_cpu_seconds(servers[0].pid)
            await asyncio.sleep(IDLE_S)
            core_count = (processes.get_cpu_seconds(servers[0].pid) - cpu_seconds) / IDLE_S
            print(f"idle: {core_count:.3f} cores, {get_resident_mib(servers[0].pid)} MiB")
            if arguments.append_megabytes:
                print(await measure_appends(nodes[0], arguments.append_megabytes))
    finally:
        for server in servers:
            server.kill()
            server.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--gigabytes", type=float, default=1.0)
    parser.add_argument("--hollow-gigabytes", type=float, default=0.0)
    parser.add_argument("--builds", type=int, default=0)
    parser.add_argument("--restarts", type=int, default=3)
    parser.add_argument("--append-megabytes", type=float, default=0.0)
    parser.add_argument("--unsealed", dest="is_unsealed", action="store_true", help="for an earlier release")
    parser.add_argument("--forkhunt", default=str(Path(sys.executable).with_name("forkhunt")))
    asyncio.run(run_benchmark(parser.parse_args()))
