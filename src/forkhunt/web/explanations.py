"""Bundles and explanations for the dashboard, made on the reader's machine with the reader's identity.

An explanation runs untrusted builds, so it gets a process of its own, and never one on a coordinator.
"""

import asyncio
import hashlib
import sys
import threading
from pathlib import Path
from subprocess import DEVNULL, PIPE
from tempfile import TemporaryDirectory
from typing import Final

from forkhunt.cluster.admin.export import Exporter
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.bundle import BUNDLE_SUFFIX

# With an empty cache, the first explanation also compiles the simulator and the builds.
EXPLAIN_TIMEOUT_S: Final = 600.0
MAX_CACHED_PAGES: Final = 64
MAX_ERROR_LENGTH: Final = 2000


class Explainer:
    """Runs one `forkhunt explain` at a time. `pages` is by the digest of the bundle, oldest first."""

    def __init__(self, exporter: Exporter):
        self.pages: dict[str, bytes] = {}
        self._exporter = exporter
        # The thread of an export continues after its request is cancelled.
        self._export_lock = threading.Lock()
        self._explain_lock = asyncio.Lock()

    async def export_bundle(self, item_id: str, campaign: str | None) -> bytes:
        """Return the bundle of a finding or report. A coordinator checks each time that it is visible."""
        return await asyncio.to_thread(self._read_bundle, item_id, campaign)

    async def explain_item(self, item_id: str, campaign: str | None) -> str:
        """Return the key in `pages` of the explanation of a finding or report."""
        bundle = await self.export_bundle(item_id, campaign)
        digest = hashlib.sha256(bundle).hexdigest()
        if digest not in self.pages:
            async with self._explain_lock:
                if digest not in self.pages:
                    self.pages[digest] = await _render_page(f"{item_id}{BUNDLE_SUFFIX}", bundle)
                if len(self.pages) > MAX_CACHED_PAGES:
                    del self.pages[next(iter(self.pages))]
        return digest

    def _read_bundle(self, item_id: str, campaign: str | None) -> bytes:
        with self._export_lock, TemporaryDirectory(prefix="forkhunt-") as directory:
            path = Path(directory, "bundle")
            self._exporter.export_bundle(item_id, path, campaign)
            return path.read_bytes()


async def _render_page(name: str, bundle: bytes) -> bytes:
    """The page's commands refer to `name`, under which the browser also saves the bundle."""
    with TemporaryDirectory(prefix="forkhunt-") as directory:
        await asyncio.to_thread(Path(directory, name).write_bytes, bundle)
        command = [sys.executable, "-m", "forkhunt", "explain", name, "--html", "page.html"]
        process = await asyncio.create_subprocess_exec(
            *command, cwd=directory, stdin=DEVNULL, stdout=DEVNULL, stderr=PIPE
        )
        try:
            _, errors = await asyncio.wait_for(process.communicate(), EXPLAIN_TIMEOUT_S)
        except TimeoutError:
            raise RequestError(422, f"`forkhunt explain` exceeded {EXPLAIN_TIMEOUT_S:g} s") from None
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
        if process.returncode != 0:
            message = errors.decode(errors="replace")[-MAX_ERROR_LENGTH:].strip()
            raise RequestError(422, f"`forkhunt explain` exited with {process.returncode}: {message}")
        return await asyncio.to_thread(Path(directory, "page.html").read_bytes)
