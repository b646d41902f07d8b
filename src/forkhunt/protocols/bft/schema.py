"""Message layouts, by which edits find fields in encoded bytes (docs/adding-a-protocol.md).

Layouts compare by identity. Fields that share one layout object hold the same kind of value, and an edit
can borrow one from another.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property


class LayoutError(Exception):
    """The bytes do not have the layout."""


class Layout(ABC):
    """The encoding of one value."""

    @abstractmethod
    def find_end(self, data: bytes, offset: int) -> int:
        """Return the end of the value that starts at `offset`. It can be past the end of `data`."""

    def list_children(self) -> Sequence["Layout"]:
        """Return the layouts of the parts."""
        return ()

    def split_parts(self, data: bytes) -> Iterator[tuple["Layout", bytes]]:
        """Yield the layout and the encoding of each part of the value `data`."""
        return iter(())

    @cached_property
    def descendants(self) -> frozenset["Layout"]:
        """This layout and all below it."""
        return frozenset((self,)).union(*(child.descendants for child in self.list_children()))


def _split_sequence(data: bytes, offset: int, layouts: Iterator[Layout]) -> Iterator[tuple[Layout, bytes]]:
    for layout in layouts:
        start, offset = offset, layout.find_end(data, offset)
        if offset > len(data):
            raise LayoutError(f"a value ends at {offset}, past the {len(data)} bytes")
        yield layout, data[start:offset]
    if offset < len(data):
        raise LayoutError(f"{len(data) - offset} trailing bytes")


@dataclass(eq=False)
class Integer(Layout):
    """Unsigned, little-endian, of `size` bytes. A subclass can have another encoding.

    `limits` are the constants with which the protocol compares the value, or its distance from another.
    Only equality matters for an identifier, such as a hash or a signature.
    """

    size: int
    limits: tuple[int, ...] = ()
    is_identifier: bool = False

    def find_end(self, data: bytes, offset: int) -> int:
        return offset + self.size

    def decode_value(self, data: bytes) -> int:
        """Return the value that is the whole of `data`."""
        return int.from_bytes(data, "little")

    def encode_value(self, value: int) -> bytes:
        """Encode `value`, which fits in `size` bytes."""
        return value.to_bytes(self.size, "little")

    def read_value(self, data: bytes, offset: int) -> tuple[int, int]:
        """Return the value at `offset`, and its end."""
        end = self.find_end(data, offset)
        if end > len(data):
            raise LayoutError(f"an integer ends at {end}, past the {len(data)} bytes")
        return self.decode_value(data[offset:end]), end

    def wrap_value(self, value: int) -> bytes:
        """Encode any `value`, modulo the range."""
        return self.encode_value(value % (1 << 8 * self.size))


@dataclass(eq=False)
class Bytes(Layout):
    """A `length`, then up to `max_size` bytes, which have the layout `content` if there is one."""

    length: Integer
    max_size: int
    content: Layout | None = None

    def find_end(self, data: bytes, offset: int) -> int:
        return sum(self.length.read_value(data, offset))

    def list_children(self) -> Sequence[Layout]:
        return () if self.content is None else (self.content,)

    def split_parts(self, data: bytes) -> Iterator[tuple[Layout, bytes]]:
        return ((content, self.decode_content(data)) for content in self.list_children())

    def decode_content(self, data: bytes) -> bytes:
        """Return `data` without its length."""
        return data[self.length.find_end(data, 0) :]

    def encode_content(self, content: bytes) -> bytes:
        """Prefix `content` with its length."""
        return self.length.wrap_value(len(content)) + content


@dataclass(eq=False)
class List(Layout):
    """A `count`, then up to `max_count` values of the layout `item`."""

    count: Integer
    item: Layout
    max_count: int

    def find_end(self, data: bytes, offset: int) -> int:
        count, offset = self.count.read_value(data, offset)
        for _ in range(count):
            if offset >= len(data):
                raise LayoutError(f"a list of {count} items ends past the {len(data)} bytes")
            offset = self.item.find_end(data, offset)
        return offset

    def list_children(self) -> Sequence[Layout]:
        return (self.item,)

    def split_parts(self, data: bytes) -> Iterator[tuple[Layout, bytes]]:
        count, offset = self.count.read_value(data, 0)
        return _split_sequence(data, offset, (self.item for _ in range(count)))

    def encode_items(self, items: Sequence[bytes]) -> bytes:
        """Prefix the encoded `items` with their count."""
        return self.count.wrap_value(len(items)) + b"".join(items)


@dataclass(eq=False)
class Fields(Layout):
    """Named values in order. If the last is named `signature`, it signs the others."""

    fields: Mapping[str, Layout]

    @cached_property
    def is_signed(self) -> bool:
        """Whether an edit must renew a signature."""
        return list(self.fields)[-1] == "signature"

    @cached_property
    def fixed_size(self) -> int | None:
        """The size of every value, if all fields are plain integers."""
        sizes = [layout.size for layout in self.fields.values() if type(layout) is Integer]
        return sum(sizes) if len(sizes) == len(self.fields) else None

    def find_end(self, data: bytes, offset: int) -> int:
        if self.fixed_size is not None:
            return offset + self.fixed_size
        for layout in self.fields.values():
            offset = layout.find_end(data, offset)
        return offset

    def list_children(self) -> Sequence[Layout]:
        return list(self.fields.values())

    def split_parts(self, data: bytes) -> Iterator[tuple[Layout, bytes]]:
        return _split_sequence(data, 0, iter(self.fields.values()))
