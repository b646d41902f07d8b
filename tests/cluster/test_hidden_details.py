"""Neither a CI log nor another client's team learns where a bug is, or how to trigger it."""

import json
import sys

import fake_engine
import msgspec
import pytest
from cluster_harness import ScriptedWorker
from msgspec import structs
from test_commands import write_campaign

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.bundle import read_bundle
from forkhunt.model.evidence import CauseLocation, Evidence, Intervention
from forkhunt.model.finding import Report
from forkhunt.model.work import Analysis, ExploreResult

pytestmark = pytest.mark.slow


SECRET = "secret_function"
LOCATIONS = (
    CauseLocation("alpha", SECRET, "secret.c", 196, "high"),
    CauseLocation("beta", "own_function", "own.c", 7, "low"),
)
CAUSE = structs.replace(
    fake_engine.create_cause("bug"),
    summary=f"alpha and beta: fork ({SECRET})",
    clients=("alpha", "beta"),
    locations=LOCATIONS,
    evidence=Evidence("builds", "alpha", "consensus", (Intervention("alpha", (424242,), 0),)),
)


def save_items(cluster, worker: ScriptedWorker, report: Report, *, has_finding: bool) -> str:
    campaign = cluster.start_campaign(scenario_limit=4)
    hit = fake_engine.create_reproduction(b"scenario", "bug")
    result = ExploreResult(
        fake_engine.create_statistics(4), candidates=(hit,) * has_finding, reports=(report,)
    )
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    if has_finding:
        worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(Analysis(CAUSE, hit)))
        for _ in range(2):
            worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    minimized = structs.replace(report, cause=CAUSE, minimized_scenario=b"small")
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))
    return campaign


@pytest.mark.parametrize("has_finding", [False, True])
def test_logged_output_has_ids_and_owners_and_details_only_on_request(
    cluster, worker, tmp_path, capsys, monkeypatch, has_finding
):
    failure = Report("client_failure", f"alpha: {SECRET}", "alpha", f"trap in {SECRET}", b"scenario")
    campaign = save_items(cluster, worker, failure, has_finding=has_finding)
    [report] = cluster.admin.list_reports(campaign)
    cluster.admin.submit_scenarios(campaign, [b"fails"])
    for _ in range(3):
        worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Failed(f"panic in {SECRET}"))
    paths = tmp_path / "gate.md", tmp_path / "gate.xml"
    files = ["--markdown", str(paths[0]), "--junit", str(paths[1])]

    def get_output(*arguments):
        run_command([*arguments, "--cluster", str(cluster.directory)])
        return "".join(capsys.readouterr())

    text = get_output("gate", campaign, *files)
    assert all(f"divergence in alpha and beta [{item}]" in text for item in cluster.list_finding_ids())
    assert (f"same cause: {report.id}" if has_finding else f"client_failure in alpha [{report.id}]") in text
    assert json.loads(get_output("gate", campaign, "--json"))["owners"][report.id] == ["alpha"]
    assert all(report.id in path.read_text() and SECRET not in path.read_text() for path in paths)
    for command in (["gate", campaign], ["campaign", "status", campaign], ["campaign", "list"]):
        assert SECRET not in get_output(*command) + get_output(*command, "--json")

    assert SECRET in get_output("gate", campaign, *files, "--details")
    assert all(SECRET in path.read_text() for path in paths)
    monkeypatch.setattr(sys.stdout, "isatty", lambda: True)
    assert SECRET in get_output("gate", campaign, *files)
    assert not any(SECRET in path.read_text() for path in paths)


def test_logged_tie_names_each_suspect(cluster, worker, capsys):
    tie = Report("deviation", "key", None, SECRET, b"scenario", suspects=("alpha", "beta"))
    run_command(
        ["gate", save_items(cluster, worker, tie, has_finding=False), "--cluster", str(cluster.directory)]
    )
    assert "deviation in alpha or beta [report-" in capsys.readouterr().out


def test_reason_of_a_waiver_is_hidden_outside_a_terminal(cluster, worker, capsys):
    campaign = save_items(
        cluster, worker, Report("client_failure", "key", "alpha", "", b""), has_finding=False
    )
    [report] = cluster.admin.list_reports(campaign)
    cluster.admin.make_decision(api.DecisionRequest("waiver", "waive", report.id, f"see {SECRET}", campaign))
    run_command(["gate", campaign, "--cluster", str(cluster.directory)])
    assert f"waived by admin: {report.id}: hidden without --details" in capsys.readouterr().out


def test_run_describes_its_findings_outside_a_terminal_only_on_request(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr("signal.signal", lambda *_: None)
    path = write_campaign(tmp_path, fake_engine.Behavior(bugs={SECRET: 1}))
    arguments = ["run", path, "--data-dir", tmp_path / "data", "--scenarios", 4, "--jobs", 1]
    for options in ([], ["--details"]):
        assert run_command([*map(str, arguments), "--engine", fake_engine.FACTORY, *options]) == 1
        stdout, stderr = capsys.readouterr()
        assert "clients alpha" in stdout and "saved finding-" in stderr
        assert [SECRET in stdout, SECRET in stderr] == [bool(options)] * 2


def test_limited_reader_gets_no_location_in_another_build_on_any_route(cluster, worker, tmp_path):
    tie = Report("deviation", "key", None, "the votes differ", b"scenario", suspects=("alpha", "beta"))
    campaign = save_items(cluster, worker, tie, has_finding=True)
    [finding], [report] = cluster.list_finding_ids(), cluster.admin.list_reports(campaign)
    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    for path in (
        "findings",
        f"findings?campaign={campaign}",
        f"findings/{finding}",
        f"campaigns/{campaign}/findings",
        f"campaigns/{campaign}/findings?fold=true",
        f"campaigns/{campaign}/reports",
        f"reports/{report.id}",
    ):
        full, limited = (
            cluster.send_request("coordinator-0", name, "GET", f"/v1/{path}")
            for name in ("reader", "beta-team")
        )
        assert b"secret" in full and b"own_function" in limited
        assert b"secret" not in limited and b"424242" not in limited, path
    with open_exporter(ClusterClient(cluster.config, "beta-team")) as exporter:
        for item in (finding, report.id):
            exporter.export_bundle(item, tmp_path / "bundle")
            bundle = read_bundle(tmp_path / "bundle")
            assert b"secret" not in msgspec.json.encode([bundle.cause, bundle.report])


def test_suspect_gets_no_switch_of_another_build_in_its_own_evidence(cluster, worker, monkeypatch):
    interventions = Intervention("beta", (7,), 0), Intervention("alpha", (424242,), 0)
    cause = structs.replace(CAUSE, evidence=Evidence("builds", "beta", "consensus", interventions))
    monkeypatch.setattr(fake_engine, "create_cause", lambda _: cause)
    worker.save_finding("bug")
    [finding] = cluster.list_finding_ids()
    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    evidence = ClusterClient(cluster.config, "beta-team").get_finding(finding).cause.evidence
    assert evidence.interventions == interventions[:1]


def test_limited_reader_gets_no_build_or_coverage_of_another_client(cluster):
    cluster.start_worker("worker-0", 1)
    campaign = cluster.start_campaign(scenario_limit=4)
    digest = cluster.wait_until_settled(campaign).verdict.builds["alpha"]
    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    for path in (f"builds/{digest}", f"recordings/{digest}"):
        with pytest.raises(RequestError, match=r"does not exist|is not stored"):
            cluster.send_request("coordinator-0", "beta-team", "GET", f"/v1/{path}")
    assert b"alpha.c" in cluster.send_request(
        "coordinator-0", "reader", "GET", f"/v1/campaigns/{campaign}/coverage"
    )
    for suffix in ("", f"/{campaign}", f"/{campaign}/coverage", f"/{campaign}/timeline"):
        assert b"alpha.c" not in cluster.send_request(
            "coordinator-0", "beta-team", "GET", f"/v1/campaigns{suffix}"
        )


def test_finding_that_names_no_build_is_visible_to_the_team_of_each(cluster, worker, monkeypatch):
    monkeypatch.setattr(fake_engine, "create_cause", lambda _: structs.replace(CAUSE, clients=()))
    campaign = worker.save_finding("bug")
    for client, count in (("beta", 1), ("gamma", 0)):
        issue_certificate(cluster.directory / "tls", client, "reader", client)
        reader = ClusterClient(cluster.config, client)
        assert (
            len(list(reader.list_findings()))
            == len(reader.list_findings_by_status(campaign, "reproduces"))
            == count
        )
