"""With default limits, an endless loop forbids `clean`, and its scenario reaches the user."""

import json
import re

import pytest
from described_programs import LOG_PATTERN, DescribedRun
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command
from forkhunt.engine.local import LocalEngine
from forkhunt.fuzzer import regressions
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.thread_stage import ThreadStage
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.scenario import Crash, Match, Skew
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import ExploreRequest, RerunRequest, SearchOptions
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.interface import ClockSkewError, StepError
from forkhunt.runtimes.native import process, sandbox
from forkhunt.triage.detection import stall_attribution

pytestmark = pytest.mark.slow


CRASH = Crash(at=Match(time_ms=400), nodes=(1,), down_ms=100)
SKEW = Skew(at=Match(time_ms=400), nodes=(1,), offset_ms=3_600_000)


@pytest.fixture(autouse=True)
def lower_cpu_limit(monkeypatch):
    monkeypatch.setattr(sandbox, "STEP_CPU_SECONDS", 0.2)


def run_daemon(directory, arguments):
    return DescribedRun(directory, arguments, source=PROGRAMS / "endless.c")


def add_rules(run, *rules):
    return structs.replace(run.scenario, heights=4, rules=rules)


def create_unit(run, **fields):
    options = SearchOptions(node_counts=(2,), node_count_weights=(1,), heights=2)
    request = ExploreRequest(seed=0, event_budget=1, options=options, **fields)
    return SearchUnit(request, RunCounter(run.simulator))


def list_failures(result):
    return [(failure.client, failure.message.splitlines()[0]) for failure in result.failures]


@pytest.mark.parametrize("bug", ["count", "count_and_call"])
def test_endless_loop_is_a_busy_loop_in_every_run(tmp_path, monkeypatch, bug):
    run = run_daemon(tmp_path, f"{bug} restart")
    first = run.simulator.run(add_rules(run, CRASH))
    assert list_failures(first) == [("b", sandbox.BUSY_LOOP_MESSAGE)]
    # The build's later runs end at the limit itself, with the same result.
    assert run.simulator.runtimes["b"].image.has_endless_step
    assert run.simulator.run(add_rules(run, CRASH)).trace_digest == first.trace_digest
    run.simulator.runtimes["b"].image.has_endless_step = False
    monkeypatch.setattr(CPU_LIMIT, "factor", 10)
    assert run.simulator.run(add_rules(run, CRASH)).trace_digest == first.trace_digest


def test_endless_loop_has_a_bundle_that_replays(tmp_path, capsys):
    run, bundle = run_daemon(tmp_path, "count restart"), str(tmp_path / "bundle")
    rule = 'rules = [{ action = "crash", at = { time_ms = 400 }, nodes = [1], down_ms = 100 }]'
    run.scenario_path.write_text(run.scenario_path.read_text() + rule)
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert "busy loop" in capsys.readouterr().out
    assert run_command(["replay", bundle]) == 0


def test_search_does_not_drop_a_loop_that_needs_a_large_skew(tmp_path):
    run = run_daemon(tmp_path, "call skew")
    with pytest.raises(ClockSkewError, match=r"set daemon\.limits\.catches_up") as raised:
        create_unit(run).run_scenario(add_rules(run, SKEW))
    assert raised.value.scenario.rules == (SKEW,)


def test_search_reports_a_loop_that_does_not_need_its_large_skew(tmp_path):
    run = run_daemon(tmp_path, "count restart")
    trial = create_unit(run).run_scenario(add_rules(run, SKEW, CRASH))
    assert list_failures(trial.result) == [("b", sandbox.BUSY_LOOP_MESSAGE)]


def test_error_in_a_variant_of_an_earlier_report_fails_the_unit(tmp_path):
    run = run_daemon(tmp_path, "fork restart")
    unit = create_unit(run, regressions=(encode_scenario(add_rules(run, CRASH)),))
    stage = regressions.RegressionStage(unit)

    def run_variants():
        for _ in range(20):
            stage.run_iteration()

    with pytest.raises(StepError, match="unsupported system call: fork"):
        run_variants()


def test_error_in_an_experiment_on_a_stall_is_not_taken_for_a_recovery(tmp_path):
    run = run_daemon(tmp_path, "fork restart")
    with pytest.raises(StepError, match="unsupported system call: fork"):
        stall_attribution._find_missing_recovery(run.simulator, add_rules(run, CRASH))


def test_error_of_a_campaign_names_a_scenario_that_reproduces_it(tmp_path, capsys):
    campaign, data_directory = str(run_daemon(tmp_path, "fork restart").campaign_path), str(tmp_path / "data")
    command = ["run", campaign, "--data-dir", data_directory, "--jobs", "1", "--scenarios", "50", "--details"]
    assert run_command(command) != 0
    [path, *_] = re.findall(r"the scenario is (\S+) on ", capsys.readouterr().out)
    assert run_command(["simulate", campaign, path]) == 2
    assert "unsupported system call: fork" in capsys.readouterr().err


def test_thread_stage_searches_a_stripped_build(tmp_path):
    run = run_daemon(tmp_path, "fork skew")
    assert not run.simulator.runtimes["a"].image.function_table.functions
    stage = ThreadStage(create_unit(run))
    for _ in range(10):
        stage.run_iteration()
    assert stage._surveys


def test_scenario_of_an_error_is_kept_for_later_releases(tmp_path):
    run = run_daemon(tmp_path, "fork restart")
    engine, scenario = LocalEngine(run.simulator), encode_scenario(add_rules(run, CRASH))
    with pytest.raises(StepError, match="unsupported system call: fork"):
        engine.run_scenarios([scenario], ())
    assert engine.take_observations().hit_scenarios == (scenario,)
    rerun = engine.rerun(RerunRequest((scenario,), run.simulator.digests))
    assert rerun.statistics.rejected_scenario_count == 1


def test_scenario_of_an_error_that_depends_on_the_host_is_kept_too(tmp_path):
    run = run_daemon(tmp_path, "call skew")
    engine, scenario = LocalEngine(run.simulator), encode_scenario(add_rules(run, SKEW))
    with pytest.raises(ClockSkewError):
        engine.run_scenarios([scenario], ())
    assert engine.take_observations().hit_scenarios == (scenario,)
    # The task fails, so another worker repeats it.
    with pytest.raises(ClockSkewError):
        engine.rerun(RerunRequest((scenario,), run.simulator.digests))


def test_later_releases_in_a_cluster_rerun_the_scenario_of_an_error(tmp_path, capsys):
    def run_release(number, scenario_count, *, is_fixed=False):
        (directory := tmp_path / str(number)).mkdir()
        path = run_daemon(directory, f"fork restart {number}").campaign_path
        if is_fixed:
            path.write_text(path.read_text().replace("BUILD", "FIXED_BUILD"))
        options = ["--data-dir", str(tmp_path / "data"), "--jobs", "1", "--scenarios", str(scenario_count)]
        exit_code = run_command(["run", str(path), *options, "--details", "--json"])
        output = json.loads(capsys.readouterr().out)
        return exit_code, {reason["code"]: reason["message"] for reason in output["reasons"]}

    assert "unsupported system call: fork" in run_release(1, 50)[1]["quarantined"]
    # Only a stored scenario can give this reason.
    assert "unsupported system call: fork" in run_release(2, 1)[1]["rejected"]
    assert run_release(3, 20, is_fixed=True) == (0, {})


def test_loop_that_needs_a_large_skew_is_no_work_of_catching_up(tmp_path, monkeypatch):
    monkeypatch.setattr(sandbox, "STEP_CPU_SECONDS", 5)
    monkeypatch.setattr(process, "STEP_CALL_LIMIT", 5000)
    keys = f"{LOG_PATTERN}\nlimits.catches_up = true"
    run = DescribedRun(tmp_path, "call skew", daemon=keys, source=PROGRAMS / "endless.c")
    with pytest.raises(ClockSkewError, match="not the work of catching up") as raised:
        create_unit(run).run_scenario(add_rules(run, SKEW))
    # The loop needs over 600 seconds.
    assert 600_000 < raised.value.scenario.rules[0].offset_ms <= 1_200_000


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="the work of catching up exceeds the limit at a smaller skew",
)
def test_loop_beyond_the_largest_skew_that_a_daemon_can_catch_up_with_is_noticed(tmp_path, monkeypatch):
    monkeypatch.setattr(sandbox, "STEP_CPU_SECONDS", 5)
    monkeypatch.setattr(process, "STEP_CALL_LIMIT", 5000)
    keys = f'{LOG_PATTERN}\nlimits.catches_up = true\nenvironment.CATCHES_UP = "1"'
    run = DescribedRun(tmp_path, "call skew", daemon=keys, source=PROGRAMS / "endless.c")
    with pytest.raises(ClockSkewError, match="not the work of catching up"):
        create_unit(run).run_scenario(add_rules(run, SKEW))
