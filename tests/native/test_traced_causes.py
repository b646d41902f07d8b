"""Traced lines tell apart the bugs of a daemon that have one symptom, and locate them."""

from collections import Counter

import pytest
from msgspec import structs
from program_builds import PROGRAMS
from two_bug_daemon import (
    create_clock_jump,
    create_cluster,
    create_interrupted_check,
    create_restart,
    load_simulator,
)

from forkhunt.engine.local import LocalEngine
from forkhunt.explain.wording import format_evidence
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import can_share_id, compare_causes
from forkhunt.model.scenario import Crash, Match, Pause, Suspend
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.work import ExploreRequest
from forkhunt.observers.code_traces import TracingSimulator
from forkhunt.simulator.result import ClientFailure, Hit
from forkhunt.triage import tuning
from forkhunt.triage.causes.named_locations import list_named_locations
from forkhunt.triage.causes.spectra import CLOSE_DISTANCE
from forkhunt.triage.detection.sink import collect_reports
from forkhunt.triage.duplicates import DuplicateFinder
from forkhunt.triage.minimize.goals import DivergenceGoal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.replay.reproduction import attach_inputs, create_reproduction
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.slow


NOISE = create_restart(2, time_ms=700), Pause(at=Match(time_ms=100), nodes=(1,), duration_ms=30)


@pytest.fixture
def simulator(tmp_path):
    return load_simulator(tmp_path)


def create_hit(simulator, *rules, seed=0):
    result = simulator.run(scenario := create_cluster(simulator, *rules, seed=seed))
    return Hit(scenario, result, result.divergences[0])


def analyze(simulator, hit, *known_causes, **options):
    candidate = attach_inputs(simulator, create_reproduction(*hit))
    return LocalEngine(simulator).analyze(candidate, known_causes, **options)


def test_finding_of_a_daemon_with_a_slow_start_up_has_no_traced_lines(tmp_path):
    simulator = load_simulator(tmp_path, "limits.startup_seconds = 10")
    cause = analyze(simulator, create_hit(simulator, create_clock_jump(0), *NOISE)).cause
    assert (cause.locations, cause.traced_lines) == ((), ())


def test_hit_of_a_second_bug_is_a_candidate_and_gets_its_own_cause(simulator):
    first = analyze(simulator, create_hit(simulator, *create_interrupted_check(0), *NOISE)).cause
    finder = DuplicateFinder(simulator, [first])
    duplicate = create_hit(simulator, *create_interrupted_check(1), seed=1)
    match = finder.match_hit(simulator, duplicate)
    assert (match.cause, match.is_ambiguous, match.distance) == (first, True, CLOSE_DISTANCE)
    # A candidate that has waited for that cause needs no minimization.
    assert analyze(simulator, duplicate, first, is_from_search=True).minimized is None

    other = create_hit(simulator, create_clock_jump(0), *NOISE)
    assert finder.match_hit(simulator, other) is None
    second = analyze(simulator, other, first, is_from_search=True).cause
    assert compare_causes(first, second) == "different"
    assert not can_share_id(first, second)
    assert DuplicateFinder(simulator, [first, second]).match_hit(simulator, other).cause == second


def test_second_analysis_of_a_bug_keeps_its_signature_but_shares_no_waiver(simulator):
    first = analyze(simulator, create_hit(simulator, *create_interrupted_check(0))).cause
    again = analyze(simulator, create_hit(simulator, *create_interrupted_check(1), *NOISE), first)
    assert again.minimized
    assert (again.cause.signature, compare_causes(first, again.cause)) == (first.signature, "similar")


@pytest.mark.parametrize(
    ("rules", "expected"),
    [(create_interrupted_check(0), "resume_check"), ((create_clock_jump(0),), "follow_clock")],
)
def test_faulty_function_is_among_the_first_locations(simulator, rules, expected):
    cause = analyze(simulator, create_hit(simulator, *rules, *NOISE)).cause
    location = next(item for item in cause.locations[:2] if item.function == expected)
    assert location.file.endswith("two_bugs.c")
    assert any(f"{expected} at " in line for line in format_evidence(cause))


def test_report_has_locations(simulator):
    rules = create_restart(0, time_ms=900), Crash(at=Match(type="sync", path="/data/checking"), nodes=(0,))
    scenario = structs.replace(create_cluster(simulator, *rules), clients=("a",), stakes=(1,), heights=5)
    [observed] = collect_reports(simulator, scenario, simulator.run(scenario))
    report = LocalEngine(simulator).minimize_report(observed.report)
    assert report.kind == "self_contradiction"
    assert "resume_check" in [item.function for item in report.cause.locations[:2]]


def test_failure_and_suspension_name_their_locations(simulator):
    suspension = Suspend(at=Match(time_ms=400), nodes=(0,), function="check_files", duration_ms=5)
    tracer = TracingSimulator(simulator, ["a", "b"])
    result = tracer.run(scenario := create_cluster(simulator, create_restart(0), suspension))
    lines = (PROGRAMS / "two_bugs.c").read_text().splitlines()
    number = 1 + next(index for index, line in enumerate(lines) if "the clock has jumped" in line)
    message = f"exited\nlog: two_bugs.c:{len(lines) - 2}\nlog: panic: at libc.c:1, from two_bugs.c:{number}"
    failed = result._replace(failures=(ClientFailure(0, "a", 900, message),))
    locations = list_named_locations(tracer, scenario, failed)
    assert [location.function for location in locations] == ["check_files", "follow_clock"]
    assert locations[1].line == number


def test_traced_locations_change_no_comparison_with_an_untraced_cause(simulator):
    cause = analyze(simulator, create_hit(simulator, create_clock_jump(0))).cause
    located = structs.replace(cause, traced_lines=())
    assert compare_causes(cause, located) == "unknown"


@pytest.mark.parametrize(("is_searching", "has_hit"), [(True, True), (True, False), (False, True)])
def test_only_the_search_of_blocked_builds_postpones_a_stall(simulator, is_searching, has_hit):
    scenario = create_cluster(simulator, *NOISE)
    stalled = simulator.run(scenario)._replace(ending="stall", trace_digest="1")
    with observe_task(simulator, [Cause("known", "", ("a",))] * has_hit) as builder:
        builder.can_postpone_stalls, event_count = is_searching, simulator.executed_event_count
        builder.add_run(scenario, stalled, is_unique=True)
    is_postponed = simulator.executed_event_count == event_count
    assert is_postponed == (is_searching and has_hit)
    assert scenario in builder.sink.list_kept_scenarios() or not is_postponed


@pytest.mark.parametrize("is_check", [False, True])
def test_check_tests_a_stall_despite_a_hit_of_its_base(simulator, is_check):
    scenario = create_cluster(simulator, *NOISE)
    stalled = simulator.run(scenario)._replace(ending="stall", trace_digest="1")
    with observe_task(simulator, [Cause("of the base", "", ("a",))]) as builder:
        SearchUnit(ExploreRequest(1, 1, is_check=is_check), builder)
        event_count = simulator.executed_event_count
        builder.add_run(scenario, stalled, is_unique=True)
    assert (simulator.executed_event_count > event_count) == is_check


def test_minimizer_bounds_the_runs_of_each_smaller_cluster(simulator):
    scenario = create_scenario(simulator.protocol, ("a", "b") * 3, heights=5, rules=(create_clock_jump(0),))
    node_counts = Counter()

    class RejectingGoal(DivergenceGoal):
        def adopt_scenario(self, variant):
            node_counts[len(variant.clients)] += 1
            return False

    result = simulator.run(scenario)
    (goal := RejectingGoal(simulator, Hit(scenario, result, result.divergences[0]))).seed_count = 8
    Minimizer(goal).minimize()
    assert max(node_counts[count] for count in range(2, 6)) == tuning.MAX_DAEMON_CLUSTER_FAILURES


@pytest.mark.parametrize("has_bug", [False, True])
def test_variant_ends_early_only_if_it_has_not_diverged(simulator, has_bug):
    goal = DivergenceGoal(simulator, hit := create_hit(simulator, create_clock_jump(0)))
    variant = structs.replace(hit.scenario, heights=100, rules=hit.scenario.rules * has_bug)
    complete, result = simulator.run(variant), goal._run_scenario(variant)
    assert (result.trace_digest == complete.trace_digest) == has_bug == (result.ending != "stopped")
