from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, TIMEOUT_S, ScriptedWorker, ThreadCluster

from forkhunt.cluster.coordinator.http.notifications import delivery, notifier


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
def enable_events(stopped_cluster: ThreadCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    stopped_cluster.has_events = True
    monkeypatch.setattr(notifier, "PASS_INTERVAL_S", 0.05)
    monkeypatch.setattr(notifier, "MAX_ANNOUNCEMENT_DELAY_S", 0.0)
    monkeypatch.setattr(notifier, "PROBE_TIMEOUT_S", TIMEOUT_S)
    for name in ("IDLE_INTERVAL_S", "FIRST_RETRY_DELAY_S", "MAX_RETRY_DELAY_S"):
        monkeypatch.setattr(delivery, name, 0.05)


@pytest.fixture
def worker(cluster: ThreadCluster) -> ScriptedWorker:
    return ScriptedWorker(cluster)
