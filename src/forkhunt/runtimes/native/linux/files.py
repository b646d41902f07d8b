"""Files in memory. Changes to numbered files become records, so the event kernel owns durability."""

import errno
import os
import stat
from collections.abc import Callable

from forkhunt.model import abi
from forkhunt.runtimes.native.errors import ClientError, SystemCallError
from forkhunt.runtimes.native.linux.descriptions import Description
from forkhunt.runtimes.native.outbox import Outbox


class File:
    """A read-only file or a directory. `image_offset` is set for the files of the build."""

    is_writable = False

    def __init__(
        self,
        content: bytes | bytearray | memoryview = b"",
        file_type: int = stat.S_IFREG,
        image_offset: int | None = None,
    ) -> None:
        self.content = content
        self.file_type = file_type
        self.image_offset = image_offset

    def read(self, offset: int, size: int) -> bytes:
        """Return up to `size` bytes."""
        if self.file_type == stat.S_IFDIR:
            raise SystemCallError(errno.EISDIR)
        return bytes(self.content[offset : offset + size])

    def write(self, offset: int, data: bytes) -> None:
        """Store `data`. A device discards it, and a read-only file cannot be opened for writing."""

    def truncate(self, length: int) -> None:
        """Cut or extend the content."""

    def sync(self) -> None:
        """Make earlier changes durable."""


class Device(File):
    """Reads come from `generate`, and writes are discarded."""

    is_writable = True

    def __init__(self, generate: Callable[[int], bytes]) -> None:
        super().__init__(file_type=stat.S_IFCHR)
        self._generate = generate

    def read(self, offset: int, size: int) -> bytes:
        return self._generate(size)


class DiskFile(File):
    """One numbered file of the node's disk."""

    is_writable = True
    content: bytearray

    def __init__(self, number: int, content: bytearray, outbox: Outbox) -> None:
        super().__init__(content)
        self._number = number
        self._outbox = outbox

    def _extend(self, length: int) -> None:
        if length > abi.FILE_CAPACITY:
            raise ClientError(f"exceeded the file size limit of {abi.FILE_CAPACITY} bytes")
        self.content += bytes(max(0, length - len(self.content)))

    def write(self, offset: int, data: bytes) -> None:
        if data:
            self._extend(offset + len(data))
            self.content[offset : offset + len(data)] = data
            self._outbox.write_file(self._number, offset, data)

    def truncate(self, length: int) -> None:
        self._extend(length)
        del self.content[length:]
        self._outbox.add_record(abi.TRUNCATE, self._number, length.to_bytes(8, "little"))

    def sync(self) -> None:
        self._outbox.add_record(abi.SYNC, self._number)


class OpenFile(Description):
    """A file with a position. For a directory the position counts entries."""

    def __init__(self, path: str, file: File, flags: int) -> None:
        super().__init__(flags)
        self.path = path
        self.file = file
        self.position = 0

    def read(self, size: int) -> bytes:
        data = self.file.read(self.position, size)
        self.position += len(data)
        return data

    def write(self, data: bytes) -> int:
        self.position = self.write_at(self.position, data)
        return len(data)

    def write_at(self, offset: int, data: bytes) -> int:
        """Return the offset after the written bytes."""
        if self.flags & os.O_APPEND:
            offset = len(self.file.content)
        self.file.write(offset, data)
        if self.flags & os.O_DSYNC:
            self.file.sync()
        return offset + len(data)
