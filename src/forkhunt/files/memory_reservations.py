"""Divides the machine's memory between the processes that share a cache directory.

Each byte of a lock file stands for a part of the memory, so the kernel frees a dead process's reservation.
"""

import fcntl
import os
import re
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import BinaryIO, Final

from forkhunt.files.cache import get_cache_directory
from forkhunt.files.host import HostError

LIMIT_VARIABLE: Final = "FORKHUNT_MEMORY_MIB"
# The rest is for the executors themselves, and the kernel.
_RESERVABLE_SHARE: Final = 0.8
_PART_COUNT: Final = 1024
# Only the process with a write lock on this byte waits for parts, so two cannot wait for each other's.
_QUEUE_OFFSET: Final = _PART_COUNT
_POLL_INTERVAL_S: Final = 0.2
# How long other programs get to free memory that no reservation covers.
AVAILABILITY_TIMEOUT_S: Final = 60.0
# By the controllers in a line of /proc/self/cgroup: the mount point, and the file with a group's limit.
_CGROUP_FILES: Final = {
    "": ("/sys/fs/cgroup", "memory.max"),
    "memory": ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
}
# struct flock: type, whence, start, length and process id.
_LOCK: Final = struct.Struct("@hhqqi0q")


def read_memory_info(key: str) -> int:
    """Return the value `key` of /proc/meminfo, in bytes."""
    return int(re.findall(rf"^{key}: +(\d+) kB", Path("/proc/meminfo").read_text(), re.MULTILINE)[0]) << 10


def _list_cgroup_limits() -> Iterator[int]:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controllers in _CGROUP_FILES:
            mount_point, name = _CGROUP_FILES[controllers]
            for ancestor in Path(group), *Path(group).parents:
                # A group without a limit has no such file, or the text "max".
                with suppress(OSError, ValueError):
                    yield int(Path(f"{mount_point}{ancestor}", name).read_text())


@cache
def _read_machine_size() -> int:
    return min([read_memory_info("MemTotal"), *_list_cgroup_limits()])


def get_memory_capacity() -> int:
    """Return the bytes that all reservations together can have."""
    if (text := os.environ.get(LIMIT_VARIABLE)) is None:
        return int(_RESERVABLE_SHARE * _read_machine_size())
    if not text.strip().isdecimal() or not int(text):
        raise HostError(f"{LIMIT_VARIABLE} is {text!r}; expected a positive number of MiB")
    return int(text) << 20


def _lock_byte(descriptor: int, offset: int, command: int, lock_type: int = fcntl.F_WRLCK) -> bool:
    try:
        fcntl.fcntl(descriptor, command, _LOCK.pack(lock_type, os.SEEK_SET, offset, 1, 0))
    except BlockingIOError:
        return False
    return True


def _collect_parts(descriptor: int, size: int, held: set[int]) -> bool:
    """Add free parts to `held`. Return whether they now cover `size` bytes."""
    part_count = -(-size * _PART_COUNT // get_memory_capacity())
    for offset in range(_PART_COUNT):
        if len(held) >= part_count:
            break
        if offset not in held and _lock_byte(descriptor, offset, fcntl.F_OFD_SETLK):
            held.add(offset)
    return len(held) >= part_count


def _open_lock_file() -> BinaryIO:
    return (get_cache_directory("memory") / f"{get_memory_capacity()}.lock").open("a+b")


def _wait_until_available(size: int, subject: str) -> None:
    deadline = time.monotonic() + AVAILABILITY_TIMEOUT_S
    while (available_size := read_memory_info("MemAvailable")) < size:
        if time.monotonic() >= deadline:
            raise HostError(
                f"{subject} needs {size >> 20:,} MiB, and only {available_size >> 20:,} MiB are free"
            )
        time.sleep(_POLL_INTERVAL_S)


@contextmanager
def try_reserving_memory(size: int) -> Iterator[bool]:
    """Yield whether the block holds `size` bytes, which must be free while no process waits."""
    with _open_lock_file() as file:
        # A shared lock lets these attempts overlap.
        is_reserved = (
            _lock_byte(file.fileno(), _QUEUE_OFFSET, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
            and size <= read_memory_info("MemAvailable")
            and _collect_parts(file.fileno(), size, set())
        )
        _lock_byte(file.fileno(), _QUEUE_OFFSET, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
        if not is_reserved:
            file.close()
        yield is_reserved


@contextmanager
def reserve_memory(size: int, subject: str) -> Iterator[None]:
    """Wait until `size` bytes are free, and hold them in the block, or raise `HostError`."""
    if size > (capacity := get_memory_capacity()):
        raise HostError(
            f"{subject} needs {size >> 20:,} MiB of memory, and this machine has {capacity >> 20:,} MiB "
            "for runs; use a larger machine, or fewer nodes"
        )
    with _open_lock_file() as file:
        held: set[int] = set()
        _lock_byte(file.fileno(), _QUEUE_OFFSET, fcntl.F_OFD_SETLKW)
        while not _collect_parts(file.fileno(), size, held):
            time.sleep(_POLL_INTERVAL_S)
        _wait_until_available(size, subject)
        _lock_byte(file.fileno(), _QUEUE_OFFSET, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
        yield
