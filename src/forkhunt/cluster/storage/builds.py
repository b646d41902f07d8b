"""A storage node's builds: which of them it needs, their verification, and their repair from its peers."""

import logging
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from forkhunt.cluster import records
from forkhunt.cluster.check_records import CheckFinished
from forkhunt.cluster.entries import decode_entry
from forkhunt.cluster.storage.inventory import BuildInventory
from forkhunt.cluster.storage.retention import Retention, find_retention
from forkhunt.cluster.streams import Entry, Position
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import TRANSFER_TIMEOUT_S, Peer, call_hedged
from forkhunt.model.errors import UnavailableError

# Storage nodes decode only the entries that contain one of these.
INSPECTED_TAGS: Final = tuple(
    item.__name__.encode() for item in (records.CampaignStarted, CheckFinished, records.LogPruned)
)

_logger = logging.getLogger(__name__)


def find_build_references(entries: Iterable[Entry]) -> set[str]:
    """Return the digests that `entries` name. Two nodes acknowledged each before its entry was written."""
    digests: set[str] = set()
    for entry in entries:
        # The search for the tag spares decoding all other records.
        if any(tag in entry.data for tag in INSPECTED_TAGS):
            record = decode_entry(entry).record
            if isinstance(record, records.CampaignStarted):
                digests.update(build.digest for build in record.spec.build_set.builds.values())
            elif isinstance(record, CheckFinished) and record.items:
                digests.update(build.digest for build in record.build_set.builds.values())
    return digests


class BuildReplica:
    """Holds every build that a peer holds or a record names, unless no node has an intact copy.

    `revoke_votes` is called when a build that this node may have acknowledged cannot be repaired.
    """

    def __init__(self, directory: Path, revoke_votes: Callable[[], None]):
        self._revoke_votes = revoke_votes
        self.blobs = BlobStore(directory)
        self.inventory = BuildInventory(self.blobs)
        self.retention = Retention()
        # The builds that this node lacks, with the positions of the records that name them.
        self._missing: dict[str, set[Position]] = {}
        # Both peers answered that they have no intact copy of these missing builds.
        self._lost: set[str] = set()

    def get_lost_digests(self) -> set[str]:
        """Return the builds that a record names and that no storage node holds."""
        return {digest for digest in self._lost if digest not in self.blobs.digests}

    def has_repairable_damage(self) -> bool:
        """Return whether a build failed verification here, and a peer may still supply it."""
        return bool(self.blobs.damaged)

    def add_references(self, entries: Iterable[Entry]) -> None:
        """Require the builds that `entries` name, unless a prune has freed them."""
        for entry in entries:
            if any(tag in entry.data for tag in INSPECTED_TAGS):
                # A record of a later release is stored too. Its builds arrive through the peers' lists.
                with suppress(UnavailableError):
                    self._add_record(entry)

    def _add_record(self, entry: Entry) -> None:
        position = entry.stream, entry.index
        if retention := find_retention(entry):
            self.retention = max(self.retention, retention, key=lambda item: item.generation)
        for digest in find_build_references([entry]):
            if self.retention.requires_build(digest, position) and digest not in self.blobs.digests:
                self._missing.setdefault(digest, set()).add(position)

    def _forget_freed_builds(self) -> None:
        for digest, positions in list(self._missing.items()):
            if not any(self.retention.requires_build(digest, position) for position in positions):
                del self._missing[digest]
                self._lost.discard(digest)

    async def fetch_missing_builds(self, listed: Collection[str], peers: Sequence[Peer]) -> None:
        """Copy the `listed`, referenced and damaged builds. Raises while a listed or damaged one may come.

        `peers` are both other nodes, or one that holds all saved data and has listed the builds in `listed`.
        """
        errors: list[Exception] = []
        self._forget_freed_builds()
        # A reference that arrives during a download can be newer than the peers' answers.
        referenced, listed = set(self._missing), set(listed)
        for digest in sorted({*listed, *referenced, *self.blobs.damaged}):
            download = partial(
                call_hedged, peers, partial(download_build, digest, self.blobs), TRANSFER_TIMEOUT_S
            )
            try:
                if digest not in self.blobs.digests:
                    await self.blobs.fetch_blob(digest, download)
                self._missing.pop(digest, None)
                self._lost.discard(digest)
            except RequestError:
                if len(peers) == 1 and digest in listed:
                    errors.append(UnavailableError(f"the only source no longer has build {digest}"))
                    continue
                # Waiting cannot bring it back, and would refuse the upload that can.
                if digest in self.blobs.damaged:
                    self.blobs.discard_damaged_blob(digest)
                    self._revoke_votes()
                if len(peers) > 1 and digest in referenced and digest not in self._lost:
                    self._lost.add(digest)
                    _logger.error("no storage node has an intact copy of build %s; upload it again", digest)
            except (UnavailableError, OSError) as error:
                # A saved build is listed. Another is requested again later, when both peers can answer.
                if digest in listed or digest in self.blobs.damaged or isinstance(error, OSError):
                    errors.append(error)
        if errors:
            raise errors[0]


async def download_build(digest: str, store: BlobStore, node: Peer) -> None:
    """Copy a build from `node`. Only its absence there raises `RequestError`."""
    try:
        await node.download_blob(digest, store)
    except RequestError as error:
        if error.status == 404:
            raise
        # A transfer that was garbled does not show that the node lacks the build.
        raise UnavailableError(str(error)) from None
