"""Three storage nodes in one event loop. They call each other directly, and a test runs their steps."""

import asyncio
import sqlite3
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from forkhunt.cluster.storage.messages import ExchangeRequest, PullReply, PullRequest
from forkhunt.cluster.storage.node import StorageNode
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.errors import UnavailableError

MAX_ROUNDS = 8


class DirectPeer:
    def __init__(self, nodes: dict[int, StorageNode], index: int):
        self._nodes = nodes
        self._index = index

    async def post(self, path, body, reply_type, timeout_s=None):
        node = self._get_node()
        reply = await node.serve_pull_with_builds(body) if path == "/v1/pull" else node.read_entries(body)
        return msgspec.msgpack.decode(msgspec.msgpack.encode(reply), type=reply_type)

    async def download_blob(self, digest, store):
        if (path := await self._get_node().blobs.verify_blob(digest)) is None:
            raise RequestError(404, "the build is not stored")
        await store.write_blob(digest, generate_chunks(path.read_bytes()))

    def _get_node(self) -> StorageNode:
        if self._index not in self._nodes:
            raise UnavailableError(f"node {self._index} is stopped")
        return self._nodes[self._index]


class DirectCluster:
    def __init__(self, directory: Path):
        self.directories = [directory / f"storage-{index}" for index in range(3)]
        self.nodes: dict[int, StorageNode] = {}
        self.peers = [DirectPeer(self.nodes, index) for index in range(3)]
        self.runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)

    def start_nodes(self, *indexes: int) -> None:
        for index in indexes:
            self.nodes[index] = StorageNode(index, self.directories[index], self.peers)

    def stop_nodes(self, *indexes: int) -> None:
        for index in indexes:
            self.nodes.pop(index).close()

    def close(self) -> None:
        self.stop_nodes(*self.nodes)
        self.runner.close()

    def run_step(self, coroutine) -> None:
        with suppress(UnavailableError):
            self.runner.run(coroutine)

    def run_maintenance(self, *indexes: int) -> bool:
        """Let these nodes catch up and repair in turns. Return True as soon as all of them read ready."""
        for _ in range(MAX_ROUNDS):
            for node in map(self.nodes.get, indexes):
                self.run_step(node.repair_log() if node.is_ready else node.catch_up())
            if all(self.get_status(index).is_ready for index in indexes):
                return True
        return False

    def get_status(self, index: int) -> PullReply:
        """Unlike `read_entries`, this cannot detect damage."""
        return self.runner.run(self.peers[index].post("/v1/pull", PullRequest(), PullReply))

    def write_entries(self, entries: list[Entry], *indexes: int) -> None:
        for index in indexes:
            self.nodes[index].exchange_entries(ExchangeRequest(entries, {}))

    def read_entries(self, index: int) -> set[Entry]:
        return set(self.nodes[index].serve_pull(PullRequest(cursors={})).entries)


async def generate_chunks(content: bytes):
    yield content


def read_stored_entries(paths: Iterable[Path]) -> set[Entry]:
    """Return the rows of closed databases, which must be intact, without the code under test."""
    entries = set()
    for path in paths:
        with closing(sqlite3.connect(path)) as connection:
            assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            rows = connection.execute("SELECT stream, entry_index, data FROM entries WHERE +stream != -1")
            entries.update(Entry(*row) for row in rows)
    return entries


def flip_bits(path: Path, offset: int, mask: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        [byte] = file.read(1)
        file.seek(offset)
        file.write(bytes([byte ^ mask]))
