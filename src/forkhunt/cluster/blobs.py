"""A directory of files named by their SHA-256. Storage nodes keep builds in one; others cache them."""

import asyncio
import hashlib
import logging
from collections import defaultdict
from collections.abc import AsyncIterable, Awaitable, Callable
from pathlib import Path
from typing import Final

from forkhunt.cluster import disk
from forkhunt.cluster.errors import RequestError
from forkhunt.model.campaign import MAX_BUILD_SIZE
from forkhunt.runtimes.atomic_file import commit_file, create_temporary_file, sync_path

DIGEST_ROUTE: Final = "{digest:[0-9a-f]{64}}"

_logger = logging.getLogger(__name__)


class BlobStore:
    """Blobs are verified when they are written and each time they are read."""

    def __init__(self, directory: Path):
        disk.create_directory(directory)
        for path in directory.glob("*.tmp"):
            path.unlink()
        # A process that was killed between a rename and its fsync left an entry that is not durable.
        sync_path(directory)
        self._directory = directory
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.digests = {path.name for path in directory.glob("[0-9a-f]" * 64)}

    async def write_blob(self, digest: str, chunks: AsyncIterable[bytes]) -> None:
        """Store `chunks` durably, or raise `RequestError` if they do not hash to `digest`."""
        hasher, size = hashlib.sha256(), 0
        with create_temporary_file(self._directory) as temporary_path:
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

    async def verify_blob(self, digest: str) -> Path | None:
        """Return the path of an intact blob. A corrupt one is dropped, so that it is fetched again."""
        path = self._directory / digest
        if digest in self.digests and await asyncio.to_thread(_hash_file, path) != digest:
            _logger.warning("blob %s is corrupt or unreadable", digest)
            self.digests.discard(digest)
        return path if digest in self.digests else None

    async def fetch_blob(self, digest: str, download: Callable[[], Awaitable[None]]) -> Path:
        """Return the path of an intact blob. If there is none, one caller runs `download` to write it."""
        async with self._locks[digest]:
            if await self.verify_blob(digest) is None:
                await download()
            return self._directory / digest


def _hash_file(path: Path) -> str | None:
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    except OSError:
        return None
