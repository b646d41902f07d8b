"""Which scenarios count for a real bug, with scripted results in place of the three builds."""

import pytest
from msgspec import structs

from benchmarks.score.real.attribution import attribute_scenario
from benchmarks.score.real.bugs import find_real_bugs
from benchmarks.score.real.reporting import format_real_table, format_real_trial
from benchmarks.score.real.trial import FormScore, RealTrial
from forkhunt.builder.recipes import load_recipe
from forkhunt.model.events import DaemonEvent
from forkhunt.model.scenario import Crash, Match, Scenario, Submit
from forkhunt.simulator.result import ClientFailure, RunResult

SCENARIO = Scenario(version=1, protocol="daemon", seed=1000, clients=("a",), stakes=(1,))


def create_result(*messages, sync_time_ms=10, ending="finished"):
    failures = tuple(ClientFailure(0, "a", 50, message) for message in messages)
    result = RunResult(ending, (), (), failures, {}, "", 0, 0, 0, frozenset(), {}, b"", ())
    event = DaemonEvent(sync_time_ms, 0, 0, True, "sync", "/data", 1, 0)
    return result._replace(events=(event,), rule_start_times={0: 20})


PASS, SHIFTED_PASS = create_result(), create_result(sync_time_ms=11)
PANIC = create_result("panic at index 7")


@pytest.mark.parametrize(
    ("affected", "patched", "fixed", "expected"),
    [
        (PANIC, PASS, PASS, "saved"),
        (PASS._replace(divergences=("a fork",)), PASS, PASS, "saved"),
        (PANIC, SHIFTED_PASS, PASS, "saved"),
        (PASS, PASS, PASS, "no symptom"),
        # The next release fixed this bug too, but it is not the one that the patch fixes.
        (PANIC, create_result("panic at index 8"), PASS, "other bug"),
        (PANIC, PASS, PANIC, "fails on the fixed release"),
        (PANIC, PASS, create_result(ending="stall"), "fails on the fixed release"),
        (PANIC, create_result(ending="stall"), PASS, "unconfirmed"),
        (PANIC, create_result("another error"), PASS, "unconfirmed"),
    ],
)
def test_scenario_counts_only_if_the_patch_alone_removes_its_symptom(affected, patched, fixed, expected):
    results = {"affected": affected, "patched": patched, "fixed": fixed}
    assert attribute_scenario(lambda role, scenario: results[role], SCENARIO) == expected


@pytest.mark.parametrize(
    ("halting_roles", "recovers", "expected"),
    [
        ({"affected"}, False, "saved"),
        ({"affected"}, True, "no symptom"),
        ({"affected", "patched"}, False, "other bug"),
        ({"affected", "fixed"}, False, "fails on the fixed release"),
    ],
)
@pytest.mark.parametrize("ending", ["stall", "lag"])
def test_halt_counts_if_it_outlasts_a_longer_timeout(ending, halting_roles, recovers, expected):
    def run(role, scenario):
        has_recovered = recovers and scenario != SCENARIO
        return create_result(ending=ending) if role in halting_roles and not has_recovered else PASS

    assert attribute_scenario(run, SCENARIO) == expected


@pytest.mark.parametrize("period", [2, 3, 7, 1000])
def test_pass_by_a_change_of_timing_does_not_count(period):
    """Another bug occurs equally often in each build, but with other seeds."""

    def run(role, scenario):
        if scenario.seed // 2 % period == (SCENARIO.seed // 2 + (role != "affected")) % period:
            return PANIC
        return PASS if role == "affected" else SHIFTED_PASS

    assert attribute_scenario(run, SCENARIO) == "unconfirmed"


@pytest.mark.parametrize(("is_fixed", "expected"), [(True, "saved"), (False, "unconfirmed")])
def test_fault_at_an_event_of_one_seed_is_tested_at_its_delay_after_the_request(is_fixed, expected):
    rules = Submit(transaction="x"), Crash(at=Match(event="candidate"), nodes=(0,))

    def run(role, scenario):
        request_ms = scenario.seed + (role == "affected")
        if scenario.seed == SCENARIO.seed:
            times = {0: request_ms, 1: request_ms + 30}
            return (PANIC if role == "affected" else SHIFTED_PASS)._replace(rule_start_times=times)
        is_hit = scenario.rules[1].at.time_ms == request_ms + 30 and (role == "affected" or not is_fixed)
        return (PANIC if is_hit else PASS)._replace(rule_start_times={0: request_ms})

    assert attribute_scenario(run, structs.replace(SCENARIO, rules=rules)) == expected


def test_patch_that_only_moves_the_window_of_another_bug_does_not_count():
    """The crash follows its event in each build, and the patch delays that event by 1 ms."""
    rules = Submit(transaction="x"), Crash(at=Match(event="candidate"), nodes=(0,))

    def run(role, scenario):
        times = {0: 100, 1: 130 + (role != "affected")}
        if scenario.seed == SCENARIO.seed:
            return (PANIC if role == "affected" else SHIFTED_PASS)._replace(rule_start_times=times)
        is_hit = scenario.rules[1].at.time_ms == times[1]
        return (PANIC if is_hit else PASS)._replace(rule_start_times={0: 100})

    assert attribute_scenario(run, structs.replace(SCENARIO, rules=rules)) == "unconfirmed"


def test_output_lists_misses_and_separates_forks_from_failures():
    other = FormScore("finding-1", "finding", 10, "other bug", is_located=True)
    saved = FormScore("report-2", "violation", 20, "saved", is_located=False)
    trials = [RealTrial("x", "fork", 1, 60, 9, [other]), RealTrial("y", "failure", 1, 25, 4, [other, saved])]
    assert format_real_trial(trials[0]).endswith("9 scenarios; findings and blocking reports: 1 other bug")
    assert format_real_trial(trials[1]).endswith(
        "saved as violation report-2 at 20 core-s, function not named"
    )
    trials[0].is_hit = True
    assert "hit, but not saved, in 60 core-s" in format_real_trial(trials[0])
    assert format_real_table(trials).splitlines()[2:] == [
        "| fork | 1 | 1 | 0 | 0 | x |",
        "| failure | 1 | 1 | 1 | 0 |  |",
    ]


def test_each_bug_has_a_report_a_fix_and_two_releases_of_a_bundled_daemon():
    bugs = find_real_bugs("real")
    assert len(bugs) >= 12
    for bug in bugs:
        releases = [bug.details.affected, bug.details.fixed]
        assert list(load_recipe(bug.details.protocol, releases).clients) == releases
        assert bug.details.url.startswith("https://")
        assert bug.details.functions
        assert (bug.directory / "fix.patch").read_text().startswith("--- a/")
