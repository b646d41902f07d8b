"""Replays the log for a new release while the old one still serves (journal/decisions/pruning.md)."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import msgspec

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.streams import Lengths
from forkhunt.cluster.transport.peers import Peer
from forkhunt.files.atomic_file import PRIVATE_MODE, write_atomically
from forkhunt.model.errors import UnavailableError


async def prepare_checkpoint(
    nodes: Sequence[Peer], directory: Path, report_progress: Callable[[int], None]
) -> int:
    """Write the current state to `directory`, and return its number of records.

    The old release could not read a record of this one, so none is added. A repeat continues from the file,
    which is also written if the storage nodes stop answering.
    """
    try:
        await asyncio.wait_for(checkpoint.read_majority(nodes, CoordinatorState()), tuning.WRITE_TIMEOUT_S)
    except TimeoutError:
        raise UnavailableError("no majority of storage nodes answered") from None
    state = await checkpoint.load_checkpoint(nodes, directory)
    log = ReplicatedLog(
        nodes,
        state.applied,
        partial(apply_record, state),
        _skip_orphans,
        lambda: state.restore_lengths,
        state.frontier,
    )
    async with asyncio.TaskGroup() as group:
        reader = group.create_task(log.serve_waiters())
        error = await _read_log(log, state, report_progress)
        reader.cancel()
    data = checkpoint.compress_checkpoint(msgspec.msgpack.encode(state))
    write_atomically(directory / checkpoint.PREPARED_NAME, data, PRIVATE_MODE)
    if error:
        raise error
    return checkpoint.count_records(state)


async def _read_log(
    log: ReplicatedLog, state: CoordinatorState, report_progress: Callable[[int], None]
) -> UnavailableError | None:
    """Return the error of a read that has applied no record, or None at the end of the log."""
    while True:
        report_progress(count := checkpoint.count_records(state))
        try:
            await log.synchronize(tuning.WRITE_TIMEOUT_S)
        except UnavailableError as error:
            if checkpoint.count_records(state) == count:
                return error
        else:
            return None


async def _skip_orphans(log: ReplicatedLog, lengths: Lengths) -> None:
    """They stay unapplied, so the coordinator that starts from this state recovers them."""
