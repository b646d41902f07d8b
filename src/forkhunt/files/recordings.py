"""Recorded inputs that are too large for a record. Their parts are files of the cache, named by SHA-256.

The record holds only a reference. Bundles, storage nodes and backups hold the parts as they hold builds.
"""

import hashlib
import re
from pathlib import Path
from typing import Final

from forkhunt.files.atomic_file import PRIVATE_MODE, write_atomically
from forkhunt.files.cache import get_cache_directory, mark_used
from forkhunt.model.errors import InputError

PART_SIZE: Final = 1 << 28
# Twice what a run can hold.
MAX_PART_COUNT: Final = 32
# It tells a part from a build, which not every reader may see.
PART_PREFIX: Final = b"forkhunt recording\n"
# The first byte is the version of the inputs. No text contains the second, so any encoding can be searched.
REFERENCE_PREFIX: Final = b"\x02\xffrecorded parts:"
_REFERENCE: Final = re.compile(re.escape(REFERENCE_PREFIX) + rb"((?:[0-9a-f]{64},){1,%d});" % MAX_PART_COUNT)


def get_part_path(digest: str) -> Path:
    """Return where the cache has the part `digest`, if it has it."""
    return get_cache_directory("builds") / digest


def find_part_digests(data: bytes) -> list[str]:
    """Return the parts that the references in `data` name, in order. MessagePack leaves those unchanged."""
    return [digest for digests in _REFERENCE.findall(data) for digest in digests.decode().split(",")[:-1]]


def write_part(part: bytes) -> str:
    """Put `part` into the cache, and return its digest."""
    digest = hashlib.sha256(part).hexdigest()
    write_atomically(get_part_path(digest), part, PRIVATE_MODE)
    return digest


def read_part(digest: str) -> bytes | None:
    """Return the part `digest`, or None unless the cache has an intact copy."""
    try:
        part = get_part_path(digest).read_bytes()
    except FileNotFoundError:
        return None
    mark_used(get_part_path(digest))
    return part if hashlib.sha256(part).hexdigest() == digest else None


def require_part(digest: str) -> bytes:
    """Return the part `digest`, or raise InputError."""
    if (part := read_part(digest)) is None:
        raise InputError(f"{get_part_path(digest)}, a part of a run's recorded inputs, is missing or damaged")
    return part


def store_recording(content: bytes) -> bytes:
    """Put `content` into the cache, and return its reference."""
    if len(content) > PART_SIZE * MAX_PART_COUNT:
        raise InputError(
            f"a run has {len(content)} bytes of inputs; the limit is {PART_SIZE * MAX_PART_COUNT}"
        )
    parts = (PART_PREFIX + content[start : start + PART_SIZE] for start in range(0, len(content), PART_SIZE))
    return REFERENCE_PREFIX + "".join(f"{write_part(part)}," for part in parts).encode() + b";"


def load_recording(reference: bytes) -> bytes:
    """Invert `store_recording`."""
    if not _REFERENCE.fullmatch(reference):
        raise InputError("the reference to the parts of the recorded inputs is corrupt")
    return b"".join(
        memoryview(require_part(digest))[len(PART_PREFIX) :] for digest in find_part_digests(reference)
    )
