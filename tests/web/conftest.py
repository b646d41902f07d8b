import os
import shlex
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import cluster_harness
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, TIMEOUT_S, ThreadCluster
from playwright.sync_api import Page, expect, sync_playwright

from forkhunt.cluster.coordinator.http.server import serve_coordinator
from forkhunt.web.assets import create_asset_routes

# test_second_host.py sets these: the cluster's address, and a command prefix for the reader's host.
CLUSTER_HOST = os.environ.get("WEB_TEST_CLUSTER_HOST", "127.0.0.1")
READER_PREFIX = shlex.split(os.environ.get("WEB_TEST_READER_PREFIX", ""))

expect.set_options(timeout=1000 * TIMEOUT_S)


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[ThreadCluster]:
    serve_with_page = partial(serve_coordinator, page_routes=create_asset_routes())
    monkeypatch.setattr(cluster_harness, "serve_coordinator", serve_with_page)
    cluster = ThreadCluster(tmp_path / "cluster", CLUSTER_HOST)
    with ExitStack() as stack:
        stack.callback(cluster.close)
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        yield cluster


@pytest.fixture
def proxies(cluster: ThreadCluster) -> Iterator[list[subprocess.Popen[str]]]:
    processes: list[subprocess.Popen[str]] = []
    yield processes
    for process in processes:
        process.terminate()
        process.send_signal(signal.SIGCONT)
        process.communicate(timeout=TIMEOUT_S)


@pytest.fixture
def start_proxy(
    cluster: ThreadCluster, proxies: list[subprocess.Popen[str]], tmp_path: Path
) -> Callable[..., str]:
    """Return a function that runs `forkhunt dashboard` with only a reader's files, and returns its URL."""

    def start_for_identity(identity: str = "reader", port: int = 0) -> str:
        directory = tmp_path / f"proxy-{len(proxies)}"
        (directory / "tls").mkdir(parents=True)
        for name in ("cluster.json", "tls/ca.pem", f"tls/{identity}.pem"):
            shutil.copy(cluster.directory / name, directory / name)
        options = ["--cluster", directory, "--identity", identity, "--port", str(port)]
        command = [*READER_PREFIX, sys.executable, "-m", "forkhunt", "dashboard", *options]
        proxies.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        return proxies[-1].stdout.readline().strip()

    return start_for_identity


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Page]:
    """Fails the test on an uncaught exception, or a violation of the content security policy.

    The browser is not shared: Playwright runs an event loop in this thread, which other tests need.
    """
    executable = shutil.which("chromium")
    if executable is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("chromium is not on PATH")
    launcher = tmp_path / "chromium"
    launcher.write_text(f'#!/bin/sh\nexec {shlex.join([*READER_PREFIX, executable])} "$@"\n')
    launcher.chmod(0o755)
    errors: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=launcher, args=["--disable-quic"])
        page = browser.new_context().new_page()
        page.set_default_timeout(1000 * TIMEOUT_S)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda item: errors.append(item.text) if "Security Policy" in item.text else None)
        yield page
    assert errors == []
