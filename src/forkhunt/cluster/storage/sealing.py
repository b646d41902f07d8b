"""Moves entries between the database and sealed segments, so that the database stays small.

Rows are deleted only after their segment is durable and has been read back, so an interruption at any point
loses nothing. A store of an earlier release, which has no segments, is migrated by the same steps.
"""

import asyncio
import errno
import logging
import shutil
from collections.abc import Sequence
from itertools import islice
from typing import Final

from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.database import create_quarantine
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA
from forkhunt.cluster.storage.segments import Segment, SegmentContent, load_segment, write_segment
from forkhunt.files.atomic_file import create_temporary_file, sync_path

# The database is sealed once it has grown by this many bytes, which is also the size of a full segment.
SEGMENT_SIZE: int = 32 << 20
# One step blocks requests.
STEP_SIZE: Final = 128 << 10
STEP_ROW_COUNT: Final = 128
# In units of `SEGMENT_SIZE`. With less free space, sealing waits and leaves that space to appends.
MIN_FREE_SEGMENT_COUNT: Final = 4
MAX_BACKLOG_SEGMENT_COUNT: Final = 8

_logger = logging.getLogger(__name__)


class Sealer:
    """Every change of the segments of `store`, and every truncation, holds `lock`."""

    def __init__(self, store: LogStore):
        self.store = store
        self.lock = asyncio.Lock()
        # The size of what the last pass had to leave in the database.
        self._unsealable_size = 0

    def is_migrating(self) -> bool:
        """Return whether the database is so large that sealing it can take hours."""
        return self.store.get_used_size() > MAX_BACKLOG_SEGMENT_COUNT * SEGMENT_SIZE

    async def seal_entries(self, *, is_forced: bool = False) -> None:
        """If the database has grown enough, seal all its intact entries but the last of each stream."""
        store = self.store
        if not is_forced and store.get_used_size() < self._unsealable_size + SEGMENT_SIZE:
            return
        # The last entry stays, so that the database shows a missing segment as a gap.
        for stream, last_index in [(stream, length - 1) for stream, length in store.lengths.items()]:
            end = 0
            while True:
                async with self.lock:
                    if (start := store.find_row_index(stream, end)) is None or start >= last_index:
                        break
                    if shutil.disk_usage(store.directory).free < MIN_FREE_SEGMENT_COUNT * SEGMENT_SIZE:
                        return
                    end = await self._seal_range(stream, start, last_index)
        # What was appended during a long migration is left to the next pass.
        self._unsealable_size = 0 if self.is_migrating() else store.get_used_size()
        if store.get_used_size() < 2 * SEGMENT_SIZE:
            await store.shrink_file(0 if is_forced else 4 * SEGMENT_SIZE)

    async def verify_segment(self, segment: Segment) -> SegmentContent | None:
        """Return the content of `segment`. A damaged one is unsealed, and its damaged entries are marked."""
        async with self.lock:
            return await self._verify_segment(segment)

    async def rewrite_segment(self, segment: Segment, contents: Sequence[bytes]) -> None:
        """Atomically replace the data of the entries of `segment` by `contents`, if it is still sealed."""
        async with self.lock:
            if self.store.segments.find_segment(segment.stream, segment.start) == segment:
                await self._write_segment(segment, contents)

    async def _write_segment(self, segment: Segment, contents: Sequence[bytes]) -> None:
        segments = self.store.segments
        disk.create_directory(segments.directory)
        with create_temporary_file(segments.directory) as path:
            await asyncio.to_thread(write_segment, path, segment, contents)
            # It can replace the only local copy of its entries.
            if await asyncio.to_thread(load_segment, path, segment) is None:
                raise OSError(errno.EIO, "a segment differs from what was written", str(path))
            # This raises if the store was closed meanwhile, because its successor would not know the file.
            self.store.declare_segments()
            segments.add_segment(segment, path)
        await asyncio.to_thread(sync_path, segments.directory)

    async def unseal_segment(self, segment: Segment) -> None:
        """Move the intact entries of `segment` back into the database. The caller holds `lock`."""
        store = self.store
        entries = store.segments.salvage_entries(segment)
        while batch := list(islice(entries, STEP_ROW_COUNT)):
            store.insert_missing_rows(batch)
            await asyncio.sleep(0)
        store.declare_segments()
        store.segments.remove_segment(segment, create_quarantine(store.directory))
        self._unsealable_size = 0
        index = segment.start
        while index < segment.end:
            count = len(store.read_contents(segment.stream, index, STEP_SIZE))
            index = index + count if count else store.find_next_index(segment.stream, index)
            await asyncio.sleep(0)

    async def _verify_segment(self, segment: Segment) -> SegmentContent | None:
        segments = self.store.segments
        if segments.find_segment(segment.stream, segment.start) != segment:
            return None
        if (content := await asyncio.to_thread(load_segment, segments.get_path(segment), segment)) is None:
            _logger.warning("segment %s is damaged or missing", segment.get_file_name())
            await self.unseal_segment(segment)
        return content

    async def _seal_range(self, stream: int, start: int, max_end: int) -> int:
        """Seal one segment from the row at index `start` on, and return the index at which to continue."""
        store = self.store
        # An interrupted pass leaves rows that a segment already holds.
        if (segment := store.segments.find_segment(stream, start)) is None:
            if next_segment := store.segments.find_next_segment(stream, start):
                max_end = min(max_end, next_segment.start)
            if not (contents := await self._read_sealable_contents(stream, start, max_end)):
                return start + 1
            segment = Segment(stream, start, start + len(contents))
            await self._write_segment(segment, contents)
        elif not await self._verify_segment(segment):
            return segment.end
        for index in range(start, segment.end, STEP_ROW_COUNT):
            await store.delete_sealed_rows(stream, index, min(segment.end, index + STEP_ROW_COUNT))
            await asyncio.sleep(0)
        return segment.end

    async def _read_sealable_contents(self, stream: int, start: int, max_end: int) -> list[bytes]:
        """A damaged entry or a tombstone ends the result, because it can be replaced later."""
        contents: list[bytes] = []
        size = 0
        while step := self.store.read_contents(stream, start + len(contents), STEP_SIZE):
            for data in step:
                if data == TOMBSTONE_DATA or start + len(contents) == max_end or size >= SEGMENT_SIZE:
                    return contents
                contents.append(data)
                size += len(data)
            await asyncio.sleep(0)
        return contents
