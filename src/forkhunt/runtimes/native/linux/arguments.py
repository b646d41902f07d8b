"""Conversions of system call arguments."""

import errno
from typing import Final

from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import SECOND_NS

# Larger transfers return a short count, as Linux does above 2 GiB.
MAX_TRANSFER_SIZE: Final = 1 << 24
_MAX_VECTOR_COUNT: Final = 1024

# (address, size) pairs.
Vectors = list[tuple[int, int]]


def to_int32(value: int) -> int:
    """Return a C `int` argument, whose register has arbitrary upper bits."""
    return (value + 0x80000000 & 0xFFFFFFFF) - 0x80000000


def limit_size(size: int) -> int:
    """Return how many of `size` bytes one call transfers."""
    if size < 0:
        raise SystemCallError(errno.EINVAL)
    return size if size < MAX_TRANSFER_SIZE else MAX_TRANSFER_SIZE


def read_timespec(sandbox: Sandbox, address: int) -> int:
    """Return a struct timespec in nanoseconds."""
    seconds, nanoseconds = sandbox.read_words(address, 2)
    if seconds < 0 or not 0 <= nanoseconds < SECOND_NS:
        raise SystemCallError(errno.EINVAL)
    return seconds * SECOND_NS + nanoseconds


def read_vectors(sandbox: Sandbox, address: int, count: int) -> Vectors:
    """Return an array of struct iovec, cut to `MAX_TRANSFER_SIZE` in total."""
    if not 0 <= count <= _MAX_VECTOR_COUNT:
        raise SystemCallError(errno.EINVAL)
    words = sandbox.read_words(address, 2 * count)
    vectors = []
    remaining_size = MAX_TRANSFER_SIZE
    for base, size in zip(words[::2], words[1::2], strict=True):
        vectors.append((base, min(limit_size(size), remaining_size)))
        remaining_size -= vectors[-1][1]
    return vectors


def gather(sandbox: Sandbox, vectors: Vectors) -> bytes:
    """Return the concatenated content of `vectors`."""
    return b"".join([sandbox.read(address, size) for address, size in vectors])


def scatter(sandbox: Sandbox, vectors: Vectors, data: bytes, start: int = 0) -> None:
    """Fill `vectors`, after their first `start` bytes, with as much of `data` as fits."""
    offset = -start
    for address, size in vectors:
        if offset + size > 0:
            sandbox.write(address + max(0, -offset), data[max(0, offset) : offset + size])
        offset += size
        if offset >= len(data):
            return
