"""Encoding faults: deviations from the canonical encoding of a transaction."""

from typing import Annotated, Final, Literal, get_args

from msgspec import Meta

from forkhunt.model.scenario import Count, Record
from forkhunt.protocols.nerova.codec import Reader, encode_varint
from forkhunt.protocols.nerova.ledger_codec import Fields, join_fields

Byte = Annotated[int, Meta(ge=0, le=255)]
Size = Annotated[int, Meta(ge=1, le=2048)]
# The varints of a transaction. Those of addresses, the memo and the steps are lengths.
VarintField = Literal["sender", "nonce", "fee", "memo", "steps", "target", "amount"]
VARINT_FIELDS: Final[tuple[VarintField, ...]] = get_args(VarintField)


class BaseFault(Record, frozen=True, tag_field="kind", tag=str.lower):
    """A fault that names a field acts on its last occurrence, and does nothing if there is none."""


class Trailing(BaseFault, frozen=True):
    """Appends `size` copies of `byte`."""

    size: Size = 1
    byte: Byte = 0


class Truncate(BaseFault, frozen=True):
    """Removes the last `size` bytes."""

    size: Size = 1


class Overlong(BaseFault, frozen=True):
    """Pads a varint with `size` more bytes, keeping its value."""

    field: VarintField = "sender"
    size: Size = 1


class Overflow(BaseFault, frozen=True):
    """Adds `2**bit` to a varint. A decoder that keeps `bit` bits or fewer reads the original value."""

    field: VarintField = "sender"
    bit: Annotated[int, Meta(ge=0, le=127)] = 64


class Tag(BaseFault, frozen=True):
    """Replaces a step's kind."""

    byte: Byte = 0


class Edit(BaseFault, frozen=True):
    """Flips the bits of `mask` in the byte at `offset`, modulo the length."""

    offset: Count = 0
    mask: Byte = 1


class Raw(BaseFault, frozen=True):
    """Replaces the whole encoding with the hex `data`."""

    data: Annotated[str, Meta(pattern="^([0-9a-fA-F]{2})*\\Z", max_length=4096)] = "00"


Fault = Trailing | Truncate | Overlong | Overflow | Tag | Edit | Raw


def apply_fault(fault: Fault, fields: Fields) -> bytes:
    """Return the encoding of `fields` with `fault`."""
    data = join_fields(fields)
    match fault:
        case Trailing(size, byte):
            return data + bytes([byte]) * size
        case Truncate(size):
            return data[:-size]
        case Edit(offset, mask):
            edited = bytearray(data)
            edited[offset % len(data)] ^= mask
            return bytes(edited)
        case Raw(text):
            return bytes.fromhex(text)
        case _:
            return _replace_field(fault, fields)


def _replace_field(fault: Overlong | Overflow | Tag, fields: Fields) -> bytes:
    name = "kind" if isinstance(fault, Tag) else fault.field
    indexes = [index for index, field in enumerate(fields) if field[0] == name]
    if not indexes:
        return join_fields(fields)
    index = indexes[-1]
    encoding = fields[index][1]
    match fault:
        case Overlong(_, size):
            encoding = encoding[:-1] + bytes([encoding[-1] | 0x80]) + b"\x80" * (size - 1) + b"\x00"
        case Overflow(_, bit):
            encoding = encode_varint(Reader(encoding).read_varint() + (1 << bit))
        case Tag(byte):
            encoding = bytes([byte])
    return join_fields(fields[:index]) + encoding + join_fields(fields[index + 1 :])
