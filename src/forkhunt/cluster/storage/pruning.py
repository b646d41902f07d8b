"""Frees on one storage node what a `LogPruned` record allows (journal/decisions/pruning.md).

Each node prunes by itself, from its own log. A pass can be repeated, and the latest record covers all that
earlier ones do, so an interruption or an outage only delays it.
"""

import asyncio
import logging
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Final

import msgspec
import zstandard

from forkhunt.cluster import records
from forkhunt.cluster.check_records import CheckAdvanced, CheckFinished, CheckStarted, CheckTaskFailed
from forkhunt.cluster.entries import decode_entry, encode_pruned_entry
from forkhunt.cluster.storage.builds import BuildReplica
from forkhunt.cluster.storage.log_replica import LogReplica
from forkhunt.cluster.storage.retention import Retention, find_evidence_owner
from forkhunt.cluster.storage.sealing import STEP_SIZE
from forkhunt.cluster.storage.segments import Segment
from forkhunt.cluster.streams import Position, covers_lengths
from forkhunt.cluster.tasks import AuditTask
from forkhunt.files.atomic_file import PRIVATE_MODE, sync_path, write_atomically
from forkhunt.model.errors import UnavailableError

PROGRESS_NAME: Final = "last-prune"
# Decoding blocks requests, so the event loop gets a turn after this many entries.
STEP_ENTRY_COUNT: Final = 32
# The reducer still needs the completions of lower versions, to convert other records (state/migrations.py).
MIN_PRUNED_CHECK_VERSION: Final = 4

_RECORD_TYPES: Final = (
    *(
        records.UnitIssued,
        records.TaskAdded,
        records.TaskCompleted,
        records.TaskFailed,
        records.CoverageExtended,
    ),
    *(records.CampaignStarted, CheckStarted, CheckAdvanced, CheckTaskFailed, CheckFinished),
)
# An entry without any of these is never decoded, so what earlier passes have freed costs little.
_TAGS: Final = (zstandard.FRAME_HEADER, *(item.__name__.encode() for item in _RECORD_TYPES))

_logger = logging.getLogger(__name__)


def find_bulk_owner(record: records.LogRecord) -> str | None:
    """Return the id of the build set, campaign or check with which `record` is freed, if it ever is."""
    match record:
        case (
            records.UnitIssued(task=task, counts_only_own_work=True)
            | records.TaskAdded(task=AuditTask() as task)
        ):
            return task.build_set
        case records.TaskCompleted() | records.TaskFailed() if record.task.startswith(("unit-", "audit-")):
            return record.build_set if record.check_version >= MIN_PRUNED_CHECK_VERSION else None
        case records.CoverageExtended():
            return record.campaign
        case CheckAdvanced() | CheckTaskFailed():
            return record.check
    return None


def _list_named_builds(record: records.LogRecord) -> tuple[str, list[str]]:
    """Return the id of the build set or check that `record` starts or ends, and its digests."""
    match record:
        case records.CampaignStarted():
            owner, builds = record.build_set, [*record.spec.build_set.builds.values()]
        case CheckStarted():
            owner, builds = record.id, [*record.spec.builds.values(), *record.base.build_set.builds.values()]
        case CheckFinished():
            owner, builds = record.status.id, [*record.build_set.builds.values()]
        case _:
            return "", []
    return owner, [build.digest for build in builds]


class Pruner:
    """The file `PROGRESS_NAME` only spares a starting node the search for the latest record, and a pass."""

    def __init__(self, log: LogReplica, builds: BuildReplica):
        self._log = log
        self._builds = builds
        self._path = log.store.directory / PROGRESS_NAME
        # The `Retention.generation` of the last complete pass.
        self.completed_generation = 0
        self._saved_progress: tuple[Position, int] | None = None
        # During a pass: the builds that it must not delete.
        self._needed_digests: set[str] | None = None
        with suppress(OSError, zlib.error, msgspec.DecodeError, UnavailableError):
            content = zlib.decompress(self._path.read_bytes())
            position, generation = self._saved_progress = msgspec.msgpack.decode(
                content, type=tuple[Position, int]
            )
            with log.use_store() as store:
                builds.add_references(store.read_stream(*position, 0))
            self.completed_generation = min(generation, builds.retention.generation)

    def is_due(self) -> bool:
        """Return whether the latest record has had no complete pass."""
        return self.completed_generation < self._builds.retention.generation

    def pin_build(self, digest: str) -> None:
        """Keep a build that a coordinator is saving. The current pass can miss the record that names it."""
        if self._needed_digests is not None:
            self._needed_digests.add(digest)

    async def prune_data(self, read_saved_entries: Callable[[], Awaitable[None]]) -> None:
        """Run one pass. `read_saved_entries` copies all entries that were saved before it was called."""
        retention = self._builds.retention
        self._save_progress(retention)
        needed: set[str] = set()
        self._needed_digests = needed
        try:
            await read_saved_entries()
            with self._log.use_store() as store:
                if not covers_lengths(store.lengths, retention.lengths):
                    raise UnavailableError("this node lacks records that the prune covers")
                await self._log.sealer.seal_entries(is_forced=True)
                # By the id of a build set or check that is not kept: its builds.
                candidates: dict[str, set[str]] = {}
                for segment in store.segments.iterate_segments():
                    if segment.start < retention.lengths.get(segment.stream, 0):
                        await self._prune_segment(segment, retention, needed, candidates)
                for owner in await self._find_later_builds(retention, needed, candidates):
                    needed.update(candidates.get(owner, ()))
            unused = set().union(*candidates.values())
            for digest in unused:
                if digest not in needed:
                    self._builds.blobs.delete_blob(digest)
                    await asyncio.sleep(0)
            sync_path(self._builds.blobs.directory)
        finally:
            self._needed_digests = None
        self.completed_generation = retention.generation
        self._save_progress(retention)
        _logger.info("pruned", extra={"build_count": len(unused - needed)})

    def _save_progress(self, retention: Retention) -> None:
        if (progress := (retention.position, self.completed_generation)) != self._saved_progress:
            with suppress(OSError):  # A full disk is a reason to prune.
                write_atomically(self._path, zlib.compress(msgspec.msgpack.encode(progress)), PRIVATE_MODE)
                self._saved_progress = progress

    async def _prune_segment(
        self, segment: Segment, retention: Retention, needed: set[str], candidates: dict[str, set[str]]
    ) -> None:
        """Empty the bulk entries of `segment`, and add its builds to `needed` or `candidates`."""
        sealer = self._log.sealer
        if (content := await sealer.verify_segment(segment)) is None:
            raise UnavailableError(f"segment {segment.get_file_name()} awaits its repair")
        replacements: dict[int, bytes] = {}
        for count, entry in enumerate(content.find_entries(_TAGS), 1):
            if not retention.covers_position((entry.stream, entry.index)):
                continue
            envelope = decode_entry(entry)
            self._classify_builds(record := envelope.record, retention, needed, candidates)
            if (bulk_owner := find_bulk_owner(record)) and not retention.keeps_id(bulk_owner):
                replacements[entry.index] = encode_pruned_entry(envelope.dependencies)
                if isinstance(record, records.TaskAdded) and isinstance(record.task, AuditTask):
                    stream, index = record.task.sample
                    if stream == segment.stream and segment.start <= index < entry.index:
                        dependencies = decode_entry(content.get_entry(index)).dependencies
                        replacements[index] = encode_pruned_entry(dependencies)
            if count % STEP_ENTRY_COUNT == 0:
                await asyncio.sleep(0)
        if replacements:
            indexes = range(segment.start, segment.end)
            contents = await asyncio.to_thread(
                lambda: [
                    replacements[index] if index in replacements else content.get_entry(index).data
                    for index in indexes
                ]
            )
            await sealer.rewrite_segment(segment, contents)

    async def _find_later_builds(
        self, retention: Retention, needed: set[str], candidates: dict[str, set[str]]
    ) -> set[str]:
        """Add the builds of the entries that are unsealed, or beyond the pruned prefix.

        Return the ids of the build sets that have evidence beyond that prefix.
        """
        store = self._log.store
        evidence_owners: set[str] = set()
        for stream, length in list(store.lengths.items()):
            index = retention.lengths.get(stream, 0)
            if (row_index := store.find_row_index(stream, 0)) is not None:
                index = min(index, row_index)
            while index < min(length, store.lengths[stream]):
                if not (entries := store.read_stream(stream, index, STEP_SIZE // 4)):
                    raise UnavailableError(f"entry {index} of stream {stream} awaits its repair")
                for entry in entries:
                    record = decode_entry(entry).record
                    if retention.covers_position((stream, entry.index)):
                        self._classify_builds(record, retention, needed, candidates)
                    else:
                        needed.update(_list_named_builds(record)[1])
                        evidence_owners.update(filter(None, [find_evidence_owner(record)]))
                index += len(entries)
                await asyncio.sleep(0)
        return evidence_owners

    def _classify_builds(
        self,
        record: records.LogRecord,
        retention: Retention,
        needed: set[str],
        candidates: dict[str, set[str]],
    ) -> None:
        """Add each build of `record`, which is in the pruned prefix, to `needed` or `candidates`."""
        owner, digests = _list_named_builds(record)
        for digest in digests:
            if retention.keeps_id(owner) or retention.keeps_id(digest):
                needed.add(digest)
            elif digest in self._builds.blobs.digests:
                candidates.setdefault(owner, set()).add(digest)
