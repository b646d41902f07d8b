"""The echo and store daemons, for the tests of described daemons."""

from pathlib import Path

import pytest
from described_cluster import DescribedCluster
from store_cluster import StoreCluster

from forkhunt.builder.toolchains import run_with_toolchain


def build_daemon(name: str, directory: Path) -> Path:
    path = directory / name
    script = 'go build -trimpath -buildvcs=false -ldflags=-w -o "$OUTPUT" .'
    result = run_with_toolchain("go", script, Path(__file__).with_name(name), {"OUTPUT": str(path)}, print)
    assert result.returncode == 0, result.stdout
    return path


@pytest.fixture(scope="session")
def echo_daemon(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build_daemon("echo", tmp_path_factory.mktemp("echo"))


@pytest.fixture(scope="session")
def store_daemon(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build_daemon("store", tmp_path_factory.mktemp("store"))


@pytest.fixture(scope="session")
def stopping_daemon(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build_daemon("stopping", tmp_path_factory.mktemp("stopping"))


@pytest.fixture
def store(store_daemon: Path, tmp_path: Path) -> StoreCluster:
    return StoreCluster(store_daemon, tmp_path)


@pytest.fixture
def cluster(echo_daemon: Path, tmp_path: Path) -> DescribedCluster:
    return DescribedCluster(echo_daemon, tmp_path)
