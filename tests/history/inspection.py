"""Compares a storage node's files with the saved data, without the node's own verification."""

import hashlib
import shutil
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from itertools import combinations
from pathlib import Path
from tempfile import TemporaryDirectory

from forkhunt.cluster.config import Cluster
from forkhunt.cluster.streams import intersect_lengths, unite_lengths
from history.disks import BUILDS_NAME, DATABASE_NAME
from history.events import STORAGE_NODES, Inspection, get_time
from history.nodes import Node, inspect_storage, wait_until


class Inspector:
    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self.builds: set[str] = set()
        # The CRC-32 of each saved record, by stream.
        self._checksums: dict[int, list[int]] = defaultdict(list)

    def read_saved_data(self) -> None:
        """Extend the reference to the records and builds that two nodes hold. All nodes must be ready."""
        replies = [
            wait_until(lambda name=name: inspect_storage(self._cluster, name), f"{name} answers")
            for name in STORAGE_NODES
        ]
        pairs = list(combinations(replies, 2))
        self.builds.update(*(set(first.builds) & set(second.builds) for first, second in pairs))
        lengths = unite_lengths(intersect_lengths(first.lengths, second.lengths) for first, second in pairs)

        def read_page() -> bool:
            cursors = {stream: len(checksums) for stream, checksums in self._checksums.items()}
            for entry in inspect_storage(self._cluster, STORAGE_NODES[0], cursors).entries:
                if len(self._checksums[entry.stream]) == entry.index < lengths.get(entry.stream, 0):
                    self._checksums[entry.stream].append(zlib.crc32(entry.data))
            return all(len(self._checksums[stream]) >= length for stream, length in lengths.items())

        wait_until(read_page, "the saved records are read")

    def inspect_when_ready(self, node: Node) -> Inspection:
        """Pause `node` as soon as it reads `ready`, and count what its disk lacks."""
        wait_until(lambda: inspect_storage(self._cluster, node.name).is_ready, f"{node.name} is ready")
        with TemporaryDirectory() as directory:
            node.pause_process()
            time = get_time()
            for path in node.disk.directory.glob(f"{DATABASE_NAME}*"):
                shutil.copy(path, directory)
            intact = {_hash_build(node.disk.directory / BUILDS_NAME / digest) for digest in self.builds}
            node.resume_process()
            record_count = count_missing_records(Path(directory, DATABASE_NAME), self._checksums)
        return Inspection(node.name, time, len(self.builds - intact), record_count)


def count_missing_records(path: Path, checksums: Mapping[int, Sequence[int]]) -> int:
    """Return how many of the records with `checksums`, by stream, the database at `path` lacks."""
    count = sum(map(len, checksums.values()))
    query = "SELECT entry_index, CAST(data AS BLOB) FROM entries WHERE stream = ? AND entry_index < ?"
    with closing(sqlite3.connect(path)) as connection:
        for stream, expected in checksums.items():
            with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
                rows = connection.execute(query, (stream, len(expected)))
                stored = {(index, zlib.crc32(data or b"")) for index, data in rows}
                count -= len(stored.intersection(enumerate(expected)))
    return count


def _hash_build(path: Path) -> str | None:
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else None
