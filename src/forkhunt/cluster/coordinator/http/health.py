"""Asks each node of a cluster for its state."""

from concurrent.futures import ThreadPoolExecutor
from typing import Final

import msgspec

from forkhunt.cluster.api import Health, NodeStatus, WorkerStatus
from forkhunt.cluster.config import Cluster, Endpoint
from forkhunt.cluster.storage.messages import PullReply, PullRequest
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.model.errors import UnavailableError

TIMEOUT_S: Final = 3.0


def get_node_statuses(cluster: Cluster, identity: str) -> list[NodeStatus]:
    """Return the storage nodes' states, then the coordinators'. `identity` is an admin or coordinator."""
    tls = cluster.create_tls_context(identity)
    registrations: list[tuple[str, WorkerStatus, NodeStatus]] = []
    # By storage node: the coordinators that do not reach it.
    broken_links: dict[int, list[str]] = {}

    def get_status(name: str, address: Endpoint) -> NodeStatus:
        status = NodeStatus(name, str(address))
        try:
            if name.startswith("storage"):
                body = msgspec.msgpack.encode(PullRequest(build_hashes=[]))
                content = ConnectionPool(tls, address, name).send_request("POST", "/v1/pull", body, TIMEOUT_S)
                reply = msgspec.msgpack.decode(content, type=PullReply)
                status.state = (
                    ("degraded" if reply.problems else "ready") if reply.is_ready else "catching_up"
                )
                status.error = "; ".join(reply.problems) or None
                status.record_count, status.is_verifying = sum(reply.lengths.values()), reply.is_verifying
                status.is_pruning = reply.is_pruning
                status.build_count = reply.build_count or len(reply.builds)
            else:
                content = ConnectionPool(tls, address, "coordinator").send_request(
                    "GET", "/v1/health?probes_storage=true", None, TIMEOUT_S
                )
                health = msgspec.json.decode(content, type=Health)
                status.state, status.record_count = "ready", sum(health.lengths.values())
                status.worker_count, status.executor_count = health.worker_count, health.executor_count
                registrations.extend([(*item, status) for item in health.workers.items()])
                for index in health.unreachable_storage:
                    broken_links.setdefault(index, []).append(name)
        except (UnavailableError, msgspec.DecodeError) as error:
            status.error = str(error)
        return status

    nodes = {f"storage-{index}": address for index, address in enumerate(cluster.storage)}
    nodes |= {f"coordinator-{index}": address for index, address in enumerate(cluster.coordinators)}
    with ThreadPoolExecutor(len(nodes)) as pool:
        statuses = list(pool.map(get_status, nodes, nodes.values()))
    for index, names in broken_links.items():
        if (status := statuses[index]).state in ("ready", "degraded"):
            problem = f"it does not answer {', '.join(sorted(names))}"
            status.state, status.error = "degraded", "; ".join(filter(None, [status.error, problem]))
    _subtract_moved_workers(registrations)
    return statuses


def _subtract_moved_workers(registrations: list[tuple[str, WorkerStatus, NodeStatus]]) -> None:
    """Count a worker only where it polled last. Its previous coordinator lists it until its lease expires."""
    counted_names = set()
    for name, worker, node in sorted(registrations, key=lambda item: item[1].poll_age_s):
        if name in counted_names and node.worker_count and node.executor_count:
            node.worker_count -= 1
            node.executor_count -= worker.executor_count
        counted_names.add(name)
