"""Bounds the queries that wait for a majority (journal/bugs/slow-recovery-from-a-stall.md).

They are all answered when an outage ends, and the queries that follow wait behind them.
"""

import asyncio
from collections.abc import Awaitable, Callable

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.transport.serving import Call
from forkhunt.model.errors import UnavailableError


class QueryShedder:
    """Refuses a query early only while many wait, and no majority answers."""

    def __init__(self, log: ReplicatedLog):
        self._log = log
        # For each query in progress: its timeout, and its next check.
        self._checks: dict[asyncio.Timeout, asyncio.TimerHandle] = {}

    async def serve_query(self, handler: Callable[[Call], Awaitable[object]], call: Call) -> object:
        """Return the reply of `handler`, which must change nothing."""
        try:
            async with asyncio.timeout(None) as timeout:
                self._schedule_check(timeout)
                return await handler(call)
        except TimeoutError:
            raise UnavailableError("no majority of storage nodes answers, and many queries wait") from None
        finally:
            if check := self._checks.pop(timeout, None):
                check.cancel()

    def _schedule_check(self, timeout: asyncio.Timeout) -> None:
        loop = asyncio.get_running_loop()
        self._checks[timeout] = loop.call_later(tuning.MAX_QUERY_STALL_S, self._check_query, timeout)

    def _check_query(self, timeout: asyncio.Timeout) -> None:
        is_stalled = self._log.get_stall_s() >= tuning.MIN_OUTAGE_S
        if is_stalled and len(self._checks) > tuning.MAX_STALLED_QUERIES:
            del self._checks[timeout]
            timeout.reschedule(0)
        else:
            self._schedule_check(timeout)
