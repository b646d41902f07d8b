"""A directory of files named by their SHA-256. Storage nodes keep builds in one; others cache them."""

import asyncio
import errno
import hashlib
import logging
import os
import re
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Iterable, Iterator, Set
from contextlib import suppress
from pathlib import Path
from typing import Final, TypeVar
from weakref import WeakValueDictionary

from forkhunt.cluster.host import disk
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.atomic_file import commit_file, create_temporary_file, sync_path
from forkhunt.model.build import compute_file_digest
from forkhunt.model.campaign import MAX_BUILD_SIZE

T = TypeVar("T")

_DIGEST: Final = re.compile("[0-9a-f]{64}")
DIGEST_ROUTE: Final = f"{{digest:{_DIGEST.pattern}}}"

# These say nothing about a file's content, so they do not discard what may be its last copy.
_RESOURCE_ERRORS: Final = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)

_logger = logging.getLogger(__name__)


class _StoredDigests(Set[str]):
    """The blobs in `directory`, without those in `excluded`. It takes no memory for each blob."""

    def __init__(self, directory: Path, *excluded: set[str]):
        self._directory = directory
        self._excluded = excluded

    @classmethod
    def _from_iterable(cls, digests: Iterable[T]) -> set[T]:
        return set(digests)

    def __contains__(self, digest: object) -> bool:
        return (
            isinstance(digest, str) and self._is_listed(digest) and os.path.lexists(self._directory / digest)
        )

    def __iter__(self) -> Iterator[str]:
        with suppress(FileNotFoundError), os.scandir(self._directory) as files:
            yield from (file.name for file in files if self._is_listed(file.name))

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def __bool__(self) -> bool:
        return any(self)

    def _is_listed(self, name: str) -> bool:
        return bool(_DIGEST.fullmatch(name)) and not any(name in digests for digests in self._excluded)


class BlobStore:
    """Blobs are verified when they are written and each time they are read."""

    def __init__(self, directory: Path):
        disk.create_directory(directory)
        disk.delete_temporary_files(directory)
        # A process that was killed between a rename and its fsync left an entry that is not durable.
        sync_path(directory)
        self.directory = directory
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        # Blobs that failed verification and have not been written again.
        self.damaged: set[str] = set()
        # New blobs whose directory entry is not yet durable.
        self._unsynced: set[str] = set()
        self.digests: Set[str] = _StoredDigests(directory, self.damaged, self._unsynced)
        self._change_count = 0

    def get_version(self) -> object:
        """Return a value that changes with `digests`."""
        return self._change_count, _get_stamp(self.directory), frozenset(self.damaged)

    def get_path(self, digest: str) -> Path | None:
        """Return the path of a blob without verifying it, for a receiver that does."""
        return self.directory / digest if digest in self.digests else None

    async def write_blob(self, digest: str, chunks: AsyncIterable[bytes]) -> None:
        """Store `chunks` durably, or raise `RequestError` if they do not hash to `digest`."""
        hasher, size = hashlib.sha256(), 0
        disk.create_directory(self.directory)
        with disk.report_full_disk(), create_temporary_file(self.directory) as temporary_path:
            with temporary_path.open("wb") as file:
                async for chunk in chunks:
                    size += len(chunk)
                    if size > MAX_BUILD_SIZE:
                        raise RequestError(413, f"the build exceeds the limit of {MAX_BUILD_SIZE} bytes")
                    hasher.update(chunk)
                    file.write(chunk)
            if hasher.hexdigest() != digest:
                raise RequestError(400, f"expected SHA-256 {digest}, got {hasher.hexdigest()}")
            if digest not in self.digests:
                self._unsynced.add(digest)
            await asyncio.to_thread(self._commit_blob, temporary_path, digest)

    def delete_blob(self, digest: str) -> None:
        """Delete a blob, if it exists."""
        (self.directory / digest).unlink(missing_ok=True)
        self.damaged.discard(digest)
        self._change_count += 1

    def discard_damaged_blob(self, digest: str) -> None:
        """Stop counting a blob as `damaged`. Its file stays under another name: it can be the last copy."""
        with suppress(FileNotFoundError):
            (self.directory / digest).replace(self.directory / f"{digest}.corrupt")
        self.damaged.discard(digest)

    async def verify_blob(self, digest: str) -> Path | None:
        """Return the path of an intact blob. A corrupt one is dropped, so that it is fetched again."""
        path = self.directory / digest
        while digest in self.digests:
            stamp = _get_stamp(path)
            if await asyncio.to_thread(_hash_file, path) == digest:
                return path
            # Otherwise the file was replaced during the read, and the result is that of the old one.
            if stamp == _get_stamp(path):
                _logger.warning("blob %s is corrupt or unreadable", digest)
                self.damaged.add(digest)
        return None

    async def verify_blobs(self) -> AsyncIterator[int]:
        """Verify one blob after the other, as it is on the disk, and yield the size of each."""
        for digest in self.digests:
            size = 0
            with suppress(OSError), (self.directory / digest).open("rb") as file:
                disk.evict_cached_pages(file.fileno())
                size = os.fstat(file.fileno()).st_size
            await self.verify_blob(digest)
            yield size

    async def verify_all_blobs(self) -> None:
        """Run `verify_blobs` to its end."""
        async for _ in self.verify_blobs():
            pass

    async def fetch_blob(self, digest: str, download: Callable[[], Awaitable[None]]) -> Path:
        """Return the path of an intact blob. If there is none, one caller runs `download` to write it."""
        async with self._locks.setdefault(digest, asyncio.Lock()):
            if await self.verify_blob(digest) is None:
                await download()
            return self.directory / digest

    def _commit_blob(self, temporary_path: Path, digest: str) -> None:
        """This runs in a thread, which also finishes if its caller is cancelled."""
        commit_file(temporary_path, self.directory / digest)
        (self.directory / f"{digest}.corrupt").unlink(missing_ok=True)
        self._unsynced.discard(digest)
        self.damaged.discard(digest)
        self._change_count += 1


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
