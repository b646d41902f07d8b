"""The storage node's program. Only coordinators can write, and only servers and admins can read data."""

import asyncio
import shutil
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec
from aiohttp import web
from prometheus_client import Metric

from forkhunt.cluster.config import STORAGE_COUNT, Cluster
from forkhunt.cluster.host import disk
from forkhunt.cluster.storage.maintenance import maintain_data
from forkhunt.cluster.storage.messages import ExchangeRequest, PullRequest
from forkhunt.cluster.storage.node import StorageNode
from forkhunt.cluster.streams import Position
from forkhunt.cluster.transport.blobs import DIGEST_ROUTE
from forkhunt.cluster.transport.errors import RequestError, WriteRefusedError
from forkhunt.cluster.transport.metrics import create_metric, create_metrics_route
from forkhunt.cluster.transport.peers import connect_storage, create_session
from forkhunt.cluster.transport.serving import Call, Route, serve_routes
from forkhunt.files.atomic_file import commit_file, create_temporary_file
from forkhunt.model.campaign import MAX_BUILD_SIZE

MAX_BODY_SIZE: Final = 128 << 20
CHECKPOINT_NAME: Final = "checkpoint"


async def serve_storage(cluster: Cluster, index: int, directory: Path, listener: socket.socket) -> None:
    """Run storage node `index` on `directory`, which the caller has locked, until cancelled."""
    identity = f"storage-{index}"
    tls = cluster.create_tls_context(identity, is_server=True)
    async with create_session(cluster, identity) as session:
        node = StorageNode(index, directory, connect_storage(session, cluster))
        try:
            async with serve_routes(_create_routes(node), listener, tls, msgspec.msgpack, MAX_BODY_SIZE):
                try:
                    await maintain_data(node)
                except asyncio.CancelledError:
                    await node.hand_over_data()
                    raise
        finally:
            node.close()


@contextmanager
def _convert_disk_error() -> Iterator[None]:
    """Tell the coordinator that the disk has refused, so that it does not wait for this node."""
    try:
        yield
    except (ConnectionError, TimeoutError):
        raise
    except OSError as error:
        raise WriteRefusedError(str(error)) from None


def _create_routes(node: StorageNode) -> list[Route]:
    checkpoint_path = node.directory / CHECKPOINT_NAME

    async def exchange_entries(call: Call) -> object:
        request = await call.read_body(ExchangeRequest)
        with _convert_disk_error():
            return node.exchange_entries(request)

    async def serve_pull(call: Call) -> object:
        request = await call.read_body(PullRequest)
        if call.identity.role != "storage":
            request.crash_vector = request.revoked = (0, 0, 0)
        return await node.serve_pull_with_builds(request)

    async def take_over_data(call: Call) -> object:
        if (index := await call.read_body(int)) not in set(range(STORAGE_COUNT)) - {node.index}:
            raise RequestError(400, f"storage node {index} is no peer of storage node {node.index}")
        await node.take_over_data(index)
        return True

    async def read_entries(call: Call) -> object:
        return node.read_entries(await call.read_body(list[Position]))

    async def read_build(call: Call) -> object:
        digest = call.request.match_info["digest"]
        if (path := await node.blobs.verify_blob(digest)) is None:
            raise RequestError(404, f"build {digest} is not stored")
        return web.FileResponse(path)

    async def write_build(call: Call) -> object:
        with _convert_disk_error(), node.log.record_write_error():
            await node.blobs.write_blob(call.request.match_info["digest"], call.request.content.iter_any())
        return None

    async def acknowledge_build(call: Call) -> object:
        digest = call.request.match_info["digest"]
        node.pruner.pin_build(digest)
        is_stored = await node.blobs.verify_blob(digest) is not None
        vote = node.acknowledge_request()
        return vote if is_stored else None

    async def read_checkpoint(call: Call) -> object:
        return web.FileResponse(checkpoint_path)

    async def write_checkpoint(call: Call) -> object:
        with (
            disk.report_full_disk(),
            node.log.record_write_error(),
            create_temporary_file(node.directory) as path,
        ):
            with path.open("wb") as file:
                async for chunk in call.request.content.iter_any():
                    file.write(chunk)
            await asyncio.to_thread(commit_file, path, checkpoint_path)
        return None

    async def collect_metrics() -> list[Metric]:
        status = await node.serve_pull_with_builds(PullRequest(build_hashes=[]))
        is_ready = status.is_ready and not status.problems
        disk_usage = shutil.disk_usage(node.directory)
        return [
            create_metric("storage_ready", "Whether the node's state is ready.", is_ready),
            create_metric("storage_records", "Records on disk.", sum(status.lengths.values())),
            create_metric("storage_builds", "Builds on disk.", status.build_count or 0),
            create_metric(
                "storage_verifying", "Whether data from before the start is unverified.", status.is_verifying
            ),
            create_metric("storage_free_bytes", "Free space in the file system.", disk_usage.free),
            create_metric("storage_capacity_bytes", "Size of the file system.", disk_usage.total),
        ]

    build_path = f"/v1/builds/{DIGEST_ROUTE}"
    return [
        Route("POST", "/v1/exchange", ["coordinator"], exchange_entries),
        Route("POST", "/v1/pull", ["storage", "coordinator", "admin"], serve_pull),
        Route("POST", "/v1/handover", ["storage"], take_over_data),
        Route("POST", "/v1/entries", ["coordinator", "storage"], read_entries),
        Route("GET", build_path, ["coordinator", "storage", "admin"], read_build),
        Route("PUT", build_path, ["coordinator"], write_build, MAX_BUILD_SIZE),
        Route("POST", f"{build_path}/acknowledge", ["coordinator"], acknowledge_build),
        Route("GET", "/v1/checkpoint", ["coordinator"], read_checkpoint),
        Route("PUT", "/v1/checkpoint", ["coordinator"], write_checkpoint),
        create_metrics_route(collect_metrics),
    ]
