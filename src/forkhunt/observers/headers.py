"""Decodes the header of a message. The kernel has the compiled equivalent in `store_message`."""

from typing import NamedTuple

from forkhunt.model.protocol import HeaderLayout


class MessageHeader(NamedTuple):
    """`type` is None if the message ends before it. Missing bytes of the other fields count as zeros."""

    type: int | None
    height: int
    round: int


def decode_header(layout: HeaderLayout, message: bytes) -> MessageHeader:
    """Return the header of `message`, which can have any length."""
    return MessageHeader(
        message[layout.type_offset] if layout.type_offset < len(message) else None,
        int.from_bytes(message[layout.height_offset :][:8], "little"),
        int.from_bytes(message[layout.round_offset :][:4], "little"),
    )
