"""A node's directory tree, which all its processes share."""

import errno
import posixpath
import stat
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from functools import partial
from typing import Final

from forkhunt.model.revision import CURRENT_REVISION, Revision
from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.linux.files import Directory, File, HardLink
from forkhunt.runtimes.native.outbox import Outbox

# Above the numbers of ABI files.
_FIRST_INITIAL_INODE: Final = 1 << 16


class Volume(ABC):
    """Add the disks and the initial files, then call `recover`. Callers check each operation's arguments.

    Each crash model has a subclass that stores the changes.
    """

    def __init__(self, outbox: Outbox) -> None:
        self.outbox = outbox
        self.root = Directory()
        self.disk_count = 1
        # Whether `recover` found no change of an earlier instance.
        self.is_new = True
        self._is_in_setup = False
        # The monotonic clock at the current step.
        self.time_ms = 0
        self._initial_inode_count = 0
        self.revision: Revision = CURRENT_REVISION
        # Unless 0, it replaces the latency that a process draws.
        self.sync_latency_ns = 0
        # A crash model can count its operations, and then has the count at the start of the ending sync.
        self._operation_count = 0
        self._sync_start_count: int | None = None

    @abstractmethod
    def create_disk_file(self, content: bytes = b"", permissions: int = 0o644) -> DiskFile:
        """Return a regular file that has no link yet."""

    @abstractmethod
    def recover(self, saved_files: Mapping[int, bytes | bytearray]) -> None:
        """Apply the ABI files with which the instance starts."""

    @abstractmethod
    def sync_all(self, disk: int | None = None) -> None:
        """Sync every file and directory on `disk`, or for None on all disks."""

    @abstractmethod
    def _add_link(self, directory: Directory, name: str, file: File) -> None: ...

    @abstractmethod
    def _remove_link(self, link: HardLink) -> None: ...

    @abstractmethod
    def _move_link(self, link: HardLink, directory: Directory, name: str) -> None: ...

    @abstractmethod
    def _set_mode(self, file: File, mode: int) -> None: ...

    @abstractmethod
    def _sync_directory(self, directory: Directory) -> None: ...

    def begin_setup(self) -> None:
        """Start the changes that install the node."""
        self._is_in_setup = True

    def finish_setup(self) -> None:
        """Make the changes since `begin_setup` durable."""
        self.sync_all()
        self._is_in_setup = False

    def start_sync(self, sync: Callable[[], None]) -> Callable[[], int]:
        """Return the function that ends a sync which starts now. It calls `sync`, and returns 0."""
        start_count = self._operation_count if self.revision >= Revision.EXACT_SYNCS else None
        return partial(self._end_sync, sync, start_count)

    def _end_sync(self, sync: Callable[[], None], start_count: int | None) -> int:
        self._sync_start_count = start_count
        try:
            sync()
        finally:
            self._sync_start_count = None
        return 0

    def add_disk(self, path: str) -> None:
        """Mount another, empty disk at `path`."""
        self.add_initial_directory(path).disk = self.disk_count
        self.disk_count += 1

    def _allocate_initial_inode(self) -> int:
        self._initial_inode_count += 1
        return _FIRST_INITIAL_INODE + self._initial_inode_count - 1

    def add_initial_file(self, path: str, file: File) -> None:
        """Put `file` at the absolute `path`, as if it had been installed before the first start."""
        parent, name = posixpath.split(posixpath.normpath("/" + path.lstrip("/")))
        file.inode = file.inode or file.number or self._allocate_initial_inode()
        directory = self.add_initial_directory(parent)
        file.disk = directory.disk
        HardLink(file, directory, name).attach()

    def add_initial_directory(self, path: str) -> Directory:
        """Return the directory at `path`, and create what is missing."""
        directory = self.root
        for name in filter(None, posixpath.normpath("/" + path).split("/")):
            child = directory.entries[name].file if name in directory.entries else None
            if not isinstance(child, Directory):
                child = Directory()
                child.inode, child.disk = self._allocate_initial_inode(), directory.disk
                HardLink(child, directory, name).attach()
            directory = child
        return directory

    def create(self, directory: Directory, name: str, file: File) -> None:
        """Link a new file."""
        file.disk = directory.disk
        self.add_link(directory, name, file)

    def add_link(self, directory: Directory, name: str, file: File) -> None:
        """Give `file` another name."""
        self._add_link(directory, name, file)
        self.outbox.add_file_event("create", directory.entries[name].get_path())

    def remove_link(self, link: HardLink) -> None:
        """Remove a directory entry."""
        self._remove_link(link)
        self.outbox.add_file_event("remove", link.get_path())

    def move_link(self, link: HardLink, directory: Directory, name: str) -> None:
        """Rename `link`, and replace any entry that has the new name."""
        self._move_link(link, directory, name)
        self.outbox.add_file_event("rename", directory.entries[name].get_path())

    def create_unlinked(self, directory: Directory, file: File) -> None:
        """Create `file` as O_TMPFILE does. By default, answer as a file system without that flag."""
        raise SystemCallError(errno.EOPNOTSUPP)

    def exchange_links(self, first: HardLink, second: HardLink) -> None:
        """Swap two files as RENAME_EXCHANGE does. By default, answer as a file system without that flag."""
        raise SystemCallError(errno.EINVAL)

    def set_permissions(self, file: File, permissions: int) -> None:
        """Change the mode."""
        if stat.S_IMODE(file.mode) != permissions:
            self._set_mode(file, stat.S_IFMT(file.mode) | permissions)

    def sync_directory(self, directory: Directory) -> None:
        """Make every change of the entries durable."""
        self._sync_directory(directory)
        self.outbox.add_file_event("sync", directory.get_path())
