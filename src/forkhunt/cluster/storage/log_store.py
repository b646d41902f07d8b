"""A storage node's entries and crash vector. SQLite holds those that are not in a sealed segment."""

import asyncio
import errno
import os
import sqlite3
import struct
import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Final, cast

from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA
from forkhunt.cluster.storage.messages import PAGE_SIZE, CrashVector, DiskState, merge_crash_vectors
from forkhunt.cluster.storage.segments import SEGMENTS_NAME, SegmentStore, compute_checksum
from forkhunt.cluster.streams import Entry, Lengths, Position
from forkhunt.files.atomic_file import PRIVATE_MODE, create_full_disk_error, name_full_disk, sync_path
from forkhunt.model.errors import InputError

DATABASE_NAME: Final = "log.sqlite"
WAL_NAME: Final = f"{DATABASE_NAME}-wal"
DATABASE_PAGE_SIZE: Final = 4096
# A database is at version 1, which earlier releases can open, until its store has a segment.
FORMAT_VERSION: Final = 2

# Stored databases have exactly this text. A later format must change it, because `user_version` has no
# checksum: with this schema, another version counts as damage.
_TABLE_DEFINITION: Final = """CREATE TABLE entries (
        stream INTEGER, entry_index INTEGER, data BLOB, checksum INTEGER, PRIMARY KEY (stream, entry_index)
    )"""
_SCHEMA: Final = f"BEGIN; {_TABLE_DEFINITION}; PRAGMA user_version = 1; COMMIT;"
_MARKER_DEFINITION: Final = "CREATE TABLE has_segments (unused INTEGER)"
_SCHEMA_ROWS: Final = [(_TABLE_DEFINITION.encode(),), (None,), (_MARKER_DEFINITION.encode(),)]
_WRITE_VERSION_OFFSET: Final = 18
# The crash vector and the disk state are the entries of this stream, which no peer can name.
_METADATA_STREAM: Final = -1
_VECTOR: Final = struct.Struct("<3Q")
# Counted for each entry of a page, so that a page of tiny entries is bounded too.
_ENTRY_OVERHEAD: Final = 256
# The statements are constant, and `lengths` keeps keys unique, so the last two mean damage as well.
_CORRUPTION_CODES: Final = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_TOOBIG,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
)
_READ_ERROR_CODES: Final = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ)


class CorruptDatabaseError(Exception):
    """The structure of the database file is damaged, so single entries cannot be repaired."""


def get_synchronous_mode() -> str:
    """Return SQLite's `synchronous` setting. In WAL mode, only FULL calls fsync at each commit."""
    return "FULL"


class LogStore:
    """Every method commits before it returns, and `lengths` counts committed entries only."""

    def __init__(self, directory: Path):
        self.directory = directory
        self.lengths: Lengths = {}
        # Entries that failed verification. They are never returned.
        self.damaged: set[Position] = set()
        # Complete once every entry has been read.
        self.tombstones: set[Position] = set()
        self.crash_vector: CrashVector = (0, 0, 0)
        self.disk_state: DiskState = "incomplete"
        self._path = directory / DATABASE_NAME
        self._snapshot_lock = asyncio.Lock()
        with ExitStack() as stack, name_full_disk(directory), self._convert_errors():
            # This outlives the connection, because closing any descriptor of a file releases its locks.
            self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, PRIVATE_MODE)
            stack.callback(os.close, self._descriptor)
            disk.evict_cached_pages(self._descriptor)
            self._verify_header()
            self.segments = SegmentStore(directory / SEGMENTS_NAME)
            self._connection = stack.enter_context(closing(sqlite3.connect(self._path)))
            self._load_database()
            self._resources = stack.pop_all()

    def close(self) -> None:
        """Close the database."""
        self._resources.close()

    def merge_crash_vector(self, other: CrashVector) -> None:
        """Raise each incarnation to at least that in `other`, durably."""
        self._write_metadata(merge_crash_vectors(self.crash_vector, other), self.disk_state)

    def set_disk_state(self, disk_state: DiskState) -> None:
        """Change `disk_state`, durably."""
        self._write_metadata(self.crash_vector, disk_state)

    def append_entries(self, entries: Iterable[Entry]) -> None:
        """Store the entries that extend a stream. Those after a gap are ignored."""
        new_lengths: Lengths = {}
        accepted = []
        for entry in entries:
            if entry.index == new_lengths.get(entry.stream, self.lengths.get(entry.stream, 0)):
                new_lengths[entry.stream] = entry.index + 1
                accepted.append(entry)
        if accepted:
            self._write_entries(accepted)
            self.lengths.update(new_lengths)

    def repair_entry(self, entry: Entry) -> None:
        """Replace a damaged row or a tombstone. Verify the structure first, or intact rows can be lost."""
        position = entry.stream, entry.index
        if (position in self.damaged or position in self.tombstones) and not self.segments.find_segment(
            *position
        ):
            self._write_entries([entry])
            self.damaged.discard(position)

    def import_rows(self, rows: Iterable[Entry]) -> None:
        """Store `rows` of another database, in any order. They can be read after the next open."""
        vector, batch, size = self.crash_vector, [], 0
        for row in rows:
            if row.stream >= 0:
                batch.append(row)
                size += len(row.data) + _ENTRY_OVERHEAD
            elif row.index == 0:
                vector = merge_crash_vectors(vector, _VECTOR.unpack(row.data))
            if size > PAGE_SIZE:
                self.insert_missing_rows(batch)
                batch, size = [], 0
        self.insert_missing_rows(batch)
        self.merge_crash_vector(vector)

    def insert_missing_rows(self, entries: Iterable[Entry]) -> None:
        """Store those of `entries` that have no row. `lengths` does not change."""
        with self._open_transaction() as connection:
            connection.executemany(
                "INSERT OR IGNORE INTO entries VALUES (?, ?, ?, ?)", map(_create_row, entries)
            )

    def declare_segments(self) -> None:
        """Raise the format version, so that no earlier release takes the sealed entries for lost ones."""
        with self._open_transaction() as connection:
            if _get_schema_version(connection) == 1:
                connection.executescript(
                    f"BEGIN; {_MARKER_DEFINITION}; PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
                )

    async def delete_sealed_rows(self, stream: int, start: int, end: int) -> None:
        """Delete the rows of `stream` from index `start` up to `end`, which a durable segment holds."""
        condition = "{0}stream = :stream AND {0}entry_index >= :start AND {0}entry_index < :end"
        async with self._snapshot_lock:
            with self._open_transaction() as connection:
                # The second condition reads the row, in case a damaged cell of the index points to another.
                connection.execute(
                    f"DELETE FROM entries WHERE {condition.format('+')} "
                    f"AND rowid IN (SELECT rowid FROM entries WHERE {condition.format('')})",
                    {"stream": stream, "start": start, "end": end},
                )

    def get_used_size(self) -> int:
        """Return the number of bytes in the database's pages that are in use."""
        with self._open_transaction() as connection:
            page_count: int = connection.execute("PRAGMA page_count").fetchone()[0]
            free_count: int = connection.execute("PRAGMA freelist_count").fetchone()[0]
        return (page_count - free_count) * DATABASE_PAGE_SIZE

    async def shrink_file(self, max_free_size: int) -> None:
        """Return the free pages to the file system if they exceed `max_free_size` bytes."""
        async with self._snapshot_lock:
            if os.fstat(self._descriptor).st_size - self.get_used_size() > max_free_size:
                with self._open_transaction() as connection:
                    connection.execute("PRAGMA temp_store = MEMORY")
                    connection.execute("VACUUM")
                self.flush_wal()

    def read_page(self, cursors: Mapping[int, int]) -> list[Entry]:
        """Return about `PAGE_SIZE` bytes from `cursors` on, with a share for each stream that has more."""
        streams = [stream for stream, length in self.lengths.items() if length > cursors.get(stream, 0)]
        return [
            entry
            for stream in sorted(streams)
            for entry in self.read_stream(stream, cursors.get(stream, 0), PAGE_SIZE // len(streams))
        ]

    def read_stream(self, stream: int, start: int, max_size: int) -> list[Entry]:
        """Return consecutive entries until they exceed `max_size` bytes, or up to a damaged one."""
        contents = self.read_contents(stream, start, max_size)
        return [Entry(stream, index, data) for index, data in enumerate(contents, start)]

    def read_contents(self, stream: int, start: int, max_size: int) -> list[bytes]:
        """Return the `data` of each entry of `read_stream`."""
        contents: list[bytes] = []
        length = self.lengths.get(stream, 0)
        for data in self._select_contents(stream, start, length):
            if data == TOMBSTONE_DATA:
                self.tombstones.add((stream, start + len(contents)))
            contents.append(data)
            max_size -= len(data) + _ENTRY_OVERHEAD
            if max_size < 0:
                return contents
        if start + len(contents) < length:
            self.damaged.add((stream, start + len(contents)))
        return contents

    def count_intact_entries(self, stream: int, start: int) -> int:
        """Return the number of entries from index `start` up to a damaged one or the end of `stream`."""
        return sum(1 for _ in self._select_contents(stream, start, self.lengths.get(stream, 0)))

    def find_row_index(self, stream: int, start: int) -> int | None:
        """Return the first index from `start` on that has a row in the database."""
        with self._open_transaction() as connection:
            index: int | None = connection.execute(
                "SELECT MIN(entry_index) FROM entries WHERE stream = ? AND entry_index >= ? "
                "AND typeof(entry_index) = 'integer'",
                (stream, start),
            ).fetchone()[0]
        return None if index is None else max(start, index)

    def find_next_index(self, stream: int, index: int) -> int:
        """Return the first index above `index` that is stored. Damage can leave a gap of any size."""
        segment = self.segments.find_next_segment(stream, index + 1)
        candidates = [self.find_row_index(stream, index + 1), segment and max(segment.start, index + 1)]
        return min(filter(None, candidates), default=max(index + 1, self.lengths.get(stream, 0)))

    def read_intact_entries(self, stream: int, index: int) -> Iterator[Entry]:
        """Yield the entries of `stream` from `index` on, also those after a damaged one."""
        while index < self.lengths[stream]:
            yield from (entries := self.read_stream(stream, index, PAGE_SIZE))
            index = index + len(entries) if entries else self.find_next_index(stream, index)

    def verify_structure(self) -> None:
        """Raise `CorruptDatabaseError` for any damage besides that in the data or checksum of an entry."""
        with self._convert_errors():
            _check_integrity(self._connection)

    async def verify_structure_concurrently(self) -> None:
        """Like `verify_structure`, while the database is in use. No page cached before is read again."""
        async with self._snapshot_lock:
            self.flush_wal()
            disk.evict_cached_pages(self._descriptor)
            with self._open_transaction() as connection:
                connection.execute("PRAGMA shrink_memory")
                [frame_count] = connection.execute("PRAGMA wal_autocheckpoint").fetchone()
                # Without checkpoints the file does not change, so a second connection can read it.
                connection.execute("PRAGMA wal_autocheckpoint = 0")
            is_cancelled = threading.Event()
            try:
                self._verify_header()
                self._read_metadata()
                await asyncio.to_thread(self._verify_snapshot, is_cancelled)
            finally:
                is_cancelled.set()
                with suppress(sqlite3.ProgrammingError):  # The database was closed meanwhile.
                    self._connection.execute(f"PRAGMA wal_autocheckpoint = {frame_count}")

    def flush_wal(self) -> None:
        """Move all commits into the database file. `close` does too, but hides a failure."""
        with self._open_transaction() as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def is_file_replaced(self) -> bool:
        """Return whether the open file was deleted or moved. SQLite would go on writing to it."""
        return not self._path.exists() or not os.path.samestat(self._path.stat(), os.fstat(self._descriptor))

    def truncate_stream(self, stream: int, length: int) -> None:
        """Delete the entries of `stream` from index `length` on. None of them may be sealed."""
        with self._open_transaction() as connection:
            connection.execute("DELETE FROM entries WHERE stream = ? AND entry_index >= ?", (stream, length))
        self.lengths[stream] = length
        for positions in (self.damaged, self.tombstones):
            positions -= {(other, index) for other, index in positions if other == stream and index >= length}

    def _load_database(self) -> None:
        with self._open_transaction() as connection:
            # An exclusive lock keeps the WAL index in memory, where a disk fault cannot reach it.
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            connection.execute(f"PRAGMA page_size = {DATABASE_PAGE_SIZE}")
            connection.execute("PRAGMA journal_mode = WAL")
            connection.execute(f"PRAGMA synchronous = {get_synchronous_mode()}")
            [version] = connection.execute("PRAGMA user_version").fetchone()
            if version == 0:
                connection.executescript(_SCHEMA)
            elif version > FORMAT_VERSION and _get_schema_version(connection) is None:
                raise InputError(f"{self._path} has format version {version}; expected {FORMAT_VERSION}")
            heads = connection.execute(
                "SELECT stream, MAX(entry_index) FROM entries WHERE typeof(stream) = 'integer' "
                "AND typeof(entry_index) = 'integer' AND stream >= 0 AND entry_index >= 0 GROUP BY stream"
            ).fetchall()
        # SQLite also recovers commits that a killed process wrote without an fsync. Repeating such a write
        # commits nothing, so a peer's incarnation could be confirmed and then lost (models/storage.pml).
        with suppress(FileNotFoundError):
            sync_path(self.directory / WAL_NAME)
        for stream, index in sorted(
            [*heads, *((key, end - 1) for key, end in self.segments.get_lengths().items())]
        ):
            # SQLite takes the query's lower bounds only as the start of a range of the index.
            if not (0 <= index < 1 << 53 and 0 <= stream < 1 << 53):
                raise CorruptDatabaseError(f"entry {index} of stream {stream} is out of range")
            self.lengths[stream] = index + 1
            # A damaged key can feign a longer stream, so the last entry is verified at once.
            self.read_stream(stream, index, 0)
        if metadata := self._read_metadata():
            self.crash_vector = _VECTOR.unpack(metadata[0])
            # Earlier releases stored no state.
            disk_state, _, vector = (metadata[1] if metadata[1:] else b"complete").partition(b" ")
            # After a rollback, such a release has run on the restored disk, and changed only the vector.
            self.disk_state = (
                cast(DiskState, disk_state.decode()) if vector in (b"", metadata[0]) else "complete"
            )

    def _read_metadata(self) -> list[bytes]:
        contents = list(self._select_contents(_METADATA_STREAM, 0, 2))
        with self._open_transaction() as connection:
            [row_count] = connection.execute("SELECT COUNT(*) FROM entries WHERE stream < 0").fetchone()
        if len(contents) != row_count:
            raise CorruptDatabaseError("the crash vector or the disk state is damaged")
        return contents

    def _write_metadata(self, crash_vector: CrashVector, disk_state: DiskState) -> None:
        if (crash_vector, disk_state) != (self.crash_vector, self.disk_state):
            vector = _VECTOR.pack(*crash_vector)
            contents = (vector, b"restored " + vector if disk_state == "restored" else disk_state.encode())
            self._write_entries([Entry(_METADATA_STREAM, *item) for item in enumerate(contents)])
            self.crash_vector, self.disk_state = crash_vector, disk_state

    def _verify_header(self) -> None:
        """Detect the damage that SQLite would report as an I/O error or a read-only file."""
        try:
            header = os.pread(self._descriptor, DATABASE_PAGE_SIZE, 0)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise CorruptDatabaseError(f"the first page is unreadable: {error}") from None
        if len(header) > _WRITE_VERSION_OFFSET and header[_WRITE_VERSION_OFFSET] > 2:
            raise CorruptDatabaseError(f"the header has the write version {header[_WRITE_VERSION_OFFSET]}")

    def _verify_snapshot(self, is_cancelled: threading.Event) -> None:
        uri = f"{self._path.absolute().as_uri()}?immutable=1"
        with self._convert_errors(), closing(sqlite3.connect(uri, uri=True)) as connection:
            connection.set_progress_handler(is_cancelled.is_set, 1_000_000)
            _check_integrity(connection)

    def _select_contents(self, stream: int, start: int, end: int) -> Iterator[bytes]:
        """Yield the data of the entries from index `start` up to `end`, or up to a damaged one."""
        while start < end:
            segment = self.segments.find_next_segment(stream, start)
            if segment and segment.start <= start:
                part_end, contents = segment.end, self.segments.read_contents(segment, start)
            else:
                part_end = min(end, segment.start) if segment else end
                contents = self._select_rows(stream, start, part_end)
            for data in contents:
                start += 1
                yield data
            if start < part_end:
                return

    def _select_rows(self, stream: int, start: int, end: int) -> Iterator[bytes]:
        with self._open_transaction() as connection:
            rows = connection.execute(
                "SELECT CAST(data AS BLOB), CAST(checksum AS INTEGER) FROM entries "
                "WHERE stream = ? AND entry_index >= ? AND entry_index < ? ORDER BY entry_index",
                (stream, start, end),
            )
            for index, (data, checksum) in enumerate(rows, start):
                if data is None or checksum != compute_checksum(stream, index, data):
                    return
                yield data

    def _write_entries(self, entries: Iterable[Entry]) -> None:
        rows = list(map(_create_row, entries))
        replaced_keys = [
            row[:2] for row in rows if row[0] == _METADATA_STREAM or row[1] < self.lengths.get(row[0], 0)
        ]
        with self._open_transaction() as connection:
            # REPLACE would delete whichever row a damaged cell of the index points to.
            connection.executemany(
                "DELETE FROM entries WHERE +stream = :stream AND +entry_index = :index "
                "AND rowid = (SELECT rowid FROM entries WHERE stream = :stream AND entry_index = :index)",
                [{"stream": stream, "index": index} for stream, index in replaced_keys],
            )
            connection.executemany("INSERT INTO entries VALUES (?, ?, ?, ?)", rows)
        self.tombstones.difference_update(replaced_keys)
        self.tombstones.update(row[:2] for row in rows if row[2] == TOMBSTONE_DATA)

    @contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        """Commit at the end of the block. Raises `OSError` if the disk refuses."""
        with self._convert_errors(), self._connection:
            yield self._connection

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
            if code & 0xFF in _CORRUPTION_CODES or code in _READ_ERROR_CODES:
                raise CorruptDatabaseError(str(error)) from None
            # SQLite hides the errno of a failed open or fsync.
            if code == sqlite3.SQLITE_FULL or not disk.has_free_space(self.directory):
                raise create_full_disk_error(self.directory) from None
            raise OSError(errno.EIO, str(error), str(self.directory)) from None
        except UnicodeDecodeError as error:
            # SQLite's message quotes the damaged schema.
            raise CorruptDatabaseError(str(error)) from None


def _create_row(entry: Entry) -> tuple[int, int, bytes, int]:
    return entry.stream, entry.index, entry.data, compute_checksum(entry.stream, entry.index, entry.data)


def _get_schema_version(connection: sqlite3.Connection) -> int | None:
    rows = connection.execute("SELECT CAST(sql AS BLOB) FROM sqlite_master").fetchall()
    return 1 if rows == _SCHEMA_ROWS[:2] else FORMAT_VERSION if rows == _SCHEMA_ROWS else None


def _check_integrity(connection: sqlite3.Connection) -> None:
    [version] = connection.execute("PRAGMA user_version").fetchone()
    if version != _get_schema_version(connection):
        raise CorruptDatabaseError("the schema or its version is damaged")
    # Unlike quick_check, this compares the index with the table.
    [result] = connection.execute("PRAGMA integrity_check(1)").fetchone()
    if result != "ok":
        raise CorruptDatabaseError(result)
