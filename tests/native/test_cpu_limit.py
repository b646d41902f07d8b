"""A step near the limit of CPU time neither makes a finding nor prevents its replay."""

import itertools
from functools import partial

import pytest
from described_programs import LOG_PATTERN, DescribedRun
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.engine.local import LocalEngine
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.interface import HostLimitError
from forkhunt.runtimes.native import process, sandbox
from forkhunt.triage.replay.reproduction import create_reproduction

pytestmark = pytest.mark.slow


@pytest.fixture
def slow_down_host(monkeypatch):
    """Return a function after which each check of the CPU time finds that much more of it used."""

    def set_duration(seconds):
        times = itertools.count(step=seconds)
        monkeypatch.setattr(sandbox.Sandbox, "_read_cpu_time", lambda _: next(times))

    monkeypatch.setattr(sandbox, "_UNMETERED_SECONDS", -1)
    set_duration(0)
    return set_duration


def confirm_run(run):
    reproduction = create_reproduction(run.scenario, run.result, run.result.divergences[0])
    return LocalEngine(run.simulator).confirm(reproduction, 2).reproduced_count


def run_daemon(directory, call_count, keys="limits.step_seconds = 5"):
    return DescribedRun(directory, f"finalize_and_call {call_count}", daemon=f"{LOG_PATTERN}\n{keys}")


def test_slow_host_gives_no_busy_loop_by_default(tmp_path, slow_down_host):
    run = run_daemon(tmp_path, 20 * process._CHECK_INTERVAL, "")
    slow_down_host(1)
    result = run.simulator.run(run.scenario)
    assert (result.failures, result.depends_on_host, result.divergences) == ((), True, run.result.divergences)
    assert confirm_run(run) == 2


def test_slow_step_without_a_divergence_is_an_error_until_the_margin_applies(tmp_path, slow_down_host):
    run = run_daemon(tmp_path, 20 * process._CHECK_INTERVAL, "")
    run_uniformly = partial(run.simulator.run, structs.replace(run.scenario, clients=("b", "b")))
    expected_digest = run_uniformly().trace_digest
    slow_down_host(1)
    with pytest.raises(HostLimitError, match=r"of this host's CPU time; raise it, or set daemon\.limits"):
        run_uniformly()
    assert CPU_LIMIT.run_with_margin(run_uniformly, lambda _: True).trace_digest == expected_digest


def test_slow_host_does_not_hold_the_rerun_of_a_correct_build(tmp_path, slow_down_host):
    run = run_daemon(tmp_path, 20 * process._CHECK_INTERVAL, "")
    scenario = encode_scenario(structs.replace(run.scenario, clients=("b", "b")))
    slow_down_host(1)
    statistics = LocalEngine(run.simulator).rerun(RerunRequest((scenario,), run.simulator.digests)).statistics
    assert (statistics.rejected_scenario_count, statistics.client_failure_count) == (0, 0)


def test_finding_replays_on_a_slower_host(tmp_path, slow_down_host):
    run, bundle = run_daemon(tmp_path, 20 * process._CHECK_INTERVAL), str(tmp_path / "bundle")
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    slow_down_host(1)
    assert (run.result.failures, bool(run.simulator.run(run.scenario).failures)) == ((), True)
    assert run_command(["replay", bundle]) == 0
    assert confirm_run(run) == 2


@pytest.mark.parametrize(("check_count", "expected"), [(20, 1), (100, 2)])
def test_finding_is_confirmed_only_if_its_busy_loop_is_far_beyond_the_limit(
    tmp_path, slow_down_host, check_count, expected
):
    slow_down_host(1)
    run = run_daemon(tmp_path, check_count * process._CHECK_INTERVAL)
    assert [failure.message.splitlines()[0] for failure in run.result.failures] == [sandbox.BUSY_LOOP_MESSAGE]
    assert confirm_run(run) == expected
