"""The echo daemon, for the tests of described daemons."""

from pathlib import Path

import pytest
from described_cluster import DescribedCluster

from forkhunt.builder.toolchains import run_with_toolchain


@pytest.fixture(scope="session")
def echo_daemon(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("echo") / "echo"
    script = 'go build -trimpath -buildvcs=false -ldflags=-w -o "$OUTPUT" .'
    result = run_with_toolchain("go", script, Path(__file__).with_name("echo"), {"OUTPUT": str(path)}, print)
    assert result.returncode == 0, result.stdout
    return path


@pytest.fixture
def cluster(echo_daemon: Path, tmp_path: Path) -> DescribedCluster:
    return DescribedCluster(echo_daemon, tmp_path)
