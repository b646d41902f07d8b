import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_harness import TIMEOUT_S, ThreadCluster
from urllib3.util import connection

from forkhunt.cluster.transport.pool import MAX_IDLE_CONNECTIONS
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


def test_client_reuses_its_connection_until_the_coordinator_restarts(
    cluster: ThreadCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    addresses = []
    create_connection = connection.create_connection

    def record_connection(address: tuple[str, int], timeout_s: float, **options) -> socket.socket:
        addresses.append(address)
        return create_connection(address, timeout_s, **options)

    monkeypatch.setattr(connection, "create_connection", record_connection)
    client = cluster.connect_client("coordinator-1")
    for _ in range(5):
        client.get_health()
    assert len(addresses) == 1

    cluster.stop_nodes("coordinator-1")
    cluster.start_nodes("coordinator-1")
    client.get_health()
    assert len(addresses) == 2


def test_request_does_not_wait_for_the_connection_of_another(cluster, monkeypatch):
    request_count = MAX_IDLE_CONNECTIONS + 8
    barrier = threading.Barrier(request_count)
    create_connection = connection.create_connection

    def delay_connection(address, timeout_s, **options):
        barrier.wait(TIMEOUT_S)
        return create_connection(address, timeout_s, **options)

    monkeypatch.setattr(connection, "create_connection", delay_connection)
    client = cluster.connect_client("coordinator-1")
    with ThreadPoolExecutor(request_count) as pool:
        replies = [pool.submit(client.get_health) for _ in range(request_count)]
    assert [reply.result().worker_count for reply in replies] == [0] * request_count


def test_request_on_a_connection_that_died_unnoticed_is_repeated(cluster, monkeypatch):
    client = cluster.connect_client("coordinator-1")
    client.get_health()
    cluster.stop_nodes("coordinator-1")
    cluster.start_nodes("coordinator-1")
    # After a power loss, no FIN tells the client that its idle connection is closed.
    monkeypatch.setattr("urllib3.connectionpool.is_connection_dropped", lambda _: False)
    assert client.get_health().worker_count == 0


def test_reply_of_a_later_release_asks_for_an_upgrade(stopped_cluster, monkeypatch):
    reply = b'{"reports": [{"id": "1", "kind": "a later kind", "key": "", "client": null, "message": ""}]}'
    monkeypatch.setattr(stopped_cluster.admin, "_send_hedged", lambda *_: reply)
    with pytest.raises(InputError, match="another release of forkhunt"):
        stopped_cluster.admin.list_reports("campaign")
