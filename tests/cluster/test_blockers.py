"""Every blocker has an owner, a link and a command. Each cause appears once, and no log describes it."""

import json
import re
import shlex

import pytest
from fake_engine import Behavior, create_cause, create_fix
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.cluster import tasks
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.files.bundle import read_bundle
from forkhunt.model.evidence import Evidence, Intervention
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


CAUSE = structs.replace(
    create_cause("shared"),
    evidence=Evidence("builds", "alpha", "consensus", (Intervention("alpha", (7,), 0),)),
)
PANIC = "{client}: logged a failure: {caller}: secret page"


def save_report(cluster, worker, campaign, client, key, cause=None):
    report = Report("client_failure", key, client, f"secret of {client}", key.encode())
    cluster.admin.submit_scenarios(campaign, [key.encode()])
    outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), outcome)
    task = worker.take_task(tasks.MinimizeTask)
    worker.submit_outcome(task, tasks.Minimized(structs.replace(report, cause=cause)))
    return task.report_id


@pytest.fixture
def read_output(cluster, capsys, monkeypatch, tmp_path):
    monkeypatch.setenv("FORKHUNT_CLUSTER", str(cluster.directory))
    monkeypatch.chdir(tmp_path)
    for client in ("alpha", "beta"):
        issue_certificate(cluster.directory / "tls", f"{client}-team", "reader", client)

    def run_arguments(*arguments):
        run_command(list(arguments))
        return capsys.readouterr().out

    return run_arguments


def test_blocked_verdict_names_each_team_with_its_cause(cluster, worker, read_output, tmp_path, monkeypatch):
    campaign = worker.save_finding("secret")
    [finding], report = cluster.list_finding_ids(), save_report(cluster, worker, campaign, "beta", "key")
    monkeypatch.setenv("FORKHUNT_DASHBOARD_URL", "https://gate.example.org")
    output = read_output("gate", campaign, "--markdown", "gate.md", "--junit", "gate.xml")
    assert output.splitlines()[2:10] == [
        f"  divergence in alpha [{finding}]",
        "    owner: the alpha team, to fix the bug that the bundle replays",
        f"    next: forkhunt findings export {finding} --campaign {campaign}",
        f"    link: https://gate.example.org/#{campaign}?item={finding}",
        f"  client_failure in beta [{report}]",
        "    owner: the beta team, to fix the bug that the bundle replays",
        f"    next: forkhunt findings export {report}",
        f"    link: https://gate.example.org/#{campaign}?item={report}",
    ]
    for text in (
        *((tmp_path / name).read_text() for name in ("gate.md", "gate.xml")),
        read_output("gate", campaign, "--json"),
    ):
        assert "secret" not in text
        assert all(part in text for part in ("the beta team", f"findings export {report}", f"item={report}"))
    details = read_output("gate", campaign, "--details")
    assert "alpha has the bug secret" in details and "secret of beta" in details
    path = read_output(*shlex.split(output.splitlines()[4])[2:]).strip()
    assert read_bundle(tmp_path / path).finding_id == finding


def test_limited_reader_sees_only_its_own_blockers(cluster, worker, read_output):
    campaign = worker.save_finding("secret")
    report = save_report(cluster, worker, campaign, "beta", "key")
    options = "--identity", "beta-team"
    verdict = json.loads(read_output("gate", campaign, *options, "--details", "--json"))
    assert [item["owner"] for item in verdict["blockers"]] == ["the beta team", "the team of another client"]
    assert not any(
        word in json.dumps([verdict["reasons"], verdict["blockers"]]) for word in ("alpha", "finding-")
    )
    assert report in read_output("findings", "list", *options)
    assert report not in read_output("findings", "list", "--identity", "alpha-team")


def test_reports_of_one_cause_appear_once_for_each_team(cluster, worker, read_output, tmp_path):
    campaign = worker.run_clean_campaign()
    linked = sorted(
        save_report(cluster, worker, campaign, "alpha", key, CAUSE) for key in ("first", "second")
    )
    other_team = save_report(cluster, worker, campaign, "beta", "third", CAUSE)
    panics = [
        save_report(cluster, worker, campaign, "beta", PANIC.format(client="beta", caller=caller))
        for caller in ("open", "compact")
    ]
    verdict = cluster.admin.get_verdict(campaign)
    roots = [reason.item for reason in verdict.reasons if not reason.same_cause_as]
    assert len(verdict.reasons) == 5 and other_team in roots
    assert len(set(roots) & set(panics)) == len(set(roots) & set(linked)) == 1
    lines = read_output("gate", campaign, "--markdown", "gate.md").splitlines()
    assert [
        sum(line.startswith(f"    {label}: ") for line in lines) for label in ("owner", "same cause")
    ] == [3, 2]
    assert (tmp_path / "gate.md").read_text().count("- Owner: ") == 3

    restricted = read_output("gate", campaign, "--identity", "beta-team", "--details")
    assert other_team in restricted and not any(item in restricted for item in linked)
    assert restricted.count("details need an unrestricted reader") == 1


def test_markdown_report_lists_the_fixed_findings(cluster, worker, read_output, tmp_path):
    worker.save_finding("secret")
    campaign = cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(create_fix()))
    worker.pass_reruns(campaign)
    read_output("gate", campaign, "--markdown", "gate.md")
    [finding] = cluster.list_finding_ids()
    assert (
        f"| `{finding}` | `alpha` | `hidden"
        in (tmp_path / "gate.md").read_text().partition("## Fixed findings")[2]
    )


def test_one_command_waives_all_reports_of_a_cause(cluster, worker, read_output):
    campaign = worker.run_clean_campaign()
    reports = sorted(
        save_report(cluster, worker, campaign, "alpha", key, CAUSE) for key in ("first", "second")
    )
    [command] = re.findall(r"or waive: forkhunt (.*)", read_output("gate", campaign))
    decisions = json.loads(read_output(*shlex.split(command), "--json"))["decisions"]
    assert sorted(item["subject"] for item in decisions) == reports
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
