"""Tells each worker where to download its next build. Losing this state only costs time.

A worker serves one download at a time, so the copies of a build double with each transfer.
"""

import asyncio
import ipaddress
import secrets
import time
from collections import Counter, OrderedDict
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.tasks import MAX_SOURCE_WAIT_S, PeerEndpoint, SourceLease, SourceRequest


class _Source(NamedTuple):
    endpoint: PeerEndpoint
    digests: frozenset[str]
    expires_at: float


@dataclass(eq=False)
class _Waiter:
    request: SourceRequest
    is_local: bool
    reply: asyncio.Future[SourceLease] = field(default_factory=asyncio.Future)


class BuildTracker:
    """Each lease is for the needed build with the fewest copies.

    The worker that lacks the fewest builds comes first. In the order of the requests, a fleet with empty
    caches would get one build after the other, and no worker could start before the last round.
    """

    def __init__(self, coordinator_count: int):
        self._max_coordinator_lease_count = coordinator_count * tuning.MAX_WORKER_TRANSFERS
        # By worker, oldest first.
        self._sources: OrderedDict[str, _Source] = OrderedDict()
        # By digest: the workers that hold it and serve no download.
        self._idle_workers: dict[str, dict[str, None]] = {}
        self._busy_workers: set[str] = set()
        # By lease id: the serving worker, or None for a coordinator.
        self._leases: dict[str, str | None] = {}
        self._coordinator_lease_count = 0
        self._lease_counts: Counter[str] = Counter()
        self._waiters: dict[_Waiter, None] = {}

    async def lease_source(self, request: SourceRequest, host: str, server_name: str) -> SourceLease | None:
        """Return None if nothing is needed, or no source became free in `MAX_SOURCE_WAIT_S`.

        `host` and `server_name` are those of the connection, so no worker can send others elsewhere.
        """
        while self._sources and next(iter(self._sources.values())).expires_at < time.monotonic():
            self._remove_source(next(iter(self._sources)))
        if request.has_failed and (worker := self._leases.get(request.finished_lease)):
            self._remove_source(worker)
        self._remove_source(request.worker)
        if request.port and request.held:
            endpoint = PeerEndpoint(host, request.port, server_name)
            expires_at = time.monotonic() + tuning.SOURCE_LIFETIME_S
            self._sources[request.worker] = _Source(endpoint, frozenset(request.held), expires_at)
            self._mark_idle(request.worker)
        waiter = _Waiter(request, _is_loopback(host))
        if request.needed:
            self._waiters[waiter] = None
        self._end_lease(request.finished_lease)
        self._grant_leases()
        if request.needed:
            try:
                await asyncio.wait([waiter.reply], timeout=MAX_SOURCE_WAIT_S)
            finally:
                self._waiters.pop(waiter, None)
        return waiter.reply.result() if waiter.reply.done() else None

    def _grant_leases(self) -> None:
        for waiter in sorted(
            self._waiters, key=lambda item: (item.request.is_prefetch, len(item.request.needed))
        ):
            has_coordinator_slot = self._coordinator_lease_count < self._max_coordinator_lease_count
            if not has_coordinator_slot and not self._idle_workers:
                return
            digests = sorted(waiter.request.needed, key=self._lease_counts.__getitem__)
            if choice := self._find_peer(waiter, digests):
                self._grant_lease(waiter, *choice)
            elif has_coordinator_slot:
                self._grant_lease(waiter, digests[0], None)

    def _find_peer(self, waiter: _Waiter, digests: list[str]) -> tuple[str, str] | None:
        for digest in digests if waiter.request.accepts_peers else ():
            for worker in self._idle_workers.get(digest, ()):
                # A loopback address means another machine to a remote worker.
                if waiter.is_local or not _is_loopback(self._sources[worker].endpoint.host):
                    return digest, worker
        return None

    def _grant_lease(self, waiter: _Waiter, digest: str, worker: str | None) -> None:
        endpoint = None if worker is None else self._sources[worker].endpoint
        lease = SourceLease(secrets.token_hex(8), digest, endpoint)
        self._leases[lease.id] = worker
        self._lease_counts[digest] += 1
        if worker is None:
            self._coordinator_lease_count += 1
        else:
            self._busy_workers.add(worker)
            self._unmark_idle(worker)
        del self._waiters[waiter]
        waiter.reply.set_result(lease)
        asyncio.get_running_loop().call_later(tuning.TRANSFER_SLOT_TIMEOUT_S, self._expire_lease, lease.id)

    def _expire_lease(self, lease_id: str) -> None:
        if lease_id in self._leases:
            self._end_lease(lease_id)
            self._grant_leases()

    def _end_lease(self, lease_id: str) -> None:
        if lease_id not in self._leases:
            return
        if (worker := self._leases.pop(lease_id)) is None:
            self._coordinator_lease_count -= 1
        else:
            self._busy_workers.remove(worker)
            self._mark_idle(worker)

    def _mark_idle(self, worker: str) -> None:
        if worker in self._sources and worker not in self._busy_workers:
            for digest in self._sources[worker].digests:
                self._idle_workers.setdefault(digest, {})[worker] = None

    def _unmark_idle(self, worker: str) -> None:
        for digest in self._sources[worker].digests:
            with suppress(KeyError):
                del self._idle_workers[digest][worker]
                if not self._idle_workers[digest]:
                    del self._idle_workers[digest]

    def _remove_source(self, worker: str) -> None:
        if worker in self._sources:
            self._unmark_idle(worker)
            del self._sources[worker]


def _is_loopback(host: str) -> bool:
    return ipaddress.ip_address(host).is_loopback
