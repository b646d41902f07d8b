"""Detects, across a coordinator's restart, that the storage nodes have lost records which it had read.

Storage nodes cannot tell if all their directories are old or empty. The mark is evidence that cannot be
recomputed, although a coordinator starts without it.
"""

import asyncio
import logging
import threading
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.host import disk
from forkhunt.cluster.records import BackupRestored
from forkhunt.cluster.streams import Lengths, covers_lengths
from forkhunt.files.atomic_file import PRIVATE_MODE, write_atomically
from forkhunt.model.errors import UnavailableError

FILE_NAME: Final = "high-water-mark"
WRITE_INTERVAL_S: Final = 1.0

_logger = logging.getLogger(__name__)


class Mark(msgspec.Struct):
    """A prefix of the log that someone has read, and the restores in it."""

    applied: Lengths = {}
    restore_ids: set[str] = set()

    def is_explained_by(self, state: CoordinatorState) -> bool:
        """Test whether `state` has the prefix, or a later restore that stands for its loss."""
        if covers_lengths(state.applied, self.applied):
            return True
        restore_ids = state.restores.keys() - self.restore_ids
        if not self.restore_ids <= state.restores.keys():
            # The log predates a restore that the mark knows, so its own can be old, and waived long ago.
            restore_ids = restore_ids.difference(*state.waivers.values())
        return bool(restore_ids)


class HighWaterMark:
    """The file keeps the previous process's mark until the log covers it, or has a record of the loss."""

    def __init__(self, directory: Path, log: ReplicatedLog, state: CoordinatorState):
        disk.delete_temporary_files(directory)
        self._path = directory / FILE_NAME
        self._log = log
        self._state = state
        self._is_validated = self._is_loss_queued = False
        self._write_lock = threading.Lock()
        self._mark = Mark()
        with suppress(OSError, zlib.error, msgspec.DecodeError):
            self._mark = msgspec.msgpack.decode(zlib.decompress(self._path.read_bytes()), type=Mark)

    def validate_state(self) -> None:
        """After a majority read, raise `UnavailableError` until any loss since the mark forbids `clean`."""
        state = self._state
        if self._is_validated:
            return
        if self._mark.is_explained_by(state):
            self._is_validated = True
            return
        if not self._is_loss_queued:
            # Coordinators that read the same log choose the same subject.
            self._log.append_record(BackupRestored(compute_id("restore", sorted(state.applied.items())), 0.0))
            self._is_loss_queued = True
        raise UnavailableError("the storage nodes have lost records that this coordinator had read")

    async def write_periodically(self) -> None:
        """Run until cancelled."""
        try:
            while True:
                await asyncio.sleep(WRITE_INTERVAL_S)
                if self._advance_mark():
                    await asyncio.to_thread(self._write_mark)
        finally:
            self._advance_mark()
            self._write_mark()

    def _advance_mark(self) -> bool:
        previous = self._mark
        if self._is_validated:
            self._mark = Mark(dict(self._state.applied), set(self._state.restores))
        return self._mark != previous

    def _write_mark(self) -> None:
        try:
            with self._write_lock:
                write_atomically(self._path, zlib.compress(msgspec.msgpack.encode(self._mark)), PRIVATE_MODE)
        except OSError as error:
            _logger.warning("cannot write %s: %s", self._path, error)
