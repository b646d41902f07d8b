"""A storage node's entries while it runs: their verification, and what the node's disk refuses."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.builds import INSPECTED_TAGS
from forkhunt.cluster.storage.database import open_database, rebuild_database
from forkhunt.cluster.storage.log_store import DATABASE_NAME, CorruptDatabaseError, LogStore
from forkhunt.cluster.storage.sealing import Sealer
from forkhunt.cluster.streams import Entry, covers_lengths
from forkhunt.files.atomic_file import is_disk_full
from forkhunt.model.errors import UnavailableError

# A failed write is reported for this long. Repair repeats that write more often.
WRITE_ERROR_EXPIRY_S: Final = 5.0


class LogReplica:
    """`revoke_votes` is called when `store` is found corrupt, before a rebuilt one takes its place.

    Verification passes at least the entries that contain one of `INSPECTED_TAGS` to `inspect_entries`.
    """

    def __init__(
        self,
        directory: Path,
        revoke_votes: Callable[[], None],
        inspect_entries: Callable[[Iterable[Entry]], None],
    ):
        self.store = open_database(directory)
        self.sealer = Sealer(self.store)
        self._inspect_entries = inspect_entries
        self._directory = directory
        self._revoke_votes = revoke_votes
        self._write_error = ""
        self._write_error_expires_at = 0.0
        self._rebuild_error: Exception | None = None

    def require_database(self) -> None:
        """Raise the error that ends the node, if it has no database to write to."""
        if self._rebuild_error:
            raise self._rebuild_error
        if self.store.is_file_replaced():
            raise RuntimeError(f"{self._directory / DATABASE_NAME} was deleted; restart this node")

    def get_write_error(self) -> str | None:
        """Return the description of a write that has failed recently."""
        return self._write_error if time.monotonic() < self._write_error_expires_at else None

    @contextmanager
    def record_write_error(self) -> Iterator[None]:
        """Show a write of the block that the disk refuses in this node's status."""
        try:
            yield
        except (ConnectionError, TimeoutError):
            raise
        except OSError as error:
            problem = "is full" if is_disk_full(error) else f"refuses writes: {error.strerror}"
            self._write_error = f"the disk that holds {self._directory} {problem}"
            self._write_error_expires_at = time.monotonic() + WRITE_ERROR_EXPIRY_S
            raise

    @contextmanager
    def use_store(self) -> Iterator[LogStore]:
        """Yield `store`. If the block finds it corrupt, rebuild it and raise `UnavailableError`."""
        store = self.store
        with disk.report_full_disk(), self.record_write_error():
            try:
                yield store
            except CorruptDatabaseError as error:
                if store is self.store and not self._rebuild_error:
                    self._rebuild_store(error)
                raise UnavailableError(f"the database in {self._directory} was corrupt") from None

    async def verify_structure(self) -> None:
        """Verify the database file's structure, while the node serves requests."""
        with self.use_store() as store:
            await store.verify_structure_concurrently()

    async def verify_rows(self, step_size: int, step_interval_s: float) -> None:
        """Read every entry outside the segments once, which marks the damaged and missing ones for repair."""
        with self.use_store() as store:
            for stream, length in list(store.lengths.items()):
                index = 0
                while index < min(length, store.lengths[stream]):
                    if segment := store.segments.find_segment(stream, index):
                        index = segment.end
                        continue
                    entries = store.read_stream(stream, index, step_size)
                    index = index + len(entries) if entries else store.find_next_index(stream, index)
                    self._inspect_entries(entries)
                    await asyncio.sleep(step_interval_s)

    async def verify_segments(self) -> AsyncIterator[int]:
        """Verify one segment after the other, and yield the size of each."""
        for segment in self.store.segments.iterate_segments():
            with self.use_store():
                content = await self.sealer.verify_segment(segment)
            size = content.size if content else 0
            self._inspect_entries(content.find_entries(INSPECTED_TAGS) if content else [])
            del content
            yield size

    async def seal_entries(self) -> None:
        """Move the database's entries into segments, if it has grown enough."""
        with self.use_store():
            await self.sealer.seal_entries()

    async def seal_copied_entries(self) -> None:
        """Keep a long copy from filling the database faster than it is sealed. It waits for no migration."""
        with self.use_store():
            if not self.sealer.is_migrating():
                await self.sealer.seal_entries()

    def _rebuild_store(self, error: CorruptDatabaseError) -> None:
        corrupt = self.store
        self._revoke_votes()
        corrupt.close()
        try:
            self.store = rebuild_database(self._directory, error)
            self.sealer = Sealer(self.store)
            # Unlike a starting node, this one knows what it held. An entry before a stream's end is repaired.
            if covers_lengths(self.store.lengths, corrupt.lengths):
                self.store.merge_crash_vector(corrupt.crash_vector)
                self.store.set_disk_state(corrupt.disk_state)
        except (OSError, CorruptDatabaseError) as cause:
            self._rebuild_error = cause
            raise
