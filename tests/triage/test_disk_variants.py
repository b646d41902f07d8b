"""A build that only writes its disk differently gets no finding and no blocking report."""

from pathlib import Path

import pytest

from forkhunt.model import abi
from forkhunt.model.scenario import Scenario
from forkhunt.model.work import ExploreRequest, SearchOptions

pytestmark = pytest.mark.slow


PATCHES = Path(__file__).parent / "patches"
PLAIN = Scenario(version=1, protocol="nerova", heights=6, clients=("c", "go", "rust"), stakes=(1, 1, 1))


def list_file_operations(simulator):
    """Return the writes and syncs of a fault-free run, as (time, node, kind, file)."""
    steps = []
    simulator.run(PLAIN, on_step=steps.append)
    return [
        (step.time_ms, step.node, kind, file)
        for step in steps
        for kind, file, _ in step.outputs
        if kind in (abi.WRITE, abi.SYNC)
    ]


@pytest.mark.parametrize(
    "name", ["batched-writes", "deferred-snapshots", "extra-syncs", "snapshot-every-height", "split-writes"]
)
def test_search_reports_no_build(build_clients, load_engine, clean_simulator, name):
    engine = load_engine(build_clients(patches=[PATCHES / f"{name}.patch"]))
    assert list_file_operations(engine.simulator) != list_file_operations(clean_simulator)

    options = SearchOptions(node_counts=(4, 7), node_count_weights=(1, 1))
    result = engine.explore(ExploreRequest(seed=1, event_budget=10**9, scenario_limit=200, options=options))

    assert result.statistics.fired_counts["crash"] > 0
    assert result.candidates == ()
    assert [report.message for report in result.reports if report.is_blocking] == []
