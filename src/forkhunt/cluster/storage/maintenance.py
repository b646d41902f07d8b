"""When a storage node catches up, repairs, seals, prunes and scrubs."""

import asyncio
import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from forkhunt.cluster.storage.node import StorageNode
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer
from forkhunt.files.atomic_file import is_disk_full
from forkhunt.model.errors import UnavailableError

REPAIR_INTERVAL_S: Final = 1.0
CATCH_UP_RETRY_S: Final = 0.1
SCRUB_INTERVAL_S: Final = 3600.0
SEAL_INTERVAL_S: Final = 1.0

_logger = logging.getLogger(__name__)


async def maintain_data(node: StorageNode) -> None:
    """Run until cancelled."""
    async with asyncio.TaskGroup() as group:
        group.create_task(_scrub_periodically(node))
        group.create_task(_seal_periodically(node))
        group.create_task(_prune_periodically(node))
        for peer in node.peers:
            group.create_task(_repair_periodically(node, peer))
        while True:
            node.log.require_database()
            with _postpone_on_failure(node):
                await (node.repair_log() if node.is_ready else node.catch_up())
            await asyncio.sleep(CATCH_UP_RETRY_S)


async def _repair_periodically(node: StorageNode, peer: Peer) -> None:
    while True:
        await asyncio.sleep(REPAIR_INTERVAL_S)
        if node.is_ready:
            with _postpone_on_failure(node):
                await node.repair_from_peer(peer)
            with _postpone_on_failure(node):
                await node.repair_builds(peer)


async def _seal_periodically(node: StorageNode) -> None:
    while True:
        await asyncio.sleep(SEAL_INTERVAL_S)
        if node.is_ready:
            with _postpone_on_failure(node):
                await node.log.seal_entries()


async def _prune_periodically(node: StorageNode) -> None:
    while True:
        await asyncio.sleep(SEAL_INTERVAL_S)
        if node.is_ready and node.pruner.is_due():
            started_at = time.monotonic()
            with _postpone_on_failure(node):
                await node.prune_data()
                continue
            # A pass that keeps failing at its end must not occupy the node.
            await asyncio.sleep(4 * (time.monotonic() - started_at))


async def _scrub_periodically(node: StorageNode) -> None:
    due_at = time.monotonic() + SCRUB_INTERVAL_S
    while True:
        await asyncio.sleep(min(SCRUB_INTERVAL_S, SEAL_INTERVAL_S))
        if time.monotonic() >= due_at or (node.is_verifying and node.is_ready):
            with _postpone_on_failure(node):
                await node.scrub_data()
                due_at = time.monotonic() + SCRUB_INTERVAL_S


@contextmanager
def _postpone_on_failure(node: StorageNode) -> Iterator[None]:
    try:
        with node.log.record_write_error():
            yield
    except (UnavailableError, RequestError) as error:
        _logger.debug("maintenance postponed: %s", error)
    except OSError as error:
        # A write that finds no space has logged that itself.
        _logger.log(
            logging.DEBUG if is_disk_full(error) else logging.ERROR, "maintenance postponed: %s", error
        )
