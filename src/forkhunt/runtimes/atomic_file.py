"""File replacement that readers and crashes observe either completely or not at all."""

import os
import secrets
from pathlib import Path


def write_atomically(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Durably replace the file at `path`. The umask applies to `mode`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.parent / f".{secrets.token_hex(8)}.tmp"
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)
