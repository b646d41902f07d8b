"""Inodes, their directory entries, and open files."""

import errno
import os
import stat
from collections.abc import Callable

from msgspec import Struct

from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable, FileDescription
from forkhunt.runtimes.native.scheduler import WaitQueue
from forkhunt.runtimes.native.sparse_bytes import SparseBytes


def encode_path(path: str) -> bytes:
    """Invert `decode_path`."""
    return path.encode(errors="surrogateescape")


def decode_path(path: bytes) -> str:
    """Convert any bytes. Unlike `os.fsdecode`, this does not depend on the host's locale."""
    return path.decode(errors="surrogateescape")


class Lock(Struct, frozen=True):
    """Locks the bytes from `start` to before `end`. The `owner` of a POSIX lock is a descriptor table."""

    owner: FileDescription | DescriptorTable
    start: int
    end: int
    is_exclusive: bool


class File:
    """A read-only file. `image_offset` is set for the files of the build."""

    is_writable = False

    def __init__(
        self,
        content: bytes | SparseBytes | memoryview = b"",
        mode: int = stat.S_IFREG | 0o755,
        image_offset: int | None = None,
    ) -> None:
        self.content = content
        self.mode = mode
        self.image_offset = image_offset
        self.inode = self.disk = 0
        # Identifies the file in its records. An initial file has none until it changes.
        self.number: int | None = None
        self.links: list[HardLink] = []
        self.locks: list[Lock] = []
        self.lock_waiters: WaitQueue = []

    def get_path(self) -> str:
        """Return an absolute path. It is empty for the root, and for a file without a link."""
        return self.links[0].get_path() if self.links else ""

    def get_size(self) -> int:
        """Return the length in bytes."""
        return len(self.content)

    def read(self, offset: int, size: int) -> bytes:
        """Return up to `size` bytes."""
        return bytes(self.content[offset : offset + size])

    def write(self, offset: int, data: bytes) -> None:
        """Store `data`. A device discards it, and a read-only file cannot be opened for writing."""

    def truncate(self, length: int) -> None:
        """Cut or extend the content."""

    def sync(self, is_data_only: bool = False, byte_range: range | None = None) -> None:
        """Make earlier changes durable, as fsync does, or with `is_data_only` as fdatasync does.

        With `byte_range`, only the data of its pages need be durable. An empty range syncs nothing.
        """

    def record_close(self) -> None:
        """React to the closing of an open file."""

    def set_locks(self, locks: list[Lock]) -> None:
        """Replace the locks, and let the threads that wait for one try again."""
        self.locks = locks
        while self.lock_waiters:
            self.lock_waiters[0].wake()


class Device(File):
    """Reads come from `generate`, and writes are discarded."""

    is_writable = True

    def __init__(self, generate: Callable[[int], bytes]) -> None:
        super().__init__(mode=stat.S_IFCHR | 0o666)
        self._generate = generate

    def read(self, offset: int, size: int) -> bytes:
        return self._generate(size)


class Symlink(File):
    """`content` is the target."""

    def __init__(self, target: bytes) -> None:
        super().__init__(target, stat.S_IFLNK | 0o777)


class Directory(File):
    """`entries` is by name. `log_size` and `vacated_names` describe its log (weak_volume.py)."""

    def __init__(self, permissions: int = 0o755) -> None:
        super().__init__(mode=stat.S_IFDIR | permissions)
        self.entries: dict[str, HardLink] = {}
        self.log_size = 0
        self.has_unsynced_records = False
        # The names that unsynced records have removed.
        self.vacated_names: set[str] = set()

    def read(self, offset: int, size: int) -> bytes:
        raise SystemCallError(errno.EISDIR)

    def get_parent(self) -> "Directory":
        """Return the directory that `..` names."""
        return self.links[0].directory if self.links else self

    def list_links(self) -> list["HardLink"]:
        """Return the entries of this directory and of all below it. A directory precedes its entries."""
        links = list(self.entries.values())
        for link in links:
            if isinstance(link.file, Directory):
                links += link.file.entries.values()
        return links


class HardLink(Struct, eq=False):
    """A directory entry, which keeps its `id` in a rename. The id is 0 while no record mentions it."""

    file: File
    directory: Directory
    name: str
    id: int = 0
    # The directory, name and record of its creation, unless the journal has that record.
    creation: tuple[Directory, str, bytes] | None = None

    def get_path(self) -> str:
        """Return the absolute path of the entry."""
        return f"{self.directory.get_path()}/{self.name}"

    def attach(self) -> None:
        """Enter `directory` under `name`, and replace any entry of that name."""
        if (replaced := self.directory.entries.get(self.name)) is not None:
            replaced.detach()
        self.directory.entries[self.name] = self
        self.file.links.append(self)

    def detach(self) -> None:
        """Leave `directory`, if the link is in it."""
        if self.directory.entries.get(self.name) is self:
            del self.directory.entries[self.name]
            self.file.links.remove(self)


class OpenFile(FileDescription):
    """A file with a position. For a directory the position is an index in `listing`."""

    def __init__(self, file: File, flags: int, descriptors: DescriptorTable) -> None:
        super().__init__(flags)
        self.file, self._descriptors = file, descriptors
        self.position = 0
        self.listing: list[tuple[str, File]] = []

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
            offset = self.file.get_size()
        self.file.write(offset, data)
        if self.flags & os.O_DSYNC:
            self.file.sync(self.flags & os.O_SYNC != os.O_SYNC, range(offset, offset + len(data)))
        return offset + len(data)

    def close(self) -> None:
        self.file.record_close()
        # Closing any description of a file also releases the process's POSIX locks on it.
        self.file.set_locks([lock for lock in self.file.locks if lock.owner not in (self, self._descriptors)])
