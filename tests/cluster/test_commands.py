"""The commands, with each node in a process of its own."""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import get_args

import fake_engine
import pytest
from cluster_harness import TIMEOUT_S, wait_until
from fake_engine import Behavior

from forkhunt.cli.main import run_command
from forkhunt.cli.run import format_result
from forkhunt.cli.run_display import format_summary
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.launcher import LocalCluster
from forkhunt.cluster.admin.local_run import CampaignResult
from forkhunt.cluster.api import ReportSummary
from forkhunt.cluster.config import Cluster
from forkhunt.files.bundle import read_bundle
from forkhunt.files.loading import load_campaign
from forkhunt.model.work import Statistics, Strategy

pytestmark = pytest.mark.slow


ENGINE_OPTIONS = ["--jobs", "2", "--engine", fake_engine.FACTORY]


@pytest.fixture(autouse=True)
def isolate_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path / "cache"))


@pytest.fixture
def call_command(capsys):
    def call(*arguments: object, expected_code: int = 0) -> dict:
        exit_code = run_command([*map(str, arguments), "--json"])
        captured = capsys.readouterr()
        assert exit_code == expected_code, captured
        return json.loads(captured.out)

    return call


def write_campaign(directory: Path, behavior: Behavior) -> Path:
    builds = fake_engine.write_builds(directory, behavior)
    tables = "".join(f'[builds.{name}]\npath = "{build.path.name}"\n' for name, build in builds.items())
    path = directory / "campaign.toml"
    path.write_text(f'version = 1\nprotocol = "nerova"\nscenarios = 40\n{tables}')
    return path


def find_descendants(process_id: int) -> set[int]:
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    children = {int(child) for path in paths for child in path.read_text().split()}
    return children.union(*map(find_descendants, children))


def test_run_survives_killed_nodes_and_resumes_after_ctrl_c(tmp_path):
    campaign = write_campaign(tmp_path / "input", Behavior(bugs={"bug": 2}))
    directory = tmp_path / "data"
    command = [sys.executable, "-m", "forkhunt", "run", campaign, "--data-dir", directory, *ENGINE_OPTIONS]
    command += ["--scenarios", "2500", "--json"]
    with subprocess.Popen(command, env={**os.environ, fake_engine.HANG_VARIABLE: "25"}) as process:
        try:
            [bundle] = wait_until(lambda: list(directory.glob("bundles/*.bundle")))
            local = LocalCluster(directory)
            storage = local.get_nodes()[0]
            killed_id = local.get_process_id(storage)
            os.kill(killed_id, signal.SIGKILL)
            wait_until(lambda: local.get_process_id(storage) not in (None, killed_id))
            descendants = find_descendants(process.pid)
        finally:
            process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_S) == 130
    assert len(descendants) >= 10
    assert [item for item in descendants if Path(f"/proc/{item}").exists()] == []

    resumed = subprocess.run(command, stdout=subprocess.PIPE, timeout=2 * TIMEOUT_S)
    report = json.loads(resumed.stdout)
    assert (resumed.returncode, report["verdict"], report["scenario_count"]) == (1, "blocked", 2500)
    assert (report["node_count_histogram"], report["lag_count"], report["stall_count"]) == (
        {"16": 2500},
        0,
        0,
    )
    [finding] = report["findings"]
    assert (finding["bundle"], finding["signature"], finding["height"]) == (str(bundle), "bug", 3)
    assert read_bundle(bundle).finding_id == finding["id"]
    assert report["cpu_seconds"] > 0
    assert 0 < finding["first_hit_cpu_seconds"] < sum(report["cpu_seconds_by_kind"].values())


def test_build_that_cannot_be_loaded_exits_with_2(tmp_path):
    campaign = write_campaign(tmp_path, Behavior(defect="unloadable"))
    command = [
        sys.executable,
        "-m",
        "forkhunt",
        "run",
        campaign,
        "--data-dir",
        tmp_path / "data",
        *ENGINE_OPTIONS,
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=2 * TIMEOUT_S)
    assert result.returncode == 2
    assert "build alpha is not a valid module" in result.stderr


def test_long_running_cluster(tmp_path, call_command, monkeypatch):
    directory = tmp_path / "data"
    monkeypatch.setenv("FORKHUNT_CLUSTER", str(directory))
    path = write_campaign(tmp_path / "input", Behavior(bugs={"a": 2, "b": 2}))
    call_command("cluster", "init")
    try:
        assert {node["state"] for node in call_command("cluster", "up", *ENGINE_OPTIONS)["nodes"]} == {
            "ready"
        }
        assert call_command("gate", path, expected_code=3)["verdict"] == "incomplete"
        campaign = call_command("campaign", "start", path, "--seed", 1)["id"]
        client = ClusterClient(Cluster(directory), "reader")
        wait_until(lambda: client.get_campaign(campaign).is_settled)
        assert call_command("gate", path, expected_code=1) == call_command("gate", campaign, expected_code=1)
        assert [item["id"] for item in call_command("campaign", "list")["campaigns"]] == [campaign]
        call_command("campaign", "stop", campaign, "--identity", "reader", expected_code=2)

        first, second = (item["id"] for item in call_command("findings", "list")["findings"])
        merge = call_command("findings", "merge", first, second, "--reason", "one cause")
        assert call_command("findings", "show", first)["finding"]["merged_into"] == second
        call_command("findings", "split", merge["id"], "--reason", "two causes")
        call_command("findings", "waive", first, "--campaign", campaign, "--reason", "late", expected_code=2)
        call_command("findings", "export", first, "--output", tmp_path / "first.bundle")
        assert read_bundle(tmp_path / "first.bundle").finding_id == first

        backup = call_command("cluster", "backup", tmp_path / "backup")
        replaced = call_command("cluster", "replace", 1)["nodes"][1]
        # A coordinator can save an event at any time.
        later_backup = call_command("cluster", "backup", tmp_path / "later-backup")
        assert backup["record_count"] <= replaced["record_count"] <= later_backup["record_count"]
        assert replaced["build_count"] == 2
        call_command("cluster", "restore", tmp_path / "backup", expected_code=2)
    finally:
        assert len(call_command("cluster", "down")["stopped"]) == 8
    assert call_command("gate", campaign, expected_code=4)["verdict"] == "unavailable"
    call_command("cluster", "status", expected_code=4)


@pytest.mark.parametrize(
    "command", [["run", "--data-dir"], ["campaign", "start", "--cluster"], ["gate", "--cluster"]]
)
def test_two_names_for_one_digest_are_refused(cluster, tmp_path, capsys, command):
    path = write_campaign(tmp_path / "input", Behavior())
    (path.parent / "copy.wasm").write_bytes(load_campaign(path)[1]["beta"].path.read_bytes())
    path.write_text(path.read_text() + '[builds.gamma]\npath = "copy.wasm"\n')
    directory = tmp_path / "unused" if command[0] == "run" else cluster.directory
    assert run_command([*command, str(directory), str(path)]) == 2
    assert f"{path}:9: builds.gamma.path: builds 'beta' and 'gamma' have the same" in capsys.readouterr().err
    assert cluster.admin.list_campaigns() == []


@pytest.mark.parametrize("strategy", get_args(Strategy))
def test_coordinator_gives_a_campaign_the_id_that_run_expects(cluster, tmp_path, strategy):
    spec, builds = load_spec(write_campaign(tmp_path / "input", Behavior()), strategy=strategy.upper())
    assert cluster.admin.start_campaign(spec, builds).id == spec.get_id()


@pytest.mark.parametrize("message_size", [65_536, 100_000])
def test_submit_refuses_an_injection_above_the_message_size_of_the_builds(
    cluster, call_command, tmp_path, message_size
):
    path, scenario = write_campaign(tmp_path / "input", Behavior()), tmp_path / "scenario.toml"
    path.write_text(f"{path.read_text()}[execution]\nmessage_size = {message_size}\n")
    campaign = call_command("campaign", "start", path, "--cluster", cluster.directory)["id"]
    command = "campaign", "submit", campaign, scenario, "--cluster", cluster.directory
    template = 'version = 1\nprotocol = "nerova"\nclients = ["alpha", "beta"]\nstakes = [1, 1]\n'
    template += '[[rules]]\naction = "inject"\nsender = 0\ndata = "{}"\n'
    scenario.write_text(template.format("00" * message_size))
    call_command(*command)
    scenario.write_text(template.format("00" * (message_size + 1)))
    assert call_command(*command, expected_code=2)["error"] == (
        f"{scenario}:8: rules[0].data: has {message_size + 1} bytes, "
        f"but execution.message_size is {message_size}"
    )


def test_totals_count_the_listed_reports_although_no_counted_scenario_stalled(cluster):
    status = cluster.admin.get_campaign(cluster.start_campaign(scenario_limit=4))
    reports = [ReportSummary(f"report-{kind}", kind, "", None, "stopped") for kind in ("stall", "lag")]
    result = CampaignResult(status, [], reports, {report.id: Path("bundle") for report in reports}, 1, 1)
    for text in format_result(result), format_summary(result, os.terminal_size((80, 24))):
        assert text.splitlines()[:2] == [
            "0 scenarios, 0 deliveries, 1.0 s, 1.0 CPU seconds",
            "Reports on these builds: 1 lag, 1 stall",
        ]


def test_totals_show_the_faults_that_did_not_fire(cluster):
    status = cluster.admin.get_campaign(cluster.start_campaign(scenario_limit=4))
    status.statistics = Statistics(3, fired_counts={"crash": 1, "submit": 5}, unfired_counts={"drop": 2})
    text = format_result(CampaignResult(status, [], [], {}, 1, 1))
    assert text.startswith("3 scenarios, 2 of 3 faults unfired, 0 deliveries")


def test_run_lists_blocking_reports_apart_from_the_stalls_of_the_protocol(cluster):
    status = cluster.admin.get_campaign(cluster.start_campaign(scenario_limit=4))
    reports = [
        ReportSummary("report-1", "stall", "", None, "all nodes stopped"),
        ReportSummary("report-2", "stall", "", "alpha", "alpha stopped", is_blocking=True),
    ]
    bundles = {report.id: Path(f"{report.id}.bundle") for report in reports}
    _, blocking, other, _ = format_result(CampaignResult(status, [], reports, bundles, 1, 1)).split("\n\n")
    assert "forbid `clean`" in blocking
    assert blocking.splitlines()[1:] == [
        "report-2 (stall in alpha, blocking): alpha stopped",
        "  report-2.bundle",
    ]
    assert "do not block" in other
    assert other.splitlines()[1:] == ["report-1 (stall): all nodes stopped", "  report-1.bundle"]


def test_run_does_not_list_a_waived_report_as_blocking(cluster):
    status = cluster.admin.get_campaign(cluster.start_campaign(scenario_limit=4))
    report = ReportSummary("report-1", "stall", "", "alpha", "stopped", is_blocking=True, is_waived=True)
    result = CampaignResult(status, [], [report], {report.id: Path("bundle")}, 1, 1)
    assert "do not block:\nreport-1 (stall in alpha, waived): stopped" in format_result(result)
    assert report.id not in format_summary(result, os.terminal_size((80, 24)))


def test_run_lists_one_item_for_each_cause_or_innermost_error(cluster):
    status = cluster.admin.get_campaign(cluster.start_campaign(scenario_limit=4))
    failures = [
        ("a", "logged a failure: failed to create node: no manifest", None),
        ("b", "exited with status 2: panic: failed to open /data: no manifest", None),
        ("b", "exited with status 1", "report-3"),
        ("a", "exited with status 2: panic: runtime error: index out of range", None),
        ("b", "exited with status 2: panic: runtime error: index out of range", None),
    ]
    reports = [
        ReportSummary(
            f"report-{index}",
            "client_failure",
            f"{client}: {error}",
            client,
            "failed\nlog: a line",
            True,
            target,
        )
        for index, (client, error, target) in enumerate(failures)
    ]
    result = CampaignResult(status, [], reports, {report.id: Path("bundle") for report in reports}, 1, 1)
    assert format_result(result).split("\n\n")[1].splitlines()[1:] == [
        "report-0 (client_failure in a, blocking): failed",
        "  bundle",
        "  same error: report-1 (client_failure in b)",
        "report-3 (client_failure in a, blocking): failed",
        "  bundle",
        "  same cause: report-2 (client_failure in b)",
        "report-4 (client_failure in b, blocking): failed",
        "  bundle",
    ]
    assert re.findall(r"^report.*", format_summary(result, os.terminal_size((80, 24))), re.MULTILINE) == [
        "report-0  client_failure in a (and 1 similar): failed",
        "report-3  client_failure in a (and 1 similar): failed",
        "report-4  client_failure in b: failed",
    ]


def test_run_in_a_terminal_shows_a_bar_and_ends_with_one_screen(tmp_path):
    campaign = write_campaign(tmp_path / "input", Behavior(bugs={f"bug-{index}": 8 for index in range(12)}))
    command = [sys.executable, "-m", "forkhunt", "run", campaign, "--data-dir", "data", *ENGINE_OPTIONS]
    environment = {**os.environ, "TERM": "xterm", "COLUMNS": "80", "LINES": "14"}
    reader, terminal = os.openpty()
    with subprocess.Popen(
        command, stdout=terminal, stderr=terminal, env=environment, cwd=tmp_path
    ) as process:
        os.close(terminal)
        chunks = []
        # The read fails with EIO once no process has the terminal open.
        with suppress(OSError), os.fdopen(reader, "rb", buffering=0) as file:
            while chunk := file.read(1 << 16):
                chunks.append(chunk)
    # The last escape sequence erases the bar.
    progress, _, summary = b"".join(chunks).decode().rpartition("\x1b[2K")
    lines = summary.splitlines()
    assert process.returncode == 1
    assert re.search(r"100%.* findings, finished, 40 scenarios", progress)
    assert sum(len(range(0, len(line) or 1, 80)) for line in lines) < 14  # A long line wraps.
    assert "verdict: blocked" in lines
    assert re.search(r"finding-\w+  alpha has the bug bug-\d+\s+and \d+ more", summary)
    assert (tmp_path / lines[-1].removeprefix("Next: forkhunt explain ")).exists()


def test_gate_imports_no_slow_library():
    names = "forkhunt.cli.main, forkhunt.cli.gate, forkhunt.cluster.admin.campaigns"
    code = f"import sys, {names}; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout
    assert {"aiohttp", "asyncio", "cryptography", "numba", "numpy", "rich"}.isdisjoint(modules.split())
