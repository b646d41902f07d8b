"""File replacement that readers and crashes observe either completely or not at all."""

import errno
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final, TypeGuard

PRIVATE_MODE: Final = 0o600


def is_disk_full(error: BaseException | None) -> TypeGuard[OSError]:
    """Return whether `error` means that a file system or a quota has no space left."""
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)


def create_full_disk_error(directory: Path | str | None, number: int | None = errno.ENOSPC) -> OSError:
    """Return the error for a write to `directory` that failed with the errno `number`."""
    reason = f"the disk is full ({os.strerror(number or errno.ENOSPC)})"
    return OSError(number, reason, None if directory is None else str(directory))


@contextmanager
def name_full_disk(directory: Path) -> Iterator[None]:
    """Name `directory` in an error for a full disk. That of a failed write or fsync names no path."""
    try:
        yield
    except OSError as error:
        if is_disk_full(error):
            raise create_full_disk_error(directory, error.errno) from None
        raise


def sync_path(path: Path) -> None:
    """Flush the file or directory at `path` to its disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def create_temporary_file(directory: Path, mode: int = PRIVATE_MODE) -> Iterator[Path]:
    """Yield an empty file in `directory`, and delete it afterwards unless it was renamed."""
    path = directory / f".{secrets.token_hex(8)}.tmp"
    with name_full_disk(directory):
        path.touch(mode, exist_ok=False)
        try:
            yield path
        finally:
            path.unlink(missing_ok=True)


def commit_file(temporary_path: Path, path: Path) -> None:
    """Rename `temporary_path` to `path`, so that a power loss leaves the old or the new content."""
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def write_atomically(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Durably replace the file at `path`. The umask applies to `mode`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with create_temporary_file(path.parent, mode) as temporary_path:
        temporary_path.write_bytes(content)
        commit_file(temporary_path, path)
