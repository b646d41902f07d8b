"""Finds the intact rows of a log database without SQLite, for which one damaged page hides many.

The layouts are those of https://www.sqlite.org/fileformat2.html. No tree, cell pointer or count is
trusted: a row is whatever matches its own checksum.
"""

import errno
import os
import re
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from itertools import chain
from pathlib import Path
from typing import Final, NamedTuple

from forkhunt.cluster.storage.log_store import DATABASE_NAME, DATABASE_PAGE_SIZE, WAL_NAME
from forkhunt.cluster.storage.segments import compute_checksum
from forkhunt.cluster.streams import Entry

_WAL_HEADER_SIZE: Final = 32
_FRAME_HEADER_SIZE: Final = 24
_POINTER_SIZE: Final = 4
_MAX_LOCAL_SIZE: Final = DATABASE_PAGE_SIZE - 35
_MIN_LOCAL_SIZE: Final = (DATABASE_PAGE_SIZE - 12) * 32 // 255 - 23
_TABLE_LEAF_TYPE: Final = 13
# By serial type. Types 8 and 9 are the values 0 and 1.
_INTEGER_SIZES: Final = {1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8, 8: 0, 9: 0}
# A row's header: its size, and the serial types of stream, entry_index, data and checksum.
_ROW_HEADER: Final = re.compile(
    rb"[\x05-\x09]([\x01-\x06\x08\x09])([\x01-\x06\x08\x09])([\x80-\xff]{0,4}[\x00-\x7f])([\x01-\x05\x08\x09])"
)


class _Location(NamedTuple):
    descriptor: int
    offset: int

    def read_bytes(self, size: int = DATABASE_PAGE_SIZE) -> bytes:
        """Return zeros for what is unreadable or beyond the end of the file."""
        try:
            return os.pread(self.descriptor, size, self.offset).ljust(size, b"\0")
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return bytes(size)


def salvage_rows(directory: Path) -> Iterator[Entry]:
    """Yield the intact rows of the closed database in `directory`, unordered and with repetitions."""
    with ExitStack() as stack:
        scanner = _Scanner(directory, stack)
        yield from scanner.scan_pages(chain(scanner.list_database_pages(), scanner.frames))


def salvage_wal_rows(directory: Path) -> Iterator[Entry]:
    """Yield those of `salvage_rows` that are in the write-ahead log."""
    with suppress(FileNotFoundError), ExitStack() as stack:
        scanner = _Scanner(directory, stack)
        yield from scanner.scan_pages(scanner.frames)


class _Scanner:
    def __init__(self, directory: Path, stack: ExitStack):
        self._database = stack.enter_context((directory / DATABASE_NAME).open("rb")).fileno()
        self._size = os.fstat(self._database).st_size
        self.frames: list[_Location] = []
        # By page number: the frames that are newer than the database file.
        self._current_frames: dict[int, _Location] = {}
        # Those of intact rows, until the scan has passed them.
        self._overflow_pages: set[_Location] = set()
        # Pages that begin like an overflow page, but belong to no row so far. A damaged leaf can be one.
        self._ambiguous_pages: set[_Location] = set()
        with suppress(FileNotFoundError):
            self._index_frames(stack.enter_context((directory / WAL_NAME).open("rb")).fileno())

    def list_database_pages(self) -> Iterator[_Location]:
        return (_Location(self._database, offset) for offset in range(0, self._size, DATABASE_PAGE_SIZE))

    def scan_pages(self, locations: Iterable[_Location]) -> Iterator[Entry]:
        """Overflow pages are omitted, because the data of an entry can imitate a row."""
        max_page_number = self._size // DATABASE_PAGE_SIZE + len(self.frames)
        for location in locations:
            if location in self._overflow_pages:
                self._overflow_pages.remove(location)
                continue
            page = location.read_bytes()
            if page[0] == _TABLE_LEAF_TYPE or int.from_bytes(page[:_POINTER_SIZE]) > max_page_number:
                yield from self._scan_page(page)
            else:
                self._ambiguous_pages.add(location)
        for location in sorted(self._ambiguous_pages):
            yield from self._scan_page(location.read_bytes())

    def _index_frames(self, wal: int) -> None:
        # Frames of earlier generations have other salts. The first frame repeats that of the header.
        salts = {_Location(wal, offset).read_bytes(8) for offset in (16, _WAL_HEADER_SIZE + 8)}
        for offset in range(_WAL_HEADER_SIZE, os.fstat(wal).st_size, _FRAME_HEADER_SIZE + DATABASE_PAGE_SIZE):
            header = _Location(wal, offset).read_bytes(_FRAME_HEADER_SIZE)
            self.frames.append(_Location(wal, offset + _FRAME_HEADER_SIZE))
            if header[8:16] in salts:
                self._current_frames[int.from_bytes(header[:_POINTER_SIZE])] = self.frames[-1]

    def _scan_page(self, page: bytes) -> Iterator[Entry]:
        offset = 0
        while match := _ROW_HEADER.search(page, offset):
            offset = match.start() + 1
            if match[0][0] == len(match[0]) and (row := self._parse_row(page, match)):
                entry, offset = row
                yield entry

    def _parse_row(self, page: bytes, header: re.Match[bytes]) -> tuple[Entry, int] | None:
        """Return the row that begins with `header`, if it is intact, and the offset of its end in `page`."""
        stream_type, index_type, checksum_type = header[1][0], header[2][0], header[4][0]
        data_type = sum((byte & 0x7F) << 7 * shift for shift, byte in enumerate(reversed(header[3])))
        index_start = len(header[0]) + _INTEGER_SIZES[stream_type]
        data_start = index_start + _INTEGER_SIZES[index_type]
        data_end = data_start + max(0, data_type - 12) // 2
        size = data_end + _INTEGER_SIZES[checksum_type]
        local_end = header.start() + _get_local_size(size)
        row = bytearray(page[header.start() : local_end])
        pointer = page[local_end : local_end + _POINTER_SIZE]
        overflow_pages: set[_Location] = set()
        while len(row) < size:
            number = int.from_bytes(pointer)
            stored = _Location(self._database, (number - 1) * DATABASE_PAGE_SIZE)
            if not number or (location := self._current_frames.get(number, stored)) in overflow_pages:
                return None
            overflow_pages.add(location)
            content = location.read_bytes()
            pointer = content[:_POINTER_SIZE]
            row += content[_POINTER_SIZE:]
        stream = _decode_integer(stream_type, row[len(header[0]) : index_start])
        index = _decode_integer(index_type, row[index_start:data_start])
        data = bytes(row[data_start:data_end])
        if _decode_integer(checksum_type, row[data_end:size]) != compute_checksum(stream, index, data):
            return None
        self._overflow_pages |= overflow_pages - self._ambiguous_pages
        self._ambiguous_pages -= overflow_pages
        return Entry(stream, index, data), local_end


def _get_local_size(size: int) -> int:
    """Return how many bytes of a row of `size` bytes are in its leaf page."""
    if size <= _MAX_LOCAL_SIZE:
        return size
    local_size = _MIN_LOCAL_SIZE + (size - _MIN_LOCAL_SIZE) % (DATABASE_PAGE_SIZE - _POINTER_SIZE)
    return local_size if local_size <= _MAX_LOCAL_SIZE else _MIN_LOCAL_SIZE


def _decode_integer(serial_type: int, content: bytearray) -> int:
    return int.from_bytes(content, signed=True) if content else serial_type - 8
