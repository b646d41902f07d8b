"""Durable directories, and the lock that gives a directory to one process."""

import fcntl
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from forkhunt.model.errors import InputError
from forkhunt.runtimes.atomic_file import sync_path

# struct flock on 64-bit Linux: type, whence, start, length, pid.
_FLOCK: Final = struct.Struct("hhqqi4x")


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents durably, readable by the owner only."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent)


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
