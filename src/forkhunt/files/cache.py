"""The per-user cache. Everything in it can be recomputed, and many processes share it."""

import errno
import os
from pathlib import Path

from platformdirs import user_cache_path

from forkhunt.files.host import HostError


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
