"""Sends a blocking request to further coordinators while it is slow.

See journal/bugs/slow-recovery-from-a-stall.md.

A request in flight needs a connection of its own. Those that pile up during a fault are all served when it
ends, so their number decides how long the next queries wait.
"""

import queue
import threading
import time
from collections.abc import Callable, Sequence

from forkhunt.cluster.transport.pool import MAX_IDLE_CONNECTIONS, ConnectionPool
from forkhunt.model.errors import UnavailableError


class HedgedCaller:
    """Knows the requests that all threads have in flight to each of `pools`.

    It uses only atomic list operations. Each slow request would take a lock again after each `delay_s`, so
    the queue at that lock would feed itself (journal/bugs/lock-convoy-in-the-client.md).
    """

    def __init__(self, pools: Sequence[ConnectionPool]):
        # By pool: the time from which each request is overdue.
        self._deadlines: dict[ConnectionPool, list[float]] = {pool: [] for pool in pools}

    def call_servers(
        self, pools: Sequence[ConnectionPool], call: Callable[[ConnectionPool], bytes], delay_s: float
    ) -> bytes:
        """Return the first success. Another of `pools` is tried after each failure, and each `delay_s`."""
        replies: queue.SimpleQueue[bytes | Exception] = queue.SimpleQueue()

        def call_server(pool: ConnectionPool, deadline: float) -> None:
            try:
                reply: bytes | Exception = call(pool)
            except Exception as error:
                reply = error
            self._deadlines[pool].remove(deadline)
            replies.put(reply)

        remaining = list(pools)
        errors: list[str] = []
        while len(errors) < len(pools):
            is_optional = len(remaining) < len(pools) and not errors
            deadline = time.monotonic() + delay_s
            if pool := self._reserve_pool(remaining, deadline, is_optional=is_optional):
                remaining.remove(pool)
                # A daemon thread that waits for a paused coordinator does not delay the exit.
                threading.Thread(target=call_server, args=[pool, deadline], daemon=True).start()
            try:
                reply = replies.get(timeout=delay_s if remaining else None)
            except queue.Empty:
                continue
            if isinstance(reply, bytes):
                return reply
            if not isinstance(reply, UnavailableError):
                raise reply
            errors.append(str(reply))
        raise UnavailableError("; ".join(errors))

    def _reserve_pool(
        self, pools: Sequence[ConnectionPool], deadline: float, *, is_optional: bool
    ) -> ConnectionPool | None:
        """Return the first with the fewest overdue requests. With `is_optional`, skip the full ones."""
        now = time.monotonic()
        for pool in sorted(pools, key=lambda item: sum(other <= now for other in [*self._deadlines[item]])):
            deadlines = self._deadlines[pool]
            # Appending before the test keeps concurrent threads from exceeding the limit together.
            deadlines.append(deadline)
            if not is_optional or len(deadlines) <= MAX_IDLE_CONNECTIONS:
                return pool
            deadlines.remove(deadline)
        return None
