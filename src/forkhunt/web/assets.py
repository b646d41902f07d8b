"""The routes that serve the dashboard's files."""

from functools import partial
from importlib.resources import files
from pathlib import PurePath
from typing import Final, NamedTuple

from aiohttp import web

from forkhunt.cluster.config import READERS
from forkhunt.cluster.transport.serving import Route

SECURITY_HEADERS: Final = {
    # Trusted Types make the browser reject every assignment of a string that it would parse as markup.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "frame-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cache-Control": "no-store",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}
_CONTENT_TYPES: Final = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}


class Asset(NamedTuple):
    """One file of the page."""

    content: bytes
    content_type: str


def read_assets() -> dict[str, Asset]:
    """Return the files by URL path. They are read now, so an upgrade on disk cannot mix two releases."""
    return {
        "/" if file.name == "index.html" else f"/static/{file.name}": Asset(file.read_bytes(), content_type)
        for file in files("forkhunt.web").joinpath("static").iterdir()
        if (content_type := _CONTENT_TYPES.get(PurePath(file.name).suffix))
    }


def create_asset_routes() -> list[Route]:
    """Return a coordinator's route for each file."""
    return [Route("GET", path, READERS, partial(serve_asset, asset)) for path, asset in read_assets().items()]


async def serve_asset(asset: Asset, request: object) -> web.Response:
    """Reply to any `request` with `asset`."""
    return web.Response(
        body=asset.content, content_type=asset.content_type, charset="utf-8", headers=SECURITY_HEADERS
    )
