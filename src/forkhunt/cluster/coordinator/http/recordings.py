"""The routes for the parts of large recordings, which are stored as builds are."""

import asyncio
from pathlib import Path

from aiohttp import web

from forkhunt.cluster.config import CHECK_READERS, WORKERS
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.transport.blobs import DIGEST_ROUTE
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.serving import Call, Route
from forkhunt.files.recordings import PART_PREFIX
from forkhunt.model.campaign import MAX_BUILD_SIZE


def _is_part(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(PART_PREFIX)) == PART_PREFIX


def create_recording_routes(builds: BuildCache) -> list[Route]:
    """Any reader may get a part: only a finding or report that it may read tells it the digest."""

    async def get_part(call: Call) -> web.FileResponse:
        path = await builds.fetch_build(digest := call.request.match_info["digest"])
        if not await asyncio.to_thread(_is_part, path):
            raise RequestError(404, f"build {digest} is not stored")
        return web.FileResponse(path)

    async def put_part(call: Call) -> dict[str, str]:
        digest = call.request.match_info["digest"]
        await builds.receive_build(digest, call.request.content.iter_any())
        return {"digest": digest}

    path = f"/v1/recordings/{DIGEST_ROUTE}"
    return [
        Route("GET", path, CHECK_READERS + WORKERS, get_part),
        Route("PUT", path, WORKERS, put_part, MAX_BUILD_SIZE),
    ]
