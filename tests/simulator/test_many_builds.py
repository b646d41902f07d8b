"""Every scenario of a work unit compares every build of the campaign."""

from typing import get_args

import pytest

from forkhunt.engine.local import LocalEngine
from forkhunt.model.work import ExploreRequest, SearchOptions, Strategy
from forkhunt.simulator.run import get_faulty_nodes
from forkhunt.simulator.simulator import Simulator

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("strategy", get_args(Strategy))
@pytest.mark.parametrize("build_count", [5, 8])
def test_every_scenario_has_an_honest_node_of_every_build(
    clean_simulator, monkeypatch, build_count, strategy
):
    runtimes = list(clean_simulator.runtimes.values())
    builds = {f"build-{index}": runtimes[index % len(runtimes)] for index in range(build_count)}
    simulator, scenarios = Simulator(clean_simulator.protocol, builds), []
    run_scenario = simulator.run

    def record_run(scenario, **options):
        scenarios.append(scenario)
        return run_scenario(scenario, **options)

    monkeypatch.setattr(simulator, "run", record_run)
    options = SearchOptions(strategy, (build_count, 16), (1, 1), heights=2)
    # The experiments on a stall replace builds on purpose.
    monkeypatch.setattr("forkhunt.triage.detection.sink.ObservationSink.check_stall", lambda *_: None)
    result = LocalEngine(simulator).explore(ExploreRequest(1, 1 << 40, 60, options=options))
    assert len(scenarios) >= 60
    for scenario in scenarios:
        faulty_nodes = get_faulty_nodes(scenario)
        assert {name for node, name in enumerate(scenario.clients) if node not in faulty_nodes} == set(builds)
    assert min(result.statistics.compared_counts[name] for name in builds) >= 60
    assert not result.candidates
