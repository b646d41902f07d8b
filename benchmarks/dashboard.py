"""How fast the dashboard is on a large store, and what its requests cost the gate.

Usage: python benchmarks/dashboard.py [--findings 100000]

Needs chromium on PATH.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import uvloop
from cluster_fleet import measure_gate
from fleet_store import STORED_SPEC, add_store_options, write_store
from playwright.sync_api import Browser, sync_playwright

from forkhunt.cluster.admin.launcher import LocalCluster, initialize_cluster
from forkhunt.cluster.config import Cluster

# The proxy reads from the last coordinator.
COORDINATOR_INDEX = 2
GATE_SECONDS = 8
PAGE_COUNT = 5


def print_gate_latency(cluster: Cluster, label: str) -> None:
    # Playwright runs an event loop in this thread.
    with ThreadPoolExecutor(1) as pool:
        measurement = measure_gate(cluster, STORED_SPEC.get_id(), COORDINATOR_INDEX, GATE_SECONDS)
        print(f"gate {label}: {pool.submit(uvloop.run, measurement).result()}")


def measure_round(cluster: Cluster, browser: Browser, url: str) -> None:
    print_gate_latency(cluster, "alone")
    with browser.new_context() as context:
        load_times_ms = []
        for page in [context.new_page() for _ in range(PAGE_COUNT)]:
            started_at = time.monotonic()
            page.goto(url)
            page.wait_for_function("() => document.querySelector('#finding-list tbody tr')")
            load_times_ms.append(round(1000 * (time.monotonic() - started_at)))
        print(f"findings are shown after {load_times_ms} ms")
        print_gate_latency(cluster, f"with {PAGE_COUNT} open pages")


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    initialize_cluster(directory)
    write_store(directory / "storage-0", arguments)
    local = LocalCluster(directory, is_detached=False)
    command = [sys.executable, "-m", "forkhunt", "dashboard", "--cluster", directory]
    local.start_nodes()
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as proxy,
        sync_playwright() as playwright,
    ):
        try:
            local.wait_until_ready()
            url = proxy.stdout.readline().strip()
            browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
            for _ in range(3):
                measure_round(local.cluster, browser, url)
        finally:
            proxy.terminate()
            local.stop_nodes()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_store_options(parser)
    parser.set_defaults(findings=100_000)
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory), parser.parse_args())
