"""Opens a node's database only with a verified structure, and rebuilds a corrupt one from its intact rows."""

import logging
import shutil
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.log_store import DATABASE_NAME, CorruptDatabaseError, LogStore
from forkhunt.cluster.storage.salvage import salvage_rows, salvage_wal_rows
from forkhunt.files.atomic_file import commit_file, sync_path

# The directory in which a restore prepares a node's files.
RESTORE_STAGING_NAME: Final = "unfinished-restore"

_REBUILD_STAGING_NAME: Final = "unfinished-rebuild"
# A complete database that has not yet taken the place of the corrupt one.
_REBUILT_NAME: Final = "rebuilt.sqlite"

_logger = logging.getLogger(__name__)


def open_database(directory: Path) -> LogStore:
    """Return the database in `directory`. Its structure is intact, but single entries can be damaged."""
    if (directory / _REBUILT_NAME).exists():
        _install_rebuilt_database(directory)
    # SQLite takes a damaged frame for the end of the write-ahead log, and drops all later commits.
    wal_rows = sorted(set(salvage_wal_rows(directory)), key=lambda row: (row.stream, row.index))
    try:
        store = _open_verified_store(directory)
    except CorruptDatabaseError as error:
        store = rebuild_database(directory, error)
    with suppress(OSError):  # A node with a full disk must start, because its peers need it to catch up.
        store.append_entries(row for row in wal_rows if row.stream >= 0)
    return store


def rebuild_database(directory: Path, error: CorruptDatabaseError) -> LogStore:
    """Replace the closed database in `directory` by one with its intact rows, and keep the old files."""
    _logger.error("rebuilding the corrupt database in %s: %s", directory, error)
    staging = directory / _REBUILD_STAGING_NAME
    shutil.rmtree(staging, ignore_errors=True)
    disk.create_directory(staging)
    try:
        with closing(LogStore(staging)) as store:
            store.import_rows(salvage_rows(directory))
            store.flush_wal()
        commit_file(staging / DATABASE_NAME, directory / _REBUILT_NAME)
    finally:
        shutil.rmtree(staging, ignore_errors=True)
    _install_rebuilt_database(directory)
    return _open_verified_store(directory)


def quarantine_entries(store: LogStore, stream: int, length: int) -> None:
    """Move the entries of `stream` from index `length` on to a database of their own."""
    if store.lengths[stream] > length + 1:
        with closing(LogStore(create_quarantine(store.directory))) as quarantine:
            quarantine.import_rows(store.read_intact_entries(stream, length))
    store.truncate_stream(stream, length)


def _open_verified_store(directory: Path) -> LogStore:
    store = LogStore(directory)
    try:
        store.verify_structure()
    except BaseException:
        store.close()
        raise
    return store


def _install_rebuilt_database(directory: Path) -> None:
    quarantine = create_quarantine(directory)
    for path in list(directory.glob(f"{DATABASE_NAME}*")):
        path.rename(quarantine / path.name)
    # A crash must not pair the old write-ahead log with the new database.
    sync_path(directory)
    commit_file(directory / _REBUILT_NAME, directory / DATABASE_NAME)


def create_quarantine(directory: Path) -> Path:
    """Return a new directory for damaged data, which an admin deletes."""
    quarantine = directory / f"corrupt-{time.time_ns()}"
    disk.create_directory(quarantine)
    return quarantine
