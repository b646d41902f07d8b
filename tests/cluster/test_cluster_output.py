"""What the commands print about a campaign and its reports."""

import json

import pytest
from fake_engine import Behavior

from forkhunt.cli import run
from forkhunt.cli.main import run_command
from forkhunt.cluster.admin.text import format_progress

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_result", [False, True])
def test_unchanged_progress_is_printed_once_and_a_slow_start_is_explained(cluster, capsys, has_result):
    status = cluster.admin.get_campaign(cluster.start_campaign())
    status.cpu_seconds = {"recheck": 1.0} if has_result else {}
    printer = run.ProgressPrinter(iter(range(100)).__next__)
    for _ in range(40):
        printer.print_status(status, [])
    lines = capsys.readouterr().err.splitlines()
    assert (lines.count(format_progress(status)), lines.count(run.STARTUP_NOTE)) == (1, int(not has_result))


def test_progress_shows_how_long_uncounted_tasks_have_run(cluster, monkeypatch):
    status = cluster.admin.get_campaign(cluster.start_campaign())
    status.cpu_seconds = {"explore": 1.0}
    printer = run.ProgressPrinter(iter([0, 20, 50, 200, 210]).__next__)
    suffixes = []
    monkeypatch.setattr(
        run, "set_activity", lambda text: suffixes.append(text.removeprefix(format_progress(status)))
    )
    for elapsed_s in (20, 20, 20, 190):
        status.elapsed_s = elapsed_s
        printer.print_status(status, [])
    assert suffixes == [
        "",
        " (in progress for 30 s; only completed work is counted)",
        " (in progress for 180 s; only completed work is counted)",
        "",
    ]


def test_show_accepts_the_id_of_a_report(cluster, capsys):
    cluster.start_worker("worker-0")
    campaign = cluster.start_campaign(Behavior(defect="fails_audits"), scenario_limit=4)
    cluster.wait_until_settled(campaign)
    [report, *_] = cluster.admin.list_reports(campaign)
    arguments = ["findings", "show", report.id, "--cluster", str(cluster.directory)]
    assert run_command(arguments) == 0
    assert capsys.readouterr().out.startswith(f"{report.id} ({report.kind}): {report.message}\nbuild alpha: ")
    assert run_command([*arguments, "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["id"] == report.id
