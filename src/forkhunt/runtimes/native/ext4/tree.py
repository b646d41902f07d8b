"""A node's files as plain data."""

import stat
from collections.abc import Iterable
from typing import Final

import msgspec
from msgspec import Struct

from forkhunt.runtimes.native.ext4.operations import (
    Chmod,
    Create,
    Exchange,
    Install,
    Operation,
    Remove,
    Rename,
    Truncate,
    Write,
)

PAGE_SIZE: Final = 4096
# Above the inode numbers of initial files.
ROOT_NUMBER: Final = 1 << 24


def list_pages(offset: int, size: int) -> range:
    """Return the indexes of the pages that hold the `size` bytes at `offset`."""
    return range(offset // PAGE_SIZE, (offset + size - 1) // PAGE_SIZE + 1)


class Inode(Struct, array_like=True):
    """`pages` has every page that was ever written, by index and without its trailing zeros."""

    mode: int
    disk: int
    size: int = 0
    pages: dict[int, bytes] = {}
    entries: dict[bytes, int] = {}

    def write(self, offset: int, data: bytes) -> None:
        """Store `data` at `offset`."""
        for index in list_pages(offset, len(data)):
            start = offset - index * PAGE_SIZE
            part = data[max(0, -start) : PAGE_SIZE - start]
            page, start = self.pages.get(index, b""), max(0, start)
            page = page[:start].ljust(start, b"\0") + part + page[start + len(part) :]
            self.pages[index] = page.rstrip(b"\0")
        self.size = max(self.size, offset + len(data))

    def truncate(self, size: int) -> None:
        """Set the size, and discard the bytes beyond it."""
        if size < self.size:
            self.pages = {
                index: page[: size - index * PAGE_SIZE].rstrip(b"\0")
                for index, page in self.pages.items()
                if index * PAGE_SIZE < size
            }
        self.size = size

    def read_content(self) -> bytes:
        """Return the content up to the end of the last written page."""
        indexes = range(max(self.pages, default=-1) + 1)
        return b"".join(self.pages.get(index, b"").ljust(PAGE_SIZE, b"\0") for index in indexes)[: self.size]


class Tree(Struct, array_like=True):
    """The files that a node has created or changed, by inode number.

    `origins` has the number, the first directory and the first name of those that were initial files.
    """

    inodes: dict[int, Inode] = msgspec.field(
        default_factory=lambda: {ROOT_NUMBER: Inode(stat.S_IFDIR | 0o755, 0)}
    )
    origins: list[tuple[int, int, bytes]] = []
    last_number: int = ROOT_NUMBER

    def apply_operation(self, operation: Operation) -> None:
        """Change the tree as `operation` changes what a process sees."""
        number, inodes = operation.number, self.inodes
        match operation:
            case Write():
                inodes[number].write(operation.offset, operation.data)
            case Truncate():
                inodes[number].truncate(operation.size)
            case Create():
                if number not in inodes:
                    inodes[number] = Inode(operation.mode, operation.disk)
                    inodes[number].write(0, operation.content)
                    self.last_number = max(self.last_number, number)
                if operation.name:
                    inodes[operation.directory].entries[operation.name] = number
                if isinstance(operation, Install):
                    self.origins.append((number, operation.directory, operation.name))
            case Exchange():
                source, target = inodes[operation.directory].entries, inodes[operation.new_directory].entries
                source[operation.name], target[operation.new_name] = target[operation.new_name], number
            case Remove():
                del inodes[operation.directory].entries[operation.name]
                if isinstance(operation, Rename):
                    inodes[operation.new_directory].entries[operation.new_name] = number
            case Chmod():
                inodes[number].mode = operation.mode

    def list_linked_numbers(self) -> Iterable[int]:
        """Return the numbers of the inodes to which a path leads."""
        numbers = [ROOT_NUMBER]
        for number in numbers:
            numbers += self.inodes[number].entries.values()
        return dict.fromkeys(numbers)


def encode_tree(tree: Tree) -> bytes:
    """Return `tree` without its unlinked inodes."""
    inodes = {number: tree.inodes[number] for number in tree.list_linked_numbers()}
    return msgspec.msgpack.encode(msgspec.structs.replace(tree, inodes=inodes))


def decode_tree(data: bytes | bytearray) -> Tree:
    """Invert `encode_tree`."""
    return msgspec.msgpack.decode(data, type=Tree)
