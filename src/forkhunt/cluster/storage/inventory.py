"""Compares and watches a storage node's builds at a cost that does not grow with their number."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from typing import Final, NamedTuple

from forkhunt.cluster.transport.blobs import BlobStore

# A build's bucket is the first byte of its digest.
BUCKET_COUNT: Final = 256
FILES_PER_STEP: Final = 128


class Summary(NamedTuple):
    """`hashes` has, for each bucket, the XOR of 64 bits of each digest in it."""

    hashes: list[int]
    build_count: int


class BuildInventory:
    """The directory is read only after it has changed, in a thread."""

    def __init__(self, blobs: BlobStore):
        self._blobs = blobs
        self._summary: tuple[object, asyncio.Task[Summary]] | None = None
        self._unvisited: Iterator[str] = iter(blobs.digests)
        # The highest change time of a file up to the second last pass, the last one, and the current one.
        # A file that changes behind a pass can have a lower one than a file that this pass visits later.
        self._change_times_ns = [blobs.directory.stat().st_ctime_ns] * 3

    async def get_summary(self) -> Summary:
        """Return the summary of the builds that were stored at the time of the call."""
        version = self._blobs.get_version()
        if self._summary is None or self._summary[0] != version:
            self._summary = version, asyncio.create_task(asyncio.to_thread(self._compute_summary))
        try:
            return await asyncio.shield(self._summary[1])
        except OSError:
            self._summary = None
            raise

    async def list_differing_builds(self, other_hashes: Sequence[int] | None) -> list[str]:
        """Return the builds in the buckets that differ from `other_hashes`, or all builds without those."""
        pairs = zip((await self.get_summary()).hashes, other_hashes or (), strict=False)
        buckets = {f"{bucket:02x}" for bucket, (own, other) in enumerate(pairs) if own != other}
        if other_hashes is not None and not buckets:
            return []
        digests = (digest for digest in self._blobs.digests if other_hashes is None or digest[:2] in buckets)
        return await asyncio.to_thread(sorted, digests)

    async def verify_changed_builds(self) -> None:
        """Visit the next `FILES_PER_STEP` builds, and verify those whose files were written recently."""
        digests = list(islice(self._unvisited, FILES_PER_STEP))
        times_ns = self._change_times_ns
        if len(digests) < FILES_PER_STEP:
            self._unvisited = iter(self._blobs.digests)
        for digest in digests:
            with suppress(FileNotFoundError):
                time_ns = (self._blobs.directory / digest).stat().st_ctime_ns
                times_ns[2] = max(times_ns[2], time_ns)
                if time_ns > times_ns[0]:
                    await self._blobs.verify_blob(digest)
        if len(digests) < FILES_PER_STEP:
            self._change_times_ns = [times_ns[1], times_ns[2], times_ns[2]]

    def _compute_summary(self) -> Summary:
        hashes, build_count = [0] * BUCKET_COUNT, 0
        for digest in self._blobs.digests:
            hashes[int(digest[:2], 16)] ^= int(digest[-16:], 16)
            build_count += 1
        return Summary(hashes, build_count)
