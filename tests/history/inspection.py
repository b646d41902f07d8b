"""Compares a storage node's files with the saved data, without the node's own verification."""

import hashlib
import shutil
import sqlite3
import struct
import zlib
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence, Set
from contextlib import closing, suppress
from itertools import combinations
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from forkhunt.cluster import records
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.entries import decode_entry
from forkhunt.cluster.streams import Entry, intersect_lengths, unite_lengths
from forkhunt.model.work import AuditSample
from history.disks import BUILDS_NAME, DATABASE_NAME, SEGMENTS_NAME
from history.events import STORAGE_NODES, Inspection, get_time
from history.nodes import Node, inspect_storage, wait_until


class Inspector:
    def __init__(self, cluster: Cluster, freeable_digests: Set[str]):
        self._cluster = cluster
        self._freeable_digests = freeable_digests
        self.builds: set[str] = set()
        # The CRC-32 of each saved record, by stream. A prune may replace one that has None.
        self._checksums: dict[int, list[int | None]] = defaultdict(list)

    def read_saved_data(self) -> None:
        """Extend the reference to the records and builds that two nodes hold. All nodes must be ready."""
        replies = [
            wait_until(lambda name=name: inspect_storage(self._cluster, name), f"{name} answers")
            for name in STORAGE_NODES
        ]
        pairs = list(combinations(replies, 2))
        self.builds.update(*(set(first.builds) & set(second.builds) for first, second in pairs))
        self.builds -= self._freeable_digests
        lengths = unite_lengths(intersect_lengths(first.lengths, second.lengths) for first, second in pairs)

        def read_page() -> bool:
            cursors = {stream: len(checksums) for stream, checksums in self._checksums.items()}
            for entry in inspect_storage(self._cluster, STORAGE_NODES[0], cursors).entries:
                if len(self._checksums[entry.stream]) == entry.index < lengths.get(entry.stream, 0):
                    self._checksums[entry.stream].append(
                        None if self._freeable_digests and _is_freeable(entry) else zlib.crc32(entry.data)
                    )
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
            with suppress(FileNotFoundError):
                shutil.copytree(node.disk.directory / SEGMENTS_NAME, Path(directory, SEGMENTS_NAME))
            intact = {_hash_build(node.disk.directory / BUILDS_NAME / digest) for digest in self.builds}
            node.resume_process()
            record_count = count_missing_records(Path(directory, DATABASE_NAME), self._checksums)
        return Inspection(node.name, time, len(self.builds - intact), record_count)


def count_missing_records(path: Path, checksums: Mapping[int, Sequence[int | None]]) -> int:
    """Return how many records with `checksums`, by stream, the store with the database `path` lacks."""
    count = 0
    query = "SELECT entry_index, CAST(data AS BLOB) FROM entries WHERE stream = ? AND entry_index < ?"
    with closing(sqlite3.connect(path)) as connection:
        for stream, expected in checksums.items():
            stored: dict[int, int] = {}
            with suppress(sqlite3.DatabaseError, UnicodeDecodeError):
                rows = connection.execute(query, (stream, len(expected)))
                stored = {index: zlib.crc32(data or b"") for index, data in rows}
            # A node reads a segment even if the database still has the rows.
            stored.update(_read_segments(path.with_name(SEGMENTS_NAME), stream))
            count += sum(
                index not in stored or item not in (None, stored[index])
                for index, item in enumerate(expected)
            )
    return count


def _read_segments(directory: Path, stream: int) -> Iterator[tuple[int, int]]:
    """Yield the index and the CRC-32 of the data of each sealed entry of `stream`."""
    for path in directory.glob(f"{stream:014x}-*"):
        start, end = (int(field, 16) for field in path.name.split("-")[1:3])
        content, table_size, offset = path.read_bytes(), 8 * (end - start), 0
        with suppress(struct.error):
            for index, (next_offset, _) in enumerate(struct.iter_unpack("<II", content[:table_size]), start):
                yield index, zlib.crc32(content[table_size + offset : table_size + next_offset])
                offset = next_offset


def _is_freeable(entry: Entry) -> bool:
    """Test whether a prune may free `entry`, or has done so."""
    match record := decode_entry(entry).record:
        case records.Payload(data=data):
            with suppress(msgspec.DecodeError):
                return msgspec.msgpack.encode(msgspec.msgpack.decode(data, type=AuditSample)) == data
            return not data
        case records.TaskAdded():
            return record.task.id.startswith("audit-")
        case records.TaskCompleted() | records.TaskFailed():
            return record.task.startswith(("unit-", "audit-"))
    return type(record).__name__ in ("UnitIssued", "CoverageExtended", "CheckAdvanced", "CheckTaskFailed")


def _hash_build(path: Path) -> str | None:
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else None
