"""A writable regular file. Its changes become records, so the event kernel owns durability."""

import stat
from abc import ABC, abstractmethod
from typing import Final, Protocol

from forkhunt.model import abi
from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.errors import LimitError
from forkhunt.runtimes.native.linux.files import File
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.sparse_bytes import SparseBytes

_ZERO_BLOCK: Final = bytes(1 << 14)


class FileObserver(Protocol):
    """Is called before each change of a file."""

    def show_change(self, offset: int, data: bytes) -> None:
        """Take the new `data` at `offset`."""

    def discard_copies(self, length: int) -> None:
        """Take a truncation to `length`."""


class DiskFile(File, ABC):
    """Up to `minimum_size`, `content` omits the zeros at the end that were never written.

    Each crash model has a subclass that stores the changes.
    """

    is_writable = True
    content: SparseBytes

    def __init__(self, outbox: Outbox, content: bytes, permissions: int) -> None:
        super().__init__(SparseBytes(content), stat.S_IFREG | permissions)
        self._outbox = outbox
        self.minimum_size = 0
        self.observers: list[FileObserver] = []

    @abstractmethod
    def _get_revision(self) -> Revision: ...

    @abstractmethod
    def _prepare_change(self) -> None:
        """Give an initial file a `number`, and store its content."""

    @abstractmethod
    def _store_write(self, offset: int, data: bytes) -> None:
        """Add the records of a write."""

    @abstractmethod
    def _store_size(self, size: int) -> None:
        """Add the records of a truncation, and make the file at least `size` bytes long."""

    @abstractmethod
    def _store_sync(self, is_data_only: bool, byte_range: range | None) -> None:
        """Add the records of a sync."""

    def _get_capacity(self) -> int:
        return abi.FILE_CAPACITY

    def _can_omit_zeros(self) -> bool:
        return True

    def get_size(self) -> int:
        return max(len(self.content), self.minimum_size)

    def read(self, offset: int, size: int) -> bytes:
        return super().read(offset, size).ljust(min(size, self.get_size() - offset), b"\0")

    def _extend_content(self, size: int) -> None:
        if size > self._get_capacity():
            raise LimitError(f"exceeded the file size limit of {self._get_capacity()} bytes")
        self.content.resize(max(size, len(self.content)))

    def write(self, offset: int, data: bytes) -> None:
        if not data:
            return
        self._prepare_change()
        end = offset + len(data)
        if end > len(self.content) and data.endswith(_ZERO_BLOCK) and self._can_omit_zeros():
            # A copy of a preallocated file is mostly zeros, and would exceed the limit of a step's output.
            data = data[: max(len(data.rstrip(b"\0")), len(self.content) - offset)]
        if data:
            self._extend_content(offset + len(data))
            for observer in self.observers:
                observer.show_change(offset, data)
            self.content.write(offset, data)
            self._store_write(offset, data)
        if end > self.get_size():
            self._store_size(end)
        self._outbox.add_file_event("write", self.get_path())

    def truncate(self, length: int) -> None:
        self._prepare_change()
        for observer in self.observers if length < self.get_size() else ():
            observer.discard_copies(length)
        self._store_size(length)
        if length < len(self.content):
            for observer in self.observers:
                observer.show_change(length, bytes(len(self.content) - length))
            self.content.resize(length)
        self._outbox.add_file_event("truncate", self.get_path())

    def sync(self, is_data_only: bool = False, byte_range: range | None = None) -> None:
        is_empty = byte_range is not None and not byte_range and self._get_revision() >= Revision.RANGE_SYNCS
        if self.number is not None and not is_empty:
            self._outbox.flush_sends()
            self._outbox.add_file_event("before_sync", self.get_path())
            self._store_sync(is_data_only, byte_range)
            self._outbox.add_file_event("sync", self.get_path())
