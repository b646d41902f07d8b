"""The step cache keeps a node's hooks, edits and suspended threads, and a work unit stays repeatable."""

import pytest
from hooked_programs import HookedCluster
from msgspec import structs
from test_message_edits import create_cluster, create_edit
from test_thread_suspensions import FUNCTIONS, TWO_CPUS, DivergenceGoal

from forkhunt.engine.local import LocalEngine
from forkhunt.model.scenario import Crash, Match, Pause, Suspend, add_rules
from forkhunt.model.work import ExploreRequest
from forkhunt.runtimes.native import cached_node
from forkhunt.runtimes.step_cache import StepCache, cache_steps
from forkhunt.triage.minimize.minimizer import Minimizer

pytestmark = pytest.mark.slow


def check_branches(cluster, rule, **fields):
    """Branch from a run with `rule` at several times, each from a snapshot."""
    result = cluster.run(rule, **fields)
    simulator, parent, cache = cluster.simulator, cluster.scenario, StepCache(1 << 30)
    cache.get_save_interval = lambda _: 0.0
    times_ms = sorted({event.time_ms + 1 for event in result.events})[:4]
    branches = [add_rules(parent, [Pause(at=Match(time_ms=time_ms), nodes=(0, 3))]) for time_ms in times_ms]
    for scenario in parent, *branches:
        with cache_steps(cache):
            cached_result = simulator.run(scenario)
        assert cached_result == simulator.run(scenario)
    assert cache.statistics.error_count == 0
    assert cache.statistics.restore_count >= len(branches) > 0
    cache.clear()


@pytest.mark.parametrize(("min_seconds", "is_saved"), [(0, True), (1e9, False)])
def test_only_a_costly_start_up_is_saved_at_once(tmp_path, monkeypatch, min_seconds, is_saved):
    monkeypatch.setattr(cached_node, "_MIN_STARTUP_SECONDS", min_seconds)
    cluster, cache = create_cluster(tmp_path), StepCache(1 << 30)
    cluster.run()
    cache.get_save_interval = lambda _: 1e9
    network = structs.replace(cluster.scenario.network, latency_ms=cluster.scenario.network.latency_ms + 7)
    for scenario in cluster.scenario, structs.replace(cluster.scenario, network=network):
        with cache_steps(cache):
            cached_result = cluster.simulator.run(scenario)
        assert cached_result == cluster.simulator.run(scenario)
    assert cache.statistics.restore_count == len(cluster.scenario.clients) * is_saved
    cache.clear()


@pytest.mark.parametrize("language", ["c", "go"])
def test_edit_continues_from_a_snapshot(tmp_path, language):
    check_branches(create_cluster(tmp_path, language), create_edit("index", "add", 1))


@pytest.mark.parametrize("language", FUNCTIONS)
def test_suspended_thread_continues_from_a_snapshot(tmp_path, language):
    rule = Suspend(nodes=(0,), function=FUNCTIONS[language], pass_count=2, duration_ms=40)
    check_branches(HookedCluster(tmp_path, "race", language), rule, genesis=TWO_CPUS)


def test_unit_with_coverage_is_equal_without_a_cache_and_with_a_warm_one(tmp_path):
    cluster = create_cluster(tmp_path)
    options = cluster.campaign.search
    request = ExploreRequest(1, 1 << 40, scenario_limit=30, options=options, coverage_share=1.0, campaign="a")
    engine = LocalEngine(cluster.simulator)
    corpus = engine.explore(request).corpus
    request = structs.replace(request, seed=2, corpus=corpus)
    results = [engine.explore(request) for _ in range(2)]
    assert engine.step_cache.statistics.cached_ticks > 0
    engine.step_cache.disable()
    assert results == [engine.explore(request)] * 2


@pytest.mark.parametrize("keeps_height", [True, False])
def test_minimizer_first_removes_late_rules_and_keeps_the_cluster(tmp_path, keeps_height):
    cluster, scenarios = create_cluster(tmp_path), []
    late, early = (Crash(at=Match(time_ms=time_ms), nodes=(0,), down_ms=1) for time_ms in (20, 5))
    result = cluster.run(late, early)
    assert result.fired_rules == {0, 1}

    class RejectingGoal(DivergenceGoal):
        def adopt_scenario(self, scenario):
            scenarios.append(scenario)
            return False

    goal = RejectingGoal(cluster.simulator, cluster.scenario, result, 3)
    goal.keeps_height = keeps_height
    Minimizer(goal).minimize()
    # If the height may change, the last fault is also tried alone, with several seeds.
    others = [((), 0), ((late,), 0)] if keeps_height else [*(((late,), seed) for seed in range(4)), ((), 0)]
    attempts = [((early,), 0), *others]
    expected = [structs.replace(cluster.scenario, rules=rules, seed=seed) for rules, seed in attempts]
    assert scenarios[: len(expected)] == expected
