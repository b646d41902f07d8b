"""What a power loss can leave of one file's unsynced changes."""

from random import Random
from typing import Final

from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.ext4.operations import ContentOperation, Flush, RangeSync, Truncate, Write
from forkhunt.runtimes.native.ext4.tree import PAGE_SIZE, Inode, list_pages

_SECTOR_SIZE: Final = 512
# How often a partial writeback also has I/O in flight, which tears pages and leaves holes in appended data.
_IN_FLIGHT_PROBABILITY: Final = 0.25


class Writeback:
    """Collects the sizes, and the versions of each page, that the disk can hold. Any combination is possible.

    `inode` starts as the synced file. A version of None is a page without a block.
    """

    def __init__(self, inode: Inode, revision: Revision) -> None:
        self._inode = inode
        self._has_large_folios = revision >= Revision.LARGE_FOLIOS
        self._cached = Inode(inode.mode, inode.disk, inode.size, dict(inode.pages))
        # In ascending order.
        self.sizes = [inode.size]
        # A smaller size needs a folio of several pages.
        self._usual_size = 0
        # Any other size needs a writeback in the middle of a write call.
        self._write_ends: set[int] = set()
        # By page index, from the oldest to the newest.
        self.versions: dict[int, list[bytes | None]] = {}
        # The versions whose writeback has started for certain.
        self._flushed: dict[int, bytes | None] = {}
        # The pages that have a block for certain, and those to whose block the committed metadata can lead.
        self._allocated, self._reachable = set(inode.pages), set(inode.pages)
        # Below this offset, fallocate may have given a page its block.
        self._preallocated_size = inode.size
        # By page index, the file size that its written bytes need.
        self._needed_sizes: dict[int, int] = {}

    def add_operation(self, operation: ContentOperation, is_committed: bool) -> None:
        """Take the next operation. `is_committed` says whether the journal survives up to it."""
        match operation:
            case Write():
                self._add_write(operation, is_committed)
            case Truncate():
                self._add_truncation(operation.size, is_committed)
            case Flush() if self._has_delayed_blocks():
                self._add_flush(is_committed)
            case RangeSync():
                self._add_range_sync(list_pages(operation.offset, operation.size))

    def _has_delayed_blocks(self) -> bool:
        indexes = self._cached.pages.keys() - self._allocated
        return any(index * PAGE_SIZE >= self._preallocated_size for index in indexes)

    def _get_versions(self, index: int) -> list[bytes | None]:
        return self.versions.setdefault(index, [self._inode.pages.get(index)])

    def _add_write(self, write: Write, is_committed: bool) -> None:
        old_size, indexes = self._cached.size, list_pages(write.offset, len(write.data))
        self._cached.write(write.offset, write.data)
        for index in indexes:
            write_end = min((index + 1) * PAGE_SIZE, write.offset + len(write.data))
            self._needed_sizes[index] = max(self._needed_sizes.get(index, 0), write_end)
        if is_committed:
            self._reachable.update(indexes)
        for index in self._reachable.intersection(indexes):
            self._get_versions(index).append(self._cached.pages[index])
        if is_committed and self._cached.size > old_size:
            self._write_ends.add(self._cached.size)
            for index in list_pages(old_size, self._cached.size - old_size):
                # The size on disk follows writeback, but a write into a block sets it at once.
                size = min((index + 1) * PAGE_SIZE, self._cached.size)
                if index in self._allocated and index in indexes:
                    # A folio sets the size only if its last written page has a block.
                    if self._has_large_folios and indexes[-1] not in self._allocated:
                        self._usual_size = size
                        self._write_ends.add(size)
                    else:
                        self.sizes.clear()
                self.sizes.append(size)

    def _add_truncation(self, size: int, is_committed: bool) -> None:
        old_pages, self._preallocated_size = self._cached.pages, size
        self._cached.truncate(size)
        self._needed_sizes = {
            index: min(needed, size)
            for index, needed in self._needed_sizes.items()
            if index * PAGE_SIZE < size
        }
        for index in [index for index, page in old_pages.items() if self._cached.pages.get(index) != page]:
            page = self._cached.pages.get(index)
            if page is None:
                # Until the commit, the freed block keeps its content, and later writes get another.
                self._allocated.discard(index)
                self._reachable.discard(index)
                if is_committed:
                    self.versions[index] = [None]
                    self._flushed.pop(index, None)
            elif index in self._reachable:
                self._get_versions(index).append(page)
        if is_committed:
            self.sizes, self._usual_size = [size], 0

    def _add_flush(self, is_committed: bool) -> None:
        self._allocated.update(self._cached.pages)
        for index, versions in self.versions.items():
            if is_committed or self._flushed.get(index, versions[0]) is not None:
                self._flushed[index] = versions[-1]
        if is_committed:
            self.sizes = [self._cached.size]

    def _add_range_sync(self, indexes: range) -> None:
        """Only the current versions of the pages `indexes` remain, and the sizes that include them."""
        written = [index for index in self._needed_sizes if index in indexes]
        needed_size = max(map(self._needed_sizes.pop, written), default=0)
        self.sizes = [size for size in self.sizes if size >= needed_size] or [needed_size]
        self._allocated.update(written)
        self._reachable.update(written)
        for index in written:
            self.versions[index] = [self._cached.pages[index]]
            self._flushed.pop(index, None)

    def keep_nothing(self) -> None:
        """Give the inode its state without any background writeback."""
        pages = {index: versions[0] for index, versions in self.versions.items()}
        self._set_content(max(self.sizes[0], self._usual_size), pages | self._flushed)

    def keep_random_part(self, random: Random) -> None:
        """Give the inode any possible state. Nothing and everything each survive a quarter of the time."""
        pages = {index: versions[-1] for index, versions in sorted(self.versions.items())}
        match random.choice(("nothing", "everything", "part", "part")):
            case "nothing":
                self.keep_nothing()
            case "everything":
                self._set_content(self.sizes[-1], pages)
            case "part":
                is_in_flight = random.random() < _IN_FLIGHT_PROBABILITY
                larger_sizes = [size for size in self.sizes[1:] if is_in_flight or size in self._write_ends]
                size = random.choice([self.sizes[0], *larger_sizes])
                for index in pages:
                    is_appended = size > self.sizes[0] and index >= self.sizes[0] // PAGE_SIZE
                    if is_in_flight or not is_appended:
                        pages[index] = _draw_page(self.versions[index], random, is_in_flight)
                self._set_content(size, pages)

    def _set_content(self, size: int, pages: dict[int, bytes | None]) -> None:
        inode = self._inode
        inode.pages = {
            index: page[: size - index * PAGE_SIZE].rstrip(b"\0")
            for index, page in sorted((inode.pages | pages).items())
            if page is not None and index * PAGE_SIZE < size
        }
        inode.size = size


def _draw_page(versions: list[bytes | None], random: Random, can_tear: bool) -> bytes | None:
    first, second = random.choices(versions, k=2)
    if not can_tear or first is None or second is None:
        return first
    boundary = random.randrange(0, PAGE_SIZE, _SECTOR_SIZE)
    return first[:boundary].ljust(boundary, b"\0") + second[boundary:]
