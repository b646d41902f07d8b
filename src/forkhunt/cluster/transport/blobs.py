"""A directory of files named by their SHA-256. Storage nodes keep builds in one; others cache them."""

import asyncio
import errno
import hashlib
import logging
from collections import defaultdict
from collections.abc import AsyncIterable, Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Final

from forkhunt.cluster.host import disk
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.atomic_file import commit_file, create_temporary_file, sync_path
from forkhunt.model.build import compute_file_digest
from forkhunt.model.campaign import MAX_BUILD_SIZE

DIGEST_ROUTE: Final = "{digest:[0-9a-f]{64}}"

# These say nothing about a file's content, so they do not discard what may be its last copy.
_RESOURCE_ERRORS: Final = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)

_logger = logging.getLogger(__name__)


class BlobStore:
    """Blobs are verified when they are written and each time they are read."""

    def __init__(self, directory: Path):
        disk.create_directory(directory)
        disk.delete_temporary_files(directory)
        # A process that was killed between a rename and its fsync left an entry that is not durable.
        sync_path(directory)
        self._directory = directory
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.digests = {path.name for path in directory.glob("[0-9a-f]" * 64)}
        # Blobs that failed verification and have not been written again.
        self.damaged: set[str] = set()
        self._verified_stamps: dict[str, tuple[int, ...] | None] = {}

    def get_path(self, digest: str) -> Path | None:
        """Return the path of a blob without verifying it, for a receiver that does."""
        return self._directory / digest if digest in self.digests else None

    async def write_blob(self, digest: str, chunks: AsyncIterable[bytes]) -> None:
        """Store `chunks` durably, or raise `RequestError` if they do not hash to `digest`."""
        hasher, size = hashlib.sha256(), 0
        disk.create_directory(self._directory)
        with disk.report_full_disk(), create_temporary_file(self._directory) as temporary_path:
            with temporary_path.open("wb") as file:
                async for chunk in chunks:
                    size += len(chunk)
                    if size > MAX_BUILD_SIZE:
                        raise RequestError(413, f"the build exceeds the limit of {MAX_BUILD_SIZE} bytes")
                    hasher.update(chunk)
                    file.write(chunk)
            if hasher.hexdigest() != digest:
                raise RequestError(400, f"expected SHA-256 {digest}, got {hasher.hexdigest()}")
            await asyncio.to_thread(commit_file, temporary_path, self._directory / digest)
        self.digests.add(digest)
        self.damaged.discard(digest)

    async def verify_blob(self, digest: str) -> Path | None:
        """Return the path of an intact blob. A corrupt one is dropped, so that it is fetched again."""
        path = self._directory / digest
        while digest in self.digests:
            stamp = _get_stamp(path)
            if await asyncio.to_thread(_hash_file, path) == digest:
                self._verified_stamps[digest] = stamp
                return path
            # Otherwise the file was replaced during the read, and the result is that of the old one.
            if stamp == _get_stamp(path):
                _logger.warning("blob %s is corrupt or unreadable", digest)
                self.digests.discard(digest)
                self.damaged.add(digest)
        return None

    async def verify_all_blobs(self) -> None:
        """Verify the content of every blob, as it is on the disk."""
        for digest in sorted(self.digests):
            with suppress(OSError), (self._directory / digest).open("rb") as file:
                disk.evict_cached_pages(file.fileno())
            await self.verify_blob(digest)

    async def verify_changed_blobs(self) -> None:
        """Verify the blobs whose files were written, replaced or deleted since their last verification."""
        for digest in sorted(self.digests):
            if self._verified_stamps.get(digest, ()) != _get_stamp(self._directory / digest):
                await self.verify_blob(digest)

    async def fetch_blob(self, digest: str, download: Callable[[], Awaitable[None]]) -> Path:
        """Return the path of an intact blob. If there is none, one caller runs `download` to write it."""
        async with self._locks[digest]:
            if await self.verify_blob(digest) is None:
                await download()
            return self._directory / digest


def _get_stamp(path: Path) -> tuple[int, ...] | None:
    with suppress(OSError):
        status = path.stat()
        return status.st_ino, status.st_size, status.st_ctime_ns
    return None


def _hash_file(path: Path) -> str | None:
    try:
        return compute_file_digest(path)
    except OSError as error:
        if error.errno in _RESOURCE_ERRORS:
            raise
        return None
