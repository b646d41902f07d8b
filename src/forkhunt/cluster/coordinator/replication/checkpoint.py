"""A checkpoint summarizes a prefix of the log, which a starting coordinator then need not replay.

It stays valid across upgrades while `VERSION` and `CHECK_VERSION` do. Nothing else depends on one. Before any
other upgrade, the new release can prepare one in a coordinator's directory, while the old release serves
(preparation.py).
"""

import asyncio
import io
import logging
import zlib
from collections.abc import Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Final

import msgspec
import zstandard

from forkhunt.cluster.coordinator.replication import quorum
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.entries import Envelope
from forkhunt.cluster.records import CHECK_VERSION
from forkhunt.cluster.storage.losses import has_unread_restore
from forkhunt.cluster.storage.messages import ExchangeReply, ExchangeRequest
from forkhunt.cluster.streams import covers_lengths, unite_lengths
from forkhunt.cluster.transport.errors import REQUEST_ERRORS, RequestError
from forkhunt.cluster.transport.peers import MIN_UPLOAD_RATE, Peer, call_hedged, call_with_retries
from forkhunt.model.errors import UnavailableError

# Raise it if the reducer gives another state for records that a released version has applied. Coordinators
# then replay the log once. tests/cluster/test_checkpoint_versions.py detects such a change.
VERSION: Final = 2
PREPARED_NAME: Final = "prepared-checkpoint"
RECORDS_PER_CHECKPOINT: Final = 200_000
CHECK_INTERVAL_S: Final = 10.0
HEDGE_DELAY_S: Final = 0.3
RETRY_DELAY_S: Final = 0.1
UPLOAD_TIMEOUT_S: Final = 100.0

_logger = logging.getLogger(__name__)


def _get_version_line() -> bytes:
    return f"forkhunt checkpoint {VERSION}, checks {CHECK_VERSION}".encode()


@cache
def _list_field_hashes() -> frozenset[bytes]:
    """Return a hash of each stored field of the state and the records that this release knows."""
    _, schemas = msgspec.json.schema_components([CoordinatorState, Envelope])
    names = (
        f"{schema['title']}.{name}" for schema in schemas.values() for name in schema.get("properties", ())
    )
    return frozenset(b"%08x" % zlib.crc32(name.encode()) for name in names)


def compress_checkpoint(encoded_state: bytes) -> bytes:
    """Return the checkpoint for a state in MessagePack."""
    content = zstandard.ZstdCompressor(level=1, write_checksum=True).compress(encoded_state)
    return b"\n".join([_get_version_line(), b" ".join(sorted(_list_field_hashes())), content])


def decode_checkpoint(data: bytes) -> CoordinatorState | None:
    """Return the state in `data`, or None if it is corrupt or of another version."""
    version_line, field_hashes, compressed, *_ = *data.split(b"\n", 2), b"", b""
    # A release with a field that this one lacks can have applied a record that this one must refuse.
    if version_line != _get_version_line() or not _list_field_hashes().issuperset(field_hashes.split()):
        return None
    try:
        decompressor = zstandard.ZstdDecompressor().decompressobj()
        content = decompressor.decompress(compressed)
        return msgspec.msgpack.decode(content, type=CoordinatorState) if decompressor.eof else None
    except (zstandard.ZstdError, msgspec.DecodeError):
        return None


async def load_checkpoint(nodes: Sequence[Peer], directory: Path) -> CoordinatorState:
    """Return the state in the longer of the storage nodes' checkpoint and that in `directory`."""
    state = await _download_checkpoint(nodes)
    with suppress(OSError):
        prepared = decode_checkpoint(await asyncio.to_thread((directory / PREPARED_NAME).read_bytes))
        if prepared and count_records(prepared) > count_records(state):
            replies = await call_with_retries(partial(read_majority, nodes, prepared), RETRY_DELAY_S)
            lengths = unite_lengths(reply.lengths for reply in replies)
            if covers_lengths(lengths, prepared.applied) and not has_unread_restore(replies):
                return prepared
    return state


def count_records(state: CoordinatorState) -> int:
    """Return the length of the prefix that `state` summarizes."""
    return sum(state.applied.values())


async def _download_checkpoint(nodes: Sequence[Peer]) -> CoordinatorState:
    """Return the state in any node's checkpoint, or the empty state once two nodes have none."""
    lacking_nodes: set[Peer] = set()

    async def download_checkpoint(node: Peer) -> CoordinatorState:
        with suppress(RequestError):
            async with node.open_request("GET", "/v1/checkpoint") as response:
                if state := decode_checkpoint(await response.read()):
                    return state
        lacking_nodes.add(node)
        if len(lacking_nodes) < 2:
            raise UnavailableError("the node has no usable checkpoint")
        return CoordinatorState()  # The third node is not awaited: it may be paused.

    state = await call_with_retries(
        partial(call_hedged, nodes, download_checkpoint, HEDGE_DELAY_S), RETRY_DELAY_S
    )
    try:
        # A disk that survived a restore can hold a checkpoint of records that did not.
        has_later_restore = state.applied and has_unread_restore(await read_majority(nodes, state))
        return CoordinatorState() if has_later_restore else state
    except REQUEST_ERRORS as error:
        _logger.warning("the checkpoint cannot be validated, so the whole log is read: %s", error)
        return CoordinatorState()


async def read_majority(nodes: Sequence[Peer], state: CoordinatorState) -> Sequence[ExchangeReply]:
    """Return the entries after those of `state`, once two storage nodes have answered."""
    request = ExchangeRequest([], state.applied)
    calls = [partial(node.post, "/v1/exchange", request, ExchangeReply) for node in nodes]
    return await quorum.collect_majority(calls)


async def write_checkpoints(nodes: Sequence[Peer], state: CoordinatorState, directory: Path) -> None:
    """Upload a prepared checkpoint, and one after every `RECORDS_PER_CHECKPOINT` records, until cancelled."""
    record_count, path = count_records(state), directory / PREPARED_NAME
    with suppress(OSError):
        # The file can be that of the next release.
        with path.open("rb") as file:
            is_own_version = file.readline() == _get_version_line() + b"\n"
        if is_own_version and await _upload_state(nodes, state):
            path.unlink()
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if count_records(state) >= record_count + RECORDS_PER_CHECKPOINT:
            record_count = count_records(state)
            await _upload_state(nodes, state)


async def _upload_state(nodes: Sequence[Peer], state: CoordinatorState) -> bool:
    """Return whether all nodes have stored it."""
    data = await asyncio.to_thread(compress_checkpoint, msgspec.msgpack.encode(state))
    return all(await asyncio.gather(*(_upload_checkpoint(node, data) for node in nodes)))


async def _upload_checkpoint(node: Peer, data: bytes) -> bool:
    timeout_s = UPLOAD_TIMEOUT_S + len(data) / MIN_UPLOAD_RATE
    try:
        async with node.open_request("PUT", "/v1/checkpoint", io.BytesIO(data), timeout_s):
            return True
    except REQUEST_ERRORS as error:
        _logger.warning("a checkpoint was not stored: %s", error)
        return False
