"""`forkhunt gate --wait`, and its reports."""

from xml.etree import ElementTree

import pytest
from cluster_harness import STORAGE_NODES
from fake_engine import Behavior

from forkhunt.cli import gate
from forkhunt.cli.main import run_command


@pytest.fixture
def run_gate(cluster, tmp_path):
    """Return a function from arguments to the exit code, the JUnit counts, and both reports."""

    def run_with_reports(*arguments):
        junit, markdown = tmp_path / "reports" / "gate.xml", tmp_path / "gate.md"
        options = ["--cluster", cluster.directory, "--junit", junit, "--markdown", markdown]
        exit_code = run_command(["gate", *arguments, *map(str, options)])
        root = ElementTree.parse(junit).getroot()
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

    monkeypatch.setattr(gate.output, "print_progress", end_outage)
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


def test_reports_of_a_blocked_campaign_keep_text_as_text(worker, run_gate):
    campaign = worker.save_finding("]]></failure>\x00\n# a | `b` [c](d)")
    exit_code, counts, root, markdown = run_gate(campaign, "--wait")
    assert (exit_code, counts) == (1, [2, 2, 0])
    assert root.findall(".//failure")[1].get("message").endswith("]]></failure>\\x00\n# a | `b` [c](d)")
    assert "| `` alpha has the bug ]]></failure>\\x00 # a \\| `b` [c](d) `` |" in markdown


def test_error_leaves_no_earlier_report(cluster, tmp_path):
    (path := tmp_path / "gate.md").write_text("# Release gate: clean")
    arguments = ["gate", "campaign-unknown", "--wait", "--cluster", cluster.directory, "--markdown", path]
    assert run_command([*map(str, arguments)]) == 2
    assert path.read_text() == ""


def test_argument_that_is_no_id_and_no_file_names_both(cluster, capsys):
    assert run_command(["gate", "895956a6e380d7f8", "--cluster", str(cluster.directory)]) == 2
    assert "neither a campaign id nor an existing file" in capsys.readouterr().err
