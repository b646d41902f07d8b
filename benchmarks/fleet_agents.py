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
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
from fleet_store import STATISTICS

from forkhunt.cluster import tasks
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host import processes
from forkhunt.cluster.transport import peers, serving
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.worker.agent import Agent
from forkhunt.cluster.worker.builds import WorkerBuilds
from forkhunt.cluster.worker.jobs import Job
from forkhunt.cluster.worker.link import CoordinatorLink
from forkhunt.cluster.worker.pool import ExecutorPool, FeedVersion
from forkhunt.model import work

EXECUTORS_PER_AGENT = 4
EVENTS_PER_SECOND = 1_000_000
CORPUS_ENTRIES_PER_SECOND = 2


class Part(NamedTuple):
    """One search on one executor. Times are from the machine's monotonic clock."""

    agent: int
    start: float
    end: float
    corpus_length: int


class SleepingPool(ExecutorPool):
    def __init__(self, agent: int, agent_count: int, output: BinaryIO):
        super().__init__(EXECUTORS_PER_AGENT, "")
        self._agent, self._agent_count, self._output = agent, agent_count, output

    async def run_job(
        self, job: Job, corpus: FeedVersion | None, known: FeedVersion | None
    ) -> tuple[tasks.Outcome, float]:
        async with self._slots:
            seconds = job.task.event_budget / EVENTS_PER_SECOND * random.uniform(0.8, 1.2)
            start = time.monotonic()
            part = Part(self._agent, start, start + seconds, sum(job.task.corpus.lengths.values()))
            self._output.write(msgspec.json.encode(part) + b"\n")
            await asyncio.sleep(seconds)
        has_entry = random.random() < CORPUS_ENTRIES_PER_SECOND * seconds / (self._agent_count * self.size)
        entries = (work.CorpusEntry(bytes(2000), (random.getrandbits(62),)),) if has_entry else ()
        return tasks.Explored(work.ExploreResult(STATISTICS, entries)), seconds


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
                link = CoordinatorLink(peers.connect_coordinators(session, cluster), name)
                store = LinkingStore(cache_directory / "builds", originals, arguments.transfer_seconds)
                listener = socket.create_server(("127.0.0.1", 0))
                port = None if arguments.no_peers else listener.getsockname()[1]
                builds = WorkerBuilds(name, link, session, store, port)
                await stack.enter_async_context(
                    serving.serve_routes([builds.get_route()], listener, tls, msgspec.json, 1)
                )
                pool = SleepingPool(index, arguments.agents, output)
                agents.append(Agent(name, link, builds, pool, None, cache_directory))
            await asyncio.gather(*(agent.run_tasks() for agent in agents))

    processes.raise_open_file_limit()
    logging.basicConfig(filename=directory / "agents.log", format="%(asctime)s %(message)s")
    with (directory / f"parts-{indexes.start}.log").open("wb", buffering=0) as output:
        serving.run_until_stopped(run_all(output))


def read_parts(directory: Path) -> list[Part]:
    decoder = msgspec.json.Decoder(Part)
    return [
        part for path in directory.glob("parts-*.log") for part in decoder.decode_lines(path.read_bytes())
    ]
