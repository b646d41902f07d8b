"""The per-user cache. Everything in it can be recomputed, and many processes share it."""

import errno
import hashlib
import os
import secrets
import shutil
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from platformdirs import user_cache_path

from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.host import HostError

DEFAULT_SIZE_LIMIT_MIB: Final = 20 << 10
TRIM_INTERVAL_S: Final = 600
_CHECKSUM_SIZE: Final = hashlib.sha256().digest_size


class _Quota(NamedTuple):
    """A subdirectory's `share` of the limit. Even above it, an entry stays `min_idle_s` after a use."""

    share: float
    min_idle_s: float


# A running command can read such an entry again, and Linux updates an access time only once a day.
_LONG_IDLE_S: Final = 2 * 86_400
_QUOTAS: Final = {
    "wasm": _Quota(0.36, TRIM_INTERVAL_S),
    "scenarios": _Quota(0.01, _LONG_IDLE_S),
    "blocks": _Quota(0.03, TRIM_INTERVAL_S),
    "clients": _Quota(0.15, TRIM_INTERVAL_S),
    "builds": _Quota(0.15, _LONG_IDLE_S),
    "compilers": _Quota(0.25, _LONG_IDLE_S),
    "numba": _Quota(0.05, _LONG_IDLE_S),
}


class _Entry(NamedTuple):
    """The `paths` in one subdirectory whose names are equal up to the first dot."""

    used_at: float
    size: int
    paths: list[Path]


def get_cache_directory(*names: str) -> Path:
    """Return the cache's subdirectory `names`, created if needed. `FORKHUNT_CACHE_DIR` sets the root."""
    root = Path(os.environ.get("FORKHUNT_CACHE_DIR") or user_cache_path("forkhunt"))
    directory = root.absolute().joinpath(*names)
    try:
        directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        if error.errno not in (errno.EROFS, errno.EACCES, errno.EPERM):
            raise
    if not os.access(directory, os.W_OK | os.X_OK):
        raise HostError(
            f"the cache directory {directory} is not writable; set FORKHUNT_CACHE_DIR to one that is"
        )
    mark_used(directory)
    return directory


def get_executable_cache_directory(*names: str) -> Path:
    """Like `get_cache_directory`, for files that are executed or mapped as machine code."""
    directory = get_cache_directory(*names)
    if os.statvfs(directory).f_flag & os.ST_NOEXEC:
        raise HostError(
            f"the cache directory {directory} holds machine code, but is on a noexec mount; "
            "set FORKHUNT_CACHE_DIR to a directory on another mount"
        )
    return directory


def write_cache_entry(path: Path, payload: bytes) -> None:
    """Store `payload` at `path`, after its checksum."""
    write_atomically(path, hashlib.sha256(payload).digest() + payload)


def read_cache_entry(path: Path) -> bytes | None:
    """Return the payload of `write_cache_entry`, or None if `path` is absent, unreadable or corrupt."""
    try:
        content = path.read_bytes()
    except OSError:
        return None
    checksum, payload = content[:_CHECKSUM_SIZE], content[_CHECKSUM_SIZE:]
    return payload if checksum == hashlib.sha256(payload).digest() else None


def mark_used(path: Path) -> None:
    """Make the entry of `path`, if it exists, the last one that `trim_cache` deletes."""
    with suppress(OSError):
        os.utime(path)


def trim_cache() -> None:
    """Delete the least recently used entries above the size limit, at most once in `TRIM_INTERVAL_S`."""
    limit_mib = os.environ.get("FORKHUNT_CACHE_MIB", "").strip() or str(DEFAULT_SIZE_LIMIT_MIB)
    if not limit_mib.isdecimal():
        raise HostError(f"FORKHUNT_CACHE_MIB is {limit_mib!r}; expected a whole number")
    root, now = get_cache_directory(), time.time()
    stamp_path = root / "trimmed"
    if stamp_path.exists() and abs(now - stamp_path.stat().st_mtime) < TRIM_INTERVAL_S:
        return
    stamp_path.touch()
    for name, quota in _QUOTAS.items():
        _trim_directory(root / name, quota.share * (int(limit_mib) << 20), now - quota.min_idle_s)


def _trim_directory(directory: Path, max_size: float, max_used_at: float) -> None:
    entries = sorted(_list_entries(directory))
    excess_size = sum(entry.size for entry in entries) - max_size
    for entry in entries:
        if excess_size > 0 and entry.used_at <= max_used_at:
            excess_size -= entry.size
            for path in entry.paths:
                _delete_path(path)


def _list_entries(directory: Path) -> list[_Entry]:
    groups: defaultdict[str, list[Path]] = defaultdict(list)
    for path in directory.glob("*"):
        groups[path.name.lstrip(".").partition(".")[0]].append(path)
    entries = []
    for paths in groups.values():
        with suppress(OSError):  # Another process is changing the entry.
            files = [item.stat() for path in paths for item in (path, *path.rglob("*")) if item.is_file()]
            times = [*(path.stat().st_mtime for path in paths), *(status.st_atime for status in files)]
            entries.append(_Entry(max(times), sum(status.st_size for status in files), paths))
    return entries


def _delete_path(path: Path) -> None:
    with suppress(OSError):
        if path.is_dir():
            # After the rename, no process finds half of a directory.
            shutil.rmtree(path.rename(path.with_name(secrets.token_hex(8))))
        else:
            path.unlink()
