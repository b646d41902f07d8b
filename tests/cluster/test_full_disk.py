"""`forkhunt run` on a full disk names the directory and exits, and resumes once there is space."""

import errno
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from fake_engine import Behavior
from test_commands import ENGINE_OPTIONS, write_campaign

pytestmark = pytest.mark.slow


# Python imports this in every node. It needs no privilege: one directory refuses builds and database pages.
SITE_CUSTOMIZATION = """
import errno, os, sqlite3

directory, fsync, connect = os.environ["FULL_DIRECTORY"], os.fsync, sqlite3.connect


def fsync_unless_full(descriptor):
    path = os.readlink(f"/proc/self/fd/{descriptor}")
    if path.startswith(directory) and path.endswith(".tmp"):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    fsync(descriptor)


def connect_with_page_limit(path):
    connection = connect(path)
    if str(path).startswith(directory):
        connection.execute("PRAGMA max_page_count = 4")
    return connection


os.fsync, sqlite3.connect = fsync_unless_full, connect_with_page_limit
"""
FULL_CACHE_ENGINE = """
from pathlib import Path

from forkhunt.files.atomic_file import create_temporary_file
from forkhunt.files.cache import get_cache_directory


def create_engine(protocol, builds):
    with create_temporary_file(get_cache_directory("wasm")):
        Path("/dev/full").write_bytes(b"code")
"""
SCENARIO_COUNT = 400


def create_command(tmp_path, directory, scenario_seconds=0.0):
    campaign = write_campaign(
        tmp_path / "input", Behavior(bugs={"bug": 2}, scenario_seconds=scenario_seconds)
    )
    options = ["--data-dir", directory, *ENGINE_OPTIONS, "--scenarios", str(SCENARIO_COUNT), "--json"]
    return [sys.executable, "-m", "forkhunt", "run", campaign, *options]


def run_command(command, **variables):
    environment = os.environ | variables
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, env=environment)


def assert_full_disk(result, directory):
    assert result.returncode == 2, result.stderr
    assert f"the disk that holds {directory}" in result.stderr
    assert "is full" in result.stderr


def assert_finished(result):
    assert result.returncode == 1, result.stderr
    report = json.loads(result.stdout)
    assert (report["scenario_count"], len(report["findings"])) == (SCENARIO_COUNT, 1)


@pytest.mark.parametrize("name", ["tls", "storage-1", "coordinator-", "worker-", "bundles"])
def test_run_reports_the_directory_whose_writes_fail(tmp_path, name):
    directory = tmp_path / "data"
    command = create_command(tmp_path, directory)
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    search_path = f"{tmp_path}:{os.environ['PYTHONPATH']}"
    result = run_command(command, PYTHONPATH=search_path, FULL_DIRECTORY=str(directory / name))
    assert_full_disk(result, directory / name)
    assert_finished(run_command(command))


def test_run_reports_the_full_cache_of_an_executor(tmp_path):
    command = create_command(tmp_path, tmp_path / "data")
    (tmp_path / "full_engine.py").write_text(FULL_CACHE_ENGINE)
    search_path = f"{tmp_path}:{os.environ['PYTHONPATH']}"
    options = ["--engine", "full_engine:create_engine"]
    result = run_command(
        [*command, *options], PYTHONPATH=search_path, FORKHUNT_CACHE_DIR=str(tmp_path / "cache")
    )
    assert_full_disk(result, tmp_path / "cache")
    assert_finished(run_command(command))


@pytest.fixture
def small_disk(tmp_path):
    """Mount a tmpfs in a private namespace. Yield the prefix of a command in it, and its path from here."""
    directory = tmp_path / "disk"
    directory.mkdir()
    script = 'mount -t tmpfs -o size=32m tmpfs "$0" && echo mounted && cat'
    command = ["sh", "-c", 'exec unshare --user --map-root-user --mount sh -c "$0" "$1"', script, directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            pytest.skip("this machine allows no mount namespace")
        prefix = ["nsenter", f"--target={process.pid}", "--user", "--mount", "--preserve-credentials"]
        yield prefix, Path(f"/proc/{process.pid}/root{directory}")


def fill_disk(path):
    with path.open("ab", buffering=0) as file, pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        while True:
            file.write(bytes(1 << 16))


def test_run_on_a_file_system_that_fills(tmp_path, small_disk):
    prefix, root = small_disk
    directory = tmp_path / "disk/data"
    # Slow scenarios keep the campaign running while the disk fills.
    command = [*prefix, *create_command(tmp_path, directory, 0.04)]
    fill_disk(root / "filler")
    assert_full_disk(run_command(command), directory)
    (root / "filler").unlink()

    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: list(root.glob("data/worker-?/builds/[0-9a-f]*")))
            fill_disk(root / "filler")
            _, errors = process.communicate(timeout=TIMEOUT_S)
        finally:
            process.terminate()
    assert_full_disk(subprocess.CompletedProcess(command, process.returncode, "", errors), directory)
    # The nodes that stopped have deleted their write-ahead logs.
    fill_disk(root / "filler")
    assert_full_disk(run_command(command), directory)

    (root / "filler").unlink()
    assert_finished(run_command(command))
