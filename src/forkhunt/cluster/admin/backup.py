"""Backup and restore. A backup is a storage node's directory plus a manifest."""

import asyncio
import secrets
import shutil
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final, Literal, TypeVar

import msgspec
import zstandard

from forkhunt.cluster import records
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.check_records import CheckFinished, CheckStarted
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.entries import decode_entry, encode_entry, is_pruned_entry
from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.builds import download_build, find_build_references
from forkhunt.cluster.storage.database import RESTORE_STAGING_NAME, open_database
from forkhunt.cluster.storage.log_store import DATABASE_NAME, WAL_NAME, CorruptDatabaseError, LogStore
from forkhunt.cluster.storage.losses import TOMBSTONE_DATA
from forkhunt.cluster.storage.messages import PullReply, PullRequest
from forkhunt.cluster.storage.retention import EVIDENCE_TAGS, Retention, find_evidence_owner, find_retention
from forkhunt.cluster.storage.sealing import Sealer
from forkhunt.cluster.storage.segments import SEGMENTS_NAME
from forkhunt.cluster.streams import Entry, Lengths, Position, covers_lengths, create_stream_id, unite_lengths
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer, call_hedged, connect_storage, create_session
from forkhunt.files.atomic_file import PRIVATE_MODE, commit_file, name_full_disk, sync_path, write_atomically
from forkhunt.files.recordings import find_part_digests
from forkhunt.model.errors import InputError, UnavailableError

T = TypeVar("T")

MANIFEST_NAME: Final = "backup.json"
HEDGE_DELAY_S: Final = 2.0
_DIRECTORY_NAMES: Final = ("builds", SEGMENTS_NAME)


class Manifest(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """Written last, so a directory without one is not a backup."""

    # 2 if the log has segments.
    version: Literal[1, 2]
    created_at: float
    lengths: Lengths
    builds: list[str]
    # Records name these, but no storage node held them.
    lost_builds: list[str] = []
    # Streams that continue beyond `lengths`, with records that depend on ones that an earlier restore lost.
    orphan_lengths: Lengths = {}

    def get_stored_lengths(self) -> Lengths:
        """Return the length of each stream that has an entry in the backup."""
        return {key: length for key, length in (self.lengths | self.orphan_lengths).items() if length}


class _References:
    """The builds, and the parts of recordings, that the added entries name and that no prune has freed."""

    def __init__(self) -> None:
        self._retention = Retention()
        # Each digest, with the position and the build set of the record that names it. A check has none.
        self._builds: set[tuple[str, Position, str]] = set()
        # By build set and stream: the index of the last evidence.
        self._evidence_indexes: dict[tuple[str, int], int] = {}
        self._parts: set[str] = set()
        # By id: the builds that each check replaces, and the checks that have finished.
        self._check_digests: dict[str, list[str]] = {}
        self._finished_checks: set[str] = set()

    def add_entries(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            if retention := find_retention(entry):
                self._retention = max(self._retention, retention, key=lambda item: item.generation)
            if digests := find_build_references([entry]):
                record = decode_entry(entry).record
                build_set = record.build_set if isinstance(record, records.CampaignStarted) else ""
                self._builds.update((digest, (entry.stream, entry.index), build_set) for digest in digests)
            # Only the search of a damaged entry can fail, and its recordings cannot be read in any case.
            with suppress(zstandard.ZstdError):
                is_compressed = entry.data.startswith(zstandard.FRAME_HEADER)
                data = zstandard.decompress(entry.data) if is_compressed else entry.data
                self._parts.update(find_part_digests(data))
                if any(item.__name__.encode() in data for item in (CheckStarted, CheckFinished)):
                    self._add_check_record(decode_entry(entry).record)
                if any(tag in data for tag in EVIDENCE_TAGS) and (
                    owner := find_evidence_owner(decode_entry(entry).record)
                ):
                    self._evidence_indexes[owner, entry.stream] = entry.index

    def _add_check_record(self, record: records.LogRecord) -> None:
        if isinstance(record, CheckStarted):
            self._check_digests[record.id] = [build.digest for build in record.spec.builds.values()]
        elif isinstance(record, CheckFinished):
            self._finished_checks.add(record.status.id)

    def list_digests(self) -> set[str]:
        evidence_owners = {
            owner
            for (owner, stream), index in self._evidence_indexes.items()
            if not self._retention.covers_position((stream, index))
        }
        required = (
            digest
            for digest, position, build_set in self._builds
            if build_set in evidence_owners or self._retention.requires_build(digest, position)
        )
        running_checks = self._check_digests.keys() - self._finished_checks
        return self._parts.union(required, *map(self._check_digests.__getitem__, running_checks))


def create_backup(cluster: Cluster, identity: str, directory: Path) -> Manifest:
    """Copy everything that is saved into the empty `directory` while the cluster runs, and verify it."""
    _require_empty_directory(directory)
    manifest, client = Manifest(1, time.time(), {}, []), ClusterClient(cluster, identity)

    async def copy_data(log: LogStore, references: _References) -> bool:
        """Extend the backup to the current prefix. Return False if a prune may have overtaken that."""
        # A coordinator's prefix is saved. Records of an earlier release can also refer to orphans beyond it.
        health = await asyncio.to_thread(client.get_health)
        manifest.lengths = unite_lengths([manifest.lengths, health.lengths])
        manifest.orphan_lengths = health.orphan_lengths
        async with create_session(cluster, identity) as session:
            nodes, store = connect_storage(session, cluster), BlobStore(directory / "builds")
            has_pruned_entry = await _copy_entries(
                nodes, log, manifest.get_stored_lengths(), manifest.lengths, references
            )
            log.flush_wal()
            known_lost, manifest.lost_builds = set(manifest.lost_builds), []
            for digest in sorted(references.list_digests().difference(manifest.builds)):
                try:
                    await _call_any_node(nodes, partial(download_build, digest, store))
                    manifest.builds.append(digest)
                except RequestError:
                    manifest.lost_builds.append(digest)
        return not has_pruned_entry and known_lost.issuperset(manifest.lost_builds)

    disk.create_directory(directory)
    with _report_corruption(directory):
        with closing(LogStore(directory)) as log:
            references = _References()
            # The records that explain freed data were saved before it was freed, so the next prefix has them.
            while not asyncio.run(copy_data(log, references)):
                pass
            manifest.version = 2 if log.segments.get_lengths() else 1
        _verify_data(directory, manifest)
    write_atomically(directory / MANIFEST_NAME, msgspec.json.encode(manifest), PRIVATE_MODE)
    return manifest


def restore_backup(backup: Path, directory: Path) -> str:
    """Fill a storage node's empty `directory` from `backup`. Return the subject that an admin must waive."""
    try:
        manifest = msgspec.json.decode((backup / MANIFEST_NAME).read_bytes(), type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{backup / MANIFEST_NAME}: {error}") from None
    record = records.BackupRestored(f"restore-{secrets.token_hex(8)}", manifest.created_at)
    entry = Entry(create_stream_id(), 0, encode_entry(record, manifest.lengths))
    with _report_corruption(backup), _stage_restore(directory) as staging:
        names = [DATABASE_NAME, *(f"builds/{Path(digest).name}" for digest in manifest.builds)]
        if manifest.version > 1:
            disk.create_directory(staging / SEGMENTS_NAME)
            names += [f"{SEGMENTS_NAME}/{path.name}" for path in (backup / SEGMENTS_NAME).iterdir()]
        # After a failed write, earlier releases left part of a backup in its write-ahead log.
        for name in names + [WAL_NAME] * (backup / WAL_NAME).exists():
            (staging / name).touch(PRIVATE_MODE)
            sync_path(shutil.copyfile(backup / name, staging / name))
        for parent in {(staging / name).parent for name in names}:
            sync_path(parent)
        with closing(open_database(staging)) as log:
            log.append_entries([entry])
            log.set_disk_state("restored")
            log.flush_wal()
        manifest.lengths[entry.stream] = 1
        _verify_data(staging, manifest)
    return record.id


def _verify_data(directory: Path, manifest: Manifest) -> None:
    """Raise `CorruptDatabaseError` unless a node that starts on `directory` finds all of `manifest`."""
    references = _References()
    with closing(LogStore(directory)) as log:
        log.verify_structure()
        try:
            for stream in log.lengths:
                references.add_entries(log.read_intact_entries(stream, 0))
        except UnavailableError as error:  # A record of a later release.
            raise InputError(str(error)) from None
        if log.damaged or log.lengths != manifest.get_stored_lengths():
            raise CorruptDatabaseError(f"the intact records are not those that {MANIFEST_NAME} counts")
    store = BlobStore(directory / "builds")
    asyncio.run(store.verify_all_blobs())
    if (
        missing := references.list_digests()
        .difference(manifest.lost_builds)
        .union(manifest.builds)
        .difference(store.digests)
    ):
        raise CorruptDatabaseError(f"build {min(missing)} is damaged or missing")


@contextmanager
def _report_corruption(backup: Path) -> Iterator[None]:
    try:
        yield
    except CorruptDatabaseError as error:
        raise InputError(f"backup {backup} is corrupt: {error}") from None


@contextmanager
def _stage_restore(directory: Path) -> Iterator[Path]:
    """Yield a directory whose files then move to `directory`. It is inside, for a mount point's sake."""
    staging, is_new = directory / RESTORE_STAGING_NAME, not directory.exists()
    if (directory / DATABASE_NAME).exists():
        raise InputError(
            f"{directory} is not empty: it has a storage log. If it was empty before an interrupted restore, "
            "that restore is complete, and `forkhunt gate` names the subject to waive"
        )
    leftovers = (RESTORE_STAGING_NAME, *_DIRECTORY_NAMES) if staging.exists() else ()
    _require_empty_directory(directory, disk.LOCK_NAME, *leftovers)
    with disk.lock_directory(directory), name_full_disk(directory):
        # A node or another restore may have written since the first check, which spares a foreign directory.
        _require_empty_directory(directory, disk.LOCK_NAME, *leftovers)
        try:
            _delete_directories(*(directory / name for name in _DIRECTORY_NAMES), staging)
            disk.create_directory(staging / "builds")
            yield staging
            # The database moves last, with the record that forbids `clean`. No node starts before that.
            for name in (*_DIRECTORY_NAMES, DATABASE_NAME):
                if (staging / name).exists():
                    commit_file(staging / name, directory / name)
        except BaseException:
            (directory / DATABASE_NAME).unlink(missing_ok=True)
            _delete_directories(*([directory] if is_new else (directory / name for name in _DIRECTORY_NAMES)))
            raise
        finally:
            _delete_directories(staging)


def _delete_directories(*paths: Path) -> None:
    for path in paths:
        shutil.rmtree(path, ignore_errors=True)


async def _copy_entries(
    nodes: list[Peer], log: LogStore, lengths: Lengths, applied: Lengths, references: _References
) -> bool:
    """Copy the prefix `lengths`, and return whether a prune had freed one of its entries."""

    async def read_page(node: Peer) -> list[Entry]:
        reply = await node.post("/v1/pull", PullRequest(cursors=log.lengths, build_hashes=[]), PullReply)
        entries = [entry for entry in reply.entries if entry.index < lengths.get(entry.stream, 0)]
        # If a coordinator has applied an entry, another node holds the original of its tombstone.
        tombstones = (entry for entry in entries if entry.data == TOMBSTONE_DATA)
        if entries and all(entry.index >= applied.get(entry.stream, 0) for entry in tombstones):
            return entries
        raise UnavailableError(f"storage node {reply.node} lacks saved entries")

    sealer, has_pruned_entry = Sealer(log), False
    while not covers_lengths(log.lengths, lengths):
        entries = await _call_any_node(nodes, read_page)
        log.append_entries(entries)
        references.add_entries(entries)
        has_pruned_entry = has_pruned_entry or any(map(is_pruned_entry, entries))
        await sealer.seal_entries()
    return has_pruned_entry


async def _call_any_node(nodes: list[Peer], call: Callable[[Peer], Awaitable[T]]) -> T:
    """Return the first success. Its node moves to the front of `nodes`, so a paused one delays only once."""

    async def call_node(node: Peer) -> tuple[Peer, T]:
        return node, await call(node)

    first, result = await call_hedged(nodes, call_node, HEDGE_DELAY_S)
    nodes.sort(key=lambda node: node is not first)
    return result


def _require_empty_directory(directory: Path, *ignored_names: str) -> None:
    # A new ext4 file system has lost+found.
    if directory.exists() and {path.name for path in directory.iterdir()} - {"lost+found", *ignored_names}:
        raise InputError(f"{directory} is not empty")
