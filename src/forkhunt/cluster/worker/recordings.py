"""Moves the parts of large recordings between the cache of a worker's executors and a coordinator."""

import asyncio
import io
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.peers import Peer
from forkhunt.files.recordings import find_part_digests, read_part, write_part
from forkhunt.model.errors import UnavailableError

# Makes a request to one coordinator after another, until it succeeds or is rejected.
CoordinatorCall = Callable[[Callable[[Peer], Awaitable[None]]], Awaitable[None]]


async def upload_parts(encoded: bytes, call: CoordinatorCall) -> None:
    """Return once two storage nodes hold each part that the MessagePack value `encoded` refers to."""
    for digest in dict.fromkeys(find_part_digests(encoded)):
        if (part := await asyncio.to_thread(read_part, digest)) is None:
            raise RequestError(404, f"the worker's cache has lost the part {digest} of a recording")
        await call(partial(_upload_part, digest, part))


async def download_parts(payloads: Iterable[bytes], call: CoordinatorCall) -> None:
    """Put each part that `payloads` refer to into the cache."""
    for digest in {digest for payload in payloads for digest in find_part_digests(payload)}:
        if await asyncio.to_thread(read_part, digest) is None:
            await call(partial(_download_part, digest))


async def _upload_part(digest: str, part: bytes, peer: Peer) -> None:
    async with peer.open_request("PUT", f"/v1/recordings/{digest}", io.BytesIO(part)):
        pass


async def _download_part(digest: str, peer: Peer) -> None:
    async with peer.open_request("GET", f"/v1/recordings/{digest}") as response:
        part = await response.read()
    if await asyncio.to_thread(write_part, part) != digest:
        raise UnavailableError(f"the part {digest} of a recording arrived damaged")
