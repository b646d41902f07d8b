"""Anonymous files in memory."""

import ctypes
import os
from typing import Final

MFD_ALLOW_SEALING: Final = 0x2
MFD_EXEC: Final = 0x10
_MFD_CLOEXEC: Final = 0x1
_LIBC: Final = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str, flags: int = 0) -> int:
    """Return a new descriptor. A Python that was built against an old glibc has no `os.memfd_create`."""
    descriptor: int = _LIBC.memfd_create(name.encode(), _MFD_CLOEXEC | flags)
    if descriptor < 0:
        code = ctypes.get_errno()
        raise OSError(code, f"memfd_create({name!r}, {flags:#x}) failed: {os.strerror(code)}")
    return descriptor
