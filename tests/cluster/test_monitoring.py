"""Metrics, logs and the grouped findings."""

import json
import logging
import socket

import fake_engine
import msgspec
import pytest
from cluster_harness import TIMEOUT_S, NodeThread, ScriptedWorker, wait_until
from prometheus_client.parser import text_string_to_metric_families

from forkhunt.cluster import api
from forkhunt.cluster.api import NodeStatus
from forkhunt.cluster.config import Endpoint
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.host.logs import LineFormatter
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.cluster.worker.agent import serve_worker
from forkhunt.cluster.worker.pool import ExecutorPool

pytestmark = pytest.mark.slow


def parse_samples(content: bytes) -> dict[tuple[str, ...], float]:
    """Return the values by metric name, without its prefix, and label values."""
    return {
        (sample.name.removeprefix("forkhunt_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(content.decode())
        for sample in family.samples
    }


def test_servers_export_no_verdict_without_a_majority(cluster, worker):
    def scrape_node(name):
        return parse_samples(cluster.send_request(name, "reader", "GET", "/metrics"))

    campaign = worker.run_clean_campaign()
    samples = scrape_node("coordinator-1")
    assert samples["campaign_verdict", campaign, "clean"] == samples[("majority",)] == 1
    assert samples["campaign_scenarios_total", campaign] == 4
    assert scrape_node("storage-2")[("storage_ready",)] == 1

    cluster.stop_nodes("storage-0", "storage-1")
    samples = scrape_node("coordinator-1")
    assert samples[("majority",)] == 0
    assert not any(name.startswith("campaign") for name, *_ in samples)


def test_worker_counts_only_on_the_coordinator_that_it_polled_last(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MISSED_POLL_LIMIT", 10_000)
    ScriptedWorker(cluster, "other/1").poll_tasks(0)
    worker.poll_tasks(4)
    worker.coordinator = "coordinator-1"
    worker.poll_tasks(4)

    content = cluster.send_request("coordinator-2", "reader", "GET", "/v1/nodes")
    dashboard_statuses = msgspec.json.decode(content, type=dict[str, list[NodeStatus]])["nodes"]
    for statuses in dashboard_statuses, get_node_statuses(cluster.config, "admin"):
        assert [(item.worker_count, item.executor_count) for item in statuses[3:]] == [(1, 1), (1, 4), (0, 0)]
    assert cluster.connect_client("coordinator-0", "worker").get_health().workers == {}


def test_worker_exports_its_tasks(cluster):
    listener = socket.create_server(("127.0.0.1", 0))
    address, tls = Endpoint(*listener.getsockname()), cluster.config.create_tls_context("reader")
    pool = ExecutorPool(1, fake_engine.FACTORY)
    cluster.nodes["worker"] = NodeThread(
        serve_worker(cluster.config, cluster.directory / "worker", pool, "host", None, listener)
    )
    cluster.start_campaign(scenario_limit=4)

    def count_units(result="completed"):
        content = ConnectionPool(tls, address, "worker").send_request("GET", "/metrics", None, TIMEOUT_S)
        return parse_samples(content).get(("worker_tasks_total", "explore", result))

    wait_until(count_units)
    # ForkhuntTasksFail sees a first burst of failures only if the series exists before it.
    assert count_units("failed") == 0


@pytest.mark.parametrize("log_format", ["json", "text"])
def test_log_message_is_one_printable_line(log_format):
    text = "first\nsecond\x1b[2J\u202e"
    record = logging.makeLogRecord({"levelname": "ERROR", "msg": "%s", "args": (text,), "task": text})
    line = LineFormatter(log_format, "worker-a").format(record)
    assert line.isprintable()
    if log_format == "json":
        expected = {"level": "error", "node": "worker-a", "message": text, "task": text}
        assert expected.items() <= json.loads(line).items()


def test_grouped_findings_hide_other_clients_and_include_every_saved_finding(cluster, worker):
    def query_findings(identity, query=""):
        content = cluster.send_request("coordinator-1", identity, "GET", f"{path}?{query}")
        return msgspec.json.decode(content, type=api.FindingGroups)

    path = f"/v1/campaigns/{worker.save_finding('first')}/findings"
    assert query_findings("reader").counts == {"alpha": {"reproduces": 1}}
    worker.save_finding("second")
    assert [finding.signature for finding in query_findings("reader").findings] == ["first", "second"]

    for client in ("alpha", "beta"):
        issue_certificate(cluster.directory / "tls", client, "reader", client)
    assert query_findings("alpha").match_count == 2
    for query in ("", "client=alpha", "status=reproduces"):
        assert query_findings("beta", query) == api.FindingGroups("beta", {"beta": {}}, 0, [])
    with pytest.raises(RequestError, match="invalid query"):
        query_findings("reader", "offset=-1")
