"""A suspended thread exposes a race that no preemption at a call does, and is never a busy loop."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from hooked_programs import HookedCluster

from forkhunt.cli.main import run_command
from forkhunt.cluster.admin import campaigns
from forkhunt.engine.local import LocalEngine
from forkhunt.fuzzer.thread_stage import ThreadStage
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash, Match, Observe, Suspend, add_rules
from forkhunt.model.scenario_codec import encode_scenario, format_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.protocols.daemon.plugin import DaemonGenesis
from forkhunt.runtimes.native.suspension_sites import find_sites
from forkhunt.triage.detection.stalls import list_stalling_alone
from forkhunt.triage.minimize.goals import Goal
from forkhunt.triage.minimize.minimizer import Minimizer

FUNCTIONS = {"c": "add_amount", "go": "main.addAmount"}
LOCKS = 'environment.LOCKS = "1"\n'
VOTES = r"log.votes = ['vote round=(?P<round>\d+) for=(?P<value>\d+)']"
TWO_CPUS = DaemonGenesis(cpu_count=2)


@pytest.fixture(params=FUNCTIONS)
def language(request):
    return request.param


def list_events(result, prefix):
    return [event for event in result.events if event.name.startswith(prefix)]


def test_go_runs_on_the_cpus_of_the_scenario(tmp_path):
    cluster = HookedCluster(tmp_path, "race", "go")
    for genesis, expected in (None, "CPUs: 1"), (DaemonGenesis(cpu_count=4), "CPUs: 4"):
        cluster.run(genesis=genesis)
        assert cluster.logs[0][0] == expected


def test_thread_is_suspended_after_the_pass_count_for_the_duration(tmp_path, language):
    cluster = HookedCluster(tmp_path, "race", language)
    rule = Suspend(nodes=(0,), function=FUNCTIONS[language], pass_count=2, duration_ms=40)
    suspension, resumption = list_events(cluster.run(rule, genesis=TWO_CPUS), "thread.")
    assert (suspension.name, suspension.node, suspension.height) == ("thread.suspend", 0, 2)
    assert (resumption.name, resumption.time_ms - suspension.time_ms) == ("thread.resume", 40)


def test_repeated_suspension_stops_each_further_pass_once(tmp_path, language):
    cluster = HookedCluster(tmp_path, "race", language)
    rule = Suspend(nodes=(0,), function=FUNCTIONS[language], pass_count=1, repeat_count=2, duration_ms=2)
    result = cluster.run(rule, genesis=TWO_CPUS)
    assert [event.height for event in list_events(result, "thread.suspend")] == [1, 2, 2]
    assert result.ending == "finished"


def test_system_call_is_made_after_the_suspension(tmp_path):
    cluster = HookedCluster(tmp_path, "race", "c")
    rule = Suspend(nodes=(0,), call="writev", pass_count=1, duration_ms=40)
    cluster.run(rule)
    assert [line.split()[0] for line in cluster.logs[0][:4]] == [
        "height=1",
        "forkhunt:",
        "forkhunt:",
        "height=2",
    ]
    crash = Crash(at=Match(event="thread.resume"), nodes=(0,))
    assert cluster.run(rule, crash).fired_rules == {0, 1}


def test_function_that_a_build_lacks_has_no_effect(tmp_path):
    result = HookedCluster(tmp_path, "race", "c").run(Suspend(nodes=(0,), function="renamed"))
    assert (result.ending, list_events(result, "thread.")) == ("finished", [])


def test_observation_lists_each_function_once(tmp_path, language):
    result = HookedCluster(tmp_path, "race", language).run(Observe(nodes=(1,), subject="functions"))
    names = [event.detail for event in list_events(result, "observed.function")]
    assert FUNCTIONS[language] in names
    assert len(names) == len(set(names))


def test_suspension_at_any_instruction_of_locked_code_changes_no_value(tmp_path, language):
    """In C, the other thread then spins on the lock."""
    cluster = HookedCluster(tmp_path, "race", language, LOCKS)
    for first in range(0, 24 if language == "c" else 96, 4):
        rules = (
            Suspend(nodes=(node,), function=FUNCTIONS[language], instruction=first + node)
            for node in range(4)
        )
        result = cluster.run(*rules, genesis=TWO_CPUS, byzantine=())
        assert (result.ending, result.failures, result.divergences) == ("finished", (), ())


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the executable's own functions have hooks"
)
def test_thread_is_suspended_in_a_shared_library(tmp_path):
    result = HookedCluster(tmp_path, "sender", "rust").run(
        Suspend(nodes=(0,), function="malloc", duration_ms=50)
    )
    assert "thread.suspend" in {event.name for event in result.events}


def suspend_lock_holder(tmp_path, variable):
    """Return a cluster with the environment variable `variable`, and a scenario that delays its unlock."""
    settings = f'{LOCKS}environment.{variable} = "1"\nlimits.step_seconds = 5\n'
    cluster = HookedCluster(tmp_path, "race", "c", settings)
    table = cluster.simulator.runtimes["a"].image.function_table
    sites = find_sites(table.find_functions("add_amount")[0], table)
    cluster.run()
    # The last access releases the lock.
    rule = Suspend(nodes=(0,), function="add_amount", instruction=sites.accesses[-1], pass_count=2)
    return cluster, add_rules(cluster.scenario, [rule])


@pytest.mark.slow
def test_counted_spin_ends_only_the_suspension_that_it_waits_for(tmp_path):
    cluster, scenario = suspend_lock_holder(tmp_path, "COUNTS")
    other = Suspend(nodes=(1,), function="add_amount", duration_ms=50)
    result = cluster.simulator.run(add_rules(scenario, [other]))
    assert (result.ending, result.failures, result.depends_on_host) == ("finished", (), True)
    assert result.shortened_scenario.rules[0] != scenario.rules[0]
    assert result.shortened_scenario.rules[1] == other


@pytest.mark.slow
def test_trace_of_a_counted_spin_has_only_the_steps_of_the_repeated_run(tmp_path):
    cluster, scenario = suspend_lock_holder(tmp_path, "COUNTS")
    steps, expected_steps = [], []
    result = cluster.simulator.run(scenario, on_step=steps.append)
    cluster.simulator.run(result.shortened_scenario, on_step=expected_steps.append)
    assert (result.ending, len(steps) > 4) == ("finished", True)
    assert steps == expected_steps


@pytest.mark.slow
def test_search_stores_no_suspension_for_which_a_counted_spin_waits(tmp_path):
    cluster, scenario = suspend_lock_holder(tmp_path, "COUNTS")
    trial = cluster.create_unit(1).run_scenario(scenario)
    assert (trial.result.ending, trial.result.failures) == ("finished", ())
    assert trial.scenario != scenario
    assert cluster.simulator.run(trial.scenario).shortened_scenario is None


@pytest.mark.slow
def test_rerun_accepts_a_suspension_for_which_a_counted_spin_waits(tmp_path):
    cluster, scenario = suspend_lock_holder(tmp_path, "COUNTS")
    request = RerunRequest((encode_scenario(scenario),), cluster.simulator.digests)
    statistics = LocalEngine(cluster.simulator).rerun(request).statistics
    assert (statistics.rejected_scenario_count, statistics.scenario_count > 0) == (0, True)


@pytest.mark.slow
def test_experiment_on_a_stall_accepts_a_suspension_for_which_a_counted_spin_waits(tmp_path):
    cluster, scenario = suspend_lock_holder(tmp_path, "COUNTS")
    assert list_stalling_alone(cluster.simulator, scenario, ["a"]) == []


@pytest.mark.slow
def test_loop_that_outlasts_the_suspension_is_a_busy_loop_and_replays(tmp_path):
    cluster, scenario = suspend_lock_holder(tmp_path, "HANGS")
    trial = cluster.create_unit(1).run_scenario(scenario)
    assert [(item.node, item.message[:9]) for item in trial.result.failures] == [(0, "busy loop")]
    assert cluster.simulator.run(scenario).trace_digest == trial.result.trace_digest


@pytest.mark.parametrize(
    ("location", "message"),
    [
        ({"function": "add_amout"}, "rules[0].function: the executable has no function 'add_amout'; similar"),
        ({"call": "fsnyc"}, "rules[0].call: 'fsnyc' is not a system call"),
        ({}, "rules[0]: set exactly one of function and call"),
    ],
)
def test_wrong_location_in_a_scenario_file_is_an_error(tmp_path, capsys, location, message):
    cluster = HookedCluster(tmp_path, "race", "c")
    cluster.run(Suspend(nodes=(0,), **location))
    (path := tmp_path / "scenario.toml").write_text(format_scenario(cluster.scenario))
    assert run_command(["simulate", str(cluster.campaign_path), str(path)]) == 2
    assert message in " ".join(capsys.readouterr().err.split())


def test_submitted_scenario_with_a_wrong_function_is_an_error(tmp_path):
    cluster = HookedCluster(tmp_path, "race", "c")
    cluster.run(Suspend(nodes=(0,), function="add_amout"))
    with pytest.raises(InputError, match="no function 'add_amout'"):
        LocalEngine(cluster.simulator).run_scenarios([encode_scenario(cluster.scenario)], ())


def test_submission_of_a_wrong_function_adds_no_scenario(tmp_path, monkeypatch):
    cluster, client = HookedCluster(tmp_path, "race", "c"), Mock()
    cluster.run(Suspend(nodes=(0,), function="add_amout"))
    (path := tmp_path / "scenario.toml").write_text(format_scenario(cluster.scenario))
    client.get_campaign().spec.build_set = campaigns.create_build_set("bft-daemon", 1, cluster.builds)
    exporter = Mock(download_builds=lambda _: cluster.builds)
    monkeypatch.setattr(campaigns, "open_exporter", lambda _: nullcontext(exporter))
    with pytest.raises(InputError, match=r"scenario.toml: rules\[0\].function: .* 'add_amout'"):
        campaigns.submit_files(client, "campaign", [path])
    client.submit_scenarios.assert_not_called()


@pytest.mark.parametrize(
    ("settings", "duration_ms", "expected"),
    [("", 200, []), ('environment.FORGETS = "1"', 30, ["equivocation"])],
)
def test_vote_binds_only_after_the_threads_of_its_node_have_resumed(
    tmp_path, settings, duration_ms, expected
):
    cluster = HookedCluster(tmp_path, "voter", "c", f"{VOTES}\n{settings}")
    suspension = Suspend(at=Match(time_ms=1), nodes=(0,), function="store_vote", duration_ms=duration_ms)
    result = cluster.run(suspension, Crash(at=Match(time_ms=150), nodes=(0,), down_ms=1), heights=30)
    assert list_events(result, "thread.suspend")
    assert len({event.detail for event in list_events(result, "vote0") if event.node == 0}) == 2
    assert [violation.rule for violation in result.violations] == expected


def test_vote_during_a_graceful_stop_does_not_bind(tmp_path):
    cluster = HookedCluster(tmp_path, "voter", "c", VOTES)
    result = cluster.run(Crash(at=Match(time_ms=20), nodes=(0,), down_ms=1, grace_ms=130), heights=30)
    assert len({event.detail for event in list_events(result, "vote0") if event.node == 0}) == 2
    assert result.violations == ()


def search_divergence(stage, unit, run_count):
    for _ in range(run_count):
        stage.run_iteration()
        if unit.counter.new_hits:
            return unit.counter.new_hits[0]
    return None


class DivergenceGoal(Goal):
    def adopt_scenario(self, scenario):
        if (result := self.simulator.run(scenario)).get_divergence(self.height):
            self.scenario, self.result = scenario, result
        return self.result is result


@pytest.mark.slow
def test_only_suspensions_find_the_race_and_it_replays(tmp_path, language):
    cluster = HookedCluster(tmp_path, "race", language)
    simulator, unit = cluster.simulator, cluster.create_unit(1)
    for seed in range(100):
        genesis = DaemonGenesis(cpu_count=1 + seed % 4)
        assert not cluster.run(seed=seed, genesis=genesis, byzantine=()).divergences
    hit = search_divergence(ThreadStage(unit), unit, 1000)
    goal = DivergenceGoal(simulator, hit.scenario, hit.result, hit.divergence.height)
    Minimizer(goal).minimize()
    # A second suspension can be needed, to keep another node running until the height of the divergence.
    assert {rule.function for rule in goal.scenario.rules} == {FUNCTIONS[language]}
    assert len(goal.scenario.rules) <= 2 < len(hit.scenario.rules)
    assert goal.scenario.genesis.cpu_count <= 2
    results = [simulator.run(goal.scenario) for _ in range(100)]
    assert {(result.trace_digest, result.divergences) for result in results} == {
        (goal.result.trace_digest, goal.result.divergences)
    }
