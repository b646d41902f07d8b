"""Majorities of storage nodes."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial
from itertools import combinations
from typing import TypeVar

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.storage.messages import Acknowledgement
from forkhunt.cluster.transport.errors import WriteRefusedError
from forkhunt.cluster.transport.peers import call_with_retries, cancel_futures
from forkhunt.model.errors import UnavailableError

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
    """Call all nodes at once, so that a slow one costs nothing, and retry until a majority has replied.

    Raises `WriteRefusedError` once the disks of two nodes have refused.
    """
    running: dict[asyncio.Task[Reply | WriteRefusedError], int] = {}
    replies: dict[int, Reply] = {}
    refusing_nodes: set[int] = set()

    async def call_node(index: int) -> Reply | WriteRefusedError:
        try:
            return await calls[index]()
        except WriteRefusedError as error:
            refusing_nodes.add(index)
            if len(refusing_nodes) < 2:
                raise
            return WriteRefusedError(f"no majority of storage nodes can write: {error}")

    try:
        while True:
            for index in range(len(calls)):
                if index not in replies and index not in running.values():
                    call = call_with_retries(partial(call_node, index), tuning.MAX_STORAGE_RETRY_DELAY_S)
                    running[asyncio.create_task(call)] = index
            done, _ = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                index, result = running.pop(task), task.result()
                if isinstance(result, WriteRefusedError):
                    raise result
                replies[index] = result
                refusing_nodes.discard(index)
            if majority := find_majority(replies.values()):
                return majority
            replies = {
                index: reply for index, reply in replies.items() if not is_superseded(reply, replies.values())
            }
    finally:
        cancel_futures(running)


async def collect_all_replies(calls: Sequence[Callable[[], Awaitable[Reply]]]) -> Sequence[Reply]:
    """Return a reply of each node, such that any two are a majority, or raise `UnavailableError`."""
    replies = await asyncio.gather(*(call() for call in calls))
    if any(is_superseded(reply, replies) for reply in replies):
        raise UnavailableError("a storage node has restarted")
    return replies
