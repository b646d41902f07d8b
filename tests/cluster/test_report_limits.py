"""How many reports of one symptom concurrent units can store, each of which costs a minimization."""

from unittest.mock import Mock

import pytest

from forkhunt.cluster.api import BuildReference, BuildSet
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.report_writer import append_report
from forkhunt.cluster.coordinator.state import regression_set
from forkhunt.cluster.coordinator.state.report_records import add_report
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.model.finding import Report

UNIT_COUNT = 10


@pytest.mark.parametrize(
    ("runtime", "kind", "expected_count"),
    [
        ("native", "violation", tuning.MAX_SEPARATE_WAIVERS),
        # Their minimizations can give causes that tell them apart.
        ("native", "client_failure", UNIT_COUNT),
        ("wasm", "violation", UNIT_COUNT),
    ],
)
def test_reports_whose_causes_cannot_be_compared_count_before_their_minimization(
    monkeypatch, runtime, kind, expected_count
):
    monkeypatch.setattr(regression_set, "keep_batch", Mock())
    builds = BuildState("builds", BuildSet("fake", 1, {"alpha": BuildReference("0" * 64, runtime)}), "key")
    state, log = CoordinatorState(builds={builds.id: builds}), Mock()
    log.append_payload = lambda _: (0, len(builds.reports))
    log.append_record = lambda record: add_report(state, record.report, record)
    reports = (Report(kind, "alpha", "alpha", "a message", b"%d" % index) for index in range(UNIT_COUNT))
    task = Mock(build_set=builds.id)
    stored_count = sum(append_report(log, state, task, report, can_omit=True) for report in reports)
    assert stored_count == len(builds.reports) == expected_count
