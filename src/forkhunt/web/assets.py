"""The routes that serve the dashboard's files."""

from functools import partial
from importlib.resources import files
from pathlib import PurePath
from typing import Final

from aiohttp import web

from forkhunt.cluster.config import READERS
from forkhunt.cluster.transport.serving import Call, Route

SECURITY_HEADERS: Final = {
    # Trusted Types make the browser reject every assignment of a string that it would parse as markup.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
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


def create_asset_routes() -> list[Route]:
    """Return a route for each file. They are read now, so an upgrade on disk cannot mix two releases."""
    return [
        Route(
            "GET",
            "/" if file.name == "index.html" else f"/static/{file.name}",
            READERS,
            partial(_serve_asset, file.read_bytes(), content_type),
        )
        for file in files("forkhunt.web").joinpath("static").iterdir()
        if (content_type := _CONTENT_TYPES.get(PurePath(file.name).suffix))
    ]


async def _serve_asset(content: bytes, content_type: str, call: Call) -> web.Response:
    return web.Response(body=content, content_type=content_type, charset="utf-8", headers=SECURITY_HEADERS)
