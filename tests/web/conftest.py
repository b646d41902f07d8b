import os
import queue
import shutil
import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import cluster_harness
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, TIMEOUT_S, NodeThread, ThreadCluster
from playwright.sync_api import Page, expect, sync_playwright

from forkhunt.cluster.coordinator.server import serve_coordinator
from forkhunt.web.assets import create_asset_routes
from forkhunt.web.proxy import serve_proxy

expect.set_options(timeout=1000 * TIMEOUT_S)


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[ThreadCluster]:
    serve_with_page = partial(serve_coordinator, page_routes=create_asset_routes())
    monkeypatch.setattr(cluster_harness, "serve_coordinator", serve_with_page)
    cluster = ThreadCluster(tmp_path / "cluster")
    with ExitStack() as stack:
        stack.callback(cluster.close)
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        yield cluster


@pytest.fixture
def start_proxy(cluster: ThreadCluster) -> Callable[..., str]:
    """Return a function from an identity to the URL of a new proxy, which is the node "proxy-IDENTITY"."""

    def start_for_identity(identity: str = "reader") -> str:
        urls: queue.SimpleQueue[str] = queue.SimpleQueue()
        listener = socket.create_server(("127.0.0.1", 0))
        cluster.nodes[f"proxy-{identity}"] = NodeThread(
            serve_proxy(cluster.config, identity, listener, urls.put)
        )
        return urls.get(timeout=TIMEOUT_S)

    return start_for_identity


@pytest.fixture
def page() -> Iterator[Page]:
    """Fails the test on an uncaught exception, or a violation of the content security policy.

    The browser is not shared: Playwright runs an event loop in this thread, which other tests need.
    """
    executable = shutil.which("chromium")
    if executable is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("chromium is not on PATH")
    errors: list[str] = []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable, args=["--disable-quic"]).new_page()
        page.set_default_timeout(1000 * TIMEOUT_S)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda item: errors.append(item.text) if "Security Policy" in item.text else None)
        yield page
    assert errors == []
