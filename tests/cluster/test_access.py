"""Certificates, roles and request limits."""

import hashlib
import ssl

import fake_engine
import msgspec
import pytest
import urllib3
from cluster_harness import TIMEOUT_S
from fake_engine import Behavior

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.launcher import initialize_cluster
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.http.work import WorkServer
from forkhunt.cluster.transport import serving
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.pool import ConnectionPool
from forkhunt.cluster.worker.link import CoordinatorLink, ObsoleteTaskError
from forkhunt.model.errors import UnavailableError
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult, SearchOptions, Statistics

pytestmark = pytest.mark.slow


BUILD_PATH = f"/v1/builds/{'0' * 64}"
ADMIN_REQUESTS = [
    ("POST", "/v1/campaigns"),
    ("POST", "/v1/campaigns/x/stop"),
    ("POST", "/v1/campaigns/x/scenarios"),
    ("POST", "/v1/decisions"),
    ("PUT", BUILD_PATH),
]
STORAGE_WRITES = [("POST", "/v1/exchange"), ("PUT", BUILD_PATH), ("PUT", "/v1/checkpoint")]


def get_error_status(cluster, node, identity, method, path, body=b"") -> int:
    with pytest.raises(RequestError) as error:
        cluster.send_request(node, identity, method, path, body)
    return error.value.status


def test_roles(cluster):
    forbidden = {
        ("coordinator-0", "reader"): [
            *ADMIN_REQUESTS,
            ("POST", "/v1/work/poll"),
            ("POST", "/v1/work/results"),
        ],
        ("coordinator-0", "worker"): [*ADMIN_REQUESTS, ("GET", "/v1/findings")],
        ("storage-0", "reader"): [*STORAGE_WRITES, ("POST", "/v1/pull"), ("POST", "/v1/entries")],
        ("storage-0", "worker"): [*STORAGE_WRITES, ("POST", "/v1/pull")],
        ("storage-0", "admin"): STORAGE_WRITES,
    }
    for (node, identity), requests in forbidden.items():
        for method, path in requests:
            assert get_error_status(cluster, node, identity, method, path) == 403, (node, identity, path)


def test_peer_without_a_certificate_of_this_cluster_gets_nothing(cluster, tmp_path):
    authority = cluster.config.get_identity_path("ca")
    foreign = initialize_cluster(tmp_path / "other").create_tls_context("admin")
    foreign.load_verify_locations(authority)
    for tls in (ssl.create_default_context(cafile=authority), foreign):
        for node, name in (("coordinator-0", "coordinator"), ("storage-0", "storage-0")):
            with pytest.raises(UnavailableError):
                ConnectionPool(tls, cluster.addresses[node], name).send_request(
                    "GET", "/unknown", None, TIMEOUT_S
                )


def test_one_storage_node_cannot_pass_for_another(cluster):
    tls = cluster.config.create_tls_context("admin")
    with pytest.raises(UnavailableError, match="mismatch"):
        ConnectionPool(tls, cluster.addresses["storage-0"], "storage-1").send_request(
            "POST", "/v1/pull", b"", TIMEOUT_S
        )


def test_limited_reader_sees_only_its_client(cluster, worker):
    campaign = worker.save_finding("bug")
    [finding] = cluster.list_finding_ids()
    for client in ("alpha", "beta"):
        issue_certificate(cluster.directory / "tls", f"{client}-team", "reader", client)
    suspected, other = ClusterClient(cluster.config, "alpha-team"), ClusterClient(cluster.config, "beta-team")

    assert [item.id for item in suspected.list_findings()] == [finding]
    assert list(other.list_findings()) == []
    with pytest.raises(RequestError, match="does not exist"):
        other.get_finding(finding)
    for verdict in (other.get_verdict(campaign), other.get_campaign(campaign).verdict):
        assert (verdict.verdict, verdict.findings) == ("blocked", [])


def test_limited_reader_gets_only_its_build_and_those_of_its_bundles(cluster, worker):
    builds = cluster.admin.get_campaign(worker.save_finding("bug")).spec.build_set.builds
    for client in ("alpha", "beta"):
        issue_certificate(cluster.directory / "tls", f"{client}-team", "reader", client)
    paths = {name: f"/v1/builds/{build.digest}" for name, build in builds.items()}

    for identity, name in [("alpha-team", "alpha"), ("alpha-team", "beta"), ("beta-team", "beta")]:
        content = cluster.send_request("coordinator-0", identity, "GET", paths[name])
        assert hashlib.sha256(content).hexdigest() == builds[name].digest
    assert get_error_status(cluster, "coordinator-0", "beta-team", "GET", paths["alpha"]) == 404


@pytest.mark.parametrize(
    ("report", "is_listed", "has_access"),
    [
        (Report("stall", "key", None, "alpha and beta stall", b"1"), True, False),
        (Report("deviation", "key", None, "unlike beta", b"1", suspects=("alpha", "gamma")), False, False),
        (Report("client_failure", "key", "beta", "beta traps", b"1"), True, True),
    ],
)
def test_only_its_blocking_report_gives_a_limited_reader_other_builds(
    cluster, worker, report, is_listed, has_access
):
    campaign = cluster.start_campaign(scenario_limit=4)
    result = ExploreResult(Statistics(), reports=(report,))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    assert len(ClusterClient(cluster.config, "beta-team").list_reports(campaign)) == is_listed
    path = f"/v1/builds/{cluster.admin.get_verdict(campaign).builds['alpha']}"
    if has_access:
        assert cluster.send_request("coordinator-0", "beta-team", "GET", path)
    else:
        assert get_error_status(cluster, "coordinator-0", "beta-team", "GET", path) == 404


def test_worker_reads_only_the_inputs_of_an_unfinished_task(cluster, worker):
    campaign = worker.save_finding("bug")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    task = worker.take_task(tasks.ScenarioTask)
    stream, end = task.scenarios
    body = msgspec.json.encode([task.scenarios])
    assert get_error_status(cluster, "coordinator-0", "worker", "POST", "/v1/work/payloads", body) == 400
    assert b"scenario" in cluster.read_payload(task, task.scenarios)
    for index in range(end + 1):
        if index == end:
            worker.complete_unit(task)
        with pytest.raises(RequestError, match="no unfinished task"):
            cluster.read_payload(task, (stream, index))


def test_worker_reads_only_the_feeds_of_an_unfinished_task(cluster, worker):
    cluster.start_campaign(Behavior(salt=1), scenario_limit=4, search=SearchOptions(strategy="random"))
    cluster.start_campaign(scenario_limit=4)
    unit, other = worker.poll_tasks(2)

    def read_feed(snapshot):
        body = msgspec.json.encode(tasks.FeedRequest(snapshot, {}, unit.build_set, unit.id))
        return cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/feeds", body)

    assert [read_feed(unit.corpus), read_feed(unit.known)] == [b"{}", b"{}"]
    for index, snapshot in enumerate([other.corpus, other.known, unit.corpus, unit.known]):
        if index == 2:
            worker.complete_unit(unit)
        with pytest.raises(RequestError, match="no unfinished task"):
            read_feed(snapshot)


def test_worker_drops_a_unit_whose_parts_cannot_all_start_without_a_failure(cluster, monkeypatch, caplog):
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", 1)
    answers, fetch_feed = iter([False, True] * 4), CoordinatorLink.fetch_feed

    async def fetch_unless_obsolete(link, *arguments):
        if not next(answers, True):
            raise ObsoleteTaskError
        return await fetch_feed(link, *arguments)

    monkeypatch.setattr(CoordinatorLink, "fetch_feed", fetch_unless_obsolete)
    cluster.start_worker("worker-0", 2)
    assert cluster.wait_until_settled(cluster.start_campaign(scenario_limit=8)).verdict.verdict == "clean"
    assert list(answers) == []
    assert "task failed" not in caplog.text


def test_worker_drops_an_obsolete_assignment_without_a_failure(cluster, worker, monkeypatch):
    campaign = worker.run_clean_campaign()
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    # Three failures would quarantine the task.
    answers = iter([False] * 4)
    monkeypatch.setattr(WorkServer, "_is_task_input", lambda *_: next(answers, True))
    cluster.start_worker("worker-0")
    assert cluster.wait_until_settled(campaign).verdict.verdict == "clean"
    assert list(answers) == []


def test_identity_ignores_case(cluster):
    assert ClusterClient(cluster.config, "Reader").list_campaigns() == []


def test_reason_that_is_not_utf8_is_an_input_error(cluster, capsys):
    arguments = ["findings", "split", "merge-1", "--reason", "caf\udce9", "--cluster", str(cluster.directory)]
    assert run_command(arguments) == 2
    assert "is not valid UTF-8" in capsys.readouterr().err


@pytest.mark.parametrize(
    "command",
    [
        "findings merge \udcff finding-1 --reason r",
        "findings split \udcff --reason r",
        "findings waive \udcff --campaign campaign-1 --reason r",
        "findings waive report-1 --campaign \udcff --reason r",
        "gate campaign-1 --coordinator \udcff:1",
    ],
)
def test_argument_that_is_not_utf8_is_an_input_error(cluster, capsys, command):
    assert run_command([*command.split(), "--cluster", str(cluster.directory)]) == 2
    assert "is not valid UTF-8" in capsys.readouterr().err


def test_address_that_is_not_utf8_leaves_init_repeatable(tmp_path):
    arguments = ["cluster", "init", "--cluster", str(tmp_path / "cluster"), "--coordinator=a:4"]
    arguments += ["--storage=a:2", "--storage=a:3"]
    assert [run_command([*arguments, f"--storage={host}:1"]) for host in ("\udcff", "a")] == [2, 0]


@pytest.mark.parametrize(
    ("method", "path", "headers", "expected_status"),
    [
        ("POST", "/v1/decisions", {"Content-Encoding": "gzip"}, 400),
        ("POST", "/v1/decisions", {"Content-Length": "9" * 30}, 400),
        ("PUT", BUILD_PATH, {"Content-Length": str(1 << 40)}, 413),
    ],
)
def test_invalid_header_gets_an_error_object(cluster, method, path, headers, expected_status):
    tls = cluster.config.create_tls_context("admin")
    address = cluster.addresses["coordinator-0"]
    with urllib3.HTTPSConnectionPool(*address, ssl_context=tls, server_hostname="coordinator") as pool:
        response = pool.urlopen(method, path, b"{}" * 20, headers, retries=False, timeout=TIMEOUT_S)
    assert response.status == expected_status
    assert list(response.json()) == ["error"]


def test_invalid_requests_change_nothing(cluster):
    reference = {"digest": "0" * 64, "runtime": "wasm"}
    builds = {"a": reference, "b": {**reference, "digest": "1" * 64}}
    build_set = {"protocol": "fake", "protocol_version": 1, "builds": builds}
    for expected_status, method, path, body in [
        (400, "POST", "/v1/campaigns", b"[" * 100_000),
        (400, "POST", "/v1/campaigns", msgspec.json.encode({"build_set": build_set, "sed": 1})),
        (400, "POST", "/v1/campaigns", msgspec.json.encode({"build_set": {**build_set, "builds": {}}})),
        (404, "POST", "/v1/campaigns", msgspec.json.encode({"build_set": build_set})),
        (413, "POST", "/v1/campaigns", bytes(api.MAX_BODY_SIZE + 1)),
        (400, "PUT", BUILD_PATH, b"another digest"),
        (400, "GET", "/v1/findings?limit=0", None),
        (404, "GET", "/v1/gate/campaign-0", None),
    ]:
        assert get_error_status(cluster, "coordinator-0", "admin", method, path, body) == expected_status, (
            path
        )
    assert cluster.admin.list_campaigns() == []


def test_rate_limit_applies_to_each_identity(cluster, monkeypatch):
    monkeypatch.setattr(serving, "REQUESTS_PER_SECOND", 0)
    monkeypatch.setattr(serving, "REQUEST_BURST", 2)
    reader = cluster.connect_client("coordinator-0", "reader")
    for _ in range(2):
        reader.get_health()
    with pytest.raises(UnavailableError, match="requests a second"):
        reader.get_health()
    cluster.connect_client("coordinator-0", "worker").get_health()


def test_limited_reader_gets_no_link_to_a_hidden_finding(cluster, worker, monkeypatch):
    worker.save_finding("own")
    [own] = cluster.list_finding_ids()
    hidden_cause = msgspec.structs.replace(fake_engine.create_cause("hidden"), clients=("beta",))
    monkeypatch.setattr(fake_engine, "create_cause", lambda _: hidden_cause)
    worker.save_finding("hidden")
    [hidden] = set(cluster.list_finding_ids()) - {own}
    cluster.admin.make_decision(api.DecisionRequest("1", "merge", own, "one cause", hidden))
    issue_certificate(cluster.directory / "tls", "alpha-team", "reader", "alpha")
    reader = ClusterClient(cluster.config, "alpha-team")

    assert cluster.admin.get_finding(own).finding.merged_into == hidden
    assert reader.get_finding(own).finding.merged_into is None
    assert [item.merged_into for item in reader.list_findings()] == [None]
