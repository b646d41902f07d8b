"""Backup and restore. A backup is a storage node's directory plus a manifest."""

import asyncio
import secrets
import shutil
import time
from collections.abc import Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final, Literal

import msgspec

from forkhunt.cluster import records
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.coordinator.log import create_stream_id
from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.builds import find_build_references
from forkhunt.cluster.storage.log_store import DATABASE_NAME, CorruptDatabaseError, LogStore
from forkhunt.cluster.storage.messages import PullReply, PullRequest
from forkhunt.cluster.streams import Entry, Lengths, covers_lengths
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.peers import Peer, call_hedged, connect_storage, create_session
from forkhunt.files.atomic_file import PRIVATE_MODE, commit_file, sync_path, write_atomically
from forkhunt.model.errors import InputError, UnavailableError

MANIFEST_NAME: Final = "backup.json"
HEDGE_DELAY_S: Final = 2.0


class Manifest(msgspec.Struct, forbid_unknown_fields=True):
    """Written last, so a directory without one is not a backup."""

    version: Literal[1]
    created_at: float
    lengths: Lengths
    builds: list[str]


def create_backup(cluster: Cluster, identity: str, directory: Path) -> Manifest:
    """Copy everything that is saved into the new `directory`, while the cluster runs."""
    _require_empty_directory(directory)
    # A coordinator's prefix is saved, and includes every record that one of its records refers to.
    manifest = Manifest(1, time.time(), ClusterClient(cluster, identity).get_health().lengths, [])

    async def copy_data() -> None:
        async with create_session(cluster, identity) as session:
            nodes, store = connect_storage(session, cluster), BlobStore(directory / "builds")
            with closing(LogStore(directory)) as log:
                manifest.builds = sorted(await _copy_entries(nodes, log, manifest.lengths))
            for digest in manifest.builds:
                await call_hedged(
                    nodes, partial(Peer.download_blob, digest=digest, store=store), HEDGE_DELAY_S
                )

    asyncio.run(copy_data())
    write_atomically(directory / MANIFEST_NAME, msgspec.json.encode(manifest), PRIVATE_MODE)
    return manifest


def restore_backup(backup: Path, directory: Path) -> str:
    """Create a storage node's `directory` from `backup`. Return the subject that an admin must waive."""
    _require_empty_directory(directory)
    try:
        manifest = msgspec.json.decode((backup / MANIFEST_NAME).read_bytes(), type=Manifest)
    except msgspec.DecodeError as error:
        raise InputError(f"{backup / MANIFEST_NAME}: {error}") from None
    record = records.BackupRestored(f"restore-{secrets.token_hex(8)}", manifest.created_at)
    # The data appears only together with the record that forbids `clean`.
    staging = directory.with_name(f"{directory.name}.{record.id}")
    try:
        disk.create_directory(staging / "builds")
        for name in (DATABASE_NAME, *(f"builds/{Path(digest).name}" for digest in manifest.builds)):
            sync_path(shutil.copyfile(backup / name, staging / name))
        store = BlobStore(staging / "builds")
        with closing(LogStore(staging)) as log:
            is_intact = all(asyncio.run(store.verify_blob(digest)) for digest in manifest.builds)
            lengths = {stream: log.count_intact_entries(stream, 0) for stream in manifest.lengths}
            if not is_intact or not covers_lengths(lengths, manifest.lengths):
                raise CorruptDatabaseError("a checksum differs, or data is missing")
            log.append_entries([Entry(create_stream_id(), 0, records.encode_entry(record, manifest.lengths))])
        commit_file(staging, directory)
    except CorruptDatabaseError as error:
        raise InputError(f"backup {backup} is corrupt: {error}") from None
    finally:
        shutil.rmtree(staging, ignore_errors=True)
    return record.id


async def _copy_entries(nodes: Sequence[Peer], log: LogStore, lengths: Lengths) -> set[str]:
    """Copy the prefix `lengths`, and return the digests of the builds that it names."""

    async def read_page(node: Peer) -> list[Entry]:
        reply = await node.post("/v1/pull", PullRequest(cursors=log.lengths), PullReply)
        if entries := [entry for entry in reply.entries if entry.index < lengths.get(entry.stream, 0)]:
            return entries
        raise UnavailableError(f"storage node {reply.node} lacks saved entries")

    digests: set[str] = set()
    while not covers_lengths(log.lengths, lengths):
        entries = await call_hedged(nodes, read_page, HEDGE_DELAY_S)
        log.append_entries(entries)
        digests |= find_build_references(entries)
    return digests


def _require_empty_directory(directory: Path) -> None:
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty")
