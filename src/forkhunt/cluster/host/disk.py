"""Durable directories, the lock that gives a directory to one process, and full disks."""

import fcntl
import logging
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from forkhunt.files.atomic_file import create_full_disk_error, is_disk_full, sync_path
from forkhunt.model.errors import InputError

# The field of a log message that names a directory whose disk is full.
FULL_DIRECTORY_FIELD: Final = "full_directory"
# With less, a node that fails is taken to have failed for lack of space.
MIN_FREE_SIZE: Final = 1 << 20
LOCK_NAME: Final = "lock"

# struct flock on 64-bit Linux: type, whence, start, length, pid.
_FLOCK: Final = struct.Struct("hhqqi4x")

_logger = logging.getLogger(__name__)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents durably, readable by the owner only."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent)


def delete_temporary_files(directory: Path) -> None:
    """Delete the partial files that a killed process left in `directory`, which the caller has locked."""
    for path in directory.glob("*.tmp"):
        path.unlink()


def evict_cached_pages(descriptor: int) -> None:
    """Make the next reads of a synced file come from the disk, whose damage the page cache would hide."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def log_full_disk(directory: Path | str) -> None:
    """Log that a write to `directory` found no space. This ends `forkhunt run`."""
    _logger.error("the disk that holds %s is full", directory, extra={FULL_DIRECTORY_FIELD: str(directory)})


@contextmanager
def report_full_disk() -> Iterator[None]:
    """Log an error of the block that names a full disk, and raise it again."""
    try:
        yield
    except OSError as error:
        if is_disk_full(error) and error.filename is not None:
            log_full_disk(error.filename)
        raise


def has_free_space(directory: Path) -> bool:
    """Return whether the file system of `directory` has `MIN_FREE_SIZE` bytes and an inode left."""
    status = os.statvfs(directory)
    # A file system without a fixed number of inodes reports a total of 0.
    return status.f_bavail * status.f_frsize >= MIN_FREE_SIZE and (status.f_favail > 0 or not status.f_files)


def require_free_space(directory: Path) -> None:
    """Raise the error for a full disk unless `has_free_space(directory)`."""
    if not has_free_space(directory):
        raise create_full_disk_error(directory)


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory` and hold its lock. The kernel releases the lock when the process dies."""
    create_directory(directory)
    with (directory / LOCK_NAME).open("a") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise InputError(f"{directory} is in use by process {get_lock_owner(directory)}") from None
        yield


def get_lock_owner(directory: Path) -> int | None:
    """Return the id of the other process that holds the lock of `directory`, if any."""
    try:
        with (directory / LOCK_NAME).open() as file:
            reply = fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    except FileNotFoundError:
        return None
    lock_type, _, _, _, process_id = _FLOCK.unpack(reply)
    return None if lock_type == fcntl.F_UNLCK else int(process_id)
