"""A writable regular file. Its changes become records, so the event kernel owns durability."""

import stat
import struct
from collections.abc import Callable
from typing import Final, Protocol

from forkhunt.model import abi
from forkhunt.runtimes.native.errors import ClientError
from forkhunt.runtimes.native.linux.files import File
from forkhunt.runtimes.native.outbox import Outbox

# ABI files below this number hold only their content, so a WebAssembly build can read them.
FIXED_NUMBER_LIMIT: Final = 4096
# The others start with a minimum size, so that preallocated zeros take no space. It has two slots,
# and the last byte selects one: a torn write of the header leaves the old size.
_HEADER: Final = struct.Struct("<QQ?")
_MAX_DATA_SIZE: Final = abi.FILE_CAPACITY - _HEADER.size
_ZERO_BLOCK: Final = bytes(1 << 14)


class Namespace(Protocol):
    """Makes directory entries durable."""

    def adopt(self, file: File) -> None:
        """Give an initial or fixed file a number and a durable record."""

    def commit_creation(self, file: File) -> None:
        """Make the creation of `file` and of the directories above it durable."""


class DiskFile(File):
    """`content` omits the zeros at the end that were never written."""

    is_writable = True
    content: bytearray

    def __init__(
        self, outbox: Outbox, namespace: Namespace, content: bytes = b"", permissions: int = 0o644
    ) -> None:
        super().__init__(bytearray(content), stat.S_IFREG | permissions)
        self._outbox = outbox
        self._namespace = namespace
        self._minimum_sizes = [0, 0]
        self._slot = False
        # Called with the offset and the new bytes of each change.
        self.observers: list[Callable[[int, bytes], None]] = []

    def _get_header_size(self) -> int:
        return 0 if self.number is not None and self.number < FIXED_NUMBER_LIMIT else _HEADER.size

    def load(self, number: int, stored: bytearray) -> None:
        """Take the content of the ABI file `number`."""
        self.number, self.content = number, stored
        if self._get_header_size():
            *self._minimum_sizes, self._slot = _HEADER.unpack(
                stored[: _HEADER.size].ljust(_HEADER.size, b"\0")
            )
            del stored[: _HEADER.size]

    def store(self, number: int) -> None:
        """Copy the content of an initial file to the ABI file `number`, durably."""
        self.number = number
        if self.content:
            self._outbox.write_file(number, _HEADER.size, bytes(self.content))
            self._outbox.add_record(abi.SYNC, number)

    def _get_number(self) -> int:
        if self.number is None:
            self._namespace.adopt(self)
        assert self.number is not None
        return self.number

    def get_size(self) -> int:
        return max(len(self.content), self._minimum_sizes[self._slot])

    def read(self, offset: int, size: int) -> bytes:
        return super().read(offset, size).ljust(min(size, self.get_size() - offset), b"\0")

    def _extend(self, length: int) -> None:
        if length > (capacity := _MAX_DATA_SIZE if self._get_header_size() else abi.FILE_CAPACITY):
            raise ClientError(f"exceeded the file size limit of {capacity} bytes")
        self.content += bytes(max(0, length - len(self.content)))

    def write(self, offset: int, data: bytes) -> None:
        end = offset + len(data)
        if end > len(self.content) and data.endswith(_ZERO_BLOCK) and self._get_header_size():
            # A copy of a preallocated file is mostly zeros, and would exceed the limit of a step's output.
            data = data[: max(len(data.rstrip(b"\0")), len(self.content) - offset)]
            if end > self.get_size():
                self._write_content(offset, data)
                self._set_minimum_size(self._get_number(), end)
                return
        self._write_content(offset, data)

    def _write_content(self, offset: int, data: bytes) -> None:
        if data:
            number = self._get_number()
            self._extend(offset + len(data))
            self.content[offset : offset + len(data)] = data
            self._outbox.write_file(number, self._get_header_size() + offset, data)
            self._outbox.add_file_event("write", self.get_path())
            for observer in self.observers:
                observer(offset, data)

    def _set_minimum_size(self, number: int, size: int) -> None:
        self._slot = not self._slot
        self._minimum_sizes[self._slot] = size
        self._outbox.write_file(number, 0, _HEADER.pack(*self._minimum_sizes, self._slot))

    def truncate(self, length: int) -> None:
        number, header_size = self._get_number(), self._get_header_size()
        if not header_size:
            self._extend(length)
            if not length:
                self._namespace.adopt(self)  # The ABI does not tell an empty file from a missing one.
        elif length > len(self.content) or self._minimum_sizes[self._slot]:
            self._set_minimum_size(number, length)
        if length < len(self.content) or not header_size:
            for observer in self.observers:
                observer(length, bytes(len(self.content) - length))
            del self.content[length:]
            self._outbox.add_record(abi.TRUNCATE, number, (header_size + length).to_bytes(8, "little"))
        self._outbox.add_file_event("truncate", self.get_path())

    def sync(self) -> None:
        if self.number is not None:
            self._namespace.commit_creation(self)
            self._outbox.add_record(abi.SYNC, self.number)
            self._outbox.add_file_event("sync", self.get_path())
