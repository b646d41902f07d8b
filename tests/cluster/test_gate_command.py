"""`forkhunt gate --wait`, and its reports."""

from xml.etree import ElementTree

import pytest
from cluster_harness import STORAGE_NODES
from fake_engine import Behavior
from msgspec import structs
from test_commands import write_campaign

from forkhunt.cli import output
from forkhunt.cli.main import run_command
from forkhunt.cluster.admin import gate
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.gate_reports import GateReport, format_junit, format_markdown
from forkhunt.cluster.api import Verdict
from forkhunt.model.campaign import GateOptions
from forkhunt.model.work import SearchOptions

pytestmark = pytest.mark.slow


CLEAN_REPORT = GateReport(Verdict(verdict="clean"))
EARLIER_REPORTS = format_junit(CLEAN_REPORT), format_markdown(CLEAN_REPORT)


@pytest.fixture
def run_gate(cluster, tmp_path):
    """Return a function from arguments to the exit code, the JUnit counts, and both reports."""

    def run_with_reports(*arguments):
        junit, markdown = tmp_path / "reports" / "gate.xml", tmp_path / "gate.md"
        options = ["--cluster", cluster.directory, "--junit", junit, "--markdown", markdown]
        exit_code = run_command(["gate", *arguments, *map(str, options)])
        root = ElementTree.parse(junit).getroot()
        assert (root.get("skipped"), root[0].get("skipped")) == (None, str(len(root.findall(".//skipped"))))
        counts = [int(root.get(name)) for name in ("tests", "failures", "errors")]
        return exit_code, counts, root, markdown.read_text()

    return run_with_reports


def test_wait_outlasts_an_outage_and_ends_with_clean(cluster, run_gate, monkeypatch):
    campaign = cluster.start_campaign(scenario_limit=40)
    cluster.stop_nodes(*STORAGE_NODES[:2])

    def end_outage(message):
        assert message.startswith("unavailable")
        cluster.start_nodes(*STORAGE_NODES[:2])
        cluster.start_worker("worker-0")

    monkeypatch.setattr(output, "print_progress", end_outage)
    monkeypatch.setattr(gate, "PROGRESS_INTERVAL_S", 1e9)
    exit_code, counts, _, markdown = run_gate(campaign, "--wait")
    assert (exit_code, counts) == (0, [1, 0, 0])
    assert markdown.startswith("# Release gate: clean\n")


def test_wait_ends_when_no_work_can_change_an_incomplete_verdict(cluster, run_gate):
    cluster.start_worker("worker-0")
    campaign = cluster.start_campaign(Behavior(defect="never_finalizes"), scenario_limit=4)
    exit_code, counts, _, markdown = run_gate(campaign, "--wait")
    assert (exit_code, counts[1:]) == (3, [0, 1])
    assert "below the minimum" in markdown


def test_timeout_gives_the_latest_verdict(cluster, run_gate, capsys):
    campaign = cluster.start_campaign(scenario_limit=4)
    assert run_gate(campaign, "--timeout", "0.1s")[:2] == (3, [1, 0, 1])
    assert "timed out" in capsys.readouterr().err
    cluster.stop_nodes(*STORAGE_NODES[:2])
    assert run_gate(campaign, "--timeout", "0.1s")[:2] == (4, [1, 0, 1])


def test_wait_does_not_accept_clean_before_the_campaign_is_settled(cluster, run_gate, monkeypatch):
    cluster.start_worker("worker-0")
    clean = cluster.wait_until_settled(cluster.start_campaign(scenario_limit=40))
    assert clean.verdict.verdict == "clean"
    unsettled = structs.replace(clean, is_settled=False)
    monkeypatch.setattr(gate, "POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr(ClusterClient, "get_campaign", lambda *_: unsettled)
    assert run_gate(clean.id, "--timeout", "0.1s")[:2] == (3, [1, 0, 1])
    replies = [clean, unsettled, unsettled]
    monkeypatch.setattr(ClusterClient, "get_campaign", lambda *_: replies.pop())
    assert (run_gate(clean.id, "--wait")[0], replies) == (0, [])


def test_file_answers_only_for_its_own_campaign(cluster, run_gate, tmp_path, capsys):
    cluster.start_worker("worker-0")
    path = write_campaign(tmp_path / "input", Behavior())
    spec, builds = load_spec(path)
    variants = {
        "scenarios": {"scenario_limit": 4},
        "duration, scenarios": {"scenario_limit": None, "duration_s": 0.2},
        "seed": {"seed": 1},
        "search": {"search": SearchOptions(heights=3)},
        "gate": {"gate": GateOptions(min_fired_faults=0)},
    }
    expected_lines = []
    for keys, changes in variants.items():
        other = cluster.admin.start_campaign(structs.replace(spec, **changes), builds).id
        cluster.wait_until_settled(other)
        expected_lines.append(f"  {other} has these builds, but differs in: {keys}")
    assert run_gate(str(path), "--wait")[0] == 3
    assert capsys.readouterr().out.splitlines()[2:-2] == expected_lines
    cluster.admin.start_campaign(spec, builds)
    assert run_gate(str(path), "--wait")[0] == 0

    # The same file under a newer plug-in, which has not run yet.
    cluster.stop_nodes("worker-0")
    build_set = structs.replace(spec.build_set, protocol_version=spec.build_set.protocol_version + 1)
    cluster.admin.start_campaign(structs.replace(spec, build_set=build_set), builds)
    assert run_gate(str(path))[0] == 3


def test_reports_of_a_blocked_campaign_keep_text_as_text(worker, run_gate):
    campaign = worker.save_finding("]]></failure>\x00\n# a | `b` [c](d)")
    exit_code, counts, root, markdown = run_gate(campaign, "--wait", "--details")
    assert (exit_code, counts) == (1, [2, 2, 0])
    assert root.findall(".//failure")[1].get("message").endswith("]]></failure>\\x00\n# a | `b` [c](d)")
    assert "| `` alpha has the bug ]]></failure>\\x00 # a \\| `b` [c](d) `` |" in markdown


def test_error_leaves_no_earlier_report(cluster, tmp_path):
    (path := tmp_path / "gate.md").write_text("# Release gate: clean")
    arguments = ["gate", "campaign-unknown", "--wait", "--cluster", cluster.directory, "--markdown", path]
    assert run_command([*map(str, arguments)]) == 2
    assert path.read_text() == ""


@pytest.mark.parametrize("arguments", [[], ["campaign-1", "campaign-2"], ["campaign-1", "--bogus"]])
def test_usage_error_leaves_no_earlier_report(tmp_path, arguments):
    paths = tmp_path / "gate.xml", tmp_path / "gate.md"
    for path, text in zip(paths, EARLIER_REPORTS, strict=True):
        path.write_text(text)
    assert run_command(["gate", *arguments, "--wait", f"--junit={paths[0]}", f"--markdown={paths[1]}"]) == 2
    assert [path.read_text() for path in paths] == ["", ""]


@pytest.mark.parametrize("template", ["--junit {} --timeout", "--timeout --junit {}", "--timeout --junit={}"])
def test_option_without_a_value_leaves_an_empty_private_report(tmp_path, template):
    (path := tmp_path / "gate.xml").write_text(EARLIER_REPORTS[0])
    path.chmod(0o644)
    assert run_command(["gate", "campaign-1", *(word.format(path) for word in template.split())]) == 2
    assert (path.read_text(), path.stat().st_mode & 0o777) == ("", 0o600)


@pytest.mark.parametrize("template", ["--junit {} --wait", "--markdown {}", "--junit --markdown {} --bogus"])
def test_usage_error_keeps_a_file_that_is_no_report(tmp_path, monkeypatch, template):
    monkeypatch.chdir(tmp_path)
    (path := tmp_path / "campaign.toml").write_text("version = 1")
    path.chmod(0o644)
    assert run_command(["gate", *template.format(path.name).split()]) == 2
    assert (path.read_text(), path.stat().st_mode & 0o777) == ("version = 1", 0o644)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("name", ["", "n" * 300], ids=["directory", "long_name"])
def test_unusable_report_path_leaves_no_other_earlier_report(tmp_path, name):
    (path := tmp_path / "gate.md").write_text(EARLIER_REPORTS[1])
    assert run_command(["gate", "campaign-1", "--junit", str(tmp_path / name), "--markdown", str(path)]) == 2
    assert path.read_text() == ""


def test_argument_that_is_no_id_and_no_file_names_both(cluster, capsys):
    assert run_command(["gate", "895956a6e380d7f8", "--cluster", str(cluster.directory)]) == 2
    assert "neither a campaign id nor an existing file" in capsys.readouterr().err
