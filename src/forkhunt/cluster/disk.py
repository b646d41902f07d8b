"""Durable file operations, and the lock that gives a directory to one process."""

import fcntl
import os
import struct
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from forkhunt.model.errors import InputError

# struct flock on 64-bit Linux: type, whence, start, length, pid.
_FLOCK: Final = struct.Struct("hhqqi4x")


def sync_path(path: Path) -> None:
    """Flush the file or directory at `path` to its disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents durably, readable by the owner only."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent)


@contextmanager
def create_temporary_file(directory: Path) -> Iterator[Path]:
    """Yield an empty private file in `directory`, and delete it afterwards unless it was renamed."""
    descriptor, name = tempfile.mkstemp(suffix=".tmp", dir=directory)
    os.close(descriptor)
    try:
        yield Path(name)
    finally:
        Path(name).unlink(missing_ok=True)


def commit_file(temporary_path: Path, path: Path) -> None:
    """Rename `temporary_path` to `path`, so that a power loss leaves the old or the new content."""
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def write_file(path: Path, content: bytes) -> None:
    """Replace the file at `path` atomically and durably."""
    with create_temporary_file(path.parent) as temporary_path:
        temporary_path.write_bytes(content)
        commit_file(temporary_path, path)


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory` and hold its lock. The kernel releases the lock when the process dies."""
    create_directory(directory)
    with (directory / "lock").open("a") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise InputError(f"{directory} is in use by process {get_lock_owner(directory)}") from None
        yield


def get_lock_owner(directory: Path) -> int | None:
    """Return the id of the other process that holds the lock of `directory`, if any."""
    try:
        with (directory / "lock").open() as file:
            reply = fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    except FileNotFoundError:
        return None
    lock_type, _, _, _, process_id = _FLOCK.unpack(reply)
    return None if lock_type == fcntl.F_UNLCK else int(process_id)
