"""A daemon's long hit is cut to the window that shows its bug, and that form becomes the finding."""

import pytest
from msgspec import structs
from two_bug_daemon import create_clock_jump, create_cluster, create_restart, load_simulator

from forkhunt.engine.local import LocalEngine
from forkhunt.model.scenario import Crash, Match
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.triage.minimize.daemon_windows import list_moved_windows
from forkhunt.triage.minimize.goals import Goal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.minimize.simplification import skip_restarts
from forkhunt.triage.replay.reproduction import attach_inputs, create_reproduction

pytestmark = pytest.mark.slow

# Its run takes over half a second of work.
LATE_HEIGHT = 1600


@pytest.fixture
def simulator(tmp_path):
    return load_simulator(tmp_path)


def create_candidate(simulator, height):
    jump = structs.replace(create_clock_jump(0), at=Match(height, type="finalize"))
    scenario = structs.replace(create_cluster(simulator, create_restart(2), jump), heights=height + 2)
    result = simulator.run(scenario)
    return attach_inputs(simulator, create_reproduction(scenario, result, result.divergences[0]))


def test_finding_of_a_costly_hit_consists_of_its_window(simulator):
    candidate, engine = create_candidate(simulator, LATE_HEIGHT), LocalEngine(simulator)
    analysis = engine.analyze(candidate, ())
    assert analysis.original == analysis.minimized
    assert analysis.minimized.height < 10 < candidate.height
    assert "follow_clock" in [item.function for item in analysis.cause.locations[:2]]
    assert candidate.scenario in engine.take_observations().hit_scenarios


def test_cheap_hit_stays_the_original_of_a_form_with_its_height(simulator):
    analysis = LocalEngine(simulator).analyze(candidate := create_candidate(simulator, 12), ())
    assert analysis.original is None
    assert analysis.minimized.height == candidate.height
    assert len(decode_scenario(analysis.minimized.scenario, simulator.protocol).rules) == 1


def test_moved_window_has_the_restart_counts_of_its_own_crashes(simulator):
    at_check = Match(senders=(0,), restarts=2, type="sync", path="/data/checking", time_ms=4000)
    rules = create_restart(0), create_restart(0, time_ms=4000), Crash(at=at_check, nodes=(0,), down_ms=1)
    scenario = structs.replace(create_cluster(simulator, *rules), heights=30)
    result = simulator.run(scenario)
    assert result.divergences
    last, both = map(simulator.run, list_moved_windows(scenario, result, scenario.heights))
    assert (bool(last.divergences), bool(both.divergences)) == (False, True)
    assert max(both.rule_start_times.values()) < 4000


def test_skipped_restarts_leave_the_count_of_an_earlier_crash(simulator):
    cycles = (Crash(at=Match(senders=(0,), restarts=count, type="finalize"), nodes=(0,)) for count in (1, 2))
    [variant] = skip_restarts(create_cluster(simulator, create_restart(0), *cycles))
    assert [rule.at.restarts for rule in variant.rules] == [0, 1]
    assert len(simulator.run(variant).fired_rules) == 2


@pytest.mark.parametrize("has_single_node", [False, True])
def test_minimizer_runs_one_node_only_if_the_description_allows_it(tmp_path, has_single_node):
    """A daemon can refuse to start alone, and that failure would become a blocking report."""
    simulator, node_counts = load_simulator(tmp_path, "single_node = true" * has_single_node), set()

    class RejectingGoal(Goal):
        def adopt_scenario(self, scenario):
            node_counts.add(len(scenario.clients))
            return False

    scenario = structs.replace(create_cluster(simulator, create_restart(0)), clients=("a",) * 3)
    Minimizer(RejectingGoal(simulator, scenario, simulator.run(scenario), scenario.heights)).minimize()
    assert (1 in node_counts) == has_single_node
