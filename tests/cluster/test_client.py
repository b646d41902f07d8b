import socket

import pytest
from cluster_harness import ThreadCluster


def test_client_reuses_its_connection_until_the_coordinator_restarts(
    cluster: ThreadCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    addresses = []
    create_connection = socket.create_connection

    def record_connection(address: tuple[str, int], timeout_s: float) -> socket.socket:
        addresses.append(address)
        return create_connection(address, timeout_s)

    monkeypatch.setattr(socket, "create_connection", record_connection)
    client = cluster.connect_client("coordinator-1")
    for _ in range(5):
        client.get_health()
    assert len(addresses) == 1

    cluster.stop_nodes("coordinator-1")
    cluster.start_nodes("coordinator-1")
    client.get_health()
    assert len(addresses) == 2
