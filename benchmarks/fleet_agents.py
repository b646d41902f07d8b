"""Simulated workers: the real agent and protocol, with executors that sleep. Many share one process."""

import argparse
import asyncio
import hashlib
import logging
import random
import socket
import time
from collections.abc import AsyncIterable
from contextlib import AsyncExitStack
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
from fleet_results import EVENTS_PER_SECOND, FIXED_DIGEST, STATISTICS, create_cause, simulate_search

from forkhunt.cluster import tasks
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host import processes
from forkhunt.cluster.transport import peers, serving
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.worker import link as worker_link
from forkhunt.cluster.worker.agent import Agent
from forkhunt.cluster.worker.builds import WorkerBuilds
from forkhunt.cluster.worker.jobs import Job
from forkhunt.cluster.worker.link import open_link
from forkhunt.cluster.worker.pool import ExecutorPool, FeedVersion
from forkhunt.model import work

EXECUTORS_PER_AGENT = 8
RERUN_SECONDS = 0.035


class Part(NamedTuple):
    """One search on one executor. Times are from the machine's monotonic clock."""

    agent: int
    start: float
    end: float
    corpus_length: int


class SleepingPool(ExecutorPool):
    def __init__(self, agent: int, output: BinaryIO):
        super().__init__(EXECUTORS_PER_AGENT, "")
        self._agent, self._output = agent, output

    async def run_job(
        self, job: Job, corpus: FeedVersion | None, known: FeedVersion | None
    ) -> tuple[tasks.Outcome, float]:
        async with self._slots:
            if not isinstance(job.task, tasks.ExploreTask):
                outcome, seconds = simulate_triage(job)
                await asyncio.sleep(seconds)
                return outcome, seconds
            seconds = job.task.event_budget / EVENTS_PER_SECOND * random.uniform(0.8, 1.2)
            start = time.monotonic()
            part = Part(self._agent, start, start + seconds, sum(job.task.corpus.lengths.values()))
            self._output.write(msgspec.json.encode(part) + b"\n")
            await asyncio.sleep(seconds)
        has_bug = job.builds["client0"].digest != FIXED_DIGEST
        return tasks.Explored(simulate_search(job.task, job.part, has_bug=has_bug)), seconds


def simulate_triage(job: Job) -> tuple[tasks.Outcome, float]:
    """Return an outcome that shows nothing new, and the seconds that a real executor takes."""
    match job.task:
        case tasks.AnalyzeTask():
            return tasks.Analyzed(work.Analysis(create_cause(0))), 5.0
        case tasks.RecheckTask(event_budget=event_budget):
            return tasks.Rechecked(work.RecheckResult(STATISTICS)), event_budget / EVENTS_PER_SECOND
        case tasks.RerunTask(batch_kind=kind):
            hit_count = sum(len(tasks.decode_batch(kind, payload)) for payload in job.payloads)
            return tasks.Explored(work.ExploreResult(STATISTICS)), RERUN_SECONDS * hit_count
    return tasks.Audited(None), RERUN_SECONDS


@lru_cache(maxsize=4096)
def discard_items(block: bytes) -> list[bytes]:
    """The agents share a few processes, so they could not each cache the corpus."""
    return [b""] * len(tasks.decompress_items(block))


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
        (self._directory / digest).hardlink_to(self._originals[digest])
        self.digests.add(digest)

    async def verify_blob(self, digest: str) -> Path | None:
        return self._directory / digest if digest in self.digests else None


def run_agents(
    directory: Path, indexes: range, originals: dict[str, Path], arguments: argparse.Namespace
) -> None:
    async def run_all(output: BinaryIO) -> None:
        cluster = Cluster(directory)
        tls = cluster.create_tls_context("worker", is_server=True)
        async with AsyncExitStack() as stack:
            agents = []
            for index in indexes:
                session = await stack.enter_async_context(peers.create_session(cluster, "worker"))
                name = f"machine-{index}/0"
                cache_directory = directory / "agents" / str(index)
                link = await stack.enter_async_context(open_link(cluster, name))
                store = LinkingStore(cache_directory / "builds", originals, arguments.transfer_seconds)
                listener = socket.create_server(("127.0.0.1", 0))
                port = None if arguments.no_peers else listener.getsockname()[1]
                builds = WorkerBuilds(name, link, session, store, port)
                await stack.enter_async_context(
                    serving.serve_routes([builds.get_route()], listener, tls, msgspec.json, 1)
                )
                pool = SleepingPool(index, output)
                agents.append(Agent(name, link, builds, pool, None, cache_directory))
            await asyncio.gather(*(agent.run_tasks() for agent in agents))

    processes.raise_open_file_limit()
    worker_link.decompress_items = discard_items
    logging.basicConfig(filename=directory / "agents.log", format="%(asctime)s %(message)s")
    with (directory / f"parts-{indexes.start}.log").open("wb", buffering=0) as output:
        serving.run_until_stopped(run_all(output))


def read_parts(directory: Path) -> list[Part]:
    decoder = msgspec.json.Decoder(Part)
    return [
        part for path in directory.glob("parts-*.log") for part in decoder.decode_lines(path.read_bytes())
    ]
