"""Read and write the sections of a WebAssembly binary. Readers expect a validated module."""

from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum
from typing import Final, NamedTuple, TypeVar

from forkhunt.runtimes import leb128

Item = TypeVar("Item")

HEADER: Final = b"\0asm\1\0\0\0"
I32: Final = 0x7F
I64: Final = 0x7E
F32: Final = 0x7D
F64: Final = 0x7C
V128: Final = 0x7B
FUNCREF: Final = 0x70
FUNCTION_KIND: Final = 0
TABLE_KIND: Final = 1
MEMORY_KIND: Final = 2
_FUNCTION_NAMES: Final = 1


class Section(IntEnum):
    """Section ids, in the order that a module requires. NAMES is the one custom section that is kept."""

    TYPE = 1
    IMPORT = 2
    FUNCTION = 3
    TABLE = 4
    MEMORY = 5
    GLOBAL = 6
    EXPORT = 7
    START = 8
    ELEMENT = 9
    DATA_COUNT = 12
    CODE = 10
    DATA = 11
    NAMES = 0


class FunctionType(NamedTuple):
    """Value types, one byte each."""

    parameters: bytes
    results: bytes


class Body(NamedTuple):
    """The range of a function's instructions in the code section. `local_count` excludes parameters."""

    start: int
    end: int
    local_count: int


class Reader:
    """A cursor over encoded bytes. Reading past the end raises IndexError."""

    def __init__(self, data: bytes, offset: int = 0) -> None:
        self.data = data
        self.offset = offset

    def read_byte(self) -> int:
        self.offset += 1
        return self.data[self.offset - 1]

    def read_unsigned(self) -> int:
        value, self.offset = leb128.read_unsigned(self.data, self.offset)
        return value

    def read_signed(self) -> int:
        start = self.offset
        value = self.read_unsigned()
        sign_bit = 1 << 7 * (self.offset - start) - 1
        return (value ^ sign_bit) - sign_bit

    def read_sized(self) -> bytes:
        length = self.read_unsigned()
        self.offset += length
        if self.offset > len(self.data):
            raise IndexError(f"length {length} exceeds the data")
        return self.data[self.offset - length : self.offset]

    def read_name(self) -> str:
        return self.read_sized().decode(errors="replace")

    def read_limits(self) -> tuple[int, int | None]:
        has_maximum = self.read_byte()
        return self.read_unsigned(), self.read_unsigned() if has_maximum else None

    def read_function_type(self) -> FunctionType:
        self.read_byte()
        return FunctionType(self.read_sized(), self.read_sized())


def read_vector(data: bytes, read_item: Callable[[Reader], Item]) -> list[Item]:
    """Return the items of the vector in `data`, which is empty for an absent section."""
    reader = Reader(data)
    return [read_item(reader) for _ in range(reader.read_unsigned() if data else 0)]


def measure_vector_header(vector: bytes) -> int:
    """Return the size of the item count that starts `vector`."""
    reader = Reader(vector)
    reader.read_unsigned()
    return reader.offset


def iterate_sections(module: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Yield the id of each section, and the offset and bytes of its content."""
    reader = Reader(module)
    reader.offset = len(HEADER)
    while reader.offset < len(module):
        section_id, content = reader.read_byte(), reader.read_sized()
        yield section_id, reader.offset - len(content), content


def read_sections(module: bytes) -> dict[Section, bytes]:
    """Return the content of every section; that of an absent section is empty."""
    sections = dict.fromkeys(Section, b"")
    for section_id, _, content in iterate_sections(module):
        if section_id != Section.NAMES or Reader(content).read_name() == "name":
            sections[Section(section_id)] = content
    return sections


def read_custom_sections(module: bytes) -> dict[str, bytes]:
    """Return the payloads of the custom sections, by name."""
    readers = [Reader(content) for kind, _, content in iterate_sections(module) if kind == Section.NAMES]
    return {reader.read_name(): reader.data[reader.offset :] for reader in readers}


def read_bodies(code_section: bytes) -> list[Body]:
    """Return the function bodies in the content of a code section."""

    def read_body(reader: Reader) -> Body:
        end = reader.read_unsigned() + reader.offset
        local_count = 0
        for _ in range(reader.read_unsigned()):
            local_count += reader.read_unsigned()
            reader.read_byte()
        start, reader.offset = reader.offset, end
        return Body(start, end, local_count)

    return read_vector(code_section, read_body)


def read_function_names(name_section: bytes) -> dict[int, str]:
    """Return names by function index. Validation skips this section, so a malformed one gives none."""
    reader = Reader(name_section)
    try:
        reader.read_name()
        while reader.read_byte() != _FUNCTION_NAMES:
            reader.read_sized()
        return dict(read_vector(reader.read_sized(), lambda item: (item.read_unsigned(), item.read_name())))
    except IndexError:
        return {}


def encode_integer(value: int) -> bytes:
    """Encode `value` as signed LEB128. That of a non-negative one is also valid as unsigned."""
    encoded = bytearray()
    while not -0x40 <= value < 0x40:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value & 0x7F])


def encode_sized(content: bytes) -> bytes:
    """Prefix `content` with its length."""
    return encode_integer(len(content)) + content


def extend_vector(vector: bytes, items: Sequence[bytes]) -> bytes:
    """Append encoded `items` to `vector`, which is empty for an absent section."""
    reader = Reader(vector or b"\0")
    return b"".join([encode_integer(reader.read_unsigned() + len(items)), vector[reader.offset :], *items])


def encode_module(sections: dict[Section, bytes]) -> bytes:
    """Return a module of the sections that are not empty."""
    encoded = [bytes([section]) + encode_sized(sections[section]) for section in Section if sections[section]]
    return b"".join([HEADER, *encoded])
