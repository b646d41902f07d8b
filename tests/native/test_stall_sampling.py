"""On a daemon's builds with a hit, the search still tests stalls until one of each kind blocks."""

import pytest
from two_bug_daemon import create_cluster, load_simulator

from forkhunt.model.finding import Cause
from forkhunt.triage.detection import stall_checks
from forkhunt.triage.detection.reports import identify_stall
from forkhunt.triage.detection.stalls import Stall
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.slow

STALL_COUNT = 60


@pytest.mark.parametrize(("known_kind", "is_tested"), [(None, True), ("lag", True), ("stall", False)])
def test_only_a_blocking_report_of_its_kind_ends_the_tests(tmp_path, monkeypatch, known_kind, is_tested):
    simulator, tested = load_simulator(tmp_path), []
    result = simulator.run(scenario := create_cluster(simulator))
    monkeypatch.setattr(stall_checks, "attribute_stall", lambda *arguments: tested.append(arguments))
    known = Stall("unrecovered", ("a", "b"), scenario, result._replace(ending=known_kind))
    known_reports = [identify_stall(known)] * bool(known_kind)
    with observe_task(simulator, [Cause("known", "", ("a",))], known_reports) as builder:
        builder.can_postpone_stalls = True
        for index in range(STALL_COUNT):
            stalled = result._replace(ending="stall", trace_digest=str(index))
            builder.add_run(scenario, stalled, is_unique=True)
    assert (STALL_COUNT / 5 < len(tested) < STALL_COUNT / 2) if is_tested else not tested
    assert scenario in builder.sink.list_kept_scenarios()
