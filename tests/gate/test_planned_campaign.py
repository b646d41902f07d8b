"""`clean` means that the planned campaign ran, and bad input starts nothing."""

import os
import re
import signal
import time
from pathlib import Path

import pytest
from gate_harness import INPUTS, TIMEOUT_S, call_command, run_campaign, wait_until

from forkhunt.cluster.admin.launcher import LocalCluster
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.transport.pool import ConnectionPool

pytestmark = pytest.mark.slow


DURATION_S = 12


def wait_for_minimums(gate, campaign):
    """Return once enough has run that only the campaign's limit keeps it from `clean`."""
    wait_until(lambda: all(item["code"] != "minimum" for item in gate.query_verdict(campaign)["reasons"]))


def wait_for_scheduling(gate, duration_s):
    """Return once the scheduler has run passes for `duration_s`. A gap between them does not count."""
    cluster = Cluster(gate.directory)
    pool = ConnectionPool(cluster.create_tls_context("reader"), cluster.coordinators[0], "coordinator")

    def count_passes():
        text = pool.send_request("GET", "/metrics", None, TIMEOUT_S).decode()
        return float(re.search(r"^forkhunt_scheduling_passes_total (.*)", text, re.MULTILINE)[1])

    while duration_s > 0:
        pass_count, started_at = count_passes(), time.monotonic()
        wait_until(lambda pass_count=pass_count: count_passes() > pass_count)
        duration_s -= min(time.monotonic() - started_at, 2 * tuning.MIN_POLL_INTERVAL_S)


def list_executor_ids(gate):
    local = LocalCluster(gate.directory)
    worker_ids = [local.get_process_id(node) for node in local.get_nodes() if node.program == "worker"]
    paths = [path for item in worker_ids if item for path in Path(f"/proc/{item}/task").glob("*/children")]
    return [int(child) for path in paths for child in path.read_text().split()]


@pytest.mark.parametrize("limit", ['duration = "72h"', "scenarios = 1_000_000"])
def test_campaign_that_was_stopped_early_needs_a_waiver(gate, workspace, tmp_path, limit):
    path = workspace.write_campaign(workspace.build_clients(), limit)
    campaign = gate.start_campaign(path)
    wait_for_minimums(gate, campaign)
    gate.call_json_command("campaign", "stop", campaign)
    verdict = gate.wait_for_verdict(path, "--junit", tmp_path / "gate.xml")
    assert verdict["verdict"] == "incomplete"
    [reason] = verdict["reasons"]
    for text in (
        reason["message"],
        gate.call_command("gate", path).stdout,
        (tmp_path / "gate.xml").read_text(),
    ):
        assert "stopped" in text

    gate.waive_subject(campaign, reason["subject"])
    gate.assert_verdict(path, "clean")


def test_smoke_test_is_no_answer_for_the_file(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients(), 'duration = "72h"')
    smoke_test = gate.start_campaign(path, "--scenarios", 3)
    gate.assert_verdict(path, "incomplete")
    gate.assert_verdict(smoke_test, "clean")
    assert smoke_test in str(gate.assert_verdict(path, "incomplete")["reasons"])


@pytest.mark.parametrize(("gate", "running_count"), [(1, 0), (4, 1)], indirect=["gate"])
def test_frozen_executors_do_not_use_up_the_duration(gate, workspace, running_count):
    campaign = gate.start_campaign(
        workspace.write_campaign(workspace.build_clients(), f'duration = "{DURATION_S}s"')
    )
    wait_for_minimums(gate, campaign)
    frozen_ids = list_executor_ids(gate)[running_count:]
    assert frozen_ids
    try:
        for process_id in frozen_ids:
            os.kill(process_id, signal.SIGSTOP)
        remaining_s = DURATION_S - gate.get_status(campaign)["elapsed_s"]
        wait_for_scheduling(gate, remaining_s + 2)
        status = gate.get_status(campaign)
    finally:
        for process_id in frozen_ids:
            os.kill(process_id, signal.SIGCONT)
    assert (status["close_reason"], status["verdict"]["verdict"]) == (None, "incomplete"), status
    assert status["elapsed_s"] < DURATION_S
    gate.assert_verdict(campaign, "clean")
    assert gate.get_status(campaign)["statistics"]["scenario_count"] > status["statistics"]["scenario_count"]


def test_build_is_not_compared_with_itself(workspace, tmp_path):
    build = workspace.build_clients(bugs=["expiry-signed"])["c"]
    result = run_campaign(
        workspace.write_campaign(dict.fromkeys(["c", "go", "rust"], build)), tmp_path / "data"
    )
    assert result.exit_code == 2
    assert "'c' and 'go' have the same digest" in result.stderr


@pytest.mark.parametrize(
    ("options", "tables"),
    [
        (["--strategy", "guided"], ""),
        ([], '[search]\nstrategy = "Guided"\nnode_counts = [16, 24, 32, 48, 64]\n'),
    ],
)
def test_naming_a_default_gives_a_campaign(workspace, tmp_path, options, tables):
    path = workspace.write_campaign(workspace.build_clients(), tables=tables)
    result = run_campaign(path, tmp_path / "data", "--scenarios", 5, *options)
    assert result.exit_code == 0, result


def test_submit_refuses_what_simulate_refuses(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients())
    campaign = gate.complete_campaign(path)
    scenario_count = gate.get_status(campaign)["statistics"]["scenario_count"]
    submit = '[[rules]]\naction = "submit"\n'
    valid = f"{submit}transaction.fee = 1\n"
    for text, line_number in [
        (f'{submit}transaction.fee = "balance/0"\n', 7),
        (f'{valid}{submit}transaction.nonce = "balance"\n{valid}', 10),
        (f'{submit}transaction = {{ forged = true, sender = "node:4" }}\n', 7),
        (f"{submit}transaction.steps = [{{ count = 100_000 }}]\n", None),
        ('genesis.node_balance = "max+1"\n', 7),
        ("genesis.proposers = [{ height = 1, round = 0, nodes = [4] }]\n", 7),
    ]:
        scenario = workspace.write_scenario(text)
        result = gate.call_command("campaign", "submit", campaign, INPUTS / "rare.toml", scenario)
        assert result == call_command("simulate", path, scenario)
        assert result.exit_code == 2, text
        assert f"{scenario}:{line_number or ''}" in result.stderr
    gate.assert_verdict(campaign, "clean")
    assert gate.get_status(campaign)["statistics"]["scenario_count"] == scenario_count
