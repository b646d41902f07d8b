"""Which of a node's file operations are durable. Each disk has one journal, which commits in order."""

import stat
from collections import defaultdict
from collections.abc import Sequence
from typing import Final

from msgspec import Struct

from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.ext4.operations import (
    Fdatasync,
    Flush,
    Install,
    Operation,
    RangeSync,
    Syncfs,
    SyncOperation,
    Truncate,
    Write,
)
from forkhunt.runtimes.native.ext4.tree import PAGE_SIZE, Inode, Tree, list_pages

# The mount option commit=5, whose timer the kernel rounds up to a whole second.
MAX_METADATA_AGE_MS: Final = 6_000
# vm.dirty_expire_centisecs and vm.dirty_writeback_centisecs, and then the commit of the new blocks.
MAX_DATA_AGE_MS: Final = 30_000 + 5_000 + MAX_METADATA_AGE_MS
# One tick at HZ=100. A write within the tick of the last change leaves the inode's timestamps as they are.
_TIMESTAMP_RESOLUTION_MS: Final = 10


class _InodeChanges(Struct):
    """Each `_end` is the count of the operations up to the inode's last change of that kind."""

    # A change of size or blocks, for which fdatasync waits (`i_datasync_tid`).
    layout_end: int = 0
    # Any change of metadata, for which fsync waits (`i_sync_tid`).
    metadata_end: int = 0
    # These also include each write, which changes the timestamps unless it is within their resolution.
    any_end: int = 0
    time_ms: int = -MAX_DATA_AGE_MS
    # Whether its writeback will allocate blocks, in the transaction that is running then.
    needs_blocks: bool = False
    # The size and `layout_end` before the unsynced changes, while a truncation to that size undoes them all.
    unchanged_layout: tuple[int, int] | None = None
    # The pages that were written after their last sync.
    dirty_pages: set[int] = set()
    # For each of those whose block allocation is delayed until its writeback, `layout_end` at its last write.
    delayed_ends: dict[int, int] = {}
    # The part of `layout_end` that enters the journal without any writeback.
    immediate_end: int = 0


class Journal:
    """Analyzes the `operations` on `tree` before a power loss at `time_ms`, and applies them to `tree`.

    The results are counts of leading operations. By disk, the metadata of `certain_ends` is committed
    however background commits fall, and that of `expected_ends` if there are none.
    """

    def __init__(self, tree: Tree, operations: Sequence[Operation], time_ms: int, revision: Revision) -> None:
        self.certain_ends: defaultdict[int, int] = defaultdict(int)
        self.expected_ends: defaultdict[int, int] = defaultdict(int)
        self._inodes, self._revision = tree.inodes, revision
        self._changes: defaultdict[int, _InodeChanges] = defaultdict(_InodeChanges)
        self._file_sync_ends: defaultdict[int, int] = defaultdict(int)
        self._disk_sync_ends: defaultdict[int, int] = defaultdict(int)
        self._expired_data_end = 0
        for end, operation in enumerate(operations, 1):
            if isinstance(operation, SyncOperation):
                self._record_sync(operation, end)
            elif not isinstance(operation, Install | Flush):
                self._record_change(operation, end)
            tree.apply_operation(operation)
            if time_ms - operation.time_ms > MAX_METADATA_AGE_MS:
                self._commit(self.get_disk(operation.number), end)
            if time_ms - operation.time_ms > MAX_DATA_AGE_MS:
                self._expired_data_end = end

    def get_disk(self, number: int) -> int:
        """Return the disk of inode `number`."""
        return self._inodes[number].disk

    def get_data_end(self, number: int) -> int:
        """Return the count of leading operations whose changes to the content of `number` are durable."""
        disk_end = self._disk_sync_ends[self.get_disk(number)]
        return max(self._file_sync_ends[number], disk_end, self._expired_data_end)

    def _commit(self, disk: int, end: int) -> None:
        self.certain_ends[disk] = self.expected_ends[disk] = end

    def _record_change(self, operation: Operation, end: int) -> None:
        changes, inode = self._changes[operation.number], self._inodes.get(operation.number)
        if inode is None:
            changes.layout_end, changes.immediate_end, changes.unchanged_layout = end, end, (0, end)
        elif isinstance(operation, Truncate):
            self._record_layout_change(operation.number, min(operation.size, inode.size), end)
            if changes.unchanged_layout is not None and changes.unchanged_layout[0] == operation.size:
                changes.layout_end, changes.needs_blocks = changes.unchanged_layout[1], False
            changes.immediate_end = changes.layout_end
            changes.delayed_ends = {
                index: min(delayed_end, changes.layout_end)
                for index, delayed_end in changes.delayed_ends.items()
                if index * PAGE_SIZE < operation.size
            }
            if not operation.size and self._revision >= Revision.REPEATED_TRUNCATIONS:
                changes.unchanged_layout = 0, changes.layout_end
        elif isinstance(operation, Write):
            allocates = _has_new_pages(inode, operation)
            changes.needs_blocks |= allocates
            if allocates or operation.offset + len(operation.data) > inode.size:
                self._record_layout_change(
                    operation.number, operation.offset if allocates else inode.size, end
                )
            self._record_dirty_pages(operation)
        if not isinstance(operation, Write) or operation.time_ms - changes.time_ms > _TIMESTAMP_RESOLUTION_MS:
            changes.metadata_end = end
        changes.any_end, changes.time_ms = end, operation.time_ms

    def _record_dirty_pages(self, write: Write) -> None:
        changes, inode = self._changes[write.number], self._inodes[write.number]
        indexes, data_end = list_pages(write.offset, len(write.data)), self.get_data_end(write.number)
        changes.dirty_pages.update(indexes)
        for index in indexes:
            if index not in inode.pages or changes.delayed_ends.get(index, 0) > data_end:
                changes.delayed_ends[index] = changes.layout_end
        is_append = write.offset + len(write.data) > inode.size
        if is_append and changes.delayed_ends.get(indexes[-1], 0) <= data_end:
            changes.immediate_end = changes.layout_end

    def _record_layout_change(self, number: int, offset: int, end: int) -> None:
        changes = self._changes[number]
        if changes.layout_end <= self.get_data_end(number):
            changes.unchanged_layout = self._inodes[number].size, changes.layout_end
        if changes.unchanged_layout is not None and offset < changes.unchanged_layout[0]:
            changes.unchanged_layout = None
        changes.layout_end = changes.metadata_end = end

    def _record_sync(self, operation: SyncOperation, end: int) -> None:
        if isinstance(operation, Syncfs):
            self._disk_sync_ends[operation.disk] = end
            self._commit(operation.disk, end)
            return
        inode, changes = self._inodes[operation.number], self._changes[operation.number]
        if stat.S_ISDIR(inode.mode):
            self._commit(inode.disk, end)
            return
        if isinstance(operation, RangeSync):
            layout_end, needs_blocks = self._write_back_range(operation)
        else:
            layout_end, needs_blocks = changes.layout_end, changes.needs_blocks
            changes.dirty_pages.clear()
        # A sync waits only for the transaction of the inode's own last change (`ext4_fsync_journal`).
        certain_end, possible_end = changes.metadata_end, changes.any_end
        if isinstance(operation, Fdatasync) or (isinstance(operation, RangeSync) and operation.is_data_only):
            certain_end = possible_end = layout_end
        self.certain_ends[inode.disk] = max(self.certain_ends[inode.disk], certain_end)
        if needs_blocks or possible_end > self.expected_ends[inode.disk]:
            self.expected_ends[inode.disk] = end
        if not changes.dirty_pages:
            self._file_sync_ends[operation.number], changes.needs_blocks = end, False
            changes.delayed_ends.clear()

    def _write_back_range(self, sync: RangeSync) -> tuple[int, bool]:
        """Clean the pages of `sync`. Return the `layout_end` that it waits for, and whether it allocates."""
        changes, indexes = self._changes[sync.number], list_pages(sync.offset, sync.size)
        written = [index for index in changes.dirty_pages if index in indexes]
        changes.dirty_pages.difference_update(written)
        delayed_end = max((changes.delayed_ends.pop(index, 0) for index in written), default=0)
        data_end = self.get_data_end(sync.number)
        changes.needs_blocks = any(end > data_end for end in changes.delayed_ends.values())
        if needs_blocks := delayed_end > data_end:
            changes.unchanged_layout = None
        return max(changes.immediate_end, delayed_end), needs_blocks


def _has_new_pages(inode: Inode, write: Write) -> bool:
    return any(index not in inode.pages for index in list_pages(write.offset, len(write.data)))
