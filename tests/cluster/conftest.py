from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster


@pytest.fixture(autouse=True)
def export_fake_engine(monkeypatch: pytest.MonkeyPatch) -> None:
    """Let executor processes import `fake_engine`."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")


@pytest.fixture
def stopped_cluster(tmp_path: Path) -> Iterator[ThreadCluster]:
    cluster = ThreadCluster(tmp_path / "cluster")
    yield cluster
    cluster.close()


@pytest.fixture
def cluster(stopped_cluster: ThreadCluster) -> ThreadCluster:
    stopped_cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    stopped_cluster.wait_until_ready()
    return stopped_cluster


@pytest.fixture
def worker(cluster: ThreadCluster) -> ScriptedWorker:
    return ScriptedWorker(cluster)
