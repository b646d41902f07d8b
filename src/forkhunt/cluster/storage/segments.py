"""Sealed segments: immutable files that each hold consecutive entries of one stream.

A file has one slot for each entry (the end offset of its data, and its checksum), then the data, and then the
SHA-256 of all that. A read checks the checksums of its entries, and the scrub checks the hash.
"""

import bisect
import errno
import hashlib
import os
import re
import struct
import zlib
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate
from pathlib import Path
from typing import Final, NamedTuple

from forkhunt.cluster.host import disk
from forkhunt.cluster.streams import Entry, Lengths
from forkhunt.files.atomic_file import sync_path

SEGMENTS_NAME: Final = "segments"

_KEY: Final = struct.Struct("<qq")
_SLOT: Final = struct.Struct("<II")
_SLOTS_PER_READ: Final = 512
_HASH_SIZE: Final = 32
_FILE_NAME: Final = re.compile(r"([0-9a-f]{14})-([0-9a-f]{14})-([0-9a-f]{14})-[0-9a-f]{8}")


class Segment(NamedTuple):
    """The entries of `stream` from index `start` up to, but without, index `end`."""

    stream: int
    start: int
    end: int

    def get_file_name(self) -> str:
        """Return the name of its file. That has a checksum, so that a damaged one cannot feign entries."""
        name = f"{self.stream:014x}-{self.start:014x}-{self.end:014x}"
        return f"{name}-{zlib.crc32(name.encode()):08x}"


def compute_checksum(stream: int, index: int, data: bytes) -> int:
    """Return the checksum of an entry. It covers the key, so an entry is valid at one position only."""
    return zlib.crc32(data, zlib.crc32(_KEY.pack(stream, index)))


def write_segment(path: Path, segment: Segment, contents: Sequence[bytes]) -> None:
    """Write the file of `segment`, whose entries have `contents`, to `path`, and fsync it."""
    ends = accumulate(map(len, contents))
    slots = b"".join(
        _SLOT.pack(end, compute_checksum(segment.stream, index, data))
        for index, (end, data) in enumerate(zip(ends, contents, strict=True), segment.start)
    )
    body = b"".join([slots, *contents])
    with path.open("wb") as file:
        file.writelines([body, _compute_hash(segment, body)])
    sync_path(path)


class SegmentContent:
    """The whole file of `segment`, with a verified hash."""

    def __init__(self, segment: Segment, content: bytes):
        self.segment = segment
        self.size = len(content)
        self._content = content
        self._count = segment.end - segment.start

    def get_entry(self, index: int) -> Entry:
        """Return the entry at `index` of the stream."""
        number = index - self.segment.start
        data = self._content[self._get_end_offset(number - 1) : self._get_end_offset(number)]
        return Entry(self.segment.stream, index, data)

    def find_entries(self, tags: Iterable[bytes]) -> Iterator[Entry]:
        """Yield at least the entries whose data contains one of `tags`, unordered."""
        numbers, data_end = set(), self.size - _HASH_SIZE
        for tag in tags:
            offset = self._get_end_offset(-1)
            while (offset := self._content.find(tag, offset, data_end)) >= 0:
                number = bisect.bisect(range(self._count), offset, key=self._get_end_offset)
                offset = self._get_end_offset(number)
                if number not in numbers:
                    numbers.add(number)
                    yield self.get_entry(self.segment.start + number)

    def _get_end_offset(self, number: int) -> int:
        end: int = _SLOT.unpack_from(self._content, number * _SLOT.size)[0] if number >= 0 else 0
        return self._count * _SLOT.size + end


class SegmentStore:
    """The segments in `directory`. Their file names are the only index, and take 16 bytes of memory each."""

    def __init__(self, directory: Path):
        self.directory = directory
        # By stream: the ascending bounds of its segments, as start, end, start, end...
        self._bounds: defaultdict[int, array[int]] = defaultdict(lambda: array("q"))
        if directory.is_dir():
            disk.delete_temporary_files(directory)
            # A process that was killed between a rename and its fsync left an entry that is not durable.
            sync_path(directory)
            for match in filter(
                None, map(_FILE_NAME.fullmatch, sorted(path.name for path in directory.iterdir()))
            ):
                segment = Segment(*(int(field, 16) for field in match.groups()))
                if segment.get_file_name() == match[0] and not self.find_next_segment(*segment[:2]):
                    self._bounds[segment.stream].extend(segment[1:])

    def get_lengths(self) -> Lengths:
        """Return the end of each stream's last segment."""
        return {stream: bounds[-1] for stream, bounds in self._bounds.items() if bounds}

    def get_path(self, segment: Segment) -> Path:
        """Return the file of `segment`."""
        return self.directory / segment.get_file_name()

    def find_segment(self, stream: int, index: int) -> Segment | None:
        """Return the segment that holds the entry at `index` of `stream`."""
        segment = self.find_next_segment(stream, index)
        return segment if segment and segment.start <= index else None

    def find_next_segment(self, stream: int, index: int) -> Segment | None:
        """Return the first segment of `stream` that ends above `index`."""
        bounds = self._bounds.get(stream, ())
        offset = bisect.bisect(bounds, index) & ~1
        return Segment(stream, bounds[offset], bounds[offset + 1]) if offset < len(bounds) else None

    def iterate_segments(self) -> Iterator[Segment]:
        """Yield the segments, each stream's last one first. They can change during the iteration."""
        ends = self.get_lengths()
        while ends:
            for stream, end in list(ends.items()):
                bounds = self._bounds[stream]
                if (offset := (bisect.bisect_left(bounds, end) - 1) & ~1) < 0:
                    del ends[stream]
                else:
                    ends[stream] = bounds[offset]
                    yield Segment(stream, bounds[offset], bounds[offset + 1])

    def add_segment(self, segment: Segment, path: Path) -> None:
        """Rename `path` to the file of `segment`, which is new or replaced. The caller syncs `directory`."""
        path.replace(self.get_path(segment))
        if self.find_segment(segment.stream, segment.start) is None:
            offset = bisect.bisect(bounds := self._bounds[segment.stream], segment.start)
            bounds[offset:offset] = array("q", segment[1:])

    def remove_segment(self, segment: Segment, quarantine: Path) -> None:
        """Move the file of `segment` into the directory `quarantine`, durably."""
        if (path := self.get_path(segment)).exists():
            path.rename(quarantine / path.name)
            sync_path(self.directory)
        offset = bisect.bisect(bounds := self._bounds[segment.stream], segment.start) - 1
        del bounds[offset : offset + 2]

    def read_contents(self, segment: Segment, start: int) -> Iterator[bytes]:
        """Yield the data of the entries of `segment` from index `start` on, up to a damaged one."""
        data_offset, number = (segment.end - segment.start) * _SLOT.size, start - segment.start
        with _suppress_damage(), self.get_path(segment).open("rb") as file:
            descriptor = file.fileno()
            data_size = os.fstat(descriptor).st_size - data_offset
            offset = (
                _SLOT.unpack(os.pread(descriptor, _SLOT.size, (number - 1) * _SLOT.size))[0] if number else 0
            )
            file.seek(data_offset + offset)
            for first in range(start, segment.end, _SLOTS_PER_READ):
                size = min(_SLOTS_PER_READ, segment.end - first) * _SLOT.size
                slots = os.pread(descriptor, size, (first - segment.start) * _SLOT.size)
                for index, (end, checksum) in enumerate(_SLOT.iter_unpack(slots), first):
                    if not offset <= end <= data_size:
                        return
                    data, offset = file.read(end - offset), end
                    if checksum != compute_checksum(segment.stream, index, data):
                        return
                    yield data
                if len(slots) < size:
                    return

    def salvage_entries(self, segment: Segment) -> Iterator[Entry]:
        """Yield the intact entries of a damaged `segment`."""
        index = end = segment.start
        with _suppress_damage():
            end = min(segment.end, segment.start + self.get_path(segment).stat().st_size // _SLOT.size)
        while index < end:
            for data in self.read_contents(segment, index):
                yield Entry(segment.stream, index, data)
                index += 1
            index += 1


def load_segment(path: Path, segment: Segment) -> SegmentContent | None:
    """Read `segment` from `path` on the disk, and return it unless it is damaged."""
    with _suppress_damage(), path.open("rb") as file:
        disk.evict_cached_pages(file.fileno())
        content = file.read()
        # The scrub must not displace the pages that requests use.
        disk.evict_cached_pages(file.fileno())
        if content[-_HASH_SIZE:] == _compute_hash(segment, memoryview(content)[:-_HASH_SIZE]):
            return SegmentContent(segment, content)
    return None


def _compute_hash(segment: Segment, body: bytes | memoryview) -> bytes:
    hasher = hashlib.sha256(segment.get_file_name().encode())
    hasher.update(body)
    return hasher.digest()


@contextmanager
def _suppress_damage() -> Iterator[None]:
    """End the block if a file is missing, unreadable or too short."""
    try:
        yield
    except struct.error:
        pass
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.EIO, errno.EINVAL):
            raise
