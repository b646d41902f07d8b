"""Asks the coordinators for their workers, because a fleet can stay divided between them."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from forkhunt.cluster.api import Health
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.tasks import PollRequest
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer
from forkhunt.model.errors import UnavailableError


async def fetch_workers(coordinators: Sequence[Peer]) -> list[PollRequest]:
    """Return the workers of the `coordinators` that reach a majority, and so can give them tasks."""
    polls: list[PollRequest] = []

    async def add_workers(peer: Peer) -> None:
        with suppress(UnavailableError, RequestError, msgspec.DecodeError):
            async with peer.open_request(
                "GET", "/v1/health", None, tuning.REMOTE_WORKERS_TIMEOUT_S
            ) as response:
                health = msgspec.json.decode(await response.read(), type=Health)
            polls.extend(
                PollRequest(
                    name,
                    item.executor_count,
                    0,
                    [],
                    campaign=item.campaign,
                    failed_build_sets=item.failed_build_sets,
                )
                for name, item in health.workers.items()
            )

    await asyncio.gather(*map(add_workers, coordinators))
    return polls
