"""A recovery that falls back from an intact snapshot to the whole chain is a violation."""

from pathlib import Path

import pytest

from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Match, Scenario, TornWrite

PATCH = Path(__file__).parents[2] / "benchmarks/bug_sets/hard/snapshot-stakes-skipped/bug.patch"


def create_scenario(at, **options):
    crash = Crash(at=at, nodes=(0, 1, 2), down_ms=1, **options)
    clients = ("c", "go", "rust", "go")
    return Scenario(
        version=SCENARIO_VERSION, protocol="nerova", clients=clients, stakes=(100,) * 4, rules=(crash,)
    )


def test_unreadable_snapshot_is_a_violation_although_all_values_agree(
    build_clients, load_engine, clean_simulator
):
    scenario = create_scenario(Match(6, type="finalize"))
    result = load_engine(build_clients(patches=[PATCH])).simulator.run(scenario)
    assert (result.ending, result.divergences) == ("finished", ())
    assert [(item.client, item.rule, item.height) for item in result.violations] == [("c", "recovery", 4)]
    assert not clean_simulator.run(scenario).violations


@pytest.mark.parametrize("skip", range(8))
def test_torn_snapshot_is_no_violation(clean_simulator, skip):
    torn_writes = (TornWrite(2, 40), TornWrite(3, 40))
    scenario = create_scenario(Match(4, type="write", skip=skip), disk="tear", torn_writes=torn_writes)
    assert not clean_simulator.run(scenario).violations
