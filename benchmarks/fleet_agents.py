"""Simulated workers: the real agent and protocol, with executors that sleep. Many share one process."""

import argparse
import asyncio
import bisect
import gc
import hashlib
import heapq
import logging
import random
import socket
import time
from collections.abc import AsyncIterable
from contextlib import AsyncExitStack
from functools import lru_cache
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import msgspec
from fleet_results import simulate_task

from forkhunt.cluster import tasks
from forkhunt.cluster.batches import decompress_items
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host import processes
from forkhunt.cluster.transport import peers, serving
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.worker import link as worker_link
from forkhunt.cluster.worker.agent import Agent, TaskResult
from forkhunt.cluster.worker.builds import WorkerBuilds
from forkhunt.cluster.worker.link import open_link
from forkhunt.cluster.worker.pool import ExecutorPool

# The shortest sleep between the ends of two parts, which bounds the wake-ups of a large fleet.
MIN_SLEEP_S = 0.1


class Part(NamedTuple):
    """One task on one executor. Times are from the machine's monotonic clock."""

    agent: int
    kind: str
    start: float
    end: float
    corpus_length: int


class SimulatedAgent(Agent):
    """Creates one result for all parts of a unit, so that one core can simulate about 40,000 executors."""

    def __init__(self, index: int, output: BinaryIO, *arguments: Any):
        super().__init__(*arguments)
        self._index, self._output = index, output
        # A heap of the times from which each executor is free.
        self._free_times = [0.0] * self._pool.size

    async def _run_parts(self, assignment: tasks.Assignment) -> TaskResult | None:
        task = assignment.task
        try:
            outcome, seconds = await self._fetch_inputs(assignment)
        except worker_link.ObsoleteTaskError:
            return None
        corpus_length = sum(task.corpus.lengths.values()) if isinstance(task, tasks.ExploreTask) else 0
        parts = []
        for _ in range(tasks.count_parts(task)):
            start = max(time.monotonic(), self._free_times[0])
            heapq.heapreplace(self._free_times, end := start + seconds * random.uniform(0.8, 1.2))
            parts.append(Part(self._index, tasks.get_kind(task), start, end, corpus_length))
        self._output.write(msgspec.json.encode((task.id, parts)) + b"\n")
        ends = sorted(part.end for part in parts)
        while (ended_count := bisect.bisect(ends, now := time.monotonic())) < len(ends):
            self._demands[task.id] = len(ends) - ended_count
            if ended_count and self._count_free_executors():
                self._has_capacity.set()
            await asyncio.sleep(max(min(MIN_SLEEP_S, ends[-1] - now), ends[ended_count] - now) + 0.002)
        self._demands[task.id] = 1
        cpu_seconds = sum(part.end - part.start for part in parts)
        return TaskResult(outcome, cpu_seconds, cpu_seconds)

    async def _fetch_inputs(self, assignment: tasks.Assignment) -> tuple[tasks.Outcome, float]:
        """Download what a real task does. Return its outcome, and the seconds of each part."""
        task = assignment.task
        for build_set in filter(None, [assignment.build_set, assignment.origin]):
            await self._builds.fetch_builds(build_set)
        payloads = await self._link.fetch_payloads(task)
        outcome, seconds = simulate_task(assignment, payloads)
        if isinstance(task, tasks.ExploreTask):
            await self._link.fetch_feed(task.corpus, task)
        if not isinstance(task, tasks.ConfirmTask | tasks.AuditTask):
            await self._link.fetch_feed(assignment.known, task)
        return outcome, seconds


@lru_cache(maxsize=4096)
def discard_items(block: bytes) -> list[bytes]:
    """The agents share a few processes, so they could not each cache the corpus."""
    return [b""] * len(decompress_items(block))


class LinkingStore(BlobStore):
    """Verifies a download and links to its original, because a fleet's builds do not fit on one disk."""

    def __init__(self, directory: Path, originals: dict[str, Path], transfer_seconds: float):
        super().__init__(directory)
        self._originals, self._transfer_seconds = originals, transfer_seconds

    async def write_blob(self, digest: str, chunks: AsyncIterable[bytes]) -> None:
        hasher = hashlib.sha256()
        async for chunk in chunks:
            hasher.update(chunk)
        assert hasher.hexdigest() == digest
        await asyncio.sleep(self._transfer_seconds)
        if digest in self._originals:
            (self.directory / digest).hardlink_to(self._originals[digest])
        else:
            (self.directory / digest).write_bytes(chunk)  # That of an earlier release is one chunk.

    async def verify_blob(self, digest: str) -> Path | None:
        return self.directory / digest if digest in self.digests else None


def run_agents(
    directory: Path,
    indexes: range,
    originals: dict[str, Path],
    arguments: argparse.Namespace,
    has_builds: bool = False,
) -> None:
    """With `has_builds`, each agent's cache starts with `originals`."""

    async def run_all(output: BinaryIO) -> None:
        cluster = Cluster(directory)
        tls = cluster.create_tls_context("worker", is_server=True)
        client_tls = cluster.create_tls_context("worker")
        cluster.create_tls_context = lambda _: client_tls  # Each context takes a millisecond and 100 kB.
        async with AsyncExitStack() as stack:
            agents = []
            for index in indexes:
                session = await stack.enter_async_context(peers.create_session(cluster, "worker"))
                name = f"machine-{index}/0"
                cache_directory = directory / "agents" / str(index)
                link = await stack.enter_async_context(open_link(cluster, name))
                store = LinkingStore(cache_directory / "builds", originals, arguments.transfer_seconds)
                for digest, path in originals.items() if has_builds else ():
                    (cache_directory / "builds" / digest).hardlink_to(path)
                listener = socket.create_server(("127.0.0.1", 0))
                port = None if arguments.no_peers else listener.getsockname()[1]
                builds = WorkerBuilds(name, link, session, store, port)
                await stack.enter_async_context(
                    serving.serve_routes([builds.get_route()], listener, tls, msgspec.json, 1)
                )
                pool = ExecutorPool(arguments.executors, "")
                agents.append(SimulatedAgent(index, output, name, link, builds, pool, None, cache_directory))
            gc.freeze()
            await asyncio.gather(*(agent.run_tasks() for agent in agents))

    processes.raise_open_file_limit()
    worker_link.decompress_items = discard_items
    logging.basicConfig(filename=directory / "agents.log", format="%(asctime)s %(message)s")
    with (directory / f"parts-{indexes.start}.log").open("wb", buffering=0) as output:
        serving.run_until_stopped(run_all(output))


def read_parts(directory: Path) -> list[Part]:
    """Return the parts of all tasks. Those of a task that had already run have the kind "repeated"."""
    decoder = msgspec.json.Decoder(tuple[str, list[Part]])
    # The last line can be incomplete.
    contents = (path.read_bytes().rpartition(b"\n")[0] for path in directory.glob("parts-*.log"))
    runs = [run for content in contents for run in decoder.decode_lines(content)]
    task_ids, all_parts = set(), []
    for task_id, parts in sorted(runs, key=lambda run: run[1][0].start):
        # A recheck keeps its id for further scenarios.
        is_repeated = task_id in task_ids and parts[0].kind != "recheck"
        all_parts += (part._replace(kind="repeated") for part in parts) if is_repeated else parts
        task_ids.add(task_id)
    return all_parts
