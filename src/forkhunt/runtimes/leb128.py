"""The variable-length integers of WebAssembly and of Go's tables."""


def read_unsigned(data: bytes, offset: int) -> tuple[int, int]:
    """Return the integer at `offset`, and the offset after it. Reading past the end raises IndexError."""
    value = 0
    for shift in range(0, 70, 7):
        byte = data[offset]
        offset += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            break
    return value, offset
