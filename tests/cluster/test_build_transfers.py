"""Workers read builds through a coordinator's cache, a few at a time."""

import hashlib
import socket
from contextlib import ExitStack

import pytest
from cluster_harness import STORAGE_NODES, ThreadCluster, wait_until

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.transport.errors import RequestError

pytestmark = pytest.mark.slow


# More than the sockets' buffers hold, so that a transfer blocks when its worker does not read.
CONTENT = bytes(32 << 20)
PATH = f"/v1/builds/{hashlib.sha256(CONTENT).hexdigest()}"


def test_cached_build_needs_no_storage_node_and_an_error_frees_its_slot(cluster: ThreadCluster) -> None:
    for _ in range(tuning.MAX_WORKER_TRANSFERS + 1):
        with pytest.raises(RequestError, match="not stored"):
            cluster.send_request("coordinator-1", "worker", "GET", PATH)
    cluster.send_request("coordinator-0", "admin", "PUT", PATH, CONTENT)
    assert cluster.send_request("coordinator-1", "worker", "GET", PATH) == CONTENT
    cluster.stop_nodes(*STORAGE_NODES)
    assert cluster.send_request("coordinator-1", "worker", "GET", PATH) == CONTENT


def test_paused_workers_do_not_keep_their_slots(
    cluster: ThreadCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(tuning, "TRANSFER_SLOT_TIMEOUT_S", 0.5)
    cluster.send_request("coordinator-0", "admin", "PUT", PATH, CONTENT)
    tls = cluster.config.create_tls_context("worker")
    with ExitStack() as stack:
        for _ in range(tuning.MAX_WORKER_TRANSFERS):
            plain_socket = socket.create_connection(cluster.addresses["coordinator-0"])
            connection = stack.enter_context(tls.wrap_socket(plain_socket, server_hostname="coordinator"))
            connection.sendall(f"GET {PATH} HTTP/1.1\r\nHost: coordinator\r\n\r\n".encode())
            assert connection.recv(12) == b"HTTP/1.1 200"
        assert wait_until(lambda: cluster.send_request("coordinator-0", "worker", "GET", PATH)) == CONTENT
