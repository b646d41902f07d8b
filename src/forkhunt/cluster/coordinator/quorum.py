"""Majorities of storage nodes."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from itertools import combinations
from typing import TypeVar

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.storage.messages import Acknowledgement
from forkhunt.cluster.transport.peers import call_with_retries, cancel_futures

Reply = TypeVar("Reply", bound=Acknowledgement)


def is_superseded(reply: Acknowledgement, replies: Collection[Acknowledgement]) -> bool:
    """Return whether `reply` is from a node that has restarted since, and so may have lost its disk."""
    return any(other.crash_vector[reply.node] > reply.crash_vector[reply.node] for other in replies)


def find_majority(replies: Collection[Reply]) -> Sequence[Reply] | None:
    """Return replies from two nodes, neither of which supersedes the other."""
    for pair in combinations(replies, 2):
        if pair[0].node != pair[1].node and not any(is_superseded(reply, pair) for reply in pair):
            return pair
    return None


async def collect_majority(calls: Sequence[Callable[[], Awaitable[Reply]]]) -> Sequence[Reply]:
    """Call all nodes at once, so that a slow one costs nothing, and retry until a majority has replied."""
    running: dict[asyncio.Task[Reply], int] = {}
    replies: dict[int, Reply] = {}
    try:
        while True:
            for index, call in enumerate(calls):
                if index not in replies and index not in running.values():
                    running[
                        asyncio.create_task(call_with_retries(call, tuning.MAX_STORAGE_RETRY_DELAY_S))
                    ] = index
            done, _ = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                replies[running.pop(task)] = task.result()
            if majority := find_majority(replies.values()):
                return majority
            replies = {
                index: reply for index, reply in replies.items() if not is_superseded(reply, replies.values())
            }
    finally:
        cancel_futures(running)
